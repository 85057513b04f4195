//! Gives a rank the variables that `mpiexec` and `srun` would set.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use respare_types::{Layout, Rank};

use crate::options::JobOptions;

pub struct RankEnvironment {
    /// The value of `PWD`.
    launch_directory: PathBuf,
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
    pub fn new(options: &JobOptions) -> anyhow::Result<Self> {
        let has_tasks = respare_slurm::read_job_id().is_some() && options.mpi_launcher.is_none();
        Ok(Self {
            launch_directory: find_launch_directory()?,
            slurm_layout: has_tasks.then(|| options.get_layout()),
        })
    }

    pub fn configure_rank(&self, rank: Rank, command: &mut Command) {
        command.env("PWD", &self.launch_directory);
        for name in respare_slurm::list_step_variables() {
            command.env_remove(name);
        }
        if let Some(layout) = &self.slurm_layout {
            command.envs(respare_slurm::list_task_variables(layout, rank));
        }
    }
}
