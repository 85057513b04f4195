//! Turns the working copies of the names that a worker owns into immutable changes.
//!
//! All of this runs while no rank of the job can change a file.

pub mod block_reader;
mod content_writer;
mod file_version;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use respare_publisher::appends::report_growth;
use respare_publisher::attributes::{Attributes, open_for_reading, open_handle, reopen_handle};
use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::extended_attributes::ExtendedAttributes;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::History;
use respare_publisher::other_writers::has_writer;
use respare_publisher::record::{BLOCK_BYTES, Change, ChangeKind, Content, split_at_blocks};
use respare_publisher::revision::{Revision, is_same_time};
use respare_types::Epoch;

use self::block_reader::BlockReader;
use self::content_writer::{ContentWriter, copy_ranges, finish_task, link_file};
pub use self::content_writer::{MAX_INLINE_BYTES, generate_sealed_name};
use self::file_version::{Comparison, FileVersion};
use crate::nfs_holders::RetainedFiles;
use crate::rounds::{Usage, Usages};
use crate::spread_copies::{CopyTask, Receipts};
use crate::workspace::{Access, Entry, Layer, Workspace};

/// A file that has only grown, by at most this much, is extended in place, since a network file system does
/// not reveal its readers. One node writes these bytes for all ranks.
const MAX_EXTENSION_BYTES: u64 = 16 << 20;

/// What a name will be once every sealed change is published.
enum Version {
    /// Removed, a directory or a symbolic link.
    NoFile,
    File(FileVersion),
}

/// When a working copy is evicted, so that a long job does not store its output twice.
struct Retention {
    /// The epoch that must be published first.
    epoch: Epoch,
    last_use: Instant,
    /// Twice the idle time after which the program last came back to the file, so that one which
    /// it uses periodically is copied only once more.
    idle_time: Duration,
}

impl Retention {
    fn has_expired(&self, published_epoch: Epoch) -> bool {
        self.epoch <= published_epoch && self.last_use.elapsed() >= self.idle_time
    }
}

#[derive(Default)]
pub struct Sealer {
    /// A name that is absent is up to date in the output directory.
    versions: HashMap<OutputName, Version>,
    retentions: HashMap<OutputName, Retention>,
    /// When the program last used each file whose working copy is evicted.
    last_uses: HashMap<OutputName, Instant>,
    /// The names that a process held open at the last seal.
    pub held_names: BTreeSet<OutputName>,
    /// Those of `held_names` that a process had mapped.
    mapped_names: BTreeSet<OutputName>,
    /// Those that each directory had at its last seal.
    directory_attributes: HashMap<OutputName, Attributes>,
    retained_files: RetainedFiles,
    content_writer: ContentWriter,
    published_epoch: Epoch,
    /// Whether the current seal follows the exit of all ranks.
    pub is_final: bool,
}

impl Sealer {
    pub fn has_evictions(&self, published_epoch: Epoch) -> bool {
        !self.retained_files.is_empty()
            || self.retentions.values().any(|retention| retention.has_expired(published_epoch))
    }

    /// Evicts the working copies that were published by `published_epoch` and are not in `usages`.
    pub fn evict_files(
        &mut self,
        workspace: &Workspace,
        usages: &Usages,
        published_epoch: Epoch,
    ) -> Result<()> {
        self.published_epoch = published_epoch;
        let is_evicted = |name: &OutputName, retention: &mut Retention| {
            if usages.contains_key(name) {
                retention.last_use = Instant::now();
                return false;
            }
            retention.has_expired(published_epoch)
        };
        for (name, retention) in Vec::from_iter(self.retentions.extract_if(is_evicted)) {
            let is_removed = matches!(self.versions.get(&name), Some(Version::NoFile));
            self.evict_file(workspace, &name)?;
            self.last_uses.extend((!is_removed).then_some((name, retention.last_use)));
        }
        Ok(())
    }

