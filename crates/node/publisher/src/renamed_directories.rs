//! Follows a working directory that another process renames between a seal and the end of its publication. The
//! program's changes have preceded that rename, so they belong in the renamed directory.
//!
//! Only the publisher's paths change. All markers keep the old name, as if the rename had followed the publication.
//!
//! ```text
//! changed-directories/EPOCH-GENERATION-WORKER-KEY    VERSION/NAME of a held directory with changes in that epoch
//! ```

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use respare_output_client::open_files::convert_staged_name;
use respare_types::{Epoch, Generation};

use crate::directory::{OutputDirectory, list_directory, read_marker};
use crate::directory_inodes::{DirectoryVersion, InodeId};
use crate::directory_search::{SearchLimits, search_directory};
use crate::error::{OutputError, Result};
use crate::name::OutputName;
use crate::plans::unconfirmed::read_last_epoch;
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};

const MARKERS_DIRECTORY: &str = "changed-directories";

#[derive(Debug, Default)]
struct Table {
    /// The held directories of the epoch that is being published, except those whose search has failed.
    inodes: HashMap<OutputName, InodeId>,
    /// The present paths of the renamed ones, by name.
    new_paths: HashMap<PathBuf, PathBuf>,
}

/// It is empty except during a publication, and only the publisher and its lock share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct RenamedDirectories(Arc<RwLock<Table>>);

impl RenamedDirectories {
    fn read_table(&self) -> RwLockReadGuard<'_, Table> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_table(&self) -> RwLockWriteGuard<'_, Table> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the path of `name`, if that is a renamed directory or lies below one.
    pub fn find_new_path(&self, name: &Path) -> Option<PathBuf> {
        let table = Some(self.read_table()).filter(|table| !table.new_paths.is_empty())?;
        name.ancestors().find_map(|ancestor| {
            let mut path = table.new_paths.get(ancestor)?.clone();
            path.extend(name.strip_prefix(ancestor).ok()?);
            Some(path)
        })
    }

    pub fn contains_name(&self, name: &OutputName) -> bool {
        self.read_table().new_paths.contains_key(name.as_path())
    }

    pub fn clear_table(&self) {
        *self.write_table() = Table::default();
    }
}

impl OutputDirectory {
    /// Records that `worker_index` has sealed changes in the held directory `name`. Returns the marker's path.
    pub fn record_changed_directory(
        &self,
        (generation, epoch): (Generation, Epoch),
        worker_index: u32,
        name: &OutputName,
        version: DirectoryVersion,
    ) -> Result<PathBuf> {
        let file_name = format!("{epoch}-{generation}-{worker_index}-{}", name.compute_key());
        let path = self.staging.join(MARKERS_DIRECTORY).join(file_name);
        self.create_staging_parents(&path)?;
        let value = version.format_marker().join(name.to_staged_path());
        self.create_marker(&value, &path).map(|()| path)
    }

    /// Reads the markers of the epochs with `is_selected` that no rollback has discarded.
    fn read_changed_directories(
        &self,
        is_selected: impl Fn(Epoch) -> bool,
    ) -> Result<HashMap<OutputName, InodeId>> {
        let (mut inodes, mut last_epochs) = (HashMap::new(), HashMap::new());
        for path in list_directory(&self.staging.join(MARKERS_DIRECTORY))? {
            let file_name = path.file_name().unwrap_or_default().to_string_lossy();
            let mut fields = file_name.split('-');
            let epoch = fields.next().and_then(|text| text.parse().ok()).map(Epoch);
            let generation = fields.next().and_then(|text| text.parse().ok()).map(Generation);
            let Some((epoch, generation)) = epoch.filter(|&it| is_selected(it)).zip(generation)
            else {
                continue;
            };
            let last_epoch = match last_epochs.get(&generation) {
                Some(&last_epoch) => last_epoch,
                None => read_last_epoch(self, generation)?,
            };
            last_epochs.insert(generation, last_epoch);
            if last_epoch.is_none_or(|last_epoch| epoch <= last_epoch)
                && let Some(value) = read_marker(&path)?
            {
                let mut components = value.iter();
                let version =
                    components.next().and_then(|it| DirectoryVersion::parse(it.to_str()?));
                let name = OutputName::from_path(&convert_staged_name(components.as_path()));
                inodes.extend(name.zip(version.and_then(|version| version.inode)));
            }
        }
        Ok(inodes)
    }

    /// Returns whether a publisher has yet to apply sealed changes to the held directory `name`.
    pub fn has_unpublished_entries(&self, name: &OutputName) -> Result<bool> {
        let published_epoch = PublishingLock::peek_progress(self)?;
        Ok(self.read_changed_directories(|epoch| epoch > published_epoch)?.contains_key(name))
    }

    /// Call it before `changes` of `epoch` are applied.
    pub(crate) fn find_renamed_directories(&self, epoch: Epoch, changes: &[Change]) -> Result<()> {
        let mut inodes = self.read_changed_directories(|it| it == epoch)?;
        let unlinked_changes = changes
            .iter()
            .filter(|it| it.history.is_unlinked || matches!(it.kind, ChangeKind::Remove { .. }));
        let unlinked_paths = HashSet::<_>::from_iter(unlinked_changes.map(|it| it.name.as_path()));
        inodes.retain(|name, _| !name.as_path().ancestors().any(|it| unlinked_paths.contains(it)));
        self.renamed_directories.write_table().inodes = inodes;
        self.follow_all_directories().map(drop)
    }

    /// Returns whether a directory has a new path.
    fn follow_all_directories(&self) -> Result<bool> {
        // An ancestor comes first, since its new path spares the searches below it.
        let mut inodes = Vec::from_iter(self.renamed_directories.read_table().inodes.clone());
        inodes.sort_by(|(left, _), (right, _)| left.cmp(right));
        let (limits, mut has_new_path) = (SearchLimits::start_search(), false);
        for (name, inode) in inodes {
            if self.find_published_inode(&name)? == Some(inode) {
                continue;
            }
            let new_path = search_directory(&self.get_published_path(&name), inode, limits);
            let mut table = self.renamed_directories.write_table();
            if let Some(path) = new_path {
                tracing::info!("\"{name}\" has been renamed to {}", path.display());
                table.new_paths.insert(name.as_path().into(), path);
                has_new_path = true;
            } else {
                table.inodes.remove(&name);
                table.new_paths.remove(name.as_path());
            }
        }
        Ok(has_new_path)
    }

    /// Fails with the error after which a publication is repeated, if `name` or an ancestor has just been renamed.
    pub(crate) fn check_not_renamed(&self, name: &OutputName) -> Result<()> {
        let held_directory = {
            let table = self.renamed_directories.read_table();
            std::iter::successors(Some(name.clone()), OutputName::get_parent)
                .find_map(|name| table.inodes.get(&name).map(|&inode| (name, inode)))
        };
        if let Some((name, inode)) = held_directory
            && self.find_published_inode(&name)? != Some(inode)
            && let path = self.get_published_path(&name)
            && self.follow_all_directories()?
        {
            return Err(OutputError::Io {
                action: "update",
                path,
                cause: ErrorKind::NotFound.into(),
            });
        }
        Ok(())
    }
}
