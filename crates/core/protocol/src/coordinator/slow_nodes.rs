//! Drains a node that is persistently slower than the others at the same fixed work.
//!
//! The program's own step times are not used: they cannot tell a slow node from one with more work.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::Role;

use super::{ChangeTimer, Coordinator, View};
use crate::JobConfig;
use crate::entry::Entry;
use crate::message::Speed;

/// Healthy nodes of one kind differ by less than this, through their clock rates and caches.
const COMPUTE_FACTOR: f64 = 1.75;
/// The program's own messages can take more than half of a link.
const LINK_FACTOR: f64 = 4.0;
/// Scheduling delays explain an exchange that is shorter than this.
const MINIMUM_LINK_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct SpeedMonitor {
    round: u32,
    round_timer: ChangeTimer<u32>,
    /// For each node that was slow in the last round, the consecutive such rounds and the finding.
    slow_nodes: BTreeMap<Incarnation, (u32, String)>,
}

impl Coordinator {
    pub(super) fn decide_slow_node(&mut self, View { state, now, .. }: View) -> Option<Entry> {
        let interval = state.config.get_speed_probe_interval()?;
        // Without parity no node can be drained.
        if state.saved.is_none() || state.is_finished() || state.config.layout.parity_count == 0 {
            return None;
        }
        let monitor = &mut self.speed_monitor;
        if monitor.round_timer.get_elapsed(monitor.round, now) >= interval {
            let speeds = self.reports.iter().filter_map(|(incarnation, received)| {
                let (id, speed) = received.report.speed?;
                let is_worker = state.members.get(incarnation)?.role == Role::Worker;
                (Some(id) == self.queries.speed_probe).then_some((*incarnation, is_worker, speed))
            });
            let findings = find_slow_nodes(&Vec::from_iter(speeds)).into_iter();
            let get_count = |node| monitor.slow_nodes.get(&node).map_or(0, |&(count, _)| count);
            monitor.slow_nodes =
                findings.map(|(node, finding)| (node, (get_count(node) + 1, finding))).collect();
            monitor.round += 1;
            self.queries.speed_probe = Some((self.term, monitor.round));
        }
        monitor.slow_nodes.iter().find_map(|(&incarnation, (count, finding))| {
            let is_due = *count >= JobConfig::SLOW_PROBE_COUNT
                && !state.slow_slots.contains(&state.find_slot(incarnation)?)
                && state.members.values().all(|member| !member.is_draining)
                && state.can_drain(incarnation);
            is_due.then(|| Entry::DrainSlowNode { incarnation, reason: finding.clone() })
        })
    }
}

/// Returns the lower median, so that of two nodes the faster one is the reference.
fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(f64::INFINITY)
}

/// Returns the factor by which waiting for a CPU stretches each second of a rank's work.
fn get_contention(speed: &Speed) -> f64 {
    1.0 + speed.wait_time.as_secs_f64() / speed.run_time.as_secs_f64().max(1e-3)
}

/// Compares the nodes, each given with whether it is a worker, and describes the slow ones.
fn find_slow_nodes(speeds: &[(Incarnation, bool, Speed)]) -> Vec<(Incarnation, String)> {
    let workers = speeds.iter().filter(|(_, is_worker, _)| *is_worker).map(|(.., speed)| speed);
    let compute_time = get_median(workers.clone().map(|speed| speed.compute_time.as_secs_f64()));
    let contention = get_median(workers.map(get_contention));
    let link_times = speeds.iter().filter_map(|(.., speed)| speed.link_time);
    let link_time = get_median(link_times.map(|time| time.as_secs_f64()));
    let findings = speeds.iter().filter_map(|&(node, is_worker, speed)| {
        let mut compute_ratio = speed.compute_time.as_secs_f64() / compute_time;
        // A rank that mostly sleeps waits long for its little work, which delays nobody.
        if speed.wait_time * 4 > speed.elapsed_time {
            compute_ratio *= get_contention(&speed) / contention;
        }
        let own_link_time = speed.link_time.filter(|&time| time >= MINIMUM_LINK_TIME);
        let link_ratio = own_link_time.unwrap_or_default().as_secs_f64() / link_time;
        // Only busy ranks can delay the job, and an idle CPU may run at a low clock rate.
        let is_busy = (speed.run_time + speed.wait_time) * 2 > speed.elapsed_time;
        let finding = if is_worker && is_busy && compute_ratio >= COMPUTE_FACTOR {
            format!("it computes {compute_ratio:.1} times slower than the median worker")
        } else if link_ratio >= LINK_FACTOR {
            format!("its link is {link_ratio:.1} times slower than the median node's")
        } else {
            return None;
        };
        Some((node, finding))
    });
    findings.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes milliseconds: the computation, a rank's run and wait times of 1,000, and the exchange.
    fn list_slow_nodes(nodes: &[[u64; 4]]) -> Vec<u64> {
        let speeds = (0..).zip(nodes).map(|(node, times)| {
            let [compute_time, run_time, wait_time, link_time] = times.map(Duration::from_millis);
            let (elapsed_time, link_time) = (Duration::from_secs(1), Some(link_time));
            let speed = Speed { compute_time, run_time, wait_time, elapsed_time, link_time };
            (Incarnation(node), true, speed)
        });
        find_slow_nodes(&Vec::from_iter(speeds)).into_iter().map(|(node, _)| node.0).collect()
    }

    #[test]
    fn a_throttled_cpu_a_competing_process_and_a_slow_link_are_found() {
        const HEALTHY: [u64; 4] = [2, 500, 1, 5];
        for slow in [[4, 990, 1, 5], [2, 500, 500, 5], [2, 500, 1, 60]] {
            assert_eq!(list_slow_nodes(&[HEALTHY, slow, HEALTHY]), [1], "{slow:?}");
        }
    }

    #[test]
    fn uneven_work_and_a_common_slowdown_are_not_slow_nodes() {
        for nodes in [
            [[2, 50, 0, 2], [2, 1000, 1, 15], [6, 50, 0, 2]],
            [[2, 50, 50, 5], [2, 500, 500, 5], [2, 50, 50, 5]],
            [[2, 900, 10, 5], [2, 10, 100, 5], [2, 900, 10, 5]],
            [[9, 300, 700, 90]; 3],
        ] {
            assert_eq!(list_slow_nodes(&nodes), [0; 0], "{nodes:?}");
        }
    }
}
