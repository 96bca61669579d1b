//! What every reply of a controller is wrapped in.

use serde::{Deserialize, Serialize};

use crate::AdminError;

/// The reply of a controller, which is an error unless that controller is the active one.
pub type Answer<T> = Result<T, NotActive>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("this controller is not the active one")]
pub struct NotActive;

/// The reply to a call that can be refused.
pub type Outcome<T> = Answer<Result<T, AdminError>>;
