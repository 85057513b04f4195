//! The end of a Slurm job: its time limit and its cancellation.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use respare_agent::admin::{AdminRequest, send_request};
use respare_net::Secret;
use respare_protocol::JobState;
use respare_protocol::state::Member;
use respare_publisher::OutputError;
use respare_publisher::directory::is_absent;
use respare_publisher::liveness::has_live_agents;
use respare_types::JobId;
use respare_types::event::{Outcome, Role};
use respare_types::signal::JobSignal;

use crate::SlurmStep;
use crate::command::{query_job, run_slurm_command};
use crate::shared_file::{find_value, get_slurm_directory, propose_value};
use crate::site_config::SiteConfig;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The default margin is a tenth of the time limit, and at most this.
const MAX_DEFAULT_MARGIN: Duration = Duration::from_secs(30 * 60);
/// An operator can shorten the time limit. 1,024 agents send two queries a second.
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(10 * 60);
pub const QUERY_RETRY_DELAY: Duration = Duration::from_secs(30);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Asks the program to stop shortly before this agent's Slurm job reaches its time limit.
pub struct TimeLimitWatcher {
    pub slurm_job_id: u32,
    pub margin: Option<Duration>,
    /// The signal that the ranks get, besides the stop flag.
    pub signal: Option<i32>,
    /// Whether the node has joined as a spare. It then leaves the job instead, if that can replace it, and so
    /// does a node whose launch has not taken the job over yet.
    pub is_spare_job: bool,
    pub secret: Secret,
    pub address: SocketAddr,
    pub print_diagnostic: fn(&str),
}

impl TimeLimitWatcher {
    /// Runs until the job has accepted the request, or for as long as a spare could still replace this node.
    pub fn watch_time_limit(self) -> anyhow::Result<()> {
        wait_for_margin(|| query_remaining_time(self.slurm_job_id), self.margin);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut request = AdminRequest::Status;
        loop {
            let response = runtime.block_on(send_request(&self.secret, self.address, request));
            let state = response.ok().and_then(|response| response.state);
            let launch_index = state.as_ref().map_or(0, |state| state.retired_launches.len());
            let stop_request = create_stop_request(self.signal, launch_index, self.is_spare_job);
            // A program that the main job has asked to stop must not be interrupted by a second signal.
            let main_request = create_stop_request(self.signal, launch_index, false);
            let members = state.iter().flat_map(|state| state.members.values());
            let member = members.into_iter().find(|member| member.peer.address == self.address);
            let is_logged = state.as_ref().is_some_and(|state| {
                stop_request.is_logged(state) || main_request.is_logged(state)
            });
            let may_drain = |member: &Member| {
                self.is_spare_job || state.iter().any(|it| it.is_incoming(member.peer.incarnation))
            };
            let next_request = match member {
                // The program may continue after a request to stop.
                Some(member)
                    if may_drain(member)
                        && (member.role == Role::Spare || state.iter().any(has_replacement)) =>
                {
                    AdminRequest::Drain(member.node)
                }
                Some(member) if is_logged && may_drain(member) => AdminRequest::Status,
                _ if is_logged => return Ok(()),
                Some(_) => stop_request,
                None => AdminRequest::Status,
            };
            if next_request == request {
                std::thread::sleep(REQUEST_INTERVAL);
            } else if next_request == stop_request {
                (self.print_diagnostic)(&format!(
                    "Slurm job {} is near its time limit; asking the program to stop",
                    self.slurm_job_id
                ));
            }
            request = next_request;
        }
    }
}

fn has_replacement(state: &JobState) -> bool {
    state.config.layout.parity_count > 0 && state.get_available_spares().next().is_some()
}

/// Returns the request that is made at the margin. The ranks get `signal` once for each launch's Slurm
/// job, and once for all of its jobs of spares, whose limits can come much earlier.
pub fn create_stop_request(
    signal: Option<i32>,
    launch_index: usize,
    is_spare_job: bool,
) -> AdminRequest {
    // The time of a request only tells it from other requests. Those of the coordinator have time 0.
    let received_at = Duration::from_secs(1 + 2 * launch_index as u64 + u64::from(is_spare_job));
    let signal =
        signal.map(|number| JobSignal { received_at, ..JobSignal::create_shared(number, true) });
    signal.map_or(AdminRequest::Stop, AdminRequest::Signal)
}

pub(crate) fn compute_default_margin(time_limit: Duration) -> Duration {
    (time_limit / 10).min(MAX_DEFAULT_MARGIN)
}

