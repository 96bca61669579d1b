use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::{faults_between_crates, faults_inside_crate};

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn every_crate_and_module_imports_one_way() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let files = files_under(crates.into());
    let manifests = Vec::from_iter(files.iter().filter(|path| path.ends_with("Cargo.toml")));
    assert!(manifests.contains(&&crates.join("weir/Cargo.toml")));

    let read = |path: &Path| fs::read_to_string(path).unwrap();
    let mut faults = Vec::new();
    for manifest in manifests {
        let source = manifest.with_file_name("src");
        let code = files.iter().filter(|path| path.extension().is_some_and(|it| it == "rs"));
        let code =
            code.filter_map(|path| Some((path.strip_prefix(&source).ok()?.to_str()?.into(), read(path))));
        let found = [faults_between_crates(&read(manifest)), faults_inside_crate(&code.collect())].concat();
        let source = source.strip_prefix(crates).unwrap().display();
        faults.extend(found.iter().map(|fault| format!("{source}: {fault}\n")));
    }
    assert!(faults.is_empty(), "move what both sides need to a lower place:\n{}", faults.concat());
}

#[test]
fn a_crate_may_not_import_upwards_sideways_or_from_another_role() {
    let is_allowed = |name: &str, section: &str, import: &str| {
        let manifest =
            format!("[package]\nname = 'weir-{name}'\n[{section}]\nweir-{import}.workspace = true");
        faults_between_crates(&manifest).is_empty()
    };
    assert!(is_allowed("gateway", "dependencies", "engine"));
    assert!(is_allowed("jobs", "dev-dependencies", "world"));
    assert!(!is_allowed("newcomer", "dependencies", "core"));
    assert!(!is_allowed("jobs", "dependencies", "world"));
    for section in ["dependencies", "dev-dependencies", "target.'cfg(unix)'.dependencies"] {
        for (name, import) in [
            ("engine", "commands"),
            ("jobs", "commands"),
            ("engine", "nbd"),
            ("gateway", "controller"),
            ("gateway", "decisions"),
            ("controller", "engine"),
            ("gateway", "format"),
            ("rpc", "wire"),
            ("format", "host"),
        ] {
            assert!(!is_allowed(name, section, import), "{name} imports {import}");
        }
    }
}

#[test]
fn a_loop_or_a_wrong_order_is_found_however_the_import_is_written() {
    const ROOT: &str = "//! It may touch nothing.\n//! | `top` |\n//! | `high` |\n//! | `low` |\n\
                        pub use high::High; use crate::ids::*; fn run(_: High) {}";
    let is_allowed = |path: &str, text: &str| {
        let others = [
            ("lib.rs", ROOT),
            ("top/mod.rs", ""),
            ("high/mod.rs", "use crate::low::Low; macro_rules! shout { () => {} }"),
            ("low/mod.rs", ""),
            ("beside.rs", "use crate::top::Top;"),
            ("ids.rs", "use crate::low::Low;"),
        ];
        let files = others.into_iter().chain([(path, text)]).map(|(path, text)| (path.into(), text.into()));
        faults_inside_crate(&BTreeMap::from_iter(files)).is_empty()
    };
    assert!(is_allowed(
        "low/a.rs",
        "/// [`crate::high`]\nuse super::high; mod tests { use super::super::*; }"
    ));
    for import in [
        "use crate::high::High;",
        "use crate::{low::Low, high::{self, High}};",
        "use crate::High;",
        "use crate::Id;",
        "use crate::run;",
        "use super::super::high;",
        "mod tests { use super::super::super::high; }",
        "fn f() { assert!(crate::high::is()); }",
        "fn f() { crate::shout!(); }",
        "use crate::top::Top;",
        "use crate::beside::Beside;",
        "#[cfg(test)] mod tests { use crate::top::Top; }",
    ] {
        assert!(!is_allowed("low/a.rs", import), "{import}");
    }
    assert!(is_allowed("ids.rs", "#[cfg(test)] mod tests { use crate::run; }"));
    assert!(!is_allowed("top/a.rs", "#[cfg(test)] mod tests {} use crate::beside::Beside;"));
    assert!(!is_allowed("unlisted/mod.rs", ""));
    assert!(!is_allowed("lib.rs", "//! It does not say."));
}
