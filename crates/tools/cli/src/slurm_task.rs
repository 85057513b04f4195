//! The task that `srun` starts on each node: it prepares the agent's stdin and environment, and
//! becomes the agent. A shell would drop variables, such as exported functions.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;

#[derive(clap::Args)]
pub struct TaskArguments {
    #[arg(long)]
    stdin_file: Option<PathBuf>,
    /// A variable that `srun` must not see, as `NAME=VALUE`.
    #[arg(long)]
    variable: Vec<String>,
    agent_arguments: Vec<OsString>,
}

pub fn execute_agent(arguments: TaskArguments) -> anyhow::Result<ExitCode> {
    let mut command = crate::executables::create_own_command()?;
    command
        .args(arguments.agent_arguments.iter().map(|word| respare_slurm::unescape_argument(word)));
    command.envs(arguments.variable.iter().filter_map(|variable| variable.split_once('=')));
    if let Some(path) = arguments.stdin_file {
        let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        command.stdin(file);
    }
    Err(command.exec()).context("cannot start the agent")
}
