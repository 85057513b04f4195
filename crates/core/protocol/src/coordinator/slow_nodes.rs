//! Drains a node that is persistently slower than the others at the same fixed work, or that keeps
//! losing packets or stopping.
//!
//! The program's own step times are not used: they cannot tell a slow node from one with more work.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use respare_types::Incarnation;
use respare_types::event::Role;

use super::{ChangeTimer, Coordinator, View};
use crate::JobConfig;
use crate::entry::Entry;
use crate::message::{NetworkSample, Speed};

/// Healthy nodes of one kind differ by less than this, through their clock rates and caches.
const COMPUTE_FACTOR: f64 = 1.75;
/// The program's own messages can take more than half of a link.
const LINK_FACTOR: f64 = 4.0;
/// Scheduling delays explain an exchange that is shorter than this.
const MINIMUM_LINK_TIME: Duration = Duration::from_millis(20);
/// The lost datagrams that make a link lossy, beyond `LINK_FACTOR` times the median.
const MINIMUM_LOST_COUNT: f64 = 2.0;
/// The same for `Speed::stopped_percent`, beyond twice the median.
const MINIMUM_STOPPED_PERCENT: f64 = 20.0;
/// The rounds over which the findings of an intermittent fault add up.
const WINDOW_ROUND_COUNT: u32 = 12;
/// In intervals: the longest time without a round, while nothing indicates a slow node.
const STEADY_INTERVAL_FACTOR: u32 = 50;

struct Finding {
    description: String,
    /// Whether a probe can miss this fault, and the program's own work does not resemble it.
    is_intermittent: bool,
}

/// The recent findings for one node.
#[derive(Default)]
struct SpeedHistory {
    last_probe: (u64, u32),
    consecutive_count: u32,
    /// One bit for each round of the window, set for an intermittent finding. The newest is the lowest.
    intermittent_rounds: u32,
    description: Option<String>,
}

impl SpeedHistory {
    fn record_probe(&mut self, id: (u64, u32), finding: Option<Finding>) {
        if std::mem::replace(&mut self.last_probe, id) == id {
            return;
        }
        let is_intermittent = finding.as_ref().is_some_and(|finding| finding.is_intermittent);
        self.intermittent_rounds =
            (2 * self.intermittent_rounds + u32::from(is_intermittent)) % (1 << WINDOW_ROUND_COUNT);
        self.consecutive_count = finding.as_ref().map_or(0, |_| self.consecutive_count + 1);
        self.description = finding.map(|finding| finding.description);
    }

    fn has_finding(&self) -> bool {
        self.consecutive_count > 0 || self.intermittent_rounds != 0
    }

    fn find_lasting_fault(&self) -> Option<&String> {
        let count = self.consecutive_count.max(self.intermittent_rounds.count_ones());
        self.description.as_ref().filter(|_| count >= JobConfig::SLOW_PROBE_COUNT)
    }
}

#[derive(Default)]
pub(super) struct SpeedMonitor {
    round: u32,
    round_timer: ChangeTimer<u32>,
    /// The index of the job state at the start of `round`.
    round_index: u64,
    is_round_evaluated: bool,
    histories: BTreeMap<Incarnation, SpeedHistory>,
}

impl SpeedMonitor {
    pub(super) fn find_lasting_fault(&self, node: Incarnation) -> Option<&String> {
        self.histories.get(&node)?.find_lasting_fault()
    }
}

impl Coordinator {
    pub(super) fn decide_slow_node(&mut self, View { state, now, .. }: View) -> Option<Entry> {
        let interval = state.config.get_speed_probe_interval()?;
        // Without parity no node can be drained.
        let has_data = state.saved.is_some() || state.open.is_some_and(|open| open.cut.is_some());
        if !has_data || state.is_finished() || state.config.layout.parity_count == 0 {
            return None;
        }
        let monitor = &mut self.speed_monitor;
        let elapsed = monitor.round_timer.get_elapsed(monitor.round, now);
        // The probes delay the ranks. Each epoch and each new member changes the index, and so gets a round.
        let is_steady = |monitor: &SpeedMonitor| {
            let has_steady_ranks =
                |worker| self.reports.get(&worker).is_some_and(|it| it.report.has_steady_ranks);
            elapsed < STEADY_INTERVAL_FACTOR * interval
                && monitor.round_index == state.index
                && state.can_open_epoch()
                && !state.has_handover()
                && !monitor.histories.values().any(SpeedHistory::has_finding)
                && state.get_workers().all(has_steady_ranks)
        };
        if elapsed >= interval && !(monitor.is_round_evaluated && is_steady(monitor)) {
            // A faulty link can delay a probe beyond its round, so each node's latest one counts.
            let speeds = self.reports.iter().filter_map(|(&incarnation, received)| {
                let (id, speed) = received.report.speed.as_ref()?;
                let is_worker = state.members.get(&incarnation)?.role == Role::Worker;
                Some(((incarnation, *id), (is_worker, speed)))
            });
            let (probes, speeds): (Vec<_>, Vec<_>) = speeds.unzip();
            monitor.histories.retain(|node, _| state.members.contains_key(node));
            for ((node, id), finding) in probes.into_iter().zip(compare_speeds(&speeds)) {
                monitor.histories.entry(node).or_default().record_probe(id, finding);
            }
            monitor.is_round_evaluated = is_steady(monitor);
            if !monitor.is_round_evaluated {
                (monitor.round, monitor.round_index) = (monitor.round + 1, state.index);
                self.queries.speed_probe = Some((self.term, monitor.round));
            }
        }
        monitor.histories.iter().find_map(|(&incarnation, history)| {
            let reason = history.find_lasting_fault()?;
            let is_due = state.saved.is_some()
                && !state.slow_slots.contains(&state.find_slot(incarnation)?)
                && state.members.values().all(|member| !member.is_draining)
                && state.can_drain(incarnation);
            is_due.then(|| Entry::DrainSlowNode { incarnation, reason: reason.clone() })
        })
    }
}

