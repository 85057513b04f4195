//! Ends the job before it publishes a write that the other names of a hard link would miss.
//!
//! A link that the program makes is a copy. The names of one such file form a *group*. A member is recognized
//! by its identity, which lasts through renames and which a rollback restores, so no marker needs to be undone.
//!
//! ```text
//! copied-links/ID                  the group of the file with that identity, and its revision at its last link
//! copied-links/group-G/ID-KEY      a name that the file has had; ID is the inode number for an unstaged path
//! ```

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::convert_staged_name;
use respare_publisher::directory::{
    find_metadata, generate_unique_name, list_directory, read_marker, remove_file_if_present,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::record::Change;
use respare_publisher::revision::Revision;

use crate::location::Location;
use crate::readers::compare_files;
use crate::workspace::{Entry, Workspace};

const DIRECTORY_NAME: &str = "copied-links";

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
        let value = read_marker(&self.get_copied_links_path().join(id.to_string()))?;
        let Some((group, revision)) = value.as_ref().and_then(|it| it.to_str()?.split_once(' '))
        else {
            return Ok(None);
        };
        let group = self.get_copied_links_path().join(group);
        // The kernel can give the inode number of a removed input to another file.
        if read_marker(&get_member_path(&group, id, name))?.is_none() {
            return Ok(None);
        }
        let is_written = !Revision::parse(revision).is_some_and(|it| it.matches(&entry.metadata));
        Ok(Some(Member { entry, id, group, is_written }))
    }

    /// Records that the program has made `target` a link to `source`.
    pub fn record_copied_link(&self, source: &Location, target: &Location) -> Result<()> {
        let Some(source_name) = source.get_name() else { return Ok(()) };
        let member = self.find_member(source_name)?;
        let generate_group = || self.get_copied_links_path().join(generate_unique_name("group"));
        let group = member.as_ref().map_or_else(generate_group, |member| member.group.clone());
        member.map_or(Ok(()), |member| self.check_member(source_name, &member, false))?;
        for name in [source, target].into_iter().filter_map(Location::get_name) {
            let Some((entry, id)) = self.find_file_id(name)? else { return Ok(()) };
            self.create_marker(&get_member_path(&group, id, name), name.to_staged_path())?;
            let revision = Revision::from_metadata(&entry.metadata).format();
            let value = format!("{} {revision}", group.file_name().unwrap_or_default().display());
            self.swap_marker(&self.get_copied_links_path().join(id.to_string()), value.as_ref())?;
        }
        let Location::Unstaged(path, _) = target else { return Ok(()) };
        let Some((name, inode)) = OutputName::from_path(path).zip(find_inode(path)?) else {
            return Ok(());
        };
        self.create_marker(&get_member_path(&group, inode, &name), path)
    }

    /// Call it before `name` is removed or replaced, or is renamed to `target`.
    pub fn release_copied_link(&self, name: &OutputName, target: Option<&Location>) -> Result<()> {
        if find_metadata(&self.get_copied_links_path())?.is_none() {
            return Ok(());
        }
        let Some(member) = self.find_member(name)? else { return Ok(()) };
        match target.and_then(Location::get_name) {
            Some(target) => {
                let path = get_member_path(&member.group, member.id, target);
                self.create_marker(&path, target.to_staged_path())
            }
            None => self.check_member(name, &member, false),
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
        if !member.is_written {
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
