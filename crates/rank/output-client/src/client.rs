//! Labels a rank's stdout, and tells the agent where its output for an epoch ends.
//!
//! Nothing here flushes or inspects the program's buffers, so it can run on a second libc.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, IsTerminal};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, Instant};
use std::{process, thread};

use respare_types::{Epoch, Generation};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::Errno;

use crate::agent::{Agent, receive_reply};
use crate::open_files::{is_working_copy, list_writable_paths};
use crate::page::{DISCARD_LABEL, INITIALIZATION_LABEL, Mark, SharedPage, get_step_label};
use crate::protocol::{Operation, OutputMode, Reply, TEMPORARY_LIST_BYTES};
use crate::regions::WriterChange;
use crate::write_detector::WriteDetector;

/// This many paths of any length fit into a request.
const PATHS_PER_REQUEST: usize = 32;

/// A [`WriteDetector`] delays the exit of its process by tens of milliseconds, so a rank creates
/// one only after this many checkpoint calls. Until then each call makes one system call.
const DETECTOR_START_CALL: u64 = 1024;

const PROGRESS_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// The connection of one rank process to its agent's output service.
///
/// A checkpoint call runs [`Self::enter_step`], and at a cut also [`Self::mark_cut`] and
/// [`Self::wait_for_files`].
pub struct OutputClient {
    agent: Agent,
    page: SharedPage,
    /// The read end of the stdout pipe; only the agent reads from it.
    pipe: File,
    detector: Option<WriteDetector>,
    marked_offset: u64,
    /// The label of the largest step so far.
    step_label: u64,
    call_count: u64,
    /// Whether the rank holds open files that must not change until the agent has sealed them.
    must_wait: bool,
    pub(crate) is_child_of_agent: bool,
}

impl OutputClient {
    /// Connects to the agent that started this process.
    pub fn connect() -> io::Result<Self> {
        let agent = Agent::from_environment()?;
        let socket = agent.send(Operation::Attach)?;
        let (_, descriptors) = receive_reply(&socket)?;
        let agent_id = rustix::net::sockopt::socket_peercred(&socket).ok().map(|it| it.pid);
        let [page, pipe] = <[OwnedFd; 2]>::try_from(descriptors)
            .map_err(|_| io::Error::other("the agent's output service sent no descriptors"))?;
        Ok(Self {
            agent,
            page: SharedPage::map(&page.into())?,
            pipe: pipe.into(),
            detector: None,
            marked_offset: 0,
            step_label: INITIALIZATION_LABEL,
            call_count: 0,
            must_wait: false,
            is_child_of_agent: agent_id == rustix::process::getppid(),
        })
    }

    /// Attributes later stdout to `step`. It makes no system call if nothing was printed.
    #[inline]
    pub fn enter_step(&mut self, step: u64) -> io::Result<()> {
        self.page.has_checkpoint_calls.store(true, Release);
        self.enter_collective(step)
    }

    /// The same for a step that the program has not chosen, which can begin within a line.
    #[inline]
    pub fn enter_collective(&mut self, step: u64) -> io::Result<()> {
        self.step_label = self.step_label.max(get_step_label(step));
        self.resume_stdout()?;
        self.call_count += 1;
        Ok(())
    }

    /// Returns whether this process resumes an epoch, and its output is still discarded.
    pub fn is_reinitializing(&self) -> bool {
        self.page.is_reinitializing.load(Acquire)
    }

    /// In a process that resumes an epoch, discards the stdout so far, and waits until every rank
    /// has made this call and their changes to files are undone. Files then have the content of
    /// that epoch. It calls `make_progress` during the wait. On a fresh start it does nothing.
    pub fn finish_reinitialization(&mut self, make_progress: Option<impl Fn()>) -> io::Result<()> {
        if !self.is_reinitializing() {
            return Ok(());
        }
        self.resume_stdout()?;
        self.report_reinitialization_finished()?;
        self.must_wait = true;
        self.wait_for_round(None, make_progress).map(drop)
    }

    /// Ends the output of `epoch`. Call it before the agent learns that the rank is at the cut.
    pub fn mark_cut(&mut self, epoch: Epoch) -> io::Result<()> {
        self.mark_stdout()?;
        self.note_open_files()?;
        self.page.cut_offset.store(self.marked_offset, Release);
        self.page.cut_label.store(self.step_label, Release);
        self.page.cut_epoch.store(epoch.0, Release);
        Ok(())
    }

    /// After a cut, waits until the files that the rank holds open are sealed, if it holds any.
    pub fn wait_for_files(&mut self) -> io::Result<()> {
        self.wait_for_round(None, None::<fn()>).map(drop)
    }

