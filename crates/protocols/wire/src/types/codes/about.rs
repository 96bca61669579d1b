//! The names of what a refusal or a warning is about.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Code, Coded};

/// A status stays small, however many nodes or volumes a warning concerns.
const MAX_NAMES_OF_A_KIND: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Cell,
    Node,
    /// The path of a disk of the node that is named with it.
    Disk,
    Gateway,
    /// A volume, or a snapshot as `volume@snapshot`.
    Volume,
    Tenant,
    /// A controller or a directory process, by its name or else by its address.
    Controller,
    EtcdMember,
    /// What slow requests wait for, or why a fault lasts, in one word.
    Cause,
}

impl Subject {
    fn key(self) -> &'static str {
        match self {
            Self::Cell => "cells",
            Self::Node => "nodes",
            Self::Disk => "disks",
            Self::Gateway => "gateways",
            Self::Volume => "volumes",
            Self::Tenant => "tenants",
            Self::Controller => "controllers",
            Self::EtcdMember => "etcd_members",
            Self::Cause => "causes",
        }
    }
}

/// The keys are text, so that a later release can add kinds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct About(BTreeMap<String, BTreeSet<String>>);

impl<C: Code> Coded<C> {
    pub fn naming(mut self, subject: Subject, names: impl IntoIterator<Item: ToString>) -> Self {
        for name in names {
            let named = self.about.0.entry(subject.key().into()).or_default();
            if named.len() >= MAX_NAMES_OF_A_KIND {
                break;
            }
            named.insert(name.to_string());
        }
        self
    }

    pub fn cell(self, number: impl ToString) -> Self {
        self.naming(Subject::Cell, [number])
    }

    pub fn node(self, name: impl ToString) -> Self {
        self.naming(Subject::Node, [name])
    }

    pub fn nodes(self, names: impl IntoIterator<Item: ToString>) -> Self {
        self.naming(Subject::Node, names)
    }

    pub fn disk(self, node: impl ToString, path: impl ToString) -> Self {
        self.node(node).naming(Subject::Disk, [path])
    }

    pub fn gateway(self, name: impl ToString) -> Self {
        self.naming(Subject::Gateway, [name])
    }

    pub fn volume(self, name: impl ToString) -> Self {
        self.naming(Subject::Volume, [name])
    }

    pub fn volumes(self, names: impl IntoIterator<Item: ToString>) -> Self {
        self.naming(Subject::Volume, names)
    }

    pub fn tenant(self, name: impl ToString) -> Self {
        self.naming(Subject::Tenant, [name])
    }

    pub fn names(&self, subject: Subject) -> impl Iterator<Item = &str> {
        self.about.0.get(subject.key()).into_iter().flatten().map(String::as_str)
    }

    pub fn is_about(&self, subject: Subject, name: &str) -> bool {
        self.names(subject).any(|named| named == name)
    }
}
