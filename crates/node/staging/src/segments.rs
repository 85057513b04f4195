//! Serves `respare_get_output_path`.
//!
//! Each `CREATE` and `APPEND` gets a new file, a segment, so that ranks at different steps never
//! disturb each other. Segments are later folded in order into the working copy. Appending to a
//! published file needs no working copy: the new bytes go to a sparse tail file, at their offsets.
//!
//! ```text
//! segments/KEY/CALL-INDEX-MODE-FILE_NAME
//! segments/KEY.children/FILE_NAME      a marker with the KEY of each entry that has segments
//! segments/KEY.name                    a marker with the name, while it has segments
//! segments/KEY.aliases/SEGMENT         a marker: that path now stands for the name
//! segments/KEY.tail, KEY.tail-start     the tail file, and the length of its hole
//! ```

mod attachment;
mod early_paths;
mod folding;
mod links;
mod mapped_writes;
mod neighbors;
mod siblings;

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::OutputMode;
use respare_output_client::open_files::SEGMENTS_DIRECTORY;
use respare_publisher::appends::report_growth;
use respare_publisher::attributes::{Attributes, open_for_reading};
use respare_publisher::directory::{
    find_metadata, list_directory, read_marker, read_number_marker, remove_file_if_present,
    remove_tree_if_present, report_damage,
};
use respare_publisher::error::{IoContext, OutputError, Result, refuse_with_message};
use respare_publisher::file_layout::copy_default_layout;
use respare_publisher::journal::EventKind;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::NameEvent;
use respare_types::Rank;

use crate::workspace::{Access, Entry, Layer, Workspace, forget_cached_content};

const CREATE_TAG: &str = "create";
const APPEND_TAG: &str = "append";
const NAME_SUFFIX: &str = ".name";
const ALIASES_SUFFIX: &str = ".aliases";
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

#[derive(Clone, Copy)]
struct SegmentName {
    call: u64,
    index: u32,
    is_append: bool,
}

impl SegmentName {
    fn format(self, name: &OutputName) -> String {
        let tag = if self.is_append { APPEND_TAG } else { CREATE_TAG };
        format!("{:020}-{:010}-{tag}-{}", self.call, self.index, get_name_suffix(name))
    }