/// Returns `margin` before the time limit. `query_times` is like [`query_remaining_time`].
/// Queries the end time again after each wait, because a suspension moves it.
pub fn wait_for_margin(
    query_times: impl Fn() -> anyhow::Result<Option<(Duration, Duration)>>,
    mut margin: Option<Duration>,
) {
    loop {
        let delay = match query_times() {
            Ok(Some((remaining, limit))) => {
                let margin = margin.get_or_insert(compute_default_margin(limit));
                remaining.saturating_sub(*margin)
            }
            Ok(None) => MAX_QUERY_INTERVAL,
            Err(error) => {
                tracing::warn!("cannot read the batch job's time limit: {error:#}");
                QUERY_RETRY_DELAY
            }
        };
        if delay.is_zero() {
            return;
        }
        std::thread::sleep(delay.min(MAX_QUERY_INTERVAL));
    }
}

/// Returns the remaining time and the time limit, or `None` for a job without a limit.
pub fn query_remaining_time(slurm_job_id: u32) -> anyhow::Result<Option<(Duration, Duration)>> {
    let fields = query_job(slurm_job_id, "%T %S %e")?.context("squeue does not list the job")?;
    // The end time of a suspended job is stale.
    let times = fields.strip_prefix("RUNNING ").with_context(|| format!("the job is {fields}"))?;
    Ok(parse_remaining_time(times, UNIX_EPOCH.elapsed()?))
}

/// `times` are a job's start and end in Unix seconds.
fn parse_remaining_time(times: &str, now: Duration) -> Option<(Duration, Duration)> {
    let (start, end) = times.split_once(' ')?;
    let [start, end] = [start.parse().ok()?, end.parse().ok()?].map(Duration::from_secs);
    Some((end.saturating_sub(now), end.saturating_sub(start)))
}

fn get_owner_path(output_directory: &Path, job: JobId, launch_index: usize) -> PathBuf {
    let suffix = if launch_index == 0 { String::new() } else { format!("-{launch_index}") };
    get_slurm_directory(output_directory).join(format!("owner-{job}{suffix}"))
}

/// Returns the file that exists if the step `step_id` of the Slurm job `owner` runs agents of `job`.
pub(crate) fn get_step_path(
    output_directory: &Path,
    job: JobId,
    owner: u32,
    step_id: u32,
) -> PathBuf {
    get_slurm_directory(output_directory).join(format!("steps-{job}/{owner}.{step_id}"))
}

/// Records that `step` belongs to the launch that has `job` after `launch_index` earlier ones.
pub fn record_owner(
    output_directory: &Path,
    job: JobId,
    launch_index: usize,
    step: &SlurmStep,
) -> anyhow::Result<()> {
    propose_value(&get_step_path(output_directory, job, step.job_id, step.step_id), "")?;
    let content = format!("{} {}\n", step.job_id, step.restart_count);
    propose_value(&get_owner_path(output_directory, job, launch_index), &content).map(drop)
}

/// Returns the id and the restart count of the Slurm job that has started `job`, or last taken it over.
pub fn read_owner(output_directory: &Path, job: JobId) -> Option<(u32, u32)> {
    let read_record = |index| read_launch_owner(output_directory, job, index).ok().flatten();
    (1..).map_while(read_record).last().or_else(|| read_record(0))
}

/// Like [`read_owner`], for the launch `launch_index`.
pub fn read_launch_owner(
    output_directory: &Path,
    job: JobId,
    launch_index: usize,
) -> anyhow::Result<Option<(u32, u32)>> {
    let content = find_value(&get_owner_path(output_directory, job, launch_index))?;
    Ok(content.and_then(|content| {
        let (job_id, restart_count) = content.trim().split_once(' ')?;
        job_id.parse().ok().zip(restart_count.parse().ok())
    }))
}

/// Returns whether Slurm is ending the job `slurm_job_id` before its time limit, as after `scancel` or a requeue.
pub fn is_job_cancelled(slurm_job_id: u32) -> anyhow::Result<bool> {
    let fields = query_job(slurm_job_id, "%T %r")?.unwrap_or_default();
    Ok(fields.strip_prefix("COMPLETING ").is_some_and(|reason| reason.trim() != "TimeLimit"))
}