    fn evict_file(&mut self, workspace: &Workspace, name: &OutputName) -> Result<()> {
        let copy = workspace.find_staged(name)?;
        // Another process has created a directory under a removed name, and the program has used that.
        if copy.as_ref().is_some_and(|copy| copy.metadata.is_dir()) {
            self.versions.remove(name);
            return workspace.take_refreshed_flag(name).map(drop);
        }
        copy.as_ref().map_or(Ok(()), |copy| workspace.remove_renamed_marker(copy))?;
        copy.as_ref().map_or(Ok(()), |_| workspace.save_parent_times(name))?;
        match copy.map_or(Ok(()), |copy| remove_file_if_present(&copy.path)) {
            // The program has made the directory read-only.
            Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => Ok(()),
            Err(error) => Err(error),
            Ok(()) => {
                self.versions.remove(name);
                workspace.take_refreshed_flag(name)?;
                workspace.remove_markers(name)
            }
        }
    }

    /// Returns how the names in `usages` have changed. It syncs nothing.
    pub fn seal_names(
        &mut self,
        workspace: &Workspace,
        usages: &Usages,
        epoch: Epoch,
    ) -> Result<Vec<Change>> {
        self.content_writer = ContentWriter::default();
        let previous_held_names = self.update_held_names(workspace, usages)?;
        self.retained_files.update_links(workspace, usages)?;
        let mut changes = Vec::new();
        let uses_segments = workspace.uses_segments()?;
        for (name, usage) in usages.iter().filter(|(_, usage)| usage.access != Access::Read) {
            if uses_segments {
                workspace.finish_segments(name)?;
            }
            let is_refreshed = workspace.take_refreshed_flag(name)?;
            if is_refreshed {
                self.versions.remove(name);
            }
            let retention = self.retentions.remove(name);
            let mut history = usage.history;
            let is_published =
                retention.as_ref().is_none_or(|retention| retention.epoch <= self.published_epoch);
            let may_be_unchanged = is_published && self.may_be_unchanged(name, usage);
            let is_outdated =
                |entry: &Entry| Ok(may_be_unchanged && workspace.is_outdated_copy(name, entry)?);
            let check_base = |sealed: &_| {
                let was_held = previous_held_names.contains(name) && !usage.history.is_replaced;
                workspace.check_published_base(name, sealed, &usage.history, was_held)
            };
            let kind = match workspace.find_staged(name)? {
                Some(entry) if entry.is_special_file() => {
                    self.versions.insert(name.clone(), Version::NoFile);
                    Some(workspace.seal_special_file(&entry)?)
                }
                Some(entry) if entry.metadata.is_dir() || entry.metadata.is_symlink() => {
                    self.versions.insert(name.clone(), Version::NoFile);
                    if let Some(base) = workspace.read_replaced_attributes(name)?
                        && (self.directory_attributes.contains_key(name)
                            || workspace.read_protected_mode(name)?.is_some())
                    {
                        self.directory_attributes.insert(name.clone(), base);
                    }
                    workspace.write_published_marker(name, epoch)?;
                    Some(seal_directory_or_link(&entry)?)
                }
                Some(entry) if is_outdated(&entry)? => {
                    self.discard_outdated_copy(workspace, name, usage, None)?;
                    None
                }
                Some(entry) => {
                    let published = workspace.find_published(name)?;
                    let max_length = match is_published && !history.is_replaced {
                        true => self.find_max_length(workspace, name)?,
                        false => None,
                    };
                    history.has_predecessor =
                        self.versions.contains_key(name) || published.is_some();
                    self.retentions.extend(
                        retention.map(|retention| (name.clone(), Retention { epoch, ..retention })),
                    );
                    let result =
                        self.seal_file(workspace, name, &entry, usage, &mut history, epoch);
                    // The original can change while it is compared with the copy.
                    if !matches!(result, Ok(None)) && is_outdated(&entry)? {
                        self.discard_outdated_copy(workspace, name, usage, result.ok().flatten())?;
                        continue;
                    }
                    let kind = check_base(&result).and(result)?;
                    if let Some(published) = published.filter(|_| kind.is_some() && is_published) {
                        workspace.check_simultaneous_edit(name, &entry, &published)?;
                        if history.is_replaced {
                            workspace.check_equal_update(name, &entry, &published)?;
                        }
                    }
                    // The publisher detects growth after this check.
                    if let Some(max_length) = max_length.filter(|_| kind.is_some()) {
                        check_sole_writer(workspace, name, max_length)?;
                    }
                    kind
                }
                None => match workspace.find_tail(name)? {
                    Some(tail) => {
                        let result = self.seal_tail(workspace, name, &tail);
                        check_base(&result).and(result)?
                    }
                    None => self.seal_removal(
                        workspace,
                        name,
                        usage.has_unsealed_copy && !is_refreshed,
                        epoch,
                    )?,
                },
            };
            let Some(kind) = kind else { continue };
            if history.is_replaced {
                workspace.check_restarted_log(name)?;
            }
            if !history.is_unlinked {
                workspace.check_input_holders(name)?;
            }
            let (base_attributes, extended_attributes) =
                self.seal_attributes(workspace, name, &kind, &history)?;
            history.predecessors = workspace.advance_origin(name, &kind, epoch)?;
            let is_removal = matches!(kind, ChangeKind::Remove { .. });
            let identity = (!is_removal).then(|| workspace.assign_identity(name)).transpose()?;
            changes.push(Change {
                name: name.clone(),
                kind,
                history,
                identity,
                base_attributes,
                extended_attributes,
            });
        }
        workspace.check_published_ancestors(&changes).map(|()| changes)
    }

