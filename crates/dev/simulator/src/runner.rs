//! Runs schedules, and turns the panics of the checker and of the protocol into violations.

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

use crate::simulation::Simulation;
use crate::{Coverage, Focus, Scenario};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub seed: u64,
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub schedule_count: u64,
    pub event_count: u64,
    pub fault_count: u64,
    pub max_node_count: usize,
    pub coverage: Coverage,
    /// In the order of their seeds.
    pub violations: Vec<Violation>,
}

impl Summary {
    fn merge_with(mut self, other: Self) -> Self {
        self.schedule_count += other.schedule_count;
        self.event_count += other.event_count;
        self.fault_count += other.fault_count;
        self.max_node_count = self.max_node_count.max(other.max_node_count);
        self.coverage.add_counts(&other.coverage);
        self.violations.extend(other.violations);
        self
    }
}

/// Runs the schedule of `seed`. With `is_traced`, it prints what happens to stdout.
pub fn run_schedule(seed: u64, focus: Focus, is_traced: bool) -> Summary {
    let run = || Simulation::new(&Scenario::generate(seed, focus), seed, is_traced).run_to_end();
    catch_unwind(run).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
        let violations = vec![Violation { seed, message: message.to_owned() }];
        Summary { schedule_count: 1, violations, ..Summary::default() }
    })
}

/// Runs the schedules of `seeds` on all cores.
pub fn run_schedules(seeds: Range<u64>, focus: Focus) -> Summary {
    let seeds: Vec<u64> = seeds.collect();
    let summaries =
        seeds.into_par_iter().with_max_len(64).map(|seed| run_schedule(seed, focus, false));
    summaries.reduce(Summary::default, Summary::merge_with)
}
