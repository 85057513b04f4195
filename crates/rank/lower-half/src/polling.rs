//! Makes MPI sleep in place of polling while a rank starts on an oversubscribed host.
//!
//! A start has many barriers. The ranks that poll in them take the CPUs from the last ranks, the PMIx
//! server and the agent, for which they wait. See journal/recovery-start.md.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use rustix::thread::{current_timer_slack, set_current_timer_slack};

use crate::mpi::find_symbol;

/// With this sleep, polling takes about a tenth of a CPU, however many ranks share it.
const SLEEP_NANOSECONDS_PER_RANK: u32 = 100_000;
/// Fewer ranks poll with little loss, and a sleep would delay each of their collectives.
const MIN_RANKS_PER_CPU: u32 = 4;
const MAX_RANKS_PER_CPU: u32 = 50;

fn get_sleep_nanoseconds() -> Option<u32> {
    let ranks_per_cpu: u32 = std::env::var("RESPARE_OVERSUBSCRIBED").ok()?.parse().ok()?;
    (ranks_per_cpu >= MIN_RANKS_PER_CPU)
        .then(|| ranks_per_cpu.min(MAX_RANKS_PER_CPU) * SLEEP_NANOSECONDS_PER_RANK)
}

/// Until it is dropped, `sched_yield` sleeps in the lower half.
pub(crate) struct SleepingYields {
    /// The variable of `respare-ucx-preload`, and its previous value.
    previous: Option<(&'static AtomicU32, u32)>,
}

impl SleepingYields {
    pub fn begin() -> Self {
        let previous = get_sleep_nanoseconds().and_then(|nanoseconds| {
            let address = find_symbol(c"respare_yield_nanoseconds") as *const AtomicU32;
            // SAFETY: the symbol has this type, and its library stays loaded.
            let variable = unsafe { address.as_ref() }?;
            Some((variable, variable.swap(nanoseconds, Relaxed)))
        });
        Self { previous }
    }
}

impl Drop for SleepingYields {
    fn drop(&mut self) {
        self.previous.inspect(|(variable, value)| variable.store(*value, Relaxed));
    }
}

/// Runs `initialize` with the same sleep in place of Open MPI's 100 microseconds.
pub(crate) fn run_with_long_sleeps<R>(initialize: impl FnOnce() -> R) -> R {
    let Some((nanoseconds, slack)) = get_sleep_nanoseconds().zip(current_timer_slack().ok()) else {
        return initialize();
    };
    // A refusal affects only the speed.
    let _ = set_current_timer_slack(u64::from(nanoseconds).try_into().ok());
    let result = initialize();
    let _ = set_current_timer_slack(slack.try_into().ok());
    result
}
