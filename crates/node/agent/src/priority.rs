//! The scheduling priorities on an oversubscribed host. Heartbeats come first, then the threads that
//! touch and move state, then the ranks. Linux keeps a niceness per thread, which new threads inherit.

use crate::config::HostResources;

/// With 30 runnable threads per CPU at this niceness, the control thread still gets half a CPU.
const BACKGROUND_NICENESS: i32 = 15;
/// Relative to the supervisor's thread.
pub(crate) const RANK_NICENESS: i32 = 4;
/// The ratio of the scheduler's weights at two consecutive niceness values.
const WEIGHT_RATIO: f64 = 1.25;

/// Returns the niceness of the supervisor and of allocations, which take one thread per rank.
pub(crate) fn get_background_niceness(resources: &HostResources) -> i32 {
    if resources.is_oversubscribed { BACKGROUND_NICENESS } else { 0 }
}

/// Returns the niceness at which the data-plane threads on one CPU weigh as much as a control thread.
pub(crate) fn compute_data_plane_niceness(resources: &HostResources) -> i32 {
    let threads_per_cpu = resources.transfer_thread_count as f64 / resources.cpu_share;
    (threads_per_cpu.log(WEIGHT_RATIO) as i32).clamp(0, get_background_niceness(resources))
}

/// Runs `task` on a temporary thread. That thread and those that it starts have `niceness`, so a
/// member of a job must not wait for it.
pub(crate) fn run_with_niceness(niceness: i32, task: impl FnOnce() + Send + 'static) {
    respare_shard::run_in_background(move || {
        rustix::process::nice(niceness).expect("a thread may lower its priority");
        task()
    });
}