    /// Like [`Self::wait_for_files`], and calls `make_progress` meanwhile. A rank without open files
    /// waits for at most `barrier_timeout`, if that is given, until all ranks have taken their snapshots
    /// or the epoch is aborted. Returns `false` after that timeout.
    pub(crate) fn wait_for_round(
        &mut self,
        barrier_timeout: Option<Duration>,
        make_progress: Option<impl Fn()>,
    ) -> io::Result<bool> {
        let timeout = match (std::mem::take(&mut self.must_wait), barrier_timeout) {
            (true, _) => Duration::MAX,
            (false, Some(timeout)) => timeout,
            (false, None) => return Ok(true),
        };
        let socket = self.agent.send(Operation::WaitForFiles)?;
        if make_progress.is_some_and(|hook| !make_progress_until_readable(&socket, timeout, hook)) {
            return Ok(false);
        }
        receive_reply(&socket).map(|_| true)
    }

    /// Ends the job with exit status 2 and `cause`, which completes "rank N ...". Returns that error.
    pub fn report_unprotected(&self, cause: &str) -> io::Result<()> {
        self.agent.report_unprotected(cause)
    }

    /// Tells the agent that the rank's images save its temporary files, which it then need not refuse.
    pub fn announce_images(&self) -> io::Result<()> {
        self.agent.call(Operation::ListTemporaryPaths { previous_path: Vec::new() }).map(drop)
    }

    pub(crate) fn announce_regions(&self, can_roll_back_in_place: bool) -> io::Result<()> {
        if is_stdout_filtered(&self.pipe)? {
            self.agent.report_unprotected(
                "writes its stdout through another process, so lines would be lost or repeated \
                 after a restore; remove the pipe from the script that starts it, or redirect to \
                 a file with \">\"",
            )?;
        }
        self.agent.call(Operation::AnnounceRegions { can_roll_back_in_place }).map(drop)
    }

    /// Returns whether the lost steps have left an entry in a temporary directory.
    pub(crate) fn has_lost_creation(&self) -> io::Result<bool> {
        Ok(matches!(self.agent.call(Operation::FindLostCreation)?, Reply::Path(_)))
    }

    /// Lists the paths that the rank has changed in temporary directories, in ascending order.
    pub fn list_temporary_paths(&self) -> io::Result<Vec<PathBuf>> {
        self.request_path_list(|paths| Operation::ListTemporaryPaths {
            previous_path: paths.last().cloned().unwrap_or_default().into_os_string().into_vec(),
        })
    }

    /// Call it after each cut of an image, before the rank continues.
    pub fn finish_cut(&self) -> io::Result<()> {
        match self.page.uses_temporary_files.load(Acquire) {
            true => self.agent.call(Operation::FinishCut).map(drop),
            false => Ok(()),
        }
    }

    /// Lists the files in caches that need no restore.
    pub fn list_kept_paths(&self) -> io::Result<Vec<PathBuf>> {
        self.request_path_list(|paths| Operation::ListKeptPaths { start_index: paths.len() })
    }

