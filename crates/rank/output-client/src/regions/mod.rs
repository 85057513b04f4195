//! The output of a rank whose snapshot is its registered regions.
//!
//! Such a rank repeats its initialization after a restore, and nothing else in its process is
//! saved. So its stdout is flushed at every checkpoint call, and `audit` refuses a cut at which the
//! kernel holds other state for it.

mod append_file;
mod audit;
mod held_files;
mod restart_pointers;
mod rollback;
mod stdout_duplicates;

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, io};

use respare_types::{Epoch, Generation};

pub use self::append_file::AppendFile;
use self::audit::Audit;
pub use self::held_files::{encode_changed_names, number_initial_files};
pub use self::restart_pointers::{PointerState, WriterChange};
use self::stdout_duplicates::SuspendedDuplicates;
use crate::protocol::LAUNCH_DIRECTORY_VARIABLE;
use crate::symbols::{find_function, find_symbol};
use crate::{OutputClient, OutputMode, StdoutFlusher};

/// Another rank may wait for a message that this one sends after the cut. The barrier then has to
/// end, so that the coordinator can compare the ranks' message counts.
const INITIAL_BARRIER_TIMEOUT: Duration = Duration::from_secs(5);
/// Each timeout multiplies the next, so that ranks which are merely late save an epoch.
const BARRIER_TIMEOUT_FACTOR: u32 = 16;

/// A checkpoint call runs [`Self::enter_step`], and at a cut also [`Self::mark_cut`] and
/// [`Self::wait_for_files`].
pub struct RegionsOutput {
    client: OutputClient,
    flusher: StdoutFlusher,
    is_rust_api: bool,
    barrier_timeout: Option<Duration>,
    /// Lets MPI send what it has queued, while the rank waits for others.
    pub progress_hook: Option<fn()>,
    /// `None` before the first checkpoint call of a generation.
    audit: Option<Audit>,
    /// What [`encode_changed_names`] has returned at the cut that this generation resumes.
    pub restored_names: Vec<u8>,
    /// The program's stdout, while descriptor 1 leads to `/dev/null`.
    suspended_stdout: Option<OwnedFd>,
    /// The program's stderr, while descriptor 2 leads to the agent's pipe for stdout, or to `/dev/null`.
    suspended_stderr: Option<OwnedFd>,
    suspended_duplicates: Option<SuspendedDuplicates>,
}

impl RegionsOutput {
    /// Connects to the agent that started this process.
    pub fn connect(is_rust_api: bool) -> io::Result<Self> {
        let client = OutputClient::connect()?;
        if env::var_os(LAUNCH_DIRECTORY_VARIABLE).is_some()
            && find_symbol(c"respare_preload_marker").is_none()
        {
            client.report_unprotected(
                "is static or runs without respare's LD_PRELOAD, so its files cannot be staged; \
                 link it dynamically and keep that variable, or write files only through \
                 respare_get_output_path and pass --no-stage-relative-paths",
            )?;
        }
        client.announce_regions(is_rust_api)?;
        held_files::set_stdout_pipe(client.get_descriptor());
        held_files::set_append_flag_on_streams()?;
        // Ranks that roll back in place do not create again what they created up to here.
        if is_rust_api {
            client.note_resume_query();
        }
        Ok(Self {
            client,
            flusher: match is_rust_api {
                true => StdoutFlusher::find_streams(),
                false => StdoutFlusher::find_all_streams(),
            },
            is_rust_api,
            barrier_timeout: (!is_rust_api).then_some(INITIAL_BARRIER_TIMEOUT),
            progress_hook: None,
            audit: None,
            restored_names: Vec::new(),
            suspended_stdout: None,
            suspended_stderr: None,
            suspended_duplicates: None,
        })
    }

    /// Call it before the program learns whether it resumes. It then sees the resumed epoch's files.
    pub fn note_resume_query(&self) {
        self.client.note_resume_query();
    }

