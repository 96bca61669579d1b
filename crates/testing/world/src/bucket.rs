//! A bucket with the faults of real ones. A request takes effect even if its sender has died since, and a list takes its time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use rand::Rng;
use weir_host::bucket::{Bucket, BucketError, Object, Part, Pending};
use weir_host::{Host, Instant};

const LONGEST_LATENCY: Duration = Duration::from_millis(8);
/// A request that has timed out may still arrive this much later.
const LATEST_ARRIVAL: Duration = Duration::from_secs(5);
const LONGEST_HANG: Duration = Duration::from_secs(20);
const OBJECTS_PER_PAGE: usize = 3;

/// The shares are of all requests or objects that the fault can strike.
#[derive(Clone, Debug, Default)]
pub struct BucketFaults {
    /// Lists show what was there so long ago.
    pub list_lag: Duration,
    pub unlisted_share: f64,
    /// No list shows a path that contains one of these.
    pub never_listed: Vec<String>,
    /// These reads find nothing.
    pub stray_404_share: f64,
    /// No read finds a path that contains one of these.
    pub never_found: Vec<String>,
    /// Every read of these paths gets an error.
    pub unreadable: BTreeSet<String>,
    /// So does every read of a part that has one of these offsets, in any object.
    pub bad_offsets: Vec<u64>,
    /// These wait for many seconds, and are then carried out or fail.
    pub hanging_share: f64,
    /// These packs are confirmed, and not stored.
    pub lost_pack_share: f64,
    pub is_read_only: bool,
    /// No path that contains one of these is written.
    pub unwritable: Vec<String>,
    /// A creation replaces what is there.
    pub ignores_conditions: bool,
    /// Nothing is written that would take more than this in all. Even an empty object takes a byte.
    pub room_bytes: Option<u64>,
}

/// It leads to what was mounted when it was opened.
#[derive(Clone)]
pub struct SimBucket {
    shared: Rc<Shared>,
    place: Rc<Place>,
}

#[derive(Default)]
struct Place {
    objects: RefCell<BTreeMap<String, Bytes>>,
    changes: RefCell<BTreeMap<String, Vec<Change>>>,
}

/// When a path has changed, and the size of what it held before.
type Change = (Instant, Option<u64>);

struct Shared {
    host: Host,
    beneath: Rc<Place>,
    is_unmounted: Cell<bool>,
    /// How often each has been tampered with.
    versions: RefCell<BTreeMap<String, u64>>,
    hides_versions: Cell<bool>,
    delay: Cell<Duration>,
    requests: Cell<u64>,
    written_bytes: Cell<u64>,
    failing_share: Cell<f64>,
    faults: RefCell<BucketFaults>,
}

impl SimBucket {
    /// The `host` is one that never dies.
    pub fn new(host: &Host) -> Self {
        let (beneath, is_unmounted, versions, requests, written_bytes, failing_share, faults) =
            Default::default();
        let (host, (hides_versions, delay)) = (host.clone(), Default::default());
        let shared = Shared {
            host,
            beneath,
            is_unmounted,
            versions,
            hides_versions,
            delay,
            requests,
            written_bytes,
            failing_share,
            faults,
        };
        Self { shared: Rc::new(shared), place: Rc::default() }
    }

    /// Returns what a mover finds at the bucket's address now.
    pub fn open(&self) -> Self {
        if self.shared.is_unmounted.get() { self.beneath() } else { self.clone() }
    }

    /// Returns the bare mount point.
    pub fn beneath(&self) -> Self {
        Self { shared: self.shared.clone(), place: self.shared.beneath.clone() }
    }

    pub fn set_mounted(&self, is_mounted: bool) {
        self.shared.is_unmounted.set(!is_mounted);
    }

    /// How many requests have been sent.
    pub fn requests(&self) -> u64 {
        self.shared.requests.get()
    }

    pub fn written_bytes(&self) -> u64 {
        self.shared.written_bytes.get()
    }

    /// Half of the requests that fail are carried out all the same, and late.
    pub fn fail(&self, share: f64) {
        self.shared.failing_share.set(share);
    }

    pub fn set_faults(&self, faults: BucketFaults) {
        self.shared.faults.replace(faults);
    }

    pub fn objects(&self) -> BTreeMap<String, Bytes> {
        self.place.objects.borrow().clone()
    }

    /// What counts against [`BucketFaults::room_bytes`].
    pub fn used_bytes(&self) -> u64 {
        self.place.objects.borrow().values().map(|it| it.len() as u64 + 1).sum()
    }

    /// Each request takes this much longer.
    pub fn slow_down(&self, delay: Duration) {
        self.shared.delay.set(delay);
    }

    /// Some web servers give neither a tag nor a date.
    pub fn show_versions(&self, is_on: bool) {
        self.shared.hides_versions.set(!is_on);
    }

    /// Replaces or removes an object behind everybody's back.
    pub fn tamper(&self, path: &str, data: Option<Bytes>) {
        *self.shared.versions.borrow_mut().entry(path.into()).or_default() += 1;
        self.set(path.into(), data);
    }

    fn set(&self, path: String, data: Option<Bytes>) {
        let before = match data {
            Some(data) => self.place.objects.borrow_mut().insert(path.clone(), data),
            None => self.place.objects.borrow_mut().remove(&path),
        };
        let change = (self.shared.host.now(), before.map(|it| it.len() as u64));
        self.place.changes.borrow_mut().entry(path).or_default().push(change);
    }

    fn strikes(&self, share: impl FnOnce(&BucketFaults) -> f64) -> bool {
        let share = share(&self.shared.faults.borrow());
        share > 0.0 && self.shared.host.rng().random_bool(share)
    }

