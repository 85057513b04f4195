//! Shared creations outside respare, where only the first rank of a step may remove the older file.
//!
//! The length of `.respare-create/KEY` is 1 more than the last checkpoint call for which a rank has. Without MPI,
//! a rank can exit before another one starts, so the file itself records that call and its run.

use std::env;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use respare_coding::compute_checksum;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

use crate::shared_directory::SharedDirectory;

/// With these, PMIx, Open MPI and `srun` give all ranks of a run the same value, and the next run another one.
const RUN_VARIABLES: [&str; 3] =
    ["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports", "SLURM_STEP_ID"];
const CREATION_ATTRIBUTE: &str = "user.respare.creation";

/// Truncates `name`, unless a rank of this run has asked for it since checkpoint call number `call`, or the
/// launcher does not identify the run.
pub fn truncate_older_file(name: &Path, call: u64) -> io::Result<()> {
    let values = RUN_VARIABLES.map(env::var_os);
    // `mpiexec` starts only the ranks of other hosts in a step.
    let run = match &values {
        [None, None, None] => return Ok(()),
        [None, None, step] => format!("{:?}", (env::var_os("SLURM_JOB_ID"), step)),
        [namespace, key, _] => format!("{:?}", (namespace, key)),
    };
    let expected = [compute_checksum(run.as_bytes()), call].map(u64::to_be_bytes);
    let file = File::options().write(true).create(true).truncate(false).open(name)?;
    file.lock()?;
    let mut actual = [[0; 8]; 2];
    let has_attribute = fgetxattr(&file, CREATION_ATTRIBUTE, actual.as_flattened_mut()).is_ok();
    if has_attribute && actual[0] == expected[0] && actual[1] >= expected[1] {
        return Ok(());
    }
    fsetxattr(&file, CREATION_ATTRIBUTE, expected.as_flattened(), XattrFlags::empty())?;
    file.set_len(0)
}

/// Has one directory per working directory of the program.
#[derive(Default)]
pub(crate) struct SharedCreations(Vec<SharedDirectory>);

impl SharedCreations {
    /// Removes `name`, unless a rank has asked for it since checkpoint call number `call`.
    pub fn remove_older_file(&mut self, name: &Path, call: u64) -> io::Result<()> {
        let path = std::path::absolute(".respare-create")?;
        if self.0.iter().all(|directory| directory.path != path) {
            self.0.push(SharedDirectory::open(&path)?);
        }
        let key = compute_checksum(std::path::absolute(name)?.as_os_str().as_bytes());
        let marker = File::options().append(true).create(true).open(path.join(key.to_string()))?;
        marker.lock()?;
        if marker.metadata()?.len() > call {
            return Ok(());
        }
        // A link keeps its target, as it does under an agent.
        match fs::canonicalize(name) {
            Ok(target) if target.is_file() => fs::remove_file(target)?,
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        marker.set_len(call + 1)
    }

    pub fn close(self) -> io::Result<()> {
        self.0.into_iter().try_for_each(SharedDirectory::close)
    }
}
