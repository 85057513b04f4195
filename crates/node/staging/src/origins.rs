//! Keeps a working copy consistent with what other processes do to its original.
//!
//! The user may edit a file of which the program has a copy, as it does when Fortran opens a control
//! file. Such a copy must neither be published over the edit, nor hide it. A name has these markers:
//!
//! | Suffix | Value |
//! |---|---|
//! | `origin` | An [`Origin`]. |
//! | `discarded` | The published revision when the program last truncated, replaced or removed the file. |
//! | `checksum` | That of the discarded revision, if the program has removed a small file, or has read it and then discarded it. |
//! | `refreshed` | None. The copy has taken over an edit since it was last sealed. |
//! | `observed` | The epoch of the origin, and the inode with which a call has found it published. |
//! | `held` | None. A process held the copy open at the last seal. |

use std::fs::{self, File, Metadata};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use respare_coding::compute_checksum;
use respare_publisher::attributes::{Attributes, overwrite_file};
use respare_publisher::directory::{
    generate_unique_name, read_marker, remove_file_if_present, replace_shared_path,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;
use respare_publisher::other_writers::report_conflict;
use respare_publisher::publishing_lock::PublishingLock;
use respare_publisher::record::ChangeKind;
use respare_publisher::revision::{Predecessors, Revision};
use respare_types::Epoch;

use crate::read_only_directories::remove_working_copy;
use crate::readers::compare_files;
use crate::remote_mappings::report_edited_mapping;
use crate::workspace::{Entry, Layer, Workspace};

const ORIGIN_SUFFIX: &str = "origin";
const DISCARDED_SUFFIX: &str = "discarded";
const CHECKSUM_SUFFIX: &str = "checksum";
/// Up to this length, a removed file can be told from a new one that the user writes in its place.
const MAX_CHECKSUM_BYTES: u64 = 64 << 10;
/// Up to this length, a file that the program reads and then rewrites is checked for a lost update.
const MAX_COUNTER_BYTES: u64 = 4 << 10;
const MAX_READ_NAME_COUNT: usize = 65_536;
const REFRESHED_SUFFIX: &str = "refreshed";
const OBSERVED_SUFFIX: &str = "observed";
const HELD_SUFFIX: &str = "held";
const FLAG_VALUE: &str = "true";

/// The state that a working copy had when it was made or last sealed.
#[derive(Clone, Copy, Default)]
struct Origin {
    /// Of the file from which the copy was made, or 0.
    inode: u64,
    /// Whether the job has since published another file in its place.
    is_superseded: bool,
    /// The epoch whose publication gives the original this state.
    epoch: Epoch,
    mode: u32,
    group_id: u32,
    /// Whether there was no entry of any type.
    is_removed: bool,
    /// Of the last refresh that has overwritten bytes of the copy, or 0; see `remote_mappings`.
    refresh_id: u64,
    /// `None` if there was no regular file.
    revision: Option<Revision>,
}

impl Origin {
    fn from_metadata(metadata: &Metadata) -> Self {
        let revision = Some(Revision::from_metadata(metadata));
        Self {
            inode: metadata.ino(),
            mode: metadata.mode(),
            group_id: metadata.gid(),
            revision,
            ..Self::default()
        }
    }

    fn format(&self) -> String {
        let revision = self.revision.as_ref().map(Revision::format).unwrap_or_default();
        format!(
            "{},{},{},{},{},{},{},{revision}",
            self.inode,
            self.is_superseded,
            self.epoch,
            self.mode,
            self.group_id,
            self.is_removed,
            self.refresh_id
        )
    }

    fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split(',');
        Some(Self {
            inode: fields.next()?.parse().ok()?,
            is_superseded: fields.next()?.parse().ok()?,
            epoch: Epoch(fields.next()?.parse().ok()?),
            mode: fields.next()?.parse().ok()?,
            group_id: fields.next()?.parse().ok()?,
            is_removed: fields.next()?.parse().ok()?,
            refresh_id: fields.next()?.parse().ok()?,
            revision: Revision::parse(fields.next()?),
        })
    }

    fn has_content(&self, entry: Option<&Entry>) -> bool {
        match (self.revision, entry) {
            (Some(revision), Some(entry)) => revision.matches(&entry.metadata),
            (revision, entry) => revision.is_none() && entry.is_none(),
        }
    }

    fn matches(&self, copy: &Entry) -> bool {
        self.has_content(Some(copy)) && (self.mode ^ copy.metadata.mode()) & 0o777 == 0
    }

    /// Returns whether `original` has other permissions or another group now, and the program has not changed those of `copy`.
    fn misses_mode(&self, copy: &Entry, original: &Entry) -> bool {
        let is_equal = |Entry { metadata, .. }: &Entry| {
            (self.mode ^ metadata.mode()) & 0o777 == 0 && self.group_id == metadata.gid()
        };
        self.has_content(Some(original)) && is_equal(copy) && !is_equal(original)
    }

    /// Returns whether `original` is known to be the file from which the copy was made.
    fn is_same_file(&self, original: &Entry) -> bool {
        !self.is_superseded && self.inode == original.metadata.ino()
    }
}

