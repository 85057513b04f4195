//! A rank of an old generation that returns cannot reach the ranks of the new one.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use procfs::net::TcpState;
use procfs::process::{FDTarget, Process, all_processes};
use respare_driver::{Job, JobCommand, Mpi, Rank, RankProcess, Signal, get_binary, poll_until};

use crate::support::{
    Family, TIMEOUT, Workspace, check_failure, test_both_families, wait_for_recovery,
    wait_for_saved_step,
};

test_both_families!(
    old_rank_on_the_same_host_is_killed,
    privileged_old_rank_cannot_use_a_reused_port,
    privileged_old_rank_cannot_use_a_reused_port_without_pidfd
);

const SNAPSHOT_KINDS: [&str; 2] = ["image", "regions"];

fn create_job(family: Family, snapshot: &str) -> Result<(Workspace, JobCommand)> {
    let workspace = Workspace::create()?;
    let program = workspace.compile_program(&family.get_tool("mpicc"), "returning_rank.c")?;
    let command = workspace
        .create_job(program, 3)?
        .with_arguments([workspace.get_path(".")])
        .with_option("--snapshot", snapshot)
        .with_option("--unprotected-directory", workspace.get_path(".").display());
    Ok((workspace, command.with_option("--checkpoint-interval", "1h")))
}

/// Needs root. Each agent has its own network and its own `/dev/shm`, as on separate hosts. Each
/// host runs `script`, which ends by executing the agent's command `"$@"`.
fn use_hosts(workspace: &Workspace, mut command: JobCommand, script: &str) -> Result<JobCommand> {
    let script = workspace.write_script(&format!(
        r#"set -e
        [ "$1" = agent ] && exec unshare --mount "$0" "$RESPARE" "$@"
        mount -t tmpfs tmpfs /dev/shm
        {script}"#
    ))?;
    command.launcher = vec![get_binary("respare-test-cluster").into()];
    command.launcher.extend(["--node-count", "7", "--namespaces"].map(Into::into));
    command.launcher.extend([script.into(), "agent".into()]);
    Ok(command.with_variable("RESPARE", get_binary("respare")))
}

fn compile_pidfd_blocker(workspace: &Workspace) -> Result<PathBuf> {
    workspace.compile_with("cc", &["-Wl,--as-needed".as_ref()], "without_pidfd.c")
}

/// Pauses the node of rank 1 until it is replaced, and returns the old process of that rank.
fn replace_paused_node(workspace: &Workspace, job: &mut Job) -> Result<RankProcess> {
    let old_process = job.get_cluster().ranks[&Rank(1)];
    fs::write(workspace.get_path("target"), [])?;
    fs::write(workspace.get_path("pause"), [])?;
    wait_for_recovery(job)?;
    Ok(old_process)
}

fn list_socket_inodes(process: &Process) -> Result<HashSet<u64>> {
    let inodes = process.fd()?.flatten().filter_map(|descriptor| match descriptor.target {
        FDTarget::Socket(inode) => Some(inode),
        _ => None,
    });
    Ok(inodes.collect())
}

/// Returns the port of the IPv4 listener of rank 0.
fn find_port(job: &Job) -> Result<u16> {
    let process = Process::new(job.get_cluster().ranks[&Rank(0)].pid as i32)?;
    let (inodes, mut sockets) = (list_socket_inodes(&process)?, process.tcp()?);
    sockets.retain(|socket| socket.state == TcpState::Listen && inodes.contains(&socket.inode));
    sockets.iter().map(|socket| socket.local_address.port()).min().context("MPI has no listener")
}

fn old_rank_on_the_same_host_is_killed(family: Family) -> Result<()> {
    SNAPSHOT_KINDS.into_iter().try_for_each(|snapshot| {
        let (workspace, command) = create_job(family, snapshot)?;
        let mut job = command.start()?;
        wait_for_saved_step(&mut job, 0)?;
        let old_process = replace_paused_node(&workspace, &mut job)?;
        assert!(!job.get_session().contains_process(old_process.pid));
        job.signal_node(old_process.node, Signal::CONT)?;
        fs::write(workspace.get_path("finish"), [])?;
        job.wait(TIMEOUT)?.check_success()
    })
}

fn privileged_old_rank_cannot_use_a_reused_port(family: Family) -> Result<()> {
    SNAPSHOT_KINDS.into_iter().try_for_each(|snapshot| check_reused_port(family, snapshot, true))
}

fn privileged_old_rank_cannot_use_a_reused_port_without_pidfd(family: Family) -> Result<()> {
    SNAPSHOT_KINDS.into_iter().try_for_each(|snapshot| check_reused_port(family, snapshot, false))
}

