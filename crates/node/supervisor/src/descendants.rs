//! Finds and kills the processes that a rank has started.

use std::collections::HashSet;
use std::fs;

use respare_rank_ipc::{RankIdentity, environment};
use respare_types::{Generation, Rank};
use rustix::process::{Pid, Signal, getpgrp, kill_process};

/// Bounds the scans against descendants that keep forking.
const MAX_SCAN_COUNT: usize = 16;

/// Kills every process of the agent's process group that has inherited the environment of one of
/// `identities`. Unlike a parent pid, the environment survives the death of the parent.
pub(crate) fn kill_descendants(socket_name: &str, identities: Vec<RankIdentity>) {
    let mut killed_pids = HashSet::new();
    for _ in 0..MAX_SCAN_COUNT {
        let previous_count = killed_pids.len();
        for pid in list_process_group() {
            if read_identity(pid, socket_name).is_some_and(|found| identities.contains(&found)) {
                let _ = kill_process(pid, Signal::KILL);
                killed_pids.insert(pid);
            }
        }
        if killed_pids.len() == previous_count {
            return;
        }
    }
}

fn list_process_group() -> impl Iterator<Item = Pid> {
    let group = getpgrp();
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        // A kernel thread has group 0, which `getpgid` of rustix cannot represent.
        // SAFETY: the call takes and returns integers.
        .filter(move |pid| unsafe { libc::getpgid(pid.as_raw_pid()) } == group.as_raw_pid())
}

fn read_identity(pid: Pid, socket_name: &str) -> Option<RankIdentity> {
    let bytes = fs::read(format!("/proc/{}/environ", pid.as_raw_pid())).ok()?;
    let variables = String::from_utf8_lossy(&bytes);
    let find_value = |name: &str| {
        variables.split('\0').find_map(|variable| variable.strip_prefix(name)?.strip_prefix('='))
    };
    (find_value(environment::SOCKET)? == socket_name).then_some(RankIdentity {
        rank: Rank(find_value(environment::RANK)?.parse().ok()?),
        launch_generation: Generation(find_value(environment::GENERATION)?.parse().ok()?),
    })
}
