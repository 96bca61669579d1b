//! One page of a list that spans the cells.

use weir_commands::pages::Window;

#[derive(Debug)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The name after which the next page begins, unless this is the last.
    pub next: Option<String>,
}

impl<T> Page<T> {
    /// Returns what each cell must be asked for. One more item shows whether another page follows.
    pub(crate) fn wanted_for(window: &Window) -> Window {
        Window { limit: Self::length(window) as u32 + 1, ..window.clone() }
    }

    fn length(window: &Window) -> usize {
        window.most().clamp(1, Window::MAX_LIMIT as usize - 1)
    }

    /// Returns the first of the `items`, which must all lie in the window.
    pub fn first_of(items: impl IntoIterator<Item = T>, window: &Window, name_of: fn(&T) -> &String) -> Self {
        let mut items = Vec::from_iter(items);
        items.sort_by(|a, b| name_of(a).cmp(name_of(b)));
        let has_more = items.len() > Self::length(window);
        items.truncate(Self::length(window));
        Self { next: items.last().filter(|_| has_more).map(name_of).cloned(), items }
    }
}
