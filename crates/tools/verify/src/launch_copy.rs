//! Gives the runs a copy of the launch directory where no preloaded library stages their files.
//!
//! The copy has its absolute path below `launch/` of the work directory. Each other entry of its ancestors is a
//! symbolic link to the original, so `../grid` still leads to an input. So is a file that the user cannot change.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use respare_publisher::attributes::copy_file;
use respare_publisher::directory::{
    HIDDEN_DIRECTORY, OWNER_PERMISSIONS, find_metadata, remove_tree_if_present,
};
use respare_publisher::error::IoTolerance;
use rustix::fs::{Access, access, statvfs};
use rustix::process::geteuid;

use crate::outside_files::get_outside_name;

const ROOT_NAME: &str = "launch";
/// The directory in a run's output with the files that it wrote in the copy.
pub(crate) const LAUNCH_DIRECTORY_NAME: &str = "(launch)";

/// The inode number, the length, and the times of the last write and of the last change.
type EntryState = (u64, u64, [i64; 4]);

pub struct LaunchCopy {
    launch_directory: PathBuf,
    work_directory: PathBuf,
    /// The entries of the copy as they were created, by the paths of their originals.
    entries: RefCell<HashMap<PathBuf, EntryState>>,
}

enum EntryKind {
    Directory,
    File,
    Link(PathBuf),
}

fn get_entry_state(entry: &Metadata) -> EntryState {
    (
        entry.ino(),
        entry.len(),
        [entry.mtime(), entry.mtime_nsec(), entry.ctime(), entry.ctime_nsec()],
    )
}

/// The owner of a read-only file can make it writable.
fn is_changeable(path: &Path, entry: &Metadata) -> bool {
    access(path, Access::WRITE_OK).is_ok()
        || entry.uid() == geteuid().as_raw() && access(path, Access::READ_OK).is_ok()
}

/// Returns no entries if the user may not list `directory`, or another process has removed it.
fn list_children(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = directory.read_dir().tolerate(ErrorKind::PermissionDenied);
    let entries = entries.tolerate(ErrorKind::NotFound)?.flatten().into_iter().flatten();
    entries.map(|entry| Ok(entry?.path())).collect()
}

impl LaunchCopy {
    /// Both directories must be canonical.
    pub fn create(launch_directory: &Path, work_directory: &Path) -> anyhow::Result<Self> {
        let copy = Self {
            launch_directory: launch_directory.into(),
            work_directory: work_directory.into(),
            entries: RefCell::default(),
        };
        copy.add_missing_entries().map(|()| copy)
    }

    /// Returns the working directory of the runs.
    pub fn get_path(&self) -> PathBuf {
        self.get_copy_path(&self.launch_directory)
    }

    fn get_copy_path(&self, original: &Path) -> PathBuf {
        let root = self.work_directory.join(ROOT_NAME);
        root.iter().chain(original.iter().skip(1)).collect()
    }

    /// Returns whether the leading `..` of `target` keep `link` in the launch directory.
    fn is_inside(&self, link: &Path, target: &Path) -> bool {
        let parent_count = target.iter().take_while(|name| *name == "..").count();
        link.ancestors()
            .nth(parent_count + 1)
            .is_some_and(|it| it.starts_with(&self.launch_directory))
    }

    /// Returns the target for the copy of the symbolic `link`, which must not lead into the launch directory.
    fn map_link_target(&self, link: &Path) -> io::Result<PathBuf> {
        let target = link.read_link()?;
        let parent = target.parent().and_then(|parent| parent.canonicalize().ok());
        let resolved_name = parent.zip(target.file_name()).map(|(parent, name)| parent.join(name));
        let mut candidates = [resolved_name, link.canonicalize().ok()].into_iter().flatten();
        let inside_path = candidates.find(|path| path.starts_with(&self.launch_directory));
        let may_leave_copy =
            target.is_absolute() || target.starts_with("..") && !self.is_inside(link, &target);
        Ok(match inside_path.filter(|_| may_leave_copy) {
            Some(path) => self.get_copy_path(&path),
            None => target,
        })
    }

