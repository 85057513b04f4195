//! Keeps the hard links of a published file joined when the program renames or removes one of them.
//!
//! The file gets a *private link* in a staging directory. The seal publishes the content in place under
//! that name, which reaches all other links, and makes each new name a link to it.
//!
//! ```text
//! links/INODE                          a marker with the path of the private link
//! generation-G/linked/pending/INODE    the ticket of the first such call since the last seal
//!     linked/INODE.orphan              the working copy of a holder that the program has removed
//!     markers/KEY.relinked             the name becomes a link; the revision of its working copy then
//! ```

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::ORPHAN_SUFFIX;
use respare_publisher::attributes::overwrite_file;
use respare_publisher::directory::{
    find_metadata, list_directory, read_marker, read_number_marker, remove_file_if_present,
    rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, Result, refuse};
use respare_publisher::journal::EventKind;
use respare_publisher::link_search::LINKS_DIRECTORY;
use respare_publisher::name::OutputName;
use respare_publisher::order::{History, NameEvent, Stamp};
use respare_publisher::record::{Change, ChangeKind, Content};
use respare_publisher::remote::find_mount;
use respare_publisher::revision::Revision;
use respare_types::Epoch;

use crate::hard_links::LINKED_NAME;
use crate::location::Location;
use crate::read_only_directories::replace_working_copy;
use crate::rounds::Usages;
use crate::sealer::seal_superseded_entry;
use crate::workspace::{Access, Entry, Layer, Workspace};

const RELINKED_SUFFIX: &str = "relinked";

/// The source of a rename, if it is one of several links.
pub struct LinkedSource {
    inode: u64,
    is_holder: bool,
}

impl Workspace {
    fn get_pending_directory(&self) -> PathBuf {
        self.root.join(LINKED_NAME).join("pending")
    }

    pub fn get_pending_path(&self, inode: u64) -> PathBuf {
        self.get_pending_directory().join(inode.to_string())
    }

    /// Returns the path of the orphan of the file `inode`, on the file system of its private link.
    pub fn find_orphan_path(&self, inode: u64) -> Result<PathBuf> {
        let link = read_marker(&self.get_private_marker_path(inode))?;
        let staging = link.as_deref().and_then(Path::parent).unwrap_or(&self.directory.staging);
        let generation = staging.join(self.root.file_name().unwrap_or_default());
        Ok(generation.join(LINKED_NAME).join(format!("{inode}{ORPHAN_SUFFIX}")))
    }

    fn get_private_marker_path(&self, inode: u64) -> PathBuf {
        self.directory.staging.join(LINKS_DIRECTORY).join(inode.to_string())
    }

    pub fn read_private_name(&self, inode: u64) -> Result<Option<OutputName>> {
        let path = read_marker(&self.get_private_marker_path(inode))?;
        Ok(path.as_deref().and_then(OutputName::from_path))
    }

    pub fn find_private_link(&self, inode: u64) -> Result<Option<Entry>> {
        let Some(name) = self.read_private_name(inode)? else { return Ok(None) };
        Ok(self.find_published(&name)?.filter(|file| file.metadata.ino() == inode))
    }

    /// Returns the private name and link of the file that has had the number `inode`. The successor of a
    /// fenced publisher may have replaced it with a copy, which then gets a marker too.
    pub fn follow_private_link(&self, inode: u64) -> Result<Option<(OutputName, Entry)>> {
        let Some(name) = self.read_private_name(inode)? else { return Ok(None) };
        let Some(file) = self.find_published(&name)? else { return Ok(None) };
        let inode = file.metadata.ino();
        self.create_marker(&self.get_private_marker_path(inode), name.as_path())?;
        Ok(self.read_private_name(inode)?.zip(self.find_private_link(inode)?))
    }

