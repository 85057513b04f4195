//! The process that saves and restores the members of a rank with regions.
//!
//! The members get their memory while the program repeats its initialization, and their files after that.

use std::collections::HashSet;
use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::{FromRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant, SystemTime};

use respare_image_abi::host_variables::find_host_variables;
use respare_image_abi::system_call::{get_process_id, invoke, wait_for_kill, write_limit};
use respare_image_abi::variables::{find_value, is_source_variable};
use respare_kernel_state::{
    FileUses, KernelState, Obstacle, ProcessAudit, ProcessStatus, claim_number,
    find_tagged_processes, show_kernel_file_ids,
};
use respare_output_client::Agent;
use respare_output_client::protocol::{Operation, Reply};
use respare_rank_ipc::process_tree::regions::{
    InheritedFile, MANAGER_ARGUMENT, TreeImage, TreeReply, TreeRequest, is_program_process,
};
use respare_rank_ipc::process_tree::{TreeLaunch, receive_message, send_message};
use rustix::event::{PollFd, PollFlags, poll};

use super::suspension::SUSPENSION_TIMEOUT;
use super::{ProcessTree, SavedTree, SuspendedTree};
use crate::agent_link::fail_restore;
use crate::memory::find_held_path;

/// The memory budget does not count a tree.
const MAX_IMAGE_BYTES: usize = 64 << 20;
/// How long a cut waits for a transient obstacle, unless the previous cut has waited in vain.
const OBSTACLE_TIMEOUT: Duration = Duration::from_secs(2);
const OBSTACLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROGRAM_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct TreeManager {
    socket: UnixStream,
    audit: ProcessAudit,
    tree: ProcessTree,
    /// The error is an obstacle that refuses every cut.
    launch: Result<TreeLaunch, String>,
    has_failed_last_cut: bool,
}

/// Returns whether the launch has a process that is no part of its program.
pub(super) fn has_members() -> bool {
    let mut examined_ids = HashSet::from([get_process_id()]);
    find_tagged_processes(&mut examined_ids)
        .map_or(true, |statuses| statuses.iter().any(|status| !is_program_process(status.id)))
}

/// Does not return if the arguments of the process are those of a tree manager.
pub fn run_tree_manager() {
    let mut arguments = std::env::args().skip(1);
    if arguments.next().as_deref() == Some(MANAGER_ARGUMENT)
        && let [rank_id, socket, file, ref links @ ..] =
            arguments.flat_map(|it| it.parse()).collect::<Vec<_>>()[..]
    {
        // The supervisor sees the end of the connection.
        let _ = TreeManager::start(rank_id, socket, file, links).and_then(TreeManager::serve_cuts);
        // SAFETY: the call has no precondition.
        unsafe { libc::_exit(0) }
    }
}

/// Closes what the process has inherited, except for `kept_numbers`.
fn close_descriptors(kept_numbers: &[RawFd]) -> io::Result<()> {
    let entries = std::fs::read_dir("/proc/self/fd")?;
    let numbers = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    for number in Vec::<RawFd>::from_iter(numbers.filter(|it| !kept_numbers.contains(it))) {
        // SAFETY: nothing in this process owns the descriptor.
        unsafe { invoke(libc::SYS_close, [number as usize]) };
    }
    Ok(())
}

fn require_restore<T, E: ToString>(result: Result<T, E>) -> T {
    result.unwrap_or_else(|error| fail_restore(&error.to_string()))
}

impl ProcessTree {
    /// Completes what the program has recorded of its `start`.
    fn describe_program(&mut self, start: TreeLaunch) -> Result<TreeLaunch, String> {
        let mut program = start.program.expect("a manager belongs to a program");
        let mut launch = self.describe_launch(&program.variables);
        // The agent sets it after it has described the settings.
        launch.environment_changes.retain(|(name, _)| **name != *c"SLURM_TASK_PID");
        let settings = &self.settings;
        program.descriptors.retain(|(_, file)| {
            !matches!(file, InheritedFile::Other { file_id, .. } if settings.launcher_file_ids.contains(file_id))
        });
        for (number, file) in &program.descriptors {
            if let InheritedFile::Other { path, .. } = file {
                return Err(format!(
                    "has inherited descriptor {number} ({path:?}) from its wrapper"
                ));
            }
        }
        let find_audit_list = |variables| find_value(variables, b"LD_AUDIT");
        if find_audit_list(&program.variables) != find_audit_list(&settings.variables) {
            return Err("has a wrapper that sets LD_AUDIT".into());
        }
        let arguments = program.arguments.iter().map(|it| (CString::default(), Some(it.clone())));
        let values = Vec::from_iter(arguments.chain(launch.environment_changes.clone()));
        launch.source_variables = settings.variables.clone();
        launch.source_variables.retain(|variable| is_source_variable(variable, &values));
        program.host_variables = find_host_variables(&program.variables, &settings.variables);
        program.variables.retain(|variable| variable.as_bytes().starts_with(b"LD_PRELOAD="));
        program.launch_cpus.clone_from(&settings.cpus);
        Ok(TreeLaunch { program: Some(program), limits: start.limits, ..launch })
    }
}

