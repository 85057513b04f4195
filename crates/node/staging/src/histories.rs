//! Records when ranks change names, so that the changes are published in the program's order.
//!
//! The length of the file `generation-G/tickets` is a counter that all workers share. A worker takes a
//! ticket by appending a byte. On NFS, workers that do so at once can get the same ticket; their calls
//! are concurrent, so they have no order.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use respare_output_client::open_files::parse_path;
use respare_publisher::directory::{generate_unique_name, rename_path};
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::file_system::is_shareable;
use respare_publisher::journal::{EventKind, Journal};
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::order::{History, NameEvent, Stamp};

use crate::journal::SEAL_TIME_NAME;
use crate::ticket_delay::{COUNTER_MODE, create_delayed_counter, decode_delay};
use crate::workspace::{Access, Workspace};

#[derive(Default)]
pub struct Histories {
    /// The calls of local ranks since the last seal.
    pub by_name: BTreeMap<OutputName, History>,
    /// The names from `respare_get_output_path`, by the name of the directory of their segments.
    pub segment_names: HashMap<OsString, OutputName>,
    /// The stamp of the calls that are waiting now. They are concurrent, so one ticket serves all.
    pub current_stamp: Option<Stamp>,
}

const TICKETS_NAME: &str = "tickets";
/// A shorter journal does not pay for a measurement of the file system.
const MIN_MEASURED_EVENT_COUNT: usize = 32;
const STEP_SAMPLE_COUNT: usize = 3;
/// A step of a replay makes about this many times the requests of one marker.
const MARKERS_PER_STEP: u32 = 4;

/// Returns the new value of the counter `path`, and its mode.
fn append_byte(path: &Path, may_create: bool) -> io::Result<(Stamp, u32)> {
    let mut options = File::options();
    options.append(true).create(may_create).mode(COUNTER_MODE);
    let mut file = nfs::use_current_entry(path, || options.open(path))?;
    file.write_all(&[0])?;
    nfs::flush_writes(&file)?;
    let metadata = file.metadata()?;
    let stamp =
        Stamp { ticket: file.stream_position()?, time: (metadata.mtime(), metadata.mtime_nsec()) };
    Ok((stamp, metadata.mode()))
}

impl Workspace {
    /// Increments the counter `file_name` of this generation; returns as [`append_byte`] does.
    fn extend_counter(&self, file_name: &str) -> Result<(Stamp, u32)> {
        let path = self.root.join(file_name);
        if let Some(result) =
            append_byte(&path, false).tolerate(ErrorKind::NotFound).context("write", &path)?
        {
            return Ok(result);
        }
        self.directory.create_staging_directory(&self.root)?;
        if file_name == TICKETS_NAME && is_shareable(&self.root)? {
            create_delayed_counter(&path)?;
        }
        append_byte(&path, true).context("write", &path)
    }

    fn take_ticket(&mut self) -> Result<Stamp> {
        let (stamp, mode) = self.extend_counter(TICKETS_NAME)?;
        self.journal_writer.ticket_count += 1;
        std::thread::sleep(decode_delay(mode));
        Ok(stamp)
    }

    /// Records that a rank makes the change `event` to `name`, or fails if it may not.
    pub fn record_change(
        &mut self,
        name: &OutputName,
        access: Access,
        event: NameEvent,
    ) -> Result<()> {
        self.record_access(name, access)?;
        self.record_discard(name, event)?;
        self.add_history_event(name, event)
    }

    /// Unlike [`Self::record_change`], it gives no right to overwrite the published file.
    pub fn add_history_event(&mut self, name: &OutputName, event: NameEvent) -> Result<()> {
        // No lookup precedes the creation of the entries of a renamed directory.
        if event == NameEvent::Replace {
            self.claim_sealed_copy(name, None)?;
        }
        let stamp = match self.histories.current_stamp {
            Some(stamp) => stamp,
            None => {
                let stamp = self.take_ticket()?;
                *self.histories.current_stamp.insert(stamp)
            }
        };
        self.histories.by_name.entry(name.clone()).or_default().add_event(event, stamp);
        Ok(())
    }

    /// Records that a process closes the working copy or the segment `path`, which it could write.
    pub fn record_close(&mut self, path: &Path) -> Result<()> {
        let name = match parse_path(path.as_os_str().as_encoded_bytes(), None, true) {
            Some(file) => OutputName::from_path(&file.name),
            None => path
                .parent()
                .and_then(|parent| self.histories.segment_names.get(parent.file_name()?))
                .cloned(),
        };
        let Some(name) = name else { return Ok(()) };
        self.record_change(&name, Access::Read, NameEvent::Close)?;
        self.add_event(&name, EventKind::Close)
    }

    /// Starts the histories of the next epoch, and returns the journal of this one. Call it in a round,
    /// when no other worker takes tickets.
    pub fn finish_histories(&mut self) -> Result<Journal> {
        self.histories = Histories::default();
        if self.worker_index == 0 && self.is_shared_file_system {
            // After a ticket, each process reports its next write.
            self.take_ticket()?;
            self.extend_counter(SEAL_TIME_NAME)?;
        }
        self.journal_writer.write_tickets.remove_file()?;
        let journal = self.journal_writer.take_journal();
        let step_time = match journal.events.len() >= MIN_MEASURED_EVENT_COUNT {
            true => self.measure_step_time()?,
            false => Duration::ZERO,
        };
        Ok(Journal { step_time: Some(step_time), ..journal })
    }

    /// Estimates [`Journal::step_time`] from the replacement of a marker, with which each step ends.
    fn measure_step_time(&self) -> Result<Duration> {
        let path = self.root.join(format!("step-time-{}", self.worker_index));
        let mut min_time = Duration::MAX;
        for _ in 0..STEP_SAMPLE_COUNT {
            let (temporary, start_time) =
                (self.root.join(generate_unique_name("step")), Instant::now());
            self.directory.create_marker("0".as_ref(), &temporary)?;
            rename_path(&temporary, &path)?;
            min_time = min_time.min(start_time.elapsed());
        }
        Ok(MARKERS_PER_STEP * min_time)
    }
}
