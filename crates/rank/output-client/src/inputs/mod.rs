//! Saves the positions in a rank's inputs, and after a restore either restores each position or
//! fails before a result of a wrong read can be saved. See journal/input-positions.md.

mod initial_inputs;
mod input;
mod monitor;
mod read_ahead;
mod reader;
mod version;

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::os::fd::RawFd;

use serde::{Deserialize, Serialize};

use self::initial_inputs::InitialInputs;
use self::input::{Input, InputRecord};
pub use self::monitor::MONITOR_LIBRARY;
use self::monitor::Monitor;
pub use self::read_ahead::{Language, note_language};
use self::reader::{Inspector, Precision};
use self::version::{CHECKSUM_BUDGET_BYTES, InputName};

/// All inputs are observed at each of this many first calls, and then whenever the count doubles.
const DENSE_CALL_COUNT: u64 = 8;
/// A program that opens a new file for every period gets this many warnings.
const MAX_WARNING_COUNT: usize = 4;

/// Names the input, the cause and the remedy.
#[derive(Clone, Debug)]
pub struct InputError(pub String);

/// The part of a snapshot that describes the inputs.
#[derive(Default, Serialize, Deserialize)]
struct SavedInputs {
    records: Vec<InputRecord>,
    initial_inputs: InitialInputs,
}

/// Follows the inputs of a rank during one generation.
pub struct InputTracker {
    inspector: Inspector,
    inputs: BTreeMap<RawFd, Input>,
    /// The files that were open at the restored checkpoint, and that the program has yet to open.
    unopened: Vec<InputRecord>,
    /// The sequential inputs that the initialization opened and a step closed.
    closed: Vec<InputRecord>,
    initial_inputs: InitialInputs,
    /// `Some` from [`Self::set_saved_inputs`] until the first call.
    saved: Option<SavedInputs>,
    is_resumed: bool,
    call_count: u64,
    /// The call at which all inputs are next observed.
    observation_call: u64,
    /// Whether every call must look at the guarded inputs or repeat `failure`.
    is_checking: bool,
    /// A program can ignore an error code, so every later call fails too.
    failure: Option<InputError>,
    warned_names: HashSet<InputName>,
}

impl Default for InputTracker {
    fn default() -> Self {
        Self {
            inspector: Inspector::new(),
            inputs: BTreeMap::new(),
            unopened: Vec::new(),
            closed: Vec::new(),
            initial_inputs: InitialInputs::default(),
            saved: None,
            is_resumed: false,
            call_count: 0,
            observation_call: 1,
            is_checking: false,
            failure: None,
            warned_names: HashSet::new(),
        }
    }
}

impl InputTracker {
    /// Starts a generation. After a rollback in place, it forgets the last one's reads and seeks.
    pub fn begin_generation(&mut self) {
        for input in self.inputs.values() {
            input.reader.take_events();
        }
        *self = Self { warned_names: std::mem::take(&mut self.warned_names), ..Self::default() };
        self.inspector.monitor.inspect(|monitor| monitor.set_logging(true));
    }

    /// Sets the result of [`Self::encode_inputs`] at the restored checkpoint, before the first call.
    pub fn set_saved_inputs(&mut self, bytes: &[u8]) {
        let decode = || postcard::from_bytes(bytes).expect("verified inputs are well formed");
        self.saved = Some(if bytes.is_empty() { SavedInputs::default() } else { decode() });
        self.is_resumed = true;
    }

    /// Runs in every checkpoint call. It makes no system call unless an observation is due, the
    /// step has opened a file, or it may have used a guarded input.
    #[inline]
    pub fn enter_step(&mut self) -> Result<(), InputError> {
        self.call_count += 1;
        if self.call_count < self.observation_call
            && !(self.is_checking && self.needs_check())
            && !self.inspector.monitor.is_some_and(Monitor::has_opened)
        {
            return Ok(());
        }
        self.run_checked(Self::observe_step)
    }

