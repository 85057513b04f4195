//! The command line of `respare run`.

use anyhow::{bail, ensure};
use clap::ArgMatches;
use clap::parser::ValueSource;
use respare_types::Layout;

use super::run_id::Attempt;
use super::scheduler::BatchJob;
use crate::agent::NodeOptions;
use crate::binding::Binding;
use crate::options::JobOptions;

#[derive(clap::Args)]
pub struct RunArguments {
    /// Start all nodes on this host, even in a batch job of several nodes.
    #[arg(long, conflicts_with_all = ["hosts", "host_file"])]
    pub(super) local: bool,
    /// In a Slurm job, add its nodes as spares to the job that runs in the current directory or in
    /// --output-directory.
    #[arg(long, conflicts_with_all = ["local", "hosts", "host_file", "remote_start"])]
    pub(super) join: bool,
    /// Move the job that runs in the current directory or in --output-directory to this command's nodes.
    /// Without such a job, exit with status 69.
    #[arg(long, conflicts_with_all = ["join", "run_id"])]
    pub(super) take_over: bool,
    /// Start a new spare for each dead node, as a repair would.
    #[arg(long)]
    pub(super) replace_nodes: bool,
    /// Put every N consecutive nodes into one failure domain. A replacement takes the dead node's.
    #[arg(long, value_name = "N")]
    pub(super) nodes_per_domain: Option<std::num::NonZeroU32>,
    /// The start of a `--run-id` that this command has claimed.
    #[arg(skip)]
    pub(super) attempt: Option<Attempt>,
    #[command(flatten)]
    pub(super) job: JobOptions,
    #[command(flatten, next_help_heading = "On several hosts")]
    pub(super) node: NodeOptions,
}

/// The options of `NodeOptions` that mean nothing on one host.
const HOST_OPTIONS: [&str; 8] = [
    "remote_start",
    "listen",
    "interface",
    "failure_domain",
    "failure_domain_file",
    "failure_domain_from_slurm",
    "bind",
    "step_per_node",
];

pub(super) fn is_option_given(matches: &ArgMatches, id: &str) -> bool {
    matches.value_source(id) == Some(ValueSource::CommandLine)
}

impl RunArguments {
    /// Refuses the options that a cluster on this host would ignore.
    pub(super) fn check_local_options(&self, matches: &ArgMatches) -> anyhow::Result<()> {
        ensure!(
            !self.node.spares_on_demand,
            "--spares-on-demand needs a Slurm allocation of several nodes; on one host, use --replace-nodes"
        );
        // Ranks on one host are never bound.
        let is_honoured = |id| id == "bind" && self.node.bind == Binding::None;
        if let Some(id) =
            HOST_OPTIONS.iter().find(|&&id| is_option_given(matches, id) && !is_honoured(id))
        {
            bail!(
                "--{} needs a Slurm allocation of several nodes, another source of hosts, or `respare agent`",
                id.replace('_', "-")
            );
        }
        self.check_stop_options()
    }

    pub(super) fn check_stop_options(&self) -> anyhow::Result<()> {
        let has_stop_option = self.node.stop_margin.is_some_and(|margin| !margin.is_zero())
            || self.job.stop_signal.is_some() && self.job.min_extra_nodes == 0;
        ensure!(
            !has_stop_option || BatchJob::from_environment().is_some(),
            "--stop-margin and --stop-signal need a Slurm job or a PBS job, whose time limit they refer to; \
             --stop-signal also works with --min-extra-nodes"
        );
        Ok(())
    }

    /// The coordinator chooses the same stripes, given exactly the nodes of this layout.
    pub(super) fn get_layout(&self) -> Layout {
        self.job.layout.choose_stripes(self.job.get_layout(), self.nodes_per_domain)
    }
}
