//! Serves `respare_get_output_path`.
//!
//! Each `CREATE` and `APPEND` gets a new file, a segment, so that ranks at different steps never
//! disturb each other. Segments are later folded in order into the working copy. Appending to a
//! published file needs no working copy: the new bytes go to a sparse tail file, at their offsets.
//!
//! ```text
//! segments/KEY/CALL-INDEX-MODE-FILE_NAME
//! segments/KEY.tail, KEY.tail-start     the tail file, and the length of its hole
//! ```

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use respare_output_client::OutputMode;
use respare_publisher::appends::report_growth;
use respare_publisher::attributes::{Attributes, open_for_reading};
use respare_publisher::directory::{
    find_metadata, list_directory, read_marker, read_number_marker, remove_file_if_present,
    remove_tree_if_present, report_damage,
};
use respare_publisher::error::{IoContext, OutputError, Result, refuse_with_message};
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::NameEvent;
use respare_types::Rank;

use crate::workspace::{Access, Layer, Workspace, forget_cached_content};

const SEGMENTS_DIRECTORY: &str = "segments";
const CREATE_TAG: &str = "create";
const APPEND_TAG: &str = "append";
const SHARED_WRITER: &str = "all ranks";
/// A segment's name ends with this much of the file name, so that it has the same extension.
const KEPT_NAME_CHARACTERS: usize = 48;

/// The last request for a name on this node.
#[derive(Clone, Copy, Debug)]
pub struct SegmentState {
    /// `None` if the name is shared.
    writer: Option<Rank>,
    mode: OutputMode,
    call: u64,
    index: u32,
}

impl Workspace {
    /// Returns the path to which `writer`, or every rank if it is `None`, writes `name` after
    /// checkpoint call number `call`.
    pub fn get_output_path(
        &mut self,
        name: &OutputName,
        mode: OutputMode,
        writer: Option<Rank>,
        call: u64,
    ) -> Result<PathBuf> {
        let name = &self.follow_output_links(name)?;
        let previous = self.segment_states.get(name).copied();
        self.record_access(name, Access::Read)?;
        if previous.is_none_or(|previous| previous.writer != writer) {
            self.make_output_parents(name)?;
            self.claim_name(name, writer)?;
        }
        let is_append = mode == OutputMode::Append;
        let event = match mode {
            OutputMode::Create => NameEvent::Rewrite,
            OutputMode::Append => NameEvent::Append,
            OutputMode::Update => NameEvent::Open,
        };
        self.record_change(name, if is_append { Access::Append } else { Access::Write }, event)?;
        self.histories.by_name.entry(name.clone()).or_default().is_unlinked |=
            mode == OutputMode::Create;
        self.histories.segment_names.insert(name.compute_key().into(), name.clone());
        let index = match previous {
            _ if writer.is_none() => u32::from(is_append),
            Some(previous) if previous.call == call => {
                previous.index + u32::from(is_append || previous.mode != mode)
            }
            _ => 0,
        };
        self.segment_states.insert(name.clone(), SegmentState { writer, mode, call, index });
        if mode == OutputMode::Update {
            self.complete_working_copy(name, call)?;
            let entry = self.find_output(name)?;
            self.add_open_event(name, entry.as_ref().map(|entry| &entry.metadata))?;
            return match entry {
                Some(entry) => {
                    let path = self.copy_up(name, &entry, true)?;
                    forget_cached_content(&path).map(|()| path)
                }
                None => self.prepare_new_entry(name, false),
            };
        }
        if writer.is_some() && previous.is_some_and(|previous| previous.call < call) {
            self.fold_segments(name, call - 1)?;
        }
        self.add_segment_event(name, is_append)?;
        let directory = self.get_segment_path(name, "");
        self.directory.create_staging_directory(&directory)?;
        let tag = if is_append { APPEND_TAG } else { CREATE_TAG };
        Ok(directory.join(format!("{call:020}-{index:010}-{tag}-{}", get_name_suffix(name))))
    }

