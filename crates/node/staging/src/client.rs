//! The agent's end of one rank process: its stdout pipe, its shared page and its open files.

mod process_set;

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, Release};

use respare_output_client::open_files::{
    Descriptor, FileMapping, list_descriptors, list_file_mappings, list_open_files,
};
use respare_output_client::page::{DISCARD_LABEL, INITIALIZATION_LABEL, Mark, SharedPage};
use respare_output_client::protocol::Operation;
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::merger::{StdoutChunk, StdoutPosition};
use respare_publisher::recent_stdout::RecentStdout;
use respare_publisher::record::RankState;
use respare_publisher::stdout_publisher::MAX_CHUNK_BYTES;
use respare_rank_ipc::process_tree::regions::is_program_process;
use respare_types::{Epoch, Generation, Rank, Step};
use rustix::buffer::spare_capacity;
use rustix::fs::{AtFlags, CWD, MemfdFlags, OFlags, StatxFlags, statx};
use rustix::io::Errno;

use self::process_set::ProcessSet;
use crate::initialization::CommandObserver;
use crate::listener::Call;
use crate::path_calls::is_change;
use crate::readers::tolerate_exit;
use crate::renamed_inputs::{HeldInputs, list_held_files};
use crate::rounds::{Usage, Usages, add_usage};
use crate::unstaged::UnstagedFiles;
use crate::workspace::{Access, Workspace};
use crate::write_log::{ChangedBlocks, WriteLogs};

/// The default capacity of a pipe.
const PIPE_BYTES: usize = 64 << 10;

pub struct Client {
    pub rank: Rank,
    pub page: SharedPage,
    pub page_file: File,
    pub pipe: OwnedFd,
    /// Whether the pipe has no writer left.
    pub is_closed: bool,
    /// The stdout bytes from `unsealed_offset` on.
    pub unsealed_bytes: Vec<u8>,
    unsealed_offset: u64,
    recent_stdout: RecentStdout,
    marks: VecDeque<Mark>,
    pub unstaged_files: UnstagedFiles,
    pub command: CommandObserver,
    /// The process that makes the checkpoint calls.
    pub rank_process_id: Option<u32>,
    write_logs: WriteLogs,
    held_inputs: HeldInputs,
    /// Whether the rank can have written a staged file in the current interval of `write_logs`.
    is_logging: bool,
    /// The rank and its descendants that have asked for a path.
    processes: ProcessSet,
}

/// A descriptor or a mapping, with the path that the kernel shows for it.
struct HeldCopy {
    path: PathBuf,
    inode: u64,
    is_writable: bool,
    is_mapped: bool,
}

/// Where a rank's output for one epoch ends.
pub struct ClientCut {
    end_offset: u64,
    /// The label of the bytes between the last mark and `end_offset`, and of the next bytes.
    label: u64,
}

pub fn get_position(label: u64) -> StdoutPosition {
    label
        .checked_sub(1)
        .map_or(StdoutPosition::Initialization, |step| StdoutPosition::Step(Step(step)))
}