    /// Returns the private name of the published `file`, of which `name` has a working copy, or `None`
    /// if the kernel refuses the link, as it does for a file that the user can only read.
    fn create_private_link(&self, name: &OutputName, file: &Entry) -> Result<Option<OutputName>> {
        let inode = file.metadata.ino();
        if self.read_private_name(inode)?.is_none() {
            let staging = self.find_staging_directory(&self.get_staged_path(name))?;
            let path = staging.join(format!("link-{inode}"));
            let result = fs::hard_link(&file.path, &path).tolerate(ErrorKind::AlreadyExists);
            let errno = result.as_ref().err().and_then(std::io::Error::raw_os_error);
            if matches!(errno, Some(libc::EPERM | libc::EXDEV | libc::EMLINK)) {
                return Ok(None);
            }
            result.context("link", &file.path)?;
            self.create_marker(&self.get_private_marker_path(inode), &path)?;
        }
        let is_linked = self.find_private_link(inode)?.is_some_and(|link| link.is_same_file(file));
        Ok(self.read_private_name(inode)?.filter(|_| is_linked))
    }

    /// Returns whether a change under the private name of the file `inode` may be unpublished.
    fn has_unpublished_write(&self, inode: u64) -> Result<bool> {
        let Some(name) = self.read_private_name(inode)? else { return Ok(false) };
        Ok(read_marker(&self.get_pending_path(inode))?.is_some()
            || !self.is_origin_published(&name)?)
    }

    /// Returns whether the job may be changing `file`, the published file of `name`, under another name.
    pub fn is_written_through_link(&self, name: &OutputName, file: &Entry) -> Result<bool> {
        let inode = file.metadata.ino();
        Ok(file.metadata.nlink() > 1
            && (self.has_unpublished_write(inode)?
                || self.read_last_holder(inode)?.is_some_and(|holder| holder != *name)
                    && self.has_new_identity(name)?))
    }

    /// Returns the unpublished content of `file` if the program has removed its holder.
    pub fn find_orphan_copy(&self, file: &Entry) -> Result<Option<Entry>> {
        let (inode, layer) = (file.metadata.ino(), Layer::Staged);
        let path = self.find_orphan_path(inode)?;
        let Some(metadata) = find_metadata(&path)? else { return Ok(None) };
        let is_current = (self.is_orphan_held(inode)? || self.has_unpublished_write(inode)?)
            && self.find_private_link(inode)?.is_some_and(|link| link.is_same_file(file));
        Ok(is_current.then_some(Entry { layer, path, metadata }))
    }

    /// Lets the next seal publish the file `inode` under its private name, before the current call.
    /// Returns whether this is the first such call since the last seal.
    fn mark_pending_write(&mut self, name: &OutputName, inode: u64) -> Result<bool> {
        let path = self.get_pending_path(inode);
        if read_marker(&path)?.is_some() {
            return Ok(false);
        }
        self.add_history_event(name, NameEvent::Update)?;
        let stamp = self.histories.current_stamp.take().unwrap_or_default();
        self.create_marker(&path, stamp.ticket.to_string()).map(|()| true)
    }

    /// Returns whether the program has changed `copy`, the working copy of the holder `name` of `file`.
    fn has_linked_changes(&self, name: &OutputName, copy: &Entry, file: &Entry) -> Result<bool> {
        let is_equal = Revision::from_metadata(&copy.metadata).matches(&file.metadata)
            && (copy.metadata.mode(), copy.metadata.gid())
                == (file.metadata.mode(), file.metadata.gid())
            && self.has_same_content(name, copy, file)?;
        Ok(!is_equal && !self.is_outdated_copy(name, copy)?)
    }

    /// Call it before `name` is removed or replaced, or is renamed to `target`.
    pub fn release_hard_link(
        &mut self,
        name: &OutputName,
        target: Option<&Location>,
    ) -> Result<Option<LinkedSource>> {
        self.release_copied_link(name, target)?;
        if !self.has_linked_files()? {
            return Ok(None);
        }
        let Some(entry) = self.find_entry(name)? else { return Ok(None) };
        let source = match self.find_linked_file(name, &entry)? {
            Some(file) if entry.layer == Layer::Staged => {
                self.release_linked_copy(name, &entry, &file, target)?
            }
            _ => None,
        };
        self.remove_relinked_marker(name)?;
        self.remove_link_marker(name).map(|()| source)
    }

