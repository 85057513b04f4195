//! Follows the files that a successor has replaced with copies, since a fenced publisher may still write them.
//!
//! All hard links that a search finds get the copy at once. The others keep the *displaced* file, which gets
//! the copy's content once the fenced publisher has ended, or else with the last epoch.
//!
//! ```text
//! displaced/KEY-ID/file        a file that a successor has replaced with a copy
//!     file.copy                that copy, if the fenced publisher is on the same host or the file has other links
//!     link                     a link to that file, which is elsewhere on another file system
//!     origin                   a link to LENGTH/NAME, the length of that copy and its name
//!     alive-BOOT_ID            a link to the file that the fenced publisher locks
//!     revision                 a link to the first revision of that copy
//!     rewritten                a marker that the copy has not only grown
//!     tail-X                   bytes from LENGTH on that the fenced publisher may still write
//! ```

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use respare_output_client::open_files::convert_staged_name;
use rustix::fs::{OFlags, fcntl_setfl};

use crate::attributes::{Attributes, open_for_reading, open_handle, reopen_handle};
use crate::change_writer::is_same_file;
use crate::directory::{
    OutputDirectory, find_metadata, generate_unique_name, list_directory, read_marker,
    remove_file_if_present, rename_path, report_damage,
};
use crate::error::{IoContext, IoTolerance, Result};
use crate::fenced_publisher::end_fenced_publisher;
use crate::link_search::{count_staged_links, find_published_links};
use crate::name::OutputName;
use crate::nfs;
use crate::other_writers::{has_holder, has_writer, keep_displaced_file};
use crate::publisher::reach_fault_point;
use crate::publishing_lock::{PublishingLock, get_liveness_path, lock_liveness_file};
use crate::revision::Revision;

const DISPLACED_DIRECTORY: &str = "displaced";
const FILE_NAME: &str = "file";
const COPY_EXTENSION: &str = "copy";
const LINK_NAME: &str = "link";
const ORIGIN_NAME: &str = "origin";
const TAIL_PREFIX: &str = "tail";
const REVISION_NAME: &str = "revision";
const REWRITTEN_NAME: &str = "rewritten";

/// Removes the entries of the published file `name` itself, which an interrupted attempt has not replaced.
/// Its later changes would look like another writer's.
pub(crate) fn cancel_displacements(lock: &PublishingLock, name: &OutputName) -> Result<()> {
    let path = lock.directory.get_published_path(name);
    for file in list_displaced_files(&lock.directory)? {
        if are_same_file(&file.link, &path)? {
            lock.remove_entry(&file.entry.join(LINK_NAME))?;
        }
    }
    Ok(())
}

/// Keeps a link to the published file `name`, which `copy` is about to replace.
/// `liveness_path` is that of the fenced publisher, if it runs on this host.
pub(crate) fn watch_displaced_file(
    lock: &PublishingLock,
    name: &OutputName,
    copy: &Path,
    liveness_path: Option<&Path>,
) -> Result<()> {
    let directory = &lock.directory;
    let path = directory.get_published_path(name);
    let has_other_links = find_metadata(&path)?.is_some_and(|file| file.nlink() > 1);
    cancel_displacements(lock, name)?;
    let entry = get_entries_path(directory).join(generate_unique_name(&name.compute_key()));
    directory.create_staging_directory(&entry)?;
    if let Some(source) = liveness_path {
        let result = fs::hard_link(source, entry.join(source.file_name().unwrap_or_default()));
        result.tolerate(ErrorKind::NotFound).context("link", source)?;
    }
    let mut link = entry.join(FILE_NAME);
    let mut result = fs::hard_link(&path, &link).tolerate(ErrorKind::CrossesDevices);
    if let Ok(None) = result {
        let staging = directory.create_remote_staging(path.parent().unwrap_or(&path))?;
        link = staging.join(generate_unique_name(DISPLACED_DIRECTORY));
        result = fs::hard_link(&path, &link).map(Some);
    }
    result.context("link", &path)?;
    if liveness_path.is_some() || has_other_links {
        fs::hard_link(copy, link.with_extension(COPY_EXTENSION)).context("link", copy)?;
    }
    let revision = Revision::from_metadata(&copy.metadata().context("inspect", copy)?);
    let origin = Path::new(&revision.length.to_string()).join(name.to_staged_path());
    directory.create_marker(&origin, &entry.join(ORIGIN_NAME))?;
    directory.create_marker(revision.format().as_ref(), &entry.join(REVISION_NAME))?;
    lock.write_marker(&link, &entry.join(LINK_NAME))
}

fn get_entries_path(directory: &OutputDirectory) -> PathBuf {
    directory.staging.join(DISPLACED_DIRECTORY)
}

