//! Expresses `--spares-on-demand` as a `--spare-command` that submits a Slurm job.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use respare_slurm::launcher::strip_srun;
use respare_slurm::spare_jobs::{SpareJobs, format_shell_command, list_node_options};

use super::arguments::RunArguments;
use super::host_launcher::list_forwarded_arguments;
use crate::options::JobOptions;

pub const REQUEST_SUBCOMMAND: &str = "request-slurm-spare";

#[derive(clap::Args)]
pub struct RequestArguments {
    directory: PathBuf,
    main_job_id: u32,
    timeout_milliseconds: u64,
    node_options: Vec<String>,
}

pub fn request_spare(arguments: RequestArguments) -> anyhow::Result<ExitCode> {
    let RequestArguments { directory, main_job_id, timeout_milliseconds, node_options } = arguments;
    let timeout = Duration::from_millis(timeout_milliseconds);
    SpareJobs { directory }.request_node(main_job_id, timeout, &node_options)?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn check_options(options: &JobOptions) -> anyhow::Result<()> {
    ensure!(
        options.spare_requests.spare_command.is_none(),
        "--spares-on-demand and --spare-command both request nodes; omit one"
    );
    ensure!(
        options.mpi_launcher.as_deref().and_then(strip_srun).is_none(),
        "--spares-on-demand is not possible with --mpi-launcher srun, since a step cannot span jobs"
    );
    Ok(())
}

/// Writes the script of the spare jobs, and sets the commands of `options` that request and withdraw them.
pub(super) fn set_spare_commands(
    arguments: &mut RunArguments,
    has_ranks_per_node: bool,
) -> anyhow::Result<()> {
    let options = &mut arguments.job;
    let main_job_id = respare_slurm::read_job_id().context("SLURM_JOB_ID is not set")?;
    let jobs = SpareJobs::new(&options.output_directory)?;
    let executable = std::env::current_exe()?.into_os_string();
    let spares = &mut options.spare_requests;

    let mut request = vec![
        executable.clone(),
        REQUEST_SUBCOMMAND.into(),
        "--".into(),
        jobs.directory.clone().into(),
    ];
    let numbers = [main_job_id.to_string(), spares.spare_timeout.as_millis().to_string()];
    request.extend(numbers.into_iter().chain(list_node_options(main_job_id)?).map(OsString::from));
    spares.spare_command = Some(format_shell_command(request)?);
    spares.spare_cancel_command = Some(jobs.format_cancel_command()?);

    let mut command = vec![executable, "run".into(), "--join".into()];
    command.extend(list_forwarded_arguments(arguments, has_ranks_per_node));
    jobs.write_script(&command)
}
