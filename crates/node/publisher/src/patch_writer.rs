//! Changes a published file in place.

use std::fs::Metadata;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Instant;

use rustix::fs::{Advice, fadvise};

use crate::appends::{Appender, report_growth};
use crate::attributes::{Attributes, open_handle, reopen_handle};
use crate::change_writer::ChangeWriter;
use crate::directory::{find_metadata, remove_file_if_present, report_damage};
use crate::error::{IoContext, IoTolerance, Result};
use crate::name::OutputName;
use crate::nfs;
use crate::other_writers::report_conflict;
use crate::publisher::reach_fault_point;
use crate::record::{Change, Content};
use crate::revision::Revision;
use crate::sealed_content::read_verified;

impl ChangeWriter<'_> {
    /// Writes the extents of `content` that the file `name` has lost, since their host had not synced them.
    pub(crate) fn restore_extents(&self, name: &OutputName, content: &Content) -> Result<()> {
        let path = &self.directory.get_published_path(name);
        let handle = open_handle(path).context("open the published file", path)?;
        let open = |is_writable| {
            reopen_handle(&handle, is_writable).context("open the published file", path)
        };
        let (reader, mut lost_offsets) = (open(false)?, Vec::new());
        // After a failed sync, clean pages can have bytes that the disk lacks.
        fadvise(&reader, 0, None, Advice::DontNeed)
            .map_err(std::io::Error::from)
            .context("read", path)?;
        read_verified(
            self.directory,
            path,
            content,
            |_| true,
            |offset, bytes| {
                let mut actual = vec![0; bytes.len()];
                let result =
                    reader.read_exact_at(&mut actual, offset).tolerate(ErrorKind::UnexpectedEof);
                if result.context("read", path)?.is_none() || actual != bytes {
                    lost_offsets.push(offset);
                }
                Ok(())
            },
        )?;
        if lost_offsets.is_empty() {
            return Ok(());
        }
        let attributes = Attributes::from_metadata(&handle.metadata().context("inspect", path)?);
        self.lock.write_in_place(name, self.durability.is_remote(), || {
            let file = open(true)?;
            let is_lost = |range: &Range<u64>| lost_offsets.contains(&range.start);
            read_verified(self.directory, path, content, is_lost, |offset, bytes| {
                file.write_all_at(bytes, offset).context("write", path)
            })?;
            let result = nfs::flush_writes(&file).and_then(|()| attributes.apply(&file));
            result.and_then(|()| file.sync_all()).context("write", path)
        })
    }

    /// Lets later steps remove or replace any name of `file` once it has `revision`.
    pub(crate) fn record_linked_revision(&self, file: &Metadata, revision: Revision) -> Result<()> {
        let marker = self.directory.get_linked_revision_path(file);
        self.directory.create_staging_parents(&marker)?;
        self.lock.write_marker(revision.format().as_ref(), &marker)
    }

    /// Writes `content` in place. Without `previous_length`, it first truncates the file.
    pub(crate) fn patch_file(
        &self,
        change @ Change { name, .. }: &Change,
        content: &Content,
        previous_length: Option<u64>,
        length: u64,
        attributes: &Attributes,
    ) -> Result<()> {
        let path = &self.directory.get_published_path(name);
        let (is_truncated, previous_length) =
            (previous_length.is_none(), previous_length.unwrap_or(0));
        reach_fault_point()?;
        let handle = open_handle(path).context("open the published file", path)?;
        let metadata = handle.metadata().context("inspect", path)?;
        if !metadata.is_file() || metadata.len() < previous_length.min(length) {
            let reason =
                format!("expected a file of {previous_length} bytes, found {}", metadata.len());
            return Err(report_damage(path, reason));
        }
        // The appender compares what an interrupted change has left with `content`.
        let is_interrupted = self.lock.is_interrupted(name)?;
        let is_repeated = is_interrupted
            || self.lock.may_repeat_changes && self.is_known_file(name, &metadata)?;
        let mut last_check_time = Instant::now();
        if let Some(revision) = Revision::from_change(&change.kind).filter(|_| metadata.nlink() > 1)
        {
            self.record_linked_revision(&metadata, revision)?;
        }
        self.lock.write_in_place(name, self.durability.is_remote(), || {
            if is_truncated {
                let file = reopen_handle(&handle, true).context("open the published file", path)?;
                // Bytes that arrive between this check and the truncation precede the truncation.
                let current = file.metadata().context("inspect", path)?;
                if self.is_known_file(name, &current)? || !is_interrupted && current.len() == length
                {
                    file.set_len(0).context("truncate", path)?;
                } else if !is_interrupted {
                    return self.reject_change(report_conflict(path));
                }
            }
            let mut appender = Appender::open(path, &handle)?;
            let link =
                is_truncated.then(|| self.lock.link_rewritten_file(path, content)).transpose()?;
            let initial_length = appender.get_initial_length();
            let is_extended = length > previous_length;
            let mut is_sole_writer =
                initial_length <= previous_length || is_repeated && is_extended;
            let holes = self.list_content_holes(content)?;
            // Appended records precede the header that counts them.
            let is_appended = |range: &Range<u64>| range.end > previous_length;
            read_verified(self.directory, path, content, is_appended, |offset, bytes| {
                self.lock.check_held(&mut last_check_time)?;
                reach_fault_point()?;
                let old_count = previous_length.saturating_sub(offset);
                let (start, bytes) = (offset + old_count, &bytes[old_count as usize..]);
                let hole = holes.get(holes.partition_point(|hole| hole.end <= start));
                let is_hole = hole
                    .is_some_and(|it| it.start <= start && start + bytes.len() as u64 <= it.end);
                is_sole_writer = is_sole_writer
                    && match is_hole {
                        true => appender.append_hole(start, bytes)?,
                        false => appender.append_bytes(start, bytes)?,
                    };
                Ok(())
            })?;
            // A change of only the attributes discards no bytes of another writer.
            let is_old = |range: &Range<u64>| range.start < previous_length;
            if !is_sole_writer
                && (is_truncated
                    || length != previous_length
                    || content.iterate_ranges().any(|it| is_old(&it)))
            {
                link.as_deref().map_or(Ok(()), remove_file_if_present)?;
                let length = find_metadata(path)?.map_or(0, |metadata| metadata.len());
                return self.reject_change(report_growth(path, previous_length, length));
            }
            let file = appender.into_file()?;
            // No seal has compared such content. After an earlier attempt, only the page cache may be equal.
            let is_compared = content.get_extents().is_none() && !is_repeated;
            let old_file = is_compared.then(|| reopen_handle(&handle, false)).transpose();
            let (old_file, mut old_bytes) = (old_file.context("read", path)?, Vec::new());
            read_verified(self.directory, path, content, is_old, |offset, bytes| {
                self.lock.check_held(&mut last_check_time)?;
                reach_fault_point()?;
                let old_count = (previous_length - offset).min(bytes.len() as u64);
                let bytes = &bytes[..old_count as usize];
                if let Some(old_file) = &old_file {
                    old_bytes.resize(bytes.len(), 0);
                    old_file.read_exact_at(&mut old_bytes, offset).context("read", path)?;
                    if old_bytes == bytes {
                        return Ok(());
                    }
                }
                file.write_all_at(bytes, offset).context("write", path)
            })?;
            reach_fault_point()?;
            let result = if length < previous_length { file.set_len(length) } else { Ok(()) };
            let metadata =
                result.and_then(|()| nfs::flush_writes(&file)).and_then(|()| file.metadata());
            let metadata = metadata.context("write", path)?;
            if let Some(link) = &link {
                self.lock.record_rewrite(path, link)?;
            }
            let attributes = attributes.merge_changes(self.get_base_attributes(change), &metadata);
            let attributes =
                self.directory.keep_foreign_group(attributes, &metadata).context("write", path)?;
            // Only its owner can set the attributes of a file that others may write.
            if attributes
                .apply(&file)
                .tolerate(ErrorKind::PermissionDenied)
                .context("write", path)?
                .is_some()
            {
                return self.durability.sync_file(&file).context("write", path);
            }
            file.sync_all().context("write", path)?;
            // A change of only the attributes must not make another writer's edit the job's own.
            if content.get_length() == 0
                && length == previous_length
                && !is_truncated
                && !self.is_known_file(name, &metadata)?
            {
                return Ok(());
            }
            let (marker, revision) =
                (self.directory.get_revision_path(name), Revision::from_metadata(&metadata));
            self.directory.create_staging_parents(&marker)?;
            self.lock.write_marker(Revision { length, ..revision }.format().as_ref(), &marker)
        })
    }
}