    /// Checks the reads after the last checkpoint call.
    pub fn finish(&mut self) -> Result<(), InputError> {
        if self.call_count == 0 {
            return Ok(());
        }
        self.run_checked(|tracker| {
            tracker.update_inputs(true).and_then(|()| tracker.observe_step())
        })
    }

    fn needs_check(&self) -> bool {
        self.failure.is_some()
            || self.inputs.values().any(|input| input.needs_observation(self.call_count))
    }

    /// Returns what a snapshot of the current call must hold; that is empty without inputs.
    pub fn encode_inputs(&mut self) -> Result<Vec<u8>, InputError> {
        self.run_checked(|tracker| {
            tracker.update_inputs(true)?;
            tracker.add_inputs(list_descriptors()?)
        })?;
        let (mut records, mut budget_bytes) = (Vec::new(), CHECKSUM_BUDGET_BYTES);
        for input in self.inputs.values_mut().filter(|input| input.is_recorded()) {
            if !input.record.is_mpi_output {
                input.record.version.add_checksum(&input.reader.borrow_file(), &mut budget_bytes);
            }
            let mut record = input.record.clone();
            // Before the first step, an equal offset implies equal read-ahead.
            if self.call_count == 1 && !self.is_resumed && record.precision == Precision::ReadAhead
            {
                record.precision = Precision::Exact;
            }
            records.push(record);
        }
        records.extend(self.unopened.iter().chain(&self.closed).cloned());
        if records.is_empty() && self.initial_inputs.is_empty() {
            return Ok(Vec::new());
        }
        let saved = SavedInputs { records, initial_inputs: self.initial_inputs.clone() };
        Ok(postcard::to_stdvec(&saved).expect("inputs are serializable"))
    }

