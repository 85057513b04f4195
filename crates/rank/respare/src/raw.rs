//! The layer under the C API: named memory regions and restart files.
//!
//! A rank on this layer never sees a rollback; its agent kills and relaunches it.

use std::collections::BTreeMap;
use std::env;
use std::path::PathBuf;

pub use respare_rank_ipc::environment::{find_application_index, find_attribute_override};
use respare_rank_ipc::{AgentAddress, Greeting, environment};
pub use respare_rank_ipc::{dumpable_flag, finalization};
pub use respare_types::Rank;
pub use respare_types::ranks::MessageCount;

use crate::image_rank::ImageRank;
pub use crate::mpi_waits::{report_mpi_abort, report_mpi_call, report_mpich_statuses};
pub use crate::output::OutputMode;
use crate::output::UnprotectedOutput;
use crate::protected::ProtectedRank;
use crate::snapshot::RegionView;
pub use crate::termination::abort;
use crate::{Error, Result, output};

/// The connection of this process to its agent.
pub struct Session {
    /// `None` outside respare, and with images.
    protected: Option<ProtectedRank>,
    /// Such a rank never starts again, so to it every start is fresh and no restart file is due.
    image: Option<ImageRank>,
    unprotected_output: UnprotectedOutput,
    regions: RegisteredRegions,
    /// Whether the program calls `begin_checkpoint`; `None` before the first checkpoint call.
    uses_restart_files: Option<bool>,
    list_message_counts: fn() -> Vec<MessageCount>,
}

/// The exposed address and the size of each region.
#[derive(Default)]
struct RegisteredRegions(BTreeMap<String, (usize, usize)>);

impl RegisteredRegions {
    fn get_views(&self) -> Vec<RegionView<'_>> {
        let views = self.0.iter().map(|(name, &(address, size))| {
            let address = std::ptr::with_exposed_provenance_mut(address);
            // SAFETY: views exist only during the calls that `Session::protect` names.
            unsafe { RegionView::from_raw_parts(name, address, size) }
        });
        views.collect()
    }
}

/// Tells the image runtime, if there is one, that the program can make checkpoint calls.
pub fn announce_library() {
    respare_rank_ipc::ImageFunctions::find().inspect(|functions| (functions.record_library)());
}

/// Returns whether an agent has started this process without the image runtime.
pub fn is_launched_for_regions() -> bool {
    env::var_os(environment::SOCKET).is_some() && env::var_os(environment::SNAPSHOT).is_none()
}

/// Ends the job with exit status 2 and `cause`, which completes "rank N ...".
pub fn refuse_program(cause: &str) -> ! {
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::Unsupported {
        identity,
        cause,
    })
}

/// Ends the job if a wrapper script has replaced one of these values. MPI may have read it already.
fn check_reduction_order_variables() {
    for (name, expected) in environment::REDUCTION_ORDER_VARIABLES {
        if let Some(actual) = env::var_os(name).filter(|actual| actual != expected) {
            let cause = format!(
                "has {name}={}, with which a restore can change the last bits of a reduction; keep \
                 respare's value {expected}",
                actual.display()
            );
            refuse_program(&cause);
        }
    }
}

impl Session {
    /// Connects to the agent, once per process. Outside respare the program runs unprotected.
    pub fn initialize() -> Result<Self> {
        let image = ImageRank::join();
        let protected = if image.is_some() { None } else { ProtectedRank::join(false)? };
        protected.as_ref().inspect(|_| check_reduction_order_variables());
        let (unprotected_output, regions, uses_restart_files) = Default::default();
        let list_message_counts = Vec::new;
        Ok(Self {
            protected,
            image,
            unprotected_output,
            regions,
            uses_restart_files,
            list_message_counts,
        })
    }

    pub fn get_rank(&self) -> u32 {
        let rank = self.image.as_ref().map_or(0, |image| image.rank);
        self.protected.as_ref().map_or(rank, |protected| protected.link.rank.0)
    }

