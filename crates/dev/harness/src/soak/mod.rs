//! One job with a random layout and random, overlapping faults.

mod ending_record;
mod endings;
mod schedule;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;

use crate::Setup;
use crate::trial::get_layout;
use schedule::Schedule;

const MAX_NODE_COUNT: u32 = 24;
const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

/// How often each thing happened in a run, by name.
pub type Counts = BTreeMap<&'static str, usize>;

/// What all runs have in common.
pub struct SoakConfig {
    pub setup: Setup,
    /// They replace the randomly chosen options.
    pub job_options: Vec<(String, String)>,
    /// Whether each node is a `respare agent` in a network namespace, and can be cut off.
    pub has_partitions: bool,
    /// Whether some faults are `respare drain` commands.
    pub has_drains: bool,
    /// Whether the program is `programs/restart-chain.c`, and each run ends in a random way.
    pub has_endings: bool,
    /// Whether some runs with endings omit `--output-directory`.
    pub has_default_output: bool,
}

/// Runs the schedule of `seed`.
pub fn run_schedule(config: &SoakConfig, seed: u64) -> Result<Counts> {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut setup, layout) = loop {
        let mut setup = choose_options(config.setup.clone(), &mut random);
        for (name, value) in &config.job_options {
            setup = setup.with_option(name, value);
        }
        let layout = get_layout(&setup.command);
        layout.validate()?;
        if layout.get_member_count() <= MAX_NODE_COUNT || !config.job_options.is_empty() {
            break (setup, layout);
        }
    };
    if config.has_partitions {
        let spare_count = layout.spare_count.max(layout.get_extra_voter_count());
        let node_count = (layout.get_member_count() + spare_count).to_string();
        setup = setup.with_agents(&["--namespaces", "--node-count", &node_count]);
    } else if random.random_bool(0.6) {
        setup = setup.with_flag("--replace-nodes");
    }
    if config.has_endings {
        return endings::run_ending(config, setup, random);
    }
    let scenario = setup.start()?;
    let directory = scenario.get_directory().display().to_string();
    Schedule::new(config, random, scenario).run().context(directory)
}

fn choose_options(mut setup: Setup, random: &mut StdRng) -> Setup {
    for (name, values) in [
        ("--ranks", &["1", "2", "3", "4", "6", "8", "12"][..]),
        ("--ranks-per-node", &["1", "1", "2", "3"]),
        ("--stripe-width", &["1", "2", "3", "4", "16", "16"]),
        ("--parity", &["1", "2", "2", "2", "3"]),
        ("--spares", &["0", "1", "2", "4"]),
        ("--checkpoint-mode", &["background", "blocking"]),
        ("--checkpoint-interval", &["1ms", "20ms", "100ms", "500ms"]),
        ("--scrub-interval", &["50ms", "1h"]),
    ] {
        setup = setup.with_option(name, values.choose(random).expect("the list is not empty"));
    }
    if setup.reference.is_mpi_workload {
        setup = setup.with_arguments(&[&random.random::<u32>().to_string()]);
    } else if setup.reference.is_workload {
        let variants: [&[&str]; 5] = [
            &[],
            &["--state-size", "8MiB"],
            &["--uneven", "--resize"],
            &["--skew", "10", "--uneven"],
            &["--hold-file", "--state-size", "100KB"],
        ];
        let variant = variants.choose(random).expect("the list is not empty");
        setup = setup.with_arguments(variant).with_step_delay(Duration::from_millis(20));
    }
    setup
        .with_option("--failure-timeout", humantime::format_duration(FAILURE_TIMEOUT))
        .with_option("--unrecoverable-timeout", "10s")
}
