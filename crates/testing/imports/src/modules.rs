//! Which modules of a crate import which. A module is a file or folder at the top of `src`.
//!
//! The root is a module too. What it only declares or passes on counts for the module that defines it.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

const ROOT: &str = "crate";
const OUTSIDE: &str = "another crate";

/// For each module, the others that it imports, each with one of the names.
type Imports<'a> = BTreeMap<&'a str, BTreeMap<&'a str, String>>;

/// Returns what is wrong with a crate, given the path under `src` and the text of each of its files.
///
/// Its first comment must say what it may touch, and no module may import itself by way of others. If that comment has
/// a table of folders, the table must list them all, and each may import only those below it. Tests are held to that
/// order too, but make no loop, since they may run on their whole crate.
pub fn faults_inside_crate(files: &BTreeMap<String, String>) -> Vec<String> {
    let root = files.get("lib.rs").or(files.get("main.rs")).expect("a crate has a root");
    let comment = Vec::from_iter(root.lines().map_while(|line| line.strip_prefix("//!")));
    let first_cells = comment.iter().filter_map(|line| line.strip_prefix(" | ")?.split('|').next());
    let order = Vec::from_iter(first_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)));
    let [shipped, all] = [false, true].map(|with_tests| imports_of(root, files, with_tests));

    let mut faults = Vec::new();
    if !comment.concat().contains("may touch") {
        faults.push("its first lines do not say what it may touch".into());
    }
    let place = |module: &str| order.iter().position(|&listed| listed == module);
    for (&module, imported) in &all {
        if !order.is_empty() && place(module).is_none() && files.contains_key(&format!("{module}/mod.rs")) {
            faults.push(format!("`{module}` is not in its table of folders"));
        }
        for (&other, name) in imported {
            let reached = reached_from(other, &shipped);
            let is_above = |it: &&str| place(it).is_some_and(|it| place(module).is_some_and(|own| it < own));
            if reached.contains(module) && shipped[module].contains_key(other) {
                faults.push(format!("`{module}` imports `{name}` from `{other}`, which leads back to it"));
            } else if let Some(above) = reached.into_iter().find(is_above) {
                faults
                    .push(format!("`{module}` imports `{name}`, and so `{above}`, which is listed above it"));
            }
        }
    }
    faults
}

fn reached_from<'a>(start: &'a str, imports: &Imports<'a>) -> BTreeSet<&'a str> {
    let (mut reached, mut pending) = (BTreeSet::new(), vec![start]);
    while let Some(module) = pending.pop() {
        if reached.insert(module) {
            pending.extend(imports.get(module).into_iter().flat_map(BTreeMap::keys));
        }
    }
    reached
}

fn imports_of<'a>(root: &str, files: &'a BTreeMap<String, String>, with_tests: bool) -> Imports<'a> {
    let module_of = |path: &'a str| path.split(['/', '.']).next().unwrap_or(path);
    let below_root = || files.iter().filter(|(path, _)| !["lib.rs", "main.rs"].contains(&path.as_str()));
    let modules = BTreeSet::from_iter(below_root().map(|(path, _)| module_of(path)));
    let (passed_on, root_code) = split_root(without_tests(tokens(root)), &modules);
    let home_of = |name: &str| modules.get(name).or(passed_on.get(name)).copied();

    let mut imports = Imports::from_iter(modules.iter().map(|&module| (module, BTreeMap::new())));
    let mut note = |module: &'a str, home: &'a str, name: &str| {
        if home != module && home != OUTSIDE {
            imports.entry(module).or_default().insert(home, name.into());
        }
    };
    for (at, word) in root_code.iter().enumerate() {
        let is_path = root_code[at + 1..].starts_with(&[":".into(), ":".into()]);
        let home = if is_path { home_of(word) } else { passed_on.get(word).copied() };
        if let Some(home) = home {
            note(ROOT, home, word);
        }
    }
    let is_for_tests = |path: &str| {
        let mut declarations = path.split(['/', '.']).map(|name| format!("#[cfg(test)]\nmod {name};"));
        declarations.any(|declaration| files.values().any(|text| text.contains(&declaration)))
    };
    for (path, text) in below_root().filter(|(path, _)| with_tests || !is_for_tests(path)) {
        let code = if with_tests { tokens(text) } else { without_tests(tokens(text)) };
        let depth = path.trim_end_matches("/mod.rs").split('/').count();
        for name in names_from_root(&code, depth) {
            let of_macro = || below_root().find(|(_, text)| text.contains(&format!("macro_rules! {name} ")));
            let home = home_of(&name).or_else(|| of_macro().map(|(path, _)| module_of(path)));
            let of_glob = passed_on.get("*").copied().filter(|_| name != "*" && !root_code.contains(&name));
            note(module_of(path), home.or(of_glob).unwrap_or(ROOT), &name);
        }
    }
    imports
}