/// What another process has done to a name since the job last saw or published it.
struct Edit {
    origin: Origin,
    /// `None` if the file was removed.
    original: Option<Entry>,
}

fn refuse_held_file(name: &OutputName) -> OutputError {
    OutputError::Unprotected(format!(
        "another process has changed \"{name}\" while a rank holds it open, and that rank would not \
         see the change; edit a file only while the program has it closed"
    ))
}

fn report_concurrent_update(published: &Entry) -> OutputError {
    OutputError::Outdated(format!(
        "another process has updated {} too, so the program repeats its update",
        published.path.display()
    ))
}

/// Returns the checksum of the first `length` bytes of `entry`, or `None` if it is unreadable.
fn compute_prefix_checksum(entry: &Entry, length: u64) -> Option<String> {
    let mut bytes = Vec::new();
    File::open(&entry.path).ok()?.take(length).read_to_end(&mut bytes).ok()?;
    Some(compute_checksum(&bytes).to_string())
}

impl Workspace {
    fn read_text_marker(&self, name: &OutputName, suffix: &str) -> Result<Option<String>> {
        let value = read_marker(&self.get_marker_path(name, suffix))?;
        Ok(value.map(|value| value.to_string_lossy().into()))
    }

    pub fn write_text_marker(&self, name: &OutputName, suffix: &str, value: &str) -> Result<()> {
        self.swap_marker(&self.get_marker_path(name, suffix), value.as_ref())
    }

    /// Other nodes see the old value or the new one.
    pub fn swap_marker(&self, path: &Path, value: &Path) -> Result<()> {
        let temporary = path.with_file_name(generate_unique_name("marker"));
        self.create_marker(&temporary, value)?;
        replace_shared_path(&temporary, path)
    }

    /// Removes a marker, and returns its value.
    pub fn take_text_marker(&self, name: &OutputName, suffix: &str) -> Result<Option<String>> {
        let Some(value) = self.read_text_marker(name, suffix)? else { return Ok(None) };
        remove_file_if_present(&self.get_marker_path(name, suffix)).map(|()| Some(value))
    }

    fn read_origin(&self, name: &OutputName) -> Result<Option<Origin>> {
        Ok(self.read_text_marker(name, ORIGIN_SUFFIX)?.as_deref().and_then(Origin::parse))
    }

    fn find_lower_file(&self, name: &OutputName) -> Result<Option<Entry>> {
        Ok(self.find_lower(name)?.filter(|entry| entry.metadata.is_file()))
    }

    /// Call it before `original` gets a working copy.
    pub fn record_origin(&self, name: &OutputName, original: &Entry) -> Result<()> {
        let mut origin = Origin::from_metadata(&original.metadata);
        origin.revision.take_if(|_| !original.metadata.is_file());
        self.create_marker(&self.get_marker_path(name, ORIGIN_SUFFIX), origin.format())
    }

    /// Records that the working copy of `name`, with the metadata `copy`, was just made from `original`.
    pub fn replace_origin(
        &self,
        name: &OutputName,
        original: &Entry,
        copy: &Metadata,
    ) -> Result<()> {
        let origin = Origin { inode: original.metadata.ino(), ..Origin::from_metadata(copy) };
        self.write_text_marker(name, ORIGIN_SUFFIX, &origin.format())
    }

