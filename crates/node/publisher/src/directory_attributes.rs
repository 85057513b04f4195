//! Publishes the attributes of directories.
//!
//! Publishers need the owner's permissions until the job ends. A directory's marker has the mode that
//! says which of them to take away then, and the time that the program has set.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, utimensat};

use crate::attributes::{Attributes, create_timestamps};
use crate::directory::{
    ATTRIBUTES_DIRECTORY, OWNER_PERMISSIONS, OutputDirectory, find_metadata, list_directory,
    read_attributes_marker, read_marker,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::extended_attributes::ExtendedAttributes;
use crate::name::OutputName;
use crate::nfs;
use crate::outside_directory_changes::{OtherEntries, visit_changed_directories};
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};

/// Follows the attributes in a marker. Release 0.3.0 lacks it, and leaves all of them to the job's end.
const APPLIED_SUFFIX: &str = " applied";

/// Gives the directory `path` all of `attributes` that cannot hinder a publisher.
pub(crate) fn apply_open_attributes(
    path: &Path,
    attributes: &Attributes,
    extended_attributes: Option<&ExtendedAttributes>,
) -> io::Result<()> {
    let file = File::open(path)?;
    extended_attributes.map_or(Ok(()), |attributes| attributes.apply(path))?;
    Attributes { mode: attributes.mode | OWNER_PERMISSIONS, modified: None, ..*attributes }
        .apply(&file)
}

impl PublishingLock {
    fn write_attributes_marker(&self, name: &OutputName, attributes: &Attributes) -> Result<()> {
        let marker = self.directory.get_attributes_path(name);
        self.directory.create_staging_parents(&marker)?;
        let value = Path::new(&(attributes.format() + APPLIED_SUFFIX)).join(name.to_staged_path());
        self.write_marker(&value, &marker)
    }

    /// Gives the published directory `name` its owner's permissions until the job ends, if it is the user's.
    pub(crate) fn make_directory_writable(&self, name: &OutputName) -> Result<()> {
        let path = self.directory.get_published_path(name);
        let is_restricted = |metadata: &fs::Metadata| {
            metadata.is_dir()
                && metadata.mode() & OWNER_PERMISSIONS != OWNER_PERMISSIONS
                && metadata.uid() == rustix::process::geteuid().as_raw()
        };
        let Some(metadata) = find_metadata(&path)?.filter(is_restricted) else { return Ok(()) };
        let attributes = Attributes { modified: None, ..Attributes::from_metadata(&metadata) };
        self.write_attributes_marker(name, &attributes)?;
        let permissions = Permissions::from_mode(attributes.mode | OWNER_PERMISSIONS);
        fs::set_permissions(&path, permissions).context("change", &path)
    }

    /// Keeps the job's end from giving the directory `name` the time that the program has set.
    fn remove_program_time(&self, name: &OutputName) -> Result<()> {
        match read_attributes_marker(&self.directory.get_attributes_path(name))? {
            Some((attributes, _)) if attributes.modified.is_some() => {
                self.write_attributes_marker(name, &Attributes { modified: None, ..attributes })
            }
            _ => Ok(()),
        }
    }

