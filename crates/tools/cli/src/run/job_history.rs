//! The events that `respare run` holds until the job's end, for its last line and for a job without `--events`.
//!
//! A log that is written as the job runs would make this command wait during an outage of the file system.

use std::path::Path;

use respare_publisher::directory::HIDDEN_DIRECTORY;
use respare_types::JobId;
use respare_types::event::{Event, EventRecord};

use crate::console::print_diagnostic;
use crate::report::timeline::{Activity, Timeline};

/// Beyond this many records, only the last of consecutive epochs is held, and no start of a rank.
const MAX_RECORD_COUNT: usize = 100_000;

#[derive(Default)]
pub struct JobHistory {
    records: Vec<EventRecord>,
}

impl JobHistory {
    pub fn add_record(&mut self, record: &EventRecord) {
        if self.records.len() >= MAX_RECORD_COUNT {
            match record.event {
                Event::RankStarted { .. } | Event::EpochStarted { .. } => return,
                Event::EpochSaved { .. } => {
                    _ = self.records.pop_if(|last| matches!(last.event, Event::EpochSaved { .. }))
                }
                _ => {}
            }
        }
        self.records.push(record.clone());
    }

    /// Returns `None` unless a node, a rank or a shard was lost.
    pub fn describe_failures(&mut self) -> Option<String> {
        self.records.sort_by(|first, second| first.time.total_cmp(&second.time));
        let timeline = (!self.records.is_empty()).then(|| Timeline::from_records(&self.records))?;
        let lost_seconds =
            [Activity::LostWork, Activity::Recovery].map(|it| timeline.sum_activity(it));
        let failures = match timeline.failures.len() {
            0 => return None,
            1 => "1 failure".to_owned(),
            count => format!("{count} failures"),
        };
        Some(format!(
            "{failures} cost {:.1} s of {:.1} s",
            lost_seconds.iter().sum::<f64>(),
            timeline.duration
        ))
    }

    /// Writes the private event log of `job` below `directory`. With `is_announced`, it prints the path.
    pub fn store_log(&self, directory: &Path, job: JobId, is_announced: bool) {
        let path = directory.join(HIDDEN_DIRECTORY).join(format!("events-{job}.jsonl"));
        let format_line =
            |record| serde_json::to_string(record).expect("an event is serializable") + "\n";
        let text = String::from_iter(self.records.iter().map(format_line));
        // The job's result does not depend on it, and a full disk has its own message.
        match crate::secret::write_private_file(&path, text.as_bytes()) {
            Ok(()) if is_announced => {
                print_diagnostic(&format!("the event log is {}", path.display()))
            }
            Ok(()) => {}
            Err(error) => tracing::debug!("{error:#}"),
        }
    }
}