    /// Appends `path` and all below it that the copy needs to `entries`, each directory before its entries.
    fn list_originals(
        &self,
        path: &Path,
        entries: &mut Vec<(PathBuf, EntryKind, Metadata)>,
    ) -> io::Result<()> {
        let Some(entry) = path.symlink_metadata().tolerate(ErrorKind::NotFound)? else {
            return Ok(());
        };
        let is_inside = path.starts_with(&self.launch_directory);
        let kind = if self.launch_directory.starts_with(path)
            || is_inside
                && entry.is_dir()
                && access(path, Access::READ_OK | Access::EXEC_OK).is_ok()
        {
            EntryKind::Directory
        } else if is_inside && entry.is_symlink() {
            EntryKind::Link(self.map_link_target(path)?)
        } else if is_inside && entry.is_file() && is_changeable(path, &entry) {
            EntryKind::File
        } else {
            EntryKind::Link(path.into())
        };
        let is_directory = matches!(kind, EntryKind::Directory);
        entries.push((path.into(), kind, entry));
        if !is_directory {
            return Ok(());
        }
        let mut children = list_children(path)?;
        // An ancestor need not be readable.
        let ancestor = self.launch_directory.ancestors().find(|it| it.parent() == Some(path));
        children.extend(ancestor.map(PathBuf::from).filter(|it| !children.contains(it)));
        children
            .retain(|child| *child != self.work_directory && !child.ends_with(HIDDEN_DIRECTORY));
        children.iter().try_for_each(|child| self.list_originals(child, entries))
    }

    fn add_missing_entries(&self) -> anyhow::Result<()> {
        let (mut originals, mut entries) = (Vec::new(), self.entries.borrow_mut());
        self.list_originals("/".as_ref(), &mut originals)
            .with_context(|| format!("cannot list {}", self.launch_directory.display()))?;
        originals.retain(|(path, ..)| !entries.contains_key(path));
        let files = originals.iter().filter(|(_, kind, _)| matches!(kind, EntryKind::File));
        let byte_count = files.map(|(.., file)| file.len().min(512 * file.blocks())).sum::<u64>();
        let space = statvfs(&self.work_directory).context("cannot inspect the work directory")?;
        ensure!(
            byte_count <= space.f_bavail.saturating_mul(space.f_frsize) / 2,
            "with --no-stage-relative-paths the runs need a copy of the files in {}, whose \
             {byte_count} bytes exceed half of the free space in {}; move the large inputs elsewhere and \
             link them, or give --keep a directory on a larger file system",
            self.launch_directory.display(),
            self.work_directory.display()
        );
        let mut first_copies = HashMap::new();
        for (path, kind, original) in &originals {
            let (copy, inode) = (self.get_copy_path(path), (original.dev(), original.ino()));
            let result = match (kind, first_copies.get(&inode)) {
                (EntryKind::Directory, _) => fs::create_dir(&copy),
                (EntryKind::File, Some(first_copy)) => fs::hard_link(first_copy, &copy),
                (EntryKind::File, None) => {
                    copy_file(path, &copy).map(|_| _ = first_copies.insert(inode, copy))
                }
                (EntryKind::Link(target), _) => symlink(target, &copy),
            };
            // Another process can have removed the original.
            let result = result.tolerate(ErrorKind::NotFound);
            result.with_context(|| format!("cannot copy {}", path.display()))?;
        }
        // A new hard link changes the state of the earlier names.
        for (path, ..) in originals {
            let entry = find_metadata(&self.get_copy_path(&path))?;
            entries.extend(entry.map(|entry| (path, get_entry_state(&entry))));
        }
        Ok(())
    }

    /// Moves what the run has changed of the copy of `path` to `output_directory`. Appends the entries that
    /// stay to `unchanged`.
    fn move_changed_entries(
        &self,
        path: &Path,
        output_directory: &Path,
        unchanged: &mut HashMap<PathBuf, EntryState>,
    ) -> io::Result<()> {
        let copy = self.get_copy_path(path);
        let entry = copy.symlink_metadata()?;
        let state = self.entries.borrow().get(path).copied();
        if entry.is_dir() {
            fs::set_permissions(&copy, Permissions::from_mode(entry.mode() | OWNER_PERMISSIONS))?;
            for child in list_children(&copy)? {
                let child = path.join(child.file_name().unwrap_or_default());
                self.move_changed_entries(&child, output_directory, unchanged)?;
            }
        }
        // A new directory can have the inode number of a file that the run has removed.
        let is_unchanged = |state: &EntryState| match entry.is_dir() {
            true => path.symlink_metadata().is_ok_and(|it| it.is_dir()) && state.0 == entry.ino(),
            false => *state == get_entry_state(&entry),
        };
        if let Some(state) = state.filter(is_unchanged) {
            unchanged.insert(path.into(), state);
            return Ok(());
        }
        let target = output_directory.join(self.get_output_name(path));
        if entry.is_dir() {
            unchanged.retain(|other, _| !other.starts_with(path));
            fs::create_dir_all(&target)?;
            fs::set_permissions(target, Permissions::from_mode(entry.mode() | OWNER_PERMISSIONS))?;
            return fs::remove_dir_all(&copy);
        }
        fs::create_dir_all(target.parent().unwrap_or(&target))?;
        fs::rename(copy, target)
    }

