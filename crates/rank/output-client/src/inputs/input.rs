//! The history of one open input, and the decisions about it after a restore.
//!
//! The rule: a restored rank never continues to read from a position other than the saved one.
//! Where respare cannot move the reader, a guard watches what the program does with it next.

use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};

use super::InputError;
use super::monitor::Events;
use super::reader::{Precision, Reader};
use super::version::{InputName, Version, is_job_output};

/// With fewer observed advances, one step can plausibly read as much as all earlier ones.
const MIN_ADVANCES_FOR_SKIP_CHECK: u64 = 4;
/// Ways of skipping a record differ in whether they consume the white space after it.
const MAX_WHITE_SPACE_BYTES: u64 = 256;
const MAX_POLLED_CALL_COUNT: u64 = 1024;
const SEEK_REMEDY: &str = "seek to an absolute offset after the first checkpoint call";

/// What a snapshot holds about one input.
#[derive(Clone, Serialize, Deserialize)]
pub struct InputRecord {
    pub name: InputName,
    pub version: Version,
    /// For a pipe, the number of observed advances.
    pub position: u64,
    pub precision: Precision,
    /// Completes "it is read through ...".
    description: String,
    end_state: u32,
    /// The position at the first checkpoint call after the program opened the file.
    initial_position: u64,
    /// How many pairs of consecutive observations had a read without a seek between them.
    advance_count: u32,
    /// The shortest of those advances, which approximates the bytes that one step reads.
    min_advance_bytes: u64,
    /// Whether the program opened the file after its first checkpoint call.
    pub is_late: bool,
    /// Whether the program has closed a file that its initialization opened.
    pub is_closed: bool,
    /// Whether it is open for writing through MPI-IO, whose pointers the restore of the output does
    /// not cover.
    pub is_mpi_output: bool,
}

impl InputRecord {
    /// Returns whether a step has continued to read where an earlier step stopped.
    pub fn is_sequential(&self) -> bool {
        self.advance_count > 0
    }

    /// Returns whether a reader that starts anew differs from this one.
    pub fn has_position(&self) -> bool {
        self.position != 0 || (self.precision == Precision::Pipe && self.is_late)
    }

    fn describe_mpi_output(&self, consequence: &str) -> String {
        format!(
            "output {:?} is accessed sequentially through an MPI-IO file pointer, which a restore \
             cannot reposition, {consequence}; use MPI_File_write_at, or {SEEK_REMEDY}",
            self.name.get_path()
        )
    }

    pub fn create_reopen_error(&self) -> InputError {
        if self.is_mpi_output {
            return self.create_position_error(0);
        }
        InputError(format!(
            "input {:?} was open at the checkpoint and is read sequentially, but the restored \
             program opened it only after its first checkpoint call and read it from the start; \
             open it before the first checkpoint call, or {SEEK_REMEDY}",
            self.name.get_path()
        ))
    }

    /// The error for a program that reads on from `position`.
    pub fn create_position_error(&self, position: u64) -> InputError {
        let (path, description, saved) = (self.name.get_path(), &self.description, self.position);
        let problem = match self.precision {
            _ if self.is_mpi_output => {
                let consequence = "and the restored program continues at a wrong offset";
                return InputError(self.describe_mpi_output(consequence));
            }
            Precision::Pipe => {
                return InputError(format!(
                    "input {path:?} is a pipe that the program reads across steps, and a restore \
                     cannot reposition a pipe; read a regular file instead"
                ));
            }
            _ if self.is_closed => {
                return InputError(format!(
                    "input {path:?} was read and closed before the checkpoint, but the restored \
                     program reads it again from offset {position}; open the file of the restored \
                     step, and protect the variable that selects it"
                ));
            }
            Precision::Movable if self.is_late => return self.create_reopen_error(),
            Precision::Movable => {
                format!("the checkpoint has offset {saved}, but the program's initialization chose")
            }
            Precision::Exact | Precision::ReadAhead => format!(
                "it is read through {description}, which a restore cannot reposition; the \
                 checkpoint has offset {saved}, but the restored program has"
            ),
        };
        InputError(format!(
            "input {path:?} is read sequentially from a wrong position: {problem} offset \
             {position}; {SEEK_REMEDY}"
        ))
    }
}

