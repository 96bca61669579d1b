//! A bar for a long job. It is drawn only on a terminal, and goes away when dropped.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(job: String) -> Self {
        Self::styled(job, "{msg} {bar:40.blue} {bytes} of {total_bytes}, {elapsed}")
    }

    /// For a job that is counted in steps, and not in bytes.
    pub fn of_steps(job: String) -> Self {
        Self::styled(job, "{msg} {bar:40.blue} {pos} of {len}, {elapsed}")
    }

    fn styled(job: String, template: &str) -> Self {
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        Self(ProgressBar::new(0).with_style(style).with_message(job).with_finish(ProgressFinish::AndClear))
    }

    pub fn set(&self, done: u64, total: u64) {
        self.0.set_length(total);
        self.0.set_position(done);
    }
}
