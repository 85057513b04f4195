//! Handles the read-only descriptors and the mappings of a file that gets a working copy. They would
//! keep its old content.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::{
    DELETED_SUFFIX, FileMapping, list_descriptors, list_file_mappings, parse_path,
};
use respare_output_client::protocol::Reply;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::change_time::ChangeTime;
use respare_publisher::directory::{
    find_metadata, is_absent, read_marker, read_number_marker, remove_file_if_present,
};
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::publishing_lock::is_temporary_path;
use respare_types::Rank;

use crate::client::read_status_field;
use crate::location::Location;
use crate::path_calls::reply_with_path;
use crate::workspace::{Entry, Layer, Workspace, forget_cached_content};

/// Holds a marker with the name of each copied file, under the inode number of the original.
const COPIED_DIRECTORY: &str = "copied";
/// Of a marker with the name to which the program has since renamed the copy.
const MOVED_EXTENSION: &str = "moved";
/// Of a marker with the inode number of the original, under that of the copy.
const ORIGINAL_EXTENSION: &str = "original";
/// Of a marker with the inode number of the copy, under that of the original.
const COPY_EXTENSION: &str = "copy";
/// The most descriptors that fit into a reply; those that remain fail [`Workspace::check_reader`].
const MAX_DESCRIPTOR_COUNT: usize = 512;
const COMPARISON_BYTES: usize = 1 << 20;

/// flock(1) opens its file read-only, but only to lock it. A command that inherits the descriptor is
/// checked separately.
fn is_flock_command(process_id: u32) -> bool {
    let executable = fs::read_link(format!("/proc/{process_id}/exe"));
    executable.is_ok_and(|path| path.ends_with("bin/flock"))
}

impl Workspace {
    fn get_copy_marker_path(&self, inode: u64) -> PathBuf {
        self.root.join(COPIED_DIRECTORY).join(inode.to_string())
    }

    /// Answers process `process_id` with the working copy of `original`, which this makes if needed.
    pub fn reply_with_copy(
        &self,
        name: &OutputName,
        original: &Entry,
        keeps_content: bool,
        process_id: u32,
    ) -> Result<Reply> {
        let path = self.copy_up(name, original, keeps_content)?;
        if original.metadata.is_symlink() {
            return Ok(reply_with_path(path));
        }
        forget_cached_content(&path)?;
        if original.layer == Layer::Staged {
            return Ok(reply_with_path(path));
        }
        self.record_copy(name, original)?;
        let original_path = original.path.canonicalize().ok();
        let descriptors = tolerate_exit(list_descriptors(process_id), process_id)?.into_iter();
        let readers = descriptors
            .filter(|entry| !entry.is_writable && Some(&entry.path) == original_path.as_ref());
        Ok(Reply::CopiedPath {
            descriptors: readers
                .map(|entry| entry.number as u32)
                .take(MAX_DESCRIPTOR_COUNT)
                .collect(),
            path: path.into_os_string().into_vec(),
        })
    }

    /// `original` has just got a working copy.
    pub fn record_copy(&self, name: &OutputName, original: &Entry) -> Result<()> {
        let inode = original.metadata.ino();
        // Publishing can free an inode number for another original.
        if self.read_copy_names(inode)? != Some([name.clone(), name.clone()]) {
            let path = self.get_copy_marker_path(inode);
            remove_file_if_present(&path.with_extension(MOVED_EXTENSION))?;
            self.replace_marker(&path, name.as_path())?;
        }
        let Some(copy) = self.find_staged(name)? else { return Ok(()) };
        let path = self.get_copy_marker_path(inode).with_extension(COPY_EXTENSION);
        self.replace_marker(&path, copy.metadata.ino().to_string())?;
        let path = self.get_copy_marker_path(copy.metadata.ino());
        self.replace_marker(&path.with_extension(ORIGINAL_EXTENSION), inode.to_string())
    }

    /// Call it before `copy` replaces the working copy `entry`, which can be a link of its original.
    pub fn inherit_original(&self, entry: &Entry, copy: &Path) -> Result<()> {
        let get_path = |inode| self.get_copy_marker_path(inode).with_extension(ORIGINAL_EXTENSION);
        let Some(original) = read_marker(&get_path(entry.metadata.ino()))? else { return Ok(()) };
        self.replace_marker(&get_path(copy.metadata().context("inspect", copy)?.ino()), original)
    }