/// Waits for the agents of the jobs in `directories` that Slurm is ending. It lists such a job as `COMPLETING`, and
/// starts its successor, from SIGTERM on, while the job can still write and publish for `KillWait`.
pub fn wait_for_ending_jobs(directories: &[PathBuf]) -> anyhow::Result<()> {
    let Some(own_id) = crate::read_job_id() else { return Ok(()) };
    let mut jobs = Vec::from_iter(directories.iter().filter_map(|directory| {
        let Err(OutputError::UnfinishedJob { job_id, .. }) =
            respare_publisher::check_output_directory(directory, true)
        else {
            return None;
        };
        let (owner, _) = read_owner(directory, job_id).filter(|&(owner, _)| owner != own_id)?;
        Some((directory, job_id, owner))
    }));
    if jobs.is_empty() {
        return Ok(());
    }
    let arguments = ["--noheader", "--states=COMPLETING", "--format=%A"];
    let config = run_slurm_command("squeue", &arguments).and_then(|ending_ids| {
        jobs.retain(|(.., owner)| ending_ids.lines().any(|line| line.trim() == owner.to_string()));
        if jobs.is_empty() {
            Ok(SiteConfig::parse_text(""))
        } else {
            SiteConfig::query_controller()
        }
    });
    // Without a reply from Slurm, as in a container, each remaining job may be ending.
    let config = config.unwrap_or_else(|error| {
        tracing::warn!("{error:#}; waiting up to the default KillWait for other jobs' live agents");
        SiteConfig::parse_text("")
    });
    let deadline = Instant::now() + config.get_kill_delay();
    for (directory, job_id, owner) in jobs {
        tracing::info!(
            "waiting for the agents of job {job_id}, whose Slurm job {owner} may be ending"
        );
        // A job that succeeds can remove its directory.
        while Instant::now() < deadline
            && has_live_agents(directory, job_id, EXIT_POLL_INTERVAL)
                .or_else(|error| if is_absent(directory) { Ok(false) } else { Err(error) })?
            && !respare_publisher::has_job_ended(directory, job_id)
        {
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Marks the job that holds the output directory as failed, if Slurm has ended it. The mark fences
/// every publisher of that job, including nodes that joined from elsewhere.
pub fn release_abandoned_output(output_directory: &Path, step: &SlurmStep) -> anyhow::Result<()> {
    wait_for_ending_jobs(&[output_directory.into()])?;
    let Err(OutputError::UnfinishedJob { job_id, .. }) =
        respare_publisher::check_output_directory(output_directory, true)
    else {
        return Ok(());
    };
    let Some((owner, restart_count)) = read_owner(output_directory, job_id) else { return Ok(()) };
    let has_ended = match owner == step.job_id {
        true => restart_count != step.restart_count,
        // An epilog, or a node that does not answer, can keep an ended job in the queue for long.
        false => query_job(owner, "%T")?
            .is_none_or(|state| ["COMPLETING", "STAGE_OUT"].contains(&state.as_str())),
    };
    if has_ended {
        let outcome = Outcome::Failed(format!("Slurm job {owner} ended before the program did"));
        respare_publisher::mark_job_finished(output_directory, job_id, &outcome)?;
    }
    Ok(())
}

/// Fails if Slurm has suspended the job that holds the output directory. That job sends no heartbeat, and
/// looks killed if its locks are local to hosts that this one cannot reach.
pub fn check_owner_not_suspended(output_directory: &Path) -> anyhow::Result<()> {
    let Err(OutputError::UnfinishedJob { job_id, .. }) =
        respare_publisher::check_output_directory(output_directory, true)
    else {
        return Ok(());
    };
    let owner = read_owner(output_directory, job_id).map(|(owner, _)| owner);
    let Some(owner) = owner.filter(|&owner| Some(owner) != crate::read_job_id()) else {
        return Ok(());
    };
    let state = query_job(owner, "%T").with_context(|| {
        format!("cannot tell whether Slurm job {owner}, which has run job {job_id}, is suspended")
    })?;
    anyhow::ensure!(
        !matches!(state.as_deref(), Some("SUSPENDED" | "STOPPED")),
        "job {job_id} in {} belongs to Slurm job {owner}, which is only suspended; wait for its end, \
         or cancel it",
        output_directory.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_limit_includes_the_time_before_the_command() {
        let expected = [100, 3600].map(Duration::from_secs).into();
        assert_eq!(parse_remaining_time("1000 4600", Duration::from_secs(4500)), Some(expected));
        assert_eq!(parse_remaining_time("1000 NONE", Duration::from_secs(4500)), None);
    }

    #[test]
    fn no_earlier_stop_signal_replaces_that_of_a_time_limit() {
        // This is the signal for a shortage of nodes or memory.
        let mut log = vec![JobSignal::create_shared(10, true)];
        for (launch_index, is_spare_job) in [(0, true), (0, false), (1, true), (1, false)] {
            let request = create_stop_request(Some(10), launch_index, is_spare_job);
            let AdminRequest::Signal(signal) = request else { panic!("{request:?}") };
            assert!(!signal.is_logged_in(&log), "{signal:?}");
            log.push(signal);
            assert!(signal.is_logged_in(&log));
        }
    }
}
