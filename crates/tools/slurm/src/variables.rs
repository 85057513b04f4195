//! How the variables of a job script reach the ranks through the agents' step.
//!
//! An agent has the environment that `srun` gives any task of the script. The variables that respare
//! hides from its `srun`, or sets for it, get the script's values back in the task. The variables that
//! `SLURM_EXPORT_ENV` withholds from tasks are passed under other names, for the agent's own commands.

use std::collections::BTreeMap;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use crate::allocation::escape_argument;

/// They describe the agents' step. An MPI library that sees them takes the agent's task for its own.
const STEP_VARIABLES: &str = "SLURM_STEP* SLURM_PROCID SLURM_LOCALID SLURM_NODEID SLURM_GTIDS \
    SLURM_TASK_PID SLURM_TASKS_PER_NODE SLURM_NTASKS SLURM_NTASKS_PER_NODE SLURM_NPROCS \
    SLURM_DISTRIBUTION SLURM_SRUN_COMM_* SLURM_CPU_BIND* SLURM_MPI_TYPE SLURM_PMI*";
/// They describe a node or its share of the job, so each node has its own values.
const NODE_VARIABLES: &str =
    "SLURMD_* SLURM_CONF* SLURM_TOPOLOGY_* SLURM_CPUS_ON_NODE SLURM_GPUS_ON_NODE SLURM_STEP_GPUS";
pub const STEP_ID_VARIABLES: [&str; 2] = ["SLURM_STEP_ID", "SLURM_STEPID"];
/// The value that [`STEP_ID_VARIABLES`] have in the ranks.
pub(crate) const RANK_STEP_VARIABLE: &str = "SLURM_STEP_RESPARE_ID";
/// `srun` exports every variable whose name begins with `SLURM`.
const WITHHELD_PREFIX: &str = "SLURM_STEP_RESPARE_WITHHELD_";
/// In a step of respare, it precedes the names of the script's own [`STEP_VARIABLES`].
const SCRIPT_PREFIX: &str = "SLURM_STEP_RESPARE_SCRIPT_";

/// Returns whether `name` is among the words of `patterns`, in which a `*` ends a prefix.
pub fn matches_any(name: &OsStr, patterns: &str) -> bool {
    patterns.split_whitespace().any(|pattern| match pattern.strip_suffix('*') {
        Some(prefix) => name.as_bytes().starts_with(prefix.as_bytes()),
        None => name == pattern,
    })
}

fn is_step_variable(name: &OsStr) -> bool {
    matches_any(name, STEP_VARIABLES) && !matches_any(name, NODE_VARIABLES)
}

/// Returns whether `name` has the same value in all steps and on all nodes of a Slurm job.
pub(crate) fn is_job_variable(name: &OsStr) -> bool {
    matches_any(name, "SLURM* SRUN_* SBATCH_* SALLOC_*")
        && !matches_any(name, STEP_VARIABLES)
        && !matches_any(name, NODE_VARIABLES)
}

/// Removes the variables that `is_removed` selects from the environment of `command`.
pub(crate) fn remove_variables(command: &mut Command, is_removed: impl Fn(&OsStr) -> bool) {
    let explicit_names = Vec::from_iter(command.get_envs().map(|(name, _)| name.to_owned()));
    let names = env::vars_os().map(|(name, _)| name).chain(explicit_names);
    for name in names.filter(|name| is_removed(name)) {
        command.env_remove(name);
    }
}

fn strip_prefix<'a>(name: &'a OsStr, prefix: &str) -> Option<&'a OsStr> {
    name.as_bytes().strip_prefix(prefix.as_bytes()).map(OsStr::from_bytes)
}

fn strip_withheld_prefix(name: &OsStr) -> Option<&OsStr> {
    strip_prefix(name, WITHHELD_PREFIX)
}

/// Returns the job script's own task variables, such as its `SLURM_NTASKS`. `SLURM_TASK_PID` is
/// omitted, since the script's process can be on another host.
pub fn list_script_task_variables() -> Vec<(OsString, OsString)> {
    let saved_variables = Vec::from_iter(
        env::vars_os()
            .filter_map(|(name, value)| Some((strip_prefix(&name, SCRIPT_PREFIX)?.into(), value))),
    );
    if !saved_variables.is_empty() {
        return saved_variables;
    }
    env::vars_os().filter(|(name, _)| is_step_variable(name) && name != "SLURM_TASK_PID").collect()
}

