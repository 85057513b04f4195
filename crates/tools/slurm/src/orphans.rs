//! Cancels a Slurm job that has lost its batch host. Slurm would keep its nodes until the time limit,
//! waiting for the script to exit.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_publisher::has_job_ended;
use respare_publisher::liveness::has_live_agents;
use respare_types::JobId;

use crate::SlurmStep;
use crate::allocation::start_probe;
use crate::command::{describe_batch_job, expand_node_list, find_field, run_slurm_command};
use crate::components::{AllocatedNode, find_own_node};
use crate::lifetime::{get_step_path, read_owner};
use crate::shared_file::{get_slurm_directory, propose_value, read_value};

const QUERY_INTERVAL: Duration = Duration::from_secs(3);
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The states of a job between a requeue and its next start.
const WAITING_STATES: [&str; 5] =
    ["COMPLETING", "PENDING", "REQUEUED", "REQUEUE_HOLD", "SPECIAL_EXIT"];

/// What an allocation that may still have to be released waits for.
pub enum Obstacle {
    /// Slurm has not removed this batch host, or the job still runs.
    BatchHost(String),
    /// A later command of the script still runs its program.
    OtherJob,
}

/// Returns the file that names the process which starts the `--on-finish` of `job`.
pub fn get_finish_claim_path(output_directory: &Path, job: JobId) -> PathBuf {
    output_directory.join(format!(".respare/on-finish-{job}"))
}

/// Returns the file that exists once an agent has run that command.
pub fn get_finish_end_path(output_directory: &Path, job: JobId) -> PathBuf {
    get_finish_claim_path(output_directory, job).with_extension("ended")
}

pub fn is_finish_command_running(output_directory: &Path, job: JobId) -> bool {
    read_value(&get_finish_claim_path(output_directory, job)).is_ok()
        && read_value(&get_finish_end_path(output_directory, job)).is_err()
}

/// Returns whether this agent of `step` is the one that calls [`watch_batch_host`]. One is elected
/// among those that give up, and one after the end of `job`.
pub fn elect_watcher(output_directory: &Path, job: JobId, step: &SlurmStep) -> bool {
    let state = if has_job_ended(output_directory, job) { "ended" } else { "unfinished" };
    let path = get_slurm_directory(output_directory)
        .join(format!("watcher-{job}-{}-{state}", step.job_id));
    read_owner(output_directory, job).is_some()
        && propose_value(&path, &step.node_name).is_ok_and(|name| name == step.node_name)
}

/// Waits until the batch host starts a task, or Slurm has removed it and the allocation is released.
/// Slurm notices a crash only after `SlurmdTimeout`. If it refuses a step on this node too, a failed
/// probe does not indicate a crash, and the wait ends.
pub fn watch_batch_host(
    output_directory: &Path,
    job: JobId,
    print_diagnostic: fn(&str),
    finish_job: impl Fn(),
) -> anyhow::Result<()> {
    let owner = crate::read_job_id().context("SLURM_JOB_ID is not set")?;
    let mut running_probe: Option<Child> = None;
    while let Some(obstacle) =
        release_allocation(output_directory, job, owner, print_diagnostic, &finish_job)?
    {
        let Obstacle::BatchHost(batch_host) = obstacle else {
            std::thread::sleep(QUERY_INTERVAL);
            continue;
        };
        let mut probe = running_probe.map_or_else(
            || start_probe(AllocatedNode { name: batch_host, component_index: 0 }),
            Ok,
        )?;
        let deadline = Instant::now() + QUERY_INTERVAL;
        while Instant::now() < deadline {
            std::thread::sleep(PROBE_POLL_INTERVAL);
            if probe.try_wait()?.is_some_and(|status| status.success()) {
                return Ok(());
            }
        }
        running_probe = probe.try_wait()?.is_none().then_some(probe);
        if running_probe.is_none() && !can_start_local_task()? {
            return release_allocation(output_directory, job, owner, print_diagnostic, &finish_job)
                .map(drop);
        }
    }
    Ok(())
}

/// Returns whether Slurm starts a step on this node. A site's `MaxStepCount` can prevent that.
fn can_start_local_task() -> anyhow::Result<bool> {
    Ok(start_probe(find_own_node()?)?.wait()?.success())
}

/// Cancels the Slurm job `owner`, which has or had `job`, if Slurm has removed its batch host and no
/// program runs in it. It calls `finish_job` before. Returns the obstacle if that can still happen.
pub fn release_allocation(
    output_directory: &Path,
    job: JobId,
    owner: u32,
    print_diagnostic: fn(&str),
    finish_job: impl FnOnce(),
) -> anyhow::Result<Option<Obstacle>> {
    let Some(BatchJob { id, batch_host, node_names }) = query_batch_job(owner)? else {
        return Ok(None);
    };
    if node_names.contains(&batch_host)
        || read_owner(output_directory, job).is_some_and(|(current, _)| current == owner)
            && (is_finish_command_running(output_directory, job)
                || !has_job_ended(output_directory, job)
                    && has_live_agents(output_directory, job, Duration::ZERO)?)
    {
        return Ok(Some(Obstacle::BatchHost(batch_host)));
    }
    let is_own = |&step_id: &u32| is_step_of_job(output_directory, job, owner, step_id);
    let step_ids = list_agent_steps(&id, &node_names)?;
    if !step_ids.iter().all(is_own) {
        // Only the watcher of the first step's job waits, or two would wait for each other.
        return Ok(step_ids.iter().min().is_some_and(is_own).then_some(Obstacle::OtherJob));
    }
    finish_job();
    print_diagnostic(&format!(
        "cancelling Slurm job {owner}, which lost its batch host {batch_host}"
    ));
    run_slurm_command("scancel", &[&id]).map(|_| None)
}