/// Returns the lower median, so that of two nodes the faster one is the reference.
pub(super) fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(f64::INFINITY)
}

/// Returns the factor by which waiting for a CPU stretches each second of a rank's work.
fn get_contention(speed: &Speed) -> f64 {
    1.0 + speed.wait_time.as_secs_f64() / speed.run_time.as_secs_f64().max(1e-3)
}

/// Returns how many times slower than `median` an exchange was, if that makes its link slow.
fn find_link_ratio(time: Option<Duration>, median: f64) -> Option<f64> {
    let ratio = time.filter(|&time| time >= MINIMUM_LINK_TIME)?.as_secs_f64() / median;
    (ratio >= LINK_FACTOR).then_some(ratio)
}

/// The medians with which each node is compared. Times are in seconds.
struct Reference {
    compute_time: f64,
    contention: f64,
    stopped_percent: f64,
    link_time: f64,
    /// The lost count and the exchange time, by subnet.
    networks: BTreeMap<Option<IpAddr>, (f64, f64)>,
}

impl Reference {
    fn compute_medians(speeds: &[(bool, &Speed)]) -> Self {
        let workers = speeds.iter().filter(|(is_worker, _)| *is_worker).map(|&(_, speed)| speed);
        let link_times = speeds.iter().filter_map(|(_, speed)| speed.link_time);
        let mut subnets = BTreeMap::<_, Vec<_>>::new();
        for sample in workers.clone().flat_map(|speed| &speed.networks) {
            subnets.entry(sample.subnet).or_default().push(sample);
        }
        let networks = subnets.into_iter().map(|(subnet, samples)| {
            let lost_count = get_median(samples.iter().map(|sample| sample.lost_count.into()));
            let times = samples.iter().filter_map(|sample| sample.exchange_time);
            (subnet, (lost_count, get_median(times.map(|time| time.as_secs_f64()))))
        });
        Self {
            compute_time: get_median(workers.clone().map(|it| it.compute_time.as_secs_f64())),
            contention: get_median(workers.clone().map(get_contention)),
            stopped_percent: get_median(workers.map(|speed| speed.stopped_percent.into())),
            link_time: get_median(link_times.map(|time| time.as_secs_f64())),
            networks: networks.collect(),
        }
    }

    fn get_network_medians(&self, sample: &NetworkSample) -> (f64, f64) {
        self.networks.get(&sample.subnet).copied().unwrap_or((f64::INFINITY, f64::INFINITY))
    }

    fn find_intermittent_fault(&self, speed: &Speed) -> Option<String> {
        let percent = speed.stopped_percent;
        if f64::from(percent) >= MINIMUM_STOPPED_PERCENT + 2.0 * self.stopped_percent {
            return Some(format!("it is stopped for {percent}% of the time"));
        }
        let NetworkSample { interface_name, lost_count, .. } =
            speed.networks.iter().find(|it| {
                f64::from(it.lost_count)
                    >= MINIMUM_LOST_COUNT + LINK_FACTOR * self.get_network_medians(it).0
            })?;
        let count = NetworkSample::DATAGRAM_COUNT;
        Some(format!("its link {interface_name} loses {lost_count} of {count} packets"))
    }

