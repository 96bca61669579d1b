use weir_core::compat::Added;
use weir_core::{ExtentNumber, Layout, NodeId, Piece, PieceId, Scheme};
use weir_format::protection::ExtentKey;
use weir_metastore::MemoryStore;
use weir_wire::types::{Extent, ExtentState, Origin};
use weir_world::World;

use super::*;

const NAME: &[u8] = b"x/0.1.2";
const KEY: [u8; 16] = *b"sixteen byte key";

struct Rig(World, MemoryStore);

impl Rig {
    fn new() -> Self {
        Self(World::new(1), MemoryStore::default())
    }

    fn refresh(&self, seal: &CellSeal, secrets: &[(u64, &str)]) {
        let (mut own, host) = (Keyring::default(), self.0.host());
        secrets.iter().for_each(|&(rank, material)| own.add(rank, material.as_bytes()));
        assert!(self.0.block_on(seal.refresh(&host, self.1.connect(&host, "test"), &own)).is_ok());
    }

    fn controller(&self, secrets: &[(u64, &str)]) -> CellSeal {
        let seal = CellSeal::new(!secrets.is_empty(), |_| Vec::new());
        self.refresh(&seal, secrets);
        seal
    }
}

fn extent() -> Vec<u8> {
    let pieces = [0, 1].map(|node| Piece { id: PieceId(node.into()), node: NodeId(node) });
    compat::encode(&Extent {
        number: ExtentNumber(2),
        origin: Origin::Log,
        state: ExtentState::Sealed { slots: 4 },
        version: 0,
        layout: Layout::new(Scheme::Copies(2), pieces).unwrap(),
        squeezed_from: None,
        key: Added::always(ExtentKey(KEY, Added::default())),
        losses: Added::default(),
        sealed_at: Default::default(),
        has_twin: Default::default(),
        rectangle: Default::default(),
        cold: Default::default(),
        repeats: Default::default(),
        bitmap_signature: Added::default(),
    })
}

fn reads(reader: &CellSeal, writer: &dyn Seal) -> [bool; 2] {
    let record = extent();
    let is_revealed = reader.reveal(NAME, &writer.hide(NAME, &record)).is_some_and(|it| it == record);
    [reader.verify(b"label", &writer.sign(b"label")), is_revealed]
}

#[test]
fn only_a_controller_with_the_secret_reads_a_key_or_makes_a_signature() {
    let [writer, same, other] = ["secret", "secret", "other"].map(|it| Rig::new().controller(&[(1, it)]));
    assert!(!writer.hide(NAME, &extent()).windows(4).any(|seen| KEY.windows(4).any(|part| part == seen)));
    assert_eq!([reads(&same, &writer), reads(&other, &writer)], [[true; 2], [false; 2]]);
    assert!(!same.verify(b"other label", &writer.sign(b"label")) && !reads(&same, &Unsealed)[0]);
    assert_eq!(writer.hide(b"cell", &extent()), extent());
}

#[test]
fn a_new_secret_reaches_every_controller_and_the_old_one_counts_until_the_copies_are_resealed() {
    let (rig, old, new) = (Rig::new(), (1, "old"), (2, "new"));
    let (thief, leader) = (Rig::new().controller(&[old]), rig.controller(&[old]));
    leader.note_resealed(leader.edition());
    let standby = rig.controller(&[new]);
    rig.refresh(&leader, &[old]);
    assert_eq!((leader.edition(), reads(&standby, &thief)), (standby.edition(), [true; 2]));
    assert_eq!(reads(&thief, &leader), [false; 2]);

    leader.note_resealed(leader.edition());
    rig.refresh(&leader, &[old]);
    assert_eq!(reads(&rig.controller(&[old]), &thief), [false; 2]);
}

#[test]
fn the_copies_still_count_when_credentials_are_switched_on_or_off() {
    let rig = Rig::new();
    let (plain, secured) = (rig.controller(&[]), rig.controller(&[(1, "secret")]));
    assert_eq!(reads(&secured, &plain), [true; 2]);
    secured.note_resealed(secured.edition());
    rig.refresh(&secured, &[]);
    assert!(!reads(&secured, &plain)[0]);
    assert_eq!(reads(&rig.controller(&[]), &secured), [true; 2]);
}
