//! Faults that need root: network namespaces with nftables, and a small file system.

use std::process::Command;

use anyhow::{Result, ensure};
use respare_driver::{Cluster, NodeId, PosixSession, Role};
use respare_harness::history::FaultKind;
use respare_harness::network::{
    add_rule, count_matched_packets, limit_link_rate, remove_rules, run_command,
};
use respare_harness::{Scenario, Setup};

use crate::endings::{create_agents_setup, finish_without_stopped_agents, start_and_print};
use crate::programs::check_message;
use crate::{create_setup, exclude_leader, is_fenced};

test_both_modes!(leader_is_in_the_minority, bits_are_flipped_in_transit);

fn require_root() -> Result<()> {
    let is_root = rustix::process::geteuid().is_root();
    ensure!(is_root, "this test needs root; `-- --skip privileged` leaves it out");
    Ok(())
}

fn start_hosts(setup: Setup) -> Result<(Scenario, Cluster)> {
    require_root()?;
    setup.with_agents(&["--node-count", "8", "--namespaces"]).start_and_save()
}

fn get_pid(cluster: &Cluster, node: NodeId) -> u32 {
    cluster.nodes[&node].pid.expect("the node has started")
}

/// Drops every packet from `sources` to `destinations`.
fn drop_packets(cluster: &Cluster, sources: &[NodeId], destinations: &[NodeId]) -> Result<()> {
    let addresses = sources.iter().filter_map(|node| cluster.nodes[node].address);
    let hosts: Vec<_> = addresses.map(|address| address.ip().to_string()).collect();
    let rule = format!("ip saddr {{ {} }} drop", hosts.join(", "));
    destinations.iter().try_for_each(|node| add_rule(get_pid(cluster, *node), "input", &rule))
}

fn list_others(cluster: &Cluster, nodes: &[NodeId]) -> Vec<NodeId> {
    cluster.nodes.keys().copied().filter(|node| !nodes.contains(node)).collect()
}

fn heal_network(scenario: &mut Scenario, cluster: &Cluster, nodes: &[NodeId]) -> Result<()> {
    cluster.nodes.keys().try_for_each(|node| remove_rules(get_pid(cluster, *node)))?;
    scenario.record_fault(FaultKind::Resume, nodes);
    Ok(())
}

/// Requires that exactly `isolated` are replaced, and that they rejoin after the network heals.
fn finish_after_isolation(
    mut scenario: Scenario,
    cluster: &Cluster,
    isolated: &[NodeId],
) -> Result<()> {
    scenario.wait_for_redundancy()?;
    scenario.wait_for_new_epoch()?;
    heal_network(&mut scenario, cluster, isolated)?;
    scenario.wait_until("the isolated nodes are spares", |trial| {
        let cluster = trial.read_cluster()?;
        Ok(isolated.iter().all(|node| cluster.nodes[node].role == Some(Role::Spare)).then_some(()))
    })?;
    scenario.wait_for_new_epoch()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), isolated.len());
    Ok(())
}

/// The minority keeps running, and still reaches the output directory.
fn leader_is_in_the_minority(setup: Setup) -> Result<()> {
    let (mut scenario, cluster) = start_hosts(setup)?;
    let leader = cluster.leader.expect("a leader is elected");
    let minority = [leader, exclude_leader(&cluster, cluster.list_workers(0))[0]];
    let majority = list_others(&cluster, &minority);
    scenario.record_fault(FaultKind::Partition, &minority);
    drop_packets(&cluster, &majority, &minority)?;
    drop_packets(&cluster, &minority, &majority)?;
    finish_after_isolation(scenario, &cluster, &minority)
}

/// The minority gives up while it still shares the event log and the output directory.
#[test]
fn minority_that_gives_up_does_not_finish_the_job() -> Result<()> {
    require_root()?;
    let mut scenario =
        start_and_print(create_agents_setup(&["--node-count", "8", "--namespaces"]))?;
    let cluster = scenario.read_cluster()?;
    let minority = &cluster.list_workers(0)[..2];
    let majority = list_others(&cluster, minority);
    scenario.record_fault(FaultKind::Partition, minority);
    drop_packets(&cluster, &majority, minority)?;
    drop_packets(&cluster, minority, &majority)?;
    finish_without_stopped_agents(scenario, minority.len())
}