struct DisplacedFile {
    entry: PathBuf,
    link: PathBuf,
    length: u64,
    published: PathBuf,
}

fn list_displaced_files(directory: &OutputDirectory) -> Result<Vec<DisplacedFile>> {
    let mut files = Vec::new();
    for entry in list_directory(&get_entries_path(directory))? {
        // The publisher that has left an incomplete entry has displaced nothing.
        let Some(link) = read_marker(&entry.join(LINK_NAME))? else { continue };
        let origin = read_marker(&entry.join(ORIGIN_NAME))?.unwrap_or_default();
        let mut components = origin.iter();
        let length = components.next().and_then(|text| text.to_str()?.parse().ok());
        let length = length.ok_or_else(|| report_damage(&entry, "expected a length"))?;
        let published = directory.resolve_name(&convert_staged_name(components.as_path()));
        files.push(DisplacedFile { entry, link, length, published });
    }
    Ok(files)
}

fn open_tail(path: &Path, offset: u64) -> io::Result<File> {
    let mut file = open_for_reading(path)?;
    file.seek(SeekFrom::Start(offset)).map(|_| file)
}

/// Call it after each change of `path` that a fenced publisher may also be making.
pub(crate) fn record_own_tail(lock: &PublishingLock, path: &Path) -> Result<()> {
    let files = list_displaced_files(&lock.directory)?;
    files
        .iter()
        .filter(|file| file.published == path)
        .try_for_each(|file| file.record_tail(lock, path))
}

/// Returns whether `tail` starts with all bytes of `actual` other than holes.
fn is_prefix(actual: impl Read, tail: &Path) -> io::Result<bool> {
    let mut expected = BufReader::new(open_for_reading(tail)?).bytes();
    for byte in BufReader::new(actual).bytes() {
        let (byte, expected_byte) = (byte?, expected.next().transpose()?);
        if byte != 0 && Some(byte) != expected_byte {
            return Ok(false);
        }
    }
    Ok(true)
}

fn are_same_file(left: &Path, right: &Path) -> Result<bool> {
    let files = find_metadata(left)?.zip(find_metadata(right)?);
    Ok(files.is_some_and(|(left, right)| is_same_file(&left, &right)))
}

pub(crate) fn has_displaced_files(directory: &OutputDirectory) -> Result<bool> {
    Ok(find_metadata(&get_entries_path(directory))?.is_some())
}

fn get_finished_marker_path(directory: &OutputDirectory) -> PathBuf {
    get_entries_path(directory).with_extension("finished")
}

pub(crate) fn has_unfinished_displacements(directory: &OutputDirectory) -> Result<bool> {
    Ok(has_displaced_files(directory)?
        && read_marker(&get_finished_marker_path(directory))?.is_none())
}

pub(crate) fn mark_displacements_finished(directory: &OutputDirectory) -> Result<()> {
    directory.create_marker(DISPLACED_DIRECTORY.as_ref(), &get_finished_marker_path(directory))
}

/// Gives the copy at `name` to the other hard links of the files that were displaced from `name`.
pub(crate) fn relink_displaced_files(lock: &PublishingLock, name: &OutputName) -> Result<()> {
    let (files, path) =
        (list_displaced_files(&lock.directory)?, lock.directory.get_published_path(name));
    for file in files.iter().filter(|file| file.published == path) {
        if let Some(metadata) = find_metadata(&file.link)?.filter(|it| it.nlink() > 1)
            && are_same_file(&file.find_current_copy(&files)?, &path)?
        {
            for link in find_published_links(&lock.directory, &path, &metadata)? {
                match lock.relink_path(&path, &link) {
                    // A link in another user's directory keeps the displaced file.
                    Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => {}
                    result => result?,
                }
            }
        }
    }
    Ok(())
}