    pub fn get_rank_count(&self) -> u32 {
        let count = self.image.as_ref().map_or(1, |image| image.rank_count);
        self.protected.as_ref().map_or(count, |protected| protected.link.rank_count)
    }

    /// Returns whether the registered regions are this rank's snapshot.
    pub fn saves_regions(&self) -> bool {
        self.protected.is_some()
    }

    /// Sets a function that flushes the program's buffered output before a cut.
    pub fn set_flush_hook(&mut self, hook: fn()) {
        if let Some(protected) = &mut self.protected {
            protected.flush_hook = Some(hook);
        }
    }

    /// Sets the function that returns the messages sent and received so far, at a cut of regions.
    pub fn set_message_count_hook(&mut self, hook: fn() -> Vec<MessageCount>) {
        self.list_message_counts = hook;
    }

    /// Lets the agent of a rank with regions see [`report_mpi_call`] on the calling thread.
    pub fn observe_mpi_calls(&self) {
        if let Some(protected) = &self.protected {
            crate::mpi_waits::observe_thread(&protected.link.control);
        }
    }

    /// Sets, once, a function that runs periodically while a rank with regions waits for its agent.
    pub fn set_progress_hook(&mut self, hook: fn()) {
        if let Some(protected) = &mut self.protected {
            protected.output.progress_hook =
                Some(*protected.link.progress_hook.get_or_init(|| hook));
        }
    }

    /// Registers a region. The same `name` again replaces `address` and `size`.
    ///
    /// # Safety
    /// During every later `restore`, `checkpoint`, `begin_checkpoint` and `complete_checkpoint`,
    /// until `name` is replaced, the `size` bytes at `address` must be valid and not accessed by
    /// other threads.
    pub unsafe fn protect(&mut self, name: &str, address: *mut u8, size: usize) -> Result<()> {
        let is_too_large = size > isize::MAX as usize || address.addr().checked_add(size).is_none();
        if is_too_large || (address.is_null() && size > 0) {
            return Err(Error::Usage(format!(
                "region {name:?} cannot have {size} bytes at address {address:p}"
            )));
        }
        let region = (address.expose_provenance(), size);
        match self.regions.0.get_mut(name) {
            Some(registered) => *registered = region,
            None => drop(self.regions.0.insert(name.to_owned(), region)),
        }
        Ok(())
    }

    /// Returns the step of the epoch being resumed. It does not wait for the saved data.
    pub fn get_restored_step(&self) -> Option<u64> {
        self.protected.as_ref()?.get_restored_step()
    }

    /// Returns the size of region `name` in the epoch being resumed.
    pub fn get_saved_size(&mut self, name: &str) -> Result<Option<usize>> {
        self.protected.as_mut().map_or(Ok(None), |protected| protected.get_saved_size(name))
    }

    /// Fills the regions and returns the restored step, or `None` on a fresh start.
    pub fn restore(&mut self) -> Result<Option<u64>> {
        let Some(protected) = &mut self.protected else { return Ok(None) };
        let regions = self.regions.get_views();
        protected.prepare_restore(&regions);
        protected.restore(&regions)?;
        Ok(protected.get_restored_step())
    }

    /// Returns the directory with the restart files of the epoch being resumed. It is removed at
    /// the first checkpoint call.
    pub fn get_restart_read_directory(&mut self) -> Result<Option<PathBuf>> {
        self.protected.as_mut().map_or(Ok(None), ProtectedRank::get_restart_read_directory)
    }

    /// Marks the top of `step`, and saves the regions if an epoch is due.
    #[inline]
    pub fn checkpoint(&mut self, step: u64) -> Result<()> {
        self.enter_call(step, false).map(drop)
    }

    /// Replaces `checkpoint` in a program with restart files. If it returns `true`, which it does on
    /// all ranks or on none, write the files into `get_restart_write_directory`, close them and call
    /// `complete_checkpoint`.
    #[inline]
    pub fn begin_checkpoint(&mut self, step: u64) -> Result<bool> {
        self.enter_call(step, true)
    }

