//! A bar for a long job. It is drawn only on a terminal, and goes away when dropped.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(job: String) -> Self {
        let style = ProgressStyle::with_template("{msg} {bar:40.blue} {bytes} of {total_bytes}, {elapsed}")
            .expect("the template is valid");
        Self(ProgressBar::new(0).with_style(style).with_message(job).with_finish(ProgressFinish::AndClear))
    }

    pub fn set(&self, done_bytes: u64, total_bytes: u64) {
        self.0.set_length(total_bytes);
        self.0.set_position(done_bytes);
    }
}
