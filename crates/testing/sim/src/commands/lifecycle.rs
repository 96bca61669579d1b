//! One small volume after another goes through all that a platform does to disks. Nobody else changes it, and each command
//! is repeated until it is confirmed, so there is just one right answer to every later look.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use weir_admin::ensure::WantedClone;
use weir_admin::snapshots::Found;
use weir_admin::volumes::{Attach, Undelete};
use weir_admin::{Client, Named, volumes};
use weir_commands::guarded::Revisions;
use weir_commands::volumes::AttachMode;
use weir_core::compat::{Added, ClusterVersion};
use weir_core::{Policy, VolumeId};
use weir_host::Task;
use weir_wire::ErrorCode;
use weir_wire::types::usage::Caps;
use weir_wire::types::writers::MadeFor;

use super::operator::creation_of;
use super::tuner::random_caps;
use super::{Operator, change_policy};
use crate::guest::registers::{self, REGISTERS_PER_BLOCK, bytes_of_blocks};
use crate::guest::{Change, Connection};
use crate::history::Value;
use crate::random_choices::random_policy;
use crate::{Machine, Outcome, Uri, Volume};

const PREFIX: &str = "disk-";
const FIRST_BLOCKS: u32 = 4;
const MOST_BLOCKS: u32 = 16;
const BETWEEN_TRIES: Duration = Duration::from_millis(300);
const GUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// What the confirmed commands have left.
#[derive(Debug, PartialEq)]
struct Facts {
    lasting_id: VolumeId,
    size_bytes: u64,
    policy: Policy,
    caps: Caps,
    reserved_bytes: u64,
    tenant: Option<String>,
    attachment_keys: Vec<String>,
}

impl From<&volumes::Volume> for Facts {
    fn from(it: &volumes::Volume) -> Self {
        let &volumes::Volume { lasting_id, size_bytes, policy, caps, reserved_bytes, .. } = it;
        let attachment_keys = it.attachments().filter_map(|attachment| attachment.key.clone()).collect();
        Self {
            lasting_id,
            size_bytes,
            policy,
            caps,
            reserved_bytes,
            tenant: it.tenant.clone(),
            attachment_keys,
        }
    }
}

#[derive(Clone)]
struct Taken {
    own_name: String,
    id: VolumeId,
    blocks: u32,
    content: Vec<Value>,
    _onlooker: Rc<Task>,
}

pub(super) struct Disk {
    operator: Operator,
    rng: SmallRng,
    volume: Rc<Volume>,
    blocks: u32,
    expected: Facts,
    /// The last answer about it, whose revisions guard the next command.
    seen: volumes::Volume,
    snapshots: Vec<Taken>,
    attachment: Option<Uri>,
    guest: Option<Connection>,
    onlookers: Vec<Task>,
}

/// Deletes what a late copy of a request has created anew.
pub(super) async fn delete_leftovers(operator: &Operator) {
    let all = operator.insist("list the volumes", async |it| it.list_volumes().await).await;
    for left in all.items.iter().filter(|it| it.name.starts_with(PREFIX)) {
        let what = format!("delete {}", left.name);
        operator.insist(&what, async |it| it.ensure_deleted(&left.named(), true, true, true).await).await;
    }
}

impl Disk {
    /// No volume gets fewer copies than the `policy` has.
    pub async fn keep_busy(operator: Operator, policy: Policy, is_stopping: Rc<Cell<bool>>) {
        let (mut disk, mut gone) = (Self::create(&operator, policy).await, Vec::new());
        while !is_stopping.get() {
            operator.rest().await;
            let successor = match disk.rng.random_range(0..8) {
                0 | 1 => Some(Self::create(&operator, policy).await),
                2 => disk.make_clone().await,
                _ => None,
            };
            match successor {
                Some(successor) => {
                    let former = std::mem::replace(&mut disk, successor);
                    operator.rest().await;
                    gone.push(former.destroy().await);
                }
                None => disk.change().await,
            }
            disk.check().await;
        }
        disk.content().await;
        gone.push(disk.destroy().await);
        let all = operator.insist("list the volumes", async |it| it.list_volumes().await).await;
        for left in all.items {
            assert!(
                !gone.contains(&left.lasting_id),
                "a confirmed command was undone: {} is back",
                left.name
            );
        }
    }

    async fn create(operator: &Operator, policy: Policy) -> Self {
        let volume = Volume::new(&operator.timeline, &operator.new_name(PREFIX), MOST_BLOCKS, policy, false);
        volume.grown_to.set(Some(FIRST_BLOCKS));
        let create = creation_of(&volume);
        Self::made_by(operator, volume, FIRST_BLOCKS, async |it| it.ensure_volume(create.clone()).await).await
    }