/// Why the next use of an input must be checked.
#[derive(Clone, Copy, PartialEq)]
enum Guard {
    /// The reader is not at the saved position, which the record keeps. The program must seek, or
    /// read up to that position within one step.
    Unmoved,
    /// The program has reopened the file and is not beyond where its first opening ended. That is
    /// right if it reopens or seeks in every step, and wrong if it continues from there.
    Repeated,
    /// respare has moved the reader forward by this many bytes. A program that skips them as well
    /// does so in its next read.
    Moved(u64),
}

pub struct Input {
    /// The last observation.
    pub reader: Reader,
    pub record: InputRecord,
    guard: Option<Guard>,
    /// The events of the last observation.
    events: Events,
    has_seeked: bool,
    has_been_read: bool,
    /// Whether the rank has changed the file, so that the restore of the output covers it.
    is_output: bool,
}

impl Input {
    pub fn new(reader: Reader, is_late: bool) -> Self {
        let events = reader.take_events();
        let position = if reader.precision == Precision::Pipe { 0 } else { reader.position };
        let record = InputRecord {
            name: InputName::from_open_file(&reader.target, reader.version.length),
            version: reader.version,
            position,
            precision: reader.precision,
            description: reader.description.into(),
            end_state: reader.end_state,
            initial_position: position,
            advance_count: 0,
            min_advance_bytes: u64::MAX,
            is_late,
            is_closed: false,
            is_mpi_output: reader.is_writable && reader.is_mpi_file(),
        };
        let (has_seeked, has_been_read) = (events.has_seek(), !reader.is_unread_mapping(events));
        Self { reader, record, guard: None, events, has_seeked, has_been_read, is_output: false }
    }

    pub fn is_recorded(&self) -> bool {
        self.has_been_read && !self.is_output
    }

    pub fn is_guarded(&self) -> bool {
        self.guard.is_some()
    }

    /// Returns whether a guard needs an observation at checkpoint call number `call_count`.
    pub fn needs_observation(&self, call_count: u64) -> bool {
        let Some(guard) = self.guard else { return false };
        let includes_memory = match guard {
            // The move has emptied the buffer, so the next read is a system call.
            Guard::Moved(_) => false,
            // Only the end of the first step that reads shows whether the program catches up.
            Guard::Unmoved if self.reader.position < self.record.position => true,
            // The file is probably just left open, and any read fails at the next cut anyway.
            Guard::Unmoved | Guard::Repeated => call_count < MAX_POLLED_CALL_COUNT,
        };
        self.reader.may_have_changed(includes_memory)
    }

    /// Returns whether the reader is known to be at another position than the saved one.
    pub fn is_unmoved(&self) -> bool {
        self.guard == Some(Guard::Unmoved)
    }

    /// Returns the warning for a program that a restore would end unless it seeks or skips.
    pub fn describe_risk(&self) -> Option<String> {
        let record = &self.record;
        let (cause, remedy) = match record.precision {
            _ if !record.is_sequential() || self.has_seeked || !self.is_recorded() => return None,
            _ if record.is_mpi_output => {
                let consequence = "so the job fails if the restored program does not seek";
                return Some(record.describe_mpi_output(consequence));
            }
            Precision::Pipe => ("is a pipe".into(), "read a regular file instead"),
            Precision::Movable if !record.is_late => return None,
            Precision::Movable => (
                "was opened after the first checkpoint call".into(),
                "open it before that call, or seek to the restored step's record",
            ),
            _ => (format!("is read through {}", record.description), SEEK_REMEDY),
        };
        Some(format!(
            "input {:?} is read sequentially and {cause}, so a restore cannot reposition it, and \
             the job fails if the restored program reads from a wrong position; {remedy}",
            record.name.get_path()
        ))
    }

