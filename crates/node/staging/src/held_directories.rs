//! Lets working directories and directory descriptors follow another process's rename.
//!
//! The kernel knows such a *handle* as a working copy or a view, which keeps the old name. So each handle that a
//! call returns is recorded, by the kernel's inode, with the published directory for which it stands.
//!
//! An image has only the name of a handle. The marker `held-directories/KEY-GENERATION-EPOCH-WORKER` therefore has
//! the [`DirectoryVersion`] that was held under a name at that seal.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_publisher::directory::{is_absent, remove_file_if_present};
use respare_publisher::directory_inodes::{DirectoryVersion, InodeId};
use respare_publisher::directory_search::{SearchLimits, search_directory};
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::{Epoch, Generation};

use crate::directory_handles::{
    DirectoryId, DirectoryRename, apply_renames, find_directory_id, get_handle_link,
};
use crate::path_calls::{is_change, is_write_open};
use crate::timeline::Clients;
use crate::workspace::Workspace;

const MARKERS_DIRECTORY: &str = "held-directories";

#[derive(Clone)]
struct HeldDirectory {
    name: OutputName,
    version: DirectoryVersion,
    /// Whether the job has assigned the identity, so that only its own removal of `name` ends that.
    has_job_identity: bool,
    /// Whether another process has renamed it, so that `name` replaces the kernel's path.
    is_renamed: bool,
    /// Whether a search has failed. Calls then use `name`.
    is_lost: bool,
    /// Whether a call that starts there has changed an entry since the last seal.
    has_changes: bool,
}

impl HeldDirectory {
    /// A rename by the job publishes a new inode.
    fn apply_renames(&mut self, renames: &[DirectoryRename]) {
        if let Some(name) = apply_renames(&self.name, renames) {
            (self.name, self.version.inode, self.has_job_identity) = (name, None, true);
        }
    }
}

#[derive(Default)]
pub struct HeldDirectories {
    by_id: HashMap<DirectoryId, HeldDirectory>,
    /// The old name of a renamed directory, below which unsealed changes lie.
    outdated_name: Option<OutputName>,
    /// Those that this worker has created in this generation.
    markers: Vec<(Epoch, PathBuf)>,
    /// The results of the searches for a restore.
    restored_names: HashMap<OutputName, Option<OutputName>>,
}

impl HeldDirectories {
    /// Returns the name that another process has given to the directory to which `link` leads.
    pub fn find_new_name(&self, link: &Path) -> Option<&OutputName> {
        if !self.by_id.values().any(|held| held.is_renamed) {
            return None;
        }
        let held = self.by_id.get(&find_directory_id(link)?)?;
        held.is_renamed.then_some(&held.name)
    }
}

impl Workspace {
    /// Returns whether a rename of the published directory `name` moves all that the program sees there. In a
    /// separate output directory, it leaves the inputs of that name.
    pub fn is_published_in_place(&self, name: &OutputName) -> bool {
        let path = self.get_launch_directory().join(name.as_path());
        !name.is_root()
            && self.is_shared_file_system
            && (self.directory.get_published_path(name) == path
                || self.launch_directory.is_some() && !name.is_outside() && is_absent(&path))
    }

    /// Returns the identity that this job has given to `name`.
    fn find_job_identity(&self, name: &OutputName) -> Result<Option<u64>> {
        Ok(match self.has_new_identity(name)? {
            true => Some(self.assign_identity(name)?.inode),
            false => self.directory.read_published_identity(name)?.map(|it| it.inode),
        })
    }

    fn describe_directory(&self, name: &OutputName) -> Result<HeldDirectory> {
        let identity = self.assign_identity(name)?.inode;
        let inode = match self.is_directory_published(name)? {
            true => self.directory.find_published_inode(name)?,
            false => None,
        };
        Ok(HeldDirectory {
            name: name.clone(),
            version: DirectoryVersion { identity, inode },
            has_job_identity: self.find_job_identity(name)?.is_some(),
            is_renamed: false,
            is_lost: false,
            has_changes: false,
        })
    }

    /// Gives `version` of `name` its inode, once the publisher has created that.
    fn complete_version(&self, name: &OutputName, version: &mut DirectoryVersion) -> Result<()> {
        // After a rename and its reversal, the marker is outdated until that is published.
        if version.inode.is_none()
            && (self.is_directory_published(name)?
                || self.find_job_identity(name)? != Some(version.identity))
        {
            version.inode = self.directory.read_created_inode(name, version.identity)?;
        }
        Ok(())
    }

