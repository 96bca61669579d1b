//! A host with credentials. In every other way it behaves as the host that it was made from.

use std::io;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use weir_host::net::{Listener, Network, Stream};
use weir_host::tls::{Credentials, Tls};
use weir_host::{AlarmId, Host, Instant, Platform, Streams, ThreadMain};

use crate::CredentialsError;
use crate::endpoint::Endpoint;

/// Returns a host that uses these credentials. It fails if the credentials are malformed, out of date, or not from
/// an authority that they themselves trust.
pub fn secure(host: &Host, credentials: Credentials) -> Result<Host, CredentialsError> {
    Ok(Host::new(Rc::new(Secured { plain: host.clone(), endpoint: Endpoint::new(host, credentials)? })))
}

struct Secured {
    plain: Host,
    endpoint: Endpoint,
}

impl Network for Secured {
    fn look_up(&self, address: &str) -> LocalBoxFuture<'static, io::Result<()>> {
        self.plain.look_up(address)
    }

    fn connect(&self, address: &str) -> LocalBoxFuture<'static, io::Result<Rc<dyn Stream>>> {
        self.plain.connect(address)
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.plain.listen(address)
    }
}

// A method that is left out would fall back on its default, and not on the plain host.
#[deny(clippy::missing_trait_methods)]
impl Platform for Secured {
    fn now(&self) -> Instant {
        self.plain.now()
    }

    fn recently(&self) -> Instant {
        self.plain.recently()
    }

    fn set_alarm(&self, at: Instant, waker: Waker) -> AlarmId {
        self.plain.set_alarm(at, waker)
    }

    fn cancel_alarm(&self, alarm: AlarmId) {
        self.plain.cancel_alarm(alarm);
    }

    fn random(&self) -> u64 {
        self.plain.random()
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.plain.spawn_boxed(task);
    }

    fn spawn_thread(&self, name: &str, main: ThreadMain) -> io::Result<()> {
        let shared = self.endpoint.shared();
        let secured_main = move |plain: Host| {
            let endpoint = Endpoint::sharing(&plain, shared);
            main(Host::new(Rc::new(Secured { plain, endpoint })))
        };
        self.plain.spawn_thread(name, Box::new(secured_main))
    }

    fn unix_time(&self) -> Duration {
        self.plain.unix_time()
    }

    fn cores(&self) -> usize {
        self.plain.cores()
    }

    fn cores_are_short(&self) -> bool {
        self.plain.cores_are_short()
    }

    fn has_spare_files(&self, count: usize) -> bool {
        self.plain.has_spare_files(count)
    }

    fn work_in_background(&self) {
        self.plain.work_in_background();
    }

    fn share_work(&self, is_sharing: bool) {
        self.plain.share_work(is_sharing);
    }

    fn most_inline_bytes(&self) -> usize {
        self.plain.most_inline_bytes()
    }

    fn busy_time(&self) -> Duration {
        self.plain.busy_time()
    }

    fn working_time(&self) -> Duration {
        self.plain.working_time()
    }

    fn note_shared_wait(&self, has_begun: bool) {
        self.plain.note_shared_wait(has_begun);
    }

    fn note_streams(&self, streams: Streams) {
        self.plain.note_streams(streams);
    }

    fn core_pressure(&self) -> f32 {
        self.plain.core_pressure()
    }

    fn run_behind(&self) {
        self.plain.run_behind();
    }

    fn run_last(&self) {
        self.plain.run_last();
    }

    fn step(&self) -> u64 {
        self.plain.step()
    }

    fn yield_to_io(&self, task: &Waker) {
        self.plain.yield_to_io(task);
    }

    fn is_behind(&self) -> bool {
        self.plain.is_behind()
    }

    fn wake_when_caught_up(&self, task: &Waker) {
        self.plain.wake_when_caught_up(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.plain.offload(work);
    }

    fn buggify(&self) -> bool {
        self.plain.buggify()
    }

    fn overlooks_news(&self) -> bool {
        self.plain.overlooks_news()
    }

    fn report_bug(&self, what: &str) {
        self.plain.report_bug(what);
    }

    fn tls(&self) -> Option<&dyn Tls> {
        Some(&self.endpoint)
    }
}
