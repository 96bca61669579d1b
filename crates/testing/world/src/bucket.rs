//! A bucket that is slow and may fail. A request takes effect even if its sender has died since, and a list takes its time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use rand::Rng;
use weir_host::Host;
use weir_host::bucket::{Bucket, BucketError, Object, Part, Pending};

const LONGEST_LATENCY: Duration = Duration::from_millis(8);
/// A request that has timed out may still arrive this much later.
const LATEST_ARRIVAL: Duration = Duration::from_secs(5);
const OBJECTS_PER_PAGE: usize = 3;

#[derive(Clone)]
pub struct SimBucket(Rc<Shared>);

struct Shared {
    host: Host,
    objects: RefCell<BTreeMap<String, Bytes>>,
    /// How often each has been tampered with.
    versions: RefCell<BTreeMap<String, u64>>,
    requests: Cell<u64>,
    written_bytes: Cell<u64>,
    failing_share: Cell<f64>,
}

impl SimBucket {
    /// The `host` is one that never dies.
    pub fn new(host: &Host) -> Self {
        let (objects, versions, requests, written_bytes, failing_share) = Default::default();
        Self(Rc::new(Shared {
            host: host.clone(),
            objects,
            versions,
            requests,
            written_bytes,
            failing_share,
        }))
    }

    /// How many requests have been sent.
    pub fn requests(&self) -> u64 {
        self.0.requests.get()
    }

    pub fn written_bytes(&self) -> u64 {
        self.0.written_bytes.get()
    }

    /// Half of the requests that fail are carried out all the same, and late.
    pub fn fail(&self, share: f64) {
        self.0.failing_share.set(share);
    }

    pub fn objects(&self) -> BTreeMap<String, Bytes> {
        self.0.objects.borrow().clone()
    }

    /// Replaces or removes an object behind everybody's back.
    pub fn tamper(&self, path: &str, data: Option<Bytes>) {
        *self.0.versions.borrow_mut().entry(path.into()).or_default() += 1;
        match data {
            Some(data) => self.0.objects.borrow_mut().insert(path.into(), data),
            None => self.0.objects.borrow_mut().remove(path),
        };
    }

    fn send<T: 'static>(&self, effect: impl FnOnce(&Shared) -> T + 'static) -> Pending<'static, T> {
        let (shared, (answer, answered), mut rng) = (self.0.clone(), oneshot::channel(), self.0.host.rng());
        shared.requests.update(|count| count + 1);
        self.0.host.spawn(async move {
            shared.host.sleep(LONGEST_LATENCY.mul_f64(rng.random())).await;
            if !rng.random_bool(shared.failing_share.get()) {
                let outcome = effect(&shared);
                shared.host.sleep(LONGEST_LATENCY.mul_f64(rng.random())).await;
                return drop(answer.send(outcome));
            }
            drop(answer);
            if rng.random() {
                shared.host.sleep(LATEST_ARRIVAL.mul_f64(rng.random())).await;
                effect(&shared);
            }
        });
        Box::pin(async { answered.await.map_err(|_| BucketError("503 Service Unavailable".into())) })
    }
}

impl Shared {
    fn store(&self, path: String, data: Bytes) {
        self.written_bytes.update(|sum| sum + data.len() as u64);
        self.objects.borrow_mut().insert(path, data);
    }
}

impl Bucket for SimBucket {
    fn get(&self, path: String) -> Pending<'_, Option<Bytes>> {
        self.send(move |it| it.objects.borrow().get(&path).cloned())
    }

    fn get_part(&self, path: String, range: std::ops::Range<u64>) -> Pending<'_, Option<Part>> {
        self.send(move |it| {
            let whole = it.objects.borrow().get(&path)?.clone();
            let [start, end] = [range.start, range.end].map(|at| whole.len().min(at as usize));
            let version = it.versions.borrow().get(&path).copied().unwrap_or(0).to_string();
            Some(Part { data: whole.slice(start..end), object_bytes: whole.len() as u64, version })
        })
    }

    fn put(&self, path: String, data: Bytes) -> Pending<'_, ()> {
        self.send(|it| it.store(path, data))
    }

    fn create(&self, path: String, data: Bytes) -> Pending<'_, bool> {
        self.send(|it| {
            let is_new = !it.objects.borrow().contains_key(&path);
            is_new.then(|| it.store(path, data)).is_some()
        })
    }

    fn delete(&self, path: String) -> Pending<'_, ()> {
        self.send(move |it| drop(it.objects.borrow_mut().remove(&path)))
    }

    fn list(&self, folder: String) -> Pending<'_, Vec<Object>> {
        Box::pin(async move {
            let mut all = Vec::<Object>::new();
            loop {
                let prefix = format!("{folder}/");
                let after = all.last().map_or(prefix.clone(), |it| it.path.clone());
                let page = self.send(move |it| {
                    let objects = it.objects.borrow();
                    let later = objects.range((Bound::Excluded(after), Bound::Unbounded));
                    let page = later.take_while(|(path, _)| path.starts_with(&prefix)).take(OBJECTS_PER_PAGE);
                    Vec::from_iter(
                        page.map(|(path, data)| Object { path: path.clone(), bytes: data.len() as u64 }),
                    )
                });
                let page = page.await?;
                let is_last = page.len() < OBJECTS_PER_PAGE;
                all.extend(page);
                if is_last {
                    return Ok(all);
                }
            }
        })
    }
}
