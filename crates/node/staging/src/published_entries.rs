//! Lets the program see that another process has retargeted a published link, or has moved a published
//! directory. `origins` does the same for regular files.
//!
//! The marker `KEY.published` has the epoch from which on the working copy has a published twin. The
//! marker `KEY.unsealed-mode` has the attributes of a directory before the program's first change of them since then.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use respare_output_client::protocol::PathCall;
use respare_publisher::attributes::{Attributes, copy_inherited_attributes};
use respare_publisher::directory::{
    OWNER_PERMISSIONS, list_directory, read_marker, read_number_marker, remove_file_if_present,
};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::extended_attributes::ExtendedAttributes;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::publishing_lock::PublishingLock;
use respare_types::Epoch;

use crate::path_calls::is_change;
use crate::workspace::{Entry, Workspace};

const PUBLISHED_SUFFIX: &str = "published";
const UNSEALED_MODE_SUFFIX: &str = "unsealed-mode";
/// The owner's permissions are published only at the job's end.
const NON_OWNER_BITS: u32 = libc::S_ISGID | libc::S_ISVTX | 0o077;

impl Workspace {
    /// Call it before the program changes the attributes of the directory `name`. `replaced_mode` is a
    /// stricter mode than that of its working copy, which the call ends.
    pub fn mark_unsealed_mode(&self, name: &OutputName, replaced_mode: Option<u32>) -> Result<()> {
        let Some(copy) = self.find_staged(name)? else { return Ok(()) };
        let attributes = Attributes::from_metadata(&copy.metadata);
        let Some(mode) = replaced_mode else {
            let marker = self.get_marker_path(name, UNSEALED_MODE_SUFFIX);
            return self.create_marker(&marker, attributes.format());
        };
        let attributes = self.read_replaced_attributes(name)?.unwrap_or(attributes);
        let value = Attributes { mode: mode & !libc::S_IFMT, ..attributes }.format();
        self.write_text_marker(name, UNSEALED_MODE_SUFFIX, &value)
    }

    /// Returns the attributes that the program has changed, which include those that another process had set.
    pub fn read_replaced_attributes(&self, name: &OutputName) -> Result<Option<Attributes>> {
        let value = read_marker(&self.get_marker_path(name, UNSEALED_MODE_SUFFIX))?;
        Ok(value.and_then(|value| Attributes::parse(value.to_str()?)))
    }

    /// Gives the working copy of the directory `name` the permissions and the group that another process has set.
    pub fn refresh_directory_mode(&self, name: &OutputName) -> Result<()> {
        let get_changed_bits = |copy: &Entry, twin: &Entry| {
            (copy.metadata.mode() ^ twin.metadata.mode()) & NON_OWNER_BITS
        };
        let find_outdated_copy = || {
            let Some(copy) = self.find_staged(name)?.filter(|it| it.metadata.is_dir()) else {
                return Ok(None);
            };
            let Some(twin) = self.find_published(name)?.filter(|it| it.metadata.is_dir()) else {
                return Ok(None);
            };
            let is_outdated = get_changed_bits(&copy, &twin) != 0
                || copy.metadata.gid() != twin.metadata.gid()
                || twin.metadata.mode() & OWNER_PERMISSIONS != OWNER_PERMISSIONS
                || self.has_directory_mode(name)?;
            Result::Ok(is_outdated.then_some((copy, twin)))
        };
        // The publication may have ended since the first lookup.
        if find_outdated_copy()?.is_some()
            && read_marker(&self.get_marker_path(name, PUBLISHED_SUFFIX))?.is_some()
            && !self.has_unpublished_attributes(name)?
            && let Some((copy, twin)) = find_outdated_copy()?
        {
            let mode = copy.metadata.mode() ^ get_changed_bits(&copy, &twin);
            if mode != copy.metadata.mode() || copy.metadata.gid() != twin.metadata.gid() {
                copy_inherited_attributes(&twin.path, &copy.path);
                fs::set_permissions(&copy.path, fs::Permissions::from_mode(mode))
                    .context("change", &copy.path)?;
            }
            let copy = self.find_staged(name)?.unwrap_or(copy);
            self.refresh_owner_permissions(name, &copy, &twin)?;
        }
        Ok(())
    }