    /// Removes the markers of the published file with `inode`, once the working copy `name` is evicted.
    pub fn remove_copy_markers(&self, name: &OutputName, inode: u64) -> Result<()> {
        let path = self.get_copy_marker_path(inode);
        // An input outlives its copy, and another file may have the number by now.
        if self.find_input(name)?.is_some()
            || read_marker(&path)?.as_deref() != Some(name.as_path())
        {
            return Ok(());
        }
        if let Some(copy_inode) = read_number_marker(&path.with_extension(COPY_EXTENSION))? {
            let marker = self.get_copy_marker_path(copy_inode).with_extension(ORIGINAL_EXTENSION);
            if read_number_marker(&marker)? == Some(inode) {
                remove_file_if_present(&marker)?;
            }
        }
        let mut extensions = [COPY_EXTENSION, MOVED_EXTENSION, ""].into_iter();
        extensions.try_for_each(|extension| remove_file_if_present(&path.with_extension(extension)))
    }

    pub fn replace_marker(&self, path: &Path, value: impl AsRef<Path>) -> Result<()> {
        remove_file_if_present(path).and_then(|()| self.create_marker(path, value))
    }

    /// Returns the names of the original with `inode` and of its working copy.
    fn read_copy_names(&self, inode: u64) -> Result<Option<[OutputName; 2]>> {
        let read_name = |path: &Path| {
            read_marker(path).map(|name| name.as_deref().and_then(OutputName::from_path))
        };
        let path = self.get_copy_marker_path(inode);
        let Some(name) = read_name(&path)? else { return Ok(None) };
        let moved_name = read_name(&path.with_extension(MOVED_EXTENSION))?;
        Ok(Some([name.clone(), moved_name.unwrap_or(name)]))
    }

    /// Call it between making a working copy of `entry` at `name` and renaming that to `target`.
    pub fn record_move(&self, name: &OutputName, entry: &Entry, target: &Location) -> Result<()> {
        let (Location::Staged { name: target, .. }, true) = (target, entry.metadata.is_file())
        else {
            return Ok(());
        };
        self.check_input_holders(name)?;
        let inode = if entry.layer == Layer::Staged {
            let path = self.get_copy_marker_path(entry.metadata.ino());
            let text = read_marker(&path.with_extension(ORIGINAL_EXTENSION))?;
            text.and_then(|text| text.to_str()?.parse().ok())
        } else {
            self.record_copy(name, entry).map(|()| Some(entry.metadata.ino()))?
        };
        match inode {
            Some(inode) if self.read_copy_names(inode)?.is_some_and(|[_, old]| old == *name) => {
                let path = self.get_copy_marker_path(inode).with_extension(MOVED_EXTENSION);
                self.create_marker(&self.get_rename_flag_path(), name.as_path())?;
                self.replace_marker(&path, target.as_path())
            }
            _ => Ok(()),
        }
    }

    fn get_rename_flag_path(&self) -> PathBuf {
        self.root.join(COPIED_DIRECTORY).join(MOVED_EXTENSION)
    }

    /// Returns `true` also if that cannot be told.
    pub fn has_renamed_inputs(&self) -> bool {
        !is_absent(&self.get_rename_flag_path())
    }

    /// Returns `true` also if that cannot be told.
    pub fn has_copied_files(&self) -> bool {
        !is_absent(&self.root.join(COPIED_DIRECTORY))
    }

    /// Returns the name of the working copy of the file at `path`, if the two now differ.
    fn find_changed_copy(&self, path: &Path) -> Result<Option<OutputName>> {
        let metadata = match path.is_absolute().then(|| find_metadata(path)) {
            Some(Err(error)) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => None,
            result => result.transpose()?.flatten(),
        };
        let Some(metadata) = metadata.filter(fs::Metadata::is_file) else { return Ok(None) };
        let Some([name, copy_name]) = self.read_copy_names(metadata.ino())? else {
            return Ok(None);
        };
        let layers = [self.find_published(&name)?, self.find_input(&name)?];
        let original = layers.into_iter().flatten().find(|entry| {
            (entry.metadata.dev(), entry.metadata.ino()) == (metadata.dev(), metadata.ino())
        });
        let Some((copy, original)) = self.find_staged(&copy_name)?.zip(original) else {
            return Ok(None);
        };
        let is_changed =
            copy.metadata.is_file() && !self.has_same_content(&copy_name, &copy, &original)?;
        Ok(is_changed.then_some(copy_name))
    }

