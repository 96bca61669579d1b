//! The process that is shown.

use crate::Dashboard;

/// Which process this is.
#[derive(Clone, Debug)]
pub struct Subject {
    pub role: &'static str,
    pub name: String,
    pub dashboard: Dashboard,
}
