//! Records the staged names that a restart writer changes, so that its rank can undo the update of a pointer.

use std::collections::BTreeMap;

use respare_output_client::protocol::{PathCall, Reply};
use respare_output_client::regions::{PointerState, WriterChange};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;
use respare_publisher::record::encode;
use respare_types::Rank;

use crate::location::LocatedCall;
use crate::path_calls::is_change;
use crate::workspace::Workspace;

/// The state of each name before the rank's first change. `None` if that is no pointer.
#[derive(Default)]
pub struct WriterChanges(BTreeMap<Rank, BTreeMap<OutputName, Option<PointerState>>>);

impl WriterChanges {
    /// Runs before the restart writer of `rank` makes `call`.
    pub fn record_call(
        &mut self,
        rank: Rank,
        call: &PathCall,
        located: &LocatedCall,
    ) -> Result<()> {
        let Some(name) = located.target.location.get_name().filter(|_| is_change(call)) else {
            return Ok(());
        };
        let states = self.0.entry(rank).or_default();
        if !states.contains_key(name) {
            let state = match (call, &located.target.entry) {
                (PathCall::Open { flags, .. }, _) if *flags as i32 & libc::O_APPEND != 0 => None,
                (_, Some(entry)) => PointerState::read(&entry.path).context("read", &entry.path)?,
                (_, None) => Some(PointerState::Absent),
            };
            states.insert(name.clone(), state);
        }
        Ok(())
    }

    /// Answers `Operation::TakeWriterChange`.
    pub fn take_change(&mut self, rank: Rank, workspace: &Workspace) -> Reply {
        let states = self.0.entry(rank).or_default();
        let change = std::iter::from_fn(|| states.pop_first()).find_map(|(name, state)| {
            let path = workspace.get_launch_directory().join(name.as_path()).into();
            Some(WriterChange { path, previous_state: state? })
        });
        change.map_or(Reply::Done, |change| Reply::Path(encode(&change)))
    }
}