    fn send<T: 'static>(
        &self,
        effect: impl FnOnce(&Self) -> Result<T, BucketError> + 'static,
    ) -> Pending<'static, T> {
        let (bucket, (answer, answered), mut rng) =
            (self.clone(), oneshot::channel(), self.shared.host.rng());
        self.shared.requests.update(|count| count + 1);
        self.shared.host.spawn(async move {
            let (shared, hangs) = (&bucket.shared, bucket.strikes(|it| it.hanging_share));
            let latency = if hangs { LONGEST_HANG } else { LONGEST_LATENCY }.mul_f64(rng.random());
            shared.host.sleep(shared.delay.get() + latency).await;
            if !rng.random_bool(if hangs { 0.5 } else { shared.failing_share.get() }) {
                let outcome = effect(&bucket);
                shared.host.sleep(LONGEST_LATENCY.mul_f64(rng.random())).await;
                return drop(answer.send(outcome));
            }
            drop(answer);
            if rng.random() {
                shared.host.sleep(LATEST_ARRIVAL.mul_f64(rng.random())).await;
                drop(effect(&bucket));
            }
        });
        Box::pin(async {
            answered.await.map_err(|_| BucketError::Unavailable("503 Service Unavailable".into()))?
        })
    }

    fn read(&self, path: &str) -> Result<Option<Bytes>, BucketError> {
        let faults = self.shared.faults.borrow();
        if faults.unreadable.contains(path) {
            return Err(BucketError::Refused("Input/output error".into()));
        }
        let is_missed =
            faults.never_found.iter().any(|it| path.contains(it)) || self.strikes(|it| it.stray_404_share);
        Ok(self.place.objects.borrow().get(path).filter(|_| !is_missed).cloned())
    }

    fn change(&self, path: String, data: Option<Bytes>) -> Result<(), BucketError> {
        let BucketFaults { is_read_only, room_bytes, .. } = *self.shared.faults.borrow();
        if is_read_only {
            return Err(BucketError::Refused("Read-only file system".into()));
        }
        if let Some(data) = &data {
            if self.shared.faults.borrow().unwritable.iter().any(|it| path.contains(it)) {
                return Err(BucketError::Refused("Permission denied".into()));
            }
            if room_bytes.is_some_and(|room| self.used_bytes() + data.len() as u64 >= room) {
                return Err(BucketError::Refused("No space left on device".into()));
            }
            self.shared.written_bytes.update(|sum| sum + data.len() as u64);
            if path.contains("/packs/") && self.strikes(|it| it.lost_pack_share) {
                return Ok(());
            }
        }
        self.set(path, data);
        Ok(())
    }

    fn page(&self, prefix: &str, after: String) -> Vec<Object> {
        let (changes, objects) = (self.place.changes.borrow(), self.place.objects.borrow());
        let (now, faults) = (self.shared.host.now(), self.shared.faults.borrow());
        let later = changes.range((Bound::Excluded(after), Bound::Unbounded));
        let shown = later.take_while(|(path, _)| path.starts_with(prefix)).filter_map(|(path, changes)| {
            let bytes = match changes.iter().find(|(at, _)| now - *at < faults.list_lag) {
                Some(&(_, before)) => before?,
                None => objects.get(path)?.len() as u64,
            };
            let is_lacking = faults.never_listed.iter().any(|it| path.contains(it))
                || self.strikes(|it| it.unlisted_share);
            (!is_lacking).then(|| Object { path: path.clone(), bytes })
        });
        shown.take(OBJECTS_PER_PAGE).collect()
    }
}

impl Bucket for SimBucket {
    fn get(&self, path: String) -> Pending<'_, Option<Bytes>> {
        self.send(move |it| it.read(&path))
    }

    fn get_part(&self, path: String, range: std::ops::Range<u64>) -> Pending<'_, Option<Part>> {
        self.send(move |it| {
            let Some(whole) = it.read(&path)? else { return Ok(None) };
            if it.shared.faults.borrow().bad_offsets.iter().any(|at| range.contains(at)) {
                return Err(BucketError::Refused("Input/output error".into()));
            }
            let [start, end] = [range.start, range.end].map(|at| whole.len().min(at as usize));
            let version = it.shared.versions.borrow().get(&path).copied().unwrap_or(0).to_string();
            let version = if it.shared.hides_versions.get() { String::new() } else { version };
            Ok(Some(Part { data: whole.slice(start..end), object_bytes: whole.len() as u64, version }))
        })
    }

    fn put(&self, path: String, data: Bytes) -> Pending<'_, ()> {
        self.send(|it| it.change(path, Some(data)))
    }

    fn create(&self, path: String, data: Bytes) -> Pending<'_, bool> {
        self.send(|it| {
            let is_new = !it.place.objects.borrow().contains_key(&path)
                || it.shared.faults.borrow().ignores_conditions;
            if is_new { it.change(path, Some(data)).map(|()| true) } else { Ok(false) }
        })
    }

    fn delete(&self, path: String) -> Pending<'_, ()> {
        self.send(|it| it.change(path, None))
    }

    fn list(&self, folder: String) -> Pending<'_, Vec<Object>> {
        Box::pin(async move {
            let mut all = Vec::<Object>::new();
            loop {
                let prefix = format!("{folder}/");
                let after = all.last().map_or(prefix.clone(), |it| it.path.clone());
                let page = self.send(move |it| Ok(it.page(&prefix, after))).await?;
                let is_last = page.len() < OBJECTS_PER_PAGE;
                all.extend(page);
                if is_last {
                    return Ok(all);
                }
            }
        })
    }
}