    /// Returns None if it has no snapshot.
    async fn make_clone(&mut self) -> Option<Self> {
        let (taken, name) = (self.snapshots.choose(&mut self.rng)?, self.operator.new_name(PREFIX));
        let volume = self.volume.relative(&name, false, &taken.content);
        let wanted = WantedClone {
            name,
            source: self.name_of(taken),
            size_bytes: None,
            shared: false,
            tenant: None,
            is_idle: false,
        };
        let make = async |it: &Client| it.ensure_clone(wanted.clone(), 0).await;
        Some(Self::made_by(&self.operator, volume, taken.blocks, make).await)
    }

    async fn made_by(
        operator: &Operator,
        volume: Volume,
        blocks: u32,
        make: impl AsyncFn(&Client) -> weir_admin::Result<weir_admin::Ensured<volumes::Volume>>,
    ) -> Self {
        let onlookers = vec![operator.look_on(&volume, FIRST_BLOCKS)];
        let seen = operator.insist(&format!("make {}", volume.name), make).await.it;
        let (operator, rng, expected) = (operator.clone(), operator.host.rng(), Facts::from(&seen));
        let (volume, (snapshots, attachment, guest)) = (Rc::new(volume), Default::default());
        let mut disk =
            Self { operator, rng, volume, blocks, expected, seen, snapshots, attachment, guest, onlookers };
        disk.note_size(blocks);
        disk.rewrite().await;
        disk
    }

    async fn change(&mut self) {
        let is_attached = self.attachment.is_some();
        match self.rng.random_range(0..13) {
            0 => self.cap().await,
            1 => self.reserve().await,
            2 => self.change_policy().await,
            3 | 4 => self.grow().await,
            5 | 6 => self.take_snapshot().await,
            7 => self.delete_snapshot().await,
            _ if is_attached => self.detach().await,
            8 => self.attach().await,
            9 => self.roll_back().await,
            10 => self.rename().await,
            11 => self.give_away().await,
            _ => self.delete_and_undelete().await,
        }
        if self.rng.random() {
            self.rewrite().await;
        }
    }

    async fn insist<T>(
        &self,
        verb: &str,
        command: impl AsyncFn(&Client, &Named) -> weir_admin::Result<T>,
    ) -> T {
        let named = Named::with_id(&self.volume.name, self.expected.lasting_id);
        self.operator.insist(&format!("{verb} {}", named.name), async |it| command(it, &named).await).await
    }

    /// The guard keeps a late try from undoing a later command. A try that was lost with the store may have used up its revision.
    async fn insist_with_guard<T>(
        &mut self,
        verb: &str,
        command: impl AsyncFn(&Client, &Named) -> weir_admin::Result<T>,
    ) {
        loop {
            let revisions = Revisions { settings: Some(self.seen.settings_revision), ..Revisions::default() };
            let is_done =
                async |it: &Client, named: &Named| match command(it, &Named { revisions, ..named.clone() })
                    .await
                {
                    Err(why) if why.code == ErrorCode::VolumeChanged => Ok(false),
                    outcome => outcome.and(Ok(true)),
                };
            if self.insist(verb, is_done).await {
                return;
            }
            self.check().await;
            assert_ne!(Some(self.seen.settings_revision), revisions.settings, "a true guard was refused");
        }
    }

    async fn check(&mut self) {
        let name = &self.volume.name;
        let seen = self.insist("look at", async |it, _| it.volume_if_any(&name.into()).await).await;
        let undone = format!("a confirmed command was undone, for {name} at {:?}", self.operator.host.now());
        assert_eq!(seen.as_ref().map(Facts::from).as_ref(), Some(&self.expected), "{undone}");
        let list = async |it: &Client, _: &Named| it.list_snapshots(std::slice::from_ref(name), 0).await;
        let mut ids =
            Vec::from_iter(self.insist("list the snapshots of", list).await.items.iter().map(|it| it.id));
        ids.sort();
        assert_eq!(ids, Vec::from_iter(self.snapshots.iter().map(|it| it.id)), "{undone}");
        self.seen = seen.expect("it has been compared");
    }

    fn name_of(&self, snapshot: &Taken) -> String {
        format!("{}@{}", self.volume.name, snapshot.own_name)
    }

    fn found(&self, snapshot: &Taken) -> [Found; 1] {
        [Found { name: self.name_of(snapshot), id: snapshot.id, volume_id: self.seen.id }]
    }

    fn note_size(&mut self, blocks: u32) {
        (self.blocks, self.expected.size_bytes) = (blocks, bytes_of_blocks(blocks));
        self.volume.grown_to.set(Some(blocks));
    }

    async fn cap(&mut self) {
        let change = random_caps(&mut self.rng);
        self.insist_with_guard("cap", async |it, named| it.cap_volume(named, change).await).await;
        self.expected.caps = change.applied_to(self.expected.caps).expect("they are sound");
    }