    /// Adds the request for a segment to the journal. The content of `name` is known only if all
    /// earlier segments are folded.
    fn add_segment_event(&mut self, name: &OutputName, is_append: bool) -> Result<()> {
        let tail = find_metadata(&self.get_segment_path(name, ".tail"))?;
        match (is_append, self.has_segments(name)?) {
            (true, true) => return Ok(()),
            (true, false) => {
                if let Some(metadata) = tail.or(self.find_output(name)?.map(|entry| entry.metadata))
                {
                    return self.add_open_event(name, Some(&metadata));
                }
            }
            (false, false) if tail.is_none() => self.save_superseded_entry(name)?,
            (false, _) => self.add_event(name, EventKind::Supersede(None))?,
        }
        self.add_event(name, EventKind::Prepare)
    }

    pub fn get_writer_marker_path(&self, name: &OutputName) -> PathBuf {
        self.directory.staging.join("writers").join(name.compute_key())
    }

    /// Fails if another rank has written `name` in this job, on any node.
    fn claim_name(&self, name: &OutputName, writer: Option<Rank>) -> Result<()> {
        let writer = writer.map_or(SHARED_WRITER.to_owned(), |rank| format!("rank {rank}"));
        let path = self.get_writer_marker_path(name);
        self.create_marker(&path, &writer)?;
        let first_writer = read_marker(&path)?.unwrap_or_default();
        if first_writer == Path::new(&writer) {
            return Ok(());
        }
        let message = format!(
            "output \"{name}\" is written by {} and by {writer}; give each rank its own name, or \
             pass RESPARE_OUTPUT_SHARED in every call for this name",
            first_writer.display()
        );
        Err(refuse_with_message(libc::EBUSY, message))
    }

    fn make_output_parents(&mut self, name: &OutputName) -> Result<()> {
        let refuse_kind = |conflict: &OutputName, errno, kind| {
            let message = format!("cannot write output \"{name}\": \"{conflict}\" is {kind}");
            Err(refuse_with_message(errno, message))
        };
        let refuse_link =
            |link| refuse_kind(link, libc::ELOOP, "a symbolic link in the output directory");
        match self.find_output(name)?.map(|entry| entry.metadata.file_type()) {
            Some(kind) if kind.is_dir() => return refuse_kind(name, libc::EISDIR, "a directory"),
            Some(kind) if kind.is_symlink() => return refuse_link(name),
            _ => {}
        }
        let ancestors = std::iter::successors(name.get_parent(), OutputName::get_parent);
        for ancestor in ancestors.collect::<Vec<_>>().iter().rev().skip(1) {
            match self.find_output(ancestor)? {
                Some(entry) if entry.metadata.is_dir() => {}
                Some(entry) if entry.metadata.is_symlink() => return refuse_link(ancestor),
                None if !self.has_segments(ancestor)? => {
                    let path = self.prepare_new_entry(ancestor, true)?;
                    self.record_change(ancestor, Access::Write, NameEvent::Update)?;
                    self.directory.create_staging_directory(&path)?;
                }
                _ => return refuse_kind(ancestor, libc::ENOTDIR, "a file"),
            }
        }
        Ok(())
    }

    fn get_segment_path(&self, name: &OutputName, suffix: &str) -> PathBuf {
        self.root.join(SEGMENTS_DIRECTORY).join(name.compute_key() + suffix)
    }

    /// Returns whether any name has had a segment in this generation.
    pub fn uses_segments(&self) -> Result<bool> {
        Ok(find_metadata(&self.root.join(SEGMENTS_DIRECTORY))?.is_some())
    }

    fn has_segments(&self, name: &OutputName) -> Result<bool> {
        Ok(!list_directory(&self.get_segment_path(name, ""))?.is_empty())
    }

    /// Makes the working copy hold the tail file and the segments up to `last_call`, if any.
    pub fn complete_working_copy(&self, name: &OutputName, last_call: u64) -> Result<()> {
        // Folding creates the tail file before it removes a segment, so this order misses neither.
        if !self.uses_segments()? || !self.has_segments(name)? && self.find_tail(name)?.is_none() {
            return Ok(());
        }
        self.run_locked(name, || {
            self.fold_segments(name, last_call).and_then(|()| self.fill_tail_hole(name))
        })
    }

