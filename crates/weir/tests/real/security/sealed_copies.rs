//! The secret under which the nodes' copy of the metadata is sealed.

use std::fs;
use std::path::{Path, PathBuf};

use weir_core::NvmeKey;
use weir_core::compat::ClusterVersion;
use weir_metastore::{Backup, Keyring};
use weir_wire::types::Extent;

use crate::support::{Cluster, credentials_in, eventually, refuse, spec, succeed};
use crate::upgrades::{THIS_RELEASE, last_release, start_with_last_release};

fn start(settings: &str) -> Cluster {
    let cluster = Cluster::start(&spec(&format!("tls = true\n{settings}"), &[64; 3]));
    cluster.store("plainly-named", 2, "--copies 2");
    cluster
}

pub fn files_in(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

#[test]
fn no_key_or_token_is_on_any_node_s_disks() {
    let cluster = start("nvme = true");
    cluster.run("volume create shared --size 1MiB --copies 2 --shared");
    let exports =
        [("plainly-named", ""), ("plainly-named", "--migrate"), ("shared", ""), ("shared", "--nvme-tls")];
    let exports = exports.map(|(volume, flags)| cluster.new_attachment(volume, flags));
    cluster.attach("g0", &exports[2], async |client| client.write(0, vec![1; 4096].into()).await).unwrap();
    let shown = cluster.json("volume show shared");
    let nvme_key: NvmeKey = shown["sharers"][1]["nvme"]["tls_key"].as_str().unwrap().parse().unwrap();
    cluster.run("down");
    succeed(cluster.command("metadata backup").arg(cluster.path("backup")));

    let records = Backup::from_bytes(&fs::read(cluster.path("backup")).unwrap()).unwrap().records;
    let extents = records.iter().filter(|(key, _)| key.starts_with(b"x/"));
    let keys =
        extents.map(|(_, it)| weir_core::compat::decode::<Extent>(it).unwrap().key.get().unwrap().0.to_vec());
    let tokens = exports.iter().map(|it| u64::from_str_radix(it.rsplit('/').next().unwrap(), 16).unwrap());
    let secrets = Vec::from_iter(
        keys.chain([nvme_key.0.to_vec()])
            .chain(tokens.map(|token| weir_core::compat::encode(&token).split_off(1))),
    );
    let has = |bytes: &[u8], part: &[u8]| memchr::memmem::find(bytes, part).is_some();
    assert!(secrets.iter().all(|secret| records.values().any(|record| has(record, secret))));

    let mut copies = 0;
    for file in ["n0", "n1", "n2"].iter().flat_map(|node| files_in(&cluster.directory(node))) {
        let bytes = fs::read(&file).unwrap();
        assert!(!secrets.iter().any(|secret| has(&bytes, secret)), "{} has a secret", file.display());
        copies += usize::from(has(&bytes, b"\x0dplainly-named"));
    }
    assert!(copies >= 2, "the search does not reach the copies");
}

pub(super) fn home(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.path("cluster/tls").join(name)
}

pub fn renew(cluster: &Cluster, name: &str) {
    let mut command = cluster.command(&format!("ca issue controller {name} --renew --ca"));
    succeed(command.arg(home(cluster, "ca")).arg("--out").arg(home(cluster, name)));
}

/// Waits until a controller has retired every secret but the newest in the credentials of `c0`.
fn await_only_newest_secret(cluster: &Cluster, name: &str) {
    await_only_newest_secret_of(cluster, name, ClusterVersion::OF_THIS_RELEASE);
}

fn await_only_newest_secret_of(cluster: &Cluster, name: &str, version: ClusterVersion) {
    let (rank, secret) =
        weir_tls::metadata_secrets(&credentials_in(&home(cluster, "c0")), version).pop().unwrap();
    let mut expected = Keyring::default();
    expected.add(rank, &secret);
    expected.retire_earlier();
    let file = home(cluster, name).join("kept-secrets-0");
    eventually("the old secrets are retired", || {
        fs::read(&file).is_ok_and(|kept| kept == expected.to_bytes())
    });
}

#[test]
fn a_revocation_replaces_the_secret_and_the_authority_alone_then_recovers_the_cell() {
    let cluster = start("");
    let leaked = fs::read(home(&cluster, "c0").join("client-key.pem")).unwrap();
    let certificate = fs::read(home(&cluster, "c0").join("client-cert.pem")).unwrap();
    cluster.issue("operator", "eve");
    succeed(cluster.command("ca revoke operator eve --yes --ca").arg(home(&cluster, "ca")));
    renew(&cluster, "c0");
    await_only_newest_secret(&cluster, "c0");

    cluster.run("down");
    cluster.erase_stores();
    fs::remove_file(home(&cluster, "c0").join("kept-secrets-0")).unwrap();
    fs::write(home(&cluster, "c0").join("client-key.pem"), leaked).unwrap();
    fs::write(home(&cluster, "c0").join("client-cert.pem"), certificate).unwrap();
    cluster.ensure_running();
    let refusal = refuse(&mut cluster.command("metadata recover --json"));
    assert!(refusal.contains("under a secret that no controller has"), "{refusal}");

    renew(&cluster, "c0");
    cluster.run("metadata recover");
    cluster.verify("g0", "plainly-named");
}

#[test]
fn the_first_day_s_copy_of_the_authority_recovers_a_cell_that_this_release_or_the_last_has_revoked_keys_of() {
    let settings = spec("tls = true", &[64; 3]);
    for cluster in [Cluster::start(&settings), start_with_last_release(&settings)] {
        cluster.store("disk", 2, "--copies 2");
        let [authority, copy] = ["ca", "copy"].map(|it| home(&cluster, it));
        succeed(std::process::Command::new("cp").arg("-a").args([&authority, &copy]));
        for name in ["eve", "mallory"] {
            cluster.issue("operator", name);
            succeed(cluster.command(&format!("ca revoke operator {name} --yes --ca")).arg(&authority));
            renew(&cluster, "c0");
            await_only_newest_secret(&cluster, "c0");
        }

        cluster.run("down");
        cluster.erase_stores();
        [&authority, &home(&cluster, "c0")].into_iter().for_each(|it| fs::remove_dir_all(it).unwrap());
        fs::rename(&copy, &authority).unwrap();
        cluster.install(crate::upgrades::THIS_RELEASE);
        renew(&cluster, "c0");
        cluster.ensure_running();
        cluster.run("metadata recover");
        cluster.verify("g0", "disk");
    }
}

#[test]
fn with_credentials_of_the_last_release_any_one_controller_recovers_the_cell_and_a_renewal_replaces_the_secret()
 {
    let cluster = Cluster::unstarted(&spec("tls = true\nmetadata = \"etcd\"", &[64; 3]));
    succeed(cluster.command("up --detach e0 e1 e2 --spec").arg(cluster.path("spec.toml")));
    let controllers = ["c0", "c1", "c2"];
    for name in controllers {
        let key = credentials_in(&home(&cluster, name)).key;
        fs::write(home(&cluster, name).join("client-key.pem"), key.split_once("-----BEGIN WEIR").unwrap().0)
            .unwrap();
    }
    cluster.ensure_running();
    cluster.store("disk", 2, "--copies 2");
    let kept = |name| fs::read(home(&cluster, name).join("kept-secrets-0")).ok();
    eventually("the controllers agree", || {
        kept("c0").is_some() && controllers.iter().all(|it| kept(it) == kept("c0"))
    });
    for survivor in controllers {
        cluster.run("down");
        cluster.erase_stores();
        cluster.run(&format!("up --detach e0 e1 e2 n0 n1 n2 g0 {survivor}"));
        cluster.run("metadata recover");
        cluster.verify("g0", "disk");
    }
    cluster.ensure_running();
    renew(&cluster, "c0");
    controllers.iter().for_each(|name| await_only_newest_secret(&cluster, name));
}

#[test]
fn a_cell_that_gets_credentials_together_with_an_empty_store_is_recovered_and_then_believes_no_unsealed_copy()
{
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("disk", 2, "--copies 2");
    cluster.run("down");
    cluster.erase_stores();
    let manifest = cluster.path("cluster/cluster.json");
    fs::write(&manifest, fs::read_to_string(&manifest).unwrap().replace("\"tls\": false", "\"tls\": true"))
        .unwrap();
    cluster.ensure_running();
    cluster.run("metadata recover");
    cluster.verify("g0", "disk");
    await_only_newest_secret(&cluster, "c0");
}

#[test]
fn the_successor_of_a_successor_alone_recovers_a_cell_that_has_run_under_neither() {
    let cluster = start("");
    let weir = |words: &str| succeed(cluster.command(words).current_dir(cluster.path("cluster/tls")));
    cluster.issue("operator", "eve");
    weir("ca revoke operator eve --yes --ca ca");
    renew(&cluster, "c0");
    await_only_newest_secret(&cluster, "c0");
    cluster.run("down");
    cluster.erase_stores();

    weir("ca create second --succeeds ca");
    weir("ca create third --succeeds second");
    let read = |name| fs::read_to_string(home(&cluster, name).join("ca-cert.pem")).unwrap();
    fs::remove_dir_all(home(&cluster, "c0")).unwrap();
    weir("ca issue controller c0 --ca third --out c0 --renew");
    for name in ["c0", "n0", "n1", "n2", "g0", "operator"] {
        fs::write(home(&cluster, name).join("ca-cert.pem"), read("ca") + &read("third")).unwrap();
    }
    cluster.ensure_running();
    cluster.run("metadata recover");
    cluster.verify("g0", "plainly-named");
}

#[test]
fn the_last_release_recovers_a_cell_after_a_revocation_in_an_unfinished_upgrade() {
    let cluster = start_with_last_release(&spec("tls = true", &[64; 3]));
    cluster.store("plainly-named", 2, "--copies 2");
    let root_keys = || cluster.json("status")["encryption"]["root_keys"][0]["id"].take();
    let first_root_key = root_keys();
    cluster.install(THIS_RELEASE);
    cluster.run("restart");
    cluster.issue("controller", "stolen");
    succeed(cluster.command("ca revoke controller stolen --yes --ca").arg(home(&cluster, "ca")));
    renew(&cluster, "c0");
    await_only_newest_secret_of(&cluster, "c0", ClusterVersion::OF_LAST_RELEASE);

    cluster.run("down");
    cluster.erase_stores();
    fs::remove_file(home(&cluster, "c0").join("kept-secrets-0")).unwrap();
    cluster.install(last_release());
    renew(&cluster, "c0");
    cluster.ensure_running();
    cluster.run("metadata recover");
    cluster.verify("g0", "plainly-named");

    // With the finish come the secret and the root key that the stolen credentials cannot derive.
    cluster.install(THIS_RELEASE);
    renew(&cluster, "c0");
    cluster.run("restart");
    assert_eq!(root_keys(), first_root_key);
    cluster.run("upgrade finish");
    await_only_newest_secret(&cluster, "c0");
    eventually("the root key is replaced", || root_keys() != first_root_key);
}
