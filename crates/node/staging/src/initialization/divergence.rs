//! Stops the job if a repeated initialization has not reached the result of the first one.
//!
//! The saved regions and the epoch's files belong to the first names. A name from `$$`, `mktemp` or the
//! clock would continue them with other values.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::PathCall;
use respare_publisher::directory::read_marker;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;

use super::View;
use super::record::{FLAG_VALUE, InitialRecord};
use crate::location::LocatedCall;
use crate::workspace::{Entry, Workspace};

/// Of the root, once the job has warned of a name with a process id.
const WARNING_SUFFIX: &str = ".name-warning";

/// `difference` completes "the repeated initialization ...".
pub fn report_divergence(difference: String) -> OutputError {
    OutputError::Unprotected(format!(
        "the repeated initialization {difference}, so the saved regions could continue with other \
         values; make every run of the initialization the same, or use --snapshot image"
    ))
}

/// `action` completes "the repeated wrapper script ...".
pub fn report_repeated_wrapper(action: String) -> OutputError {
    OutputError::Unprotected(format!(
        "the repeated wrapper script {action}, since regions do not save how far it had come beside its \
         program; make that change before or after the program, or use --snapshot image"
    ))
}

fn is_creating_call(call: &PathCall) -> bool {
    match call {
        PathCall::Open { flags, .. } => *flags as i32 & libc::O_CREAT != 0,
        PathCall::MakeDirectory { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::Rename { .. }
        | PathCall::Link { .. } => true,
        _ => false,
    }
}

/// A number of one or two digits is more often a rank or an index.
fn contains_process_id(name: &OutputName, process_id: u32) -> bool {
    let file_name = name.as_path().file_name().unwrap_or_default().as_bytes();
    let mut numbers = file_name.split(|byte| !byte.is_ascii_digit());
    process_id >= 100 && numbers.any(|digits| digits == process_id.to_string().as_bytes())
}

fn read_link_target(entry: Option<Entry>) -> Result<Option<PathBuf>> {
    entry.filter(|it| it.metadata.is_symlink()).map_or(Ok(None), |link| read_marker(&link.path))
}

impl Workspace {
    /// Records the name that `call` creates.
    pub(super) fn note_created_name(
        &mut self,
        call: &PathCall,
        LocatedCall { target, .. }: &LocatedCall,
    ) -> Result<()> {
        let Some(name) = target.location.get_name().filter(|_| is_creating_call(call)) else {
            return Ok(());
        };
        match (self.initialization.view, &self.initialization.record) {
            // The lookup gives the name a state in the record.
            (View::Recording(_), _) => {
                let is_new = self.find_lower(name)?.is_none();
                if is_new
                    && self.initialization.may_repeat_caller
                    && contains_process_id(name, self.journal_writer.process_id)
                {
                    self.initialization.lock_recording().process_names.insert(name.clone());
                }
            }
            (View::Repeating(_), Some(record))
                if target.entry.is_none() && record.read_state(name)?.is_none() =>
            {
                self.initialization.new_names.insert(name.clone());
            }
            _ => {}
        }
        Ok(())
    }

    /// Runs at the first seal. `names` contain the process id of their creator.
    pub(super) fn warn_of_process_names(
        &self,
        record: &InitialRecord,
        names: &BTreeSet<OutputName>,
    ) -> Result<()> {
        for name in names {
            if self.find_staged(name)?.is_some()
                && !self.is_mpi_scratch_file(name)
                && record.create_marker(&OutputName::default(), WARNING_SUFFIX, FLAG_VALUE)?
            {
                tracing::warn!(
                    "the initialization has created \"{name}\"; if that name has its process id, the first failure \
                     will end the job, so choose a constant name, or use --snapshot image"
                );
            }
        }
        Ok(())
    }

    fn is_temporary_path(&self, path: &Path) -> bool {
        let directories = self.unstaged_directories.list_saved_directories();
        directories.iter().any(|directory| path.starts_with(directory))
            && !path.starts_with(self.get_launch_directory())
            && !path.starts_with(&self.directory.root)
    }

    /// Returns whether `argument`, after a prefix such as `--input=`, is a path that lasts for one generation.
    pub(super) fn is_generation_path(&self, argument: &OsStr) -> bool {
        let value = argument.as_bytes().rsplit(|&byte| byte == b'=').next().unwrap_or_default();
        let path = Path::new(OsStr::from_bytes(value));
        path.starts_with("/proc") || self.is_temporary_path(path)
    }

    /// Runs before the reset. Names for which `is_monitor_file` holds may be new.
    pub(super) fn check_repeated_names(
        &self,
        is_monitor_file: impl Fn(&OutputName) -> bool,
    ) -> Result<()> {
        if self.initialization.record.is_none() {
            return Ok(());
        }
        for name in &self.initialization.new_names {
            if self.find_staged(name)?.is_some()
                && !self.is_mpi_scratch_file(name)
                && !is_monitor_file(name)
            {
                return Err(report_divergence(format!(
                    "has created \"{name}\", which the first one did not"
                )));
            }
        }
        // The reset gives a link its first target again, as after `ln -s "$(mktemp -d)" work`.
        for name in self.accesses.keys() {
            if let Some(target) = read_link_target(self.find_staged(name)?)?
                && let Some(first_target) = read_link_target(self.find_lower(name)?)?
                && target != first_target
                && self.is_temporary_path(&target)
            {
                return Err(report_divergence(format!(
                    "has linked \"{name}\" to {target:?} instead of {first_target:?}"
                )));
            }
        }
        Ok(())
    }
}
