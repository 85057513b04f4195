//! The ocean model at 64 ranks of 16 MiB, with default options, and a trace of system calls.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;

use anyhow::{Result, ensure};
use respare_driver::{Cluster, Event, NodeId, get_binary};
use respare_harness::{Scenario, Setup};

use crate::{create_setup, exclude_leader};

/// Kills the nodes that `choose_victims` returns, once an epoch after step 0 is saved.
fn start_and_kill(choose_victims: fn(&Cluster) -> Vec<NodeId>) -> Result<Scenario> {
    let setup = Setup::from_program(&get_binary("respare"), &get_binary("respare-ocean"))
        .with_option("--ranks", 64)
        .with_option("--ranks-per-node", 4)
        .with_option("--spares", 4)
        .with_option("--unrecoverable-timeout", "10s")
        .with_arguments(&["--state-size", "16MiB", "--steps", "100"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.kill_nodes(&choose_victims(&cluster))?;
    Ok(scenario)
}

/// The jobs run one after another, because each needs 3.5 GiB.
#[test]
fn ocean_survives_kills_and_stops_beyond_the_tolerance() -> Result<()> {
    let survivable: [fn(&Cluster) -> Vec<NodeId>; 3] = [
        |cluster| vec![exclude_leader(cluster, cluster.list_workers(0))[7]],
        |cluster| vec![cluster.list_workers(0)[5], cluster.list_parity_nodes(0)[0]],
        |cluster| Vec::from_iter(cluster.leader),
    ];
    for choose_victims in survivable {
        let result = start_and_kill(choose_victims)?.finish()?;
        assert!(result.get_digest().is_some());
        assert!(result.count_events(is_event!(RedundancyRestored)) > 0);
    }
    let scenario = start_and_kill(|cluster| cluster.list_workers(0)[8..11].to_vec())?;
    assert_eq!(scenario.wait_for_exit(&[3])?.get_digest(), None);
    Ok(())
}

/// The calls that can put bytes into a file, each with the index of the file among the call's
/// descriptor arguments.
const WRITE_CALLS: [(&str, usize); 10] = [
    ("write", 0),
    ("writev", 0),
    ("pwrite64", 0),
    ("pwritev", 0),
    ("pwritev2", 0),
    ("sendto", 0),
    ("sendmsg", 0),
    ("sendfile", 0),
    ("splice", 1),
    ("copy_file_range", 1),
];
/// Calls that could write without appearing as one of `WRITE_CALLS`.
const UNTRACEABLE_CALLS: [&str; 2] = ["io_uring_setup", "io_setup"];

fn is_disk_file(target: &str) -> bool {
    target.starts_with('/')
        && !["/memfd:", "/dev/", "/proc/"].iter().any(|it| target.starts_with(it))
}

/// Adds the bytes of one line of `strace -y -s0` to `written_bytes`, by target.
fn record_system_call(line: &str, written_bytes: &mut BTreeMap<String, u64>) -> Result<()> {
    let Some((name, rest)) = line.split_once('(') else { return Ok(()) };
    ensure!(!UNTRACEABLE_CALLS.contains(&name), "the trace cannot follow {line}");
    let mut targets = rest.split('<').skip(1).filter_map(|it| Some(it.split_once('>')?.0));
    if name == "mmap" {
        let is_shared = rest.contains("MAP_SHARED") && rest.contains("PROT_WRITE");
        ensure!(!is_shared || !targets.any(is_disk_file), "a disk file is mapped: {line}");
    } else if let Some((_, index)) = WRITE_CALLS.iter().find(|(call, _)| *call == name) {
        let count = rest.rsplit_once("= ").and_then(|(_, result)| result.parse::<u64>().ok());
        let target = targets.nth(*index).unwrap_or_default();
        *written_bytes.entry(target.to_owned()).or_default() += count.unwrap_or(0);
    }
    Ok(())
}

/// All bytes that go to disk files together are fewer than 1/16 of one rank's random state.
#[test]
fn no_checkpoint_byte_goes_to_a_disk_file() -> Result<()> {
    const STATE_BYTES: u64 = 32 << 20;
    let trace_directory = tempfile::tempdir()?;
    let calls = WRITE_CALLS.iter().map(|(name, _)| *name).chain(UNTRACEABLE_CALLS).chain(["mmap"]);
    let mut setup = create_setup().with_option("--failure-timeout", crate::LONG_FAILURE_TIMEOUT);
    let strace = [
        "strace",
        "-ff",
        "-y",
        "-s0",
        "--seccomp-bpf",
        "-e",
        &calls.collect::<Vec<_>>().join(","),
        "-o",
    ];
    let prefix =
        strace.iter().map(OsString::from).chain([trace_directory.path().join("trace").into()]);
    setup.command.launcher.splice(..0, prefix);
    let setup = setup.with_arguments(&["--state-size", &STATE_BYTES.to_string(), "--steps", "500"]);
    let (mut scenario, cluster) = setup.start_and_save()?;
    scenario.kill_nodes(&exclude_leader(&cluster, cluster.list_workers(0))[..1])?;
    scenario.wait_for_redundancy()?;
    scenario.wait_for_new_epoch()?;
    let result = scenario.finish()?;

    let mut written_bytes = BTreeMap::new();
    for entry in fs::read_dir(&trace_directory)? {
        let trace = fs::read_to_string(entry?.path())?;
        trace.lines().try_for_each(|line| record_system_call(line, &mut written_bytes))?;
    }
    let sum_bytes = |predicate: fn(&str) -> bool| -> u64 {
        written_bytes.iter().filter(|(target, _)| predicate(target)).map(|(_, count)| count).sum()
    };
    let epoch_count = result.count_events(|it| matches!(it, Event::EpochSaved { .. })) as u64;
    let (disk_bytes, socket_bytes) =
        (sum_bytes(is_disk_file), sum_bytes(|it| it.starts_with("socket:")));
    println!("{epoch_count} epochs: {socket_bytes} bytes to sockets, {disk_bytes} bytes to files");
    ensure!(socket_bytes > 3 * 4 * STATE_BYTES, "the trace misses the encoding traffic");
    ensure!((1..STATE_BYTES / 16).contains(&disk_bytes), "{written_bytes:#?}");
    Ok(())
}