    /// Continues `saved` with a file that the repeated initialization has opened.
    pub fn resume_at_first_call(&mut self, saved: InputRecord) -> Result<(), InputError> {
        let (position, precision) = (self.record.position, self.reader.precision);
        if !self.adopt_record(saved)? {
            return Ok(());
        }
        let InputRecord { position: saved_position, initial_position, .. } = self.record;
        let precision = precision.max(self.record.precision);
        let is_positioned = match precision {
            _ if self.record.is_closed => false,
            // An initialization that reads more than the first one has chosen its position, perhaps
            // to read the current record again.
            Precision::Movable
                if position <= initial_position || self.is_gap_blank(position, saved_position) =>
            {
                return self.move_reader();
            }
            Precision::Movable => false,
            Precision::Pipe => saved_position == 0,
            Precision::Exact if position == saved_position => true,
            _ if position == saved_position && self.record.precision == Precision::Exact => true,
            _ if position == saved_position => position != initial_position || position == 0,
            // Below `initial_position`, it has merely omitted a part of the first initialization.
            _ => position > initial_position && self.has_seeked,
        };
        if is_positioned {
            self.record.position = position;
        } else {
            if precision != self.record.precision {
                self.record.description = self.reader.description.into();
            }
            self.record.precision = precision;
            self.set_guard(Guard::Unmoved);
        }
        Ok(())
    }

    /// Continues `saved` with a file that the program has opened, and perhaps read, in the last step.
    pub fn resume_after_open(&mut self, saved: InputRecord) -> Result<(), InputError> {
        let position = self.record.position;
        if !self.adopt_record(saved)? {
            return Ok(());
        }
        if self.record.precision == Precision::Pipe && self.record.is_sequential() {
            return Err(self.record.create_position_error(position));
        }
        if position == 0 && self.record.position != 0 {
            self.record.is_late = true;
            self.set_guard(Guard::Unmoved);
            return Ok(());
        }
        let is_positioned = position != self.record.initial_position
            && (self.has_seeked || position >= self.record.position && !self.record.is_mpi_output);
        if !is_positioned && self.record.is_sequential() {
            return Err(self.record.create_reopen_error());
        }
        if !is_positioned {
            self.set_guard(Guard::Repeated);
        }
        self.record.position = position;
        Ok(())
    }

    /// Returns `false` if the file is an output, whose position is already restored.
    fn adopt_record(&mut self, saved: InputRecord) -> Result<bool, InputError> {
        let (target, mut version) = (&self.reader.target, self.reader.version);
        if saved.is_mpi_output || saved.version.has_same_metadata(&version) {
            version = saved.version;
        } else if !is_job_output(target) {
            saved.version.check_content(&version, target, Some(&self.reader.borrow_file()))?;
        } else if self.reader.is_writable && saved.version.length != version.length {
            return Ok(false);
        }
        self.record = InputRecord { version, name: self.record.name.clone(), ..saved };
        self.has_been_read = true;
        Ok(true)
    }

    /// Returns whether no data lies between `start` and a later `end`.
    fn is_gap_blank(&self, start: u64, end: u64) -> bool {
        let length = end.saturating_sub(start);
        let mut bytes = vec![0; length.min(MAX_WHITE_SPACE_BYTES) as usize];
        length <= MAX_WHITE_SPACE_BYTES
            && self.reader.borrow_file().read_exact_at(&mut bytes, start).is_ok()
            && bytes.iter().all(u8::is_ascii_whitespace)
    }

    fn move_reader(&mut self) -> Result<(), InputError> {
        let InputRecord { position, end_state, initial_position, advance_count, .. } = self.record;
        let start = self.reader.position;
        self.reader.set_position(position, end_state).map_err(|error| {
            let path = self.record.name.get_path();
            InputError(format!("cannot move input {path:?} to offset {position}: {error}"))
        })?;
        let distance = position.saturating_sub(start.max(initial_position));
        // After a rewind, `distance` covers fewer advances than `advance_count`.
        let covered_advance_count =
            u64::from(advance_count).min(distance / self.record.min_advance_bytes);
        if covered_advance_count >= MIN_ADVANCES_FOR_SKIP_CHECK && start <= initial_position {
            self.set_guard(Guard::Moved(distance));
        }
        Ok(())
    }

    fn set_guard(&mut self, guard: Guard) {
        self.guard = Some(guard);
        self.reader.set_guarded();
    }

