//! A file of `NAME=value` lines. It is read as people write such files, and written so that systemd reads what they
//! meant. What an operator has added to it is kept.

use anyhow::{Context, Result, bail, ensure};

#[derive(Default)]
pub struct Settings(Vec<Line>);

enum Line {
    Comment(String),
    Setting { name: String, value: String },
}

impl Settings {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let text = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
        let text = text.context("it is not UTF-8 text: save it as such")?;
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
        let (mut lines, mut rest) = (Vec::new(), text.as_str());
        while !rest.is_empty() {
            let number = text[..text.len() - rest.len()].matches('\n').count() + 1;
            lines.push(take_line(&mut rest).with_context(|| format!("line {number}"))?);
        }
        Ok(Self(lines))
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().filter_map(|line| match line {
            Line::Setting { name, value } => Some((&**name, &**value)),
            Line::Comment(_) => None,
        })
    }

    /// The last line with this name counts.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.all().filter(|&(found, _)| found == name).last().map(|(_, value)| value)
    }

    pub fn set(&mut self, name: &str, value: &str) {
        self.0.retain(|line| !matches!(line, Line::Setting { name: found, .. } if found == name));
        self.0.push(Line::Setting { name: name.into(), value: value.into() });
    }

    pub fn text(&self) -> String {
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "/-_.:=+@,[]".contains(c);
        let text_of = |line: &Line| match line {
            Line::Comment(comment) => format!("{}\n", comment.trim_end_matches('\\')),
            Line::Setting { name, value } if value.chars().all(is_plain) => format!("{name}={value}\n"),
            Line::Setting { name, value } => {
                format!("{name}=\"{}\"\n", value.replace('\\', "\\\\").replace('"', "\\\""))
            }
        };
        self.0.iter().map(text_of).collect()
    }
}

/// Takes one line from the front of `rest`, with the lines that continue it.
fn take_line(rest: &mut &str) -> Result<Line> {
    let (line, after) = rest.split_once('\n').unwrap_or((rest, ""));
    if line.trim().is_empty() || line.trim().starts_with(['#', ';']) {
        *rest = after;
        return Ok(Line::Comment(line.trim().into()));
    }
    let (name, _) = line.split_once('=').with_context(|| format!("{line:?} is not NAME=value"))?;
    *rest = &rest[name.len() + 1..];
    let name = name.trim().trim_start_matches("export ").trim();
    let is_name = name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
    ensure!(is_name && name.starts_with(|c: char| !c.is_ascii_digit()), "{name:?} is not a setting's name");
    Ok(Line::Setting { name: name.into(), value: take_value(rest)? })
}

fn take_value(rest: &mut &str) -> Result<String> {
    let mut chars = rest.trim_start_matches([' ', '\t', '\u{a0}']).chars();
    let mut quote = chars.clone().next().filter(|first| "\"'".contains(*first)).and_then(|_| chars.next());
    let mut value = String::new();
    loop {
        match (chars.next(), quote) {
            (None, Some(quote)) => bail!("its {quote} is never closed"),
            (None | Some('\n'), None) => break,
            (Some(c), Some(opened)) if c == opened => quote = None,
            (Some('\\'), None | Some('"')) => value.extend(chars.next().filter(|&next| next != '\n')),
            // systemd would keep this comment as part of the value.
            (Some('#'), None) if value.is_empty() || value.ends_with(char::is_whitespace) => {
                chars.find(|&c| c == '\n');
                break;
            }
            (Some('\u{201c}' | '\u{201d}' | '\u{2018}' | '\u{2019}'), _) => {
                bail!("it has curly quotes: use \"")
            }
            (Some(c), _) => value.push(if c.is_whitespace() { ' ' } else { c }),
        }
    }
    *rest = chars.as_str();
    Ok(value.trim().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_means_the_same_however_it_was_typed_and_saved() {
        for typed in [
            "A=s1:7000\nB=\"--x 1\"\n",
            "\u{feff}A=s1:7000\r\nB=\"--x 1\"\r\n",
            "A=s1:7000\rB='--x 1'",
            "export A=s1:7000  # s2 follows\nB=\"--x 1\" # for now\n",
            "  A = s1:7000 \nB = --x\u{a0}1\n",
            "A=s1:\\\n7000\nB=\"--x\n1\"\n",
        ] {
            assert_eq!(
                Settings::parse(typed.as_bytes()).unwrap().text(),
                "A=s1:7000\nB=\"--x 1\"\n",
                "{typed:?}"
            );
        }
    }

    #[test]
    fn what_is_written_is_read_back() {
        let mut settings = Settings::parse(b"# ours\n\nA=1\n").unwrap();
        settings.set("A", r#"a "b" #c \d"#);
        let read = Settings::parse(settings.text().as_bytes()).unwrap();
        assert_eq!((read.get("A"), read.text()), (settings.get("A"), settings.text()));
        assert!(read.text().starts_with("# ours\n\n"));
    }

    #[test]
    fn what_cannot_be_read_is_refused_with_its_line_and_cause() {
        for (typed, cause) in [
            (&b"\xff\xfeA\0=\x001\0"[..], "not UTF-8"),
            (b"A=1\nB: 2\n", "line 2: \"B: 2\" is not NAME=value"),
            (b"A=1\n\nB=\"2\nC=3\n", "line 3: its \" is never closed"),
            (b"A B=1\n", "not a setting's name"),
            (b"=1\n", "not a setting's name"),
            ("A=\u{201c}1\u{201d}".as_bytes(), "curly quotes"),
        ] {
            let refusal = format!("{:#}", Settings::parse(typed).err().unwrap());
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
