//! Divides event logs among the jobs of a campaign.

use std::collections::{BTreeMap, HashSet};

use anyhow::ensure;
use respare_types::event::{Event, EventRecord};
use respare_types::{Generation, Rank};

use super::timeline::Timeline;

/// The records of each job, by its identifier. The logs of version 0.1 have none.
#[derive(Default)]
pub struct Campaign(BTreeMap<Option<String>, Vec<EventRecord>>);

impl Campaign {
    /// Adds the records of one file, which can hold several jobs in sequence.
    pub fn add_log(&mut self, log: Vec<EventRecord>) {
        let (mut current_job, mut records) = (None, Vec::<EventRecord>::new());
        for record in log {
            if let Event::JobIdentified { job, .. } = &record.event
                && let Some(previous_job) = current_job.replace(job.clone())
                && previous_job != *job
            {
                // The first events of a job precede its identifier.
                let end = records.iter().rposition(|record| !is_startup_event(&record.event));
                let previous_records = records.drain(..end.map_or(0, |index| index + 1));
                self.0.entry(Some(previous_job)).or_default().extend(previous_records);
            }
            records.push(record);
        }
        self.0.entry(current_job).or_default().extend(records);
    }

    /// Returns the jobs in the order of their starts.
    pub fn into_timelines(mut self) -> anyhow::Result<Vec<Timeline>> {
        self.0.retain(|_, records| !records.is_empty());
        // An agent that ends before it joins writes no identifier.
        if self.0.len() == 2
            && self.0.get(&None).is_some_and(|records| count_starts(records) == 0)
            && let Some((_, records)) = self.0.pop_first()
        {
            self.0.values_mut().next().expect("one job remains").extend(records);
        }
        let mut timelines =
            self.0.into_values().map(create_timeline).collect::<Result<Vec<_>, _>>()?;
        timelines.sort_by(|first, second| {
            first.start_unix_seconds.total_cmp(&second.start_unix_seconds)
        });
        Ok(timelines)
    }
}

fn is_startup_event(event: &Event) -> bool {
    use Event::*;
    matches!(
        event,
        NodeStarted { .. }
            | HostIdentified { .. }
            | CoordinatorElected { .. }
            | RoleAssigned { .. }
    )
}

fn count_starts(records: &[EventRecord]) -> usize {
    let first_processes = records.iter().filter_map(|record| match record.event {
        Event::RankStarted { rank: Rank(0), generation: Generation(0), pid, .. } => Some(pid),
        _ => None,
    });
    HashSet::<_>::from_iter(first_processes).len()
}

fn create_timeline(mut records: Vec<EventRecord>) -> anyhow::Result<Timeline> {
    // Sequence numbers repeat from job to job, so only identifiers separate their events.
    let start_count = count_starts(&records);
    ensure!(
        start_count <= 1,
        "the events belong to {start_count} jobs that the logs do not separate; give each job its own --events file"
    );
    records.sort_by(|first, second| first.time.total_cmp(&second.time));
    // A new leader can repeat the last events of its predecessor.
    let mut seen = HashSet::new();
    records.retain(|record| {
        record
            .sequence
            .is_none_or(|sequence| seen.insert((sequence, std::mem::discriminant(&record.event))))
    });
    Ok(Timeline::from_records(&records))
}
