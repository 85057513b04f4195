//! The variables of the script that has started this command, which `--on-finish` and the spare commands get.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;

use respare_publisher::launch_record::{JOB_CACHE_VARIABLE, JOB_TEMPORARY_VARIABLE};
use respare_types::environment::EnvironmentChanges;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::job_directory::OUTPUT_DIRECTORY_VARIABLE;
use crate::spares::{JOB_VARIABLE, REQUEST_VARIABLE};

/// What undoes this process's adoption of a job's variables.
pub static ADOPTION_REVERSAL: OnceLock<EnvironmentChanges> = OnceLock::new();

/// The script's limit on open files, once this process has raised its own.
pub static DESCRIPTOR_LIMIT: OnceLock<Rlimit> = OnceLock::new();

/// Gives `command` the script's value of each variable that it does not set itself.
pub fn restore_script_variables(command: &mut Command) {
    let mut changes = ADOPTION_REVERSAL.get().cloned().unwrap_or_default();
    let mut removed_names = vec![JOB_TEMPORARY_VARIABLE, JOB_CACHE_VARIABLE];
    // A job that the command submits must not take itself for the answer to this node's request.
    if std::env::var_os(JOB_VARIABLE).is_some() {
        removed_names.extend([JOB_VARIABLE, REQUEST_VARIABLE, OUTPUT_DIRECTORY_VARIABLE]);
    }
    changes.variables.extend(removed_names.into_iter().map(|name| (name.into(), None)));
    changes.variables.retain(|name, _| command.get_envs().all(|(other, _)| other != name));
    changes.configure_command(command);
}

/// Returns the command that runs the user's `script`.
pub fn create_shell_command(script: &std::ffi::OsStr) -> Command {
    let mut command = respare_slurm::variables::create_script_command("/bin/sh");
    restore_script_variables(command.arg("-c").arg(script));
    if let Some(&limit) = DESCRIPTOR_LIMIT.get() {
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
    }
    command
}
