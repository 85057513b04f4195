//! Finishes the output directory of an ended job, also if its leader dies or pauses meanwhile.

use std::time::{Duration, Instant};

use respare_publisher::completion::{
    claim_final_report, complete_orphaned_publication, discard_orphaned_epochs,
};
use respare_publisher::directory::OutputDirectory;
use respare_publisher::publisher::continue_publication;
use respare_publisher::{commit_plans, has_staged_output, mark_job_finished};
use respare_types::JobId;
use respare_types::event::{EventRecord, Outcome};

use crate::AgentExit;
use crate::completion::FinalPublication;
use crate::config::AgentConfig;
use crate::incarnation::History;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Commits the plans that lost workers have only prepared. Call it before a publication is completed.
pub(crate) fn commit_saved_plans(config: &AgentConfig, history: &History) {
    if let Some((job, epoch)) = history.job.zip(history.saved_epoch) {
        commit_plans(&OutputDirectory::new(&config.output_directory, job), epoch)
            .unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}

/// Publishes the files of the last saved epoch if this is the job's last agent.
pub(crate) fn publish_without_quorum(config: &AgentConfig, history: &History) {
    commit_saved_plans(config, history);
    // Of agents that stop at the same time, at least one then finds no other.
    history.claimant.release_locks();
    if let Some(job) = history.job {
        let directory = OutputDirectory::new(&config.output_directory, job);
        let saved_epoch = history.saved_epoch.unwrap_or_default();
        // A job that reports its end publishes only what it has saved.
        discard_orphaned_epochs(&directory, saved_epoch, history.started_epoch)
            .unwrap_or_else(|error| tracing::debug!("{error}"));
        complete_orphaned_publication(&directory).unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}

/// Returns the error, if any. A job with complete output waits for an outage, as its publication has.
pub(crate) fn finish_output(config: &AgentConfig, job: JobId, outcome: &Outcome) -> Option<String> {
    let start = Instant::now();
    let mut error = mark_job_finished(&config.output_directory, job, outcome).err()?;
    if error.is_outage() && outcome.has_complete_output() {
        tracing::warn!(
            "{error}; the output is complete, and the job's end waits for the file system"
        );
    }
    while error.is_outage()
        && outcome.has_complete_output()
        && start.elapsed() < config.job.unrecoverable_timeout
    {
        std::thread::sleep(config.job.failure_timeout / 2);
        error = mark_job_finished(&config.output_directory, job, outcome).err()?;
    }
    tracing::warn!("{error}");
    Some(error.to_string())
}

/// Returns `outcome`, or a failure if the output is complete and its last step keeps failing.
pub(crate) fn confirm_outcome(outcome: Outcome, finishing_error: Option<String>) -> Outcome {
    match finishing_error {
        Some(error) if outcome.has_complete_output() => Outcome::Failed(error),
        _ => outcome,
    }
}

/// Lets the publication of a saved epoch finish, although a signal may have ended all agents.
pub(crate) fn complete_interrupted_publication(config: &AgentConfig, history: &History) {
    if let Some(job) = history.job.filter(|_| history.is_publisher) {
        commit_saved_plans(config, history);
        continue_publication(&OutputDirectory::new(&config.output_directory, job))
            .unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}

/// Waits for the leader to finish the output, and otherwise does it. Call it with all connections
/// closed, because the leader waits up to `failure_timeout` for that.
pub(crate) fn finish_output_after_leader(
    config: &AgentConfig,
    job: JobId,
    outcome: &Outcome,
) -> Option<String> {
    let deadline = Instant::now() + config.job.failure_timeout * 2;
    while has_staged_output(&config.output_directory, job) {
        if Instant::now() >= deadline {
            return finish_output(config, job, outcome);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    None
}

/// Finishes the output if it becomes complete. Otherwise this agent gives up with `own_view`.
pub(crate) fn finish_without_quorum(
    config: &AgentConfig,
    publication: FinalPublication,
    own_view: Outcome,
) -> AgentExit {
    if !publication.wait_until_complete(config) {
        return AgentExit::GaveUp(own_view);
    }
    if claim_final_report(&OutputDirectory::new(&config.output_directory, publication.job)) {
        config.reporter.report_event(EventRecord::create_now(publication.outcome.to_event(), None));
    }
    // A quorum may exist out of this node's reach, and the other agents still read the markers.
    let error = finish_output_after_leader(config, publication.job, &publication.outcome);
    AgentExit::JobEnded(confirm_outcome(publication.outcome, error))
}

/// On a voter, sends `outcome` to the agents that have missed the job's end.
pub(crate) fn announce_outcome(config: &AgentConfig, history: &History, outcome: &Outcome) {
    if let Some(job) = history.job.filter(|_| history.known_addresses.contains(&config.address)) {
        history.outcome_notices.send_outcome(&config.secret, job, outcome);
    }
}

/// Finishes this host's own output directory, if a voter has announced the job's outcome.
pub(crate) fn finish_after_announcement(
    config: &AgentConfig,
    history: &History,
) -> Option<AgentExit> {
    let job = history.job?;
    let outcome = history.outcome_notices.receive_outcome(&config.secret, job)?;
    commit_saved_plans(config, history);
    let error = finish_output(config, job, &outcome);
    Some(AgentExit::JobEnded(confirm_outcome(outcome, error)))
}
