//! The options of `respare agent`.

use crate::binding::Binding;
use crate::domains::DomainOptions;
use crate::network::ListenOptions;
use crate::options::JobOptions;
use crate::remote::Placement;
use crate::run::{HostOptions, parse_run_id};
use crate::values::parse_duration_or_zero;
use respare_publisher::rank_label::RankLabel;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct AgentArguments {
    /// The addresses of some agents of the job; the same list on every host, which can have ranges
    /// such as `node[01-08]:7000`. Not needed under srun.
    #[arg(long, value_name = "HOST:PORT,...", requires = "secret_file")]
    pub seeds: Vec<String>,
    /// Join the job that runs in --output-directory, or else in the current directory, as a spare,
    /// with the addresses and the secret that it recorded there.
    #[arg(long, conflicts_with = "seeds")]
    pub join: bool,
    /// A file with the job's secret; the same content on every host. Not needed under srun.
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    /// The port on which the `respare run` that has called srun listens.
    #[arg(long, hide = true)]
    pub launcher_port: Option<u16>,
    /// The launch with which this agent takes the job over.
    #[arg(long, hide = true, requires_all = ["join", "launcher_port"])]
    pub launch: Option<u64>,
    /// What the `respare run` that has started this agent through a remote-start command tells it.
    #[arg(long, hide = true, requires = "launcher_port", value_parser = Placement::parse_json)]
    pub placement: Option<Placement>,
    #[command(flatten)]
    pub node: NodeOptions,
    #[command(flatten)]
    pub job: JobOptions,
}

/// The options of an agent that has a host to itself. `respare run` passes them on to such agents.
#[derive(clap::Args)]
pub struct NodeOptions {
    #[command(flatten)]
    pub hosts: HostOptions,
    #[command(flatten)]
    pub listen: ListenOptions,
    #[command(flatten)]
    pub domain: DomainOptions,
    /// How ranks are bound to CPUs.
    #[arg(long, value_name = "MODE", default_value = "auto", ignore_case = true)]
    pub bind: Binding,
    /// In a batch job, ask the program to stop this long before the time limit; `0s` never does
    /// [default: a tenth of the time limit, at most 30 minutes].
    #[arg(long, value_name = "D", value_parser = parse_duration_or_zero)]
    pub stop_margin: Option<Duration>,
    /// Under Slurm, every node of the job starts its agent with an srun of its own. `respare run`
    /// does so by default, within the limits of the site.
    #[arg(long)]
    pub step_per_node: bool,
    /// With `respare run`, submit a Slurm job of one node for each spare that the pool lacks, and drain
    /// the nodes that Slurm sets to DRAIN.
    #[arg(long)]
    pub spares_on_demand: bool,
    /// With `respare run`, a key that makes the command safe to repeat: if the run with this key in the current
    /// directory has finished, print its stdout and exit with its status; if it is running, take it over.
    #[arg(long, value_name = "KEY", value_parser = parse_run_id, help_heading = None)]
    pub run_id: Option<String>,
    /// With `respare run`, begin each line of stdout with this text, in which `%t` or `%4t` is the rank.
    #[arg(long, value_name = "FORMAT", help_heading = None)]
    pub label_stdout: Option<RankLabel>,
    /// With `respare run`, a shell command that starts at most once, after the output is complete, also
    /// if the batch host is lost. RESPARE_EXIT_STATUS has the job's exit status.
    #[arg(long, value_name = "COMMAND", help_heading = None)]
    pub on_finish: Option<std::ffi::OsString>,
}
