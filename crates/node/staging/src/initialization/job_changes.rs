//! Records how the job changes the files of its initialization. A rank that knows that it resumes reads the
//! first version of an input that the job has removed. If a step has updated the file, it may hold a counter
//! that the program has not registered, so that read stops the job. The flags are in the initial record:
//!
//! ```text
//! KEY.input          the first initialization has read the file after it asked whether it resumes
//! KEY.written        the job has changed the file
//! KEY.repeated       more than once
//! KEY.replaced       by a truncation, a rename or a removal
//! KEY.step-change    after the first seal
//! early-steps        a step may have changed a file before the first seal
//! ```

use respare_publisher::directory::find_metadata;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::record::Change;

use super::input_copies::{MAX_SMALL_FILE_BYTES, read_range};
use super::record::{FLAG_VALUE, InitialRecord, ORIGINAL_SUFFIX, READ_SUFFIX};
use crate::readers::compare_files;
use crate::workspace::Entry;

const INPUT_SUFFIX: &str = ".input";
const WRITTEN_SUFFIX: &str = ".written";
const REPEATED_SUFFIX: &str = ".repeated";
const REPLACED_SUFFIX: &str = ".replaced";
const STEP_CHANGE_SUFFIX: &str = ".step-change";
/// Of the root, once the job has warned of an updated input.
const WARNING_SUFFIX: &str = ".warning";
const EARLY_STEPS_FILE: &str = "early-steps";

impl InitialRecord {
    pub fn set_input_flag(&self, name: &OutputName) -> Result<()> {
        self.create_marker(name, INPUT_SUFFIX, FLAG_VALUE).map(drop)
    }

    pub fn set_early_steps_flag(&self) -> Result<()> {
        self.write_value(EARLY_STEPS_FILE, &true)
    }

    /// Records `change` if the initialization has looked up its name. Returns whether a flag is new.
    pub fn add_change(&self, change: &Change, is_first_seal: bool) -> Result<bool> {
        let Change { name, history, .. } = change;
        if name.is_outside() || self.read_state(name)?.is_none() {
            return Ok(false);
        }
        let is_first_change = self.create_marker(name, WRITTEN_SUFFIX, FLAG_VALUE)?;
        let mut has_new_flag = is_first_change;
        for (suffix, is_set) in [
            (REPEATED_SUFFIX, !is_first_change || history.has_repeated_change()),
            (REPLACED_SUFFIX, history.is_replaced),
            (STEP_CHANGE_SUFFIX, !is_first_seal),
        ] {
            has_new_flag |= is_set && self.create_marker(name, suffix, FLAG_VALUE)?;
        }
        if has_new_flag
            && change.kind.get_content().is_some()
            && self.has_file(name, INPUT_SUFFIX)?
            && self.may_have_step_change(name)?
            && self.create_marker(&OutputName::default(), WARNING_SUFFIX, FLAG_VALUE)?
        {
            tracing::warn!(
                "a step has updated \"{name}\", which the initialization has read after it asked for the saved \
                 state; if a restored rank reads it there too, the first failure will end the job"
            );
        }
        Ok(has_new_flag)
    }

    /// Returns `false` if no part of the job but the initialization has changed `name`.
    pub fn may_have_step_change(&self, name: &OutputName) -> Result<bool> {
        Ok(!self.has_file(name, WRITTEN_SUFFIX)?
            || self.has_file(name, STEP_CHANGE_SUFFIX)?
            || self.read_value(EARLY_STEPS_FILE)?.unwrap_or(false))
    }

    /// Returns whether a rank that resumes must read the first version of `name`, and not `current`.
    pub fn is_input(&self, name: &OutputName, current: Option<&Entry>) -> Result<bool> {
        if self.find_wrapped_state(name)?.is_some() {
            return self.is_wrapped_input(name);
        }
        Ok(self.has_file(name, READ_SUFFIX)?
            && (!self.has_file(name, ORIGINAL_SUFFIX)?
                || self.has_file(name, INPUT_SUFFIX)?
                    && (!self.may_have_step_change(name)?
                        || current.is_none() && self.is_rewritten_once(name, current)?)))
    }

    /// Fails if a rank that resumes would read `current` where the first initialization read other bytes.
    pub fn check_changed_input(&self, name: &OutputName, current: Option<&Entry>) -> Result<()> {
        let path = self.get_path(name, ORIGINAL_SUFFIX);
        let Some(original) = find_metadata(&path)?.filter(|it| it.is_file()) else { return Ok(()) };
        let is_unchanged = |entry: &Entry| {
            entry.metadata.len() == original.len()
                && matches!(compare_files(&path, &entry.path), Ok(true))
        };
        if !self.has_file(name, INPUT_SUFFIX)?
            || self.is_input(name, current)?
            || current.is_some_and(is_unchanged)
        {
            return Ok(());
        }
        Err(OutputError::Unprotected(format!(
            "the repeated initialization reads \"{name}\", which steps have updated since the first one read \
             it; read it before asking for the saved state, and register the values that steps change"
        )))
    }

    /// Returns whether the job has changed the file `name` once, to `current`, and has not merely added
    /// records. Fortran rewrites text in place, and NetCDF changes a binary header to add a record.
    pub fn is_rewritten_once(&self, name: &OutputName, current: Option<&Entry>) -> Result<bool> {
        let path = self.get_path(name, ORIGINAL_SUFFIX);
        let Some(original) = find_metadata(&path)?.filter(|entry| entry.is_file()) else {
            return Ok(false);
        };
        match current {
            _ if self.has_file(name, REPEATED_SUFFIX)? => Ok(false),
            Some(entry) if entry.metadata.is_file() && original.len() <= MAX_SMALL_FILE_BYTES => {
                let content = read_range(&path, 0..original.len())?;
                Ok(content != read_range(&entry.path, 0..original.len())?
                    && (!content.contains(&0) || self.has_file(name, REPLACED_SUFFIX)?))
            }
            _ => self.has_file(name, REPLACED_SUFFIX),
        }
    }
}
