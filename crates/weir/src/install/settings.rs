//! A file of `NAME=value` lines, as systemd reads it. What an operator has added to it is kept.

#[derive(Default)]
pub struct Settings(Vec<String>);

impl Settings {
    pub fn parse(text: &str) -> Self {
        Self(text.lines().map(String::from).collect())
    }

    /// The last line with this name counts.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.iter().rev().find_map(|line| value_in(line, name)).map(|value| value.trim_matches('"'))
    }

    pub fn set(&mut self, name: &str, value: &str) {
        self.0.retain(|line| value_in(line, name).is_none());
        self.0.push(format!("{name}={value}"));
    }

    pub fn text(&self) -> String {
        self.0.iter().flat_map(|line| [line, "\n"]).collect()
    }
}

fn value_in<'a>(line: &'a str, name: &str) -> Option<&'a str> {
    line.trim().strip_prefix(name)?.strip_prefix('=')
}
