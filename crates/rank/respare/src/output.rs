//! The paths of output files, under an agent and outside respare.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process;
use std::sync::{Mutex, PoisonError};

pub use respare_output_client::OutputMode;
use respare_output_client::name::check_output_name;

use crate::append_siblings::PrivateAppends;
use crate::protected::ProtectedRank;
use crate::shared_appends::{SharedAppends, append_and_remove};
use crate::shared_creations::{
    SharedCreations, has_early_request, is_unsupported, truncate_older_file,
};
use crate::{Error, Result};

const APPEND_ACTION: &str = "append to an output file";

/// The id of the process that closes an output at its exit, which a forked child must not.
static DEFERRED_OUTPUT: Mutex<Option<(u32, UnprotectedOutput)>> = Mutex::new(None);

extern "C" fn close_deferred_output() {
    let output = DEFERRED_OUTPUT.lock().unwrap_or_else(PoisonError::into_inner).take();
    if let Some((_, output)) = output.filter(|(process_id, _)| *process_id == process::id())
        && let Err(error) = output.close_directories()
    {
        eprintln!("respare: {error}");
    }
}

/// Gives each mode its meaning in the current directory.
#[derive(Default)]
pub(crate) struct UnprotectedOutput {
    /// The requests since the last checkpoint call: name, mode and path.
    requests: Vec<(PathBuf, OutputMode, PathBuf)>,
    private_appends: PrivateAppends,
    call_count: u64,
    shared_appends: Vec<SharedAppends>,
    /// The rank and the rank count in `MPI_COMM_WORLD`, if the program has one.
    pub mpi_membership: Option<(u32, u32)>,
    /// If so, `MPI_Finalize` keeps every other rank from exiting.
    pub is_mpi_active: bool,
    /// Whether no other process can share a name.
    pub is_single_rank: bool,
    shared_creations: SharedCreations,
}

impl UnprotectedOutput {
    /// Adds the bytes written for [`OutputMode::Append`] to their files.
    #[inline]
    pub fn finish_step(&mut self) -> Result<()> {
        self.call_count += 1;
        if self.requests.is_empty() && self.shared_appends.is_empty() {
            return Ok(());
        }
        let (rank, rank_count) = self.mpi_membership.unwrap_or((0, 1));
        let result =
            self.shared_appends.iter_mut().try_for_each(|it| it.finish_step(rank, rank_count));
        result
            .and_then(|()| self.finish_requests(|_| true))
            .and_then(|()| self.private_appends.finish_siblings(false))
            .map_err(Error::wrap_io(APPEND_ACTION))
    }

    /// Like [`Self::finish_step`], at the end of the program.
    pub fn finish(&mut self) -> Result<()> {
        self.finish_step()?;
        let result = self.shared_appends.iter().try_for_each(SharedAppends::finish_writing);
        let result = result.and_then(|()| self.private_appends.finish_siblings(true));
        result.map_err(Error::wrap_io(APPEND_ACTION))?;
        let output = std::mem::take(self);
        if !output.is_mpi_active {
            return output.close_directories();
        }
        // Another rank may have yet to ask for a shared name of the last step.
        *DEFERRED_OUTPUT.lock().unwrap_or_else(PoisonError::into_inner) =
            Some((process::id(), output));
        // SAFETY: glibc also runs the handler before it unloads this library.
        match unsafe { libc::atexit(close_deferred_output) } {
            0 => Ok(()),
            _ => Err(Error::wrap_io("register an exit handler")(ErrorKind::OutOfMemory)),
        }
    }

    fn close_directories(self) -> Result<()> {
        // `finish` has counted one more call.
        let (last_call, (_, rank_count)) =
            (self.call_count - 1, self.mpi_membership.unwrap_or((0, 1)));
        self.shared_creations.record_last_creations(last_call, rank_count);
        let result = self.shared_appends.into_iter().try_for_each(SharedAppends::close);
        result
            .and_then(|()| self.shared_creations.close())
            .map_err(Error::wrap_io("remove the directory of a shared output"))
    }

    fn finish_requests(&mut self, is_selected: impl Fn(&Path) -> bool) -> io::Result<()> {
        for (name, mode, path) in self.requests.extract_if(.., |(name, ..)| is_selected(name)) {
            if mode == OutputMode::Append {
                append_and_remove(&path, &name)?;
            }
        }
        Ok(())
    }

    /// Without an agent, a shared name that is created or updated is its own path.
    fn get_path(&mut self, name: &Path, mode: OutputMode, is_shared: bool) -> io::Result<PathBuf> {
        name.parent().map_or(Ok(()), fs::create_dir_all)?;
        let is_shared = is_shared && !self.is_single_rank;
        if is_shared && mode == OutputMode::Create {
            let (creations, call) = (&mut self.shared_creations, self.call_count);
            let result = match (self.is_mpi_active, self.mpi_membership) {
                (true, _) => Some(creations.remove_older_file(name, call)),
                (false, Some(_)) => Some(creations.truncate_after_finalization(name, call)),
                (false, None) => has_early_request(name, call)?.then_some(Ok(())),
            };
            match result.filter(|result| !result.as_ref().is_err_and(is_unsupported)) {
                Some(result) => result?,
                None => truncate_older_file(name, call)?,
            }
        } else if is_shared && mode == OutputMode::Append {
            let name = &*std::path::absolute(name)?;
            if self.shared_appends.iter().all(|appends| appends.name != name) {
                self.shared_appends.push(SharedAppends::open(name)?);
            }
            let appends = self.shared_appends.iter_mut().find(|appends| appends.name == name);
            return Ok(appends.expect("it has been opened").get_path(self.call_count));
        }
        let last_mode = self.requests.iter().rfind(|request| request.0 == name).map(|last| last.1);
        if is_shared || (mode == OutputMode::Create && last_mode == Some(mode)) {
            return Ok(name.into());
        }
        let path = if mode == OutputMode::Append {
            self.private_appends.create_path(name)?
        } else {
            self.finish_requests(|other| other == name)?;
            name.into()
        };
        if mode == OutputMode::Create
            && let Err(error) = fs::remove_file(name)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error);
        }
        self.requests.push((name.into(), mode, path.clone()));
        Ok(path)
    }
}

pub(crate) fn get_output_path(
    protected: Option<&ProtectedRank>,
    unprotected: &mut UnprotectedOutput,
    name: &str,
    mode: OutputMode,
    is_shared: bool,
) -> Result<PathBuf> {
    check_request(name, || match protected {
        Some(protected) => protected.output.get_output_path(name, mode, is_shared),
        None => unprotected.get_path(Path::new(name), mode, is_shared),
    })
}

/// Calls `get_path` if `name` is valid.
pub(crate) fn check_request(
    name: &str,
    get_path: impl FnOnce() -> io::Result<PathBuf>,
) -> Result<PathBuf> {
    check_output_name(name).map_err(Error::Usage)?;
    get_path().map_err(Error::wrap_io(&format!("get a path for output {name:?}")))
}
