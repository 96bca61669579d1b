//! A call to a controller, with the place for its reply.
//!
//! There are over a hundred calls, and finding the active controller takes much code. So that code takes a [`Question`],
//! which has no type parameter, and returns a boxed future, which its callers do not compile again.

use std::cell::Cell;
use std::marker::PhantomData;

use bytes::Bytes;
use weir_rpc::{AnyCall, Call, LinkError, frame};

use crate::types::Answer;

#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub call: AnyCall<'a>,
    reply: &'a dyn AnyReply,
}

impl<'a> Question<'a> {
    pub fn of<C: Call<Reply = Answer<T>>, T>(call: &'a C, reply: &'a ReplyTo<C, T>) -> Self {
        Self { call: AnyCall::of(call), reply }
    }

    /// Keeps the reply if it is the active controller's.
    pub fn take(self, reply: Result<(Bytes, Bytes), LinkError>) -> Result<Answer<()>, LinkError> {
        self.reply.fill(&reply?.0)
    }
}

trait AnyReply {
    fn fill(&self, message: &[u8]) -> Result<Answer<()>, LinkError>;
}

/// Holds the reply to a call of type `C`.
pub struct ReplyTo<C, T>(Cell<Option<T>>, PhantomData<C>);

impl<C, T> Default for ReplyTo<C, T> {
    fn default() -> Self {
        Self(Cell::new(None), PhantomData)
    }
}

impl<C, T> ReplyTo<C, T> {
    pub fn take(&self) -> Option<T> {
        self.0.take()
    }

    pub fn answered(self) -> T {
        self.0.into_inner().expect("the active controller has answered")
    }
}

impl<C: Call<Reply = Answer<T>>, T> AnyReply for ReplyTo<C, T> {
    fn fill(&self, message: &[u8]) -> Result<Answer<()>, LinkError> {
        Ok(reply_of::<C>(message)?.map(|reply| self.0.set(Some(reply))))
    }
}

fn reply_of<C: Call>(message: &[u8]) -> Result<C::Reply, LinkError> {
    Ok(frame::decode(message)?)
}
