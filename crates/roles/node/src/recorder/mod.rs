//! The node as a recorder, which keeps a copy of its cell's metadata, and holds leases. [`Recorder`] and [`Holder`] decide,
//! and this does the I/O.
//!
//! The calls have a queue of their own and the copy has a room of its own, so neither waits for the journal.

mod copy;
mod home;
mod pulse;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use home::Home;
use pulse::Pulse;
use weir_core::StoreId;
use weir_core::compat::Added;
use weir_wire::recorder::{
    Canvass, Delegate, Delegated, FetchCopy, Kept, Mandate, Promise, Record, Recorder, RecorderCall,
    RecorderError, Standing,
};

use crate::node::Node;
use crate::recorder_queue::refuse;

/// One slice of the copy is read back this often. A full cell's copy is thus checked about twice an hour.
const CHECK_EVERY: Duration = Duration::from_secs(10);

/// Serves the queue from the node's present store, and returns once that has stopped.
pub async fn serve(node: Rc<Node>) {
    let pulse = Pulse::new(&node.host);
    select(pin!(serve_with(&node, &pulse)), pin!(pulse.keep_beating())).await;
}

async fn serve_with(node: &Node, pulse: &Pulse) {
    let (store, host, queue) = (node.store(), &node.host, &node.recorder_queue);
    let home = Home::new(store.clone(), node.cache.clone());
    let mut keeper = Keeper {
        node,
        pulse,
        rules: Recorder::new(Kept::default()),
        home,
        checks: 0,
        has_unwritten_note: false,
    };
    let mut next_check = host.now() + CHECK_EVERY;
    while !store.is_stopped() {
        let next_call = || queue.calls.borrow_mut().pop_front();
        if keeper.home.have_devices_changed() {
            keeper.start_afresh().await;
            keeper.home.settle(keeper.rules.kept()).await;
        } else if host.now() >= next_check {
            keeper.check_a_slice().await;
            keeper.home.settle(keeper.rules.kept()).await;
            next_check = host.now() + CHECK_EVERY;
        } else if let Some((call, payload)) = next_call() {
            keeper.answer(call, &payload).await;
        } else {
            let called = queue.more.until(|| !queue.calls.borrow().is_empty());
            let changed =
                store.disks_changed.until(|| store.is_stopped() || keeper.home.have_devices_changed());
            select(select(pin!(called), pin!(changed)), pin!(host.sleep_until(next_check))).await;
        }
    }
    queue.calls.take().into_iter().for_each(|(call, _)| refuse(call));
}

struct Keeper<'a> {
    node: &'a Node,
    pulse: &'a Pulse,
    /// Its label is that of the home's copy, except for a while after the copy's device has failed.
    rules: Recorder,
    home: Home,
    checks: usize,
    /// No disk has taken the note of unsaved uses. It is kept in memory until one does, so that new clients can still read.
    has_unwritten_note: bool,
}

