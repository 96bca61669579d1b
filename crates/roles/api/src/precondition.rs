//! The conditional requests of RFC 9110, by which a change shows that its caller has not gone on to later ones.

use axum::http::header::IF_MATCH;
use axum::http::{HeaderMap, HeaderValue};
use weir_commands::turns::Stamp;
use weir_wire::{AdminError, refusal};

pub fn etag(tag: Stamp) -> HeaderValue {
    format!("\"{}\"", tag.tag()).try_into().expect("a tag has only digits, letters and a dash")
}

/// Returns the tag in `If-Match`, or the newest if there are several.
///
/// `If-Match: *` and `If-None-Match: *` do not count. They come from no answer, so they are true again once a volume
/// has been deleted and made again.
pub fn tag_in(headers: &HeaderMap) -> Result<Stamp, AdminError> {
    let lists = headers.get_all(IF_MATCH).iter().map(|list| list.to_str().unwrap_or("?"));
    let given = Vec::from_iter(lists.flat_map(|list| list.split(',')).map(str::trim));
    if given.iter().all(|&tag| tag.is_empty() || tag == "*") {
        return Err(refusal!(
            PreconditionRequired,
            "a change needs the header If-Match, with the ETag of an earlier answer such as this one"
        ));
    }
    let tags = given.iter().filter_map(|tag| Stamp::from_tag(tag.strip_prefix('"')?.strip_suffix('"')?));
    tags.max().ok_or_else(|| {
        refusal!(PreconditionFailed, "If-Match has no ETag that Weir has given: copy one with its quotes")
    })
}
