//! The life cycle of rank processes, and the classification of their failures.

use std::fs;
use std::time::Duration;

use respare_supervisor::SupervisorConfig;
use respare_types::ranks::CheckpointMode::{Background, Blocking};
use respare_types::ranks::RankFailureKind::{Crashed, Errored, Interrupted, Killed};
use respare_types::ranks::{RankCommand, RankEvent};
use rustix::process::Signal;

use crate::cluster::{Cluster, send_signal, wait_for, wait_until};

const SHORT_TIMEOUT: Duration = Duration::from_millis(300);

pub fn list_trials() -> Vec<libtest_mimic::Trial> {
    crate::list_trials![
        exits_are_classified,
        signal_is_noticed_through_a_wrapper,
        stopped_rank_is_killed,
        ranks_that_were_paused_in_a_blocking_epoch_stay_in_their_cut,
        short_pause_needs_no_rollback,
        hung_rank_reaches_the_step_timeout,
        hung_rank_that_ignores_a_rollback_is_relaunched,
        broken_channel_is_reported,
        missing_program_is_a_node_fault,
        program_that_a_wrapper_no_longer_finds_is_a_node_fault,
        unusable_ram_directory_is_a_node_fault,
        large_node_launches_all_its_ranks,
        no_descendant_survives_a_relaunch_or_a_shutdown,
        rank_has_its_environment_and_limits,
    ]
}

/// Runs the program as `"$@"` inside a shell `script`.
fn wrap_in_shell(config: &mut SupervisorConfig, script: &str) {
    let program = std::mem::replace(&mut config.program, "sh".into());
    config.arguments.splice(..0, ["-c".into(), script.into(), "sh".into(), program]);
}

fn exits_are_classified() {
    for (fault, kind, description) in [
        ("exit-0", Errored, "exited with status 0 without finalizing respare"),
        ("exit-7", Errored, "exited with status 7"),
        ("abort", Errored, "aborted with status 5: the model diverged"),
        ("signal", Crashed, "was terminated by signal 6 (Aborted)"),
    ] {
        let mut cluster = Cluster::start(&["raw", fault], |_| {});
        cluster.save_epoch(Background, 0);
        let failure = cluster.nodes[0].wait_for_failure();
        assert_eq!((failure.rank.0, failure.kind, &*failure.description), (1, kind, description));
    }
}