/// Fails if another writer has extended a displaced file. With `lock`, it updates a file that has another
/// writer or hard link, and gives it its names back, if possible. `is_final` says that no epoch follows.
pub(crate) fn check_displaced_files(
    directory: &OutputDirectory,
    lock: Option<&PublishingLock>,
    is_final: bool,
) -> Result<()> {
    let files = list_displaced_files(directory)?;
    for file in &files {
        let DisplacedFile { entry, link, length, published } = file;
        if is_final
            && lock_liveness_file(entry, false).is_none()
            && let Some(metadata) = file.find_displaced_metadata()?
        {
            end_fenced_publisher(entry, &metadata, file.has_user_link(directory, &metadata)?);
        }
        // Only a length that is read after the fenced publisher has ended includes all of its bytes.
        let has_publisher_ended = lock_liveness_file(entry, false).is_some();
        reach_fault_point()?;
        let Some(metadata) = file.find_displaced_metadata()? else { continue };
        let mut tails = list_directory(entry)?;
        tails.retain(|path| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(TAIL_PREFIX))
        });
        let mut is_own = metadata.len() <= *length;
        // A successor may be extending the file, beyond the tails that were listed.
        for tail in &tails {
            is_own = is_own
                || open_tail(link, *length)
                    .and_then(|actual| is_prefix(actual.take(metadata.len() - length), tail))
                    .tolerate(ErrorKind::NotFound)
                    .context("read", link)?
                    == Some(true);
        }
        reach_fault_point()?;
        match lock {
            Some(lock) if is_own && is_final => {
                let copy = file.find_current_copy(&files)?;
                file.finish_updating(lock, &copy, &metadata, has_publisher_ended)?
            }
            Some(lock) if is_own && has_publisher_ended => file.reattach(lock, metadata.len())?,
            // Without a tail, the interrupted change is not complete yet. Another publisher can have
            // reattached the file meanwhile.
            _ if !is_own && !tails.is_empty() && file.find_displaced_metadata()?.is_some() => {
                return Err(keep_displaced_file(directory, link, published));
            }
            _ => {}
        }
    }
    Ok(())
}

impl DisplacedFile {
    /// Returns the metadata of this file, unless it is gone or has its published name.
    fn find_displaced_metadata(&self) -> Result<Option<Metadata>> {
        let published_inode = find_metadata(&self.published)?.map(|metadata| metadata.ino());
        Ok(find_metadata(&self.link)?.filter(|it| Some(it.ino()) != published_inode))
    }

    fn get_copy_path(&self) -> PathBuf {
        self.link.with_extension(COPY_EXTENSION)
    }

    /// Returns the path of the last copy of this file, whose first copy can be among the displaced `files`.
    fn find_current_copy(&self, files: &[Self]) -> Result<PathBuf> {
        for file in files {
            if are_same_file(&file.link, &self.get_copy_path())?
                && !are_same_file(&file.link, &file.published)?
            {
                return file.find_current_copy(files);
            }
        }
        Ok(self.get_copy_path())
    }

    /// Records that the job may give this file the bytes of `source`.
    /// Other publishers compare tails at any time, so only a complete one of the lock's holder appears.
    fn record_tail(&self, lock: &PublishingLock, source: &Path) -> Result<()> {
        let tail = self.entry.join(generate_unique_name(TAIL_PREFIX));
        let temporary = lock.generate_temporary_path(&tail)?;
        let mut writer = File::create_new(&temporary).context("write", &tail)?;
        reach_fault_point()?;
        open_tail(source, self.length)
            .and_then(|mut reader| io::copy(&mut reader, &mut writer))
            .and_then(|_| writer.sync_data())
            .context("write", &tail)?;
        drop(writer);
        rename_path(&temporary, &tail)
    }

    /// Returns whether `copy` starts with the first `own_length` bytes of this file.
    fn is_prefix_of(&self, copy: &Path, own_length: u64) -> Result<bool> {
        let result = open_for_reading(&self.link).and_then(|file| {
            Ok(copy.metadata()?.len() >= own_length && is_prefix(file.take(own_length), copy)?)
        });
        result.context("read", &self.link)
    }

    /// Returns whether this file has a name outside the job's staging directories.
    fn has_user_link(&self, directory: &OutputDirectory, file: &Metadata) -> Result<bool> {
        if file.nlink() == 1 {
            return Ok(false);
        }
        let own_count = count_staged_links(directory, file, Duration::MAX)?;
        // The job can remove one of its links during the search.
        Ok(find_metadata(&self.link)?.is_some_and(|file| file.nlink() > own_count))
    }

    /// Gives this file the content and the name of its copy, if the copy has only grown, has one name and
    /// is not open, and this file has a writer or another hard link.
    /// The fenced publisher has ended, and the first `own_length` bytes are the job's.
    fn reattach(&self, lock: &PublishingLock, own_length: u64) -> Result<()> {
        let Self { entry, link, published, .. } = self;
        let (copy, marker) = (self.get_copy_path(), entry.join(REWRITTEN_NAME));
        // Running ranks identify a file with several names, or with a private link, by its inode number.
        if !are_same_file(&copy, published)?
            || find_metadata(&copy)?.is_none_or(|it| it.nlink() > 2)
            || lock.directory.split_staging_path(published).is_some()
            || read_marker(&marker)?.is_some()
            || has_writer(link) != Some(true)
                && find_metadata(link)?.is_none_or(|it| it.nlink() == 1)
            || has_holder(published) != Some(false)
        {
            return Ok(());
        }
        if !self.is_prefix_of(&copy, own_length)? {
            return lock.directory.create_marker(REWRITTEN_NAME.as_ref(), &marker);
        }
        self.write_content(lock, &copy, Some(own_length), true)?;
        self.restore_names(lock, [published.clone()])
    }