struct BatchJob {
    /// What `scancel` and `squeue` take.
    id: String,
    batch_host: String,
    node_names: Vec<String>,
}

/// One task of an array has the array's id, which selects all of its tasks.
fn format_job_id(slurm_job_id: u32, description: &str) -> String {
    let task = find_field(description, "ArrayJobId").zip(find_field(description, "ArrayTaskId"));
    task.map_or(slurm_job_id.to_string(), |(array, index)| format!("{array}_{index}"))
}

/// Cancels the superseded Slurm job `owner` if it waits for a later start than number `restart_count`, in
/// which its script would run the program again.
pub fn cancel_requeued_job(owner: u32, restart_count: u32) -> anyhow::Result<()> {
    let Some(description) = describe_batch_job(owner)? else { return Ok(()) };
    let get_field =
        |name| find_field(&description, name).with_context(|| format!("scontrol shows no {name}"));
    if WAITING_STATES.contains(&get_field("JobState")?)
        && get_field("Restarts")?.parse::<u32>()? > restart_count
    {
        run_slurm_command("scancel", &[&format_job_id(owner, &description)])?;
    }
    Ok(())
}

/// Returns `None` unless the job is a batch job that runs.
fn query_batch_job(slurm_job_id: u32) -> anyhow::Result<Option<BatchJob>> {
    let Some(description) = describe_batch_job(slurm_job_id)? else { return Ok(None) };
    let get_field =
        |name| find_field(&description, name).with_context(|| format!("scontrol shows no {name}"));
    if get_field("JobState")? != "RUNNING" {
        return Ok(None);
    }
    Ok(Some(BatchJob {
        id: format_job_id(slurm_job_id, &description),
        batch_host: get_field("BatchHost")?.to_owned(),
        node_names: expand_node_list(get_field("NodeList")?)?,
    }))
}

fn is_step_of_job(output_directory: &Path, job: JobId, owner: u32, step_id: u32) -> bool {
    read_value(&get_step_path(output_directory, job, owner, step_id)).is_ok()
}

/// Cancels the Slurm job `owner`, from which `job` was taken over, unless it runs the agents of another job.
/// Returns false in that case. Slurm can keep listing a step of `job` that has lost a node.
pub fn cancel_superseded_job(
    output_directory: &Path,
    job: JobId,
    owner: u32,
    print_diagnostic: fn(&str),
) -> anyhow::Result<bool> {
    let Some(BatchJob { id, node_names, .. }) = query_batch_job(owner)? else { return Ok(true) };
    let step_ids = list_agent_steps(&id, &node_names)?;
    if !step_ids.iter().all(|&step_id| is_step_of_job(output_directory, job, owner, step_id)) {
        return Ok(false);
    }
    print_diagnostic(&format!("cancelling Slurm job {owner}, whose `respare run` does not answer"));
    run_slurm_command("scancel", &[&id]).map(|_| true)
}

/// Cancels the job whose batch script runs this process, once no other command of respare runs in it.
pub fn cancel_own_job(
    output_directory: &Path,
    job: JobId,
    wait_for_other_launchers: impl Fn() -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let owner = crate::read_job_id().context("SLURM_JOB_ID is not set")?;
    loop {
        wait_for_other_launchers()?;
        if cancel_superseded_job(output_directory, job, owner, |_| {})? {
            return cancel_requeued_job(owner, crate::step::read_restart_count());
        }
        std::thread::sleep(QUERY_INTERVAL);
    }
}

/// Returns the hosts that run the scripts of the Slurm jobs `slurm_job_ids`, and of the one which has `job`,
/// if its `output_directory` is known.
pub fn list_batch_hosts(
    output_directory: Option<&Path>,
    job: JobId,
    mut slurm_job_ids: BTreeSet<u32>,
) -> anyhow::Result<Vec<String>> {
    slurm_job_ids.extend(output_directory.and_then(|path| Some(read_owner(path, job)?.0)));
    let batch_jobs = slurm_job_ids.into_iter().filter_map(|id| query_batch_job(id).transpose());
    batch_jobs.map(|batch_job| Ok(batch_job?.batch_host)).collect()
}

/// Omits the steps of a single node that is not among `node_names`, which Slurm keeps listing.
fn list_agent_steps(slurm_job: &str, node_names: &[String]) -> anyhow::Result<Vec<u32>> {
    let arguments = ["--noheader", "--steps", "--jobs", slurm_job, "--format=%i %j %N"];
    let lines = run_slurm_command("squeue", &arguments)?;
    let parse_step_id = |line: &str| {
        let (id, node_list) = line.split_once(" respare ")?;
        let is_live =
            node_list.contains(['[', ',']) || node_names.iter().any(|name| name == node_list);
        id.split_once('.')?.1.parse().ok().filter(|_| is_live)
    };
    Ok(lines.lines().filter_map(parse_step_id).collect())
}
