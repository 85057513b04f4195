//! Records the calls of local ranks, and saves what they discard, so that the publisher can show every
//! version of a file that the program has had beside another change.
//!
//! The preloaded library reports the first write to a file after each ticket. Such a report takes no
//! ticket, or two writers would make each other report every write. `write_tickets` tells the other
//! workers of it.

use std::collections::HashSet;
use std::fs::Metadata;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::OnceLock;
use std::time::Instant;

use respare_output_client::protocol::WriteReport;
use respare_publisher::attributes::{Attributes, open_for_reading};
use respare_publisher::directory::{find_metadata, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::journal::{Event, EventKind, FileStatus, Journal};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::Position;
use respare_publisher::record::ChangeKind;

use crate::location::Location;
use crate::sealer::{MAX_INLINE_BYTES, seal_superseded_entry};
use crate::workspace::{Entry, Workspace};
use crate::write_tickets::WriteTickets;

/// The limits of one worker in one epoch. Beyond them, only the last version of each file is published.
const MAX_EVENT_COUNT: usize = 65_536;
const MAX_SAVED_BYTES: u64 = 1 << 30;
/// This many files are saved whatever their size, which suffices for a restart file of each rank.
const MIN_SAVED_FILE_COUNT: usize = 256;
/// The most overwritten bytes that one worker keeps in memory in one epoch.
const MAX_OVERWRITTEN_BYTES: u64 = 4 << 20;

/// Of a file whose change time is that of the last seal.
pub const SEAL_TIME_NAME: &str = "seal-time";

#[derive(Default)]
pub struct JournalWriter {
    journal: Journal,
    first_event_time: Option<Instant>,
    /// The process whose call is being served.
    pub process_id: u32,
    /// How often this worker has extended the file `tickets`.
    pub ticket_count: u64,
    pub write_tickets: WriteTickets,
    /// For `vanished_copies`: the names whose working copies have changes, and one whose copy is missing.
    pub unsealed_names: HashSet<OutputName>,
    pub vanished_name: Option<OutputName>,
    /// A name whose moved or emptied content a call has used, and whether a process held it at the last seal.
    pub outdated_name: OnceLock<(OutputName, bool)>,
    /// For `nfs_holders`: whether a working copy was renamed since this worker last listed the open files.
    pub has_new_renames: bool,
    pub is_staging_shareable: OnceLock<bool>,
    last_saved: Option<SavedVersion>,
    saved_file_count: usize,
    saved_bytes: u64,
    inline_bytes: u64,
    overwritten_bytes: u64,
}

/// The state just after a version was saved.
struct SavedVersion {
    name: OutputName,
    event_count: usize,
    ticket: u64,
    /// The tickets that other workers have taken until then.
    foreign_ticket_count: u64,
}

impl JournalWriter {
    pub fn take_journal(&mut self) -> Journal {
        let Self { journal, first_event_time, .. } = std::mem::take(self);
        Journal {
            duration: first_event_time.map(|time| time.elapsed()).unwrap_or_default(),
            ..journal
        }
    }
}

pub fn get_file_status(metadata: &Metadata) -> FileStatus {
    FileStatus { length: metadata.len(), attributes: Attributes::from_metadata(metadata) }
}

impl Workspace {
    /// Adds an event of the call that [`Self::record_change`] has just recorded.
    pub fn add_event(&mut self, name: &OutputName, kind: EventKind) -> Result<()> {
        let ticket = self.histories.current_stamp.map_or(0, |stamp| stamp.ticket);
        self.add_event_at(name, 2 * ticket, kind)
    }

    fn add_event_at(
        &mut self,
        name: &OutputName,
        position: Position,
        kind: EventKind,
    ) -> Result<()> {
        self.track_unsealed_copy(name, &kind)?;
        if matches!(kind, EventKind::Create { is_open: false, .. } | EventKind::Remove) {
            self.remove_published_marker(name)?;
        }
        let has_overflowed = self.journal_writer.journal.has_overflowed;
        if has_overflowed && !kind.is_claim() || self.is_mpi_scratch_file(name) {
            return Ok(());
        }
        let writer = &mut self.journal_writer;
        let process = (self.worker_index, writer.process_id);
        writer.first_event_time.get_or_insert_with(Instant::now);
        writer.journal.events.push(Event { name: name.clone(), position, process, kind });
        if !has_overflowed
            && (writer.journal.events.len() > MAX_EVENT_COUNT
                || writer.saved_bytes > MAX_SAVED_BYTES
                    && writer.saved_file_count > MIN_SAVED_FILE_COUNT)
        {
            let journal = writer.journal.record_overflow();
            self.remove_saved_versions(&journal)?;
        }
        Ok(())
    }

    /// Saves the working copy of `name`, which the current call is about to discard.
    pub fn save_superseded_entry(&mut self, name: &OutputName) -> Result<()> {
        if self.journal_writer.journal.has_overflowed || self.is_mpi_scratch_file(name) {
            return Ok(());
        }
        let Some(entry) = self.find_staged(name)? else { return Ok(()) };
        let ticket = self.histories.current_stamp.map_or(0, |stamp| stamp.ticket);
        let JournalWriter { journal, last_saved, write_tickets, ticket_count, .. } =
            &mut self.journal_writer;
        let foreign_ticket_count = ticket.wrapping_sub(*ticket_count);
        // Nothing but this name has changed since its last saved version, so this one is never shown.
        if let Some(saved) = last_saved
            && (&saved.name, saved.foreign_ticket_count) == (name, foreign_ticket_count)
            && journal.events[saved.event_count..].iter().all(|event| event.name == *name)
            && !write_tickets.has_foreign_write(&self.root, saved.ticket)?
        {
            journal.events.truncate(saved.event_count);
            return Ok(());
        }
        let kind = self.copy_entry(name, &entry).unwrap_or_else(|error| {
            // Another node can discard the file at the same time, and the program's call must not fail.
            tracing::debug!("cannot save a version of {name}: {error}");
            None
        });
        self.add_event(name, EventKind::Supersede(kind))?;
        let event_count = self.journal_writer.journal.events.len();
        self.journal_writer.last_saved =
            Some(SavedVersion { name: name.clone(), event_count, ticket, foreign_ticket_count });
        Ok(())
    }

    /// Records that the current call opens `name`, which is `entry`, for writing.
    pub fn add_open_event(&mut self, name: &OutputName, entry: Option<&Metadata>) -> Result<()> {
        let open = entry.map(|metadata| EventKind::Open(get_file_status(metadata)));
        self.add_event(name, open.unwrap_or(EventKind::Create { is_open: true, is_absent: false }))
    }

    /// Records that the current call replaces `name` with an empty file.
    pub fn add_rewrite_event(&mut self, name: &OutputName) -> Result<()> {
        self.save_superseded_entry(name)?;
        self.add_open_event(name, None)
    }

    /// Records that the current call renames `name`, whose working copy is `path`, to `target`.
    pub fn add_move_event(
        &mut self,
        name: &OutputName,
        path: &Path,
        target: &Location,
    ) -> Result<()> {
        let metadata = find_metadata(path)?;
        let target_path = match target {
            Location::Staged { name, .. } => name.as_path(),
            Location::Unstaged(path, _) => path,
        };
        metadata.as_ref().map_or(Ok(()), |file| self.record_rename(file.ino(), target_path))?;
        let (Location::Staged { name: target, .. }, Some(metadata)) = (target, metadata) else {
            self.save_superseded_entry(name)?;
            return self.add_event(name, EventKind::Remove);
        };
        self.add_event(
            name,
            EventKind::Move { target: target.clone(), status: get_file_status(&metadata) },
        )
    }

    /// Returns `None` for a file that is unchanged since the last seal, or would fill the disk.
    fn copy_entry(&mut self, name: &OutputName, entry: &Entry) -> Result<Option<ChangeKind>> {
        let length = entry.metadata.len();
        if entry.metadata.is_file() && length > MAX_INLINE_BYTES {
            let get_time = |metadata: &Metadata| (metadata.ctime(), metadata.ctime_nsec());
            let seal_time = find_metadata(&self.root.join(SEAL_TIME_NAME))?;
            let space = rustix::fs::statvfs(&entry.path).map_err(std::io::Error::from);
            let space = space.context("inspect", &entry.path)?;
            // Publishing a sealed file changes its time.
            if seal_time.is_some_and(|it| get_time(&entry.metadata) < get_time(&it))
                || self.is_sealed_copy(name, entry)?
                || self.journal_writer.saved_bytes + length > space.f_bavail * space.f_frsize / 2
            {
                return Ok(None);
            }
            self.journal_writer.saved_file_count += 1;
            self.journal_writer.saved_bytes += length;
        }
        let mut inline_bytes = self.journal_writer.inline_bytes;
        let kind = seal_superseded_entry(self, entry, &mut inline_bytes)?;
        self.journal_writer.inline_bytes = inline_bytes;
        Ok(Some(kind))
    }

    /// Records a write that a process is about to make.
    pub fn record_write(&mut self, report: &WriteReport) -> Result<()> {
        let Some(name) = self.find_held_name(&report.path, report.inode)? else { return Ok(()) };
        let position = 2 * report.ticket + 1;
        if report.is_first {
            let (directory, write_tickets) =
                (&self.directory, &mut self.journal_writer.write_tickets);
            write_tickets.record_write(directory, &self.root, self.worker_index, report.ticket)?;
            self.add_event_at(&name, position, EventKind::Write { length: report.file_length })?;
        }
        if report.overwritten_length == 0 {
            return Ok(());
        }
        let total = self.journal_writer.overwritten_bytes.saturating_add(report.overwritten_length);
        let bytes = (total <= MAX_OVERWRITTEN_BYTES).then(|| {
            self.journal_writer.overwritten_bytes = total;
            read_range(&self.get_staged_path(&name), report.offset, report.overwritten_length)
        });
        let kind = match bytes {
            Some(Ok(bytes)) => EventKind::Overwrite { offset: report.offset, bytes },
            _ => EventKind::UnsavedOverwrite,
        };
        self.add_event_at(&name, position, kind)
    }

    pub fn discard_journal(&mut self) -> Result<()> {
        let journal = self.journal_writer.take_journal();
        self.remove_saved_versions(&journal)
    }

    fn remove_saved_versions(&self, journal: &Journal) -> Result<()> {
        let mut names = journal.list_sealed_file_names();
        names.try_for_each(|name| {
            remove_file_if_present(&self.directory.get_sealed_path().join(name))
        })
    }
}

fn read_range(path: &Path, offset: u64, length: u64) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    let file = open_for_reading(path)?;
    nfs::bypass_page_cache(&file)?;
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}
