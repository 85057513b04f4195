//! Follows the hard links that the program makes. Where `holders` cannot pass a write on to the other names, it ends
//! the job before that write is published.
//!
//! A link that the program makes is a copy. The names of one such file form a *group*. A member is recognized
//! by its name and by the identity of all of them, which lasts through renames and which a rollback restores, so no marker needs to be undone.
//!
//! ```text
//! copied-links/ID                     the group of the file with that identity, and its revision at its last link
//! copied-links/group-G/ID-KEY         a name that the file has had; an unstaged file's ID is from its inode
//! copied-links/group-G.written/ID-KEY the same, if a descriptor of that name may have been writable
//! copied-links/unstaged/ID            the group of an unstaged file, and its revision when it last equalled the others
//! ```

mod holders;
mod unprotected_sources;
mod unstaged_members;

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use respare_output_client::open_files::convert_staged_name;
use respare_output_client::protocol::PathCall;
use respare_publisher::directory::{
    find_metadata, generate_unique_name, list_directory, read_marker, remove_file_if_present,
    rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::order::NameEvent;
use respare_publisher::record::Change;
use respare_publisher::revision::Revision;

use self::holders::has_had_holder;
use crate::held_orphans::is_open_for_writing;
use crate::location::{LocatedCall, Location};
use crate::path_calls::is_write_open;
use crate::read_only_directories::replace_working_copy;
use crate::readers::compare_files;
use crate::temporary::{find_temporary_path, is_restored_file};
use crate::workspace::{Access, Layer, Workspace};

const DIRECTORY_NAME: &str = "copied-links";
const UNSTAGED_DIRECTORY: &str = "unstaged";
const WRITTEN_EXTENSION: &str = "written";

/// A regular file that can belong to a group.
#[derive(Clone)]
struct NamedFile {
    name: OutputName,
    /// `None` for an unstaged path.
    layer: Option<Layer>,
    /// Where its content is.
    path: PathBuf,
    metadata: Metadata,
    id: u64,
}

impl NamedFile {
    fn from_unstaged_path(path: &Path, metadata: Metadata) -> Option<Self> {
        // The creation time tells it from a later file with its inode number.
        let age = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let id = metadata.ino() ^ (age.unwrap_or_default().as_nanos() as u64).reverse_bits();
        let name = OutputName::from_path(path).filter(|_| metadata.is_file())?;
        Some(Self { name, layer: None, path: path.into(), metadata, id })
    }

    fn find_unstaged(path: &Path) -> Result<Option<Self>> {
        Ok(find_metadata(path)?.and_then(|metadata| Self::from_unstaged_path(path, metadata)))
    }

    fn get_marker_name(&self) -> String {
        format_marker_name(self.id, &self.name)
    }

    /// It is absolute only for an unstaged path.
    fn get_marker_value(&self) -> PathBuf {
        if self.layer.is_some() { self.name.to_staged_path() } else { self.name.as_path().into() }
    }

    fn get_revision_name(&self) -> String {
        match self.layer {
            Some(_) => self.id.to_string(),
            None => format!("{UNSTAGED_DIRECTORY}/{}", self.id),
        }
    }
}

struct Member {
    file: NamedFile,
    group: PathBuf,
    /// Whether it has been written since it was last linked.
    is_written: bool,
}

fn format_marker_name(id: u64, name: &OutputName) -> String {
    format!("{id}-{}", name.compute_key())
}

/// Returns the error for a write to `name`, which `other` lacks.
pub fn report_missed_write(name: &OutputName, other: &OutputName) -> OutputError {
    OutputError::Unprotected(format!(
        "the program has written \"{name}\" after it had made the hard link between that and \"{other}\"; \
         respare makes such a link as a copy, which would miss the write; use a symbolic link or a copy, \
         or make the link before the job"
    ))
}

impl Workspace {
    fn get_copied_links_path(&self) -> PathBuf {
        self.directory.staging.join(DIRECTORY_NAME)
    }

    fn generate_group_path(&self) -> PathBuf {
        self.get_copied_links_path().join(generate_unique_name("group"))
    }

    fn has_copied_links(&self) -> Result<bool> {
        Ok(find_metadata(&self.get_copied_links_path())?.is_some())
    }

    fn find_staged_file(&self, name: &OutputName) -> Result<Option<NamedFile>> {
        let Some(entry) = self.find_entry(name)?.filter(|entry| entry.metadata.is_file()) else {
            return Ok(None);
        };
        let (id, layer) = (self.assign_identity(name)?.inode, Some(entry.layer));
        Ok(Some(NamedFile {
            name: name.clone(),
            layer,
            path: entry.path,
            metadata: entry.metadata,
            id,
        }))
    }

    fn find_named_file(&self, location: &Location) -> Result<Option<NamedFile>> {
        match location {
            Location::Staged { name, .. } => self.find_staged_file(name),
            Location::Unstaged(path, _) => NamedFile::find_unstaged(path),
        }
    }

    /// Returns the file of the member's marker `marker`, unless that name is gone.
    fn find_marked_member(&self, marker: &Path) -> Result<Option<NamedFile>> {
        let file = match read_marker(marker)? {
            None => None,
            Some(value) if value.is_absolute() => NamedFile::find_unstaged(&value)?,
            Some(value) => OutputName::from_path(&convert_staged_name(&value))
                .map_or(Ok(None), |name| self.find_staged_file(&name))?,
        };
        Ok(file.filter(|file| marker.ends_with(file.get_marker_name())))
    }

    fn find_member(&self, file: Option<NamedFile>) -> Result<Option<Member>> {
        let Some(file) = file else { return Ok(None) };
        let Some((group, revision)) = self.read_revision(&file.get_revision_name())? else {
            return Ok(None);
        };
        // The kernel can give the inode number of a removed input to another file.
        if read_marker(&group.join(file.get_marker_name()))?.is_none() {
            return Ok(None);
        }
        let is_written = !revision.is_some_and(|it| it.matches(&file.metadata));
        Ok(Some(Member { file, group, is_written }))
    }

    /// Lists the members that exist, of the markers in `directory`.
    fn list_members(&self, directory: &Path) -> Result<Vec<Member>> {
        let markers = list_directory(directory)?.into_iter();
        let members = markers.map(|marker| self.find_member(self.find_marked_member(&marker)?));
        members.filter_map(Result::transpose).collect()
    }

    /// Adds `file`, which has the content of the other members, to `group`.
    fn add_member(&self, group: &Path, file: &NamedFile) -> Result<()> {
        self.add_member_marker(group, file)?;
        self.write_revision(group, file)
    }

    fn add_member_marker(&self, group: &Path, file: &NamedFile) -> Result<()> {
        if file.layer.is_none() {
            self.record_membership(file.name.as_path(), Some(group))?;
        }
        self.create_marker(&group.join(file.get_marker_name()), file.get_marker_value())
    }

    fn remove_member_markers(&self, group: &Path, marker_name: &Path) -> Result<()> {
        remove_file_if_present(&group.with_extension(WRITTEN_EXTENSION).join(marker_name))?;
        remove_file_if_present(&group.join(marker_name))
    }

    /// Lets each later read of another member of `group` check `file`.
    fn mark_writable(&self, group: &Path, file: &NamedFile) -> Result<()> {
        let marker = group.with_extension(WRITTEN_EXTENSION).join(file.get_marker_name());
        self.create_marker(&marker, file.get_marker_value())
    }

    /// Adds `file`, which is `member` under its next name, to the group. It keeps the descriptors of `member`.
    fn add_renamed_member(&self, member: &Member, file: &NamedFile) -> Result<()> {
        let marks = member.group.with_extension(WRITTEN_EXTENSION);
        if read_marker(&marks.join(member.file.get_marker_name()))?.is_some() {
            self.mark_writable(&member.group, file)?;
        }
        self.add_member_marker(&member.group, file)?;
        // An unstaged member must be the holder, and a staged one needs the working copy.
        if file.layer.is_some() != member.file.layer.is_some() {
            self.remove_group_holder(&member.group)?;
        } else if self.is_group_holder(member)? {
            self.set_group_holder(&member.group, file)?;
        }
        match file.get_revision_name() == member.file.get_revision_name() {
            true => Ok(()),
            false => self.write_revision(&member.group, file),
        }
    }

    /// Records that the program has made `target` a link to `source`.
    pub fn record_copied_link(&self, source: &Location, target: &Location) -> Result<()> {
        // The kernel makes a link between unstaged paths. A package manager links thousands from its cache.
        if source.get_name().is_none()
            && (target.get_name().is_none() || find_temporary_path(source).is_none())
        {
            return target.get_name().map_or(Ok(()), |_| self.record_source_link(source, target));
        }
        let Some(file) = self.find_named_file(source)? else { return Ok(()) };
        let group = match self.find_member(self.find_named_file(source)?)? {
            Some(member) => self.check_written_member(&member).map(|()| member.group)?,
            None => {
                let group = self.generate_group_path();
                // It can be open already.
                self.mark_writable(&group, &file).map(|()| group)?
            }
        };
        if let Some((source, target)) = source.get_name().zip(target.get_name()) {
            self.replace_identity(target, Some(source))?;
        }
        self.add_member(&group, &file)?;
        let Some(link) = self.find_named_file(target)? else { return Ok(()) };
        self.add_member(&group, &link)?;
        match self.find_group_holder(&group)? {
            Some(_) if link.layer.is_none() => self.remove_group_holder(&group),
            Some(_) => self.add_known_state(&group, &link.metadata),
            // No open precedes the next write. The call cannot be repeated, so another worker's election counts.
            None if is_open_for_writing(&file.path, &[self.journal_writer.process_id])? => {
                match self.elect_holder(&Member { file, group, is_written: false }) {
                    Err(OutputError::Locked) => Ok(()),
                    result => result,
                }
            }
            None => Ok(()),
        }
    }

    /// Records that the program has renamed an unstaged file with the further names `paths` to `name`.
    pub fn record_moved_link<'a>(
        &self,
        name: &OutputName,
        paths: impl Iterator<Item = &'a PathBuf>,
    ) -> Result<()> {
        let Some(file) = self.find_staged_file(name)? else { return Ok(()) };
        let mut group = self.find_member(self.find_staged_file(name)?)?.map(|it| it.group);
        for path in paths {
            let Some(link) = NamedFile::find_unstaged(path)? else { continue };
            let old_group = self.read_revision(&link.get_revision_name())?.map(|it| it.0);
            let new_group = || self.generate_group_path();
            let group = group.get_or_insert_with(|| old_group.unwrap_or_else(new_group));
            self.add_member(group, &file)?;
            self.add_member(group, &link)?;
        }
        Ok(())
    }

    fn write_revision(&self, group: &Path, file: &NamedFile) -> Result<()> {
        let revision = Revision::from_metadata(&file.metadata).format();
        let value = format!("{} {revision}", group.file_name().unwrap_or_default().display());
        self.swap_marker(
            &self.get_copied_links_path().join(file.get_revision_name()),
            value.as_ref(),
        )
    }

    /// Returns the group in the marker `marker_name` of [`Self::write_revision`], and the revision.
    fn read_revision(&self, marker_name: &str) -> Result<Option<(PathBuf, Option<Revision>)>> {
        let value = read_marker(&self.get_copied_links_path().join(marker_name))?;
        let fields = value.as_ref().and_then(|it| it.to_str()?.split_once(' '));
        Ok(fields
            .map(|(group, text)| (self.get_copied_links_path().join(group), Revision::parse(text))))
    }

    /// Returns whether the program has linked `name` while that had the identity `id`.
    pub fn is_link_member(&self, name: &OutputName, id: u64) -> Result<bool> {
        let Some((group, _)) = self.read_revision(&id.to_string())? else { return Ok(false) };
        Ok(read_marker(&group.join(format_marker_name(id, name)))?.is_some())
    }

    /// Returns whether the program has linked `left` and `right`, and no other process can have replaced either. A
    /// published name keeps its identity if one does.
    pub fn are_unpublished_links(&self, left: &OutputName, right: &OutputName) -> Result<bool> {
        let find_group = |name| {
            let Some(member) = self.find_member(self.find_staged_file(name)?)? else {
                return Ok(None);
            };
            let published = self.directory.read_published_identity(name)?;
            Result::Ok(
                published.is_none_or(|it| it.inode != member.file.id).then_some(member.group),
            )
        };
        if !self.has_copied_links()? {
            return Ok(false);
        }
        let group = find_group(left)?;
        Ok(group.is_some() && group == find_group(right)?)
    }

    /// Runs before a rank makes `call`. Follows the opens of all members, and the names of the unstaged ones.
    pub fn check_copied_link_call(
        &mut self,
        call: &PathCall,
        located @ LocatedCall { source, target }: &LocatedCall,
        may_use_files: bool,
    ) -> Result<()> {
        let is_unstaged = |location: &Location| location.get_name().is_none();
        let source = source.as_ref().map(|it| &it.location);
        let is_relevant = match call {
            PathCall::Open { .. } | PathCall::ChangeAttributes { .. } => {
                is_unstaged(&target.location)
                    || target.entry.as_ref().is_some_and(|entry| entry.metadata.is_file())
            }
            PathCall::Inspect { .. } => {
                target.entry.as_ref().is_some_and(|it| it.metadata.is_file())
            }
            PathCall::Rename { .. } | PathCall::RemoveFile { .. } | PathCall::Link { .. } => true,
            _ => false,
        };
        if !is_relevant || !self.has_copied_links()? {
            return Ok(());
        }
        self.check_source_call(call, located, may_use_files)?;
        // An image installs the content that the file had at the cut.
        if let (Some(Location::Unstaged(source, _)), Location::Unstaged(path, _)) =
            (source, &target.location)
            && is_restored_file(source)
        {
            return self.follow_restored_file(source, path);
        }
        let find_member = |this: &Self, location: &Location| {
            // Only the caller may be unable to reach an unstaged path, and it then gets that error.
            let file = match location {
                Location::Unstaged(path, _) => match path.symlink_metadata() {
                    Ok(metadata) if metadata.is_file() => {
                        this.restore_unstaged_member(path)?;
                        NamedFile::from_unstaged_path(path, metadata)
                    }
                    _ => None,
                },
                _ => this.find_named_file(location)?,
            };
            match this.find_member(file)? {
                Some(_) if !may_use_files => Err(OutputError::Frozen),
                member => Ok(member),
            }
        };
        if let PathCall::Open { .. }
        | PathCall::ChangeAttributes { .. }
        | PathCall::Inspect { .. } = call
        {
            let Some(member) = find_member(self, &target.location)? else { return Ok(()) };
            self.prepare_member(call, &member)?;
            let PathCall::Open { flags, .. } = *call else { return Ok(()) };
            return self.check_open(&member, flags as i32);
        }
        for location in source.into_iter().chain([&target.location]) {
            if let Some(member) = find_member(self, location)? {
                self.update_mirrors(&member.group)?;
            }
        }
        // `record_copied_link` follows the other links.
        if matches!(call, PathCall::Link { .. })
            && !(is_unstaged(&target.location) && source.is_some_and(is_unstaged))
        {
            return Ok(());
        }
        let moved = source.map_or(Ok(None), |source| find_member(self, source))?;
        let removed = find_member(self, &target.location)?;
        let may_replace =
            matches!(call, PathCall::Rename { flags: 0, .. } | PathCall::RemoveFile { .. });
        if removed.is_some() && !may_replace {
            return Ok(());
        }
        // The kernel ignores a rename between two links of one inode.
        if let Some((source, target)) = moved.as_ref().zip(removed.as_ref())
            && source.file.layer.or(target.file.layer).is_none()
            && source.file.id == target.file.id
        {
            return Ok(());
        }
        // `release_copied_link` follows the staged names.
        let [moved, removed] = [moved, removed].map(|it| it.filter(|it| it.file.layer.is_none()));
        if let Some(member) = removed {
            self.release_member(&member)?;
            // The next file of that name can get the inode number within one tick of the clock.
            self.remove_member_markers(&member.group, member.file.get_marker_name().as_ref())?;
            self.record_membership(&member.file.path, None)?;
        }
        let Some(member) = moved else { return Ok(()) };
        self.check_written_member(&member)?;
        if matches!(call, PathCall::Rename { .. }) {
            self.record_membership(&member.file.path, None)?;
        }
        let NamedFile { path, metadata, .. } = &member.file;
        let file = match (&target.location, call) {
            (Location::Unstaged(path, _), _) => {
                NamedFile::from_unstaged_path(path, metadata.clone())
            }
            // See `adopt_inode`.
            (Location::Staged { name, .. }, &PathCall::Rename { source_inode: id @ 1.., .. }) => {
                let (name, path, metadata) = (name.clone(), path.clone(), metadata.clone());
                Some(NamedFile { name, layer: Some(Layer::Staged), path, metadata, id })
            }
            _ => None,
        };
        file.map_or(Ok(()), |file| self.add_renamed_member(&member, &file))
    }

    /// Fails if the program is about to read `member`, which lacks a write through another name of its group.
    fn check_open(&self, member: &Member, flags: i32) -> Result<()> {
        // A repeated initialization sees earlier versions.
        if flags & (libc::O_WRONLY | libc::O_TRUNC | libc::O_PATH) == 0
            && !self.initialization.is_repeating
            && !self.is_group_holder(member)?
        {
            let others = self.list_members(&member.group.with_extension(WRITTEN_EXTENSION))?;
            for other in
                others.iter().filter(|it| it.is_written && it.file.name != member.file.name)
            {
                self.compare_members(
                    &other.file,
                    &member.group.join(member.file.get_marker_name()),
                )?;
            }
        }
        if is_write_open(flags) { self.mark_writable(&member.group, &member.file) } else { Ok(()) }
    }

    /// Fails if the program has written the unstaged name of a group whose staged names lack that write.
    pub fn check_unstaged_links(&self) -> Result<()> {
        let mut markers_by_group = BTreeMap::<_, BTreeMap<_, _>>::new();
        for path in list_directory(&self.get_copied_links_path().join(UNSTAGED_DIRECTORY))? {
            if let Some(id) = path.file_name().and_then(|name| name.to_str()?.parse::<u64>().ok())
                && let Some((group, _)) =
                    self.read_revision(&format!("{UNSTAGED_DIRECTORY}/{id}"))?
            {
                markers_by_group.entry(group).or_default().insert(id, path);
            }
        }
        for (group, mut unused_markers) in markers_by_group {
            for member in self.list_members(&group)?.iter().filter(|it| it.file.layer.is_none()) {
                unused_markers.remove(&member.file.id);
                if member.is_written && !self.is_group_holder(member)? {
                    self.check_member(member, false)?;
                    self.write_revision(&group, &member.file)?;
                }
            }
            unused_markers.values().try_for_each(|path| remove_file_if_present(path))?;
        }
        Ok(())
    }

    /// Call it before the program removes `member`. If it can still write that file, another name of the
    /// group gets the working copy, or else the seals watch it.
    fn release_member(&mut self, member: &Member) -> Result<()> {
        let NamedFile { name, layer, path, .. } = &member.file;
        // A seal has checked the program's own writes, so any other change is another process's.
        if layer.is_some_and(|layer| layer != Layer::Staged) {
            return Ok(());
        }
        self.check_written_member(member)?;
        // The kernel passes the writes on to another name of that inode.
        if layer.is_none()
            && member.file.metadata.nlink() > 1
            && let Some(other) = self
                .list_members(&member.group)?
                .iter()
                .find(|other| other.file.name != *name && other.file.is_same_member(&member.file))
        {
            return match self.is_group_holder(member)? {
                true => self.set_group_holder(&member.group, &other.file),
                false => Ok(()),
            };
        }
        let is_writable = is_open_for_writing(path, &[self.journal_writer.process_id])?;
        // A reader follows the writes to the remaining name.
        let is_holder = self.is_group_holder(member)?;
        if !is_writable && !self.is_entry_open(&member.file.to_entry())? {
            return Ok(());
        }
        let mut others = self.list_members(&member.group)?;
        others.retain(|other| other.file.name != *name);
        for other in &others {
            // The transfer would publish an input that the program has only read.
            let is_output = other.file.layer == Some(Layer::Staged)
                || self.is_own_output(&other.file.to_entry())?;
            // The name that gets the copy counts as open, which would refuse a write to a third name.
            if layer.is_some()
                && (is_writable || is_holder || is_output && others.len() == 1)
                && self.transfer_open_copy(member, other)?
            {
                // Without a holder, the descriptors of the remaining names are those of any two members.
                return match is_holder {
                    true => self.set_group_holder(&member.group, &other.file),
                    false => Ok(()),
                };
            }
        }
        others
            .first()
            .filter(|_| is_writable)
            .map_or(Ok(()), |other| self.watch_removed_link(path, name, &other.file.name))
    }

    /// Gives the working copy of `member` to `other`, and `member` the equal copy of that. Returns `false`
    /// if `other` needs its own.
    fn transfer_open_copy(&mut self, member: &Member, other: &Member) -> Result<bool> {
        let name = &other.file.name;
        if other.file.layer.is_none() || other.is_written && !member.is_written {
            return Ok(false);
        }
        let Some(entry) = self.find_current_entry(name)? else { return Ok(false) };
        if self.is_entry_open(&entry)? || self.find_linked_file(name, &entry)?.is_some() {
            return Ok(false);
        }
        self.mark_writable(&other.group, &other.file)?;
        self.record_access(name, Access::Write)?;
        let path = self.copy_up(name, &entry, true)?;
        self.record_change(name, Access::Write, NameEvent::Open)?;
        self.add_open_event(name, Some(&entry.metadata))?;
        self.record_rename(member.file.metadata.ino(), name.as_path())?;
        let link = self.find_staging_directory(&path)?.join(generate_unique_name("copy"));
        fs::hard_link(&path, &link).context("create", &link)?;
        replace_working_copy(&member.file.path, &path)?;
        rename_path(&link, &member.file.path).map(|()| true)
    }

    /// Call it before `name` is removed or replaced, or is renamed to `target`.
    pub fn release_copied_link(
        &mut self,
        name: &OutputName,
        target: Option<&Location>,
    ) -> Result<()> {
        if !self.has_copied_links()? {
            return Ok(());
        }
        let Some(member) = self.find_member(self.find_staged_file(name)?)? else { return Ok(()) };
        let metadata = member.file.metadata.clone();
        let file = match target {
            None => return self.release_member(&member),
            Some(Location::Staged { name, .. }) => {
                let path = member.file.path.clone();
                Some(NamedFile { name: name.clone(), path, metadata, ..member.file })
            }
            Some(Location::Unstaged(path, _)) => {
                self.check_written_member(&member)?;
                NamedFile::from_unstaged_path(path, metadata)
            }
        };
        file.map_or(Ok(()), |file| self.add_renamed_member(&member, &file))
    }

    /// Fails if one of `changes` has made a file differ from another name of its group. A change can have
    /// kept the length, and have restored the time.
    pub fn check_copied_links(&self, changes: &[Change]) -> Result<()> {
        if changes.is_empty() || !self.has_copied_links()? {
            return Ok(());
        }
        // Equality is transitive, so one member stands for its group. The message names it as written.
        let mut members_by_group = BTreeMap::<_, Member>::new();
        for Change { name, .. } in changes.iter().filter(|it| it.kind.get_content().is_some()) {
            if let Some(member) = self.find_member(self.find_staged_file(name)?)?
                && (member.is_written || !members_by_group.contains_key(&member.group))
            {
                members_by_group.insert(member.group.clone(), member);
            }
        }
        members_by_group.values().try_for_each(|member| self.check_member(member, true))
    }

    fn check_written_member(&self, member: &Member) -> Result<()> {
        if member.is_written { self.check_member(member, false) } else { Ok(()) }
    }

    /// Only with `is_sealing` is no rename in progress, so that an absent name can leave the group.
    fn check_member(&self, member: &Member, is_sealing: bool) -> Result<()> {
        let Member { file, group, is_written } = member;
        // The steps that a rollback repeats need the names that they have removed since.
        let may_remove = is_sealing && !has_had_holder(group)?;
        // A rank continues to write an unstaged holder after its cut.
        let holder = self.find_group_holder(group)?.filter(|it| it.layer.is_none());
        let skips_unstaged = is_sealing && holder.is_some();
        for marker in list_directory(group)? {
            let is_skipped = marker.ends_with(file.get_marker_name())
                || skips_unstaged && read_marker(&marker)?.is_some_and(|it| it.is_absolute());
            // The seal of that name checks a write by the job. Any other is the user's edit.
            let is_skipped = is_skipped
                || is_sealing
                    && !is_written
                    && self
                        .find_member(self.find_marked_member(&marker)?)?
                        .is_some_and(|it| it.is_written);
            if !is_skipped && !self.compare_members(file, &marker)? && may_remove {
                self.remove_member_markers(group, marker.file_name().unwrap_or_default().as_ref())?;
            }
        }
        Ok(())
    }

    /// Fails if the member with `marker` differs from `file`. Returns whether it exists.
    fn compare_members(&self, file: &NamedFile, marker: &Path) -> Result<bool> {
        // Another worker can evict that working copy meanwhile, and then it is published.
        for _ in 0..2 {
            let Some(other) = self.find_marked_member(marker)? else { return Ok(false) };
            let result = match other.metadata.len() == file.metadata.len() {
                true => compare_files(&file.path, &other.path),
                false => Ok(false),
            };
            match result.tolerate(ErrorKind::NotFound).context("read", &other.path)? {
                Some(false) => return Err(report_missed_write(&file.name, &other.name)),
                Some(true) => break,
                None => {}
            }
        }
        Ok(true)
    }
}