fn signal_is_noticed_through_a_wrapper() {
    let mut cluster =
        Cluster::start(&["safe", "signal"], |config| wrap_in_shell(config, r#""$@"; true"#));
    cluster.save_epoch(Blocking, 0);
    assert_eq!(cluster.nodes[0].wait_for_failure().kind, Crashed);
    cluster.roll_back();
    cluster.stop_and_check_output();
}

fn stopped_rank_is_killed() {
    let mut cluster = Cluster::start(&["raw"], |config| config.failure_timeout = SHORT_TIMEOUT);
    cluster.save_epoch(Background, 0);
    send_signal(cluster.wait_for_pid(3), Signal::STOP);
    let failure = cluster.nodes[1].wait_for_failure();
    assert_eq!((failure.rank.0, failure.kind), (3, Killed));
    assert!(failure.description.starts_with("was stopped"));
    cluster.roll_back();
    cluster.stop_and_check_output();
}

fn ranks_that_were_paused_in_a_blocking_epoch_stay_in_their_cut() {
    let mut cluster =
        Cluster::start(&["raw"], |config| config.failure_timeout = Duration::from_secs(2));
    cluster.save_epoch(Background, 0);
    cluster.request_snapshots(Blocking, false, 5);
    let (shards, epoch) = (cluster.wait_for_snapshots(), cluster.epoch);
    cluster.nodes.iter().for_each(|node| node.supervisor.set_ranks_paused(true));
    for (node, expected_shard) in cluster.nodes.iter_mut().zip(shards) {
        assert_eq!(node.wait_for_failure().kind, Interrupted);
        node.supervisor.set_ranks_paused(false);
        node.supervisor.send(RankCommand::CommitSnapshot { epoch, stop_requested: false });
        let shard = wait_for!(node, RankEvent::SnapshotCommitted { shard, .. } => shard);
        assert_eq!(shard.get_digest(), expected_shard.get_digest());
    }
    // These ranks do not communicate, so they would never stall outside the cut.
    wait_for!(cluster.nodes[0], RankEvent::Stalled { .. } => ());
}

fn short_pause_needs_no_rollback() {
    let mut cluster = Cluster::start(&["raw"], |_| {});
    cluster.save_epoch(Background, 0);
    for node in &cluster.nodes {
        node.supervisor.set_ranks_paused(true);
        node.supervisor.set_ranks_paused(false);
    }
    cluster.save_epoch(Background, 0);
    cluster.stop_and_check_output();
}

fn hung_rank_reaches_the_step_timeout() {
    let mut cluster =
        Cluster::start(&["raw", "hang"], |config| config.step_timeout = Some(SHORT_TIMEOUT));
    cluster.save_epoch(Background, 0);
    let failure = wait_for!(cluster.nodes[0], RankEvent::RankFailed { failure, .. } if failure.rank.0 == 1 => failure);
    assert_eq!(failure.kind, Crashed);
    assert!(failure.description.contains("step timeout"));
}

fn hung_rank_that_ignores_a_rollback_is_relaunched() {
    let mut cluster =
        Cluster::start(&["safe", "hang"], |config| config.failure_timeout = SHORT_TIMEOUT);
    cluster.save_epoch(Background, 0);
    wait_until(|| {
        cluster.stderr_lines.lock().unwrap().iter().any(|line| line.ends_with("hanging"))
    });
    wait_for!(cluster.nodes[1], RankEvent::Stalled { worker_indexes } if worker_indexes == [0] => ());
    cluster.roll_back();
    cluster.wait_for_pid(1);
    wait_for!(cluster.nodes[1], RankEvent::Progressing => ());
    cluster.stop_and_check_output();
}

fn broken_channel_is_reported() {
    let mut cluster =
        Cluster::start(&["safe", "exit-7"], |config| config.failure_timeout = SHORT_TIMEOUT);
    cluster.save_epoch(Background, 0);
    assert_eq!(cluster.nodes[0].wait_for_failure().kind, Errored);
    let failure = cluster.nodes[0].wait_for_failure();
    assert_eq!((failure.rank.0, failure.kind), (0, Crashed));
    assert!(failure.description.starts_with("cannot communicate"));
    cluster.roll_back();
    cluster.stop_and_check_output();
}

fn large_node_launches_all_its_ranks() {
    let mut cluster = Cluster::start(&["safe"], |config| {
        (config.layout.rank_count, config.layout.ranks_per_node) = (20, 16)
    });
    cluster.save_epoch(Background, 0);
    assert_eq!(cluster.count_launches(), 20);
    cluster.roll_back();
    cluster.stop_and_check_output();
}

/// No image of a wrapper can give the program this pipe again, so a restore repeats `script`.
fn wrap_in_repeated_shell(config: &mut SupervisorConfig, script: &str) {
    wrap_in_shell(config, &format!("exec 9<<END\n\nEND\n{script}"));
}

fn missing_program_is_a_node_fault() {
    let mut cluster = Cluster::start(&[], |config| config.program = "/no/such/model".into());
    let message = wait_for!(cluster.nodes[0], RankEvent::NodeFault(message) => message);
    assert!(message.contains(r#"cannot execute "/no/such/model": No such file"#), "{message}");
}

fn program_that_a_wrapper_no_longer_finds_is_a_node_fault() {
    let script = r#"[ $RESPARE_GENERATION = 0 ] || exec /no/such/model; exec "$@""#;
    let mut cluster = Cluster::start(&["raw"], |config| wrap_in_repeated_shell(config, script));
    cluster.save_epoch(Background, 0);
    cluster.roll_back();
    let message = wait_for!(cluster.nodes[0], RankEvent::NodeFault(message) => message);
    assert!(message.contains("exited with status 127 before it started"), "{message}");
}

fn unusable_ram_directory_is_a_node_fault() {
    let mut cluster = Cluster::start(&[], |config| config.ram_directory = "/dev/null/ram".into());
    let message = wait_for!(cluster.nodes[0], RankEvent::NodeFault(message) => message);
    assert!(message.contains("cannot start MPI ranks: Not a directory"), "{message}");
}

/// Returns the rest of every stderr line of `generation` that starts with `prefix`.
fn find_lines(cluster: &Cluster, generation: u64, prefix: &str) -> Vec<String> {
    let separator = format!(", generation {generation}] {prefix}");
    let lines = cluster.stderr_lines.lock().unwrap();
    lines.iter().filter_map(|line| Some(line.split_once(&separator)?.1.to_owned())).collect()
}

fn no_descendant_survives_a_relaunch_or_a_shutdown() {
    let script = r#"(sleep 1000 >/dev/null 2>&1 & echo "pid $!" >&2); sh -c 'echo "pid $$" >&2; exec "$@"' sh "$@"; true"#;
    let mut cluster = Cluster::start(&["raw"], |config| wrap_in_repeated_shell(config, script));
    let has_ended = |pid: &String| {
        fs::read_to_string(format!("/proc/{pid}/stat"))
            .map_or(true, |status| status.contains(") Z"))
    };
    cluster.save_epoch(Background, 0);
    cluster.roll_back();
    cluster.wait_until_computing();
    wait_until(|| {
        [0, 1].iter().all(|&generation| find_lines(&cluster, generation, "pid ").len() == 8)
    });
    wait_until(|| find_lines(&cluster, 0, "pid ").iter().all(has_ended));
    let pids = find_lines(&cluster, 1, "pid ");
    assert!(!pids.iter().any(has_ended));
    drop(cluster);
    wait_until(|| pids.iter().all(has_ended));
}

fn rank_has_its_environment_and_limits() {
    // SAFETY: ignoring a signal runs no code.
    unsafe { libc::signal(libc::SIGUSR2, libc::SIG_IGN) };
    let script = r#"echo "settings $RESPARE_RANK_COUNT $(ulimit -n) $(nice) $(cat)$(grep SigIgn /proc/self/status)" >&2; exec "$@""#;
    let cluster = Cluster::start(&["raw"], |config| {
        (config.open_file_limit, config.rank_niceness) = (Some(321), 40);
        wrap_in_shell(config, script);
    });
    wait_until(|| find_lines(&cluster, 0, "settings ").len() == 4);
    let line = find_lines(&cluster, 0, "settings ").remove(0);
    let ignored_signals = line.strip_prefix("4 321 19 SigIgn:\t").expect(&line);
    assert_eq!(u64::from_str_radix(ignored_signals, 16).unwrap() & 1 << (libc::SIGUSR2 - 1), 0);
}
