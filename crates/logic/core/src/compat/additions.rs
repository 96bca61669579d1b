//! The two ways to add to a message or a record: a field, and a variant or a call.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use super::{ClusterVersion, OLDEST_CELL_VERSION, VERSION, codec};

const NO_FORMAT: &str = "what a version has added must go through weir_core::compat's encode and decode";

/// Proves that version `V` has been switched on. Every variant and every call that `V` adds holds one. It takes no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Gate<const V: u8>(());

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this needs version {needed}, and the cluster is at version {cluster}: see `weir upgrade status`")]
pub struct NotSwitchedOn {
    needed: u8,
    cluster: ClusterVersion,
}

impl ClusterVersion {
    pub fn check_has(self, needed: u8) -> Result<(), NotSwitchedOn> {
        if self.get() >= needed { Ok(()) } else { Err(NotSwitchedOn { needed, cluster: self }) }
    }
}

impl<const V: u8> Gate<V> {
    pub fn open(cluster: ClusterVersion) -> Result<Self, NotSwitchedOn> {
        const { assert!(V <= VERSION || cfg!(test), "raise weir_core::compat::VERSION first") };
        cluster.check_has(V).map(Self)
    }

    /// Opens the gate before the switch. This is only for a message that is never stored, and whose sender knows that
    /// the receiver has this release, or can do without an answer from one that has the last.
    pub fn early() -> Self {
        Self(())
    }
}

/// Marks the versions that every cell has switched on in which this release runs.
#[diagnostic::on_unimplemented(message = "this version may not be switched on yet: ask the cluster version")]
pub trait AlwaysOn {}

impl AlwaysOn for Gate<9> {}
impl AlwaysOn for Gate<10> {}

impl<const V: u8> Gate<V>
where
    Self: AlwaysOn,
{
    pub const ALWAYS: Self = {
        assert!(V <= OLDEST_CELL_VERSION, "this release runs in cells that lack this version");
        Self(())
    };
}

impl<const V: u8> Serialize for Gate<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if codec::current().is_none() && !serializer.is_human_readable() {
            return Err(ser::Error::custom(NO_FORMAT));
        }
        codec::require(V);
        serializer.serialize_unit()
    }
}

impl<'de, const V: u8> Deserialize<'de> for Gate<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match codec::current() {
            Some(format) if format >= V => <()>::deserialize(deserializer).map(Self),
            Some(_) => Err(de::Error::custom(LATER_ADDITION)),
            None => Err(de::Error::custom(NO_FORMAT)),
        }
    }
}

/// The error for a [`Gate`] in a format from before it.
pub const LATER_ADDITION: &str = "a later version has added this";

/// A field that version `V` has added, at any place in its struct. It is empty in all that was written before `V` was
/// switched on, and in JSON it is then null.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Added<const V: u8, T>(Option<T>);

impl<const V: u8, T> Added<V, T> {
    pub fn new(_: Gate<V>, value: T) -> Self {
        Self(Some(value))
    }

    /// Fills in a field of an earlier version. For this release's own version it does not compile:
    ///
    /// ```compile_fail,E0277
    /// use weir_core::compat::{Added, VERSION};
    /// Added::<VERSION, u8>::always(1);
    /// ```
    pub fn always(value: T) -> Self
    where
        Gate<V>: AlwaysOn,
    {
        Self::new(Gate::ALWAYS, value)
    }

    /// Holds an optional value, which is dropped unless `V` has been switched on.
    pub fn if_switched_on(cluster: ClusterVersion, value: T) -> Self {
        Self(Gate::<V>::open(cluster).ok().map(|_| value))
    }

    pub fn get(&self) -> Option<&T> {
        self.0.as_ref()
    }

    pub fn get_mut(&mut self) -> Option<&mut T> {
        self.0.as_mut()
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Added<V, U> {
        Added(self.0.map(change))
    }
}

impl<const V: u8, T> Default for Added<V, T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<const V: u8, T: Serialize> Serialize for Added<V, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_some() {
            codec::require(V);
        }
        match codec::current() {
            _ if serializer.is_human_readable() => self.0.serialize(serializer),
            Some(format) if format >= V => self.0.serialize(serializer),
            Some(_) => serializer.serialize_unit(),
            None => Err(ser::Error::custom(NO_FORMAT)),
        }
    }
}

impl<'de, const V: u8, T: Deserialize<'de>> Deserialize<'de> for Added<V, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match codec::current() {
            Some(format) if format >= V => Option::deserialize(deserializer).map(Self),
            Some(_) => Ok(Self(None)),
            None => Err(de::Error::custom(NO_FORMAT)),
        }
    }
}