impl Keeper<'_> {
    async fn answer(&mut self, call: RecorderCall, payload: &[u8]) {
        self.rules.note_pause(self.pulse.take_longest_pause());
        match call {
            RecorderCall::Canvass(call, responder) => responder.reply(self.canvass(&call).await),
            RecorderCall::Record(call, responder) => responder.reply(self.record(&call, payload).await),
            RecorderCall::FetchCopy(call, responder) => match self.fetch(&call).await {
                Ok(bytes) => responder.reply_with(Ok(()), bytes),
                Err(error) => responder.reply(Err(error)),
            },
            RecorderCall::Delegate(call, responder) => responder.reply(self.delegate(call).await),
            RecorderCall::RecallAll(call, responder) => {
                let admitted = self.admit(call.store);
                responder.reply(admitted.map(|()| self.node.recorder_queue.holder.borrow_mut().recall_all()));
            }
            RecorderCall::Extend(..) => unreachable!("it is answered at once"),
        }
    }

    async fn delegate(
        &mut self,
        Delegate { gate, mandate, orders }: Delegate,
    ) -> Result<Delegated, RecorderError> {
        self.canvass(&Canvass { gate, mandate: Some(mandate) }).await?;
        Ok(self.node.recorder_queue.holder.borrow_mut().obey(self.node.host.now(), orders))
    }

    /// Takes over the `rules` that have carried out a call.
    fn adopt(&mut self, rules: Recorder, mandate: Option<&Mandate>) {
        self.rules = rules;
        if mandate.and_then(|it| it.pace).is_some_and(|pace| pace.runs_ahead) {
            self.node.recorder_queue.holder.borrow_mut().recall_all();
        }
    }

    async fn canvass(&mut self, call: &Canvass) -> Result<Standing, RecorderError> {
        if let Some(mandate) = &call.mandate {
            self.admit(mandate.promise.store)?;
            if mandate.pace.is_some() {
                self.own_up_to_lost_copy();
            }
        }
        let mut rules = self.rules.clone();
        let mut standing = rules.canvass(self.node.host.now(), call)?;
        if rules.kept() != self.rules.kept() || self.has_unwritten_note && call.mandate.is_some() {
            let ballot = |rules: &Recorder| rules.kept().promise.as_ref().map(|promise| promise.ballot);
            let (promise, is_new_ballot) =
                (rules.kept().promise.clone(), ballot(&rules) != ballot(&self.rules));
            self.has_unwritten_note = match self.write_promise(&promise).await {
                Ok(()) => false,
                Err(error) if is_new_ballot => return Err(error),
                Err(_) => {
                    // Another device may take it.
                    let has_failed = self.write_promise(&promise).await.is_err();
                    rules = self.rules.clone();
                    standing = rules.canvass(self.node.host.now(), call)?;
                    has_failed
                }
            };
        }
        self.adopt(rules, call.mandate.as_ref());
        let version = self.node.store().metadata_versions().cluster_version;
        let flag = |is_set| if is_set { Added::if_switched_on(version, ()) } else { Added::default() };
        Ok(Standing {
            has_been_frozen: flag(self.rules.has_been_frozen()),
            has_unwritten_note: flag(self.has_unwritten_note),
            ..standing
        })
    }

    async fn write_promise(&mut self, promise: &Option<Promise>) -> Result<(), RecorderError> {
        match self.home.for_writing().await?.promise(promise).await {
            Ok(()) => Ok(()),
            Err(error) => Err(self.after_failure(error).await),
        }
    }

    async fn record(&mut self, call: &Record, payload: &[u8]) -> Result<(), RecorderError> {
        self.admit(call.mandate.promise.store)?;
        self.home.for_writing().await?;
        self.own_up_to_lost_copy();
        let mut rules = self.rules.clone();
        let write = rules.record(self.node.host.now(), call, payload.len() as u64)?;
        let copy = self.home.copy.as_mut().expect("there is one for writing");
        if let Err(error) = copy.write(write, call.copy, payload, rules.kept()).await {
            return Err(self.after_failure(error).await);
        }
        self.adopt(rules, Some(&call.mandate));
        Ok(())
    }

    async fn fetch(&mut self, call: &FetchCopy) -> Result<Bytes, RecorderError> {
        self.own_up_to_lost_copy();
        self.rules.fetch(call)?;
        let copy = self.home.copy.as_ref().expect("a label has its copy");
        let bytes = copy.read(call.at..call.at + u64::from(call.bytes)).await;
        bytes.map(Bytes::from).inspect_err(|_| self.give_up_copy())
    }

    /// Any controller may look at the copy, since one that has lost its store accepts no node. Only its own may change it.
    fn admit(&self, store: StoreId) -> Result<(), RecorderError> {
        self.node.is_accepted_by(store).then_some(()).ok_or(RecorderError::OtherStore)
    }

    async fn check_a_slice(&mut self) {
        let Some(copy) = self.home.copy.as_ref().filter(|copy| copy.room.is_writable()) else { return };
        self.checks += 1;
        let slice = copy.slices().nth(self.checks % copy.slices().count()).expect("there are that many");
        if copy.read(slice).await.is_err() {
            self.give_up_copy();
        }
    }

    fn give_up_copy(&mut self) {
        self.home.copy.iter_mut().for_each(|copy| copy.drop_label());
        self.own_up_to_lost_copy();
    }

    /// A label whose device has failed still tells a new leader truly how far the node had come. It goes once somebody needs
    /// the bytes, or a leader could write them again.
    fn own_up_to_lost_copy(&mut self) {
        if self.rules.kept().label.as_ref() != self.home.label() {
            self.home.copy.iter_mut().for_each(|copy| copy.drop_label());
            self.rules = Recorder::new(Kept { label: None, ..self.rules.kept().clone() });
        }
    }

    /// Goes by what the devices have, unless it remembers a higher promise or label.
    async fn start_afresh(&mut self) {
        let (known, found) = (self.rules.kept().clone(), self.home.search().await);
        let promise = found.promise.into_iter().chain(known.promise).max_by_key(|promise| promise.ballot);
        let label = known.label.into_iter().chain(found.label).max_by_key(|label| label.rank());
        self.rules = Recorder::new(Kept { promise, label });
    }

    async fn after_failure(&mut self, error: RecorderError) -> RecorderError {
        if error == RecorderError::Full {
            self.rules = Recorder::new(self.rules.kept().clone());
            self.home.try_other_tier(self.rules.kept()).await;
        } else {
            self.start_afresh().await;
        }
        error
    }
}