impl TreeManager {
    fn start(rank_id: i32, socket: RawFd, file: RawFd, links: &[RawFd]) -> io::Result<Self> {
        show_kernel_file_ids();
        // SAFETY: the rank has passed the descriptor for this alone.
        let launch = TreeLaunch::read_file(&unsafe { File::from_raw_fd(file) })?;
        // Only a restore needs the agent's streams.
        let is_restored = launch.rank != Default::default();
        let streams = if is_restored && launch.has_members { 0..3 } else { 0..0 };
        close_descriptors(&Vec::from_iter(streams.chain([socket]).chain(links.iter().copied())))?;
        std::env::set_current_dir("/")?;
        write_limit(libc::RLIMIT_NOFILE, [u64::MAX; 2])?;
        let mut audit = ProcessAudit::start(SystemTime::now()).map_err(io::Error::other)?;
        audit.treat_local_files_as_inputs();
        // SAFETY: as above.
        let claim_socket = |&number| unsafe { UnixStream::from_raw_fd(claim_number(number)) };
        let (socket, links) = (claim_socket(&socket), links.iter().map(claim_socket).collect());
        let (TreeRequest::Start { settings, members }, _) = receive_message(&socket)? else {
            unreachable!("a connection starts with the settings");
        };
        let mut tree = ProcessTree::for_rank(rank_id, settings, links);
        let launch = if is_restored { Ok(launch) } else { tree.describe_program(launch) };
        let mut manager = Self { socket, audit, tree, launch, has_failed_last_cut: false };
        if is_restored {
            manager.restore_members(&members)?;
        }
        Ok(manager)
    }

    /// Consumes the next request. Returns the program's wait status instead if it ends before, which a parent
    /// among the waiting members cannot report.
    fn wait_for_request(&self) -> io::Result<Option<i32>> {
        let timeout = PROGRAM_POLL_INTERVAL.try_into().ok();
        while poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], timeout.as_ref())? == 0 {
            let status = ProcessStatus::read(self.tree.rank_id).and_then(|it| it.wait_status);
            if status.is_some() && !self.tree.ancestor_ids.is_empty() {
                return Ok(status);
            }
        }
        receive_message::<TreeRequest>(&self.socket).map(|_| None)
    }

    fn restore_members(&mut self, bytes: &[u8]) -> io::Result<()> {
        let saved = (!bytes.is_empty()).then(|| postcard::from_bytes(bytes));
        let mut saved: Option<(SavedTree, KernelState)> =
            saved.transpose().expect("a verified image is well formed");
        if let Some((tree, state)) = &mut saved {
            state.redirect_edited_scripts(|path| {
                find_held_path(path).filter(|it| it.starts_with("/proc"))
            });
            require_restore(self.tree.restore_memory(tree));
        }
        if let Some(status) = self.wait_for_request()? {
            send_message(&self.socket, &TreeReply::ProgramEnded(status), None)?;
            wait_for_kill();
        }
        if let Some((tree, state)) = &saved {
            Agent::from_environment()?.call(Operation::WaitForFiles)?;
            let map_file = |_, _: &_, _: std::os::fd::BorrowedFd<'_>| Ok(());
            let mut id_changes = require_restore(self.audit.restore(state, None, &map_file));
            require_restore(self.tree.restore_kernel_state(tree, &mut id_changes));
        }
        send_message(&self.socket, &TreeReply::FilesRestored, None)?;
        receive_message::<TreeRequest>(&self.socket)?;
        self.tree.resume_members()
    }

    fn serve_cuts(mut self) -> io::Result<()> {
        loop {
            receive_message::<TreeRequest>(&self.socket)?;
            let mut result = self.capture_with_retries();
            let operation = Operation::ReportTreeCut { has_image: result.is_ok() };
            if let Reply::Path(obstacle) = Agent::from_environment()?.call(operation)? {
                let obstacle = String::from_utf8_lossy(&obstacle).into_owned();
                result = Err(obstacle);
            }
            self.has_failed_last_cut = result.is_err();
            let (image, _members) = match result {
                Ok((image, members)) => (Ok(image), Some(members)),
                Err(obstacle) => (Err(obstacle), None),
            };
            send_message(&self.socket, &TreeReply::Captured(image), None)?;
            // The members continue, and the supervisor discards their image at the end of the connection.
            if self.wait_for_request()?.is_some() {
                return Ok(());
            }
        }
    }

    fn capture_with_retries(&mut self) -> Result<(Box<TreeImage>, SuspendedTree), String> {
        let (launch, started_at) = (self.launch.clone()?, Instant::now());
        loop {
            let obstacle = match self.capture_members() {
                Ok((members, suspended)) => {
                    return Ok((TreeImage { launch, members }.into(), suspended));
                }
                Err(obstacle) => obstacle,
            };
            // A process that does not stop would delay every cut.
            if !obstacle.is_transient || started_at.elapsed() > SUSPENSION_TIMEOUT {
                self.launch = Err(obstacle.description.clone());
            }
            if self.launch.is_err()
                || self.has_failed_last_cut
                || started_at.elapsed() > OBSTACLE_TIMEOUT
            {
                return Err(obstacle.description);
            }
            std::thread::sleep(OBSTACLE_POLL_INTERVAL);
        }
    }

    fn capture_members(&mut self) -> Result<(Vec<u8>, SuspendedTree), Obstacle> {
        let (suspended, tree) = self.tree.capture()?;
        if !self.tree.has_members {
            return Ok((Vec::new(), suspended));
        } else if tree.iterate_images().count() < tree.members.len() {
            return Err(Obstacle::permanent("has a tracer"));
        }
        let files = FileUses {
            mappings: &[],
            private_mappings: &[],
            temporary_paths: &[],
            member_files: &suspended.files,
        };
        let state = self.audit.capture(&files, None)?;
        // The initialization could wait for an answer, which no member gives before the restore has ended.
        if state.has_channels() {
            return Err(Obstacle::transient(
                "has a wrapper or background process that holds a socket, a FIFO, a device or shared memory",
            ));
        }
        let bytes = postcard::to_stdvec(&(tree, state)).expect("a description is serializable");
        if bytes.len() > MAX_IMAGE_BYTES {
            return Err(Obstacle::permanent(format!(
                "has wrapper and background processes of over {MAX_IMAGE_BYTES} bytes"
            )));
        }
        Ok((bytes, suspended))
    }
}
