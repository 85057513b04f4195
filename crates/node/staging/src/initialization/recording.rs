//! Collects what the first initialization of one worker's ranks looks up, until their first cut.

use std::collections::{BTreeMap, BTreeSet};

use respare_publisher::error::Result;
use respare_publisher::name::OutputName;

use super::input_copies::CopyTotals;
use super::races::RaceResults;
use super::record::{InitialRecord, InitialState};
use crate::workspace::{Entry, Workspace};

#[derive(Default)]
pub struct Recording {
    states: BTreeMap<OutputName, InitialState>,
    listings: BTreeMap<OutputName, BTreeSet<OutputName>>,
    read_names: BTreeSet<OutputName>,
    /// The sources of renames and links. All that is below them can be read by another name.
    moved_names: BTreeSet<OutputName>,
    /// The files that ranks have opened after they asked whether they resume, each with whether an open
    /// was read-only.
    inputs: BTreeMap<OutputName, bool>,
    /// The new names that contain the process id of their creator.
    pub process_names: BTreeSet<OutputName>,
    /// Whether a step may have changed a file.
    pub has_early_steps: bool,
    pub race_results: RaceResults,
}

impl Recording {
    /// The last state counts, since a script can wait for a file that another program delivers.
    pub fn add_lookup(&mut self, name: &OutputName, entry: Option<&Entry>) {
        self.states.insert(name.clone(), InitialState::from_entry(entry));
    }

    pub fn add_listing(&mut self, name: &OutputName, children: &BTreeSet<OutputName>) {
        self.listings.entry(name.clone()).or_default().extend(children.iter().cloned());
    }

    pub fn add_read(&mut self, name: &OutputName, is_moved: bool) {
        let names = if is_moved { &mut self.moved_names } else { &mut self.read_names };
        names.insert(name.clone());
    }

    pub fn add_input(&mut self, name: &OutputName, is_read_only: bool) {
        *self.inputs.entry(name.clone()).or_default() |= is_read_only;
    }

    fn is_read(&self, name: &OutputName) -> bool {
        let mut ancestors = std::iter::successors(Some(name.clone()), OutputName::get_parent);
        self.read_names.contains(name) || ancestors.any(|name| self.moved_names.contains(&name))
    }

    /// Returns the inputs that have got no copy.
    pub fn save(
        &self,
        workspace: &Workspace,
        record: &InitialRecord,
    ) -> Result<Vec<(OutputName, Entry)>> {
        if self.states.is_empty() && self.listings.is_empty() && !self.has_early_steps {
            return Ok(Vec::new());
        }
        record.create_directory()?;
        workspace.warn_of_process_names(record, &self.process_names)?;
        let mut copy_totals = CopyTotals::default();
        for (name, &state) in &self.states {
            match state {
                // Another program has delivered it since, and other ranks may have waited for it.
                InitialState::Absent if workspace.find_lower(name)?.is_some() => continue,
                InitialState::Present { revision: Some(_), .. } if self.is_read(name) => {
                    if record.set_read_flag(name)?
                        && let Some(entry) = workspace.find_lower(name)?
                        && entry.metadata.is_file()
                        && state.matches(Some(&entry))
                    {
                        record.keep_input(name, &entry, &mut copy_totals)?;
                    }
                }
                _ => {}
            }
            record.write_state(name, state)?;
        }
        for (name, &is_read_only) in &self.inputs {
            // Fortran opens an input for reading and writing, like an old output that it overwrites.
            let entry = workspace.find_entry(name)?;
            if is_read_only || self.states.get(name).is_some_and(|it| it.matches(entry.as_ref())) {
                record.set_input_flag(name)?;
            }
        }
        if self.has_early_steps {
            record.set_early_steps_flag()?;
        }
        for (name, children) in &self.listings {
            record.write_listing(name, children)?;
        }
        self.race_results.save_losses(record, workspace.worker_index)?;
        record.sync().map(|()| copy_totals.uncopied_inputs)
    }
}
