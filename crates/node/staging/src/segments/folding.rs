//! Applies the segments of a name to its working copy.
//!
//! A segment that no rank can write any more is folded, which removes it. A call that uses the name
//! earlier only attaches it: a `CREATE` becomes a hard link of the working copy, and an `APPEND` is
//! copied there again whenever it has changed. If the program then unlinks the segment, it is detached.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use respare_coding::compute_checksum;
use respare_publisher::attributes::{open_for_reading, open_handle, reopen_handle};
use respare_publisher::directory::{
    find_metadata, generate_unique_name, list_directory, remove_file_if_present, rename_path,
};
use respare_publisher::error::{IoContext, IoTolerance, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;

use super::SegmentName;
use super::attachment::{Attachment, Effect, get_marker_path, parse_marker_path};
use super::mapped_writes::reset_modification_time;
use crate::workspace::{Entry, Layer, Workspace};

const CHECKSUM_CHUNK_BYTES: u64 = 1 << 20;

struct Segment {
    name: SegmentName,
    path: PathBuf,
    metadata: Metadata,
    attachment: Option<Attachment>,
}

impl Segment {
    fn get_marker_path(&self) -> PathBuf {
        get_marker_path(self.path.parent().unwrap_or(&self.path), self.name.call, self.name.index)
    }

    /// Returns whether the working copy has all that the program has written to it.
    fn is_applied(&self) -> bool {
        match self.attachment {
            Some(Attachment { inode, range: None, .. }) => inode == self.metadata.ino(),
            // `reset_modification_time` sets this time, and every later `write` call changes it.
            Some(Attachment { mode, .. }) => {
                self.metadata.mtime() == 0 && mode == self.metadata.mode()
            }
            None => false,
        }
    }

    /// Updates the modification time after a write to a dirty mapped page, which the kernel does not.
    fn detect_mapped_writes(&mut self) -> io::Result<()> {
        if let Some(Attachment { range: Some(_), checksum, .. }) = self.attachment
            && self.is_applied()
            && compute_file_checksum(&self.path)? != checksum
        {
            let file = open_for_reading(&self.path)?;
            file.set_modified(SystemTime::now())?;
            self.metadata = file.metadata()?;
        }
        Ok(())
    }
}

fn compute_file_checksum(path: &Path) -> io::Result<u64> {
    let (file, mut checksum) = (open_for_reading(path)?, 0_u64);
    loop {
        let mut bytes = checksum.to_le_bytes().to_vec();
        if (&file).take(CHECKSUM_CHUNK_BYTES).read_to_end(&mut bytes)? == 0 {
            return Ok(checksum);
        }
        checksum = compute_checksum(&bytes);
    }
}

/// Replaces the bytes `range` of `target` with the content of `reader`. Returns the length of that.
fn splice_file(
    mut reader: impl Read,
    target: &Path,
    range: &Range<u64>,
    temporary_directory: &Path,
) -> io::Result<u64> {
    let mut rest = open_for_reading(target)?;
    let saved_rest = (rest.metadata()?.len() > range.end).then(|| {
        let mut file = tempfile::tempfile_in(temporary_directory)?;
        rest.seek(SeekFrom::Start(range.end))?;
        io::copy(&mut rest, &mut file).and_then(|_| file.rewind()).map(|()| file)
    });
    let saved_rest: Option<File> = saved_rest.transpose()?;
    let mut writer = reopen_handle(&open_handle(target)?, true)?;
    writer.seek(SeekFrom::Start(range.start))?;
    let length = io::copy(&mut reader, &mut writer)?;
    let rest_length = saved_rest.map_or(Ok(0), |mut rest| io::copy(&mut rest, &mut writer))?;
    writer.set_len(range.start + length + rest_length)?;
    nfs::flush_writes(&writer).map(|()| length)
}

impl Workspace {
    /// Lists the segments up to `last_call`, without those that an attached `CREATE` has superseded.
    fn list_segments(&self, name: &OutputName, last_call: u64) -> Result<Vec<Segment>> {
        let (paths, mut segments) = (list_directory(&self.get_segment_path(name, ""))?, Vec::new());
        for path in &paths {
            let Some((segment_name, "")) = SegmentName::parse(name, path) else { continue };
            // Another node has folded it.
            let Some(metadata) = find_metadata(path)? else { continue };
            if !metadata.is_file() {
                return Err(OutputError::Other(format!("output \"{name}\" is not a regular file")));
            }
            let mut segment =
                Segment { name: segment_name, path: path.clone(), metadata, attachment: None };
            if paths.binary_search(&segment.get_marker_path()).is_ok() {
                segment.attachment = Attachment::read(&segment.get_marker_path())?;
                // Opening a file makes an NFS client ask the server for its time.
                let result = open_for_reading(path).and_then(|file| file.metadata());
                let metadata = result.tolerate(ErrorKind::NotFound).context("inspect", path)?;
                segment.metadata = metadata.unwrap_or(segment.metadata);
            }
            if segment.attachment.is_some() && !segment.name.is_append {
                segments.clear();
            }
            segments.push(segment);
        }
        segments.retain(|segment| segment.name.call <= last_call);
        Ok(segments)
    }

    /// Returns the inode number of the working copy to which a segment is attached, if it is.
    pub(super) fn find_attached_inode(
        &self,
        name: &OutputName,
        call: u64,
        index: u32,
    ) -> Result<Option<u64>> {
        let path = get_marker_path(&self.get_segment_path(name, ""), call, index);
        Ok(Attachment::read(&path)?.map(|attachment| attachment.inode))
    }

    pub(super) fn has_orphaned_marker(&self, name: &OutputName) -> Result<bool> {
        Ok(!self.list_markers_from_orphan(name)?.is_empty())
    }

    /// Lists the markers of `name` in order, from the first whose segment the program has unlinked.
    /// Each comes with whether it has its segment.
    fn list_markers_from_orphan(&self, name: &OutputName) -> Result<Vec<(PathBuf, bool)>> {
        let directory = self.get_segment_path(name, "");
        let paths = list_directory(&directory)?;
        let segments = BTreeSet::from_iter(paths.iter().filter_map(|path| {
            let (segment, extension) = SegmentName::parse(name, path)?;
            extension.is_empty().then_some((segment.call, segment.index))
        }));
        let markers = BTreeSet::from_iter(paths.iter().filter_map(|path| parse_marker_path(path)));
        let markers = markers.into_iter().map(|(call, index)| {
            (get_marker_path(&directory, call, index), segments.contains(&(call, index)))
        });
        Ok(markers.skip_while(|(_, has_segment)| *has_segment).collect())
    }

    /// Returns where the working copy is kept that the `CREATE` with `marker` has replaced.
    fn get_replaced_copy_path(&self, name: &OutputName, marker: &Path) -> Result<PathBuf> {
        let staging = self.find_staging_directory(&self.get_staged_path(name))?;
        let file_name =
            format!("{}-{}", marker.file_name().unwrap_or_default().display(), name.compute_key());
        Ok(staging.join(self.root.file_name().unwrap_or_default()).join(file_name))
    }

    /// Undoes the attachments of unlinked segments, and those of later ones, which the caller repeats.
    fn detach_unlinked_segments(&self, name: &OutputName) -> Result<()> {
        for (marker, has_segment) in self.list_markers_from_orphan(name)?.into_iter().rev() {
            // The program can have renamed, replaced or truncated the name since.
            match Attachment::read(&marker)?.zip(self.find_staged(name)?) {
                Some((attachment, copy))
                    if attachment.inode == copy.metadata.ino()
                        && attachment
                            .range
                            .iter()
                            .all(|range| range.end <= copy.metadata.len()) =>
                {
                    self.detach_segment(name, &marker, &attachment, &copy)?
                }
                _ if has_segment => continue,
                _ => {}
            }
            self.remove_attachment(name, &marker)?;
        }
        Ok(())
    }

    fn detach_segment(
        &self,
        name: &OutputName,
        marker: &Path,
        attachment: &Attachment,
        copy: &Entry,
    ) -> Result<()> {
        if let Some(range) = &attachment.range
            && (attachment.effect == Effect::Extended
                || attachment.effect == Effect::Created && range.end < copy.metadata.len())
        {
            return splice_file(io::empty(), &copy.path, range, &self.root)
                .map(drop)
                .context("truncate", &copy.path);
        }
        let replaced_copy = self.get_replaced_copy_path(name, marker)?;
        if find_metadata(&replaced_copy)?.is_some() {
            return rename_path(&replaced_copy, &copy.path);
        }
        if self.find_lower(name)?.is_none() {
            self.create_whiteout(name, false)?;
        }
        remove_file_if_present(&copy.path)
    }

    fn remove_attachment(&self, name: &OutputName, marker: &Path) -> Result<()> {
        if Attachment::read(marker)?.is_some_and(|attachment| attachment.effect == Effect::Replaced)
            // The program can have removed the directory of `name`. The copy then stays until the job ends.
            && let Ok(path) = self.get_replaced_copy_path(name, marker)
        {
            remove_file_if_present(&path)?;
        }
        remove_file_if_present(marker)
    }

    /// Makes the working copy hold the tail file and the segments up to `last_call`, if any.
    pub fn complete_working_copy(&self, name: &OutputName, last_call: u64) -> Result<()> {
        // Folding creates the tail file before it removes a segment, so this order misses neither.
        if !self.uses_segments()?
            || self.list_segments(name, last_call)?.iter().all(Segment::is_applied)
                && self.find_tail(name)?.is_none()
                && !self.has_orphaned_marker(name)?
                && find_metadata(&self.get_segment_path(name, ".lock"))?.is_none()
        {
            return Ok(());
        }
        self.run_with_segment_lock(name, || {
            self.detach_unlinked_segments(name)?;
            self.fill_tail_hole(name)?;
            self.attach_segments(name, &mut self.list_segments(name, last_call)?)
        })
    }

    pub(super) fn run_with_segment_lock(
        &self,
        name: &OutputName,
        work: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.run_with_lock(&self.get_segment_path(name, ".lock"), work)
    }

    /// Applies and removes the segments up to `last_call`, which no rank writes any more.
    pub(super) fn fold_segments(&self, name: &OutputName, last_call: u64) -> Result<()> {
        self.detach_unlinked_segments(name)?;
        let mut segments = self.list_segments(name, last_call)?;
        let last_index = segments.iter().rposition(|segment| segment.attachment.is_some());
        let (attached, others) = segments.split_at_mut(last_index.map_or(0, |index| index + 1));
        for segment in attached.iter_mut() {
            segment.detect_mapped_writes().context("read", &segment.path)?;
        }
        self.attach_segments(name, attached)?;
        if let Some(last) = attached.last() {
            // This includes the superseded ones.
            let directory = self.get_segment_path(name, "");
            for path in list_directory(&directory)?.iter().filter(|path| **path <= last.path) {
                if let Some((SegmentName { call, index, .. }, "")) = SegmentName::parse(name, path)
                {
                    remove_file_if_present(path)?;
                    self.remove_attachment(name, &get_marker_path(&directory, call, index))?;
                }
            }
        }
        for segment in others {
            if segment.name.is_append {
                self.append_segment(name, &segment.path)?;
            } else {
                self.remove_tail(name)?;
                self.move_file(&segment.path, &self.prepare_output_entry(name)?)?;
            }
        }
        segments.iter().try_for_each(|segment| self.note_folded_segment(name, segment.name))
    }

    fn attach_segments(&self, name: &OutputName, segments: &mut [Segment]) -> Result<()> {
        for index in 0..segments.len() {
            let (segment, later_segments) = segments[index..].split_first_mut().expect("in range");
            if segment.is_applied() {
                continue;
            }
            let old_end = segment.attachment.as_ref().and_then(|old| Some(old.range.as_ref()?.end));
            let attachment = match segment.name.is_append {
                true => self.attach_appended_segment(name, segment)?,
                false => self.attach_created_segment(name, segment)?,
            };
            let new_end = attachment.range.as_ref().map(|range| range.end);
            for later in later_segments {
                match (later.attachment.take(), old_end.zip(new_end)) {
                    (
                        Some(Attachment { inode, effect, mode, checksum, range: Some(range) }),
                        Some((old_end, new_end)),
                    ) if inode == attachment.inode => {
                        let range = range.start + new_end - old_end..range.end + new_end - old_end;
                        self.write_attachment(
                            later,
                            Attachment { inode, effect, mode, checksum, range: Some(range) },
                        )?;
                    }
                    // The working copy is a new file.
                    (_, None) if !segment.name.is_append => {}
                    (unchanged, _) => later.attachment = unchanged,
                }
            }
            self.write_attachment(segment, attachment)?;
        }
        Ok(())
    }

    fn write_attachment(&self, segment: &mut Segment, attachment: Attachment) -> Result<()> {
        let temporary = self.root.join(generate_unique_name("marker"));
        self.create_marker(&temporary, attachment.format())?;
        segment.attachment = Some(attachment);
        rename_path(&temporary, &segment.get_marker_path())
    }

    fn attach_created_segment(&self, name: &OutputName, segment: &Segment) -> Result<Attachment> {
        if segment.attachment.as_ref().is_some_and(|attachment| attachment.range.is_some()) {
            return self.attach_appended_segment(name, segment);
        }
        let (target, link) = (self.prepare_output_entry(name)?, generate_unique_name("link"));
        let link = self.root.join(link);
        if segment.attachment.is_none()
            && let Some(copy) = self.find_staged(name)?.filter(|copy| !copy.metadata.is_dir())
        {
            let path = self.get_replaced_copy_path(name, &segment.get_marker_path())?;
            fs::hard_link(&copy.path, &path)
                .tolerate(ErrorKind::AlreadyExists)
                .context("create", &path)?;
        }
        fs::hard_link(&segment.path, &link)
            .tolerate(ErrorKind::AlreadyExists)
            .context("create", &link)?;
        match rename_path(&link, &target) {
            Err(error) if error.get_io_kind() == Some(ErrorKind::CrossesDevices) => {
                remove_file_if_present(&link)?;
                self.create_empty_copy(segment, &target)?;
                self.attach_appended_segment(name, segment)
            }
            result => result.map(|()| Attachment {
                inode: segment.metadata.ino(),
                range: None,
                checksum: 0,
                effect: Effect::Replaced,
                mode: segment.metadata.mode(),
            }),
        }
    }

    fn create_empty_copy(&self, segment: &Segment, target: &Path) -> Result<()> {
        let (path, metadata) = (segment.path.clone(), segment.metadata.clone());
        let entry = Entry { layer: Layer::Staged, path, metadata };
        rename_path(&self.create_temporary_copy(target, &entry, false)?, target)
    }

    fn attach_appended_segment(&self, name: &OutputName, segment: &Segment) -> Result<Attachment> {
        let entry = self.find_entry(name)?;
        let effect = match &segment.attachment {
            Some(old) => old.effect,
            None if !segment.name.is_append => Effect::Replaced,
            None if entry.is_none() => Effect::Created,
            None => Effect::Extended,
        };
        let target = match entry {
            Some(entry) => self.copy_up(name, &entry, true)?,
            None => {
                let target = self.prepare_output_entry(name)?;
                self.create_empty_copy(segment, &target).map(|()| target)?
            }
        };
        let copy = open_for_reading(&target).and_then(|file| file.metadata());
        let copy = copy.context("inspect", &target)?;
        let range = match &segment.attachment {
            Some(Attachment { inode, range: Some(range), .. })
                if *inode != copy.ino() || range.end > copy.len() =>
            {
                return Err(OutputError::Unprotected(format!(
                    "the program has removed, replaced or truncated \"{name}\" while it still writes \
                     the path that respare_get_output_path gave for it; close that file first"
                )));
            }
            Some(Attachment { range: Some(range), .. }) => range.clone(),
            _ => copy.len()..copy.len(),
        };
        let checksum = compute_file_checksum(&segment.path).context("read", &segment.path)?;
        let mode = segment.metadata.mode();
        let is_private = self.segment_states.get(name).is_some_and(|it| it.writer.is_some());
        let caller_id = is_private.then_some(self.journal_writer.process_id);
        let append = || {
            let reader = open_for_reading(&segment.path)?;
            reset_modification_time(&reader, &segment.path, caller_id)?;
            let length = splice_file(reader, &target, &range, &self.root)?;
            if effect != Effect::Extended
                && segment.attachment.as_ref().is_some_and(|old| old.mode != mode)
            {
                fs::set_permissions(&target, segment.metadata.permissions())?;
            }
            io::Result::Ok(Some(range.start..range.start + length))
        };
        let range = append().context("append to", &target)?;
        Ok(Attachment { inode: copy.ino(), effect, mode, checksum, range })
    }
}