    /// Returns the new name of the input that process `process_id` holds open as `path`, if the
    /// publication of its rename has unlinked it, and the file of that name now differs or is absent.
    fn find_changed_rename(&self, path: &Path, process_id: u32) -> Result<Option<OutputName>> {
        let Some(old_path) = path.as_os_str().as_bytes().strip_suffix(DELETED_SUFFIX) else {
            return Ok(None);
        };
        let old_path = Path::new(OsStr::from_bytes(old_path));
        for descriptor in tolerate_exit(list_descriptors(process_id), process_id)? {
            let link = PathBuf::from(format!("/proc/{process_id}/fd/{}", descriptor.number));
            // Another thread can close the descriptor at any time.
            let Some(Ok(metadata)) = (descriptor.path == path).then(|| link.metadata()) else {
                continue;
            };
            let Some(name) = self.find_new_name(old_path, metadata.ino())? else { continue };
            let original = Entry { layer: Layer::Input, path: link, metadata };
            match self.find_entry(&name)?.filter(|entry| entry.metadata.is_file()) {
                Some(entry) if self.has_same_content(&name, &entry, &original)? => {}
                _ => return Ok(Some(name)),
            }
        }
        Ok(None)
    }

    /// Returns the name to which the program has renamed the unlinked file with `inode` and `old_path`.
    /// The first cut after the publication calls it before the markers of that file are evicted.
    fn find_new_name(&self, old_path: &Path, inode: u64) -> Result<Option<OutputName>> {
        let mut names = self.renamed_inputs.lock().expect("only the output thread locks it");
        let key = (old_path.to_owned(), inode);
        if !names.contains_key(&key)
            && let Some(new_name) = self.read_new_name(old_path, inode)?
        {
            names.insert(key.clone(), new_name);
        }
        Ok(names.get(&key).cloned())
    }

    /// Like [`Self::find_new_name`], for as long as the markers exist. The file may still be linked.
    pub fn read_new_name(&self, old_path: &Path, inode: u64) -> Result<Option<OutputName>> {
        let Some([name, new_name]) = self.read_copy_names(inode)? else { return Ok(None) };
        let is_renamed = name != new_name
            // An unlinked working copy can have the inode number of an earlier original.
            && parse_path(old_path.as_os_str().as_bytes(), None, false).is_none()
            && (old_path.file_name() == name.as_path().file_name() || is_temporary_path(old_path));
        // A large file keeps its inode when its rename is published, so the markers can be those of its new name.
        let has_moved = || {
            let has_inode = |file: &fs::Metadata| file.ino() == inode && self.is_large(file.len());
            Result::Ok(
                self.find_published(&name)?.is_some_and(|file| has_inode(&file.metadata))
                    && !old_path.symlink_metadata().is_ok_and(|file| has_inode(&file)),
            )
        };
        Ok((is_renamed || has_moved()?).then_some(new_name))
    }

    /// Fails if `path`, which process `process_id` of `rank` holds open for reading, has a working copy
    /// that has changed.
    pub fn check_reader(&self, path: &Path, process_id: u32, rank: Rank) -> Result<()> {
        if let Some(name) = self.find_changed_rename(path, process_id)? {
            return Err(self.report_missed_write(format!(
                "rank {rank} holds an input open for reading that the job has renamed to \"{name}\", \
                 and would not see how that file has changed since; close it before the rename"
            )));
        }
        let name = self.find_changed_copy(path)?.filter(|_| !is_flock_command(process_id));
        let Some(name) = name else { return Ok(()) };
        Err(self.report_missed_write(format!(
            "rank {rank} holds {} open for reading, and would not see what another process has \
             written to \"{name}\" since; open it after the first write, or for reading and \
             writing, or close it before that write",
            path.display()
        )))
    }

