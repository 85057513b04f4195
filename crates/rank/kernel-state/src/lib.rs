//! Saves and restores what the kernel holds for a rank, apart from its memory and threads.
//!
//! Each cut lists that state. Whatever is not known to be restorable is an [`Obstacle`]. The crate
//! runs in the lower half, while all threads of the upper half are suspended.

#![cfg(target_arch = "x86_64")]

mod children;
mod descriptors;
mod directory_identity;
mod error;
mod libc_hooks;
mod locations;
mod member_state;
mod mpi_inputs;
mod ownership;
mod pending_signals;
mod proc_file;
mod process;
mod process_identity;
mod process_ids;
mod process_list;
mod ranks;
mod timers;

use std::ffi::CStr;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

use respare_image_abi::IdChanges;
use respare_rank_ipc::ReferencedFile;
use serde::{Deserialize, Serialize};

pub use crate::children::{
    check_children, has_started_processes, reap_silent_child, set_inherited_children,
};
use crate::descriptors::OpenFiles;
pub use crate::descriptors::{
    MappingTarget, MemberFiles, PrivateMapping, SSSD_CACHE_DIRECTORY, SharedMapping,
    serve_mapping_reads,
};
use crate::error::Context;
pub use crate::error::{Error, Obstacle};
pub use crate::libc_hooks::invoke_and_record;
use crate::locations::Locations;
pub use crate::member_state::MemberState;
pub use crate::mpi_inputs::MpiInputs;
pub use crate::ownership::claim_number;
use crate::pending_signals::SignalSources;
use crate::proc_file::ProcFile;
use crate::process::{Confinement, ProcessAttributes};
pub use crate::process_identity::{add_host_name, read_identity};
use crate::process_ids::ProcessIds;
pub use crate::process_list::{
    HOLDER_NAME, ProcessStatus, find_tagged_processes, has_own_tag, has_signal_handler, is_tracer,
    list_child_ids,
};
use crate::ranks::RankGroup;
pub use crate::ranks::Ranks;

/// The kernel state of one cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KernelState {
    files: OpenFiles,
    attributes: ProcessAttributes,
    signal_sources: SignalSources,
    first_start_time: SystemTime,
    first_process_ids: ProcessIds,
}

impl KernelState {
    /// Makes the restore leave the unlocked files among `paths` as they are.
    pub fn keep_files(&mut self, paths: &[PathBuf]) {
        self.files.keep_files(paths);
    }

    /// Makes the restore open the first version of each script that the user has edited since the cut.
    pub fn redirect_edited_scripts(
        &mut self,
        find_first_version: impl Fn(&Path) -> Option<PathBuf>,
    ) {
        self.files.redirect_edited_scripts(find_first_version);
    }
}

/// The files that a rank depends on without a descriptor of its own.
pub struct FileUses<'a> {
    /// Its shared mappings of files that the job changes.
    pub mappings: &'a [SharedMapping],
    /// Its private mappings of data files that the job has written.
    pub private_mappings: &'a [PrivateMapping],
    /// The paths in temporary directories that it has created, written or removed.
    pub temporary_paths: &'a [PathBuf],
    pub member_files: &'a MemberFiles,
}

/// Makes the member with an index of [`MemberFiles::add_mappings`] map a restored file.
pub type MapInMember<'a> = dyn Fn(usize, &MappingTarget, BorrowedFd<'_>) -> io::Result<()> + 'a;

/// Knows which kernel state belongs to the lower half. A process has one.
pub struct ProcessAudit {
    locations: Locations,
    confinement: Confinement,
    lower_timer_ids: Mutex<Vec<i32>>,
    first_process_ids: ProcessIds,
}

/// Sets the flag `name` of this half's copy of the library that stages files.
fn set_staging_flag(name: &CStr, value: bool) {
    // SAFETY: the library defines its flags with this type, and stays loaded.
    let flag =
        unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()).cast::<AtomicBool>().as_ref() };
    flag.inspect(|flag| flag.store(value, Relaxed));
}

/// Makes `stat` show this half the kernel's inode numbers. Call it first.
pub fn show_kernel_file_ids() {
    set_staging_flag(c"respare_staging_shows_kernel_ids", true);
}

/// Sets whether the agent misses this half's calls in `/dev/shm` and `/run`, which are MPI's.
fn ignore_memory_files(is_ignored: bool) {
    set_staging_flag(c"respare_staging_ignores_memory_files", is_ignored);
}

