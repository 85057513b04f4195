//! Ends a job whose MPI has started without the image runtime, in a program that lacks the API too.
//! It would run unprotected to its end, and fail there.

use std::path::Path;

use procfs::process::{MMapPath, Process};
use respare_rank_ipc::environment::SOCKET;
use respare_types::event::Outcome;
use respare_types::ranks::RankEvent;
use rustix::process::Pid;

use crate::descendants::list_descendants;
use crate::event_loop::TaskResult;
use crate::generation::Worker;

const REMEDY: &str = "has started MPI where respare cannot intercept it, so it cannot be protected. \
    Link MPI dynamically, and name the program itself, not ld.so. With a container, start respare \
    inside it, as in `apptainer exec IMAGE respare run -- PROGRAM`. A wrapper script must keep \
    LD_PRELOAD. If the program loads librespare later, pass --snapshot regions";

/// Returns whether the process has the rank library, shared or static. `None` if it cannot be read.
fn has_rank_library(pid: Pid) -> Option<bool> {
    let is_library = |path: &Path| {
        path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"librespare."))
    };
    let mut mappings = Process::new(pid.as_raw_pid()).ok()?.maps().ok()?.into_iter();
    if mappings.any(|mapping| matches!(mapping.pathname, MMapPath::Path(path) if is_library(&path)))
    {
        return Some(true);
    }
    let executable = std::fs::read(format!("/proc/{}/exe", pid.as_raw_pid())).ok()?;
    Some(memchr::memmem::find(&executable, SOCKET.as_bytes()).is_some())
}

impl Worker {
    /// Checks one rank that has not joined its agent, because each check lists all processes.
    fn check_launcher_contact(&mut self) -> Option<()> {
        let manager = self.process_manager.as_ref()?.borrow();
        let processes = self.ranks.iter().flat_map(|rank| &rank.process);
        let processes = Vec::from_iter(processes.filter(|process| {
            process.session.is_none() && !manager.has_connected(process.identity.rank)
        }));
        self.watchdog.contact_check_count += 1;
        let identity =
            processes[self.watchdog.contact_check_count.checked_rem(processes.len())?].identity;
        let check = manager.create_contact_check(identity.rank)?;
        let socket_name = self.context.socket_name.clone();
        self.spawn_blocking_task(move || {
            let pids = list_descendants(&socket_name, identity);
            check.check_processes(pids.into_iter().map(Pid::as_raw_pid));
            TaskResult::Finished
        });
        Some(())
    }

    /// An intercepted rank joins its agent before its MPI library contacts the process manager.
    pub(crate) fn check_interception(&mut self) {
        if self.context.config.mpi.may_load_api_late || self.watchdog.has_checked_interception {
            return;
        }
        self.check_launcher_contact();
        let Some(manager) = self.process_manager.as_ref().map(|manager| manager.borrow()) else {
            return;
        };
        let mut processes = self.ranks.iter().flat_map(|rank| &rank.process);
        let Some(process) = processes.find(|process| {
            process.session.is_none() && manager.has_connected(process.identity.rank)
        }) else {
            return;
        };
        self.watchdog.has_checked_interception = true;
        let (identity, socket_name) = (process.identity, self.context.socket_name.clone());
        let emit_event = self.context.on_event.clone();
        self.spawn_blocking_task(move || {
            // A container's own helper can be unreadable, and a failed rank has no process left.
            let findings =
                list_descendants(&socket_name, identity).into_iter().flat_map(has_rank_library);
            if findings.max() == Some(false) {
                let problem = format!("rank {} {REMEDY}", identity.rank);
                emit_event(RankEvent::Fatal(Outcome::Misconfigured(problem)));
            }
            TaskResult::Finished
        });
    }
}