    /// Gives `target`, another link to the published file `source`, the origin of `source`.
    pub fn copy_origin(&self, source: &OutputName, target: &OutputName) -> Result<()> {
        [ORIGIN_SUFFIX, DISCARDED_SUFFIX].into_iter().try_for_each(|suffix| {
            match self.read_text_marker(source, suffix)? {
                Some(value) => self.write_text_marker(target, suffix, &value),
                None => self.take_text_marker(target, suffix).map(drop),
            }
        })
    }

    /// Returns whether all sealed changes of `name` are published.
    pub fn is_origin_published(&self, name: &OutputName) -> Result<bool> {
        let epoch = self.read_origin(name)?.unwrap_or_default().epoch;
        Ok(epoch == Epoch(0) || epoch <= PublishingLock::peek_progress(&self.directory)?)
    }

    /// Records that the program can derive a new version of `name` from the content of `entry`.
    pub fn record_read(&mut self, name: &OutputName, entry: &Entry) {
        if entry.metadata.is_file()
            && entry.metadata.len() <= MAX_COUNTER_BYTES
            && self.read_names.len() < MAX_READ_NAME_COUNT
            && !self.read_names.contains(name)
        {
            self.read_names.insert(name.clone());
        }
    }

    /// Fails if another process has given the `published` file the content of the rewritten working `copy`, and the
    /// program has read another content. The publisher would accept that as a cache, although both can have raised
    /// one counter. A rollback is right for either.
    pub fn check_equal_update(
        &self,
        name: &OutputName,
        copy: &Entry,
        published: &Entry,
    ) -> Result<()> {
        let length = copy.metadata.len();
        if length == published.metadata.len()
            && length <= MAX_COUNTER_BYTES
            && let Some(old_checksum) = self.read_text_marker(name, CHECKSUM_SUFFIX)?
            && self.find_edit(name)?.is_some()
            && compute_prefix_checksum(published, length).is_some_and(|it| it != old_checksum)
            && self.has_same_content(name, copy, published)?
        {
            return Err(report_concurrent_update(published));
        }
        Ok(())
    }

    /// Records which content `event` discards, if any.
    pub fn record_discard(&self, name: &OutputName, event: NameEvent) -> Result<()> {
        if !matches!(event, NameEvent::Rewrite | NameEvent::Replace | NameEvent::Remove) {
            return Ok(());
        }
        let Some(entry) = self.find_published(name)?.filter(|entry| entry.metadata.is_file())
        else {
            return Ok(());
        };
        // An earlier epoch is about to remove that file. A late publication of this one would miss it.
        if event == NameEvent::Replace
            && self.read_origin(name)?.is_some_and(|origin| origin.is_removed)
            && !self.is_origin_published(name)?
        {
            return Ok(());
        }
        let value = Revision::from_metadata(&entry.metadata).format();
        let length = entry.metadata.len();
        if event == NameEvent::Remove || self.read_names.contains(name) {
            match (length <= MAX_CHECKSUM_BYTES).then(|| compute_prefix_checksum(&entry, length)) {
                Some(Some(checksum)) => self.write_text_marker(name, CHECKSUM_SUFFIX, &checksum)?,
                _ => drop(self.take_text_marker(name, CHECKSUM_SUFFIX)?),
            }
        }
        match self.read_text_marker(name, DISCARDED_SUFFIX)? {
            Some(old_value) if old_value == value => Ok(()),
            _ => self.write_text_marker(name, DISCARDED_SUFFIX, &value),
        }
    }