    async fn reserve(&mut self) {
        let bytes = bytes_of_blocks(self.rng.random_range(0..=FIRST_BLOCKS));
        self.insist_with_guard("reserve for", async |it, named| it.reserve_space(named, bytes).await).await;
        self.expected.reserved_bytes = bytes;
    }

    async fn change_policy(&mut self) {
        let copies = self.rng.random_range(self.volume.policy.copies()..=3);
        let policy = Cell::new(random_policy(copies, self.operator.domains, &mut self.rng));
        let convert = async |it: &Client, named: &Named| {
            let outcome = change_policy(it, named, policy.get()).await;
            // No repetition helps with a stripe that the cell cannot hold, so the operator takes the refusal's advice.
            if outcome.as_ref().is_err_and(|why| why.to_string().contains("a narrower stripe or none")) {
                policy.set(Policy::new(copies, None).expect("copies need no stripe"));
            }
            outcome
        };
        self.insist_with_guard("convert", convert).await;
        self.expected.policy = policy.get();
    }

    async fn grow(&mut self) {
        let blocks = MOST_BLOCKS.min(self.blocks + self.rng.random_range(1..4));
        self.insist("grow", async |it, named| it.grow_volume(named, bytes_of_blocks(blocks)).await).await;
        self.note_size(blocks);
    }

    async fn give_away(&mut self) {
        let tenant = Some(self.operator.new_name("tenant-"));
        self.insist_with_guard("give away", async |it, named| it.set_tenant(named, tenant.clone()).await)
            .await;
        self.expected.tenant = tenant;
    }

    async fn take_snapshot(&mut self) {
        let (own_name, content) = (self.operator.new_name("s"), self.content().await);
        let version = self.volume.relative(&format!("{}@{own_name}", self.volume.name), false, &content);
        let _onlooker = Rc::new(self.operator.look_on(&version, FIRST_BLOCKS));
        let take = async |it: &Client, named: &Named| it.ensure_snapshot(named, &own_name, 0).await;
        let id = self.insist(&format!("take {own_name} of"), take).await.it.id;
        self.snapshots.push(Taken { own_name, id, blocks: self.blocks, content, _onlooker });
    }

    async fn delete_snapshot(&mut self) {
        let Some(found) = self.snapshots.pop().map(|taken| self.found(&taken)) else { return };
        self.insist("delete a snapshot of", async |it, _| it.delete_snapshots(&found, true).await).await;
    }

    async fn roll_back(&mut self) {
        let Some(taken) = self.snapshots.choose(&mut self.rng).cloned() else { return };
        (self.guest, self.onlookers) = Default::default();
        let (request, found) = (self.operator.client.new_request(), self.found(&taken));
        let write = self.volume.send_rollback(&taken.content);
        let onlooker = Cell::new(Some(self.operator.look_on(&self.volume, FIRST_BLOCKS)));
        let roll_back = async |it: &Client, named: &Named| {
            let outcome = it.roll_back(&request, &found).await;
            if outcome.as_ref().is_err_and(|why| why.code == ErrorCode::VolumeInUse) {
                onlooker.take();
                it.evict_all(named).await?;
            }
            outcome
        };
        self.insist("roll back", roll_back).await;
        self.volume.acknowledge_rollback(write);
        self.note_size(taken.blocks);
        self.onlookers.extend(onlooker.take());
    }

    /// Returns the volume under a name that it is about to get.
    fn expect_new_name(&mut self) -> Rc<Volume> {
        let renamed = self.volume.renamed(&self.operator.new_name(PREFIX));
        renamed.grown_to.set(Some(self.blocks));
        self.onlookers.push(self.operator.look_on(&renamed, FIRST_BLOCKS));
        Rc::new(renamed)
    }

    async fn rename(&mut self) {
        let (request, to) = (self.operator.client.new_request(), self.expect_new_name());
        self.insist_with_guard("rename", async |it, named| {
            it.rename_volume(&request, named, &to.name, true).await
        })
        .await;
        (self.volume, self.guest) = (to, None);
    }

    async fn delete(&mut self, purge: bool) {
        self.snapshots.clear();
        self.insist("delete", async |it, named| it.ensure_deleted(named, true, true, purge).await).await;
        self.check_guest_is_shut_out().await;
    }

    async fn destroy(mut self) -> VolumeId {
        self.delete(true).await;
        self.expected.lasting_id
    }