    fn find_worker_slowness(&self, speed: &Speed) -> Option<String> {
        let mut compute_ratio = speed.compute_time.as_secs_f64() / self.compute_time;
        // A rank that mostly sleeps waits long for its little work, which delays nobody.
        if speed.wait_time * 4 > speed.elapsed_time {
            compute_ratio *= get_contention(speed) / self.contention;
        }
        // Only busy ranks can delay the job, and an idle CPU may run at a low clock rate.
        let is_busy = (speed.run_time + speed.wait_time) * 2 > speed.elapsed_time;
        if is_busy && compute_ratio >= COMPUTE_FACTOR {
            return Some(format!(
                "it computes {compute_ratio:.1} times slower than the median worker"
            ));
        }
        speed.networks.iter().find_map(|sample| {
            let ratio = find_link_ratio(sample.exchange_time, self.get_network_medians(sample).1)?;
            let name = &sample.interface_name;
            Some(format!("its link {name} is {ratio:.1} times slower than the median worker's"))
        })
    }

    fn assess_node(&self, is_worker: bool, speed: &Speed) -> Option<Finding> {
        if let Some(description) = self.find_intermittent_fault(speed).filter(|_| is_worker) {
            return Some(Finding { description, is_intermittent: true });
        }
        let description = self.find_worker_slowness(speed).filter(|_| is_worker).or_else(|| {
            let ratio = find_link_ratio(speed.link_time, self.link_time)?;
            Some(format!("its link is {ratio:.1} times slower than the median node's"))
        })?;
        Some(Finding { description, is_intermittent: false })
    }
}

/// Returns the finding for each node, which is given with whether it is a worker.
fn compare_speeds(speeds: &[(bool, &Speed)]) -> Vec<Option<Finding>> {
    let reference = Reference::compute_medians(speeds);
    speeds.iter().map(|&(is_worker, speed)| reference.assess_node(is_worker, speed)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_findings(speeds: &[Speed]) -> Vec<u64> {
        let findings = compare_speeds(&Vec::from_iter(speeds.iter().map(|speed| (true, speed))));
        (0..).zip(findings).filter_map(|(node, finding)| finding.map(|_| node)).collect()
    }

    /// Takes milliseconds: the computation, a rank's run and wait times of 1,000, and the exchange.
    fn list_slow_nodes(nodes: &[[u64; 4]]) -> Vec<u64> {
        list_findings(&Vec::from_iter(nodes.iter().map(|times| {
            let [compute_time, run_time, wait_time, link_time] = times.map(Duration::from_millis);
            let (elapsed_time, link_time) = (Duration::from_secs(1), Some(link_time));
            Speed { compute_time, run_time, wait_time, elapsed_time, link_time, ..Speed::default() }
        })))
    }

    /// Takes the lost datagrams, the milliseconds of the exchange, and the stopped percentage.
    fn list_degraded_nodes(nodes: [[u32; 3]; 3]) -> Vec<u64> {
        list_findings(&nodes.map(|[lost_count, milliseconds, stopped_percent]| {
            let exchange_time = Some(Duration::from_millis(milliseconds.into()));
            let networks = vec![NetworkSample { lost_count, exchange_time, ..Default::default() }];
            Speed { networks, stopped_percent, ..Speed::default() }
        }))
    }

    #[test]
    fn loss_a_low_rate_and_stops_count_unless_all_workers_have_them() {
        for degraded in [[4, 5, 0], [0, 60, 0], [0, 5, 30]] {
            assert_eq!(list_degraded_nodes([[0, 5, 3], degraded, [0, 5, 0]]), [1], "{degraded:?}");
            assert_eq!(list_degraded_nodes([degraded; 3]), [0; 0], "{degraded:?}");
        }
        assert_eq!(list_degraded_nodes([[0, 2, 0], [1, 19, 12], [0, 2, 0]]), [0; 0]);
    }

    #[test]
    fn a_network_that_no_worker_uses_does_not_count() {
        let networks = vec![NetworkSample { lost_count: 100, ..Default::default() }];
        let (worker, parity) = (Speed::default(), Speed { networks, ..Speed::default() });
        assert!(compare_speeds(&[(true, &worker), (false, &parity)]).iter().all(Option::is_none));
    }

    #[test]
    fn only_intermittent_findings_add_up_across_gaps() {
        let find_drain_round = |period: u32, is_intermittent| {
            let mut history = SpeedHistory::default();
            (1..100).find(|&round: &u32| {
                // A report that is seen again does not count.
                for _ in 0..2 {
                    let finding = Finding { description: String::new(), is_intermittent };
                    history
                        .record_probe((1, round), round.is_multiple_of(period).then_some(finding));
                }
                history.find_lasting_fault().is_some()
            })
        };
        assert_eq!(
            [1, 2, 3].map(|period| find_drain_round(period, true)),
            [Some(5), Some(10), None]
        );
        assert_eq!([1, 2].map(|period| find_drain_round(period, false)), [Some(5), None]);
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
