//! The store shows a target's key and a remote's addresses only to whoever has the root key.

use weir_sim::Machine::Controller;
use weir_sim::Shape;
use weir_sim::backups::Site;
use weir_sim::mirrors::Pair;

use super::{MIB, back_up};

#[test]
fn targets_and_remotes_follow_the_root_key_and_their_own_keys_go_with_them() {
    for has_root_key in [false, true] {
        let site = Site::new(0, Shape { movers: 1, checks_jobs: true, has_root_key, ..Shape::roomy(5) });
        let Site { cluster, client } = &site;
        let remote = Pair::remote(&cluster.shape, "/");
        cluster.wait("a remote", client.add_remote(remote.clone())).unwrap();
        let records = || {
            let store = cluster.stores[0].connect(client.host(), "test");
            cluster.wait("a backup", weir_metastore::backup(client.host(), store)).unwrap().unwrap().records
        };
        let shows =
            |secret: &[u8]| records().values().any(|it| it.windows(secret.len()).any(|it| it == secret));
        let are_shown = || [&Site::target().key.0[..], remote.gateways[0].as_bytes()].map(shows);
        assert_eq!(are_shown(), [!has_root_key; 2]);

        for keys in [&[1, 0][..], &[2, 1]] {
            cluster.give_root_keys(0, keys);
            cluster.restart(Controller(0));
            cluster.wait_until("the root key to settle", || cluster.is_settled_under_root_key(keys[0]));
        }
        cluster.give_root_keys(0, &[2]);
        cluster.restart(Controller(0));
        assert_eq!(cluster.wait("a list", client.list_remotes()).unwrap(), [remote.report()]);
        assert_eq!(are_shown(), [false; 2]);
        let disk = site.create("disk", MIB);
        site.scribble(&disk, 3);
        site.check(&back_up(&site, &disk));

        let count_of_keys = || records().keys().filter(|key| key.starts_with(b"key/")).count();
        cluster.world.run_for(10 * crate::SECOND);
        let before = count_of_keys();
        cluster.wait("a new access key", client.add_target(Site::target())).unwrap();
        cluster.wait("a removal", client.remove_remote("other")).unwrap();
        assert_eq!(count_of_keys(), before - 1);
    }
}