    /// Removes the time of an earlier epoch from the marker of each directory in which `changes`, or another
    /// process before them, create, replace or remove an entry. Call it before the first of them is applied.
    pub(crate) fn expire_directory_times(&self, changes: &[Change]) -> Result<()> {
        visit_changed_directories(changes, |name| {
            if self.directory.has_new_outside_change(&self.directory.staging, name)? {
                self.remove_program_time(name)?;
            }
            self.record_outside_time(name)
        })?;
        let mut changes_by_parent = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            if let Some(parent) = change.name.get_parent() {
                changes_by_parent.entry(parent).or_default().push(change);
            }
        }
        let changes_entry = |Change { name, kind, history, .. }: &Change| {
            matches!(kind, ChangeKind::Remove { .. })
                || history.is_unlinked
                || !matches!(self.directory.find_published_metadata(name), Ok(Some(_)))
        };
        for (parent, changes) in changes_by_parent {
            if let Some((attributes, _)) =
                read_attributes_marker(&self.directory.get_attributes_path(&parent))?
                && attributes.modified.is_some()
                && changes.into_iter().any(changes_entry)
            {
                self.remove_program_time(&parent)?;
            }
        }
        Ok(())
    }

    /// Gives each directory that `changes` have created the time that the program has set, so that a new
    /// generation finds either that or the time of a later change. Call it after the last of them.
    pub(crate) fn publish_directory_times(
        &self,
        changes: &[Change],
        other_entries: &OtherEntries,
    ) -> Result<()> {
        for Change { name, kind, extended_attributes, history, .. } in changes {
            if matches!(kind, ChangeKind::MakeDirectory { .. })
                && !name.is_root()
                && let Some(change_time) = history.get_last_change_time()
                && self.directory.find_outside_change_time(name)? > change_time
            {
                self.remove_program_time(name)?;
            }
            // Only the change of a new directory has extended attributes.
            if let ChangeKind::MakeDirectory { attributes } = kind
                && let Some(time) = attributes.modified
                && extended_attributes.is_some()
            {
                let path = self.directory.get_published_path(name);
                let result =
                    utimensat(CWD, &path, &create_timestamps(time), AtFlags::SYMLINK_NOFOLLOW);
                // A consumer can have taken the directory, or it can be another user's.
                let result = result.map_err(io::Error::from).tolerate(ErrorKind::NotFound);
                result.tolerate(ErrorKind::PermissionDenied).context("set the time of", &path)?;
            }
        }
        visit_changed_directories(changes, |name| self.record_own_time(name, other_entries))
    }

    /// Publishes how the program has changed the attributes of the directory `name` since `base`.
    pub(crate) fn publish_directory_attributes(
        &self,
        name: &OutputName,
        attributes: &Attributes,
        base: Option<Attributes>,
        extended_attributes: Option<&ExtendedAttributes>,
    ) -> Result<()> {
        let path = self.directory.get_published_path(name);
        // A separate output directory keeps the user's attributes. Only the program sees those of the marker.
        if path == self.directory.state_root {
            return self.write_attributes_marker(name, attributes);
        }
        // A consumer can have taken the directory. An error would repeat this step, and create it again.
        let metadata = path.metadata().tolerate(ErrorKind::NotFound).context("inspect", &path)?;
        let Some(metadata) = metadata else { return Ok(()) };
        let merged = attributes.merge_changes(base, &metadata);
        let mut merged =
            self.directory.keep_foreign_group(merged, &metadata).context("inspect", &path)?;
        merged.mode = merged.mode & !OWNER_PERMISSIONS | attributes.mode & OWNER_PERMISSIONS;
        // Another process's write protection lasts until the program changes the owner's permissions.
        let is_protected = metadata.mode() & OWNER_PERMISSIONS != OWNER_PERMISSIONS
            && base.is_some_and(|base| (base.mode ^ attributes.mode) & OWNER_PERMISSIONS == 0);
        if !is_protected {
            self.make_directory_writable(name)?;
        }
        // This fails if the lock is lost.
        self.write_attributes_marker(name, &merged)?;
        let result = match is_protected {
            true => {
                let mode = merged.mode & !OWNER_PERMISSIONS | metadata.mode() & OWNER_PERMISSIONS;
                let attributes = Attributes { mode, modified: None, ..merged };
                File::open(&path).and_then(|file| attributes.apply(&file))
            }
            false => apply_open_attributes(&path, &merged, extended_attributes),
        };
        // The directory can be another user's.
        let result = result.tolerate(ErrorKind::PermissionDenied).tolerate(ErrorKind::NotFound);
        result.map(drop).context("set the attributes of", &path)
    }
}

/// Gives the published directories their final attributes, which may forbid further publishing.
pub(crate) fn apply_directory_attributes(
    directory: &OutputDirectory,
    retired: &Path,
) -> Result<()> {
    let mut markers = Vec::new();
    for path in list_directory(&retired.join(ATTRIBUTES_DIRECTORY))? {
        let value = read_marker(&path)?.unwrap_or_default();
        let is_applied = value
            .iter()
            .next()
            .is_some_and(|text| text.to_string_lossy().ends_with(APPLIED_SUFFIX));
        markers.extend(
            read_attributes_marker(&path)?.map(|(attributes, name)| (name, attributes, is_applied)),
        );
    }
    if directory.find_previous_path(retired)?.is_some() {
        markers.retain(|(name, ..)| name.is_relative());
    }
    markers.retain(|(name, ..)| directory.resolve_name(name) != directory.state_root);
    markers.sort_by(|(left, ..), (right, ..)| right.cmp(left));
    for (name, mut attributes, is_applied) in markers {
        let path = directory.resolve_name(&name);
        // The job's end has removed its own entry from an outside directory.
        if let Some(name) = OutputName::from_path(&name).filter(|name| !name.is_outside())
            && directory.has_new_outside_change(retired, &name).unwrap_or(false)
        {
            attributes.modified = None;
        }
        let result = nfs::use_current_entry(&path, || {
            let file = File::open(&path)?;
            let published = Attributes::from_metadata(&file.metadata()?);
            let mode = published.mode & (attributes.mode | !OWNER_PERMISSIONS);
            let remaining = Attributes { mode, modified: attributes.modified, ..published };
            if is_applied { remaining } else { attributes }.apply(&file)
        });
        // The program has removed the directory, or another caller has made it unreadable.
        let result = result
            .tolerate(ErrorKind::NotFound)
            .tolerate(ErrorKind::NotADirectory)
            .tolerate(ErrorKind::PermissionDenied);
        result.context("set the attributes of", &path)?;
    }
    Ok(())
}
