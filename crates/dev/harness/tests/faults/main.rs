//! Faults in real jobs. Every test ends by checking the job's whole history against the promises.
//!
//! The tests in `privileged` need root; `-- --skip privileged` leaves them out.

use std::time::Duration;

use respare_driver::{Cluster, Event, NodeId, Signal};
use respare_harness::{Scenario, Setup};

/// Defines the tests `NAME::background` and `NAME::blocking` for each function `NAME(Setup)`.
macro_rules! test_both_modes {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use respare_harness::Setup;
            use respare_types::ranks::CheckpointMode;

            #[test]
            fn background() -> anyhow::Result<()> {
                super::$name(Setup::new(CheckpointMode::Background))
            }

            #[test]
            fn blocking() -> anyhow::Result<()> {
                super::$name(Setup::new(CheckpointMode::Blocking))
            }
        }
    )*};
}

/// Also defines `NAME::background_images` and `NAME::blocking_images`, which run the MPI workload.
macro_rules! test_both_modes_and_snapshots {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            use respare_harness::Setup;
            use respare_types::ranks::CheckpointMode::{Background, Blocking};

            #[test]
            fn background() -> anyhow::Result<()> {
                super::$name(Setup::new(Background))
            }

            #[test]
            fn blocking() -> anyhow::Result<()> {
                super::$name(Setup::new(Blocking))
            }

            #[test]
            fn background_images() -> anyhow::Result<()> {
                super::$name(crate::images::create_image_setup(Background))
            }

            #[test]
            fn blocking_images() -> anyhow::Result<()> {
                super::$name(crate::images::create_image_setup(Blocking))
            }
        }
    )*};
}

/// Returns a predicate for events of the variant `NAME`, optionally with a condition on its fields.
macro_rules! is_event {
    ($name:ident $({ $($field:ident),* } if $condition:expr)?) => {
        |event: &respare_driver::Event| {
            matches!(event, respare_driver::Event::$name { $($($field,)*)? .. } $(if $condition)?)
        }
    };
}

mod combinations;
mod connections;
mod corruption;
mod endings;
mod extra_rows;
mod images;
mod ocean;
mod pauses;
mod phases;
mod privileged;
mod programs;
mod random_endings;
mod slow_publication;
mod unrecoverable;
mod without_spares;

/// A failure timeout under which SIGSTOP holds a phase open instead of causing a fencing.
const LONG_FAILURE_TIMEOUT: &str = "30s";
/// How long a test watches for something that must not happen.
const OBSERVATION_TIME: Duration = Duration::from_secs(1);

fn create_setup() -> Setup {
    Setup::new(respare_types::ranks::CheckpointMode::Background)
}

/// Returns the nodes among `nodes` that do not lead the coordinator.
fn exclude_leader(cluster: &Cluster, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
    nodes.retain(|node| Some(*node) != cluster.leader);
    nodes
}

/// Returns the first rank of the worker `node`.
fn get_first_rank(cluster: &Cluster, node: NodeId) -> u32 {
    cluster.nodes[&node].ranks[0].0
}

/// Waits until `count` agents of a test cluster have ended.
fn wait_for_ended_agents(scenario: &mut Scenario, count: usize) -> anyhow::Result<()> {
    scenario.wait_until("the agents have ended", |trial| {
        let stderr = trial.get_job().read_stderr();
        Ok((stderr.matches("ended with status").count() == count).then_some(()))
    })
}

fn signal_launcher(scenario: &mut Scenario, signal: Signal) -> anyhow::Result<()> {
    let session = scenario.get_job().get_session();
    session.signal_process(session.get_pid(), signal)
}

/// Kills `nodes` of a test cluster, and starts empty agents on their addresses.
fn restart_agents(scenario: &mut Scenario, nodes: &[NodeId]) -> anyhow::Result<()> {
    scenario.kill_nodes(nodes)?;
    wait_for_ended_agents(scenario, nodes.len())?;
    signal_launcher(scenario, Signal::USR2)
}

fn is_fenced(expected: NodeId) -> impl Fn(&Event) -> bool + Copy {
    move |event| matches!(event, Event::NodeFenced { node, .. } if *node == expected)
}