    /// Returns the copies that `changes`, those of the last seal, still need.
    pub fn list_tasks(&mut self, workspace: &Workspace, changes: &[Change]) -> Vec<CopyTask> {
        let sealed = workspace.directory.get_sealed_path();
        let names = changes.iter().filter_map(|change| change.kind.get_content()?.get_file_name());
        let paths = HashSet::<_>::from_iter(names.map(|name| sealed.join(name)));
        self.content_writer.tasks.retain(|task| paths.contains(&task.get_target_path(workspace)));
        self.content_writer.tasks.clone()
    }

    /// Completes `changes` once all workers have made their parts of the copies from [`Self::list_tasks`].
    pub fn finish_tasks(
        &mut self,
        workspace: &Workspace,
        changes: &mut [Change],
        receipts: &mut Receipts,
    ) -> Result<()> {
        let mut kinds =
            HashMap::<_, _>::from_iter(changes.iter_mut().map(|it| (&it.name, &mut it.kind)));
        for task in std::mem::take(&mut self.content_writer.tasks) {
            let kind = kinds.remove(&task.name).expect("each task has a change");
            let checksums = receipts.take_checksums(&task);
            let checksums = checksums.ok_or_else(|| workspace.report_vanished_copy(&task.name))?;
            finish_task(workspace, &task, kind, &checksums)?;
            if let Some(extents) = kind.get_content().and_then(Content::get_extents)
                && let Some(Version::File(version)) = self.versions.get_mut(&task.name)
            {
                version.set_checksums(extents);
            }
        }
        Ok(())
    }

    /// Lets the unchanged working copy of `name` be evicted once no rank uses it.
    pub fn add_unchanged_copy(&mut self, name: OutputName) {
        let retention =
            Retention { epoch: Epoch(0), last_use: Instant::now(), idle_time: Duration::ZERO };
        self.retentions.insert(name, retention);
    }