    /// Returns whether a process can hold `path` as another directory than the one that is now `name`.
    pub fn is_handle_outdated(&self, path: &Path, name: &OutputName) -> Result<bool> {
        let held = find_directory_id(path).and_then(|id| self.held_directories.by_id.get(&id));
        let Some(held) = held else { return Ok(false) };
        let (mut version, current) = (held.version, self.describe_directory(name)?.version);
        self.complete_version(&held.name, &mut version)?;
        Ok(held.name != *name
            || version.identity != current.identity
            || version.inode.zip(current.inode).is_some_and(|(old, new)| old != new))
    }

    /// Call it before a reply with `path`, which the process will hold as the directory `name`.
    pub fn record_held_directory(&mut self, path: &Path, name: &OutputName) -> Result<()> {
        let Some(id) = find_directory_id(path).filter(|_| self.is_published_in_place(name)) else {
            return Ok(());
        };
        let mut held = self.describe_directory(name)?;
        if let Some(old) = self.held_directories.by_id.get(&id).filter(|old| old.name == *name) {
            held.has_changes = old.has_changes;
            if old.version.identity == held.version.identity {
                held.version.inode = held.version.inode.or(old.version.inode);
            }
        }
        self.held_directories.by_id.insert(id, held);
        Ok(())
    }

    /// Returns the present name of the directory with `inode`, which has lost the published `name`.
    pub fn search_new_name(
        &self,
        name: &OutputName,
        inode: InodeId,
        limits: SearchLimits,
    ) -> Option<OutputName> {
        let path = self.directory.get_published_path(name);
        self.find_kernel_path_name(&search_directory(&path, inode, limits)?)
    }

    /// Returns the name that the published directory of `held` has now, or `None` if a search has failed.
    fn find_current_name(
        &self,
        held: &mut HeldDirectory,
        mut limits: SearchLimits,
    ) -> Result<Option<OutputName>> {
        if !held.is_lost {
            self.complete_version(&held.name, &mut held.version)?;
            if let Some(inode) = held.version.inode
                && self.directory.find_published_inode(&held.name)? != Some(inode)
            {
                let identity = self.find_job_identity(&held.name)?;
                let is_removed_by_job =
                    identity.map_or(held.has_job_identity, |it| it != held.version.identity);
                limits.is_recursive &= !is_removed_by_job;
                return Ok(self.search_new_name(&held.name, inode, limits));
            }
        }
        Ok(Some(held.name.clone()))
    }

    /// Gives the handle `id` the name that its published directory has now, and applies the job's unpublished
    /// `renames` to that. Returns `false`, and changes nothing, if a search has failed.
    fn follow_outside_rename(
        &mut self,
        id: DirectoryId,
        limits: SearchLimits,
        renames: &[DirectoryRename],
    ) -> Result<bool> {
        let Some(mut held) = self.held_directories.by_id.get(&id).cloned() else { return Ok(true) };
        let Some(name) = self.find_current_name(&mut held, limits)? else { return Ok(false) };
        if name == held.name {
            held.apply_renames(renames);
        } else {
            // Under the new name, a call would miss the sealed changes too.
            let has_changes =
                held.has_changes || self.directory.has_unpublished_entries(&held.name)?;
            let outdated_name = &mut self.held_directories.outdated_name;
            *outdated_name = outdated_name.take().or(has_changes.then_some(held.name));
            let (inode, job_name) = (held.version.inode, apply_renames(&name, renames));
            held = self.describe_directory(job_name.as_ref().unwrap_or(&name))?;
            (held.is_renamed, held.version.inode) = (true, inode.filter(|_| job_name.is_none()));
        }
        self.held_directories.by_id.insert(id, held);
        Ok(true)
    }

    /// Calls [`Self::follow_outside_rename`] for `ids`, and returns those whose search has failed.
    fn follow_all_outside_renames(
        &mut self,
        mut ids: Vec<DirectoryId>,
        renames: &[DirectoryRename],
    ) -> Result<Vec<DirectoryId>> {
        // All searches share one timeout, so the cheap ones come first.
        let limits = SearchLimits::start_search();
        for limits in [false, true].map(|is_recursive| SearchLimits { is_recursive, ..limits }) {
            for id in std::mem::take(&mut ids) {
                // After an outdated name, this generation seals no epoch.
                let is_recursive =
                    limits.is_recursive && self.held_directories.outdated_name.is_none();
                let limits = SearchLimits { is_recursive, ..limits };
                if !self.follow_outside_rename(id, limits, renames)? {
                    ids.push(id);
                }
            }
        }
        Ok(ids)
    }

