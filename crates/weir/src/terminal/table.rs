//! Columns that line up, whatever colours their cells have.

use std::fmt;

use super::{DIM, paint};

pub struct Table {
    flush_right: Vec<bool>,
    rows: Vec<Vec<String>>,
}

impl Table {
    /// A heading that starts with `>` marks a column of figures, which is set flush right.
    pub fn new<'a>(headings: impl IntoIterator<Item = &'a str>) -> Self {
        let (flush_right, headings) = headings
            .into_iter()
            .map(|heading| (heading.starts_with('>'), paint(DIM, heading.trim_start_matches('>'))))
            .unzip();
        Self { flush_right, rows: vec![headings] }
    }

    /// Columns that the row does not reach are left blank.
    pub fn row(&mut self, cells: impl IntoIterator<Item = String>) {
        self.rows.push(cells.into_iter().collect());
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let widest = |column: usize| self.rows.iter().filter_map(|row| Some(width(row.get(column)?))).max();
        let widths: Vec<_> = (0..self.flush_right.len()).map(|column| widest(column).unwrap_or(0)).collect();
        for row in &self.rows {
            let mut line = String::new();
            for ((cell, &flush_right), room) in row.iter().zip(&self.flush_right).zip(&widths) {
                let gap = " ".repeat(room - width(cell));
                line += &if flush_right { format!("{gap}{cell}  ") } else { format!("{cell}{gap}  ") };
            }
            writeln!(f, "{}", line.trim_end())?;
        }
        Ok(())
    }
}

fn width(cell: &str) -> usize {
    anstream::adapter::strip_str(cell).map(|text| text.chars().count()).sum()
}