    /// Makes `kind`, which `epoch` publishes, the origin of `name`. Returns what it may overwrite.
    pub fn advance_origin(
        &self,
        name: &OutputName,
        kind: &ChangeKind,
        epoch: Epoch,
    ) -> Result<Predecessors> {
        let previous = self.read_origin(name)?;
        let mut base = previous.and_then(|origin| origin.revision);
        // A tail file has no origin, and the copy of a newer input replaces an earlier job's file.
        if previous
            .map_or(matches!(kind, ChangeKind::Patch { .. }), |origin| origin.epoch == Epoch(0))
            && (previous.is_none() || self.find_input(name)?.is_some())
        {
            base = self.find_published(name)?.map(|entry| Revision::from_metadata(&entry.metadata));
        }
        let discarded = self.take_text_marker(name, DISCARDED_SUFFIX)?;
        let mut origin =
            Origin { epoch, revision: Revision::from_change(kind), ..previous.unwrap_or_default() };
        origin.is_removed = matches!(kind, ChangeKind::Remove { .. });
        origin.is_superseded |= !matches!(kind, ChangeKind::Patch { .. });
        if let ChangeKind::Replace { attributes, .. } | ChangeKind::Patch { attributes, .. } = kind
        {
            (origin.mode, origin.group_id) = (attributes.mode, attributes.group_id);
        }
        self.write_text_marker(name, ORIGIN_SUFFIX, &origin.format())?;
        Ok([base, discarded.as_deref().and_then(Revision::parse)])
    }

    /// Returns whether `name` has taken over an edit since the last call.
    pub fn take_refreshed_flag(&self, name: &OutputName) -> Result<bool> {
        Ok(self.take_text_marker(name, REFRESHED_SUFFIX)?.is_some())
    }

    pub fn set_held_flag(&self, name: &OutputName, is_held: bool) -> Result<()> {
        let path = self.get_marker_path(name, HELD_SUFFIX);
        if is_held { self.create_marker(&path, FLAG_VALUE) } else { remove_file_if_present(&path) }
    }

    pub fn has_held_flag(&self, name: &OutputName) -> Result<bool> {
        Ok(self.read_text_marker(name, HELD_SUFFIX)?.is_some())
    }

    /// Records which file the job has published as `name`, to tell an edit of it from a replacement.
    fn observe_published_inode(&self, name: &OutputName) -> Result<()> {
        if let Some(origin) = self.read_origin(name)?.filter(|origin| origin.is_superseded)
            && self.read_observed_inode(name, &origin)?.is_none()
            && let Some(file) = self.find_published(name)?
            && origin.has_content(Some(&file))
        {
            let value = format!("{} {}", origin.epoch, file.metadata.ino());
            self.write_text_marker(name, OBSERVED_SUFFIX, &value)?;
        }
        Ok(())
    }

    fn read_observed_inode(&self, name: &OutputName, origin: &Origin) -> Result<Option<u64>> {
        let value = self.read_text_marker(name, OBSERVED_SUFFIX)?.unwrap_or_default();
        Ok(value.strip_prefix(&format!("{} ", origin.epoch)).and_then(|text| text.parse().ok()))
    }

    fn find_edit(&self, name: &OutputName) -> Result<Option<Edit>> {
        let origin = self.read_origin(name)?.unwrap_or_default();
        self.compare_origin(name, origin, self.find_lower_file(name)?.as_ref())
    }

    /// Like [`Self::find_edit`], after the lookups of `origin` and then of `original`.
    fn compare_origin(
        &self,
        name: &OutputName,
        mut origin: Origin,
        original: Option<&Entry>,
    ) -> Result<Option<Edit>> {
        let is_unchanged = |original: Option<&Entry>| {
            let own = original.filter(|_| origin.revision.is_some_and(|revision| revision.is_own));
            let has_edit =
                own.map_or(Ok(None), |own| self.directory.has_foreign_edit(name, &own.metadata))?;
            Ok(origin.has_content(original) && has_edit != Some(true))
        };
        if is_unchanged(original)?
            || origin.epoch > Epoch(0)
                && PublishingLock::peek_progress(&self.directory)? < origin.epoch
        {
            return Ok(None);
        }
        // The publication may have ended since the first lookup.
        let original = self.find_lower_file(name)?;
        let discarded = self.read_text_marker(name, DISCARDED_SUFFIX)?;
        let discarded = discarded.as_deref().and_then(Revision::parse);
        let is_known = is_unchanged(original.as_ref())?
            || original
                .as_ref()
                .zip(discarded)
                .is_some_and(|(entry, old)| old.matches(&entry.metadata))
            || original.as_ref().map_or(Ok(false), |it| self.is_written_through_link(name, it))?;
        if let Some(inode) = original.as_ref().map(|original| original.metadata.ino())
            && self.read_observed_inode(name, &origin)? == Some(inode)
        {
            (origin.inode, origin.is_superseded) = (inode, false);
        }
        Ok((!is_known).then_some(Edit { origin, original }))
    }

