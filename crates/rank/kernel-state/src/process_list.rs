//! Finds the other processes of a rank's launch in `/proc`.

use std::collections::HashSet;
use std::ffi::CString;
use std::io;

use respare_image_abi::system_call::{get_process_id, read_file_version, read_limit};
use respare_output_client::open_files::strip_deleted_suffix;
use respare_rank_ipc::process_tree::ProcessLaunch;
use respare_rank_ipc::process_tree::regions::extract_tag;

use crate::proc_file::{ProcFile, list_numbers, list_process_ids};

pub const HOLDER_NAME: &str = "respare-holder";

/// Fields of `/proc/PID/stat`.
pub struct ProcessStatus {
    pub id: i32,
    pub name: String,
    pub parent_id: i32,
    pub group_id: i32,
    session_id: i32,
    /// The result of `wait`, if the process has exited.
    pub wait_status: Option<i32>,
}

impl ProcessStatus {
    /// Returns `None` if no process has `id`.
    pub fn read(id: i32) -> Option<Self> {
        Self::parse(id, ProcFile::read(format!("/proc/{id}/stat")).ok()?.get_text())
    }

    fn parse(id: i32, text: &str) -> Option<Self> {
        let (name, tail) = text.split_once('(')?.1.rsplit_once(')')?;
        let fields = Vec::from_iter(tail.split_whitespace());
        // proc(5) counts from 1, and `fields` starts at the third.
        let get_field = |number: usize| fields.get(number - 3)?.parse::<i32>().ok();
        let has_exited = matches!(*fields.first()?, "Z" | "X") && get_field(20)? <= 1;
        Some(Self {
            id,
            name: name.into(),
            parent_id: get_field(4)?,
            group_id: get_field(5)?,
            session_id: get_field(6)?,
            wait_status: get_field(52).filter(|_| has_exited),
        })
    }

    /// Returns whether this is a holder of unwritten pages. A subreaper of the launch can have adopted it.
    pub fn is_holder(&self) -> bool {
        self.name == HOLDER_NAME && !has_own_tag(self.id)
    }

    pub fn describe_launch(&self) -> ProcessLaunch {
        let link = rustix::fs::readlink(format!("/proc/{}/exe", self.id), Vec::new());
        let link = link.unwrap_or_default();
        let executable = CString::new(strip_deleted_suffix(link.as_bytes())).unwrap_or_default();
        ProcessLaunch {
            version: read_file_version(&executable),
            executable,
            is_group_leader: self.group_id == self.id,
            is_session_leader: self.session_id == self.id,
        }
    }
}

/// Lists the children of all threads of a process.
pub fn list_child_ids(process_id: i32) -> io::Result<Vec<i32>> {
    let mut child_ids = Vec::new();
    for thread_id in list_numbers(&format!("/proc/{process_id}/task"))? {
        // A thread of MPI can exit at any time.
        if let Ok(file) = ProcFile::read(format!("/proc/{process_id}/task/{thread_id}/children")) {
            child_ids.extend(file.get_text().split_whitespace().flat_map(str::parse::<i32>));
        }
    }
    Ok(child_ids)
}

/// Returns whether `process_id` traces the caller or one of its own children, or reads performance counters.
pub fn is_tracer(process_id: i32) -> bool {
    let is_traced = |id: i32| {
        let status = ProcFile::read(format!("/proc/{id}/status"));
        status.and_then(|it| it.get_number("TracerPid", 10)).is_ok_and(|id| id == process_id as u64)
    };
    let is_counter = |number: i32| {
        let link = rustix::fs::readlink(format!("/proc/{process_id}/fd/{number}"), Vec::new());
        link.is_ok_and(|link| link.as_bytes() == b"anon_inode:[perf_event]")
    };
    list_child_ids(process_id).into_iter().flatten().chain([get_process_id()]).any(is_traced)
        || list_numbers(&format!("/proc/{process_id}/fd")).into_iter().flatten().any(is_counter)
}

pub fn has_signal_handler(process_id: i32, signal: i32) -> io::Result<bool> {
    let status = ProcFile::read(format!("/proc/{process_id}/status"))?;
    Ok(status.get_number("SigCgt", 16)? & 1 << (signal - 1) != 0)
}

/// Returns the value of `RLIMIT_LOCKS`, with which the agent tags a rank and its descendants.
fn read_tag(process_id: i32) -> io::Result<u64> {
    read_limit(process_id, libc::RLIMIT_LOCKS).map(|[soft_limit, _]| extract_tag(soft_limit))
}

/// Without the seccomp filter, a process can raise the limit to that of every unrelated process.
fn read_own_tag() -> io::Result<u64> {
    let message = "the rank's command has reset RLIMIT_LOCKS, which identifies its processes; \
                   remove `unlimit` or `ulimit -x`, or --no-stage-relative-paths";
    let tag = read_tag(0)?;
    (tag != extract_tag(libc::RLIM_INFINITY))
        .then_some(tag)
        .ok_or_else(|| io::Error::other(message))
}

/// Returns whether `process_id` belongs to the caller's launch.
pub fn has_own_tag(process_id: i32) -> bool {
    matches!([read_own_tag(), read_tag(process_id)], [Ok(own_tag), Ok(tag)] if tag == own_tag)
}

/// Lists running processes that have the caller's tag and are not among `examined_ids`, to which it adds
/// the others. The result is empty only if there is none.
pub fn find_tagged_processes(examined_ids: &mut HashSet<i32>) -> io::Result<Vec<ProcessStatus>> {
    let own_tag = read_own_tag()?;
    loop {
        // A process that has exited since the listing can have left a child that it lacks.
        let (mut statuses, mut is_complete) = (Vec::new(), true);
        for id in list_process_ids()? {
            if !examined_ids.insert(id) {
                continue;
            }
            let status = match read_tag(id) {
                Ok(tag) if tag == own_tag => ProcessStatus::read(id),
                Err(error) if error.raw_os_error() == Some(libc::ESRCH) => None,
                _ => continue,
            };
            match status.filter(|status| status.wait_status.is_none()) {
                Some(status) => {
                    examined_ids.remove(&id);
                    statuses.push(status);
                }
                None => is_complete = false,
            }
        }
        if is_complete || !statuses.is_empty() {
            return Ok(statuses);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

    use super::*;

    #[test]
    fn exited_child_is_listed_with_its_name_and_wait_status() {
        let script = "printf 'a) Z (b' > /proc/$$/comm; exit 7";
        let mut child = Command::new("sh").args(["-c", script]).spawn().unwrap();
        waitid(WaitId::Pid(Pid::from_child(&child)), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)
            .unwrap();
        let (id, own_id) = (child.id() as i32, std::process::id() as i32);
        assert!(list_child_ids(own_id).unwrap().contains(&id));
        let status = ProcessStatus::read(id).unwrap();
        assert_eq!(
            (&*status.name, status.parent_id, status.wait_status),
            ("a) Z (b", own_id, Some(7 << 8))
        );
        assert_eq!(ProcessStatus::read(own_id).unwrap().wait_status, None);
        child.wait().unwrap();
    }
}