/// Runs `change`, whose calls in `/dev/shm` and `/run` are the application's.
fn run_with_listed_memory_files<R>(change: impl FnOnce() -> R) -> R {
    ignore_memory_files(false);
    let result = change();
    ignore_memory_files(true);
    result
}

/// Takes the part in [`ProcessAudit::capture`] of a rank that saves no image.
pub fn skip_capture(ranks: Option<&dyn Ranks>) {
    OpenFiles::skip_capture(RankGroup(ranks));
}

impl ProcessAudit {
    /// Takes over the descriptors that the launcher has passed to MPI, and changes their variables.
    /// Every other open descriptor is the application's, and every one that this libc creates from
    /// now on is the lower half's. No other thread may use descriptors meanwhile. `start_time` is
    /// that of the process.
    pub fn start(start_time: SystemTime) -> Result<Self, Error> {
        let status = ProcFile::read("/proc/self/status").context("read /proc/self/status")?;
        ownership::start().context("reserve descriptor numbers for MPI")?;
        libc_hooks::install_hooks().context("replace functions of the second libc")?;
        ignore_memory_files(true);
        Ok(Self {
            locations: Locations::from_environment(start_time),
            confinement: Confinement::parse(&status),
            lower_timer_ids: Default::default(),
            first_process_ids: ProcessIds::read(),
        })
    }

    /// Makes a restore open the files in temporary directories by name. With regions, no image holds them.
    pub fn treat_local_files_as_inputs(&mut self) {
        self.locations.treat_local_files_as_inputs();
    }

    /// Runs `initialize`, and assigns the descriptors and timers that it creates to the lower half.
    /// No thread of the upper half may run. It can be called several times.
    pub fn run_mpi_initialization<R>(&self, initialize: impl FnOnce() -> R) -> Result<R, Error> {
        let earlier_ids = timers::list_timer_ids();
        let result = ownership::run_in_reserved_range(initialize);
        let new_ids = timers::list_timer_ids().into_iter().filter(|id| !earlier_ids.contains(id));
        self.lock_lower_timer_ids().extend(new_ids);
        result.context("reserve descriptor numbers for MPI")
    }

    /// Returns the names and the version that a restore would need if the application had `path` open for reading.
    /// The list is empty unless that is an input.
    pub fn describe_input(&self, path: &Path) -> Result<Vec<ReferencedFile>, Obstacle> {
        descriptors::describe_input(path, &self.locations)
    }

    /// All `ranks` call it or [`skip_capture`] at each cut. They are `None` unless MPI is initialized.
    pub fn capture(
        &self,
        files: &FileUses<'_>,
        ranks: Option<&dyn Ranks>,
    ) -> Result<KernelState, Obstacle> {
        // Once all ranks have captured their files, one can continue and send a signal.
        let signal_sources = SignalSources::capture(&self.lock_lower_timer_ids());
        let files = OpenFiles::capture(files, &self.locations, RankGroup(ranks));
        self.confinement.check_unchanged()?;
        let attributes = ProcessAttributes::capture(&self.locations)?;
        Ok(KernelState {
            files: files?,
            attributes,
            signal_sources: signal_sources?.check_new_fatal_signals()?,
            first_start_time: self.locations.first_start_time,
            first_process_ids: self.first_process_ids,
        })
    }

    /// Replaces the application's kernel state by `state`. Memory and staged files must have their
    /// saved content, and all signals must be blocked in the calling thread.
    pub fn restore(
        &mut self,
        state: &KernelState,
        ranks: Option<&dyn Ranks>,
        map_in_member: &MapInMember<'_>,
    ) -> Result<IdChanges, Error> {
        self.locations.first_start_time = state.first_start_time;
        self.first_process_ids = state.first_process_ids;
        let inodes = state.files.restore(&self.locations, RankGroup(ranks), map_in_member)?;
        let process_ids = self.first_process_ids.exchange_changes(RankGroup(ranks));
        state.attributes.restore()?;
        state.signal_sources.restore()?;
        Ok(IdChanges { inodes, process_ids })
    }

    fn lock_lower_timer_ids(&self) -> MutexGuard<'_, Vec<i32>> {
        self.lower_timer_ids.lock().expect("no thread panics with the lock")
    }
}
