//! The pages, as a browser, Prometheus and a hostile client meet them. The statuses are made up.

mod dashboard;
mod hostile;
mod prometheus;
mod rig;