    /// Checks and records what the program has done since the last observation.
    pub fn update(&mut self, reader: Reader) -> Result<(), InputError> {
        self.events = reader.take_events_since(&self.reader);
        let previous = std::mem::replace(&mut self.reader, reader);
        self.has_seeked |= self.events.has_seek();
        self.has_been_read |= self.events.has_read();
        if !self.reader.version.has_same_metadata(&previous.version) {
            self.record.version = self.reader.version;
            self.is_output |= self.reader.is_writable && !self.record.is_mpi_output;
        }
        self.is_output |= self.reader.has_pending_write();
        let has_moved = self.reader.position != previous.position;
        if self.is_output {
            self.guard = None;
        } else if has_moved || self.events.has_read() || self.events.has_seek() {
            self.check_guard(previous.position)?;
            self.record_position(has_moved);
        } else if !self.is_unmoved() {
            self.record.end_state = self.reader.end_state;
        }
        Ok(())
    }

    /// Checks the first use of a guarded input, which began at `start`.
    fn check_guard(&mut self, start: u64) -> Result<(), InputError> {
        let Some(guard) = self.guard.take() else { return Ok(()) };
        let (record, end) = (&self.record, self.reader.position);
        if self.events.has_seek() && !self.events.has_read_before_seek() {
            return Ok(());
        }
        match guard {
            Guard::Unmoved => {
                // A step that reads the first record again ends where the first step did, so the
                // saved position must be the result of several steps, or be exceeded.
                let has_caught_up = match record.precision.max(self.reader.precision) {
                    _ if record.is_closed || start > record.position || self.events.has_seek() => {
                        false
                    }
                    _ if record.is_mpi_output => false,
                    Precision::Pipe => false,
                    Precision::ReadAhead => record.advance_count >= 2 && end >= record.position,
                    _ => {
                        end > record.position
                            || (end == record.position && record.advance_count >= 2)
                    }
                };
                if has_caught_up { Ok(()) } else { Err(record.create_position_error(start)) }
            }
            Guard::Repeated => Err(record.create_reopen_error()),
            Guard::Moved(distance) => {
                let read_bytes = end.saturating_sub(start);
                let comparison = if read_bytes >= distance {
                    "as much as in all steps before"
                } else if self.reader.has_hit_end() && read_bytes / 2 > record.min_advance_bytes {
                    "up to the end of the file"
                } else {
                    return Ok(());
                };
                Err(InputError(format!(
                    "input {:?} was moved to its saved offset {start}, and the restored program \
                     then read {read_bytes} bytes in one step, {comparison}, so it has probably \
                     skipped to its record a second time; protect the variable that counts the \
                     records, skip before the first checkpoint call, or {SEEK_REMEDY}",
                    record.name.get_path()
                )))
            }
        }
    }

    fn record_position(&mut self, has_moved: bool) {
        let (record, reader) = (&mut self.record, &self.reader);
        let is_pipe = reader.precision == Precision::Pipe;
        if (has_moved || is_pipe) && !self.events.has_seek() {
            record.advance_count = record.advance_count.saturating_add(1);
            if reader.position > record.position {
                record.min_advance_bytes =
                    record.min_advance_bytes.min(reader.position - record.position);
            }
        }
        record.position = if is_pipe { record.advance_count.into() } else { reader.position };
        (record.precision, record.end_state) = (reader.precision, reader.end_state);
        record.description = reader.description.into();
        record.is_closed = false;
    }

    /// Returns the record to keep after the program has closed a sequential initial input.
    pub fn into_closed_record(self) -> Option<InputRecord> {
        let is_kept = self.record.is_sequential() && !self.record.is_late && self.is_recorded();
        is_kept.then_some(InputRecord { is_closed: true, ..self.record })
    }

    /// Checks the reads between the last observation and the program's closing of the file.
    pub fn check_close(&self) -> Result<(), InputError> {
        match self.is_unmoved() && self.reader.get_closed_events().has_read_before_seek() {
            true => Err(self.record.create_position_error(self.reader.position)),
            false => Ok(()),
        }
    }
}