    /// Fails if another process has edited the `published` file, and has left it with the length and the time of
    /// the changed working `copy`. The publisher would take that file for its own work.
    pub fn check_simultaneous_edit(
        &self,
        name: &OutputName,
        copy: &Entry,
        published: &Entry,
    ) -> Result<()> {
        if Revision::from_metadata(&copy.metadata).matches(&published.metadata)
            && published.metadata.is_file()
            && self.find_edit(name)?.is_some()
            && !self.has_same_content(name, copy, published)?
        {
            return Err(report_conflict(&published.path));
        }
        Ok(())
    }

    /// Returns whether the working copy `entry` is as it was made or sealed, and its original no longer is.
    pub fn is_outdated_copy(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        Ok(self.find_edit(name)?.is_some_and(|edit| edit.origin.matches(entry)))
    }

    /// Returns the unchanged working copy of `name` if it lacks an edit that its holders would see in a plain
    /// run, and whether that is known to be an edit in place.
    fn find_missed_edit(&self, name: &OutputName) -> Result<Option<(Entry, bool)>> {
        let Some(Edit { origin, original: Some(original) }) = self.find_edit(name)? else {
            return Ok(None);
        };
        // In a plain run too, a descriptor keeps the old content of a file that is replaced.
        let may_be_same_file = origin.is_superseded || origin.is_same_file(&original);
        match self.find_staged(name)?.filter(|copy| may_be_same_file && origin.matches(copy)) {
            Some(copy) if !self.has_same_content(name, &copy, &original)? => {
                Ok(Some((copy, origin.is_same_file(&original))))
            }
            _ => Ok(None),
        }
    }

    /// Fails if a process that holds the unchanged working copy of `name` open has missed an edit.
    pub fn check_held_copy(&self, name: &OutputName) -> Result<()> {
        self.find_missed_edit(name)?.map_or(Ok(()), |_| Err(refuse_held_file(name)))
    }

    /// Like [`Self::check_held_copy`], for a copy that a process maps. The last seal has found no edit, so a
    /// rollback repeats all loads that can have missed it.
    pub fn check_mapped_copy(&self, name: &OutputName) -> Result<()> {
        match self.find_missed_edit(name)? {
            Some((_, true)) => Err(report_edited_mapping(name)),
            Some((_, false)) => Err(refuse_held_file(name)),
            None => Ok(()),
        }
    }

    /// Like [`Self::check_held_copy`], for a copy that no process maps. An earlier `read` would have refreshed
    /// it, so it can take over an edit in place now.
    pub fn refresh_held_copy(&self, name: &OutputName) -> Result<()> {
        match self.find_missed_edit(name)? {
            Some((copy, true)) => self.refresh_entry(name, Some(&copy), true).map(drop),
            Some((_, false)) => Err(refuse_held_file(name)),
            None => Ok(()),
        }
    }

    /// Returns whether another process has taken `name` from the file of which this generation has a working copy.
    /// Fails if that cannot be told from an edit in place.
    pub fn has_lost_name(&self, name: &OutputName) -> Result<bool> {
        let edit = self.find_edit(name)?.filter(|edit| edit.origin.revision.is_some());
        match edit {
            None => Ok(false),
            Some(Edit { original: None, .. }) => Ok(true),
            Some(Edit { origin, original: Some(original) }) if !origin.is_superseded => {
                Ok(!origin.is_same_file(&original))
            }
            Some(Edit { original: Some(original), .. }) => match self.find_staged(name)? {
                Some(copy) if !self.has_same_content(name, &copy, &original)? => {
                    Err(refuse_held_file(name))
                }
                _ => Ok(false),
            },
        }
    }

    /// Returns the working copy of `name` if it is as it was made or sealed, and that state is published.
    pub fn find_unchanged_copy(&self, name: &OutputName) -> Result<Option<Entry>> {
        let origin = self.read_origin(name)?.unwrap_or_default();
        match self.find_staged(name)?.filter(|copy| origin.has_content(Some(copy))) {
            Some(copy) if self.is_origin_published(name)? => Ok(Some(copy)),
            _ => Ok(None),
        }
    }