    /// Returns [`Change::base_attributes`] and [`Change::extended_attributes`] for the change `kind` of `name`.
    fn seal_attributes(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        kind: &ChangeKind,
        history: &History,
    ) -> Result<(Option<Attributes>, Option<ExtendedAttributes>)> {
        let previous_directory = self.directory_attributes.remove(name);
        let (base, is_whole) = match *kind {
            ChangeKind::MakeDirectory { attributes } => {
                self.directory_attributes.insert(name.clone(), attributes);
                let is_new = history.is_unlinked || workspace.find_published(name)?.is_none();
                (previous_directory, is_new)
            }
            ChangeKind::Replace { .. } => (workspace.read_origin_attributes(name)?, true),
            // A tail file has no origin, and changes no attributes.
            ChangeKind::Patch { attributes, .. } if workspace.find_staged(name)?.is_none() => {
                (Some(attributes), false)
            }
            ChangeKind::Patch { .. } => (workspace.read_origin_attributes(name)?, false),
            _ => (None, false),
        };
        let path = workspace.get_staged_path(name);
        let extended_attributes = is_whole.then(|| ExtendedAttributes::read(&path)).transpose();
        Ok((base.filter(|_| !history.is_unlinked), extended_attributes.context("inspect", &path)?))
    }

    /// Returns those of the last seal. It gives the edits of other processes to the files that are or were
    /// held, and fails if a holder may have missed one.
    fn update_held_names(
        &mut self,
        workspace: &Workspace,
        usages: &Usages,
    ) -> Result<BTreeSet<OutputName>> {
        let select_names = |is_selected: fn(&Usage) -> bool| {
            let selected = usages.iter().filter(|(_, usage)| is_selected(usage));
            BTreeSet::from_iter(selected.map(|(name, _)| name.clone()))
        };
        let (held, mapped) = (select_names(|it| it.is_open), select_names(|it| it.is_mapped));
        for name in held.union(&self.held_names) {
            match mapped.contains(name) || self.mapped_names.contains(name) {
                true => workspace.check_mapped_copy(name)?,
                false => workspace.refresh_held_copy(name)?,
            }
        }
        for name in held.symmetric_difference(&self.held_names) {
            workspace.set_held_flag(name, held.contains(name))?;
        }
        self.mapped_names = mapped;
        Ok(std::mem::replace(&mut self.held_names, held))
    }

    /// Returns whether the working copy of `name` is unchanged if it has the length and time of its origin.
    fn may_be_unchanged(&self, name: &OutputName, usage: &Usage) -> bool {
        // After a seal, only the write logs show that the copy is as it was published.
        let is_sealed =
            matches!(self.versions.get(name), Some(Version::File(version)) if version.is_changed);
        !usage.history.is_replaced
            && usage.blocks.is_empty()
            && (!is_sealed || usage.access == Access::Logged)
    }

    /// Handles a working copy that the program has only read, and whose original has since changed.
    /// `sealed` is the change for which that difference was taken.
    fn discard_outdated_copy(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        usage: &Usage,
        sealed: Option<ChangeKind>,
    ) -> Result<()> {
        if let Some(content) = sealed.as_ref().and_then(ChangeKind::get_content) {
            self.versions.remove(name);
            if let Some(file_name) = content.get_file_name() {
                remove_file_if_present(&workspace.directory.get_sealed_path().join(file_name))?;
            }
        }
        if usage.is_open { Ok(()) } else { self.evict_file(workspace, name) }
    }

    /// Returns the length beyond which the published file `name` has bytes of another writer.
    fn find_max_length(&self, workspace: &Workspace, name: &OutputName) -> Result<Option<u64>> {
        Ok(match self.versions.get(name) {
            Some(Version::File(version)) => Some(version.length),
            // The copy of a newer input replaces an earlier job's file.
            _ if workspace.find_input(name)?.is_some() => None,
            _ => Some(workspace.read_origin_length(name)?.unwrap_or(0)),
        })
    }