    /// Applies the job's unpublished `renames`, whose names include the earlier renames of other processes. Only
    /// the handles with `is_open` cost a search.
    pub fn rename_held_directories(
        &mut self,
        renames: &[DirectoryRename],
        is_open: impl Fn(&DirectoryId) -> bool,
    ) -> Result<()> {
        let (open_ids, closed_ids): (Vec<_>, Vec<_>) =
            self.held_directories.by_id.keys().copied().partition(is_open);
        let failed_ids = self.follow_all_outside_renames(open_ids, renames)?;
        let by_id = &mut self.held_directories.by_id;
        // The first has had the whole timeout, which each later rename would spend again.
        if let Some(held) = failed_ids.first().and_then(|id| by_id.get_mut(id)) {
            held.is_lost = true;
        }
        for id in failed_ids.into_iter().chain(closed_ids) {
            by_id.entry(id).and_modify(|held| held.apply_renames(renames));
        }
        Ok(())
    }

    /// Call it before `call` is located.
    pub fn follow_outside_renames(&mut self, call: &PathCall) -> Result<()> {
        let source = match call {
            PathCall::Rename { source, .. } | PathCall::Link { source, .. } => Some(source),
            _ => None,
        };
        for path in source.into_iter().chain([call.get_path().0]) {
            if self.held_directories.by_id.is_empty() || !self.has_directory_handle(path) {
                continue;
            }
            let link = get_handle_link(self.journal_writer.process_id, path.base_descriptor);
            let Some(id) = find_directory_id(&link) else { continue };
            let is_found = self.follow_outside_rename(id, SearchLimits::start_search(), &[])?;
            self.held_directories.by_id.entry(id).and_modify(|held| {
                held.is_lost |= !is_found;
                held.has_changes |= is_change(call);
            });
        }
        Ok(())
    }

    /// Fails if a seal would publish changes under the old name of a held directory.
    pub fn check_held_directories(&mut self) -> Result<()> {
        let changed = self.held_directories.by_id.iter().filter(|(_, held)| held.has_changes);
        // A later call repeats a failed search.
        self.follow_all_outside_renames(changed.map(|(&id, _)| id).collect(), &[])?;
        let Some(name) = &self.held_directories.outdated_name else { return Ok(()) };
        Err(OutputError::Outdated(format!(
            "another process has renamed the directory {}, which has unpublished changes",
            self.directory.get_published_path(name).display()
        )))
    }

    fn get_held_directory_marker_path(
        &self,
        name: &OutputName,
        generation: Generation,
        epoch: Epoch,
    ) -> PathBuf {
        let file_name =
            format!("{}-{generation}-{epoch}-{}", name.compute_key(), self.worker_index);
        self.directory.staging.join(MARKERS_DIRECTORY).join(file_name)
    }