    async fn delete_and_undelete(&mut self) {
        self.delete(false).await;
        self.operator.rest().await;
        let (request, to) = (self.operator.client.new_request(), self.expect_new_name());
        let (name, id) = (self.volume.name.clone(), Some(self.seen.id.to_string()));
        let undelete = Undelete { name, id, new_name: Some(to.name.clone()) };
        let back =
            self.insist("undelete", async |it, _| it.undelete_volume(&request, undelete.clone()).await).await;
        if back.has_lost_reservation {
            self.expected.reserved_bytes = 0;
        }
        self.volume = to;
    }

    async fn attach(&mut self) {
        let (gateway, key) = (self.operator.any_gateway(), self.operator.new_name("key-"));
        let made_for = MadeFor { key: Some(key.clone()), hypervisor: None };
        let attach = Attach {
            volume: self.seen.named(),
            gateways: vec![Machine::Gateway(gateway).to_string()],
            address: None,
            mode: AttachMode::Force,
            accepts_late_writes: false,
            nvme_tls: false,
            nvme_password: false,
            host: Default::default(),
            made_for: Added::if_switched_on(ClusterVersion::OF_THIS_RELEASE, made_for),
            revision: Some(self.seen.attachments_revision),
        };
        let made = self.insist("attach", async |it, _| it.ensure_attachment(attach.clone()).await).await.it;
        let export = made.export.expect("an operator is shown it");
        self.attachment =
            Some(self.volume.note_attachment(gateway, export, self.seen.attachments_revision + 1));
        self.expected.attachment_keys = vec![key];
        self.check_guest_is_fenced().await;
    }

    async fn detach(&mut self) {
        let (key, revision) = (self.expected.attachment_keys.remove(0), self.seen.attachments_revision);
        self.insist("detach", async |it, named| it.end_attachment(named, &key, None, false).await).await;
        self.volume.note_detachment(revision + 1);
        self.attachment = None;
        self.check_guest_is_shut_out().await;
    }

    async fn check_guest_is_fenced(&mut self) {
        if let Some(guest) = self.guest.take() {
            let write = guest.change(Change::Write, registers::of_blocks(0..1));
            _ = self.operator.host.timeout(GUEST_TIMEOUT, write).await;
        }
    }

    async fn check_guest_is_shut_out(&mut self) {
        let Some(guest) = self.guest.take() else { return };
        let (host, registers) = (&self.operator.host, registers::of_blocks(0..1));
        let answer = host.timeout(GUEST_TIMEOUT, guest.change(Change::Write, registers)).await.ok();
        assert_ne!(
            answer,
            Some(Outcome::Done),
            "a former guest writes {} at {:?}",
            self.volume.name,
            host.now()
        );
    }

    async fn connect(&mut self) -> Option<Connection> {
        let (host, volume) = (&self.operator.host, &self.volume);
        match &self.attachment {
            Some(uri) if self.rng.random() => {
                Connection::open_over_nvme(host, volume, uri, Default::default())
                    .await
                    .unwrap_or_else(|_| panic!("{} is refused for good, and has not ended", uri.export))
            }
            Some(uri) => Connection::open_at(host, volume, uri).await,
            None => Connection::open(host, volume, self.operator.any_gateway()).await,
        }
    }

    /// Reads and writes all of it, over as many connections as that takes.
    async fn rewrite(&mut self) {
        let (host, all) = (self.operator.host.clone(), registers::of_blocks(0..self.blocks));
        let mut try_once = async || {
            let guest = match self.guest.take() {
                Some(guest) => guest,
                None => self.connect().await?,
            };
            let is_done = guest.rescan().await
                && guest.blocks() >= self.blocks
                && guest.read(all.clone()).await == Outcome::Done
                && guest.write_until_taken(all.clone()).await == Outcome::Done;
            is_done.then(|| self.guest = Some(guest))
        };
        while host.timeout(GUEST_TIMEOUT, try_once()).await.ok().flatten().is_none() {
            host.sleep(BETWEEN_TRIES).await;
        }
    }

    /// Reads and checks all of it. Blocks that it has yet to get count as zeros.
    async fn content(&self) -> Vec<Value> {
        let (host, all) = (&self.operator.host, registers::of_blocks(0..self.blocks));
        loop {
            let (address, sent) =
                (Machine::Gateway(self.operator.any_gateway()).nbd_address(), self.operator.timeline.now());
            let read = async {
                weir_nbd::Client::connect(host, &address, &self.volume.name)
                    .await?
                    .read(0, registers::bytes_in(&all))
                    .await
            };
            if let Ok(Ok(data)) = host.timeout(GUEST_TIMEOUT, read).await {
                self.volume.observe(all.clone(), sent, &data);
                let mut content =
                    Vec::from_iter(self.volume.recognise(all, &data).into_iter().map(|it| it.1));
                content.resize((MOST_BLOCKS * REGISTERS_PER_BLOCK) as usize, Value::Zeros);
                return content;
            }
            host.sleep(BETWEEN_TRIES).await;
        }
    }
}
