//! Stops the job if a repeated initialization has not reached the result of the first one.
//!
//! The saved regions and the epoch's files belong to the first names. A name from `$$`, `mktemp` or the
//! clock would continue them with other values.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::PathCall;
use respare_publisher::directory::read_marker;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;

use super::View;
use crate::location::LocatedCall;
use crate::workspace::{Entry, Workspace};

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
            (View::Recording(_), _) => drop(self.find_lower(name)?),
            (View::Repeating(_), Some(record))
                if target.entry.is_none() && record.read_state(name)?.is_none() =>
            {
                self.initialization.new_names.insert(name.clone());
            }
            _ => {}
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
