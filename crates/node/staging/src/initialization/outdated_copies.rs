//! Shows the published file to a rank that knows that it resumes, although the earlier part of a repeated
//! initialization has made a working copy from the initial state. Such a name has the marker `outdated`.

use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::overwrite_file;
use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;

use super::View;
use crate::location::LocatedCall;
use crate::path_calls::is_write_open;
use crate::workspace::{Entry, Layer, Workspace};

const OUTDATED_SUFFIX: &str = "outdated";

/// Returns whether the content of the target after `call` is the same whatever it was before.
fn discards_content(call: &PathCall) -> bool {
    match call {
        PathCall::Open { flags, .. } => *flags as i32 & (libc::O_TRUNC | libc::O_EXCL) != 0,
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
            View::Repeating(_) if !is_staged && !discards_content(call) => {
                if let Some(published) = self.find_published(name)?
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