/// Returns the variable by which the script keeps `srun` from exporting all its variables, if any.
pub fn find_export_restriction() -> Option<&'static str> {
    let (name, list) = ["SRUN_EXPORT_ENV", "SLURM_EXPORT_ENV"]
        .into_iter()
        .find_map(|name| Some((name, env::var_os(name)?.to_string_lossy().into_owned())))?;
    let exports_all = list.split(',').any(|item| item.eq_ignore_ascii_case("ALL"));
    (!exports_all).then_some(name)
}

/// Returns a command that runs `program` with the variables of the job script, and none of a step.
pub fn create_script_command(program: &str) -> Command {
    let mut command = Command::new(program);
    remove_variables(&mut command, is_step_variable);
    for (name, value) in env::vars_os() {
        command.envs(strip_withheld_prefix(&name).map(|name| (name, value)));
    }
    command
}

/// Adds the arguments and variables with which the task of `srun` undoes the changes of that command's
/// environment.
pub(crate) fn save_script_variables(srun: &mut Command) {
    let changed_names = srun.get_envs().map(|(name, _)| name.to_owned());
    // `srun` replaces the job's name by the step's.
    let names = Vec::from_iter(changed_names.chain(["SLURM_JOB_NAME".into()]));
    for name in names.iter().filter(|name| !is_step_variable(name)) {
        match env::var_os(name) {
            Some(value) => srun.arg("--set-variable").args([name, &escape_argument(&value)]),
            None => srun.arg("--unset-variable").arg(name),
        };
    }
    for (name, value) in list_script_task_variables() {
        srun.env(OsString::from_iter([SCRIPT_PREFIX.as_ref(), &*name]), value);
    }
    if find_export_restriction().is_some() {
        // Unlike arguments, variables are not visible to other users.
        for (name, value) in env::vars_os().filter(|(name, _)| !matches_any(name, "SLURM*")) {
            srun.env(OsString::from_iter([WITHHELD_PREFIX.as_ref(), &*name]), value);
        }
    }
}

/// Gives `agent`, which this task becomes, the withheld variables that respare itself needs, and this
/// step's id as the default for the ranks.
pub fn configure_agent(agent: &mut Command) {
    agent.envs(env::var_os("SLURM_STEP_ID").map(|id| (RANK_STEP_VARIABLE, id)));
    for (prefixed_name, value) in env::vars_os() {
        let Some(name) = strip_withheld_prefix(&prefixed_name) else { continue };
        let is_exported = env::var_os(name).is_some();
        if !is_exported && matches_any(name, "PATH RESPARE_*") {
            agent.env(name, value);
        }
        // The libraries in the ranks read respare's settings too.
        if is_exported || matches_any(name, "RESPARE_*") {
            agent.env_remove(&prefixed_name);
        }
    }
}

/// Returns how the environment of every rank differs from this agent's; `None` removes a variable.
/// `job_variables` are those of an agent of the Slurm job that has started the program. The ranks get
/// `exported_names` even if `srun` has withheld them.
pub fn list_rank_changes(
    job_variables: &[(OsString, OsString)],
    exported_names: &[OsString],
) -> BTreeMap<OsString, Option<OsString>> {
    // `srun` exports the `HOSTNAME` of the batch host to all nodes.
    let is_slurm_job = job_variables.iter().any(|(name, _)| name == "SLURM_JOB_ID");
    let own_names = env::vars_os().map(|(name, _)| name);
    let own_names = own_names.filter(|name| is_step_variable(name) || is_job_variable(name));
    let mut changes = BTreeMap::from_iter(own_names.map(|name| (name, None)));
    for (name, value) in job_variables {
        if name == RANK_STEP_VARIABLE {
            changes.extend(STEP_ID_VARIABLES.map(|name| (name.into(), Some(value.clone()))));
        } else if is_job_variable(name) || is_slurm_job && name == "HOSTNAME" {
            changes.insert(name.clone(), Some(value.clone()));
        }
    }
    if let Some(cpu_count @ Some(_)) = changes.get(OsStr::new("SRUN_CPUS_PER_TASK")).cloned() {
        changes.insert("SLURM_CPUS_PER_TASK".into(), cpu_count);
    }
    for (name, value) in job_variables {
        if let Some(name) = strip_withheld_prefix(name) {
            let is_exported = exported_names.iter().any(|other| other == name);
            changes.insert(name.into(), is_exported.then(|| value.clone()));
        }
    }
    changes
}