    /// Gives this file, which has `metadata`, the content of the last epoch if anyone can still use it.
    fn finish_updating(
        &self,
        lock: &PublishingLock,
        copy: &Path,
        metadata: &Metadata,
        has_publisher_ended: bool,
    ) -> Result<()> {
        let Self { entry, link, published, .. } = self;
        let Some(copy_metadata) = find_metadata(copy)? else { return Ok(()) };
        let can_reattach = has_publisher_ended && has_holder(copy) == Some(false);
        let has_user_link = self.has_user_link(&lock.directory, metadata)?;
        if !(has_user_link || can_reattach && has_writer(link) == Some(true)) {
            return Ok(());
        }
        let own_length = self.is_prefix_of(copy, metadata.len())?.then_some(metadata.len());
        let revision = read_marker(&entry.join(REVISION_NAME))?;
        let revision = revision.and_then(|value| Revision::parse(value.to_str()?));
        if own_length.is_none() && !revision.is_some_and(|revision| revision.matches(metadata)) {
            let reason = "its other hard links were written after the failure of the publishing node \
                          had separated them from it, so they lack the program's later changes";
            return if has_user_link { Err(report_damage(published, reason)) } else { Ok(()) };
        }
        self.write_content(lock, copy, own_length, has_publisher_ended)?;
        if !can_reattach {
            tracing::warn!(
                "a node failed while it was updating {}; the hard links that were not found then \
                 have the same content, but are now a separate file",
                published.display()
            );
            return Ok(());
        }
        let mut paths =
            Vec::from_iter(find_published_links(&lock.directory, published, &copy_metadata)?);
        // A successor repeats this until `published` is this file again.
        paths.sort_by_key(|path| path == published);
        self.restore_names(lock, paths)
    }

    /// Gives this file the content of `copy`. It keeps what another writer appends to the first
    /// `own_length` bytes, and fails then. Without `own_length`, it first truncates the file.
    fn write_content(
        &self,
        lock: &PublishingLock,
        copy: &Path,
        own_length: Option<u64>,
        has_publisher_ended: bool,
    ) -> Result<()> {
        let Self { entry, link, published, .. } = self;
        // This publisher can be fenced while it writes, so a successor has to wait for its end instead.
        if let Some((source, path)) = get_liveness_path(&lock.work).zip(get_liveness_path(entry))
            && has_publisher_ended
        {
            lock.replace_with_link(&source, &path)?;
        }
        let metadata = copy.metadata().context("inspect", copy)?;
        self.record_tail(lock, copy)?;
        // A late write at an offset repeats the same bytes, whereas a late append would add them.
        let must_append = has_writer(link) == Some(true) && has_publisher_ended;
        let open = || Ok((open_for_reading(copy)?, reopen_handle(&open_handle(link)?, true)?));
        let (reader, mut writer): (File, File) = open().context("open", link)?;
        if own_length.is_none() {
            writer.set_len(0).context("truncate", link)?;
        }
        reach_fault_point()?;
        let mut write = || {
            let mut reader = (&reader).take(metadata.len());
            io::copy(&mut (&mut reader).take(own_length.unwrap_or(0)), &mut writer)?;
            if must_append {
                fcntl_setfl(&writer, OFlags::APPEND)?;
            }
            io::copy(&mut reader, &mut writer)?;
            nfs::flush_writes(&writer)?;
            // Only its owner can set the attributes of a file that others may write.
            Attributes::from_metadata(&metadata)
                .apply(&writer)
                .tolerate(ErrorKind::PermissionDenied)?;
            writer.sync_all().and_then(|()| writer.metadata())
        };
        let revision = Revision { is_own: true, ..Revision::from_metadata(&metadata) };
        if !revision.matches(&write().context("write", link)?)
            || find_metadata(copy)?.is_none_or(|current| !revision.matches(&current))
        {
            // The successor of this publisher may have changed the copy, and repeats the check.
            if !lock.is_held() {
                return Err(ErrorKind::NotFound.into()).context("inspect", &lock.work);
            }
            return Err(keep_displaced_file(&lock.directory, link, published));
        }
        Ok(())
    }

    /// Makes `paths` links to this file, which is then no longer displaced.
    fn restore_names(
        &self,
        lock: &PublishingLock,
        paths: impl IntoIterator<Item = PathBuf>,
    ) -> Result<()> {
        paths.into_iter().try_for_each(|path| lock.relink_path(&self.link, &path))?;
        remove_file_if_present(&self.link)
            .and_then(|()| remove_file_if_present(&self.get_copy_path()))
    }
}
