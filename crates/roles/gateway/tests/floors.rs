//! The gateway's folders are floors, and each imports only those below it.

use std::fs;
use std::path::{Path, PathBuf};

/// Returns the floors from the top down, as the table in `lib.rs` lists them.
fn floors(source: &Path) -> Vec<String> {
    let text = fs::read_to_string(source.join("lib.rs")).unwrap();
    let names = text.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next());
    names.map(String::from).collect()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// Returns each name that follows `crate::` in the code of a file, or of any file under a folder.
fn imports(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return entries(path).flat_map(|entry| imports(&entry)).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
    let paths = code.flat_map(|line| line.split("crate::").skip(1));
    paths.map(|path| path.chars().take_while(|&c| c.is_alphanumeric() || c == '_').collect()).collect()
}

#[test]
fn each_folder_imports_only_those_below_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let floors = floors(&source);
    for (level, floor) in floors.iter().enumerate() {
        for import in imports(&source.join(floor)) {
            let file = source.join(format!("{import}.rs"));
            let is_allowed = match floors.iter().position(|floor| *floor == import) {
                Some(imported) => imported >= level,
                // A file beside the folders may be used by any of them, as long as it uses none.
                None if file.exists() => {
                    imports(&file).iter().all(|name| source.join(format!("{name}.rs")).exists())
                }
                None => false,
            };
            assert!(is_allowed, "`{floor}` imports `crate::{import}`, which is not below it");
        }
    }
}