    /// Gives the working copy of the directory `name` the default ACL that another process has set. The launch
    /// directory's also gets the group and the setgid bit, which [`Self::refresh_directory_mode`] gives to others.
    fn refresh_inherited_attributes(&self, name: &OutputName) -> Result<()> {
        let is_launch_directory = *name == OutputName::default();
        if name.is_root() && !(is_launch_directory && self.is_shared_file_system) {
            return Ok(());
        } else if is_launch_directory {
            // It inherits from the staging directory, which has the attributes of the job's start.
            self.stage_directory(name)?;
        }
        let find_outdated_copy = || {
            let find_directory = |entry: Option<Entry>| entry.filter(|it| it.metadata.is_dir());
            let Some(copy) = find_directory(self.find_staged(name)?) else { return Ok(None) };
            let Some(twin) = find_directory(self.find_published(name)?) else { return Ok(None) };
            let find_inherited_group = |Entry { metadata, .. }: &Entry| {
                (metadata.mode() & libc::S_ISGID != 0).then_some(metadata.gid())
            };
            let result = ExtendedAttributes::has_same_default_acl(&copy.path, &twin.path);
            let is_outdated =
                result.tolerate(ErrorKind::NotFound).context("inspect", &twin.path)? == Some(false)
                    || is_launch_directory
                        && find_inherited_group(&copy) != find_inherited_group(&twin);
            Result::Ok(is_outdated.then_some((copy, twin)))
        };
        // The publication may have ended since the first lookup.
        if find_outdated_copy()?.is_some()
            && (is_launch_directory || self.is_directory_published(name)?)
            && !self.has_unpublished_attributes(name)?
            && !(is_launch_directory && self.has_separate_launch_attributes()?)
            && let Some((copy, twin)) = find_outdated_copy()?
        {
            copy_inherited_attributes(&twin.path, &copy.path);
            let mode = copy.metadata.mode() & !libc::S_ISGID | twin.metadata.mode() & libc::S_ISGID;
            fs::set_permissions(&copy.path, fs::Permissions::from_mode(mode))
                .context("change", &copy.path)?;
        }
        Ok(())
    }

    /// Returns whether the program has changed the attributes of the directory `name`, and that is not published.
    pub fn has_unpublished_attributes(&self, name: &OutputName) -> Result<bool> {
        let epoch = read_number_marker(&self.get_marker_path(name, PUBLISHED_SUFFIX))?;
        Ok(PublishingLock::peek_progress(&self.directory)? < Epoch(epoch.unwrap_or(0))
            || read_marker(&self.get_marker_path(name, UNSEALED_MODE_SUFFIX))?.is_some())
    }

    /// Returns whether the job has published its last creation, removal or change of the directory `name`.
    pub fn is_directory_published(&self, name: &OutputName) -> Result<bool> {
        if self.find_staged(name)?.is_none() {
            return Ok(self.read_whiteout(name)?.is_none());
        }
        Ok(match read_number_marker(&self.get_marker_path(name, PUBLISHED_SUFFIX))? {
            Some(0) => true,
            Some(epoch) => PublishingLock::peek_progress(&self.directory)? >= Epoch(epoch),
            None => false,
        })
    }