    #[cold]
    fn run_checked(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<(), InputError>,
    ) -> Result<(), InputError> {
        if self.failure.is_none() {
            self.failure = operation(self).err();
        }
        self.is_checking = self.failure.is_some() || self.inputs.values().any(Input::is_guarded);
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn observe_step(&mut self) -> Result<(), InputError> {
        let is_due = self.call_count >= self.observation_call;
        let is_first_call = self.observation_call == 1;
        if is_due {
            let count = self.call_count;
            self.observation_call = if count < DENSE_CALL_COUNT { count + 1 } else { 2 * count };
        }
        if is_first_call {
            return self.finish_initialization();
        }
        self.update_inputs(is_due)?;
        let Some(monitor) = self.inspector.monitor.filter(|monitor| monitor.has_opened()) else {
            return Ok(());
        };
        self.add_inputs(monitor.take_new_descriptors())?;
        // What remains in the log was opened and closed within the step.
        for open in monitor.take_log() {
            let name = InputName::from_target(&open.target);
            let is_held = self.inputs.values().any(|input| input.record.name == name);
            let mut sequential = self.unopened.iter().filter(|saved| saved.is_sequential());
            if let Some(saved) = sequential.find(|saved| !is_held && saved.name.is_same_file(&name))
            {
                return Err(saved.create_reopen_error());
            }
        }
        monitor.set_logging(self.unopened.iter().any(InputRecord::is_sequential));
        Ok(())
    }

    /// Observes the inputs that need it or, with `is_due`, all of them. Removes those that the
    /// program has closed.
    fn update_inputs(&mut self, is_due: bool) -> Result<(), InputError> {
        let mut closed_descriptors = Vec::new();
        for (&descriptor, input) in &mut self.inputs {
            let is_reused = !input.reader.is_open();
            if !(is_due || is_reused || input.needs_observation(self.call_count)) {
                continue;
            }
            match (!is_reused).then(|| self.inspector.inspect_descriptor(descriptor)).flatten() {
                Some(reader) if reader.identity == input.reader.identity => input.update(reader)?,
                _ => closed_descriptors.push(descriptor),
            }
            if self.warned_names.len() < MAX_WARNING_COUNT
                && !self.is_resumed
                && let Some(warning) = input.describe_risk()
                && self.warned_names.insert(input.record.name.clone())
            {
                eprintln!("respare: {warning}");
            }
        }
        for descriptor in closed_descriptors {
            let input = self.inputs.remove(&descriptor).expect("the descriptor is a key");
            input.check_close()?;
            self.closed.extend(input.into_closed_record());
        }
        Ok(())
    }

    /// Follows those of `descriptors` that are inputs, which a step has opened.
    fn add_inputs(&mut self, descriptors: Vec<RawFd>) -> Result<(), InputError> {
        for descriptor in descriptors {
            if !self.inputs.contains_key(&descriptor)
                && let Some(reader) = self.inspector.inspect_descriptor(descriptor)
            {
                let mut input = Input::new(reader, true);
                if let Some(saved) = take_record(&mut self.unopened, &input) {
                    input.resume_after_open(saved)?;
                }
                self.inputs.insert(descriptor, input);
            }
        }
        Ok(())
    }

    fn finish_initialization(&mut self) -> Result<(), InputError> {
        let monitor = self.inspector.monitor;
        let opens = monitor.map(Monitor::take_log).unwrap_or_default();
        monitor.inspect(|monitor| monitor.set_logging(false));
        for descriptor in list_descriptors()? {
            let reader = self.inspector.inspect_descriptor(descriptor);
            self.inputs.extend(reader.map(|reader| (descriptor, Input::new(reader, false))));
        }
        if let Some(saved) = self.saved.take() {
            saved.initial_inputs.check_opens(opens)?;
            self.initial_inputs = saved.initial_inputs;
            self.resume_inputs(saved.records)?;
        } else {
            let held_targets = self.inputs.values().map(|input| &*input.reader.target).collect();
            self.initial_inputs = InitialInputs::collect(opens, &held_targets);
        }
        monitor.map(Monitor::take_new_descriptors);
        Ok(())
    }

    /// Descriptors of one file are matched in ascending order, those of the initialization first.
    fn resume_inputs(&mut self, mut records: Vec<InputRecord>) -> Result<(), InputError> {
        records.sort_by_key(|record| record.is_late);
        self.closed = records.extract_if(.., |record| record.is_closed).collect();
        let mut unmatched_inputs = Vec::new();
        for input in self.inputs.values_mut() {
            match take_record(&mut records, input) {
                Some(saved) => input.resume_at_first_call(saved)?,
                None => unmatched_inputs.push(input),
            }
        }
        records.retain(InputRecord::has_position);
        let has_sequential = records.iter().any(InputRecord::is_sequential);
        // The program has opened its first file again instead of the one that followed it.
        for input in unmatched_inputs.into_iter().filter(|_| has_sequential) {
            if let Some(saved) = take_record(&mut self.closed, input) {
                input.resume_at_first_call(saved)?;
            }
        }
        self.unopened = records;
        let Some(monitor) = self.inspector.monitor else {
            return self.refuse_unmonitored_inputs();
        };
        monitor.set_logging(has_sequential);
        Ok(())
    }

    /// Without the monitor, a program that seeks cannot be told from one that does not.
    fn refuse_unmonitored_inputs(&self) -> Result<(), InputError> {
        let unmoved = self.inputs.values().filter(|input| input.is_unmoved());
        let mut records = unmoved.map(|input| &input.record).chain(&self.unopened);
        let Some(record) = records.find(|record| record.is_sequential()) else { return Ok(()) };
        Err(InputError(format!(
            "input {:?} cannot be moved to its saved position, and LD_PRELOAD has no effect on \
             this program, so its seeks cannot be verified; link it dynamically",
            record.name.get_path()
        )))
    }
}

fn take_record(records: &mut Vec<InputRecord>, input: &Input) -> Option<InputRecord> {
    let index = records.iter().position(|saved| saved.name.is_same_file(&input.record.name))?;
    Some(records.remove(index))
}

fn list_descriptors() -> Result<Vec<RawFd>, InputError> {
    let entries = fs::read_dir("/proc/self/fd")
        .map_err(|error| InputError(format!("cannot list the inputs in /proc/self/fd: {error}")))?;
    Ok(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect())
}
