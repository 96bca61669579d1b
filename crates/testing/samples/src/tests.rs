//! Each module is one way of changing the same two types.

use weir_core::compat::{Added, Gate};

use super::*;

const NEXT: u8 = VERSION + 1;

macro_rules! release {
    ($name:ident { $($fields:tt)* } { $($variants:tt)* }) => {
        mod $name {
            use super::*;

            #[derive(Serialize, Deserialize)]
            pub struct Message { $($fields)* }

            #[derive(Serialize, Deserialize)]
            enum Order { $($variants)* }
        }
    };
}

release!(old { first: u32, last: u32, orders: Vec<Result<Order, Order>> } { Stop, Go(u8) });
release!(sound { first: u32, note: Added<NEXT, Order>, last: u32, orders: Vec<Result<Order, Order>> }
    { Stop, Go(u8), Pause(Gate<NEXT>, u8) });
release!(bare_field { first: u32, last: u32, orders: Vec<Result<Order, Order>>, note: Option<u8> } { Stop, Go(u8) });
release!(bare_variant { first: u32, last: u32, orders: Vec<Result<Order, Order>> } { Stop, Go(u8), Pause });
release!(early_variant { first: u32, last: u32, orders: Vec<Result<Order, Order>> } { Stop, Pause(Gate<NEXT>), Go(u8) });
release!(swapped { last: u32, first: u32, orders: Vec<Result<Order, Order>> } { Stop, Go(u8) });
release!(widened { first: u32, last: u32, orders: Vec<Result<Order, Order>> } { Stop, Go(u16) });

fn samples_of<T: Serialize + Deserialize<'static>>() -> BTreeSet<String> {
    take(VERSION, |samples| assert!(samples.of::<T>("message")))
}

#[test]
fn every_variant_is_taken_at_every_place() {
    assert_eq!(samples_of::<old::Message>().iter().filter(|line| line.starts_with("sample")).count(), 4);
}

#[test]
fn a_sound_change_leaves_the_samples_of_the_version_before_as_they_were() {
    assert_eq!(samples_of::<sound::Message>(), samples_of::<old::Message>());
    assert!(take(VERSION, |samples| assert!(!samples.of::<(u8, Gate<NEXT>)>("new call"))).is_empty());
}

#[test]
fn any_other_change_is_noticed() {
    let changed = [
        samples_of::<bare_field::Message>(),
        samples_of::<bare_variant::Message>(),
        samples_of::<early_variant::Message>(),
        samples_of::<swapped::Message>(),
        samples_of::<widened::Message>(),
    ];
    assert!(!changed.contains(&samples_of::<old::Message>()));
}
