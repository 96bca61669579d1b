//! Lists of names, as people read them.

/// Returns text such as `a, b, c and 997 more`.
pub fn some_of(names: &[impl AsRef<str>]) -> String {
    const SHOWN: usize = 5;
    let shown = names.iter().take(SHOWN).map(AsRef::as_ref).collect::<Vec<_>>().join(", ");
    match names.len().saturating_sub(SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Returns a sort key that puts n9 before n10.
pub fn in_counting_order(name: &str) -> (String, usize, String) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()).into(), name.len(), name.into())
}

/// Returns what a list of clients must add if gateways have not answered, and otherwise nothing.
pub fn note_on(silent_gateways: &[String]) -> String {
    match silent_gateways {
        [] => String::new(),
        names => format!("{} did not answer, and may have others.", some_of(names)),
    }
}
