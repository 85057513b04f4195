//! Finds and kills the processes that a rank has started.
//!
//! Each launch gets a tag, stored as the soft `RLIMIT_LOCKS`, which Linux has ignored since 2.4.25.
//! Descendants inherit it. Unlike a parent pid it survives the death of the parent, and unlike the
//! environment it is not memory, so a restored image does not replace it with an older one.
//! The seccomp filter of staging keeps a process from changing it; without staging, the hard limit does.

#[cfg(target_arch = "x86_64")]
mod interrupted_calls;

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use respare_rank_ipc::RankIdentity;
use respare_rank_ipc::process_tree::regions::extract_tag;
use rustix::process::{Pid, Resource, Rlimit, Signal, getpgrp, getrlimit, kill_process};

/// Bounds the scans against descendants that keep forking.
const MAX_SCAN_COUNT: usize = 16;

/// Returns the `RLIMIT_LOCKS` that tags the launch `identity` of the supervisor at `socket_name`.
pub(crate) fn compute_tag(socket_name: &str, identity: RankIdentity) -> Rlimit {
    let key = (socket_name, identity.rank, identity.launch_generation);
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(key);
    let maximum = getrlimit(Resource::Locks).maximum;
    let tag_count = (maximum.unwrap_or(i64::MAX as u64) / 2).max(1);
    Rlimit { current: Some(hash % tag_count * 2), maximum }
}

/// Lowers the hard limit of `tag`, a result of [`compute_tag`], to the largest value that has the same tag.
pub(crate) fn lower_hard_limit(tag: Rlimit) -> Rlimit {
    let maximum = tag.current.map(|current| (current + 1).min(tag.maximum.unwrap_or(u64::MAX)));
    Rlimit { maximum, ..tag }
}

/// Kills every process that has the tag of one of `identities`.
pub(crate) fn kill_descendants(socket_name: &str, identities: Vec<RankIdentity>) {
    signal_descendants(socket_name, identities, Signal::KILL);
}

/// Like `kill_descendants`, with any `signal`.
pub(crate) fn signal_descendants(socket_name: &str, identities: Vec<RankIdentity>, signal: Signal) {
    let mut killed_pids = HashSet::new();
    for _ in 0..MAX_SCAN_COUNT {
        let previous_count = killed_pids.len();
        for (pid, _) in list_launch_processes(socket_name, &identities) {
            let _ = kill_process(pid, signal);
            killed_pids.insert(pid);
        }
        if killed_pids.len() == previous_count {
            return;
        }
    }
}

/// Continues the stopped process `pid`, but none of its descendants.
pub(crate) fn continue_process(pid: Pid) {
    #[cfg(target_arch = "x86_64")]
    interrupted_calls::restart_interrupted_calls(pid);
    let _ = kill_process(pid, Signal::CONT);
}

/// Returns the processes that the launch `identity` has started.
pub(crate) fn list_descendants(socket_name: &str, identity: RankIdentity) -> Vec<Pid> {
    list_launch_processes(socket_name, &[identity]).map(|(pid, _)| pid).collect()
}

/// Lists the processes that have the tag of one of `identities`, each with the index of that one.
pub(crate) fn list_launch_processes(
    socket_name: &str,
    identities: &[RankIdentity],
) -> impl Iterator<Item = (Pid, usize)> + use<> {
    let tags = identities.iter().map(|&identity| compute_tag(socket_name, identity).current);
    let indexes: HashMap<_, _> = tags.zip(0..).collect();
    list_candidates().filter_map(move |pid| Some((pid, *indexes.get(&read_tag(pid))?)))
}

/// Returns the processes that can have a tag of this agent. `timeout`, `setsid` and shells with job
/// control move a rank out of the agent's process group.
fn list_candidates() -> impl Iterator<Item = Pid> {
    // Below a finite hard limit, the tags of other agents can be equal.
    let group = getrlimit(Resource::Locks).maximum.map(|_| getpgrp().as_raw_pid());
    // Opening each process, as `procfs` does, would triple the system calls of a scan.
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        // A kernel thread has group 0, which `getpgid` of rustix cannot represent.
        // SAFETY: the call takes and returns integers.
        .filter(move |pid| group.is_none_or(|id| unsafe { libc::getpgid(pid.as_raw_pid()) } == id))
}

/// Returns whether `pid` is in the agent's process group and has a tag. It is async-signal-safe.
pub(crate) fn is_rank_descendant(pid: Pid) -> bool {
    // SAFETY: the call takes and returns integers.
    let group = unsafe { libc::getpgid(pid.as_raw_pid()) };
    group == getpgrp().as_raw_pid()
        && read_tag(pid).is_some_and(|tag| Some(tag) != read_tag(rustix::process::getpid()))
}

fn read_tag(pid: Pid) -> Option<u64> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call sets no limit, and writes only `limit`.
    let result = unsafe {
        libc::prlimit(pid.as_raw_pid(), libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit)
    };
    (result == 0).then_some(extract_tag(limit.rlim_cur))
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Child, Command};

    use respare_rank_ipc::environment;
    use respare_types::{Generation, Rank};

    use super::*;

    fn create_identity(generation: u64) -> RankIdentity {
        RankIdentity { rank: Rank(0), launch_generation: Generation(generation) }
    }

    /// Starts a process of `generation` with the environment of generation 0, like a restored rank.
    fn start_restored_process(generation: u64) -> Child {
        let variables = [
            (environment::SOCKET, "test"),
            (environment::RANK, "0"),
            (environment::GENERATION, "0"),
        ];
        let child = Command::new("sleep").arg("60").envs(variables).spawn().unwrap();
        let tag = compute_tag("test", create_identity(generation));
        rustix::process::prlimit(Some(Pid::from_child(&child)), Resource::Locks, tag).unwrap();
        child
    }

    #[test]
    fn kills_by_launch_generation_and_ignores_the_environment() {
        let mut children = [1, 2].map(start_restored_process);
        kill_descendants("test", vec![create_identity(0), create_identity(1)]);
        kill_process(Pid::from_child(&children[1]), Signal::TERM).unwrap();
        let signals = children.each_mut().map(|child| child.wait().unwrap().signal());
        assert_eq!(signals, [Some(libc::SIGKILL), Some(libc::SIGTERM)]);
    }
}
