//! Which release has started each member of etcd, and so runs the keeper of its revocation list.
//!
//! A keeper's key may call neither the store nor a controller. So `weir etcd` puts its release in place of the program's name, and
//! etcd shows its command line to its clients.

use futures::future::{join, join_all};
use weir_core::compat::Software;
use weir_metastore::store::MemberRelease;

use super::health::ANSWER_WITHIN;
use super::{EtcdStore, in_words};

const MARK: &str = "etcd-of-weir-";
/// A member without the mark has this version at most.
const LAST_UNMARKED_VERSION: u8 = 11;

/// Returns the first word of the command line of a member that this release starts.
pub fn name_of_member_program() -> String {
    let Software { release, version } = Software::default();
    format!("{MARK}{release}@{version}")
}

/// Reads the page `/debug/vars`, which has a line like `"cmdline": ["etcd", "--name=e0"],`.
fn software_in(page: &str) -> Option<Software> {
    let (_, words) = page.split_once("\"cmdline\":")?;
    let Some(marked) = words.split('"').nth(1)?.strip_prefix(MARK) else {
        return Some(Software { release: String::new(), version: LAST_UNMARKED_VERSION });
    };
    let (release, version) = marked.rsplit_once('@')?;
    Some(Software { release: release.into(), version: version.parse().ok()? })
}

impl EtcdStore {
    /// Without credentials a member has no keeper.
    pub(super) async fn ask_for_releases(&self) -> Vec<MemberRelease> {
        let ask = async |(nth, endpoint): (usize, &String)| {
            let answers = join(self.name_of(nth), self.page_of(endpoint, "/debug/vars"));
            let answer = match self.host.timeout(ANSWER_WITHIN, answers).await {
                Ok((Ok(name), page)) => match page.as_deref().and_then(software_in) {
                    Some(software) => Ok((name.unwrap_or_else(|| endpoint.clone()), software)),
                    None => Err("this member of etcd does not show its command line".into()),
                },
                Ok((Err(error), _)) => Err(in_words(&error)),
                Err(silent) => Err(silent.to_string()),
            };
            (endpoint.trim_start_matches("https://").to_owned(), answer)
        };
        join_all(self.endpoints.iter().enumerate().filter(|_| self.host.tls().is_some()).map(ask)).await
    }

    async fn name_of(&self, nth: usize) -> Result<Option<String>, etcd_client::Error> {
        let mut cluster = self.clients.borrow()[nth].cluster_client();
        let list = cluster.member_list().await?;
        let own = list.header().map(|header| header.member_id());
        Ok(list.members().iter().find(|it| Some(it.id()) == own).map(|it| it.name().into()))
    }
}
