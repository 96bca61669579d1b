//! Which crate may import which.

use toml::Table;

/// A crate may import only those on floors below its own.
const FLOORS: &[&[&str]] = &[
    &["weir", "sim", "model", "imports"],
    &["api", "csi", "mover", "bench", "observe", "world", "samples"],
    &["gateway", "controller", "node", "directory", "admin", "stores", "buckets", "linux"],
    &["decisions"],
    &["engine", "jobs", "commands", "metastore", "device", "nbd", "nvme"],
    &["wire"],
    &["rpc"],
    &["tls", "http", "cache"],
    &["host", "placement", "format"],
    &["erasure"],
    &["core"],
];
/// Each of these is a part of one role. Only that role and the top floor may import it.
const PARTS: &[(&str, &str)] = &[("engine", "gateway"), ("decisions", "controller"), ("jobs", "node")];
/// The gateway touches no slot or key, and nodes learn no key.
const WITHOUT_FORMAT: &[&str] = &["gateway", "node", "jobs", "mover"];
/// The tests of any crate may run on these.
const RIGS: &[&str] = &["world", "samples", "linux"];

/// Returns what is wrong with one crate's manifest.
pub fn faults_between_crates(manifest: &str) -> Vec<String> {
    let manifest: Table = manifest.parse().expect("a manifest is TOML");
    let name =
        manifest["package"]["name"].as_str().expect("a package has a name").trim_start_matches("weir-");
    let floor_of = |name: &str| FLOORS.iter().position(|floor| floor.contains(&name));
    let Some(floor) = floor_of(name) else { return vec![format!("`{name}` is on no floor")] };

    let targets = manifest.get("target").and_then(|it| it.as_table()).into_iter().flat_map(Table::values);
    let sections = targets.filter_map(|it| it.as_table()).chain([&manifest]).flatten();
    let mut faults = Vec::new();
    for (section, entries) in sections.filter(|(section, _)| section.ends_with("dependencies")) {
        let imports = entries.as_table().into_iter().flat_map(Table::keys);
        for import in imports.filter_map(|key| key.strip_prefix("weir-")) {
            let is_rig = section == "dev-dependencies" && RIGS.contains(&import);
            if !is_rig && floor_of(import).is_none_or(|imported| imported <= floor) {
                faults.push(format!("`{name}` imports `{import}`, which is not on a lower floor"));
            } else if floor > 0 && PARTS.iter().any(|&(part, role)| part == import && role != name) {
                faults.push(format!("`{name}` imports `{import}`, which is a part of another role"));
            } else if import == "format" && WITHOUT_FORMAT.contains(&name) {
                faults.push(format!("`{name}` imports `format`, but may touch no key"));
            }
        }
    }
    faults
}
