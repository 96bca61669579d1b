//! Shows, for each policy, what can really be written and where the rest of the raw space goes.

use anstyle::Style;
use weir_commands::status::{SpaceReport, Status};
use weir_core::size::Size;

use crate::terminal::phrase::{percent, share};
use crate::terminal::{BAD, BOLD, DIM, GOOD, PLAIN, Table, USED_SPACE, WARNING, paint};

const BAR_CELLS: f64 = 64.0;

struct Part {
    name: &'static str,
    /// Each part has its own glyph, so that parts can be told apart without colour.
    glyph: &'static str,
    style: Style,
    bytes: fn(&SpaceReport) -> u64,
}

const PARTS: [Part; 7] = [
    Part { name: "stored, with its redundancy", glyph: "█", style: USED_SPACE, bytes: |s| s.stored_bytes },
    Part { name: "garbage, until it is freed", glyph: "▚", style: USED_SPACE, bytes: |s| s.garbage_bytes },
    Part { name: "can be written", glyph: "▓", style: GOOD, bytes: |s| s.writable_bytes },
    Part { name: "its other copies", glyph: "░", style: GOOD, bytes: |s| s.redundancy_bytes },
    Part { name: "headroom to rebuild a loss", glyph: "▒", style: WARNING, bytes: |s| s.headroom_bytes },
    Part { name: "stranded by unequal sizes", glyph: "×", style: BAD, bytes: |s| s.stranded_bytes },
    Part { name: "reserves", glyph: "·", style: PLAIN, bytes: |s| s.reserve_bytes },
];

pub fn render(status: &Status) -> String {
    let Some(raw_bytes) = status.space.values().map(total).max().filter(|&bytes| bytes > 0) else {
        return String::new();
    };
    let free = status.space.iter().map(|(copies, space)| {
        let style = if space.writable_bytes == 0 { BAD } else { GOOD };
        format!("{} with {copies} copies", paint(style.bold(), Size(space.writable_bytes)))
    });
    let mut text = format!(
        "{}  {}\n{}\n",
        paint(BOLD, "Free"),
        free.collect::<Vec<_>>().join(", or "),
        once_striped(status)
    );
    for (copies, space) in &status.space {
        text += &format!("{}  {}\n", paint(DIM, format_args!("{copies} copies")), bar(space));
    }

    let mut headings = vec![format!("{} of raw space", Size(raw_bytes))];
    headings.extend(status.space.keys().flat_map(|copies| [format!(">{copies} copies"), ">".into()]));
    let mut table = Table::new(headings.iter().map(String::as_str));
    for part in &PARTS {
        let figures =
            status.space.values().map(part.bytes).flat_map(|bytes| {
                [format!("  {}", Size(bytes)), paint(DIM, percent(share(bytes, raw_bytes)))]
            });
        table.row([format!("{} {}", paint(part.style, part.glyph), part.name)].into_iter().chain(figures));
    }
    format!("{text}\n{table}")
}

/// Returns a line with what will fit as stripes, unless that is no more.
fn once_striped(status: &Status) -> String {
    if status.free_once_striped_bytes == status.free_bytes {
        return String::new();
    }
    let sizes = Vec::from_iter(status.free_once_striped_bytes.values().map(|&bytes| Size(bytes).to_string()));
    format!("      About {} will fit, given time for cold data to be striped.\n", sizes.join(" or "))
}

fn total(space: &SpaceReport) -> u64 {
    PARTS.iter().map(|part| (part.bytes)(space)).fold(0, u64::saturating_add)
}

/// Rounds the boundaries rather than the parts, so that every bar has the same length.
fn bar(space: &SpaceReport) -> String {
    let (mut covered, mut drawn) = (0.0, 0);
    let segments = PARTS.iter().map(|part| {
        covered += share((part.bytes)(space), total(space));
        let end = (covered * BAR_CELLS).round() as usize;
        paint(part.style, part.glyph.repeat(end - std::mem::replace(&mut drawn, end)))
    });
    segments.collect()
}
