//! Collects what the first initialization of one worker's ranks looks up, until their first cut.

use std::collections::{BTreeMap, BTreeSet};

use respare_publisher::error::Result;
use respare_publisher::name::OutputName;

use super::aliases::{ChosenNames, get_file_name};
use super::record::{InitialRecord, InitialState};
use crate::workspace::{Entry, Workspace};

/// The most small files that one worker copies in case the user edits them.
const MAX_COPY_COUNT: usize = 256;

#[derive(Default)]
pub struct Recording {
    states: BTreeMap<OutputName, InitialState>,
    listings: BTreeMap<OutputName, BTreeSet<OutputName>>,
    read_names: BTreeSet<OutputName>,
    /// The sources of renames and links. All that is below them can be read by another name.
    moved_names: BTreeSet<OutputName>,
    pub chosen_names: ChosenNames,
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

    fn is_read(&self, name: &OutputName) -> bool {
        let mut ancestors = std::iter::successors(Some(name.clone()), OutputName::get_parent);
        self.read_names.contains(name) || ancestors.any(|name| self.moved_names.contains(&name))
    }

    pub fn save(&self, workspace: &Workspace, record: &InitialRecord) -> Result<()> {
        if self.states.is_empty() && self.listings.is_empty() && self.chosen_names.is_empty() {
            return Ok(());
        }
        record.create_directory()?;
        let mut copy_count = 0;
        for (name, &state) in &self.states {
            match state {
                // Another program has delivered it since, and other ranks may have waited for it.
                InitialState::Absent if workspace.find_lower(name)?.is_some() => continue,
                InitialState::Present { revision: Some(_), .. } if self.is_read(name) => {
                    if record.set_read_flag(name)?
                        && copy_count < MAX_COPY_COUNT
                        && let Some(entry) = workspace.find_lower(name)?
                        && state.matches(Some(&entry))
                    {
                        copy_count += usize::from(record.copy_small_file(name, &entry)?);
                    }
                }
                _ => {}
            }
            record.write_state(name, state)?;
        }
        for (name, children) in &self.listings {
            record.write_listing(name, children)?;
        }
        if !self.chosen_names.is_empty() {
            record.write_value(&get_file_name(workspace.worker_index), &self.chosen_names)?;
        }
        record.sync()
    }
}
