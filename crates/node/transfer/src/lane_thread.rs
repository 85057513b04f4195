//! Places the thread of a sliced lane on a CPU, and lets it preempt the rank there at once.
//!
//! All of this affects only speed, so a refusal by the kernel is not an error.

use std::num::NonZeroU64;
use std::sync::Mutex;
use std::time::Duration;

use procfs::{CurrentSI, KernelStats};
use rustix::process::{getpid, getpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity, set_current_timer_slack};

/// From Linux 6.12 on, a waking thread preempts one that has requested a longer time slice. The
/// default is 0.7 ms or more. Older kernels ignore the request.
const REQUESTED_TIME_SLICE: Duration = Duration::from_micros(400);
/// An idle CPU has room for this many lanes.
const MAX_LANES_PER_CPU: usize = 3;
const MIN_IDLE_FRACTION: f64 = 0.8;
/// The kernel counts in ticks of 10 ms.
const MIN_TICK_COUNT: u64 = 20;

/// Chooses the CPUs of the lanes from the load since its previous choice.
#[derive(Default)]
pub struct CpuSelector {
    /// By online CPU, its idle ticks and all its ticks.
    tick_counts: Mutex<Vec<[u64; 2]>>,
}

impl CpuSelector {
    /// Returns the idle CPUs of this process if they suffice, and otherwise all its CPUs.
    pub fn select_cpus(&self) -> Vec<usize> {
        let allowed = sched_getaffinity(Some(getpid())).unwrap_or_default();
        let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)));
        let statistics = KernelStats::current().map_or(Vec::new(), |stats| stats.cpu_time);
        let current = statistics.iter().map(|time| {
            [time.idle, time.idle + time.user + time.nice + time.system + time.steal.unwrap_or(0)]
        });
        let mut tick_counts = self.tick_counts.lock().expect("no holder panics");
        let previous = std::mem::replace(&mut *tick_counts, current.collect());
        choose_cpus(cpus, &previous, &tick_counts)
    }
}

fn choose_cpus(cpus: Vec<usize>, previous: &[[u64; 2]], current: &[[u64; 2]]) -> Vec<usize> {
    let is_idle = |&cpu: &usize| {
        previous.get(cpu).zip(current.get(cpu)).is_some_and(|(previous, current)| {
            let [idle, total] = [0, 1].map(|index| current[index].saturating_sub(previous[index]));
            total >= MIN_TICK_COUNT && idle as f64 >= MIN_IDLE_FRACTION * total as f64
        })
    };
    let idle_cpus = Vec::from_iter(cpus.iter().copied().filter(is_idle));
    if idle_cpus.len() * MAX_LANES_PER_CPU >= cpus.len() { idle_cpus } else { cpus }
}

/// Binds the calling thread until this value is dropped on it.
pub struct ThreadBinding(());

impl ThreadBinding {
    pub fn bind_to_cpu(cpu: usize) -> Self {
        let mut cpus = CpuSet::new();
        cpus.set(cpu);
        let _ = sched_setaffinity(None, &cpus);
        let _ = set_current_timer_slack(NonZeroU64::new(1));
        request_time_slice(REQUESTED_TIME_SLICE);
        Self(())
    }
}

impl Drop for ThreadBinding {
    fn drop(&mut self) {
        let _ = sched_getaffinity(Some(getpid())).and_then(|cpus| sched_setaffinity(None, &cpus));
        request_time_slice(Duration::ZERO);
    }
}

/// Zero is the kernel's default.
fn request_time_slice(duration: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: duration.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `attributes`, whose size is stated in it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_avoid_the_ranks_only_if_a_third_of_the_cpus_is_idle() {
        let choose = |idle_counts: [u64; 6]| {
            choose_cpus(vec![0, 1, 2, 3, 4, 5], &[[0, 0]; 6], &idle_counts.map(|idle| [idle, 100]))
        };
        assert_eq!(choose([0, 99, 0, 50, 0, 90]), [1, 5]);
        assert_eq!(choose([0, 99, 0, 50, 0, 0]), [0, 1, 2, 3, 4, 5]);
        assert_eq!(choose_cpus(vec![0, 1], &[], &[[100, 100], [0, 100]]), [0, 1], "no history");
    }
}