    /// `create_request` gets the paths so far.
    fn request_path_list(
        &self,
        create_request: impl Fn(&[PathBuf]) -> Operation,
    ) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::<PathBuf>::new();
        let mut has_more = self.page.uses_temporary_files.load(Acquire);
        while has_more {
            let bytes = self.request_path(create_request(&paths))?;
            has_more = bytes.len() >= TEMPORARY_LIST_BYTES;
            let names = bytes.split(|&byte| byte == 0).filter(|name| !name.is_empty());
            paths.extend(names.map(|name| OsString::from_vec(name.into()).into()));
        }
        Ok(paths)
    }

    fn request_path(&self, operation: Operation) -> io::Result<Vec<u8>> {
        match self.agent.call(operation)? {
            Reply::Path(path) => Ok(path),
            reply => Err(io::Error::other(format!("expected a path from the agent: {reply:?}"))),
        }
    }

    /// Returns the one descriptor that the client keeps open.
    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.pipe.as_fd()
    }

    /// Returns the addresses of the client's mappings. They bypass libc's `mmap`, and a later
    /// [`Self::enter_step`] or [`Self::mark_cut`] can add one.
    pub fn list_mappings(&self) -> impl Iterator<Item = Range<usize>> {
        let ring = self.detector.as_ref().map(WriteDetector::get_address_range);
        [self.page.get_address_range()].into_iter().chain(ring)
    }

    /// Returns the path to write output file `name` to, valid until the next checkpoint call.
    pub fn get_output_path(
        &self,
        name: &str,
        mode: OutputMode,
        is_shared: bool,
    ) -> io::Result<PathBuf> {
        let (name, call) = (name.to_owned(), self.call_count);
        let path = self.request_path(Operation::GetOutputPath { name, mode, is_shared, call })?;
        Ok(OsString::from_vec(path).into())
    }

    pub(crate) fn get_generation(&self) -> Generation {
        Generation(self.page.generation.load(Acquire))
    }

    pub(crate) fn note_resume_query(&self) {
        if !self.page.has_queried_resume.swap(true, Release)
            && self.is_reinitializing()
            && self.uses_files()
        {
            // The agent ends the job if the update fails.
            let _ = self.agent.call(Operation::UpdateOpenFiles);
        }
    }

    /// Returns whether the agent has given the rank a path to write to.
    pub(crate) fn uses_files(&self) -> bool {
        self.page.uses_files.load(Acquire)
    }

    /// Rolls back in place. Output up to the next [`Self::enter_step`] is discarded.
    pub(crate) fn begin_generation(&mut self, generation: Generation) -> io::Result<()> {
        self.discard_stdout()?;
        self.page.cut_epoch.store(0, Release);
        self.page.is_reinitializing.store(true, Release);
        self.page.generation.store(generation.0, Release);
        self.step_label = INITIALIZATION_LABEL;
        self.call_count = 0;
        self.must_wait = false;
        Ok(())
    }

    pub(crate) fn report_reinitialization_finished(&self) -> io::Result<()> {
        self.page.is_reinitializing.store(false, Release);
        self.agent.send(Operation::FinishInitialization).map(drop)
    }

    /// Makes [`Self::wait_for_files`] wait if the rank can change a staged file without the agent.
    pub(crate) fn note_open_files(&mut self) -> io::Result<()> {
        self.must_wait = self.uses_files()
            && list_writable_paths(process::id())?.iter().any(|path| is_working_copy(path));
        Ok(())
    }

    /// Returns the first of the absolute `paths` that is not in an unprotected directory.
    pub(crate) fn find_protected_path(&self, paths: Vec<Vec<u8>>) -> io::Result<Option<PathBuf>> {
        for paths in paths.chunks(PATHS_PER_REQUEST).map(Vec::from) {
            if let Reply::Path(path) = self.agent.call(Operation::FindProtectedPath { paths })? {
                return Ok(Some(OsString::from_vec(path).into()));
            }
        }
        Ok(None)
    }

    pub(crate) fn take_writer_change(&self) -> io::Result<Option<WriterChange>> {
        match self.uses_files().then(|| self.agent.call(Operation::TakeWriterChange)).transpose()? {
            Some(Reply::Path(bytes)) => {
                postcard::from_bytes(&bytes).map(Some).map_err(io::Error::other)
            }
            _ => Ok(None),
        }
    }

    pub(crate) fn discard_stdout(&mut self) -> io::Result<()> {
        self.mark_stdout()?;
        self.page.label.store(DISCARD_LABEL, Release);
        Ok(())
    }

    pub(crate) fn has_running_wrapper(&self) -> bool {
        self.page.has_running_wrapper.load(Acquire)
    }

    /// Attributes the bytes since [`Self::discard_stdout`] to the current step after all.
    pub(crate) fn keep_stdout(&self) {
        self.page.label.store(self.step_label, Release);
    }

    #[inline]
    pub(crate) fn resume_stdout(&mut self) -> io::Result<()> {
        self.mark_stdout()?;
        self.page.label.store(self.step_label, Release);
        Ok(())
    }

    #[inline]
    fn mark_stdout(&mut self) -> io::Result<()> {
        if self.detector.as_ref().is_some_and(WriteDetector::is_unwritten) {
            return Ok(());
        }
        self.measure_and_mark_stdout()
    }

    fn measure_and_mark_stdout(&mut self) -> io::Result<()> {
        if self.call_count == DETECTOR_START_CALL && self.detector.is_none() {
            self.detector = WriteDetector::create();
        }
        // Arming precedes the measurement, so that no write falls between them.
        if let Some(detector) = &mut self.detector {
            detector.arm(&self.pipe);
        }
        let mut attempt_count = 0;
        let end_offset = loop {
            match self.page.count_written_bytes(&self.pipe)? {
                Some(end_offset) => break end_offset,
                None if attempt_count < 64 => attempt_count += 1,
                None => thread::sleep(Duration::from_micros(100)),
            }
        };
        if end_offset > self.marked_offset {
            let generation = self.page.generation.load(Acquire);
            let mark = Mark { end_offset, generation, label: self.page.label.load(Acquire) };
            while !self.page.push_mark(mark) {
                self.agent.call(Operation::DrainMarks)?;
            }
            self.marked_offset = end_offset;
        }
        Ok(())
    }
}

/// Calls `make_progress` periodically until `socket` has a message or has failed. Returns `false`
/// after `timeout`.
pub fn make_progress_until_readable(
    socket: impl AsFd,
    timeout: Duration,
    make_progress: impl Fn(),
) -> bool {
    let started_at = Instant::now();
    while let Ok(0) | Err(Errno::INTR) =
        poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&PROGRESS_INTERVAL))
    {
        if started_at.elapsed() > timeout {
            return false;
        }
        make_progress();
    }
    true
}

/// Returns whether stdout is a terminal, a socket or a pipe other than `agent_pipe`, as in
/// `./model | tee log`.
fn is_stdout_filtered(agent_pipe: &File) -> io::Result<bool> {
    let agent_inode = fstat(agent_pipe)?.st_ino;
    Ok(fstat(io::stdout()).is_ok_and(|status| {
        let file_type = FileType::from_raw_mode(status.st_mode);
        matches!(file_type, FileType::Fifo | FileType::Socket) && status.st_ino != agent_inode
    }) || io::stdout().is_terminal())
}
