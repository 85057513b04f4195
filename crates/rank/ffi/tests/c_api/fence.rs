//! A rank of an old generation that returns cannot reach the ranks of the new one.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use respare_driver::{Job, JobCommand, Rank, RankProcess, Signal, get_binary, poll_until};

use crate::support::{
    Family, TIMEOUT, Workspace, test_both_families, wait_for_recovery, wait_for_saved_step,
};

test_both_families!(
    old_rank_on_the_same_host_is_killed,
    privileged_old_rank_cannot_use_a_reused_port
);

const SNAPSHOTS: [&str; 2] = ["regions", "image"];

fn create_job(family: Family, snapshot: &str) -> Result<(Workspace, JobCommand)> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program(&family.get_tool("mpicc"), "returning_rank.c")?;
    let command = workspace.create_job(program, 3)?.with_arguments([workspace.get_path(".")]);
    let command = command.with_option("--snapshot", snapshot);
    let command = command.with_option("--unprotected-directory", workspace.get_path(".").display());
    Ok((workspace, command.with_option("--checkpoint-interval", "1h")))
}

/// Pauses the node of rank 1 until it is replaced, and returns the old process of that rank.
fn replace_paused_node(workspace: &Workspace, job: &mut Job) -> Result<RankProcess> {
    wait_for_saved_step(job, 0)?;
    wait_for_ports(workspace, 1)?;
    let old_process = job.get_cluster().ranks[&Rank(1)];
    fs::write(workspace.get_path("pause"), [])?;
    wait_for_recovery(job)?;
    Ok(old_process)
}

/// Returns the port of rank 0 in each of the first `generation_count` generations.
fn wait_for_ports(workspace: &Workspace, generation_count: usize) -> Result<Vec<String>> {
    let read_ports = || {
        let text = fs::read_to_string(workspace.get_path("listeners")).unwrap_or_default();
        let ports: Vec<String> = text.lines().map(str::to_owned).collect();
        Ok((ports.len() >= generation_count).then_some(ports))
    };
    poll_until(TIMEOUT, read_ports)?.context("rank 0 has not recorded its port")
}

fn old_rank_on_the_same_host_is_killed(family: Family) -> Result<()> {
    SNAPSHOTS.into_iter().try_for_each(|snapshot| check_same_host(family, snapshot))
}

fn check_same_host(family: Family, snapshot: &str) -> Result<()> {
    let (workspace, command) = create_job(family, snapshot)?;
    let mut job = command.start()?;
    let old_process = replace_paused_node(&workspace, &mut job)?;
    assert!(!job.get_session().contains_process(old_process.pid));
    job.signal_node(old_process.node, Signal::CONT)?;
    fs::write(workspace.get_path("finish"), [])?;
    job.wait(TIMEOUT)?.check_success()
}

/// Needs root. Each agent has its own network and its own `/dev/shm`, as on separate hosts.
fn privileged_old_rank_cannot_use_a_reused_port(family: Family) -> Result<()> {
    SNAPSHOTS.into_iter().try_for_each(|snapshot| check_reused_port(family, snapshot))
}

fn check_reused_port(family: Family, snapshot: &str) -> Result<()> {
    let (workspace, mut command) = create_job(family, snapshot)?;
    let host_script = workspace.get_path("host");
    // Without TIME_WAIT and delayed ACKs of a FIN, a port is free as soon as its listener has died.
    let mount = r#"echo 0 > /proc/sys/net/ipv4/tcp_max_tw_buckets && ip route change $(ip -4 route show dev eth0) dev eth0 quickack 1 && mount -t tmpfs tmpfs /dev/shm && exec "$RESPARE" "$@""#;
    fs::write(
        &host_script,
        format!("#!/bin/sh\nexec unshare --mount sh -c '{mount}' sh \"$@\"\n"),
    )?;
    fs::set_permissions(&host_script, fs::Permissions::from_mode(0o700))?;
    command.launcher = vec![get_binary("respare-test-cluster").into()];
    command.launcher.extend(["--node-count", "7", "--namespaces"].map(Into::into));
    command.launcher.extend([host_script.into(), "agent".into()]);
    let mut job = command
        .with_variable("RESPARE", get_binary("respare"))
        .with_variable("UCX_TLS", "tcp,self")
        .with_variable("UCX_NET_DEVICES", "eth0")
        .with_variable("UCX_TCP_PORT_RANGE", "20000")
        .start()?;

    let old_process = replace_paused_node(&workspace, &mut job)?;
    let ports = wait_for_ports(&workspace, 2)?;
    assert_eq!(ports[0], ports[1], "the test needs rank 0 to reuse its port");
    let cluster = job.get_cluster();
    let address = cluster.nodes[&cluster.ranks[&Rank(0)].node].address.context("no address")?;
    fs::write(workspace.get_path("target"), format!("{} {}", address.ip(), ports[0]))?;

    // Its agent stays stopped, so nothing on its own host can intervene.
    let session = job.get_session();
    session.signal_process(old_process.pid, Signal::CONT)?;
    poll_until(TIMEOUT, || Ok((!session.contains_process(old_process.pid)).then_some(())))?
        .context("the old rank has not exited")?;
    assert!(workspace.get_path("not-connected").exists());

    job.signal_node(old_process.node, Signal::KILL)?;
    fs::write(workspace.get_path("finish"), [])?;
    job.wait(TIMEOUT)?.check_success()
}
