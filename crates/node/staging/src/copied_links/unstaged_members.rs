//! Finds the unstaged members of a group again after a restore, which can give them new inodes.
//!
//! ```text
//! copied-links/paths/KEY/GENERATION-EPOCH   the group that the path with KEY has joined after the seal of EPOCH,
//!                                           or `none` if it has left one
//! ```

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;
use respare_publisher::directory::{list_directory, read_marker, remove_file_if_present};
use respare_publisher::error::Result;
use respare_types::{Epoch, Generation};

use super::NamedFile;
use crate::workspace::Workspace;

const PATHS_DIRECTORY: &str = "paths";
const NO_GROUP: &str = "none";

/// Lists the markers in `directory`, the oldest first.
fn list_events(directory: &Path) -> Result<Vec<(Generation, Epoch, PathBuf)>> {
    let parse_event = |path: PathBuf| {
        let (generation, epoch) = path.file_name()?.to_str()?.split_once('-')?;
        Some((Generation(generation.parse().ok()?), Epoch(epoch.parse().ok()?), path))
    };
    let mut events = Vec::from_iter(list_directory(directory)?.into_iter().filter_map(parse_event));
    events.sort_unstable();
    Ok(events)
}

impl Workspace {
    fn get_events_path(&self, path: &Path) -> PathBuf {
        let key = format!("{:016x}", compute_checksum(path.as_os_str().as_bytes()));
        self.get_copied_links_path().join(PATHS_DIRECTORY).join(key)
    }

    /// Records that the unstaged `path` belongs to `group` from now on.
    pub(super) fn record_membership(&self, path: &Path, group: Option<&Path>) -> Result<()> {
        let Some(imports) = &self.imports else { return Ok(()) };
        let name = format!("{}-{}", imports.generation.0, imports.last_sealed_epoch.0);
        let value = group.and_then(Path::file_name).unwrap_or(NO_GROUP.as_ref());
        self.swap_marker(&self.get_events_path(path).join(name), value.as_ref())
    }

    /// Call it before the ranks of `generation` resume `epoch`.
    pub fn undo_earlier_memberships(&self, generation: Generation, epoch: Epoch) -> Result<()> {
        for directory in list_directory(&self.get_copied_links_path().join(PATHS_DIRECTORY))? {
            for (event_generation, event_epoch, marker) in list_events(&directory)? {
                if event_generation < generation && event_epoch >= epoch {
                    remove_file_if_present(&marker)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the group of `path`, and the generation that has recorded it.
    fn find_membership(&self, path: &Path) -> Result<Option<(PathBuf, Generation)>> {
        let Some((generation, _, marker)) = list_events(&self.get_events_path(path))?.pop() else {
            return Ok(None);
        };
        let name = read_marker(&marker)?.filter(|name| name != Path::new(NO_GROUP));
        Ok(name.map(|name| (self.get_copied_links_path().join(name), generation)))
    }

    /// Runs before an image renames `source`, which has the content of the cut, to `path`.
    pub(super) fn follow_restored_file(&self, source: &Path, path: &Path) -> Result<()> {
        let Some((group, _)) = self.find_membership(path)? else { return Ok(()) };
        let Ok(metadata) = source.symlink_metadata() else { return Ok(()) };
        NamedFile::from_unstaged_path(path, metadata)
            .map_or(Ok(()), |it| self.add_member(&group, &it))
    }

    /// Adds the file at `path` to the group that this path had at the resumed epoch, once per generation.
    pub(super) fn restore_unstaged_member(&self, path: &Path) -> Result<()> {
        let current = self.imports.as_ref().map_or(Generation(0), |imports| imports.generation);
        // With regions, no restore gives the file the content of the cut.
        if current > Generation(0)
            && self.initialization.is_caller_imaged
            && let Some((group, _)) = self.find_membership(path)?.filter(|it| it.1 < current)
            && let Some(file) = NamedFile::find_unstaged(path)?
        {
            self.add_member(&group, &file)?;
        }
        Ok(())
    }

    pub(super) fn restore_unstaged_members(&self, group: &Path) -> Result<()> {
        for marker in list_directory(group)? {
            if let Some(path) = read_marker(&marker)?.filter(|value| value.is_absolute()) {
                self.restore_unstaged_member(&path)?;
            }
        }
        Ok(())
    }
}