    /// A file that has lived between two seals is a change too, since it delays other removals.
    fn seal_removal(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        has_unsealed_copy: bool,
        epoch: Epoch,
    ) -> Result<Option<ChangeKind>> {
        if workspace.read_whiteout(name)?.is_none() {
            // Otherwise the call that was to create the entry has failed.
            let has_vanished =
                has_unsealed_copy || matches!(self.versions.get(name), Some(Version::File(_)));
            return if has_vanished { Err(workspace.report_vanished_copy(name)) } else { Ok(None) };
        }
        self.versions.insert(name.clone(), Version::NoFile);
        let retention = Retention { epoch, last_use: Instant::now(), idle_time: Duration::ZERO };
        self.retentions.insert(name.clone(), retention);
        Ok(Some(ChangeKind::Remove { needs_tombstone: workspace.find_input(name)?.is_some() }))
    }

    fn seal_tail(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        tail: &Path,
    ) -> Result<Option<ChangeKind>> {
        let source = BlockReader::open(tail)?;
        let previous = match self.versions.remove(name) {
            Some(Version::File(version)) => version,
            _ => {
                let published = workspace.directory.get_published_path(name);
                let metadata = open_handle(&published).and_then(|handle| handle.metadata());
                let version =
                    FileVersion::from_published(&metadata.context("inspect", &published)?);
                FileVersion { length: workspace.read_hole_length(name)?, ..version }
            }
        };
        let (previous_length, length) = (previous.length, source.length);
        let attributes = Attributes { modified: None, ..previous.attributes };
        let version = FileVersion {
            length,
            checksums: Vec::new(),
            unread_epoch: previous.unread_epoch,
            attributes,
            is_changed: true,
            is_appended: true,
        };
        self.versions.insert(name.clone(), Version::File(version));
        let ranges = split_at_blocks(previous_length..length);
        let content = self.content_writer.copy_tail(workspace, &source, ranges)?;
        let modified =
            Attributes::from_metadata(&source.file.metadata().context("inspect", tail)?).modified;
        let attributes = Attributes { modified, ..attributes };
        let patch = ChangeKind::Patch { content, previous_length, length, attributes };
        Ok((length > previous_length).then_some(patch))
    }

