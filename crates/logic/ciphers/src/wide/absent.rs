//! Stands for the wide ciphers on processors other than x86-64, where no [`Width`] exists.

use bytes::BytesMut;

use crate::Nonce;

#[derive(Clone, Copy, Debug)]
pub enum Width {}

impl Width {
    pub fn all() -> impl Iterator<Item = Self> {
        std::iter::empty()
    }

    pub fn widest() -> Option<Self> {
        None
    }
}

pub struct Absent(Width);

pub use {Absent as Gcm, Absent as Siv, Absent as SivForNonce, Absent as Xts};

impl Absent {
    pub fn new(width: Width, _: &[u8]) -> Self {
        Self(width)
    }

    pub fn encrypt(&self, _: Nonce, _: &[u8], _: &[&[u8]], _: &mut BytesMut) -> [u8; 16] {
        match self.0 {}
    }

    pub fn decrypt(&self, _: Nonce, _: &[u8], _: &mut [u8], _: &mut BytesMut) -> [u8; 16] {
        match self.0 {}
    }

    pub fn for_nonce(&self, _: Nonce) -> Self {
        match self.0 {}
    }

    pub fn tag(&self, _: &[u8]) -> [u8; 16] {
        match self.0 {}
    }

    pub fn run(&self, _: bool, _: u32, _: *const u8, _: *mut u8) {
        match self.0 {}
    }
}