    /// Lets the publisher follow a rename of the `changed` directories, or of their ancestors in the launch directory.
    fn record_held_changes<'a>(
        &mut self,
        changed: impl Iterator<Item = &'a HeldDirectory>,
        seal: (Generation, Epoch),
    ) -> Result<()> {
        let (mut versions, mut ancestors) = (HashMap::new(), BTreeSet::new());
        for held in changed.filter(|held| held.version.inode.is_some()) {
            versions.insert(held.name.clone(), held.version);
            let names = std::iter::successors(held.name.get_parent(), OutputName::get_parent);
            ancestors.extend(names.filter(|name| !name.is_root() && !name.is_outside()));
        }
        for name in ancestors {
            let version = self.describe_directory(&name)?.version;
            versions.entry(name).or_insert(version);
        }
        for (name, version) in versions {
            let marker =
                self.directory.record_changed_directory(seal, self.worker_index, &name, version)?;
            self.held_directories.markers.push((seal.1, marker));
        }
        Ok(())
    }

    /// Forgets the handles that `clients` no longer hold, and saves the others for a restore of `epoch`.
    pub fn seal_held_directories(
        &mut self,
        clients: &Clients,
        (generation, epoch): (Generation, Epoch),
        published_epoch: Epoch,
        is_final: bool,
    ) -> Result<()> {
        let markers = self.held_directories.markers.extract_if(.., |it| it.0 < published_epoch);
        Vec::from_iter(markers).iter().try_for_each(|(_, path)| remove_file_if_present(path))?;
        if self.held_directories.by_id.is_empty() {
            return Ok(());
        }
        let links = self.list_held_directories(clients.values());
        let mut by_id = std::mem::take(&mut self.held_directories.by_id);
        // A directory that the program has left can be one that a consumer takes with the files that it has then.
        let changed = by_id.iter().filter(|(id, held)| {
            held.has_changes && !held.is_lost && (is_final || links.contains_key(id))
        });
        self.record_held_changes(changed.map(|(_, held)| held), (generation, epoch))?;
        by_id.retain(|id, _| links.contains_key(id));
        let mut versions = HashMap::<_, Option<_>>::new();
        for held in by_id.values_mut().filter(|held| !held.is_lost) {
            held.has_changes = false;
            self.complete_version(&held.name, &mut held.version)?;
            // A restore cannot tell two directories with one name apart.
            let version = versions.entry(held.name.clone()).or_insert(Some(held.version));
            version.take_if(|version| version.identity != held.version.identity);
        }
        self.held_directories.by_id = by_id;
        for (name, version) in versions.into_iter().filter_map(|(name, it)| Some((name, it?))) {
            let marker = self.get_held_directory_marker_path(&name, generation, epoch);
            self.create_marker(&marker, version.format_marker())?;
            self.held_directories.markers.push((epoch, marker));
        }
        Ok(())
    }

    /// Returns the new path of the directory that was held as `path` at the resumed `epoch` of `generation`, if
    /// another process has renamed it since, or `path` itself if the job has replaced it.
    pub fn find_renamed_directory(
        &mut self,
        path: &Path,
        (generation, epoch): (Generation, Epoch),
    ) -> Result<Option<PathBuf>> {
        let name = self.find_kernel_path_name(path).filter(|it| self.is_published_in_place(it));
        let Some(name) = name else { return Ok(None) };
        let marker = self.get_held_directory_marker_path(&name, generation, epoch);
        let Some(version) = DirectoryVersion::read_marker(&marker)? else { return Ok(None) };
        if !self.held_directories.restored_names.contains_key(&name) {
            let inode = match version.inode {
                None => self.directory.read_created_inode(&name, version.identity)?,
                inode => inode,
            };
            let published_inode = self.directory.find_published_inode(&name)?;
            let inode = inode.filter(|_| inode != published_inode);
            let new_name = inode
                .and_then(|inode| self.search_new_name(&name, inode, SearchLimits::start_search()));
            // Calls in a directory that the job has removed use its name, also without a restore.
            let is_replaced_by_job =
                self.find_job_identity(&name)?.is_some_and(|it| it != version.identity);
            let new_name = new_name.or(is_replaced_by_job.then(|| name.clone()));
            self.held_directories.restored_names.insert(name.clone(), new_name);
        }
        let new_name = self.held_directories.restored_names[&name].as_ref();
        Ok(new_name.map(|name| self.get_launch_directory().join(name.as_path())))
    }

    /// Returns the call that replaces `call` of a repeated initialization, if it opens or enters a directory for
    /// which [`Self::find_renamed_directory`] has a path.
    pub fn redirect_repeated_call(
        &mut self,
        call: &PathCall,
        resumed_seal: (Generation, Epoch),
    ) -> Result<Option<PathCall>> {
        let ProgramPath { base, path, .. } = match call {
            PathCall::ChangeDirectory { path } => path,
            PathCall::Open { path, flags } if !is_write_open(*flags as i32) => path,
            _ => return Ok(None),
        };
        let path = Path::new(OsStr::from_bytes(base)).join(OsStr::from_bytes(path));
        Ok(self.find_renamed_directory(&path, resumed_seal)?.map(|path| {
            let (mut new_call, path) = (call.clone(), path.into_os_string().into_vec());
            *new_call.iterate_paths_mut().next().expect("each call has a path") =
                ProgramPath { base: Vec::new(), path, base_descriptor: None };
            new_call
        }))
    }
}
