//! Shows the published file to a rank that knows that it resumes, although the earlier part of a repeated
//! initialization has made a working copy from the initial state. Such a name has the marker `outdated`.

use respare_output_client::open_files::list_open_files;
use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::overwrite_file;
use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;

use super::View;
use crate::location::LocatedCall;
use crate::path_calls::is_write_open;
use crate::readers::tolerate_exit;
use crate::workspace::{Entry, Layer, Workspace};

const OUTDATED_SUFFIX: &str = "outdated";

/// Returns whether the content of the target after `call` is the same whatever it was before.
pub(super) fn discards_content(call: &PathCall, target_exists: bool) -> bool {
    match call {
        PathCall::Open { flags, .. } if *flags as i32 & libc::O_EXCL != 0 => !target_exists,
        PathCall::Open { flags, .. } => *flags as i32 & libc::O_TRUNC != 0,
        PathCall::Rename { .. } | PathCall::RemoveFile { .. } => true,
        _ => false,
    }
}

impl Workspace {
    /// Returns the published file if `call` must read that. Before a change, the working copy gets its
    /// content. A read leaves the copy to the ranks that still repeat the first initialization.
    pub fn bypass_outdated_copy(
        &self,
        call: &PathCall,
        LocatedCall { source, target }: &LocatedCall,
    ) -> Result<Option<Entry>> {
        let Some(name) = target.location.get_name() else { return Ok(None) };
        let is_staged = target.entry.as_ref().is_some_and(|entry| entry.layer == Layer::Staged);
        let is_read = match call {
            PathCall::Open { flags, .. } => !is_write_open(*flags as i32),
            call => matches!(call, PathCall::Inspect { .. }),
        };
        match self.initialization.view {
            View::Repeating(_) if discards_content(call, target.entry.is_some()) => {
                remove_file_if_present(&self.get_marker_path(name, OUTDATED_SUFFIX))?;
            }
            // A file that only the initialization writes is up to date once that is repeated.
            View::Repeating(_) if !is_staged => {
                if let Some(record) = &self.initialization.record
                    && record.may_have_step_change(name)?
                    && let Some(published) = self.find_published(name)?
                    && published.metadata.is_file()
                    && self.is_own_output(&published)?
                {
                    self.create_marker(&self.get_marker_path(name, OUTDATED_SUFFIX), "true")?;
                }
            }
            View::Resuming if is_read => {
                return Ok(self.find_outdated_copy(name)?.map(|[_, published]| published));
            }
            View::Resuming => {
                let source_name = source.as_ref().and_then(|source| source.location.get_name());
                source_name.into_iter().chain([name]).try_for_each(|it| self.update_copy(it))?;
            }
            _ => {}
        }
        Ok(None)
    }

    /// Updates the working copies that `process_id`, which has just learned that it resumes, holds open.
    pub fn update_open_copies(&self, process_id: u32) -> Result<()> {
        let Some(record) = &self.initialization.record else { return Ok(()) };
        let files = tolerate_exit(list_open_files(process_id), process_id)?;
        for name in files.iter().filter_map(|file| OutputName::from_path(&file.name)) {
            if !record.is_rewritten_once(&name, self.find_published(&name)?.as_ref())? {
                self.update_copy(&name)?;
            }
        }
        Ok(())
    }

    /// Returns the working copy and the published file.
    fn find_outdated_copy(&self, name: &OutputName) -> Result<Option<[Entry; 2]>> {
        if read_marker(&self.get_marker_path(name, OUTDATED_SUFFIX))?.is_none() {
            return Ok(None);
        }
        let entries = self.find_staged(name)?.zip(self.find_lower(name)?).map(<[Entry; 2]>::from);
        Ok(entries.filter(|entries| entries.iter().all(|entry| entry.metadata.is_file())))
    }

    fn update_copy(&self, name: &OutputName) -> Result<()> {
        if self.find_outdated_copy(name)?.is_none() {
            // The call makes its own working copy, from the published file.
            return remove_file_if_present(&self.get_marker_path(name, OUTDATED_SUFFIX));
        }
        self.run_locked(name, || {
            let Some([copy, published]) = self.find_outdated_copy(name)? else { return Ok(()) };
            overwrite_file(&published.path, &copy.path).context("copy", &published.path)?;
            remove_file_if_present(&self.get_marker_path(name, OUTDATED_SUFFIX))
        })
    }
}
