//! The options that name a job's hosts.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use respare_scheduler::host_file::{Host, parse_hosts, read_host_file};

#[derive(clap::Args)]
pub struct HostOptions {
    /// With `respare run`, start an agent on each of these hosts, such as `node[01-16]:32`. The number
    /// after a colon is the default of --ranks-per-node.
    #[arg(long, value_name = "HOST,...", conflicts_with = "host_file")]
    hosts: Option<String>,
    /// Like --hosts, from a host file of Open MPI, MPICH or PBS.
    #[arg(long, value_name = "FILE")]
    host_file: Option<PathBuf>,
    /// The command that gets a host and a command line, and runs that there [default: `pbs_tmrsh` in a
    /// PBS job, otherwise `ssh -o BatchMode=yes`].
    #[arg(long, value_name = "COMMAND")]
    pub remote_start: Option<String>,
}

impl HostOptions {
    pub fn is_given(&self) -> bool {
        self.hosts.is_some() || self.host_file.is_some() || self.remote_start.is_some()
    }

    pub(super) fn read_hosts(&self) -> anyhow::Result<Option<Vec<Host>>> {
        let hosts = match (&self.hosts, &self.host_file) {
            (Some(list), _) => parse_hosts(list).context("cannot use --hosts")?,
            (_, Some(path)) => read_host_file(path)
                .with_context(|| format!("cannot use --host-file {}", path.display()))?,
            (None, None) => return Ok(None),
        };
        ensure!(
            respare_slurm::read_job_id().is_none(),
            "--hosts and --host-file are not possible in a Slurm job, whose nodes respare uses; omit them"
        );
        Ok(Some(hosts))
    }

    pub(super) fn split_remote_start(&self) -> anyhow::Result<Option<Vec<String>>> {
        let split_words = |text: &String| {
            shlex::split(text).filter(|words| !words.is_empty()).with_context(|| {
                format!("--remote-start is {text:?}; expected a command such as `ssh -p 2222`")
            })
        };
        self.remote_start.as_ref().map(split_words).transpose()
    }
}
