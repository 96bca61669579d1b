//! Prints the tables in `journal/repair-pace.md`, in simulated time. It takes a few minutes and 5 GiB.
//!
//!     cargo bench -p weir-sim --bench repair_pace

use std::time::Duration;

use weir_core::Policy;
use weir_sim::{RebuildFigures, RebuildTrial};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let (copies, striped) = (|count| Policy::new(count, None), Policy::with_usual_stripe);
    let policies =
        [copies(2), copies(3), striped(2), striped(3)].map(|policy| policy.expect("a usual policy"));
    println!("Under every policy and load:");
    for policy in policies {
        for (readers, pause_ms) in [(0, 0), (10, 100), (10, 10), (100, 0)] {
            let pause = Duration::from_millis(pause_ms);
            report(RebuildTrial { policy, nodes: 10, spindles: 1, user_mib: 1536, readers, pause });
        }
    }
    // A node with one spindle runs four jobs.
    println!("With two jobs for each spindle, as large nodes run:");
    for policy in policies {
        report(RebuildTrial {
            policy,
            nodes: 8,
            spindles: 2,
            user_mib: 2048,
            readers: 160,
            pause: Duration::ZERO,
        });
    }
}

fn report(trial: RebuildTrial) {
    let RebuildTrial { policy, readers, pause, .. } = trial;
    let RebuildFigures { took, bound, estimate, reads_per_second, mean_read } = trial.run();
    println!(
        "{policy}, {readers} readers pausing {pause:?}: took {took:.1?}, bound {bound:?}, estimate {estimate:?}, \
         reads a second {reads_per_second:.0?}, mean {mean_read:.1?}"
    );
}
