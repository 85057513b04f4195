//! The paths of output files, under an agent and outside respare.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process;

pub use respare_output_client::OutputMode;
use respare_output_client::name::check_output_name;

use crate::protected::ProtectedRank;
use crate::shared_appends::{SharedAppends, append_and_remove};
use crate::{Error, Result};

const APPEND_ACTION: &str = "append to an output file";

/// Gives each mode its meaning in the current directory.
#[derive(Default)]
pub(crate) struct UnprotectedOutput {
    /// The requests since the last checkpoint call: name, mode and path.
    requests: Vec<(PathBuf, OutputMode, PathBuf)>,
    append_count: u64,
    call_count: u64,
    shared_appends: Vec<SharedAppends>,
    /// The rank and the rank count in `MPI_COMM_WORLD`, if the program has one.
    pub mpi_membership: Option<(u32, u32)>,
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
        result.and_then(|()| self.finish_requests(|_| true)).map_err(Error::wrap_io(APPEND_ACTION))
    }

    /// Like [`Self::finish_step`], at the end of the program.
    pub fn finish(&mut self) -> Result<()> {
        self.finish_step()?;
        let result = self.shared_appends.drain(..).try_for_each(SharedAppends::close);
        result.map_err(Error::wrap_io(APPEND_ACTION))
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
        if is_shared && mode == OutputMode::Append {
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
            self.append_count += 1;
            name.with_file_name(format!(".respare-{}-{}", process::id(), self.append_count))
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
