//! Gives a rank the variables that `mpiexec` and `srun` would set.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use respare_agent::ChildCommand;
use respare_process_manager::Application;
use respare_slurm::variables::{STEP_ID_VARIABLES, list_rank_changes, matches_any};
use respare_types::{Layout, Rank};

use crate::options::JobOptions;

pub struct RankEnvironment {
    /// The differences from the agent's environment that all ranks share.
    changes: BTreeMap<OsString, Option<OsString>>,
    /// `None` outside Slurm, and if the site's launcher describes the tasks.
    slurm_layout: Option<Layout>,
}

/// Keeps the spelling of `PWD`, which can have symbolic links, unless it names another directory.
fn find_launch_directory() -> anyhow::Result<PathBuf> {
    let identify = |path: &Path| path.metadata().ok().map(|status| (status.dev(), status.ino()));
    let inherited = std::env::var_os("PWD").map(PathBuf::from);
    match inherited.filter(|path| path.is_absolute() && identify(path) == identify(".".as_ref())) {
        Some(path) => Ok(path),
        None => std::env::current_dir().context("cannot find the current directory"),
    }
}

impl RankEnvironment {
    /// `job_variables` is the environment of the job's first agents, unless this agent is one of them.
    pub fn new(
        options: &JobOptions,
        applications: &[Application],
        job_variables: Option<Vec<(OsString, OsString)>>,
    ) -> anyhow::Result<Self> {
        let job_variables = job_variables.unwrap_or_else(|| std::env::vars_os().collect());
        let exported_names =
            applications.iter().flat_map(|application| application.exported_names.clone());
        let mut changes = list_rank_changes(&job_variables, &Vec::from_iter(exported_names));
        if options.mpi_launcher.is_some() {
            // The launcher's variables replace those that are not set here.
            changes.retain(|name, value| {
                value.is_none()
                    || *value != std::env::var_os(name)
                    || matches_any(name, "SLURM_JOB* SLURM_NODELIST")
            });
            changes.extend(STEP_ID_VARIABLES.map(|name| (name.into(), None)));
        }
        changes.entry("PWD".into()).or_insert(Some(find_launch_directory()?.into()));
        let is_slurm_job = job_variables.iter().any(|(name, _)| name == "SLURM_JOB_ID");
        let has_tasks = is_slurm_job && options.mpi_launcher.is_none();
        Ok(Self { changes, slurm_layout: has_tasks.then(|| options.get_layout()) })
    }

    /// Returns whether the ranks stand for the tasks of `srun`.
    pub fn has_slurm_tasks(&self) -> bool {
        self.slurm_layout.is_some()
    }

    pub fn configure_rank(&self, rank: Rank, child: &mut ChildCommand) {
        let command = &mut child.command;
        for (name, value) in &self.changes {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        if let Some(layout) = &self.slurm_layout {
            command.envs(respare_slurm::list_task_variables(layout, rank));
            child.pid_variable = Some("SLURM_TASK_PID");
        }
    }
}