pub fn read_status_field(process_id: u32, prefix: &str) -> Option<String> {
    let status = std::fs::read(format!("/proc/{process_id}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    Some(status.lines().find_map(|line| line.strip_prefix(prefix))?.trim().into())
}

fn read_parent_id(process_id: u32) -> Option<u32> {
    read_status_field(process_id, "PPid:")?.parse().ok()
}

/// Lists the staged files that a process holds open for writing.
pub fn list_written_names(process_id: u32) -> impl Iterator<Item = PathBuf> {
    let files = list_open_files(process_id).into_iter().flatten();
    files.filter(|file| file.is_writable).map(|file| file.name)
}

impl Client {
    /// Returns the client and the process's stdout.
    pub fn create(
        rank: Rank,
        generation: Generation,
        is_resumed: bool,
    ) -> io::Result<(Self, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        rustix::fs::fcntl_setfl(&reader, OFlags::NONBLOCK)?;
        let page_file = rustix::fs::memfd_create("respare-output", MemfdFlags::CLOEXEC)?.into();
        let page = SharedPage::map(&page_file)?;
        page.generation.store(generation.0, Release);
        page.is_reinitializing.store(is_resumed, Release);
        page.label.store(if is_resumed { DISCARD_LABEL } else { INITIALIZATION_LABEL }, Release);
        let client = Self {
            rank,
            page,
            page_file,
            pipe: reader.into(),
            is_closed: false,
            unsealed_bytes: Vec::new(),
            unsealed_offset: 0,
            recent_stdout: RecentStdout::register(rank, generation),
            marks: VecDeque::new(),
            unstaged_files: UnstagedFiles::default(),
            command: CommandObserver::default(),
            rank_process_id: None,
            write_logs: WriteLogs::default(),
            held_inputs: HeldInputs::default(),
            is_logging: false,
            processes: ProcessSet::default(),
        };
        Ok((client, writer))
    }

    pub fn set_rank_process(&mut self, process_id: u32) {
        self.rank_process_id = Some(process_id);
    }

    pub fn uses_images(&self) -> bool {
        self.unstaged_files.temporary_paths.is_imaged
    }

    pub fn uses_files(&self) -> bool {
        self.page.uses_files.load(Acquire)
    }

    pub fn get_write_logs(&self) -> &WriteLogs {
        &self.write_logs
    }

    pub fn get_generation(&self) -> Generation {
        Generation(self.page.generation.load(Acquire))
    }

    pub fn is_reinitializing(&self) -> bool {
        self.page.is_reinitializing.load(Acquire)
    }

    pub fn get_cut_epoch(&self) -> Epoch {
        Epoch(self.page.cut_epoch.load(Acquire))
    }

    /// Takes all marks, and all bytes that are in the pipe now.
    pub fn drain_stdout(&mut self) {
        self.page.pop_marks(&mut self.marks);
        let unread_bytes =
            rustix::io::ioctl_fionread(&self.pipe).map_or(PIPE_BYTES, |count| count as usize);
        self.unsealed_bytes.reserve(unread_bytes.max(1));
        let old_length = self.unsealed_bytes.len();
        self.page.account_read(|| {
            let result = rustix::io::read(&self.pipe, spare_capacity(&mut self.unsealed_bytes));
            self.is_closed = result == Ok(0);
            result.unwrap_or(0)
        });
        self.recent_stdout.append_bytes(&self.unsealed_bytes[old_length..]);
    }

    /// Returns the rank's last cut, or if `is_final` the end of all that it has written.
    pub fn read_cut(&mut self, is_final: bool) -> ClientCut {
        let (cut_offset, cut_label) =
            (self.page.cut_offset.load(Acquire), self.page.cut_label.load(Acquire));
        self.drain_stdout();
        if is_final {
            let end_offset = self.unsealed_offset + self.unsealed_bytes.len() as u64;
            return ClientCut { end_offset, label: self.page.label.load(Acquire) };
        }
        ClientCut { end_offset: cut_offset, label: cut_label }
    }

    /// Returns a file that the process `id` holds open for writing, unless that is the rank or one of
    /// its wrapper scripts. Inherited files are the rank's.
    fn find_background_file(&self, id: u32) -> Option<PathBuf> {
        let rank_id = self.rank_process_id.filter(|&rank_id| rank_id != id)?;
        let name = list_written_names(id)
            .find(|name| list_written_names(rank_id).all(|other| other != *name))?;
        let mut ancestors = std::iter::successors(Some(rank_id), |&id| read_parent_id(id));
        // A rank that has died has no ancestors.
        (!ancestors.any(|ancestor| ancestor == id) && read_parent_id(rank_id).is_some())
            .then_some(name)
    }

    /// Returns whether a process beside the rank can need `call` to finish a file. A call that starts
    /// another file is excluded, unless its process is writing one.
    pub fn is_call_of_running_command(&self, call: &Call) -> bool {
        self.rank_process_id != Some(call.process_id)
            && match &call.request.operation {
                Operation::Path(path_call) if is_change(path_call) => {
                    self.find_background_file(call.process_id).is_some()
                }
                operation => matches!(operation, Operation::Path(_) | Operation::ReportWrite(_)),
            }
    }

    /// Fails if [`Self::find_background_file`] finds any, and the cut has no image of its process.
    pub fn check_background_files(&mut self) -> Result<()> {
        if self.uses_images() {
            return Ok(());
        }
        let find_file = |id| Some((id, self.find_background_file(id)?));
        let mut files = Vec::from_iter(self.processes.iterate_ids().filter_map(find_file));
        self.command.needs_image = !files.is_empty();
        files.retain(|&(id, _)| !self.command.has_images || is_program_process(id as i32));
        match files.pop().map(|(_, name)| name) {
            None => Ok(()),
            Some(name) => Err(OutputError::Unprotected(format!(
                "a background process of rank {} is writing {name:?} at a checkpoint, so a restore \
                 would leave that file incomplete; wait for the process in the step that starts it",
                self.rank
            ))),
        }
    }

    /// Moves the stdout of `generation` up to `cut` to `chunks`, and advances `state`.
    pub fn seal_stdout(
        &mut self,
        cut: ClientCut,
        generation: Generation,
        state: &mut RankState,
        chunks: &mut Vec<StdoutChunk>,
    ) {
        let mark_count = self.marks.partition_point(|mark| mark.end_offset <= cut.end_offset);
        let last_mark =
            Mark { end_offset: cut.end_offset, generation: generation.0, label: cut.label };
        let keeps_lines_whole = !self.page.has_checkpoint_calls.load(Acquire);
        let mut start = 0;
        for mark in self.marks.drain(..mark_count).chain([last_mark]) {
            let end = mark.end_offset.saturating_sub(self.unsealed_offset) as usize;
            let end = end.clamp(start, self.unsealed_bytes.len());
            if mark.generation == generation.0 && mark.label != DISCARD_LABEL {
                state.step_label = state.step_label.max(mark.label);
                for bytes in self.unsealed_bytes[start..end].chunks(MAX_CHUNK_BYTES) {
                    let (offset, position) = (state.stdout_length, get_position(state.step_label));
                    chunks.push(StdoutChunk {
                        rank: self.rank,
                        offset,
                        position,
                        keeps_lines_whole,
                        bytes: bytes.into(),
                    });
                    state.stdout_length += bytes.len() as u64;
                }
            }
            start = end;
        }
        self.unsealed_bytes = self.unsealed_bytes[start..].to_vec();
        self.unsealed_offset += start as u64;
    }

    pub fn iterate_process_ids(&self) -> impl Iterator<Item = u32> {
        self.processes.iterate_ids()
    }

    pub fn add_process(&mut self, process_id: u32) {
        self.processes.add_process(process_id);
    }

    pub fn remove_process(&mut self, process_id: u32) {
        self.processes.remove_process(process_id);
    }

    /// Fails if a restore of the rank's current cut would give wrong output.
    pub fn check_cut(&mut self, workspace: &Workspace) -> Result<()> {
        let has_copied_files = workspace.has_copied_files();
        if self.unstaged_files.is_empty()
            && !has_copied_files
            && !self.page.uses_files.load(Acquire)
        {
            return Ok(());
        }
        let mut writable_paths = Vec::new();
        for id in self.processes.iterate_ids() {
            for descriptor in tolerate_exit(list_descriptors(id), id)? {
                if descriptor.is_writable {
                    writable_paths.push(descriptor.path);
                } else if has_copied_files {
                    workspace.check_reader(&descriptor.path, id, self.rank)?;
                }
            }
            if has_copied_files {
                workspace.check_mappings(id, self.rank)?;
            }
        }
        self.held_inputs.update_markers(workspace, self.rank, self.processes.iterate_ids())?;
        self.unstaged_files.check_cut(&writable_paths)
    }

    pub fn add_write_log(&mut self, process_id: u32, address: u64, is_restored: bool) {
        self.write_logs.add_location(process_id, address);
        // The program has not run since its files were reopened.
        if is_restored && self.rank_process_id == Some(process_id) {
            self.write_logs.start_interval(process_id);
            self.is_logging = true;
        }
    }

    /// Call it before a process of the rank gets a path in the staging directory.
    pub fn note_file_use(&mut self) {
        self.page.uses_files.store(true, Release);
        if let Some(process_id) = self.rank_process_id.filter(|_| !self.is_logging) {
            self.write_logs.start_interval(process_id);
            self.is_logging = true;
        }
    }

    /// Lists the paths and inode numbers of the files that the rank's processes map or only read.
    pub fn list_held_files(&self) -> Result<Vec<(PathBuf, u64)>> {
        let lists =
            self.processes.iterate_ids().map(list_held_files).collect::<Result<Vec<_>>>()?;
        Ok(lists.into_iter().flatten().map(|(path, inode, _)| (path, inode)).collect())
    }

    /// Lists the descriptors and mappings of `process_id` whose paths are, or were, those of working copies.
    fn list_held_copies(
        &mut self,
        workspace: &Workspace,
        process_id: u32,
    ) -> Result<Vec<HeldCopy>> {
        let lists = list_descriptors(process_id)
            .and_then(|descriptors| Ok((descriptors, list_file_mappings(process_id)?)));
        let (descriptors, mappings) = match lists {
            Ok(lists) => lists,
            Err(error) => {
                return tolerate_exit(Err(error), process_id)
                    .inspect(|_| self.processes.remove_process(process_id));
            }
        };
        let is_copy =
            |path: &PathBuf| workspace.parse_held_path(path.as_os_str().as_bytes()).is_some();
        let mut copies = Vec::new();
        for Descriptor { number, path, is_writable } in
            descriptors.into_iter().filter(|it| is_copy(&it.path))
        {
            let link = format!("/proc/{process_id}/fd/{number}");
            let inode = match statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO) {
                // The descriptor is closed, its process has ended, or the file server has freed the file.
                Err(Errno::NOENT | Errno::SRCH | Errno::ACCESS | Errno::STALE) => continue,
                result => result.map_err(io::Error::from).context("inspect", &path)?.stx_ino,
            };
            copies.push(HeldCopy { path, inode, is_writable, is_mapped: false });
        }
        // A private mapping reads the working copy, which must therefore not be evicted.
        for FileMapping { path, inode, is_shared } in
            mappings.into_iter().filter(|it| is_copy(&it.path))
        {
            copies.push(HeldCopy { path, inode, is_writable: is_shared, is_mapped: true });
        }
        Ok(copies)
    }

    /// Adds the working copies that the rank's processes hold open to `usages`. Returns the blocks
    /// that the rank has changed since the last call, if they are known.
    pub fn collect_usages(
        &mut self,
        workspace: &Workspace,
        usages: &mut Usages,
    ) -> Result<Option<ChangedBlocks>> {
        if !self.page.uses_files.load(Acquire) {
            return Ok(Some(ChangedBlocks::new()));
        }
        let mut holds_logged_file = false;
        for process_id in Vec::from_iter(self.processes.iterate_ids()) {
            for HeldCopy { path, inode, is_writable, is_mapped } in
                self.list_held_copies(workspace, process_id)?
            {
                let path = path.as_os_str().as_bytes();
                let Some(name) = workspace.find_held_name(path, inode)? else {
                    if is_writable {
                        workspace.check_nameless_writer(path, inode, self.rank)?;
                    }
                    continue;
                };
                let access = match is_mapped {
                    _ if !is_writable => Access::Read,
                    false if self.rank_process_id == Some(process_id) => Access::Logged,
                    _ => Access::Write,
                };
                holds_logged_file |= access == Access::Logged;
                let usage = Usage { access, is_open: true, is_mapped, ..Usage::default() };
                add_usage(usages, name, usage);
            }
        }
        let was_logging = std::mem::replace(&mut self.is_logging, holds_logged_file);
        Ok(match self.rank_process_id {
            Some(process_id) if was_logging => self.write_logs.take_changes(process_id),
            Some(process_id) if holds_logged_file => {
                self.write_logs.start_interval(process_id);
                None
            }
            // What it opened before it became a rank is among the workspace's unlogged writers.
            _ => Some(ChangedBlocks::new()),
        })
    }
}