    fn seal_file(
        &mut self,
        workspace: &Workspace,
        name: &OutputName,
        entry: &Entry,
        usage: &Usage,
        history: &mut History,
        epoch: Epoch,
    ) -> Result<Option<ChangeKind>> {
        let idle_time = self.last_uses.remove(name).map_or(Duration::ZERO, |it| 2 * it.elapsed());
        let retention = Retention { epoch, last_use: Instant::now(), idle_time };
        self.retentions.entry(name.clone()).or_insert(retention);
        let is_new =
            !history.has_predecessor || matches!(self.versions.get(name), Some(Version::NoFile));
        let previous = match self.versions.remove(name) {
            Some(Version::NoFile) => None,
            Some(Version::File(version)) => Some(version),
            None => match workspace.find_lower(name)?.filter(|lower| lower.metadata.is_file()) {
                Some(Entry { layer: Layer::Published, metadata, .. }) => {
                    Some(FileVersion::from_published(&metadata))
                }
                // Fortran opens its inputs for writing.
                Some(input)
                    if !history.is_replaced
                        && has_same_attributes(entry, &input)
                        && workspace.has_same_content(name, entry, &input)? =>
                {
                    return Ok(None);
                }
                _ => None,
            },
        };
        let base_length = previous.as_ref().map(|previous| previous.length).or(is_new.then_some(0));
        history.base_length = base_length.filter(|_| !history.is_replaced);
        history.is_appended |= previous.as_ref().is_some_and(|previous| previous.is_appended);
        let is_appended = history.is_appended;

        let source = BlockReader::open(&entry.path)?;
        // The next close gets the error of a write-back at `munmap` or at an exit, which no call has returned.
        source.file.try_clone().and_then(nfs::close_file).context("write", &entry.path)?;
        if usage.is_open {
            nfs::bypass_page_cache(&source.file).context("open", &entry.path)?;
        }
        let (length, attributes) = (source.length, Attributes::from_metadata(&entry.metadata));
        let block_count = length.div_ceil(BLOCK_BYTES) as usize;
        let is_large = workspace.is_large(length);
        // The write logs have ended with the ranks, so a comparison would read the whole file.
        let is_last_version = self.is_final
            && is_large
            && !usage.is_open
            && has_writer(&entry.path) != Some(true)
            && match previous.as_ref().filter(|_| !history.is_replaced) {
                Some(previous) => {
                    // Other processes append to a log too, or rotate it.
                    !is_appended && may_replace_unread(workspace, name, entry, previous)?
                }
                None => true,
            };
        let (mut checksums, mut unread_epoch, mut patch) = (Vec::new(), Epoch(0), None);
        // Where the program has itself replaced the file, even an equal one has another identity.
        if let Some(mut previous) = previous.filter(|_| !history.is_replaced && !is_last_version) {
            let comparison = Comparison {
                source: &source,
                attributes: &attributes,
                published_path: &workspace.directory.get_published_path(name),
                published_epoch: self.published_epoch,
                max_small_bytes: workspace.max_small_bytes,
            };
            let ranges = comparison.find_changed_ranges(usage, &mut previous)?;
            if ranges.is_empty() && length == previous.length && attributes == previous.attributes {
                self.versions
                    .insert(name.clone(), Version::File(FileVersion { is_appended, ..previous }));
                return Ok(None);
            }
            // A replacement is atomic for readers, so it is preferred where it costs about the same.
            // It would detach the descriptors through which other writers append, or readers follow a log.
            let is_extended = (1..=MAX_EXTENSION_BYTES)
                .contains(&length.saturating_sub(previous.length))
                && ranges.iter().all(|range| range.end > previous.length);
            if 2 * ranges.len() <= block_count || is_appended || is_extended {
                patch = Some((ranges, previous.length));
                (checksums, unread_epoch) = (previous.checksums, previous.unread_epoch);
            }
        }
        let (ranges, previous_length) = patch.unzip();
        let is_closed =
            is_last_version || !usage.is_open && usage.history.get_completion().is_some();
        let content = if ranges.is_none() && is_closed && length > MAX_INLINE_BYTES {
            assert!(!usage.is_open, "{name} would be published while a rank can write it");
            link_file(workspace, name, entry, &source)?
        } else {
            self.content_writer.copy_content(workspace, name, entry, &source, ranges)?
        };
        let mut version = FileVersion {
            length,
            checksums,
            unread_epoch,
            attributes,
            is_changed: true,
            is_appended,
        };
        match content.get_extents() {
            Some(extents) => version.set_checksums(extents),
            None => version.unread_epoch = epoch,
        }
        self.versions.insert(name.clone(), Version::File(version));
        Ok(Some(match previous_length {
            Some(previous_length) => {
                ChangeKind::Patch { content, previous_length, length, attributes }
            }
            None => ChangeKind::Replace { content, attributes },
        }))
    }
}

/// Returns whether the working copy `entry` may replace the published file `name`, which is or will be
/// `previous`, although the two can be equal or differ in few blocks.
fn may_replace_unread(
    workspace: &Workspace,
    name: &OutputName,
    entry: &Entry,
    previous: &FileVersion,
) -> Result<bool> {
    let Some(published) = workspace.find_published(name)? else {
        return Ok(!workspace.is_origin_published(name)?);
    };
    let has_version = |Entry { metadata, .. }: &Entry| {
        let modified = previous.attributes.modified.unwrap_or_default();
        Revision { length: previous.length, modified, is_own: false }.matches(metadata)
    };
    Ok(published.metadata.nlink() == 1
        && published.metadata.uid() == entry.metadata.uid()
            // Another process has edited the file, which is a conflict only if the program has too.
            && (has_version(&published) || !workspace.is_origin_published(name)?)
            // Fortran opens its inputs for writing.
            && (!has_version(entry) || previous.is_changed || workspace.is_own_output(&published)?))
}

