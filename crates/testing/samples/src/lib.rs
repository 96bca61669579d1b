//! Holds messages and stored formats to the files in `samples/`, of which each version has a folder.
//!
//! It may touch those files, and knows no message or record itself.
//!
//! A crate lists its outermost types. Their samples are made up from the types themselves, with every field filled in
//! and every variant taken, so nothing inside can be left out. They are made once in each version's format, and must
//! come out as they did when that version was released. Then this release reads what that one wrote, and the reverse.

mod sampler;
mod variants;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_core::compat::{self, FIRST_VERSION, VERSION};

use crate::sampler::{Examples, Sampler, Stop};
use crate::variants::Variants;

const MOST_SHIFT: u8 = 4;
const MAX_LINES_SHOWN: usize = 12;
const MAX_CHARS_SHOWN: usize = 400;

/// One crate's samples in one version.
pub struct Samples {
    version: u8,
    examples: Examples,
    lines: BTreeSet<String>,
}

impl Samples {
    /// Adds samples of a type, and describes all that it is made of. Returns false if this version lacks the type.
    pub fn of<T: Serialize + Deserialize<'static>>(&mut self, name: &str) -> bool {
        let (mut variants, mut count, mut shift) = (Variants::default(), 0, 0);
        loop {
            let mut sampler = Sampler::new(&self.examples, &mut variants, shift);
            match compat::with_format(self.version, || sampler.make::<T>()) {
                Ok(value) => {
                    (count, shift) = (count + 1, 0);
                    let (shape, definitions) = sampler.finish();
                    let bytes = &*compat::encode(&value).leak();
                    let again = compat::decode::<T>(bytes).map(|decoded| compat::encode(&decoded));
                    assert_eq!(again.as_deref(), Ok(bytes), "{name} is not read as it was written");
                    self.lines.extend(definitions);
                    self.bytes(&format!("{name} {count:02}: {shape}"), bytes);
                }
                Err(Stop::LaterAddition) if variants.rule_out_innermost() => {}
                Err(Stop::LaterAddition) => return false,
                // The numbers that are made up begin again after a hundred, which may be within a range.
                Err(Stop::Refused(_)) if shift < MOST_SHIFT => {
                    variants.give_up_sample();
                    shift += 1;
                }
                Err(Stop::Refused(why)) => panic!(
                    "no sample of {name} can be made up: {why}. If one of its parts checks its values, add that to `Examples`"
                ),
            }
            if variants.are_all_taken() {
                return true;
            }
        }
    }

    /// Adds a sample of a format that is laid out by hand.
    pub fn bytes(&mut self, name: &str, bytes: &[u8]) {
        let hex = |run: &[u8]| match run {
            [byte, ..] if run.len() > 8 => format!("({byte:02x}*{})", run.len()),
            _ => run.iter().map(|byte| format!("{byte:02x}")).collect(),
        };
        let hex: String = bytes.chunk_by(|one, next| one == next).map(hex).collect();
        self.lines.insert(format!("sample {name} = {hex}"));
    }

    /// Adds anything else that two releases must agree on.
    pub fn fact(&mut self, text: &str) {
        self.lines.insert(format!("fact {text}"));
    }

    pub fn version(&self) -> u8 {
        self.version
    }
}

fn take(version: u8, list: impl Fn(&mut Samples)) -> BTreeSet<String> {
    let mut samples = Samples { version, examples: Examples::new(version), lines: BTreeSet::new() };
    list(&mut samples);
    samples.lines
}

/// Panics with advice unless what `list` adds is what `samples/VERSION/NAME.txt` holds, for every version.
///
/// With `WEIR_WRITE_SAMPLES` set, it first writes the file of the newest version.
pub fn check(name: &str, list: impl Fn(&mut Samples)) {
    for version in FIRST_VERSION..=VERSION {
        let file = format!("samples/{version}/{name}.txt");
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(&file);
        let now = take(version, &list);
        if version == VERSION && std::env::var_os("WEIR_WRITE_SAMPLES").is_some() {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, now.iter().map(|line| format!("{line}\n")).collect::<String>()).unwrap();
        }
        // A version that has nothing of a format has no file for it.
        let kept = fs::read_to_string(&path).ok().or_else(|| now.is_empty().then(String::new));
        let Some(kept) = kept else { panic!("{file} is missing: run `make samples`") };
        let kept: BTreeSet<String> = kept.lines().map(Into::into).collect();
        assert!(
            now == kept,
            "{file} does not match the code:\n{}\n{}",
            differences(&kept, &now),
            advice(version)
        );
    }
}

/// Definitions come first, because they show the cause.
fn differences(kept: &BTreeSet<String>, now: &BTreeSet<String>) -> String {
    let mut lines: Vec<_> = kept.symmetric_difference(now).collect();
    lines.sort_by_key(|line| line.starts_with("sample "));
    let show = |line: &&String| {
        format!("  {} {line:.MAX_CHARS_SHOWN$}\n", if kept.contains(*line) { '-' } else { '+' })
    };
    lines.iter().take(MAX_LINES_SHOWN).map(show).collect()
}

fn advice(version: u8) -> String {
    let next = version + 1;
    let (raise, otherwise) = match version {
        VERSION => (
            format!("raise weir_core::compat::VERSION to {next}, and "),
            format!(
                "If version {version} has not been released, or you have only renamed something, just run that."
            ),
        ),
        _ => (String::new(), "If you have only renamed something, rename it in that file too.".into()),
    };
    let newest = next.max(VERSION);
    format!(
        "A release that has version {version} could not work beside this one. Nothing in a released format may be removed, \
         reordered or given another type. To add something, {raise}make a field `Added<{newest}, T>`, or put a \
         `Gate<{newest}>` in a new call, record or last variant. Then run `make samples`. {otherwise} \
         See docs/design/changing-formats.md."
    )
}

#[cfg(test)]
mod tests;