    /// Also returns what follows the name of the segment in the file name of `path`.
    fn parse<'a>(name: &OutputName, path: &'a Path) -> Option<(Self, &'a str)> {
        let (segment, rest) = Self::split_prefix(path.file_name()?.to_str()?)?;
        Some((segment, rest.strip_prefix(&get_name_suffix(name))?))
    }

    /// Also returns what follows `CALL-INDEX-MODE-` in `text`.
    fn split_prefix(text: &str) -> Option<(Self, &str)> {
        let mut fields = text.splitn(4, '-');
        let call = fields.next().filter(|call| call.len() == 20)?.parse().ok()?;
        let index = fields.next()?.parse().ok()?;
        let is_append = fields.next()? == APPEND_TAG;
        Some((Self { call, index, is_append }, fields.next()?))
    }

    fn get_mode(self) -> OutputMode {
        if self.is_append { OutputMode::Append } else { OutputMode::Create }
    }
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
        if previous.is_none() {
            self.claim_sealed_copy(name, self.find_staged(name)?.as_ref())?;
        }
        let is_new_writer = previous.is_none_or(|previous| previous.writer != writer);
        let parent = name.get_parent().filter(|parent| !parent.is_root());
        if is_new_writer || matches!(parent.map(|it| self.find_entry(&it)).transpose()?, Some(None))
        {
            self.make_output_parents(name)?;
            self.claim_name(name, writer)?;
        }
        if mode == OutputMode::Update || mode == OutputMode::Append && previous.is_none() {
            self.refresh_output(name, mode == OutputMode::Update)?;
        }
        self.record_output_change(name, mode)?;
        let index = self.choose_segment_index(name, mode, writer, call)?;
        let path = if mode == OutputMode::Update {
            self.complete_working_copy(name, call)?;
            let entry = self.find_entry(name)?;
            self.add_open_event(name, entry.as_ref().map(|entry| &entry.metadata))?;
            match entry {
                Some(entry) => {
                    let path = self.copy_up(name, &entry, true)?;
                    forget_cached_content(&path).map(|()| path)?
                }
                None => self.prepare_new_entry(name, false)?,
            }
        } else {
            if writer.is_some() && previous.is_some_and(|previous| previous.call < call) {
                self.run_with_segment_lock(name, || self.fold_segments(name, call - 1))?;
            }
            let segment = SegmentName { call, index, is_append: mode == OutputMode::Append };
            self.note_requested_segment(name, segment)?;
            self.prepare_segment(name, segment)?
        };
        self.segment_states.insert(name.clone(), SegmentState { writer, mode, call, index });
        Ok(path)
    }

    /// Makes what another process has done to the published `name` visible.
    fn refresh_output(&self, name: &OutputName, is_read: bool) -> Result<()> {
        if self.initialization.is_repeating {
            return Ok(());
        }
        if self.find_tail(name)?.is_some() {
            self.run_with_segment_lock(name, || self.remove_outdated_tail(name))?;
        }
        self.refresh_entry(name, self.find_entry(name)?.as_ref(), is_read).map(drop)
    }

    fn remove_outdated_tail(&self, name: &OutputName) -> Result<()> {
        match find_metadata(&self.get_segment_path(name, ".tail"))? {
            Some(tail) if self.forget_edited_origin(name, tail.len())? => self.remove_tail(name),
            _ => Ok(()),
        }
    }

    fn record_output_change(&mut self, name: &OutputName, mode: OutputMode) -> Result<()> {
        let (access, event) = match mode {
            OutputMode::Create => (Access::Write, NameEvent::Rewrite),
            OutputMode::Append => (Access::Append, NameEvent::Append),
            OutputMode::Update => (Access::Write, NameEvent::Open),
        };
        self.record_change(name, access, event)?;
        self.histories.by_name.entry(name.clone()).or_default().is_unlinked |=
            mode == OutputMode::Create;
        self.histories.segment_names.insert(name.compute_key().into(), name.clone());
        Ok(())
    }

    /// A path that was given out before must not lead to a file that the program has since renamed.
    fn choose_segment_index(
        &self,
        name: &OutputName,
        mode: OutputMode,
        writer: Option<Rank>,
        call: u64,
    ) -> Result<u32> {
        let is_append = mode == OutputMode::Append;
        let is_detached = |index| match self.find_attached_inode(name, call, index)? {
            Some(inode) => Ok(self.find_staged(name)?.is_none_or(|it| it.metadata.ino() != inode)),
            None => Result::Ok(false),
        };
        Ok(match self.segment_states.get(name) {
            _ if writer.is_none() => {
                let mut index = 0;
                while is_detached(index)? || is_detached(index + 1)? {
                    index += 2;
                }
                index + u32::from(is_append)
            }
            Some(previous) if previous.call == call => {
                let is_new = is_append || previous.mode != mode || is_detached(previous.index)?;
                previous.index + u32::from(is_new)
            }
            _ => 0,
        })
    }

    /// Returns the path of `segment`, for a change that is recorded.
    fn prepare_segment(&mut self, name: &OutputName, segment: SegmentName) -> Result<PathBuf> {
        self.add_segment_event(name, segment.is_append)?;
        let directory = self.get_segment_path(name, "");
        if find_metadata(&directory)?.is_none() {
            self.create_child_marker(name)?;
            self.create_marker(&self.get_segment_path(name, NAME_SUFFIX), name.as_path())?;
            self.directory.create_staging_directory(&directory)?;
            // An input directory passes no layout on to the output directory.
            let parent = self.find_entry(&name.get_parent().unwrap_or_default())?;
            if let Some(Entry { path, .. }) = parent.filter(|it| it.layer != Layer::Input) {
                copy_default_layout(&path, &directory).context("inspect", &path)?;
            }
        }
        Ok(directory.join(segment.format(name)))
    }

    /// Like [`Self::prepare_new_entry`], with an error that can end the job.
    fn prepare_output_entry(&self, name: &OutputName) -> Result<PathBuf> {
        self.prepare_new_entry(name, false).map_err(|error| match error {
            OutputError::Refused { errno, .. } => {
                let cause = io::Error::from_raw_os_error(errno);
                refuse_with_message(errno, format!("cannot create output \"{name}\": {cause}"))
            }
            error => error,
        })
    }

    /// Adds the request for a segment to the journal. The content of `name` is known only if all
    /// earlier segments are folded.
    fn add_segment_event(&mut self, name: &OutputName, is_append: bool) -> Result<()> {
        let tail = find_metadata(&self.get_segment_path(name, ".tail"))?;
        match (is_append, self.has_segments(name)?) {
            (true, true) => return Ok(()),
            (true, false) => {
                if let Some(metadata) = tail.or(self.find_entry(name)?.map(|entry| entry.metadata))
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

    /// Folds and removes all segments of `name`, while no rank can write one.
    pub fn finish_segments(&self, name: &OutputName) -> Result<()> {
        self.check_no_neighbors(name)?;
        self.fold_segments(name, u64::MAX)?;
        self.remove_segments(name)
    }

    fn append_segment(&self, name: &OutputName, segment: &Path) -> Result<()> {
        let (target, hole_length) = match self.find_entry(name)? {
            None => return self.move_file(segment, &self.prepare_output_entry(name)?),
            // A repeated initialization can see another file than the published one.
            Some(entry) if entry.layer != Layer::Published || self.is_staging_path(&entry.path) => {
                (self.copy_up(name, &entry, true)?, 0)
            }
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
        self.remove_outdated_tail(name)?;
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
        self.remove_child_marker(name)?;
        remove_file_if_present(&self.get_segment_path(name, NAME_SUFFIX))?;
        remove_tree_if_present(&self.get_segment_path(name, ALIASES_SUFFIX))?;
        remove_tree_if_present(&self.get_segment_path(name, ""))
    }
}

fn get_name_suffix(name: &OutputName) -> String {
    let file_name = name.as_path().file_name().unwrap_or_default().to_string_lossy();
    file_name.chars().skip(file_name.chars().count().saturating_sub(KEPT_NAME_CHARACTERS)).collect()
}
