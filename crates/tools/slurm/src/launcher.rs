//! `srun` as `--mpi-launcher`: starts a step that has its tasks on the nodes of the current workers.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;

use crate::shared_file::{get_slurm_directory, propose_value, read_value};
use crate::variables::{create_script_command, matches_any, remove_variables};

/// The variables that `srun` needs to find the job. The others describe the agents' own step, and
/// `srun` would take them as options of the new one.
const KEPT_VARIABLES: &str = "SLURM_CONF SLURM_CONF_SERVER SLURM_EXPORT_ENV SLURM_JOB_ID \
    SLURM_JOB_NAME SLURM_JWT SLURM_NETWORK";

/// Returns the options of `launcher`, if it is an `srun` command.
pub fn strip_srun(launcher: &str) -> Option<&str> {
    let options = launcher.trim_start().strip_prefix("srun")?;
    (options.is_empty() || options.starts_with(char::is_whitespace)).then_some(options)
}

fn get_node_path(output_directory: &Path, slurm_job_id: &str, address: &str) -> PathBuf {
    get_slurm_directory(output_directory).join(format!("nodes-{slurm_job_id}/{address}"))
}

/// Records the Slurm name of the agent on `address`, since `srun` accepts no addresses.
pub fn record_node_name(
    output_directory: &Path,
    step: &crate::SlurmStep,
    address: SocketAddr,
) -> anyhow::Result<()> {
    let path = get_node_path(output_directory, &step.job_id.to_string(), &address.to_string());
    propose_value(&path, &step.node_name).map(drop)
}

/// Returns the `srun` command for the generation that the variables of `--mpi-launcher` describe.
pub fn create_srun_command(
    output_directory: &Path,
    arguments: &[OsString],
) -> anyhow::Result<Command> {
    let read_variable = |name| std::env::var(name).with_context(|| format!("{name} is not set"));
    let slurm_job_id = read_variable("SLURM_JOB_ID")?;
    let rank_count: usize = read_variable("RESPARE_RANK_COUNT")?.parse()?;
    let rank_counts = read_variable("RESPARE_WORKER_RANK_COUNTS")?;
    let mut lines = Vec::new();
    for (address, count) in read_variable("RESPARE_WORKERS")?.split(',').zip(rank_counts.split(','))
    {
        let name = read_value(&get_node_path(output_directory, &slurm_job_id, address))
            .with_context(|| {
                format!("the worker on {address} is not a node of Slurm job {slurm_job_id}")
            })?;
        lines.extend(std::iter::repeat_n(name + "\n", count.parse()?));
    }
    let node_file = Path::new(&read_variable("RESPARE_HOST_FILE")?).with_extension("slurm");
    std::fs::write(&node_file, lines.concat())?;

    let mut command = create_script_command("srun");
    remove_variables(&mut command, |name| {
        matches_any(name, "SLURM_*") && !matches_any(name, KEPT_VARIABLES)
    });
    // The agents' step holds the job's CPUs; without `--overlap` this one waits for them.
    command.args(["--overlap", "--distribution=arbitrary", "--cpu-bind=none", "--wait=0"]);
    command.arg(format!("--ntasks={rank_count}")).env("SLURM_HOSTFILE", node_file).args(arguments);
    Ok(command)
}