    /// Returns why this process cannot roll back in place. It completes "rank N ...".
    pub fn find_rollback_obstacle(&self) -> io::Result<Option<&'static str>> {
        rollback::find_rollback_obstacle(&self.client)
    }

    /// Rolls back in place. Output up to the next [`Self::enter_step`] is discarded.
    pub fn begin_generation(&mut self, generation: Generation) -> io::Result<()> {
        self.flusher.flush_stdout()?;
        self.audit = None;
        self.client.begin_generation(generation)
    }

    /// Attributes later stdout to `step`. It makes no system call if nothing was printed.
    #[inline]
    pub fn enter_step(&mut self, step: u64) -> io::Result<()> {
        self.flusher.flush_stdout()?;
        self.client.enter_step(step)?;
        if self.audit.is_none() { self.finish_initialization() } else { Ok(()) }
    }

    #[cold]
    fn finish_initialization(&mut self) -> io::Result<()> {
        self.audit = Some(Audit::record_initial_state(self.is_rust_api)?);
        held_files::adopt_redirected_streams(self.client.get_generation())?;
        if !self.client.is_reinitializing() {
            return Ok(());
        }
        held_files::reopen_in_generation(
            self.client.get_generation(),
            &std::mem::take(&mut self.restored_names),
        )?;
        self.client.report_reinitialization_finished()?;
        self.client.note_open_files()?;
        self.client.wait_for_round(None, self.progress_hook).map(drop)
    }

    /// No cut suspends the wrapper of a static program, or reports it to the agent.
    fn has_running_wrapper(&self) -> bool {
        // SAFETY: the call only reads the auxiliary vector.
        let is_static = unsafe { libc::getauxval(libc::AT_BASE) } == 0;
        self.client.has_running_wrapper() || is_static && !self.client.is_child_of_agent
    }

    /// Discards stdout and a redirected stderr until [`Self::finish_restart_files`]. What a program
    /// prints while it writes restart files depends on where the epochs fall.
    pub fn discard_stdout(&mut self) -> io::Result<()> {
        self.flusher.flush_stdout()?;
        // The pipe does not tell a wrapper's bytes from the writer's, so those must not enter it.
        let has_running_wrapper = self.has_running_wrapper();
        self.suspended_duplicates = has_running_wrapper
            .then(|| SuspendedDuplicates::suspend_descriptors(self.client.get_descriptor()))
            .transpose()?;
        let pipe_path = format!("/proc/self/fd/{}", self.client.get_descriptor().as_raw_fd());
        let read_target = |number| fs::read_link(format!("/proc/self/fd/{number}")).ok();
        let is_suspended = |number| {
            held_files::is_staged_descriptor(number)
                || has_running_wrapper && read_target(number) == fs::read_link(&pipe_path).ok()
        };
        if is_suspended(libc::STDOUT_FILENO) {
            self.suspended_stdout = Some(io::stdout().as_fd().try_clone_to_owned()?);
            rustix::stdio::dup2_stdout(File::options().write(true).open("/dev/null")?)?;
        }
        self.client.discard_stdout()?;
        if is_suspended(libc::STDERR_FILENO) {
            // The agent keeps the discarded bytes if the rank fails.
            let path = if has_running_wrapper { "/dev/null" } else { &pipe_path };
            self.suspended_stderr = Some(io::stderr().as_fd().try_clone_to_owned()?);
            rustix::stdio::dup2_stderr(File::options().write(true).open(path)?)?;
        }
        Ok(())
    }

    /// Ends [`Self::discard_stdout`], and undoes the updates of pointers to the restart files in `directory`.
    pub fn finish_restart_files(&mut self, directory: Option<&Path>) -> io::Result<()> {
        self.flusher.flush_stdout()?;
        self.suspended_stdout.take().map(rustix::stdio::dup2_stdout).transpose()?;
        self.suspended_stderr.take().map(rustix::stdio::dup2_stderr).transpose()?;
        self.suspended_duplicates
            .take()
            .map(SuspendedDuplicates::resume_descriptors)
            .transpose()?;
        if self.has_running_wrapper() {
            self.client.keep_stdout();
        }
        self.client.resume_stdout()?;
        while let Some(change) = self.client.take_writer_change()? {
            directory.map_or(Ok(()), |directory| change.undo_pointer_update(directory))?;
        }
        Ok(())
    }

    /// Ends the output of `epoch`, or ends the job if a restore of this cut could be wrong.
    pub fn mark_cut(&mut self, epoch: Epoch) -> io::Result<()> {
        self.flusher.flush_stdout()?;
        let audit = self.audit.as_ref().expect("a cut follows `enter_step`");
        if let Some(obstacle) = audit.find_obstacle(&self.client)? {
            return self.client.report_unprotected(&obstacle);
        }
        held_files::set_append_flag_on_streams()?;
        // SAFETY: the library that stages files defines the function with this signature.
        let check = unsafe { find_function::<extern "C" fn()>(c"respare_staging_check_libraries") };
        check.inspect(|check| check());
        self.client.mark_cut(epoch)
    }

    /// See [`OutputClient::wait_for_files`]. A rank of the C API always waits, since its next step can
    /// write to another rank's regions through an MPI window or shared memory.
    ///
    /// It returns `false` if the rank has left that barrier early, so that the epoch must not be saved.
    pub fn wait_for_files(&mut self) -> io::Result<bool> {
        let has_waited = self.client.wait_for_round(self.barrier_timeout, self.progress_hook)?;
        if !has_waited {
            self.barrier_timeout =
                self.barrier_timeout.map(|timeout| BARRIER_TIMEOUT_FACTOR * timeout);
        }
        Ok(has_waited)
    }

    /// See [`OutputClient::get_output_path`].
    pub fn get_output_path(
        &self,
        name: &str,
        mode: OutputMode,
        is_shared: bool,
    ) -> io::Result<PathBuf> {
        self.client.get_output_path(name, mode, is_shared)
    }
}