    /// Applies and removes the segments up to `last_call`.
    pub fn fold_segments(&self, name: &OutputName, last_call: u64) -> Result<()> {
        let suffix = get_name_suffix(name);
        for segment in list_directory(&self.get_segment_path(name, ""))? {
            let file_name = segment.file_name().unwrap_or_default().to_string_lossy();
            // The program may have put files of its own beside a segment.
            let [call, _, tag, rest] = file_name.splitn(4, '-').collect::<Vec<_>>()[..] else {
                continue;
            };
            if rest != suffix || !call.parse().is_ok_and(|call: u64| call <= last_call) {
                continue;
            }
            if !find_metadata(&segment)?.is_some_and(|metadata| metadata.is_file()) {
                return Err(OutputError::Other(format!("output \"{name}\" is not a regular file")));
            }
            if tag == CREATE_TAG {
                self.remove_tail(name)?;
                self.move_file(&segment, &self.prepare_new_entry(name, false)?)?;
            } else {
                self.append_segment(name, &segment)?;
            }
        }
        Ok(())
    }

    fn append_segment(&self, name: &OutputName, segment: &Path) -> Result<()> {
        let (target, hole_length) = match self.find_output(name)? {
            None => return self.move_file(segment, &self.prepare_new_entry(name, false)?),
            Some(entry) if entry.layer == Layer::Staged => (self.copy_up(name, &entry, true)?, 0),
            Some(entry) => {
                let start_path = self.get_segment_path(name, ".tail-start");
                self.create_marker(&start_path, entry.metadata.len().to_string())?;
                (
                    self.get_segment_path(name, ".tail"),
                    read_number_marker(&start_path)?.unwrap_or(0),
                )
            }
        };
        let append = || {
            nfs::refresh_entry(&target)?;
            let mut file =
                OpenOptions::new().write(true).create(true).truncate(false).open(&target)?;
            if file.metadata()?.len() < hole_length {
                file.set_len(hole_length)?;
            }
            nfs::drop_cached_data(&file)?;
            file.seek(SeekFrom::End(0))?;
            io::copy(&mut open_for_reading(segment)?, &mut file)?;
            nfs::flush_writes(&file)
        };
        append().context("append to", &target)?;
        remove_file_if_present(segment)
    }

    /// Returns the path of the tail file, if `name` has one.
    pub fn find_tail(&self, name: &OutputName) -> Result<Option<PathBuf>> {
        let path = self.get_segment_path(name, ".tail");
        Ok(find_metadata(&path)?.map(|_| path))
    }

    /// Returns the length that the published file had when the tail file of `name` was created.
    pub fn read_hole_length(&self, name: &OutputName) -> Result<u64> {
        Ok(read_number_marker(&self.get_segment_path(name, ".tail-start"))?.unwrap_or(0))
    }

    /// Turns the tail file, if any, into the working copy.
    fn fill_tail_hole(&self, name: &OutputName) -> Result<()> {
        let Some(tail) = self.find_tail(name)? else { return Ok(()) };
        let hole_length = self.read_hole_length(name)?;
        let published = self.directory.get_published_path(name);
        if let Some(entry) = self.find_published(name)? {
            if self.read_origin_length(name)?.is_none() && entry.metadata.len() > hole_length {
                return Err(report_growth(&published, hole_length, entry.metadata.len()));
            }
            self.record_origin(name, &entry)?;
        }
        let fill = || {
            let (reader, mut writer) =
                (open_for_reading(&published)?, File::options().write(true).open(&tail)?);
            let attributes = Attributes::from_metadata(&reader.metadata()?);
            nfs::drop_cached_data(&writer)?;
            let byte_count = io::copy(&mut reader.take(hole_length), &mut writer)?;
            Attributes { modified: None, ..attributes }.apply(&writer)?;
            nfs::flush_writes(&writer).map(|()| byte_count)
        };
        if fill().context("make a working copy of", &published)? != hole_length {
            return Err(report_damage(&published, format!("expected {hole_length} bytes")));
        }
        self.move_file(&tail, &self.prepare_new_entry(name, false)?)?;
        self.remove_tail(name)
    }

    pub fn remove_tail(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_segment_path(name, ".tail"))?;
        remove_file_if_present(&self.get_segment_path(name, ".tail-start"))
    }

    pub fn remove_segments(&self, name: &OutputName) -> Result<()> {
        remove_tree_if_present(&self.get_segment_path(name, ""))
    }
}

fn get_name_suffix(name: &OutputName) -> String {
    let file_name = name.as_path().file_name().unwrap_or_default().to_string_lossy();
    file_name.chars().skip(file_name.chars().count().saturating_sub(KEPT_NAME_CHARACTERS)).collect()
}