/// `strace` kills the leader when it renames the staging directory, after the job's last event.
#[test]
fn leader_dies_while_it_removes_the_staging_directory() -> Result<()> {
    require_root()?;
    let (mut scenario, cluster) =
        create_setup().with_agents(&["--node-count", "8"]).start_and_save()?;
    let leader = cluster.leader.expect("a leader is elected");
    let pid = get_pid(&cluster, leader);
    let entries = scenario.get_job().get_output_directory().join(".respare").read_dir()?;
    let staging =
        entries.flatten().find(|it| it.file_name().to_string_lossy().starts_with("staging-"));
    let mut command = Command::new("strace");
    command.args([
        "--quiet=all",
        "--output=/dev/null",
        "--trace=/^rename",
        "--inject=/^rename:signal=KILL",
    ]);
    command
        .arg("-P")
        .arg(staging.expect("the job has started").path())
        .arg(format!("--attach={pid}"));
    let _tracer = PosixSession::start(&mut command)?;
    scenario.wait_until("strace is attached", |_| {
        Ok((procfs::process::Process::new(pid as i32)?.status()?.tracerpid != 0).then_some(()))
    })?;
    scenario.remove_step_delay()?;
    scenario.wait_for_event(is_event!(RanksFinished))?;
    scenario.record_fault(FaultKind::Kill, &[leader]);
    let result = scenario.finish()?;
    ensure!(
        result.stderr.contains(&format!("agent {pid} ended with status None")),
        "{}",
        result.stderr
    );
    Ok(())
}

fn isolate_one_way(is_leader: bool, can_send: bool) -> Result<()> {
    let (mut scenario, cluster) = start_hosts(create_setup())?;
    let worker = exclude_leader(&cluster, cluster.list_workers(0))[0];
    let isolated = [cluster.leader.filter(|_| is_leader).unwrap_or(worker)];
    let others = list_others(&cluster, &isolated);
    scenario.record_fault(FaultKind::Partition, &isolated);
    match can_send {
        true => drop_packets(&cluster, &others, &isolated)?,
        false => drop_packets(&cluster, &isolated, &others)?,
    }
    finish_after_isolation(scenario, &cluster, &isolated)
}

#[test]
fn leader_can_only_send() -> Result<()> {
    isolate_one_way(true, true)
}

#[test]
fn leader_can_only_receive() -> Result<()> {
    isolate_one_way(true, false)
}

#[test]
fn worker_can_only_send() -> Result<()> {
    isolate_one_way(false, true)
}

#[test]
fn worker_can_only_receive() -> Result<()> {
    isolate_one_way(false, false)
}

/// Both nodes of the link still answer the leader. The link stays broken to the end.
fn break_link(setup: Setup, choose_link: fn(&Cluster) -> [NodeId; 2]) -> Result<()> {
    require_root()?;
    let mut scenario = setup.with_agents(&["--node-count", "8", "--namespaces"]).start()?;
    scenario.wait_for_event(is_event!(EpochSaved))?;
    let cluster = scenario.wait_for_roles()?;
    let link = choose_link(&cluster);
    scenario.record_fault(FaultKind::Partition, &link);
    drop_packets(&cluster, &link[..1], &link[1..])?;
    drop_packets(&cluster, &link[1..], &link[..1])?;
    scenario.wait_for_event(|event| link.iter().any(|node| is_fenced(*node)(event)))?;
    scenario.record_fault(FaultKind::Resume, &link);
    scenario.wait_for_redundancy()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 1);
    Ok(())
}

/// Returns two workers with neighboring ranks, neither of which leads.
fn choose_neighbors(cluster: &Cluster) -> [NodeId; 2] {
    let workers = cluster.list_workers(0);
    let mut pairs = workers.windows(2).map(|pair| [pair[0], pair[1]]);
    pairs.find(|pair| pair.iter().all(|node| Some(*node) != cluster.leader)).expect("4 workers")
}

#[test]
fn link_between_two_workers_breaks() -> Result<()> {
    break_link(create_setup(), choose_neighbors)
}

/// No epoch is open, so only the program's own messages meet the broken link.
#[test]
fn link_between_two_workers_breaks_between_epochs() -> Result<()> {
    break_link(create_setup().with_option("--checkpoint-interval", "1h"), choose_neighbors)
}

