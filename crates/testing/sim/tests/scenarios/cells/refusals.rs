//! What a cell would refuse is not recorded by the directory.

use weir_admin::volumes::Create;
use weir_core::FlashClass;
use weir_sim::backups::Site;
use weir_sim::{Cluster, Shape};
use weir_wire::ErrorCode;

use crate::copies;

#[test]
fn a_volume_for_which_no_cell_has_enough_flash_is_refused_and_leaves_its_name_free() {
    let Site { cluster, client } =
        &Site::without_target(Cluster::new(0, Shape { cells: 2, ..Shape::roomy(8) }));
    let create = |name: &str, size_bytes| {
        let (names, policy, flash) = (vec![name.into()], copies(3), FlashClass::Always);
        let create = Create {
            names,
            size_bytes,
            policy,
            compresses: true,
            flash,
            shared: false,
            tenant: None,
            cell: None,
        };
        let outcome = cluster.wait("a volume", client.create_volumes(&client.new_request(), create));
        outcome.map(drop).map_err(|why| why.code)
    };
    assert_eq!(create("small", 1 << 20), Ok(()));
    let outcomes = [create("db", 64 << 20), create("db", 1 << 20)];
    assert!(
        outcomes == [Err(ErrorCode::NoFlash), Ok(())],
        "a volume that no cell takes has been recorded: {outcomes:?}"
    );
}