    /// Returns the name that the copy of `path` has in the output of a run.
    fn get_output_name(&self, path: &Path) -> PathBuf {
        match path.strip_prefix(&self.launch_directory) {
            Ok(name) => Path::new(LAUNCH_DIRECTORY_NAME).join(name),
            Err(_) => get_outside_name(path),
        }
    }

    /// Moves the files that a run has written to its `output_directory`, and prepares the copy for the next.
    pub(crate) fn finish_run(&self, output_directory: &Path) -> anyhow::Result<()> {
        let mut unchanged = HashMap::new();
        self.move_changed_entries("/".as_ref(), output_directory, &mut unchanged).with_context(
            || format!("cannot collect the files in {}", self.get_path().display()),
        )?;
        let mut previous_entries = self.entries.replace(unchanged);
        previous_entries.retain(|path, _| !self.entries.borrow().contains_key(path));
        let names = previous_entries.keys().map(|path| self.get_output_name(path).into_os_string());
        let path = get_removal_list_path(output_directory);
        fs::create_dir_all(output_directory.join(HIDDEN_DIRECTORY))
            .and_then(|()| fs::write(&path, Vec::from_iter(names).join("\0".as_ref()).as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
        self.add_missing_entries()
    }
}

fn get_removal_list_path(output_directory: &Path) -> PathBuf {
    output_directory.join(HIDDEN_DIRECTORY).join("removed-copies")
}

/// Returns the output names of the copies that the run with `output_directory` has removed or replaced.
pub(crate) fn list_removed_copies(output_directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let path = get_removal_list_path(output_directory);
    let bytes = fs::read(&path).tolerate(ErrorKind::NotFound);
    let bytes =
        bytes.with_context(|| format!("cannot read {}", path.display()))?.unwrap_or_default();
    let names = bytes.split(|&byte| byte == 0).filter(|name| !name.is_empty());
    Ok(names.map(|name| OsStr::from_bytes(name).into()).collect())
}

impl Drop for LaunchCopy {
    fn drop(&mut self) {
        // Only with `--keep` does the work directory stay.
        _ = remove_tree_if_present(&self.work_directory.join(ROOT_NAME));
    }
}

#[cfg(test)]
mod tests {
    use respare_job_control::list_published_files;

    use super::*;

    #[test]
    fn writes_through_links_reach_only_the_copy() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let (launch, work) = (root.join("launch"), root.join("work"));
        [&launch, &work].iter().try_for_each(fs::create_dir).unwrap();
        fs::write(launch.join("restart"), "old").unwrap();
        fs::hard_link(launch.join("restart"), launch.join("hard")).unwrap();
        symlink(&launch, root.join("alias")).unwrap();
        symlink(root.join("alias/restart"), launch.join("file")).unwrap();
        symlink(root.join("alias"), launch.join("directory")).unwrap();
        symlink(launch.join("missing"), launch.join("dangling")).unwrap();
        let copy = LaunchCopy::create(&launch, &work).unwrap();
        for name in ["hard", "file", "directory/restart"] {
            assert_eq!(fs::read(copy.get_path().join(name)).unwrap(), b"old");
            fs::write(copy.get_path().join(name), name).unwrap();
            fs::write(copy.get_path().join("dangling"), name).unwrap();
            assert_eq!(fs::read_to_string(copy.get_path().join("restart")).unwrap(), name);
            assert_eq!(fs::read(launch.join("restart")).unwrap(), b"old");
            assert!(!launch.join("missing").exists());
            copy.finish_run(&work.join(name)).unwrap();
        }
    }

    #[test]
    fn each_run_gets_the_originals_and_its_changes_are_collected() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let (launch, work) = (root.join("launch"), root.join("launch/work"));
        [&launch, &work, &launch.join("data")].iter().try_for_each(fs::create_dir).unwrap();
        let inputs = ["restart", "removed", "data/input", "../grid"];
        inputs.iter().for_each(|name| fs::write(launch.join(name), name).unwrap());
        let copy = LaunchCopy::create(&launch, &work).unwrap();
        for run in ["first", "second"] {
            let get_path = |name: &str| copy.get_path().join(name);
            for name in inputs {
                assert_eq!(fs::read_to_string(get_path(name)).unwrap(), name);
                assert_eq!(fs::read_to_string(launch.join(name)).unwrap(), name);
            }
            assert!(!get_path("new").exists() && !get_path("moved").exists());
            fs::write(get_path("restart"), "RESTART").unwrap();
            fs::write(get_path("new"), run).unwrap();
            fs::remove_file(get_path("removed")).unwrap();
            fs::rename(get_path("data"), get_path("moved")).unwrap();
            copy.finish_run(&work.join(run)).unwrap();
            let names = list_published_files(&work.join(run).join(LAUNCH_DIRECTORY_NAME)).unwrap();
            assert_eq!(names, ["moved/input", "new", "restart"].map(PathBuf::from).into());
        }
    }
}
