//! Ends the job before it publishes a write that the other names of a hard link would miss.
//!
//! A link that the program makes is a copy. The names of one such file form a *group*. A member is recognized
//! by its name and by the identity of all of them, which lasts through renames and which a rollback restores, so no marker needs to be undone.
//!
//! ```text
//! copied-links/ID                  the group of the file with that identity, and its revision at its last link
//! copied-links/group-G/ID-KEY      a name that the file has had; ID is the inode number for an unstaged path
//! copied-links/unstaged/INODE      the group of such a path, and its revision when it last equalled the others
//! ```

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::convert_staged_name;
use respare_publisher::directory::{
    find_metadata, generate_unique_name, list_directory, read_marker, remove_file_if_present,
    rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;
use respare_publisher::record::Change;
use respare_publisher::revision::Revision;

use crate::held_orphans::is_open_for_writing;
use crate::location::Location;
use crate::read_only_directories::replace_working_copy;
use crate::readers::compare_files;
use crate::workspace::{Access, Entry, Layer, Workspace};

const DIRECTORY_NAME: &str = "copied-links";
const UNSTAGED_DIRECTORY: &str = "unstaged";

/// A staged file that belongs to a group.
struct Member {
    entry: Entry,
    id: u64,
    group: PathBuf,
    /// Whether it has been written since it was last linked.
    is_written: bool,
}

impl Workspace {
    fn get_copied_links_path(&self) -> PathBuf {
        self.directory.staging.join(DIRECTORY_NAME)
    }

    fn find_file_id(&self, name: &OutputName) -> Result<Option<(Entry, u64)>> {
        let Some(entry) = self.find_entry(name)?.filter(|entry| entry.metadata.is_file()) else {
            return Ok(None);
        };
        Ok(Some((entry, self.assign_identity(name)?.inode)))
    }

    fn find_member(&self, name: &OutputName) -> Result<Option<Member>> {
        let Some((entry, id)) = self.find_file_id(name)? else { return Ok(None) };
        let Some((group, revision)) = self.read_revision(id.to_string().as_ref())? else {
            return Ok(None);
        };
        // The kernel can give the inode number of a removed input to another file.
        if read_marker(&get_member_path(&group, id, name))?.is_none() {
            return Ok(None);
        }
        let is_written = !revision.is_some_and(|it| it.matches(&entry.metadata));
        Ok(Some(Member { entry, id, group, is_written }))
    }

    /// Records that the program has made `target` a link to `source`.
    pub fn record_copied_link(&self, source: &Location, target: &Location) -> Result<()> {
        let Some(source_name) = source.get_name() else { return Ok(()) };
        let member = self.find_member(source_name)?;
        let generate_group = || self.get_copied_links_path().join(generate_unique_name("group"));
        let group = member.as_ref().map_or_else(generate_group, |member| member.group.clone());
        member.map_or(Ok(()), |member| self.check_member(source_name, &member, false))?;
        if let Some(target) = target.get_name()
            && self.find_file_id(source_name)?.is_some()
        {
            self.replace_identity(target, Some(source_name))?;
        }
        for name in [source, target].into_iter().filter_map(Location::get_name) {
            let Some((entry, id)) = self.find_file_id(name)? else { return Ok(()) };
            self.create_marker(&get_member_path(&group, id, name), name.to_staged_path())?;
            self.write_revision(&id.to_string(), &group, &entry.metadata)?;
        }
        let Location::Unstaged(path, _) = target else { return Ok(()) };
        let file = find_metadata(path)?.filter(Metadata::is_file);
        let Some((name, file)) = OutputName::from_path(path).zip(file) else { return Ok(()) };
        self.create_marker(&get_member_path(&group, file.ino(), &name), path)?;
        self.write_revision(&format!("{UNSTAGED_DIRECTORY}/{}", file.ino()), &group, &file)
    }

    fn write_revision(&self, marker_name: &str, group: &Path, file: &Metadata) -> Result<()> {
        let revision = Revision::from_metadata(file).format();
        let value = format!("{} {revision}", group.file_name().unwrap_or_default().display());
        self.swap_marker(&self.get_copied_links_path().join(marker_name), value.as_ref())
    }

    /// Returns the group in the marker `marker_name` of [`Self::write_revision`], and the revision.
    fn read_revision(&self, marker_name: &Path) -> Result<Option<(PathBuf, Option<Revision>)>> {
        let value = read_marker(&self.get_copied_links_path().join(marker_name))?;
        let fields = value.as_ref().and_then(|it| it.to_str()?.split_once(' '));
        Ok(fields
            .map(|(group, text)| (self.get_copied_links_path().join(group), Revision::parse(text))))
    }

    /// Returns whether the program has linked `name` while that had the identity `id`.
    pub fn is_link_member(&self, name: &OutputName, id: u64) -> Result<bool> {
        let Some((group, _)) = self.read_revision(id.to_string().as_ref())? else {
            return Ok(false);
        };
        Ok(read_marker(&get_member_path(&group, id, name))?.is_some())
    }

    /// Lists the staged members of `group` that exist.
    fn list_members(&self, group: &Path) -> Result<Vec<(OutputName, Member)>> {
        let mut members = Vec::new();
        for marker in list_directory(group)? {
            if let Some(value) = read_marker(&marker)?.filter(|value| value.is_relative())
                && let Some(name) = OutputName::from_path(&convert_staged_name(&value))
                && let Some(member) = self.find_member(&name)?
                && get_member_path(&member.group, member.id, &name) == marker
            {
                members.push((name, member));
            }
        }
        Ok(members)
    }

    /// Fails if `name`, which the program is about to read, lacks a write through another name of its group.
    pub fn check_copied_link_read(&self, name: &OutputName) -> Result<()> {
        // A repeated initialization sees earlier versions.
        if self.initialization.is_repeating
            || find_metadata(&self.get_copied_links_path())?.is_none()
        {
            return Ok(());
        }
        let Some(member) = self.find_member(name)?.filter(|it| !it.is_written) else {
            return Ok(());
        };
        let members = self.list_members(&member.group)?;
        members.iter().try_for_each(|(name, member)| self.check_member(name, member, false))
    }

    /// Fails if the program has written the unstaged name of a group whose staged names lack that write.
    pub fn check_unstaged_links(&self) -> Result<()> {
        for path in list_directory(&self.get_copied_links_path().join(UNSTAGED_DIRECTORY))? {
            let inode = path.file_name().unwrap_or_default().to_string_lossy();
            let marker_name = format!("{UNSTAGED_DIRECTORY}/{inode}");
            let revision = self.read_revision(marker_name.as_ref())?;
            let Some((group, revision)) = revision.filter(|_| inode.parse::<u64>().is_ok()) else {
                continue;
            };
            let mut file = None;
            for marker in list_directory(&group)? {
                if let Some(value) = read_marker(&marker)?.filter(|value| value.is_absolute()) {
                    file =
                        file.or(find_metadata(&value)?.filter(|it| it.ino().to_string() == inode));
                }
            }
            match file {
                None => remove_file_if_present(&path)?,
                Some(file) if revision.is_some_and(|revision| revision.matches(&file)) => {}
                Some(file) => {
                    for (name, member) in self.list_members(&group)? {
                        self.check_member(&name, &Member { is_written: true, ..member }, false)?;
                    }
                    self.write_revision(&marker_name, &group, &file)?;
                }
            }
        }
        Ok(())
    }

    /// Gives the working copy of `member`, which the program removes while it can still write it, to another name
    /// of its group. `name` gets the equal copy of that.
    fn transfer_open_copy(&mut self, name: &OutputName, member: &Member) -> Result<()> {
        let process_ids = [self.journal_writer.process_id];
        if member.entry.layer != Layer::Staged
            || !is_open_for_writing(&member.entry.path, &process_ids)?
        {
            return Ok(());
        }
        for (other, Member { is_written, .. }) in self.list_members(&member.group)? {
            // Its own writers need its copy.
            let Some(entry) = self.find_current_entry(&other)? else { continue };
            if other == *name
                || is_written && !member.is_written
                || entry.layer == Layer::Staged && is_open_for_writing(&entry.path, &process_ids)?
                || self.find_linked_file(&other, &entry)?.is_some()
            {
                continue;
            }
            self.record_access(&other, Access::Write)?;
            let path = self.copy_up(&other, &entry, true)?;
            self.record_change(&other, Access::Write, NameEvent::Open)?;
            self.add_open_event(&other, Some(&entry.metadata))?;
            self.record_rename(member.entry.metadata.ino(), other.as_path())?;
            let link = self.find_staging_directory(&path)?.join(generate_unique_name("copy"));
            fs::hard_link(&path, &link).context("create", &link)?;
            replace_working_copy(&member.entry.path, &path)?;
            return rename_path(&link, &member.entry.path);
        }
        Ok(())
    }

    /// Call it before `name` is removed or replaced, or is renamed to `target`.
    pub fn release_copied_link(
        &mut self,
        name: &OutputName,
        target: Option<&Location>,
    ) -> Result<()> {
        if find_metadata(&self.get_copied_links_path())?.is_none() {
            return Ok(());
        }
        let Some(member) = self.find_member(name)? else { return Ok(()) };
        match target.and_then(Location::get_name) {
            Some(target) => {
                let path = get_member_path(&member.group, member.id, target);
                self.create_marker(&path, target.to_staged_path())
            }
            None if target.is_some() => self.check_member(name, &member, false),
            None => {
                self.check_member(name, &member, false)?;
                self.transfer_open_copy(name, &member)
            }
        }
    }

    /// Fails if one of `changes` has made a file differ from another name of its group.
    pub fn check_copied_links(&self, changes: &[Change]) -> Result<()> {
        if changes.is_empty() || find_metadata(&self.get_copied_links_path())?.is_none() {
            return Ok(());
        }
        for Change { name, .. } in changes.iter().filter(|it| it.kind.get_content().is_some()) {
            self.find_member(name)?
                .map_or(Ok(()), |member| self.check_member(name, &member, true))?;
        }
        Ok(())
    }

    /// Only with `is_sealing` is no rename in progress, so that an absent name can leave the group.
    fn check_member(&self, name: &OutputName, member: &Member, is_sealing: bool) -> Result<()> {
        // A sealed change can have kept the length, and have restored the time.
        if !member.is_written && !is_sealing {
            return Ok(());
        }
        let own_marker = get_member_path(&member.group, member.id, name);
        for marker in list_directory(&member.group)?.into_iter().filter(|it| *it != own_marker) {
            let Some(value) = read_marker(&marker)? else { continue };
            let Some(path) = self.find_member_path(&marker, &value)? else {
                if is_sealing {
                    remove_file_if_present(&marker)?;
                }
                continue;
            };
            // Another worker can evict that working copy meanwhile, and then it is published.
            let compare = |path: &Path| {
                let result = path.metadata().and_then(|other| {
                    Ok(other.len() == member.entry.metadata.len()
                        && compare_files(&member.entry.path, path)?)
                });
                result.tolerate(ErrorKind::NotFound).context("read", path)
            };
            let is_equal = match compare(&path)? {
                None => self
                    .find_member_path(&marker, &value)?
                    .map_or(Ok(None), |path| compare(&path))?,
                is_equal => is_equal,
            };
            if is_equal == Some(false) {
                return Err(OutputError::Unprotected(format!(
                    "the program has written \"{name}\" after it had made the hard link between that and \
                     \"{}\"; respare makes such a link as a copy, which would miss the write; use a symbolic \
                     link or a copy, or make the link before the job",
                    convert_staged_name(&value).display()
                )));
            }
        }
        Ok(())
    }

    /// Returns where the content of the member with `marker` and its `value` is, unless that name is gone.
    fn find_member_path(&self, marker: &Path, value: &Path) -> Result<Option<PathBuf>> {
        let Some(name) = OutputName::from_path(&convert_staged_name(value)) else {
            return Ok(None);
        };
        let file = match value.is_absolute() {
            true => find_inode(value)?.map(|inode| (value.to_owned(), inode)),
            false => self.find_file_id(&name)?.map(|(entry, id)| (entry.path, id)),
        };
        let group = marker.parent().unwrap_or(marker);
        Ok(file
            .filter(|(_, id)| get_member_path(group, *id, &name) == marker)
            .map(|(path, _)| path))
    }
}

fn find_inode(path: &Path) -> Result<Option<u64>> {
    Ok(find_metadata(path)?.filter(|file| file.is_file()).map(|file| file.ino()))
}

fn get_member_path(group: &Path, id: u64, name: &OutputName) -> PathBuf {
    group.join(format!("{id}-{}", name.compute_key()))
}
