//! The calls from the upper half into the lower half.

use std::ffi::{CStr, CString, c_int};
use std::ops::Range;
use std::os::fd::RawFd;

use respare_rank_ipc::{MonotonicTime, MpiLaunch};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::vdso::MovedCode;
use crate::{CpuSet, ProcessIdChange};

/// Its address is the only argument of the lower half's program.
pub struct Handshake<'a> {
    /// The lower half resumes it once it has stored `lower_half`, or has saved a member.
    pub context: Context,
    pub lower_half: Option<&'static &'static dyn LowerHalf>,
    pub task: Task<'a>,
    pub started_at: std::time::SystemTime,
    /// The value of `LD_PRELOAD` in the upper half.
    pub preload_list: &'a CStr,
}

/// The absolute `path` of a call of `inotify_add_watch` on the descriptor `instance`, and its result.
#[derive(Clone)]
pub struct WatchedPath {
    pub instance: RawFd,
    pub watch_id: c_int,
    pub path: CString,
}

/// Why a process starts a lower half. Each `link` is a socket between a rank and one of its members.
#[derive(Clone, Copy)]
pub enum Task<'a> {
    HostRank {
        /// The children that the process had at its `exec`.
        inherited_child_ids: &'a [i32],
        /// Those of `RestoreRole::Rank`.
        links: &'a [RawFd],
    },
    SaveMember {
        link: RawFd,
        resume: ResumeFunction,
        watched_paths: &'a [WatchedPath],
        /// The mask of the thread that the cut has interrupted.
        blocked_signals: u64,
    },
    RestoreMember {
        link: RawFd,
        /// Ends the kernel's writes to the upper half. It needs no thread pointer.
        release_thread: &'a dyn Fn(),
    },
}

/// A restore calls this function of the upper half on the main thread, with all signals blocked.
pub type ResumeFunction = unsafe fn(&'static Restoration) -> !;

/// What an upper half learns of the process in which it has been restored.
pub struct Restoration {
    /// `None` in a member.
    pub lower_half: Option<&'static &'static dyn LowerHalf>,
    /// A member's socket to its rank.
    pub link: Option<RawFd>,
    /// The current values of the variables that differ between generations, as `NAME=VALUE`.
    pub generation_variables: Vec<CString>,
    /// The CPUs with which the agent had launched the saved tree, and this one.
    pub launch_cpus: [CpuSet; 2],
    pub id_changes: IdChanges,
    /// `None` if the process has the saved vDSO.
    pub moved_code: Option<MovedCode>,
    /// Like [`LowerHalf::fail_restore`].
    pub fail: fn(&str) -> !,
}

/// What the agent tells a rank that waits in a checkpoint call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instruction {
    Continue,
    PrepareCut,
}

/// A process in which no thread of the upper half runs.
#[derive(Clone, Copy)]
pub struct SuspendedProcess {
    pub step: u64,
    /// When the rank stopped computing.
    pub held_since: MonotonicTime,
    pub resume: ResumeFunction,
}

/// A device and an inode number.
pub type FileId = [u64; 2];

/// The kernel's numbers of an open file at a cut, and after its restore.
#[repr(C)]
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InodeChange {
    pub old: FileId,
    pub new: FileId,
}

/// The numbers that a restore has changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IdChanges {
    pub inodes: Vec<InodeChange>,
    /// Of several with one `old` id, the first applies.
    pub process_ids: Vec<ProcessIdChange>,
}

pub struct OutputPathRequest<'a> {
    pub name: &'a str,
    /// The discriminant of an `OutputMode`.
    pub mode: c_int,
    pub is_shared: bool,
}

/// Unless stated otherwise, a method needs a thread pointer of the lower half. A method that cannot
/// do its work ends the process.
pub trait LowerHalf: Sync {
    /// Returns the thread pointer for the thread that initializes MPI. Needs none itself.
    fn get_main_thread_pointer(&self) -> usize;

    /// Returns a thread pointer for another thread. Needs none itself. Calls must not overlap.
    fn create_thread_pointer(&self) -> usize;

    /// Returns the address of a symbol of the MPI library, or 0.
    fn find_symbol(&self, name: &CStr) -> usize;

    /// Tells the registration caches of MPI that the pages of `range` have been replaced.
    fn report_unmapping(&self, range: Range<usize>);

    /// Loads and initializes MPI, and returns the provided thread level.
    fn initialize_mpi(&self, request: &MpiLaunch) -> c_int;

    /// Replaces the upper half by the saved one, whose other threads must have exited. It runs on
    /// `IMAGE_STACK`.
    ///
    /// # Safety
    /// No thread uses the upper half any more.
    unsafe fn restore_image(&self) -> !;

    /// Reports that the image cannot continue on this host.
    fn fail_restore(&self, cause: &str) -> !;

    /// Tells the agent that the rank computes, although it has made no checkpoint call.
    fn announce_computing(&self);

    /// Attributes later stdout to `step`, which a checkpoint call or else a collective begins.
    fn enter_step(&self, step: u64, is_checkpoint_call: bool);

    /// Tells the agent that the rank has reached the limit of its control block.
    fn announce_arrival(&self, call: u64, step: u64, arrived_at: MonotonicTime);

    /// Waits briefly for the answer to [`Self::announce_arrival`].
    fn poll_instruction(&self) -> Option<Instruction>;

    /// Takes this rank's part in a cut, and returns when it may continue. It runs on `IMAGE_STACK`.
    fn save_image(&self, process: SuspendedProcess);

    /// Returns whether a restore needs the present version of the file at `path`, which the program reads through
    /// MPI-IO, and if so tells the agent. Returns `None` if the file cannot be examined.
    fn report_input(&self, path: &CStr) -> Option<bool>;

    /// Takes the part in other ranks' [`Self::save_image`] of a rank that does not call it.
    fn skip_image(&self);

    /// Answers a cut without an image. An `obstacle` completes "rank N ...". `is_transient` says
    /// that it usually passes.
    fn refuse_cut(&self, obstacle: &str, is_transient: bool);

    /// Returns a path or an error, whose bytes are valid until the next call.
    fn get_output_path(&self, request: &OutputPathRequest<'_>) -> Result<&[u8], (i32, &[u8])>;

    /// All ranks call it directly before the `MPI_Finalize` of the lower half.
    fn prepare_mpi_finalization(&self);

    /// Records that MPI may no longer be called.
    fn finish_mpi(&self);

    /// Tells the agent that the rank takes part in no more cuts.
    fn announce_finalization(&self);

    /// Runs the exit handlers of the lower half.
    fn run_exit_handlers(&self);
}