    /// Gives the open, unchanged working copy of `name` what another process has written to its original.
    pub fn refresh_open_copy(&self, name: &OutputName, may_use_files: bool) -> Result<()> {
        self.observe_published_inode(name)?;
        // The file can be published, and then edited, before the rest of its epoch is published.
        if let Some(origin) = self.read_origin(name)?
            && let Some(inode) = self.read_observed_inode(name, &origin)?
            && let Some(file) = self.find_published(name)?
            && file.metadata.ino() == inode
            && inode != origin.inode
            && !origin.has_content(Some(&file))
            && !self.is_origin_published(name)?
        {
            return Err(OutputError::Locked);
        }
        let Some(Edit { origin, original: Some(original) }) = self.find_edit(name)? else {
            return Ok(());
        };
        match self
            .find_staged(name)?
            .filter(|copy| origin.is_same_file(&original) && origin.matches(copy))
        {
            Some(_) if !may_use_files => Err(OutputError::Frozen),
            Some(copy) => self.refresh_entry(name, Some(&copy), true).map(drop),
            // No call has seen the published inode, so an edit cannot be told from a replacement.
            None if origin.is_superseded => self.check_held_copy(name),
            // The file was replaced. A second lookup could find its inode number on a later replacement.
            None => Ok(()),
        }
    }

    /// Makes what another process has done to `name` visible, where the program would see `entry`.
    /// Returns whether that has changed anything. `is_read` says that the call may read the content.
    pub fn refresh_entry(
        &self,
        name: &OutputName,
        entry: Option<&Entry>,
        is_read: bool,
    ) -> Result<bool> {
        let is_shadowed = match entry {
            Some(entry) => entry.layer == Layer::Staged && entry.metadata.is_file(),
            None => self.read_whiteout(name)?.is_some(),
        };
        if is_shadowed && is_read {
            self.observe_published_inode(name)?;
        }
        if !is_shadowed {
            return Ok(false);
        }
        let (origin, original) =
            (self.read_origin(name)?.unwrap_or_default(), self.find_lower_file(name)?);
        self.check_remote_refresh(name, origin.refresh_id)?;
        if self.compare_origin(name, origin, original.as_ref())?.is_none() {
            let may_refresh =
                entry.zip(original).is_some_and(|(copy, it)| origin.misses_mode(copy, &it));
            return if may_refresh { self.refresh_file_mode(name) } else { Ok(false) };
        }
        let mut is_refreshed = false;
        self.run_locked(name, || {
            // Another node may have been first.
            let Some(edit) = self.find_edit(name)? else {
                is_refreshed = true;
                return Ok(());
            };
            is_refreshed = self.apply_edit(name, edit, is_read)?;
            Ok(())
        })?;
        Ok(is_refreshed)
    }

    /// Removes the whiteout of `name` if its removal is published, and another process has since created a directory
    /// or a link there. Returns whether it has. [`Self::refresh_entry`] does that for a file.
    pub fn reveal_recreated_entry(&self, name: &OutputName) -> Result<bool> {
        let is_recreated = || {
            let find_other =
                || Result::Ok(self.find_lower(name)?.is_some_and(|it| !it.metadata.is_file()));
            // The publication may have ended since the first lookup.
            Result::Ok(
                self.read_origin(name)?.is_some_and(|origin| origin.is_removed)
                    && find_other()?
                    && self.is_origin_published(name)?
                    && find_other()?,
            )
        };
        if !is_recreated()? {
            return Ok(false);
        }
        self.run_locked(name, || {
            // Another node may have been first.
            if !is_recreated()? || self.find_staged(name)?.is_some() {
                return Ok(());
            }
            self.write_text_marker(name, REFRESHED_SUFFIX, FLAG_VALUE)?;
            self.remove_markers(name)
        })?;
        Ok(true)
    }

