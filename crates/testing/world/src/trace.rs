//! Log lines that begin with the true time and the name of the process.

use std::cell::RefCell;
use std::fmt;
use std::rc::{Rc, Weak};
use std::sync::Once;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use weir_host::Instant;

use crate::kernel::Kernel;

thread_local! {
    static FOLLOWED: RefCell<Weak<Kernel>> = const { RefCell::new(Weak::new()) };
}

pub fn follow(kernel: &Rc<Kernel>) {
    static SUBSCRIBE: Once = Once::new();
    FOLLOWED.set(Rc::downgrade(kernel));
    SUBSCRIBE.call_once(|| {
        if let Ok(filter) = EnvFilter::try_from_env("WEIR_LOG") {
            let logger =
                tracing_subscriber::fmt().with_env_filter(filter).with_timer(Timestamp).with_ansi(false);
            // A test that has a subscriber of its own keeps it.
            let _ = logger.with_test_writer().try_init();
        }
    });
}

struct Timestamp;

impl FormatTime for Timestamp {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        let Some(kernel) = FOLLOWED.with_borrow(Weak::upgrade) else { return Ok(()) };
        let seconds = (kernel.now() - Instant(0)).as_secs_f64();
        write!(out, "{seconds:11.6} {:12}", kernel.polling().as_deref().unwrap_or("-"))
    }
}