    #[inline]
    fn enter_call(&mut self, step: u64, uses_restart_files: bool) -> Result<bool> {
        if *self.uses_restart_files.get_or_insert(uses_restart_files) != uses_restart_files {
            let message = "checkpoint and begin_checkpoint are both called, so an epoch could \
                           lack the restart files; call only begin_checkpoint";
            return Err(Error::Usage(message.into()));
        }
        self.check_checkpoint_completed()?;
        if let Some(image) = &self.image {
            return image.checkpoint(step).map(|()| false).map_err(Error::wrap_io("flush stdout"));
        }
        let Some(protected) = &mut self.protected else {
            return self.unprotected_output.finish_step().map(|()| false);
        };
        if protected.try_pass_call(step)? {
            return Ok(false);
        }
        let message_counts = (self.list_message_counts)();
        protected.stop_at_limit(step, self.regions.get_views(), uses_restart_files, message_counts)
    }

    #[inline]
    fn check_checkpoint_completed(&self) -> Result<()> {
        match self.protected.as_ref().and_then(ProtectedRank::get_restart_write_directory) {
            Some(_) => Err(Error::Usage(
                "begin_checkpoint returned true, but complete_checkpoint was not called".into(),
            )),
            None => Ok(()),
        }
    }

    /// Returns the empty RAM directory for this rank's restart files.
    pub fn get_restart_write_directory(&mut self) -> Result<PathBuf> {
        let directory =
            self.protected.as_ref().and_then(ProtectedRank::get_restart_write_directory);
        directory.cloned().ok_or_else(|| {
            let message = "no checkpoint is due; write restart files only after begin_checkpoint \
                           has returned true";
            Error::Usage(message.into())
        })
    }

    /// Saves the restart files and the regions; with `is_valid` false, aborts the epoch.
    pub fn complete_checkpoint(&mut self, is_valid: bool) -> Result<()> {
        self.get_restart_write_directory()?;
        let protected = self.protected.as_mut().expect("a checkpoint is due only under an agent");
        protected.complete_checkpoint(is_valid, self.regions.get_views())
    }

    /// Returns whether the program should write its own restart and stop. All ranks see it change
    /// in the same checkpoint call.
    pub fn is_stop_requested(&self) -> bool {
        self.protected.as_ref().is_some_and(ProtectedRank::is_stop_requested)
            || self.image.as_ref().is_some_and(|image| (image.functions.is_stop_requested)())
    }

    /// Returns whether the process runs outside respare.
    pub fn is_unprotected(&self) -> bool {
        self.protected.is_none() && self.image.is_none()
    }

    /// Tells an unprotected process how many ranks can share an output file: its rank and the rank
    /// count, or `None` unless MPI is active.
    pub fn set_mpi_membership(&mut self, membership: Option<(u32, u32)>) {
        let output = &mut self.unprotected_output;
        output.is_mpi_active = membership.is_some();
        output.mpi_membership = membership.or(output.mpi_membership);
    }

    /// Returns the path to write output file `name` to, valid until the next checkpoint call.
    pub fn get_output_path(
        &mut self,
        name: &str,
        mode: OutputMode,
        is_shared: bool,
    ) -> Result<PathBuf> {
        if let Some(image) = &self.image {
            return output::check_request(name, || image.get_output_path(name, mode, is_shared));
        }
        output::get_output_path(
            self.protected.as_ref(),
            &mut self.unprotected_output,
            name,
            mode,
            is_shared,
        )
    }

    /// Declares that the program has finished. It must then exit with status 0.
    pub fn finalize(mut self) -> Result<()> {
        self.check_checkpoint_completed()?;
        self.unprotected_output.finish()?;
        self.image.inspect(|image| (image.functions.finalize)());
        self.protected.as_mut().map_or(Ok(()), ProtectedRank::announce_finalization)
    }
}