/// Returns the module of each name in the root's `use` lines, and the words of all its other code.
fn split_root<'a>(
    root: Vec<TokenTree>,
    modules: &BTreeSet<&'a str>,
) -> (BTreeMap<String, &'a str>, Vec<String>) {
    let (mut passed_on, mut code) = (BTreeMap::new(), Vec::new());
    for item in root.split(|token| is(token, ";")) {
        let (before, used) = item.split_at(item.iter().position(|it| is(it, "use")).unwrap_or(item.len()));
        code.extend(words(before));
        let used = words(used);
        let mut names = used.iter().filter(|it| !["use", "crate", "self", ":", ","].contains(&it.as_str()));
        let module = names.next().and_then(|first| modules.get(first.as_str())).unwrap_or(&OUTSIDE);
        for name in names {
            let other = passed_on.insert(name.clone(), *module);
            assert!(name != "*" || other.is_none(), "a root passes on all of one module at most");
        }
    }
    (passed_on, code)
}

/// Returns the first name of each path that starts at the crate's root, in code that is `depth` modules below that.
fn names_from_root(code: &[TokenTree], depth: usize) -> Vec<String> {
    let mut names = Vec::new();
    for (at, token) in code.iter().enumerate() {
        if let TokenTree::Group(group) = token {
            let is_module = at >= 2 && is(&code[at - 2], "mod");
            names.extend(names_from_root(&Vec::from_iter(group.stream()), depth + usize::from(is_module)));
        }
        let steps = |word| {
            let is_step = |step: &&[TokenTree]| is(&step[0], word) && is(&step[1], ":") && is(&step[2], ":");
            code[at..].chunks_exact(3).take_while(is_step).count()
        };
        let steps = if steps("super") == depth { depth } else { steps("crate") };
        match code.get(at + 3 * steps).filter(|_| steps > 0) {
            Some(TokenTree::Group(list)) if list.delimiter() == Delimiter::Brace => {
                let list = Vec::from_iter(list.stream());
                names.extend(list.split(|it| is(it, ",")).filter_map(<[_]>::first).map(ToString::to_string));
            }
            name => names.extend(name.map(ToString::to_string)),
        }
    }
    names
}

/// Leaves out each item at the top of a file that only tests have.
fn without_tests(code: Vec<TokenTree>) -> Vec<TokenTree> {
    let (mut kept, mut is_in_test) = (Vec::new(), false);
    for token in code {
        let group = if let TokenTree::Group(group) = &token { Some(group) } else { None };
        let is_inside = |delimiter| group.is_some_and(|group| group.delimiter() == delimiter);
        if is_inside(Delimiter::Bracket) {
            is_in_test |=
                ["test", "cfgtest"].contains(&words(std::slice::from_ref(&token)).concat().as_str());
        }
        if is_in_test {
            is_in_test = !is(&token, ";") && !is_inside(Delimiter::Brace);
        } else {
            kept.push(token);
        }
    }
    kept
}

fn tokens(text: &str) -> Vec<TokenTree> {
    Vec::from_iter(text.parse::<TokenStream>().expect("it is Rust"))
}

fn words(code: &[TokenTree]) -> Vec<String> {
    let words_of = |token: &TokenTree| match token {
        TokenTree::Group(group) => words(&Vec::from_iter(group.stream())),
        other => vec![other.to_string()],
    };
    code.iter().flat_map(words_of).collect()
}

fn is(token: &TokenTree, word: &str) -> bool {
    match token {
        TokenTree::Ident(ident) => ident == word,
        TokenTree::Punct(punct) => word.chars().eq([punct.as_char()]),
        _ => false,
    }
}
