//! Finds the lossy ports that the ranks do not use, so that an unrelated crash is not blamed on them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use respare_types::Generation;

use crate::ports::{ProbePlan, WORKER_INTERVAL_FACTOR};

#[derive(Default)]
pub(crate) struct PortUsage {
    /// The start of the last probe.
    probed_at: Option<Instant>,
    lossy_ports: BTreeSet<String>,
    /// The subset of `lossy_ports` without which the ranks have progressed.
    unused_ports: BTreeSet<String>,
    /// The generation and whether its ranks compute, and the time of the last change of either.
    period: Option<((Generation, bool), Instant)>,
}

impl PortUsage {
    pub fn is_probe_due(&self, now: Instant, failure_timeout: Duration) -> bool {
        self.probed_at.is_none_or(|time| now - time >= WORKER_INTERVAL_FACTOR * failure_timeout)
    }

    pub fn record_probe(&mut self, lossy_ports: BTreeSet<String>, started_at: Instant) {
        self.unused_ports.retain(|port| lossy_ports.contains(port));
        (self.lossy_ports, self.probed_at) = (lossy_ports, Some(started_at));
    }

    pub fn observe_ranks(&mut self, plan: &ProbePlan, now: Instant, failure_timeout: Duration) {
        let is_computing = plan.is_progressing && !plan.is_recovering;
        let key = (plan.generation, is_computing);
        self.period.take_if(|(previous_key, _)| *previous_key != key);
        let (_, started_at) = *self.period.get_or_insert((key, now));
        // Ranks that have blocked count as progressing for one failure timeout.
        let shows_progress = |time: Instant| now - time.max(started_at) >= failure_timeout * 9 / 8;
        if is_computing && self.probed_at.is_some_and(shows_progress) {
            self.unused_ports.clone_from(&self.lossy_ports);
        } else if !is_computing && now - started_at >= WORKER_INTERVAL_FACTOR * failure_timeout {
            // This stall outlasts the coordinator's wait after a crash, so it may come from the port.
            self.unused_ports.clear();
        }
    }

    pub fn list_suspect_ports(&self) -> BTreeSet<String> {
        &self.lossy_ports - &self.unused_ports
    }
}