    fn remove_relinked_marker(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, RELINKED_SUFFIX))
    }

    fn release_linked_copy(
        &mut self,
        name: &OutputName,
        copy: &Entry,
        file: &Entry,
        target: Option<&Location>,
    ) -> Result<Option<LinkedSource>> {
        let inode = file.metadata.ino();
        let is_holder = self.find_holder(file)?.as_ref() == Some(name);
        let is_changed = is_holder && self.has_linked_changes(name, copy, file)?;
        let stays_staged = target.is_some_and(|target| target.get_name().is_some());
        if !is_holder && !stays_staged && target.is_some() {
            let content = self.find_linked_content(name, copy.clone())?;
            overwrite_file(&content.path, &copy.path).context("copy", &content.path)?;
        }
        let is_held = is_holder && target.is_none() && self.can_hold_orphan(copy)?;
        if !is_changed && !stays_staged && !is_held {
            return Ok(None);
        }
        let Some(private_name) = self.create_private_link(name, file)? else { return Ok(None) };
        if is_holder && self.mark_pending_write(name, inode)? {
            self.copy_origin(name, &private_name)?;
        }
        if !stays_staged {
            let path = self.find_orphan_path(inode)?;
            self.directory.create_staging_parents(&path)?;
            let duplicate = self.create_temporary_copy(&path, copy, true)?;
            match is_held && find_mount(&path)? == find_mount(&copy.path)? {
                true => self.hold_orphan(inode, copy, &duplicate)?,
                false => rename_path(&duplicate, &path)?,
            }
            return Ok(None);
        }
        // The earlier versions of `name` cannot be derived from a link.
        if is_changed {
            self.save_superseded_entry(name)?;
        }
        Ok(Some(LinkedSource { inode, is_holder }))
    }

    /// Lets the next seal publish `name`, which has just got the working copy of `source`, as a link.
    pub fn attach_hard_link(&self, name: &OutputName, source: LinkedSource) -> Result<()> {
        let copy = self.find_staged(name)?.ok_or(refuse(libc::ENOENT))?;
        let revision = Revision::from_metadata(&copy.metadata).format();
        self.write_text_marker(name, RELINKED_SUFFIX, &revision)?;
        self.write_link_markers(name, source.inode, source.is_holder)
    }

    /// Gives `name` the current content of `file`, which has lost its holder, and makes it the holder.
    pub fn adopt_linked_file(&mut self, name: &OutputName, file: &Entry) -> Result<()> {
        let (inode, path) = (file.metadata.ino(), self.get_staged_path(name));
        self.stage_directory(&name.get_parent().unwrap_or_default())?;
        self.save_parent_times(name)?;
        let content = self.find_orphan_copy(file)?.unwrap_or_else(|| file.clone());
        match content.layer == Layer::Staged && self.is_orphan_held(inode)? {
            true => self.move_file(&content.path, &path)?,
            false => {
                replace_working_copy(&self.create_temporary_copy(&path, &content, true)?, &path)?
            }
        }
        let Some(private_name) = self.create_private_link(name, file)? else {
            self.replace_origin(name, file, &file.metadata)?;
            return self.write_link_markers(name, inode, true);
        };
        if !self.has_unpublished_write(inode)? {
            self.replace_origin(&private_name, file, &file.metadata)?;
        }
        self.mark_pending_write(name, inode)?;
        self.record_change(name, Access::Write, NameEvent::Replace)?;
        self.add_event(name, EventKind::Create { is_open: false, is_absent: false })?;
        self.attach_hard_link(name, LinkedSource { inode, is_holder: true })?;
        remove_file_if_present(&self.find_orphan_path(inode)?)
    }

    /// Removes the pending markers whose last holder is in `usages`. Returns inode numbers and tickets.
    fn take_pending_writes(&self, usages: &Usages) -> Result<Vec<(u64, u64)>> {
        let mut writes = Vec::new();
        for path in list_directory(&self.get_pending_directory())? {
            if let Some(inode) = path.file_name().and_then(|name| name.to_str()?.parse().ok())
                && self.read_last_holder(inode)?.is_some_and(|holder| usages.contains_key(&holder))
                && let Some(ticket) = read_number_marker(&path)?
            {
                remove_file_if_present(&path)?;
                writes.push((inode, ticket));
            }
        }
        Ok(writes)
    }

    /// Turns the renamed links among `changes`, the sealed ones of `usages`, into links, and adds the
    /// changes of the private names.
    pub fn seal_hard_links(
        &self,
        usages: &Usages,
        changes: &mut Vec<Change>,
        epoch: Epoch,
    ) -> Result<()> {
        self.check_copied_links(changes)?;
        if !self.has_linked_files()? {
            return Ok(());
        }
        let (mut private_changes, mut inline_bytes) = (Vec::new(), 0);
        for (inode, ticket) in self.take_pending_writes(usages)? {
            private_changes.extend(self.seal_private_name(
                inode,
                ticket,
                epoch,
                &mut inline_bytes,
            )?);
        }
        changes.iter_mut().try_for_each(|change| self.convert_to_link(change))?;
        changes.append(&mut private_changes);
        Ok(())
    }

    fn seal_private_name(
        &self,
        inode: u64,
        ticket: u64,
        epoch: Epoch,
        inline_bytes: &mut u64,
    ) -> Result<Option<Change>> {
        let Some((name, file)) = self.read_private_name(inode)?.zip(self.find_private_link(inode)?)
        else {
            return Ok(None);
        };
        let path = match self.find_holder(&file)? {
            Some(holder) => self.get_staged_path(&holder),
            None => self.find_orphan_path(inode)?,
        };
        let Some(metadata) = find_metadata(&path)? else { return Ok(None) };
        let copy = Entry { layer: Layer::Staged, path, metadata };
        // Until then, `file` is not the version that the change would overwrite.
        if self.is_origin_published(&name)? && !self.has_linked_changes(&name, &copy, &file)? {
            return Ok(None);
        }
        let kind = seal_superseded_entry(self, &copy, inline_bytes)?;
        let mut history = History::default();
        // With this time, the ticket does not order the writes to other files.
        history.add_event(NameEvent::Rewrite, Stamp { ticket, time: (i64::MAX, 0) });
        history.has_predecessor = true;
        let base_attributes = self.read_origin_attributes(&name)?;
        history.predecessors = self.advance_origin(&name, &kind, epoch)?;
        Ok(Some(Change { base_attributes, ..Change::new(name, kind, history, None) }))
    }

    fn convert_to_link(&self, Change { name, kind, .. }: &mut Change) -> Result<()> {
        if let Some(revision) = self.take_text_marker(name, RELINKED_SUFFIX)?
            && let Some(copy) = self.find_staged(name)?
            && let Some(file) = self.find_linked_file(name, &copy)?
            && let Some(source) = self.read_private_name(file.metadata.ino())?
            // `respare_get_output_path` can change the copy of a name that is not the holder.
            && (self.find_holder(&file)?.as_ref() == Some(name)
                || revision == Revision::from_metadata(&copy.metadata).format())
        {
            if let Some(file_name) = kind.get_content().and_then(Content::get_file_name) {
                remove_file_if_present(&self.directory.get_sealed_path().join(file_name))?;
            }
            *kind = ChangeKind::LinkSpecialFile { source };
        }
        Ok(())
    }

    /// Undoes the renames and removals of links in a repeated initialization, which has used `usages`.
    pub fn reset_hard_links(&self, usages: &Usages) -> Result<()> {
        if !self.has_linked_files()? {
            return Ok(());
        }
        for (inode, _) in self.take_pending_writes(usages)? {
            remove_file_if_present(&self.find_orphan_path(inode)?)?;
        }
        for (name, usage) in usages {
            self.remove_relinked_marker(name)?;
            if !usage.is_open {
                self.remove_link_marker(name)?;
            }
        }
        Ok(())
    }

    fn has_linked_files(&self) -> Result<bool> {
        Ok(find_metadata(&self.root.join(LINKED_NAME))?.is_some())
    }
}
