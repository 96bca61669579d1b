use bytes::BytesMut;

use super::*;

const NEXT: u8 = VERSION + 1;
const SWITCHED_ON: ClusterVersion = ClusterVersion(NEXT);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Old {
    first: u32,
    last: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct New {
    first: u32,
    note: Added<NEXT, String>,
    last: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Order {
    Stop,
    Pause(Gate<NEXT>),
}

fn noted(cluster: ClusterVersion) -> New {
    New { first: 1, note: Added::if_switched_on(cluster, "note".into()), last: true }
}

/// Decodes as the next release would.
fn decode_later<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<T> {
    with_format(bytes[0], || postcard::from_bytes(&bytes[1..]))
}

#[test]
fn until_its_version_is_switched_on_a_new_field_changes_no_byte() {
    let (old, new) = (vec![Old { first: 1, last: true }], vec![noted(ClusterVersion::OF_THIS_RELEASE)]);
    assert_eq!(encode(&new), encode(&old));
    assert_eq!(decode(&encode(&old)), Ok(new));
}

#[test]
fn a_field_that_is_filled_in_raises_the_format_of_all_that_holds_it() {
    let mixed = vec![noted(ClusterVersion::default()), noted(SWITCHED_ON), noted(ClusterVersion::default())];
    let bytes = encode(&mixed);
    assert_eq!(decode::<Vec<Old>>(&bytes), Err(UnknownFormat::Later(NEXT).into()));
    let mut buffer = BytesMut::from(&b"before"[..]);
    append(&mixed, FIRST_VERSION, &mut buffer);
    assert_eq!(buffer, [b"before", &bytes[..]].concat());
    assert_eq!(decode_later(&bytes), Ok(mixed));
}

#[test]
fn a_new_variant_cannot_be_made_too_early_and_is_in_no_older_format() {
    assert!(Gate::<NEXT>::open(ClusterVersion::OF_THIS_RELEASE).is_err());
    let pause = Order::Pause(Gate::open(SWITCHED_ON).unwrap());
    assert_eq!((encode(&Order::Stop), encode(&pause)), (vec![FIRST_VERSION, 0], vec![NEXT, 1]));
    assert_eq!(decode_later(&[NEXT, 1]), Ok(pause));
    assert!(decode::<Order>(&[VERSION, 1]).is_err());
}

#[test]
fn what_holds_a_later_cluster_version_is_refused_with_both_numbers() {
    let refusal = decode::<(u32, ClusterVersion)>(&encode(&(7, SWITCHED_ON))).unwrap_err().to_string();
    assert!(
        refusal.contains(&format!("version {NEXT}, and this release has version {VERSION}")),
        "{refusal}"
    );
}

#[test]
fn postcard_by_itself_refuses_an_addition_rather_than_guess_its_format() {
    assert!(postcard::to_stdvec(&noted(SWITCHED_ON)).is_err());
    assert!(postcard::from_bytes::<New>(&[1, 1]).is_err());
}

#[test]
fn a_cluster_admits_its_own_version_and_the_next() {
    let admitted = [10, 11, 12, 13].map(|version| ClusterVersion(11).admit(version).is_ok());
    assert_eq!(admitted, [false, true, true, false]);
}

#[test]
fn this_release_also_runs_in_a_cluster_whose_last_upgrade_was_not_finished() {
    let admitted =
        [9, 10].map(|cluster| [12, 13].map(|version| ClusterVersion(cluster).admit(version).is_ok()));
    assert_eq!(admitted, [[false, false], [true, false]]);
}