    /// Fails if process `process_id` of `rank` maps a file whose working copy has changed.
    pub fn check_mappings(&self, process_id: u32, rank: Rank) -> Result<()> {
        let mappings = tolerate_exit(list_file_mappings(process_id), process_id)?;
        for path in BTreeSet::from_iter(mappings.into_iter().map(|mapping| mapping.path)) {
            if let Some(name) = self.find_changed_copy(&path)? {
                return Err(self.report_missed_write(format!(
                    "rank {rank} has mapped {} through a read-only descriptor, so the mapping \
                     misses what the job has written to \"{name}\" since; map it through a \
                     descriptor that is open for reading and writing",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    /// Fails if process `process_id` maps a working copy that has missed an edit. A load makes no call, so
    /// the copy cannot be refreshed before it.
    pub fn check_mapped_copies(&self, process_id: u32) -> Result<()> {
        self.check_mapping_list(tolerate_exit(list_file_mappings(process_id), process_id)?)
    }

    /// Like [`Self::check_mapped_copies`], for all processes of this host, which can have several workers.
    pub fn check_host_mappings(&self) -> Result<()> {
        let names = fs::read_dir("/proc").context("list", Path::new("/proc"))?.flatten();
        let mut process_ids = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
        // A process can have exited, or be another user's.
        process_ids
            .try_for_each(|id| self.check_mapping_list(list_file_mappings(id).unwrap_or_default()))
    }

    fn check_mapping_list(&self, mappings: Vec<FileMapping>) -> Result<()> {
        for mapping in mappings {
            if let Some(file) = parse_path(mapping.path.as_os_str().as_bytes(), None, false)
                && let Some(name) = OutputName::from_path(&file.name)
                && let Some(copy) = self.find_staged(&name)?
                && copy.metadata.ino() == mapping.inode
            {
                self.check_local_mapping(&name)?;
                if let Err(error) = self.check_mapped_copy(&name)
                // An append changes no byte that the process has mapped.
                && !self.find_lower(&name)?.is_some_and(|original| {
                    compare_files(&copy.path, &original.path).unwrap_or(false)
                }) {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Compares the working copy of `name` with `original`. Times cannot tell, since some file
    /// systems round them and programs can set them.
    pub fn has_same_content(
        &self,
        name: &OutputName,
        copy: &Entry,
        original: &Entry,
    ) -> Result<bool> {
        if copy.is_same_file(original) {
            return Ok(true);
        }
        let mut change_time = ChangeTime::from_pair(&copy.metadata, &original.metadata);
        let mut copies = self.unchanged_copies.lock().expect("only the output thread locks it");
        let previous = copies.remove(name);
        let is_same = copy.metadata.len() == original.metadata.len()
            && (previous.is_some_and(|previous| change_time.follow(&previous))
                || compare_files(&copy.path, &original.path).context("read", &copy.path)?);
        if is_same {
            copies.insert(name.clone(), change_time);
        }
        Ok(is_same)
    }
}

/// Returns `list`, which describes process `process_id`, or an empty one if that has exited.
pub fn tolerate_exit<T>(list: io::Result<Vec<T>>, process_id: u32) -> Result<Vec<T>> {
    list.or_else(|error| {
        // An exiting process has no memory, and another user's can have taken the id.
        let user_id = rustix::process::getuid().as_raw().to_string();
        let user_ids = read_status_field(process_id, "Uid:").unwrap_or_default();
        if user_ids.split_whitespace().next() != Some(&user_id)
            || read_status_field(process_id, "VmSize:").is_none()
        {
            return Ok(Vec::new());
        }
        Err(OutputError::Unprotected(format!(
            "cannot list the open files of process {process_id} in /proc: {error}; a process that \
             uses the job's files must stay dumpable (PR_SET_DUMPABLE)"
        )))
    })
}

/// Fails if process `process_id` maps `original`, whose working copy it opens for writing.
pub fn check_unmapped(workspace: &Workspace, original: &Entry, process_id: u32) -> Result<()> {
    if original.layer == Layer::Staged {
        return Ok(());
    }
    let path = original.path.canonicalize().context("resolve", &original.path)?;
    let mappings = tolerate_exit(list_file_mappings(process_id), process_id)?;
    if mappings.iter().any(|mapping| mapping.path == path) {
        return Err(workspace.report_missed_write(format!(
            "a rank has mapped {} through a read-only descriptor and now opens it for writing, so \
             the mapping would keep the old content; map it through a descriptor that is open for \
             reading and writing",
            path.display()
        )));
    }
    Ok(())
}

/// Returns whether the working copy `left` has the bytes with which `right` starts.
pub fn compare_files(left: &Path, right: &Path) -> io::Result<bool> {
    let left = open_for_reading(left)?;
    nfs::bypass_page_cache(&left)?;
    compare_content(left, open_for_reading(right)?)
}

/// Like [`compare_files`], for what remains of two readers.
pub fn compare_content(left: impl Read, mut right: impl Read) -> io::Result<bool> {
    let (mut left, mut buffer) = (BufReader::with_capacity(COMPARISON_BYTES, left), Vec::new());
    loop {
        let bytes = left.fill_buf()?;
        buffer.clear();
        (&mut right).take(bytes.len() as u64).read_to_end(&mut buffer)?;
        if bytes.is_empty() || bytes != buffer {
            return Ok(bytes.is_empty());
        }
        left.consume(buffer.len());
    }
}