/// Returns the change that would create `entry`, a working copy that the program is about to discard.
pub fn seal_superseded_entry(
    workspace: &Workspace,
    entry: &Entry,
    inline_bytes: &mut u64,
) -> Result<ChangeKind> {
    if entry.is_special_file() {
        return workspace.seal_special_file(entry);
    } else if !entry.metadata.is_file() {
        return seal_directory_or_link(entry);
    }
    let (source, attributes) =
        (BlockReader::open(&entry.path)?, Attributes::from_metadata(&entry.metadata));
    let ranges = split_at_blocks(0..source.length);
    let content = copy_ranges(inline_bytes, workspace, &source, ranges, Some(&attributes))?;
    Ok(ChangeKind::Replace { content, attributes })
}

fn seal_directory_or_link(Entry { path, metadata, .. }: &Entry) -> Result<ChangeKind> {
    if metadata.is_symlink() {
        let target = read_marker(path)?.unwrap_or_default().into_os_string().into_vec();
        return Ok(ChangeKind::MakeSymbolicLink { target });
    }
    let mut attributes = Attributes::from_metadata(metadata);
    // Only a time that the program has set is kept, since entries may follow.
    attributes.modified.take_if(|time| *time == (metadata.ctime(), metadata.ctime_nsec()));
    Ok(ChangeKind::MakeDirectory { attributes })
}

/// Fails if another writer has extended the published file `name` beyond `max_length`.
fn check_sole_writer(workspace: &Workspace, name: &OutputName, max_length: u64) -> Result<()> {
    match workspace.find_published(name)? {
        Some(Entry { path, metadata, .. }) if metadata.is_file() && metadata.len() > max_length => {
            Err(report_growth(&path, max_length, metadata.len()))
        }
        _ => Ok(()),
    }
}

/// Undoes what a repeated initialization did to the names in `usages`.
pub fn reset_names(workspace: &Workspace, usages: &Usages) -> Result<()> {
    for (name, usage) in usages.iter().filter(|(_, usage)| usage.access != Access::Read) {
        workspace.remove_segments(name)?;
        workspace.remove_tail(name)?;
        workspace.remove_whiteout(name)?;
        if !usage.is_open {
            workspace.remove_identity(name)?;
        }
        workspace.remove_origin(name)?;
        let Some(entry) = workspace.find_staged(name)?.filter(|entry| !entry.metadata.is_dir())
        else {
            continue;
        };
        if !usage.is_open || entry.metadata.is_symlink() {
            crate::read_only_directories::remove_repeated_entry(&entry.path)?;
            continue;
        }
        let lower = workspace.find_lower(name)?.filter(|lower| lower.metadata.is_file());
        lower.as_ref().map_or(Ok(()), |lower| workspace.record_origin(name, lower))?;
        let restore = || {
            // A running executable cannot be written, and a truncation undoes a library's relocations.
            if let Some(lower) = &lower
                && lower.metadata.len() == entry.metadata.len()
                && crate::readers::compare_files(&entry.path, &lower.path)?
            {
                let file = open_for_reading(&entry.path)?;
                return Attributes::from_metadata(&lower.metadata).apply(&file);
            }
            let mut file = reopen_handle(&open_handle(&entry.path)?, true)?;
            file.set_len(0)?;
            let Some(lower) = &lower else { return Ok(()) };
            std::io::copy(&mut open_for_reading(&lower.path)?, &mut file)?;
            nfs::flush_writes(&file)?;
            Attributes::from_metadata(&lower.metadata).apply(&file)
        };
        restore().context("restore", &entry.path)?;
    }
    Ok(())
}

/// Whether `copy` has the mode and time of `input`, as far as its file system can store that time.
fn has_same_attributes(
    Entry { metadata: copy, .. }: &Entry,
    Entry { metadata: input, .. }: &Entry,
) -> bool {
    let [copy_time, input_time] = [copy, input].map(|file| Revision::from_metadata(file).modified);
    (copy.mode() ^ input.mode()) & 0o777 == 0 && is_same_time(copy_time, input_time)
}