    /// Gives the working copy of `name` the permissions and the group that another process has set. Returns whether it has.
    fn refresh_file_mode(&self, name: &OutputName) -> Result<bool> {
        let mut is_refreshed = false;
        // The name can also have another file by now, whose removal of the original is not published.
        if !self.is_origin_published(name)?
            || self.read_text_marker(name, DISCARDED_SUFFIX)?.is_some()
                && self.has_new_identity(name)?
                && Some(self.assign_identity(name)?)
                    != self.directory.read_published_identity(name)?
        {
            return Ok(false);
        }
        self.run_locked(name, || {
            let origin = self.read_origin(name)?.unwrap_or_default();
            if let Some((copy, original)) = self.find_staged(name)?.zip(self.find_lower_file(name)?)
                && origin.misses_mode(&copy, &original)
            {
                // The copy cannot get a group of which the user is no member.
                let result = chown(&copy.path, None, Some(original.metadata.gid()));
                let result =
                    result.tolerate(ErrorKind::PermissionDenied).tolerate(ErrorKind::InvalidInput);
                let is_changed = result.context("change", &copy.path)?.flatten().is_some();
                let group_id = if is_changed { original.metadata.gid() } else { origin.group_id };
                let mode = original.metadata.mode();
                fs::set_permissions(&copy.path, original.metadata.permissions())
                    .context("change", &copy.path)?;
                self.write_text_marker(
                    name,
                    ORIGIN_SUFFIX,
                    &Origin { mode, group_id, ..origin }.format(),
                )?;
                is_refreshed = true;
            }
            Ok(())
        })?;
        Ok(is_refreshed)
    }

    /// Returns whether `original` no longer starts with the revision `removed`, whose removal is not
    /// published. In a plain run, that content would not have been there to append to.
    fn is_rewritten(&self, name: &OutputName, removed: Revision, original: &Entry) -> Result<bool> {
        if removed.length == 0 || original.metadata.len() == 0 {
            return Ok(true);
        }
        let Some(old_checksum) = self.read_text_marker(name, CHECKSUM_SUFFIX)? else {
            return Ok(false);
        };
        Ok(compute_prefix_checksum(original, removed.length).is_some_and(|new| new != old_checksum))
    }

    fn apply_edit(&self, name: &OutputName, edit: Edit, is_read: bool) -> Result<bool> {
        let Edit { origin, original } = edit;
        let mark_refreshed = || self.write_text_marker(name, REFRESHED_SUFFIX, FLAG_VALUE);
        let Some(copy) = self.find_staged(name)? else {
            let discarded = self.read_text_marker(name, DISCARDED_SUFFIX)?;
            let is_new = match (discarded.as_deref().and_then(Revision::parse), &original) {
                (Some(removed), Some(original)) if original.layer == Layer::Published => {
                    let is_new = self.is_rewritten(name, removed, original)?;
                    if !is_new && is_read {
                        return Err(report_conflict(&original.path));
                    }
                    is_new
                }
                // The removal of the old file is published.
                (removed, _) => {
                    removed.is_none() && origin.epoch > Epoch(0) && origin.revision.is_none()
                }
            };
            if !is_new {
                return Ok(false);
            }
            return mark_refreshed().and_then(|()| self.remove_markers(name)).map(|()| true);
        };
        let is_current = match &original {
            Some(original @ Entry { metadata, .. }) => {
                Revision::from_metadata(metadata).matches(&copy.metadata)
                    // An edit in the clock tick of the program's last write has the same time.
                    && (origin.matches(&copy)
                        || self.directory.has_foreign_edit(name, metadata)? != Some(true)
                            && (metadata.ino() == copy.metadata.ino()
                                || self.has_same_content(name, &copy, original)?))
            }
            None => false,
        };
        // An empty file has no content to lose. Several jobs truncate a lock file, and the seal detects an
        // emptied log.
        let is_original_empty = original.as_ref().is_some_and(|it| it.metadata.len() == 0);
        let are_both_empty = is_original_empty && copy.metadata.len() == 0;
        // Only other processes change a sealed copy, through its published name.
        if !is_current && !origin.matches(&copy) && !self.is_sealed_copy(name, &copy)? {
            let has_lost_base = origin.revision.is_some_and(|base| {
                original.is_none() || is_original_empty && base.length > 0 && !are_both_empty
            });
            // A copy that the program has rewritten has none of that content.
            if is_read && has_lost_base && self.read_text_marker(name, DISCARDED_SUFFIX)?.is_none()
            {
                self.record_outdated_use(name)?;
            }
            let is_read = is_read && !is_original_empty;
            // The program could write what it reads now to a new version, which would lack the edit.
            return match original.filter(|original| is_read && original.layer == Layer::Published) {
                Some(original) => Err(report_conflict(&original.path)),
                None => Ok(false),
            };
        }
        // After the refresh, nothing would show that a mapping has missed the edit.
        if !is_current && original.is_some() {
            self.check_host_mappings()?;
        }
        mark_refreshed()?;
        match original {
            Some(original) if is_current || are_both_empty || origin.is_same_file(&original) => {
                // An append changes no byte that a process has mapped.
                let is_overwritten =
                    !is_current && !compare_files(&copy.path, &original.path).unwrap_or(false);
                let mut refresh_id = origin.refresh_id;
                if is_overwritten {
                    refresh_id =
                        compute_checksum(generate_unique_name("refresh").as_bytes()).max(1);
                    self.record_checked_refresh(name, refresh_id)?;
                }
                let copy = match is_current {
                    true => copy.metadata,
                    false => {
                        self.detach_sealed_copy(name, &copy, false)?;
                        overwrite_file(&original.path, &copy.path)
                            .context("copy", &original.path)?
                    }
                };
                let inode = original.metadata.ino();
                let origin = Origin { inode, refresh_id, ..Origin::from_metadata(&copy) };
                self.write_text_marker(name, ORIGIN_SUFFIX, &origin.format())?;
            }
            _ if self.has_held_flag(name)? => {
                return Err(refuse_held_file(name));
            }
            _ => {
                self.remove_markers(name)?;
                remove_working_copy(&copy.path)?;
            }
        }
        Ok(true)
    }