    /// Returns an ancestor of `names` that was published as a directory, and is now another kind of entry.
    pub fn find_replaced_ancestor<'a>(
        &self,
        names: impl Iterator<Item = &'a OutputName>,
    ) -> Result<Option<OutputName>> {
        let paths = BTreeSet::from_iter(names.flat_map(|name| name.as_path().ancestors().skip(1)));
        for name in paths.into_iter().filter_map(OutputName::from_path).filter(|it| !it.is_root()) {
            let is_replaced =
                || Result::Ok(self.find_published(&name)?.is_some_and(|it| !it.metadata.is_dir()));
            // The publication may have ended since the first lookup.
            if is_replaced()?
                && self.find_staged(&name)?.is_some_and(|copy| copy.metadata.is_dir())
                && let Some(epoch) =
                    read_number_marker(&self.get_marker_path(&name, PUBLISHED_SUFFIX))?
                && PublishingLock::peek_progress(&self.directory)? >= Epoch(epoch)
                && is_replaced()?
            {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Lets `call` see what other processes have done to the directory that it lists or changes. It has found
    /// `entry` at `name`.
    pub fn refresh_directories(
        &self,
        call: &PathCall,
        name: &OutputName,
        entry: Option<&Entry>,
    ) -> Result<()> {
        let (is_listing, is_creation) = match *call {
            PathCall::Open { flags, .. } => {
                (flags as i32 & libc::O_PATH == 0, flags as i32 & libc::O_CREAT != 0)
            }
            PathCall::Rename { .. } | PathCall::RemoveDirectory { .. } => (true, false),
            _ => (false, false),
        };
        // A new entry inherits from the working copy of its parent, which must also be writable.
        let changes_entry = match call {
            PathCall::Open { .. } => is_creation && entry.is_none(),
            call => is_change(call),
        };
        if let Some(parent) = name.get_parent().filter(|_| changes_entry) {
            if !parent.is_root() {
                self.refresh_directory_mode(&parent)?;
            }
            if entry.is_none() {
                self.refresh_inherited_attributes(&parent)?;
            }
        }
        match entry {
            Some(entry) if is_listing && entry.metadata.is_dir() => {
                self.evict_removed_entries(name)?;
                self.reveal_recreated_entries(name)
            }
            _ => Ok(()),
        }
    }

    /// Evicts the working copies in the directory `name` whose published entries another process has removed, so
    /// that a listing lacks them.
    fn evict_removed_entries(&self, name: &OutputName) -> Result<()> {
        let Some(directory) = self.find_staged(name)?.filter(|it| it.metadata.is_dir()) else {
            return Ok(());
        };
        for path in list_directory(&directory.path)? {
            let child =
                OutputName::from_path(&name.as_path().join(path.file_name().unwrap_or_default()));
            if let Some(child) = child
                && let Some(entry) = self.find_staged(&child)?
                && !self.evict_outdated_entry(&child, &entry)?
                && entry.metadata.is_file()
                && self.find_published(&child)?.is_none()
                // A holder's later write is detected only while the copy has its name.
                && !self.has_held_flag(&child)?
            {
                self.refresh_entry(&child, Some(&entry), false)?;
            }
        }
        Ok(())
    }

    /// Lets a listing of the directory `name` have the entries that another process has created under a name that
    /// the program has removed.
    pub fn reveal_recreated_entries(&self, name: &OutputName) -> Result<()> {
        // A removal gives the parent a working copy.
        if self.find_staged(name)?.is_none() {
            return Ok(());
        }
        let mut children = Vec::new();
        for lower in [self.find_published(name)?, self.find_input(name)?].into_iter().flatten() {
            let paths =
                if lower.metadata.is_dir() { list_directory(&lower.path)? } else { Vec::new() };
            let paths =
                paths.iter().filter_map(|path| Some(name.as_path().join(path.file_name()?)));
            children.extend(paths.filter_map(|path| OutputName::from_path(&path)));
        }
        let find_removed = |child| Ok(self.read_whiteout(&child)?.map(|_| child));
        let removed = nfs::run_in_snapshot(|| {
            children
                .into_iter()
                .map(find_removed)
                .filter_map(Result::transpose)
                .collect::<Result<Vec<_>>>()
        })?;
        for child in removed {
            if self.find_staged(&child)?.is_none() && !self.reveal_recreated_entry(&child)? {
                self.refresh_entry(&child, None, false)?;
            }
        }
        Ok(())
    }

    /// Records that the link or directory `name` is as its working copy once `epoch` is published.
    pub fn write_published_marker(&self, name: &OutputName, epoch: Epoch) -> Result<()> {
        self.replace_marker(&self.get_marker_path(name, PUBLISHED_SUFFIX), epoch.to_string())?;
        match epoch {
            Epoch(0) => Ok(()),
            _ => remove_file_if_present(&self.get_marker_path(name, UNSEALED_MODE_SUFFIX)),
        }
    }

    /// Call it before the program gives `name` another entry.
    pub fn remove_published_marker(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, PUBLISHED_SUFFIX))
    }

    /// Like [`Self::find_entry`], without an outdated link or directory. The publisher leaves the entry alone
    /// from now on, so a call can use it.
    pub fn find_current_entry(&self, name: &OutputName) -> Result<Option<Entry>> {
        let entry = match self.find_staged(name)? {
            Some(entry) if self.evict_outdated_entry(name, &entry)? => self.find_entry(name)?,
            Some(entry) => Some(entry),
            None if self.read_whiteout(name)?.is_none() => self.find_lower(name)?,
            None if self.reveal_recreated_entry(name)? => self.find_entry(name)?,
            None => None,
        };
        let is_directory = entry.as_ref().is_some_and(|entry| entry.metadata.is_dir());
        match !is_directory && self.claim_sealed_copy(name, entry.as_ref())? {
            true => self.find_entry(name),
            false => Ok(entry),
        }
    }

    /// Evicts the working copy `entry` of a link or directory if it is outdated. Returns whether it was.
    fn evict_outdated_entry(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        if name.is_root()
            || entry.metadata.is_file()
            || entry.path != self.get_staged_path(name)
            || self.has_twin(name, entry)?
        {
            return Ok(false);
        }
        let read_epoch = || read_number_marker(&self.get_marker_path(name, PUBLISHED_SUFFIX));
        let Some(epoch) = read_epoch()? else {
            return Ok(false);
        };
        // The publication may have ended since the first lookup.
        if PublishingLock::peek_progress(&self.directory)? < Epoch(epoch)
            || self.has_twin(name, entry)?
        {
            return Ok(false);
        }
        let evict = || {
            // Another node may have been first.
            if read_epoch()?.is_none()
                || entry.metadata.is_dir() && !self.evict_directory(name, entry)?
            {
                return Ok(());
            }
            self.remove_markers(name)?;
            if entry.metadata.is_symlink() {
                remove_file_if_present(&entry.path)?;
            }
            self.remove_published_marker(name)
        };
        self.run_locked(name, evict).map(|()| true)
    }

    fn has_twin(&self, name: &OutputName, copy: &Entry) -> Result<bool> {
        Ok(match self.find_published(name)? {
            Some(twin) if twin.metadata.is_symlink() && copy.metadata.is_symlink() => {
                read_marker(&twin.path)? == read_marker(&copy.path)?
            }
            twin => twin.is_some_and(|twin| twin.metadata.is_dir() && copy.metadata.is_dir()),
        })
    }

    /// Returns `false` if the directory stays, because it holds unpublished changes.
    fn evict_directory(&self, name: &OutputName, directory: &Entry) -> Result<bool> {
        self.evict_removed_entries(name)?;
        let result = fs::remove_dir(&directory.path).tolerate(ErrorKind::NotFound);
        Ok(result
            .tolerate(ErrorKind::DirectoryNotEmpty)
            .context("remove", &directory.path)?
            .is_some())
    }
}