#[test]
fn link_between_a_worker_and_a_parity_node_breaks() -> Result<()> {
    break_link(create_setup(), |cluster| {
        [cluster.list_workers(0), cluster.list_parity_nodes(0)]
            .map(|it| exclude_leader(cluster, it)[0])
    })
}

/// Only shard segments are long enough to match. The rule runs after TCP's checksum would apply.
fn bits_are_flipped_in_transit(setup: Setup) -> Result<()> {
    const RULE: &str = "meta length > 4000 limit rate 2/second burst 1 packets counter \
                        @th,1600,16 set @th,1600,16 ^ 16";
    let (mut scenario, cluster) = start_hosts(setup)?;
    let workers = cluster.list_workers(0);
    let damage_packets = |scenario: &mut Scenario, nodes: &[NodeId]| {
        nodes.iter().try_for_each(|node| add_rule(get_pid(&cluster, *node), "input", RULE))?;
        scenario.get_job().skip_events()
    };
    // A reducer, and then the destinations of an encoding.
    for nodes in [&workers[..1], &cluster.list_parity_nodes(0)] {
        damage_packets(&mut scenario, nodes)?;
        for pid in nodes.iter().map(|node| get_pid(&cluster, *node)) {
            let is_damaged = |_: &mut _| Ok((count_matched_packets(pid)? > 0).then_some(()));
            scenario.wait_until("a packet is damaged", is_damaged)?;
            remove_rules(pid)?;
        }
        scenario.wait_for_new_epoch()?;
    }
    // The destinations of a decoding.
    damage_packets(&mut scenario, &cluster.list_spares())?;
    scenario.kill_nodes(&workers[2..])?;
    for pid in cluster.list_spares().into_iter().map(|node| get_pid(&cluster, node)) {
        let is_damaged = |_: &mut _| Ok((count_matched_packets(pid)? > 0).then_some(()));
        scenario.wait_until("a packet is damaged", is_damaged)?;
        remove_rules(pid)?;
    }
    scenario.wait_for_redundancy()?;
    let result = scenario.finish()?;
    assert_eq!(result.count_events(is_event!(NodeFenced)), 2);
    assert_eq!(result.count_events(is_event!(ShardLost)), 0);
    Ok(())
}

/// A tmpfs of 8 MiB on a temporary directory.
struct SmallFileSystem(tempfile::TempDir);

impl SmallFileSystem {
    fn mount() -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let arguments = ["-t", "tmpfs", "-o", "size=8m", "tmpfs"];
        run_command(Command::new("mount").args(arguments).arg(directory.path()))?;
        Ok(Self(directory))
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        let _ = run_command(Command::new("umount").arg("--lazy").arg(self.0.path()));
    }
}

#[test]
fn output_disk_becomes_full() -> Result<()> {
    require_root()?;
    let file_system = SmallFileSystem::mount()?;
    let output_directory = file_system.0.path().join("output");
    let setup = create_setup().with_option("--output-directory", output_directory.display());
    let (mut scenario, _) = setup.with_option("--unrecoverable-timeout", "15s").start_and_save()?;
    let mut filler = std::fs::File::create(file_system.0.path().join("filler"))?;
    // Publishing frees blocks, so the filler has to keep growing.
    scenario.wait_until("the job has exited", |trial| {
        let _ = std::io::copy(&mut std::io::repeat(1), &mut filler);
        Ok(trial.has_exited()?.then_some(()))
    })?;
    check_message(&scenario.wait_for_exit(&[1])?, &["No space left"])
}

#[test]
fn worker_with_a_slow_link_is_drained() -> Result<()> {
    let (mut scenario, cluster) =
        start_hosts(create_setup().with_option("--slow-node-timeout", "10s"))?;
    let worker = cluster.list_workers(0)[1];
    scenario.record_fault(FaultKind::Drain, &[worker]);
    limit_link_rate(get_pid(&cluster, worker), "50mbit")?;
    scenario.wait_for_event(
        is_event!(SlowNodeDetected { node, reason } if *node == worker && reason.contains("link")),
    )?;
    scenario.wait_for_event(is_fenced(worker))?;
    scenario.wait_for_redundancy()?;
    assert_eq!(scenario.finish()?.count_events(is_event!(NodeFenced)), 1);
    Ok(())
}