    /// Lets the next seal compare `name`, whose working copy the publisher has removed, with its published file.
    pub fn forget_origin(&self, name: &OutputName) -> Result<()> {
        self.write_text_marker(name, REFRESHED_SUFFIX, FLAG_VALUE)?;
        self.remove_origin(name)
    }

    /// Forgets the origin of `name` if all `length` bytes of its tail file are published, and another
    /// process has since changed that file. Returns whether it has.
    pub fn forget_edited_origin(&self, name: &OutputName, length: u64) -> Result<bool> {
        let revision = self.find_edit(name)?.and_then(|edit| edit.origin.revision);
        if revision.is_none_or(|revision| revision.length != length) {
            return Ok(false);
        }
        self.write_text_marker(name, REFRESHED_SUFFIX, FLAG_VALUE)?;
        self.remove_markers(name).map(|()| true)
    }

    /// Returns the mode and the group of the file `name` when it was last sealed, or copied from the published one.
    pub fn read_origin_attributes(&self, name: &OutputName) -> Result<Option<Attributes>> {
        match self.read_origin(name)? {
            Some(Origin { revision: Some(_), inode, epoch, mode, group_id, .. })
                if epoch > Epoch(0)
                    || self.find_published(name)?.is_some_and(|it| it.metadata.ino() == inode) =>
            {
                Ok(Some(Attributes { mode: mode & !libc::S_IFMT, group_id, modified: None }))
            }
            _ => Ok(None),
        }
    }

    pub fn read_refresh_id(&self, name: &OutputName) -> Result<u64> {
        Ok(self.read_origin(name)?.unwrap_or_default().refresh_id)
    }

    pub fn read_origin_length(&self, name: &OutputName) -> Result<Option<u64>> {
        Ok(self.read_origin(name)?.and_then(|origin| Some(origin.revision?.length)))
    }

    pub fn remove_origin(&self, name: &OutputName) -> Result<()> {
        self.take_text_marker(name, DISCARDED_SUFFIX)?;
        self.take_text_marker(name, CHECKSUM_SUFFIX)?;
        let Some(origin) = self.read_origin(name)? else { return Ok(()) };
        self.take_text_marker(name, OBSERVED_SUFFIX)?;
        if origin.inode != 0 {
            self.remove_copy_markers(name, origin.inode)?;
        }
        remove_file_if_present(&self.get_marker_path(name, ORIGIN_SUFFIX))
    }
}