fn check_reused_port(family: Family, snapshot: &str, has_pidfd: bool) -> Result<()> {
    let (workspace, command) = create_job(family, snapshot)?;
    let launcher = if has_pidfd { "env".into() } else { compile_pidfd_blocker(&workspace)? };
    let script = format!(r#"exec {launcher:?} "$@""#);
    let mut job = use_hosts(&workspace, command, &script)?
        .with_variable("UCX_TLS", "tcp,self")
        .with_variable("UCX_NET_DEVICES", "eth0")
        .with_variable("UCX_TCP_PORT_RANGE", "20000")
        .start()?;

    wait_for_saved_step(&mut job, 0)?;
    let port = find_port(&job)?;
    let old_process = replace_paused_node(&workspace, &mut job)?;
    assert_eq!(find_port(&job)?, port, "the test needs rank 0 to reuse its port");
    let cluster = job.get_cluster();
    let address = cluster.nodes[&cluster.ranks[&Rank(0)].node].address.context("no address")?;
    fs::write(workspace.get_path("target"), format!("{} {port}", address.ip()))?;

    // Its agent stays stopped, so nothing on its own host can intervene.
    let session = job.get_session();
    session.signal_process(old_process.pid, Signal::CONT)?;
    poll_until(TIMEOUT, || Ok((!session.contains_process(old_process.pid)).then_some(())))?
        .context("the old rank has not exited")?;
    assert_eq!(Process::new(old_process.pid as i32)?.stat()?.comm, "not-connected");

    job.signal_node(old_process.node, Signal::KILL)?;
    fs::write(workspace.get_path("finish"), [])?;
    job.wait(TIMEOUT)?.check_success()
}

#[test]
fn privileged_listener_without_a_filter_is_refused() -> Result<()> {
    let (workspace, command) = create_job(Family::OpenMpi, "regions")?;
    let command = command.with_arguments(["listen"]);
    let script = format!(r#"exec {:?} "$@""#, compile_pidfd_blocker(&workspace)?);
    let result = use_hosts(&workspace, command, &script)?.run(TIMEOUT)?;
    check_failure(&result, 1, "needs pidfd_getfd for a filter")
}

/// Every host also has the interface `decoy0`, whose addresses share a subnet but no link.
#[test]
fn privileged_interface_option_selects_the_network_of_every_mpi() -> Result<()> {
    let script = r#"number=$(ip -4 -o address show dev eth0 | sed -E 's|.*\.([0-9]+)/.*|\1|')
        ip link add decoy0 index 100 up type veth peer name decoy1
        ip link set decoy1 up
        ip address add "10.99.0.$number/24" dev decoy0
        ip route add default dev decoy0
        ip link set eth0 down name job0
        ip link set job0 up
        # The arguments are: respare agent --seeds LIST --listen ADDRESS ...
        seeds=$4
        shift 6
        exec "$RESPARE" agent --seeds "$seeds" --interface job0 "$@""#;
    Mpi::ALL.into_iter().try_for_each(|mpi| {
        let workspace = Workspace::create()?;
        let command = workspace.create_job(workspace.compile_with_mpi(mpi, "reductions.c")?, 3)?;
        let mut job = workspace.start_throttled(&use_hosts(&workspace, command, script)?)?;
        wait_for_saved_step(&mut job, 3).with_context(|| format!("{mpi:?}"))?;
        let cluster = job.get_cluster();
        let mut sockets = Process::new(cluster.ranks[&Rank(0)].pid as i32)?.tcp()?;
        // The agents probe every network for packet loss.
        let agent_pids = Vec::from_iter(cluster.nodes.values().flat_map(|node| node.pid));
        let processes = all_processes()?.flatten();
        let others = processes.filter(|process| !agent_pids.contains(&(process.pid as u32)));
        let inodes =
            HashSet::<u64>::from_iter(others.flat_map(|it| list_socket_inodes(&it)).flatten());
        sockets.retain(|socket| inodes.contains(&socket.inode));
        // MPICH opens no TCP socket between these hosts, which share a kernel.
        let uses_tcp = !matches!(mpi, Mpi::Mpich4 | Mpi::Mpich5);
        ensure!(!uses_tcp || !sockets.is_empty(), "{mpi:?} has no TCP socket");
        let addresses = sockets.iter().map(|socket| socket.local_address.to_string());
        let decoy_addresses = Vec::from_iter(addresses.filter(|text| text.starts_with("10.99.")));
        ensure!(decoy_addresses.is_empty(), "{mpi:?} uses {decoy_addresses:?}");
        workspace.finish_throttled(job).map(drop)
    })
}
