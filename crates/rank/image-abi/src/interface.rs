//! The calls from the upper half into the lower half.

use std::ffi::{CStr, CString, c_int};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use respare_rank_ipc::{MonotonicTime, MpiLaunch};

use crate::CpuSet;
use crate::context::Context;

/// Its address is the only argument of the lower half's program.
pub struct Handshake<'a> {
    /// The lower half resumes it once it has stored `lower_half`.
    pub context: Context,
    pub lower_half: Option<&'static &'static dyn LowerHalf>,
    /// The result of [`compute_process_digest`] when the process started.
    pub process_digest: u64,
    pub started_at: std::time::SystemTime,
    /// The children that the process had at its `exec`.
    pub inherited_child_ids: &'a [i32],
    /// The CPUs that the process had at its `exec`.
    pub initial_cpus: CpuSet,
    /// The value of `LD_PRELOAD` in the upper half.
    pub preload_list: &'a CStr,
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
    /// A restore calls this function of the upper half on the main thread, with all signals blocked.
    pub resume: unsafe fn(&'static &'static dyn LowerHalf) -> !,
}

/// A device and an inode number.
pub type FileId = [u64; 2];

/// The kernel's numbers of an open file at a cut, and after its restore.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct InodeChange {
    pub old: FileId,
    pub new: FileId,
}

/// The id that a process had in the first generation, and that of its successor.
#[derive(Clone, Copy, Debug)]
pub struct ProcessIdChange {
    pub old: i32,
    pub new: i32,
}

/// The numbers that a restore has changed.
#[derive(Debug, Default)]
pub struct IdChanges {
    pub inodes: Vec<InodeChange>,
    /// The first is the rank's own. Of several with one `old` id, the first applies.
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

    /// Returns the current values of the variables that differ between generations, as
    /// `NAME=VALUE`. Needs no thread pointer of the lower half.
    fn get_generation_variables(&self) -> &[CString];

    /// Returns [`Handshake::initial_cpus`]. Needs no thread pointer of the lower half.
    fn get_initial_cpus(&self) -> CpuSet;

    /// Returns the result of the restore. Needs no thread pointer of the lower half.
    fn get_id_changes(&self) -> &IdChanges;

    /// Returns whether the job resumes from an image. Needs no thread pointer of the lower half.
    fn is_resuming(&self) -> bool;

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

/// Returns a digest of a process's executable and arguments, by which a later generation
/// recognizes it among the processes of a wrapper script.
pub fn compute_process_digest<'a>(
    executable: &[u8],
    arguments: impl Iterator<Item = &'a CStr>,
) -> u64 {
    let mut hasher = DefaultHasher::new();
    executable.hash(&mut hasher);
    arguments.for_each(|argument| argument.hash(&mut hasher));
    hasher.finish()
}
