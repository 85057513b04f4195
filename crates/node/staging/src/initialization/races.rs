//! Lets a rank that has lost the race to create a name in the first initialization lose it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_output_client::protocol::PathCall;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::Rank;

use super::View;
use super::divergence::report_divergence;
use super::record::InitialRecord;
use crate::location::LocatedCall;
use crate::other_jobs::is_exclusive_creation;
use crate::workspace::Workspace;

/// The winner may start later than the loser by this much.
const WINNER_TIMEOUT: Duration = Duration::from_secs(120);

pub type LostRaces = BTreeSet<(Rank, OutputName)>;

/// Whether every exclusive creation of a name by a rank has found an entry.
#[derive(Default)]
pub struct RaceResults(BTreeMap<(Rank, OutputName), bool>);

fn get_file_name(worker_index: u32) -> String {
    format!("lost-races-{worker_index}")
}

impl RaceResults {
    pub fn save_losses(&self, record: &InitialRecord, worker_index: u32) -> Result<()> {
        let losses = self.0.iter().filter(|&(_, &is_lost)| is_lost);
        match LostRaces::from_iter(losses.map(|(key, _)| key.clone())) {
            races if races.is_empty() => Ok(()),
            races => record.write_value(&get_file_name(worker_index), &races),
        }
    }
}

impl Workspace {
    /// Records the result of an exclusive creation. When that is repeated, this fails with
    /// [`OutputError::Locked`] until the winner has made its call. `call` has waited for `wait_time`.
    pub fn order_racing_call(
        &mut self,
        call: &PathCall,
        LocatedCall { target, .. }: &LocatedCall,
        wait_time: Duration,
    ) -> Result<()> {
        let is_repeated = is_exclusive_creation(call) && !self.initialization.has_queried_resume;
        let Some(name) = target.location.get_name().filter(|_| is_repeated) else { return Ok(()) };
        match (self.initialization.view, &self.initialization.record) {
            (View::Recording(rank), _) => {
                let is_lost = target.entry.is_some();
                let mut recording = self.initialization.lock_recording();
                *recording.race_results.0.entry((rank, name.clone())).or_insert(true) &= is_lost;
            }
            (View::Repeating(rank), Some(record)) if target.entry.is_none() => {
                if self.initialization.lost_races.is_none() {
                    let races = record.read_value(&get_file_name(self.worker_index))?;
                    self.initialization.lost_races = Some(races.unwrap_or_default());
                }
                let has_lost = |races: &LostRaces| races.contains(&(rank, name.clone()));
                // The whiteout of a new name shows that the winner has already created and removed it.
                if self.initialization.lost_races.as_ref().is_some_and(has_lost)
                    && (self.read_whiteout(name)?.is_none() || self.find_lower(name)?.is_some())
                {
                    if wait_time < WINNER_TIMEOUT {
                        return Err(OutputError::Locked);
                    }
                    return Err(report_divergence(format!(
                        "of rank {rank} has waited {WINNER_TIMEOUT:?} for another rank to create \"{name}\" again"
                    )));
                }
            }
            _ => {}
        }
        Ok(())
    }
}
