//! The job options that `run` and `agent` share.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use respare_agent::{AgentConfig, HostResources, Reporter};
use respare_net::Secret;
use respare_process_manager::{
    Application, MpiKind, MpiSettings, list_rank_groups, parse_applications, parse_multi_prog,
};
use respare_protocol::{CheckpointInterval, Fingerprint, JobConfig};
use respare_types::ranks::{CheckpointMode, SnapshotKind};
use respare_types::{JobId, LaunchId, Layout, NodeId};
use serde::{Deserialize, Serialize};

use crate::executables::resolve_program;
use crate::program::{Executable, Program, ProgramDescription, compute_digest};
use crate::rank_environment::RankEnvironment;
use crate::signals::parse_signal;
use crate::spares::{SpareCommands, SpareOptions};
use crate::stdin::{self, Spool};
use crate::take_over::IncomingReporter;
use crate::values::{
    Setting, parse_count_or_auto, parse_duration, parse_duration_or_never, parse_interval,
    parse_rate, parse_size,
};

const MINIMUM_FAILURE_TIMEOUT: Duration = Duration::from_millis(50);

/// The shape of a job.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct LayoutOptions {
    /// The number of ranks. It can be omitted if each program has -n.
    #[arg(long, value_name = "N")]
    pub ranks: u32,
    /// The ranks on each worker node; the last node may hold fewer. In a Slurm allocation, the
    /// default of `run` is --ntasks-per-node, or what leaves nodes for the parity and the spares.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub ranks_per_node: u32,
    /// The most worker nodes in a stripe. `auto` is 64, or as few as 16 if that keeps the nodes of a
    /// failure domain in different stripes.
    #[arg(long, value_name = "K", default_value = "auto", value_parser = parse_count_or_auto)]
    pub stripe_width: Setting<u32>,
    /// The parity nodes per stripe: the failures that a stripe survives at once [default: 2, and a
    /// stripe of 32 or more workers survives 4, with two more parity rows on its workers].
    #[arg(long, value_name = "M")]
    pub parity: Option<u32>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize, Deserialize)]
pub enum ModeOption {
    /// Background mode if the memory suffices, else blocking mode.
    Auto,
    /// Ranks copy their state and continue; a worker holds 3 copies.
    Background,
    /// Ranks wait for the encoding; a worker holds 2 copies, or less if the state packs.
    Blocking,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum SnapshotOption {
    /// An image, unless the program uses the Rust API or cannot be imaged.
    Auto,
    /// The whole process. The program needs no change.
    Image,
    /// The memory and the restart files that the program registers.
    Regions,
}

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub struct JobOptions {
    #[command(flatten)]
    pub layout: LayoutOptions,
    /// The idle nodes that take over from failed ones.
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub spares: u32,
    #[command(flatten)]
    pub spare_requests: SpareOptions,
    /// Ask the program to stop once a loss leaves fewer than N nodes beyond the workers.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub min_extra_nodes: u32,
    /// The signal that the ranks get at --stop-margin and --min-extra-nodes, such as `USR1` [default:
    /// none; only the stop flag is set].
    #[arg(long, value_name = "SIGNAL", value_parser = parse_signal)]
    pub stop_signal: Option<i32>,
    /// `auto`, a duration such as `500ms` or `2m`, or `never`.
    #[arg(long, value_name = "D", default_value = "auto", value_parser = parse_interval)]
    pub checkpoint_interval: CheckpointInterval,
    /// What a checkpoint holds of a rank.
    #[arg(long, value_name = "KIND", default_value = "auto", ignore_case = true)]
    pub snapshot: SnapshotOption,
    /// How a checkpoint is taken.
    #[arg(long, value_name = "MODE", default_value = "auto", ignore_case = true)]
    pub checkpoint_mode: ModeOption,
    /// The job's expected time between failures, for the automatic interval [default: observed].
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    pub mean_time_between_failures: Option<Duration>,
    /// The silence after which a node is fenced.
    #[arg(long, value_name = "D", default_value = "2s", value_parser = parse_duration)]
    pub failure_timeout: Duration,
    /// How long to wait for unreachable nodes, a network or a file system that returns errors
    /// [default: 30m, and 120s for the agents at the start].
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    unrecoverable_timeout: Option<Duration>,
    /// Drain a node whose processors or link are slower than the others' for this long, or `never`.
    #[arg(long, value_name = "D", default_value = "60s", value_parser = parse_duration_or_never)]
    pub slow_node_timeout: Setting<Duration>,
    /// Restart a rank that makes no progress for this long.
    #[arg(long, value_name = "D", value_parser = parse_duration)]
    pub step_timeout: Option<Duration>,
    /// How often each node verifies a saved shard that no newer epoch has replaced.
    #[arg(long, value_name = "D", default_value = "30m", value_parser = parse_duration)]
    pub scrub_interval: Duration,
    /// `auto`, `none`, `pmi` (MPICH family) or `pmix` (Open MPI) [default: auto].
    #[arg(long, value_name = "KIND")]
    pub mpi: Option<MpiKind>,
    /// A shell command that starts the ranks of each generation, for an MPI that needs its launcher.
    #[arg(long, value_name = "COMMAND")]
    pub mpi_launcher: Option<String>,
    /// Publish the files of the current directory, and `stdout/rank-N.log`, in this directory
    /// [default: publish each file where the program wrote it].
    #[arg(id = "output_directory", long = "output-directory", value_name = "DIR")]
    pub requested_output_directory: Option<PathBuf>,
    /// The output directory or the job directory; see `choose_output_directory`.
    #[arg(skip)]
    pub output_directory: PathBuf,
    /// Add to the --output-directory of a job that has ended.
    #[arg(long = "continue")]
    pub allow_continuation: bool,
    /// Run ranks in the current directory. The files that they open are then not protected or checked.
    #[arg(long)]
    pub no_stage_relative_paths: bool,
    /// A directory in which the program may write files that a rollback does not undo. Repeatable.
    #[arg(long, value_name = "DIR")]
    pub unprotected_directory: Vec<PathBuf>,
    /// Write the event log, as JSON Lines, to this file.
    #[arg(long, value_name = "FILE")]
    pub events: Option<PathBuf>,
    /// The memory for the state and snapshots of one node [default: its share of what is available].
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub node_memory: Option<u64>,
    /// Keep the pages that a rank does not write only once, if its image is packed. Use it if the state
    /// does not fit otherwise.
    // It lowers a worker's memory from (1 + c) S to (1 + c f) S. It is off because a program that
    // starts to write such pages can exceed the node's memory; see journal/packed-images.md.
    #[arg(long)]
    pub share_unwritten_pages: bool,
    /// The data-plane threads of one node [default: its CPUs; at most 12 for a rebuild].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub transfer_threads: Option<u16>,
    /// The most that a node sends while it encodes, such as `2GB/s` [default: just below the
    /// measured rate of the network].
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub max_encoding_rate: Option<u64>,
    /// A directory on tmpfs for restart files and MPI segments.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    pub ram_directory: PathBuf,
    /// PROGRAM is a file that lists the ranks' programs, as for `srun --multi-prog`.
    #[arg(long)]
    pub multi_prog: bool,
    /// The program and its arguments. For several programs:
    /// `-n 64 ./ocean : -n 8 --ranks-per-node 4 ./server`.
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    pub command: Vec<OsString>,
}

/// What distinguishes one agent of a job from the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSettings {
    pub secret: Vec<u8>,
    pub address: SocketAddr,
    pub seeds: Vec<SocketAddr>,
    pub known_addresses: Vec<SocketAddr>,
    pub node: Option<NodeId>,
    /// `AgentConfig::take_over`.
    pub take_over: Option<(JobId, LaunchId)>,
    pub failure_domain: Option<String>,
    pub expected_node_count: u32,
    pub ram_directory: PathBuf,
    pub resources: HostResources,
    pub program: Program,
    pub stdin: Spool,
    /// With `--join`, the environment of one of the job's first agents.
    pub job_variables: Option<Vec<(OsString, OsString)>>,
}

impl LayoutOptions {
    /// Returns the layout for failure domains of `domain_size` nodes, with as many nodes as it needs.
    pub fn choose_layout(self, spare_count: u32, domain_size: Option<NonZeroU32>) -> Layout {
        self.choose_stripes(self.to_layout(spare_count), domain_size)
    }

    /// Returns `layout` with the stripes for failure domains of `domain_size` nodes.
    pub fn choose_stripes(self, layout: Layout, domain_size: Option<NonZeroU32>) -> Layout {
        match (self.stripe_width, domain_size) {
            (None, Some(size)) => layout.choose_stripe_width(size.get(), Layout::MAX_NODE_COUNT),
            _ => layout,
        }
    }

    /// With `--stripe-width auto`, returns the layout with the widest stripes.
    pub fn to_layout(self, spare_count: u32) -> Layout {
        self.add_extra_rows(Layout {
            rank_count: self.ranks,
            ranks_per_node: self.ranks_per_node.min(self.ranks.max(1)),
            rank_groups: Default::default(),
            stripe_width: self.stripe_width.unwrap_or(*Layout::AUTOMATIC_STRIPE_WIDTHS.end()),
            parity_count: self.parity.unwrap_or(Layout::DEFAULT_PARITY_COUNT),
            extra_row_count: 0,
            spare_count,
        })
    }

    /// Returns `layout` with the extra rows that these options give its stripes.
    pub fn add_extra_rows(self, layout: Layout) -> Layout {
        if self.parity.is_some() { layout } else { layout.with_default_extra_rows() }
    }
}

impl JobOptions {
    pub fn get_layout(&self) -> Layout {
        self.create_layout(self.layout.ranks_per_node)
    }

    /// Returns the layout with `ranks_per_node` for the programs that lack their own value.
    pub fn create_layout(&self, ranks_per_node: u32) -> Layout {
        let layout = LayoutOptions { ranks_per_node, ..self.layout }.to_layout(self.spares);
        // `check_options` reports an invalid command.
        match parse_applications(&self.command, layout.rank_count) {
            Ok(applications) if !self.multi_prog => {
                let groups = list_rank_groups(&applications, layout.ranks_per_node);
                self.layout.add_extra_rows(layout.with_rank_groups(&groups))
            }
            _ => layout,
        }
    }

    fn list_applications(&self) -> anyhow::Result<Vec<Application>> {
        if !self.multi_prog {
            return Ok(parse_applications(&self.command, self.layout.ranks)?);
        }
        let path = &self.command[0];
        let describe_file = || format!("cannot use the --multi-prog file {}", path.display());
        let text = std::fs::read_to_string(path).with_context(describe_file)?;
        parse_multi_prog(&text, &self.command[1..], self.layout.ranks).with_context(describe_file)
    }

    /// Refuses options with which no job can run, and inspects the program.
    pub fn validate(&self) -> anyhow::Result<Program> {
        self.check_options()?;
        self.inspect_programs()
    }

    pub fn check_options(&self) -> anyhow::Result<()> {
        self.get_layout().validate()?;
        if !self.multi_prog {
            self.list_applications()?;
        }
        self.check_paths()?;
        ensure!(
            !self.allow_continuation || self.requested_output_directory.is_some(),
            "--continue needs the --output-directory of the earlier job, which was `respare-output` by \
             default in release 0.2; omit --continue if that job has published in the current directory"
        );
        ensure!(
            self.failure_timeout >= MINIMUM_FAILURE_TIMEOUT,
            "--failure-timeout is {:?}; it must be at least {MINIMUM_FAILURE_TIMEOUT:?}",
            self.failure_timeout
        );
        Ok(())
    }

    pub fn inspect_programs(&self) -> anyhow::Result<Program> {
        let mut applications = self.list_applications()?;
        // Each agent reads the --multi-prog file itself, so its content is part of the program.
        let commands_digest = compute_digest(&postcard::to_stdvec(&applications)?);
        let mut executables: Vec<(PathBuf, Vec<Range<u32>>)> = Vec::new();
        for application in &mut applications {
            let (path, ranks) = (resolve_program(application)?, application.ranks.clone());
            match executables.iter_mut().find(|(other_path, _)| *other_path == path) {
                Some((_, rank_ranges)) => rank_ranges.push(ranks),
                None => executables.push((path, vec![ranks])),
            }
        }
        let programs =
            executables.into_iter().map(|(path, ranks)| self.inspect_program(path, ranks));
        let mut programs = programs.collect::<anyhow::Result<Vec<_>>>()?;
        let mut program = programs.remove(0);
        programs.into_iter().try_for_each(|other| program.merge(other))?;
        if self.multi_prog {
            program.digest ^= commands_digest;
            program.mpi.is_multi_prog = true;
        }
        program.mpi.applications = applications;
        program.mpi.may_load_api_late = self.snapshot == SnapshotOption::Regions;
        program.open_files(&BTreeMap::new())
    }

    fn inspect_program(
        &self,
        path: PathBuf,
        rank_ranges: Vec<Range<u32>>,
    ) -> anyhow::Result<ProgramDescription> {
        let binary = std::fs::read(&path)
            .with_context(|| format!("cannot read the program {}", path.display()))?;
        let mpi = MpiSettings::select_for_program(&path, self.mpi, self.mpi_launcher.clone())?;
        let libraries = respare_process_manager::list_libraries(&path);
        let snapshot = self.select_snapshot(&binary, libraries.is_some())?;
        let digest = compute_digest(&binary);
        let executables = vec![Executable {
            path: std::path::absolute(path)?,
            rank_ranges,
            digest,
            is_binary: binary.starts_with(b"\x7fELF"),
            libraries: (snapshot != Some(SnapshotKind::Regions))
                .then(|| libraries.unwrap_or_default()),
        }];
        Ok(ProgramDescription { name: self.command[0].clone(), digest, executables, mpi, snapshot })
    }

    /// Agents exchange and record these paths as text.
    fn check_paths(&self) -> anyhow::Result<()> {
        let current_directory =
            std::env::current_dir().context("cannot find the current directory")?;
        let program = PathBuf::from(&self.command[0]);
        let paths = [
            ("the current directory", &current_directory),
            ("the program", &program),
            ("--ram-directory", &self.ram_directory),
        ];
        let events = self.events.iter().map(|path| ("--events", path));
        let output =
            self.requested_output_directory.iter().map(|path| ("--output-directory", path));
        let unprotected =
            self.unprotected_directory.iter().map(|path| ("--unprotected-directory", path));
        for (name, path) in paths.into_iter().chain(output).chain(events).chain(unprotected) {
            ensure!(path.to_str().is_some(), "{name} {path:?} is not valid UTF-8; rename it");
        }
        Ok(())
    }

    fn select_snapshot(
        &self,
        binary: &[u8],
        is_dynamic: bool,
    ) -> anyhow::Result<Option<SnapshotKind>> {
        let obstacle = if !respare_image_launcher::IS_SUPPORTED {
            Some("images need x86-64")
        } else if binary.starts_with(b"\x7fELF") && !is_dynamic {
            Some("the program is not dynamically linked")
        } else {
            respare_image_launcher::uses_rust_api(binary).then_some("the program uses the Rust API")
        };
        match (self.snapshot, obstacle) {
            (SnapshotOption::Image, Some(obstacle)) => {
                anyhow::bail!("--snapshot image is not possible: {obstacle}; use auto or regions")
            }
            (SnapshotOption::Image, None) => Ok(Some(SnapshotKind::Image)),
            (SnapshotOption::Auto, None) => Ok(None),
            _ => Ok(Some(SnapshotKind::Regions)),
        }
    }

    pub fn get_start_timeout(&self) -> Duration {
        self.unrecoverable_timeout.unwrap_or(Duration::from_secs(120))
    }

    pub fn get_unrecoverable_timeout(&self) -> Duration {
        self.unrecoverable_timeout.unwrap_or(Duration::from_secs(30 * 60))
    }

    fn create_job_config(&self, expected_node_count: u32) -> JobConfig {
        JobConfig {
            layout: self.get_layout(),
            is_stripe_width_automatic: self.layout.stripe_width.is_none(),
            slow_node_timeout: self.slow_node_timeout,
            checkpoint_interval: self.checkpoint_interval,
            checkpoint_mode: match self.checkpoint_mode {
                ModeOption::Auto => None,
                ModeOption::Background => Some(CheckpointMode::Background),
                ModeOption::Blocking => Some(CheckpointMode::Blocking),
            },
            mean_time_between_failures: self.mean_time_between_failures,
            failure_timeout: self.failure_timeout,
            unrecoverable_timeout: self.get_unrecoverable_timeout(),
            start_timeout: self.get_start_timeout(),
            expected_node_count,
            min_extra_node_count: self.min_extra_nodes,
            stop_signal: self.stop_signal,
            processor_variables: Vec::new(),
            rank_localities: Default::default(),
            environment: Default::default(),
        }
    }

    /// Returns the digest of what must be equal on all nodes. The number of spares need not be.
    fn compute_options_digest(&self) -> anyhow::Result<u64> {
        let mut job = self.create_job_config(0);
        job.layout.spare_count = 0;
        job.stop_signal.take_if(|_| self.min_extra_nodes == 0);
        let launch_directory = std::env::current_dir()?;
        let unprotected_directories = self.list_unprotected_directories()?;
        // Each host can have its own path for the launch directory, and its own temporary directory.
        let unprotected_names = unprotected_directories.iter().filter_map(|path| {
            let outside_path = Some(&**path).filter(|path| !path.starts_with(std::env::temp_dir()));
            path.strip_prefix(&launch_directory).ok().or(outside_path)
        });
        let mut bytes = postcard::to_stdvec(&(
            (job, self.snapshot, self.step_timeout, &self.command[1..]),
            (&self.mpi_launcher, self.no_stage_relative_paths),
            BTreeSet::from_iter(unprotected_names.map(|path| path.components().as_path())),
        ))?;
        bytes.extend(self.share_unwritten_pages.then_some(1));
        Ok(compute_digest(&bytes))
    }

    pub fn create_agent_config(
        &self,
        node: NodeSettings,
        reporter: Arc<dyn Reporter>,
    ) -> anyhow::Result<AgentConfig> {
        let Program { description: program, held_programs, mut host_properties } = node.program;
        host_properties.insert("stdin".into(), node.stdin.description.clone());
        let has_regions = program.snapshot == Some(SnapshotKind::Regions);
        let environment =
            RankEnvironment::new(self, &program.mpi.applications, node.job_variables)?;
        let is_broadcast = environment.has_slurm_tasks();
        let configure_stdin =
            stdin::create_configurator(node.stdin, &node.ram_directory, has_regions, is_broadcast)
                .context("cannot prepare stdin for rank 0")?;
        Ok(AgentConfig {
            job: JobConfig {
                // The agent can have widened its CPU set since it inspected the program.
                processor_variables: MpiSettings::read_processor_variables()?,
                environment: Arc::new(crate::agent::read_job_environment()),
                ..self.create_job_config(node.expected_node_count)
            },
            fingerprint: Fingerprint {
                options: self.compute_options_digest()?,
                program: program.digest,
                host: host_properties,
            },
            secret: Secret::from_bytes(&node.secret),
            address: node.address,
            seeds: node.seeds,
            known_addresses: node.known_addresses,
            node: node.node,
            take_over: node.take_over,
            failure_domain: node.failure_domain,
            program: program.executables[0].path.clone().into(),
            program_description: postcard::to_stdvec(&program)?,
            arguments: self.command[1..].to_vec(),
            mpi: program.mpi,
            snapshot: program.snapshot,
            step_timeout: self.step_timeout,
            stop_signal: self.stop_signal,
            output_directory: std::path::absolute(&self.output_directory)?,
            allow_continuation: self.allow_continuation,
            launch_directory: (!self.no_stage_relative_paths)
                .then(std::env::current_dir)
                .transpose()?,
            unprotected_directories: self.list_unprotected_directories()?,
            ram_directory: node.ram_directory,
            scrub_interval: self.scrub_interval,
            max_encoding_rate: self.max_encoding_rate.and_then(NonZeroU64::new),
            resources: node.resources,
            configure_rank: Some(Arc::new(move |rank, child| {
                configure_stdin(rank, child);
                held_programs.iter().for_each(|program| program.configure_rank(rank, child));
                environment.configure_rank(rank, child);
            })),
            rank_numa_nodes: Vec::new(),
            spare_provider: None,
            forwarded_signals: &respare_agent::signals::USER_SIGNALS,
            reporter: match node.take_over {
                Some((job, _)) => {
                    Arc::new(IncomingReporter::new(reporter, &self.output_directory, job))
                }
                None => reporter,
            },
        })
    }

    pub fn create_spare_commands(&self) -> anyhow::Result<Option<Arc<SpareCommands>>> {
        let directory = std::path::absolute(&self.output_directory)?;
        Ok(SpareCommands::new(&self.spare_requests, directory).map(Arc::new))
    }

    pub fn list_unprotected_directories(&self) -> anyhow::Result<Vec<PathBuf>> {
        let paths = self.unprotected_directory.iter().map(std::path::absolute);
        paths.collect::<Result<_, _>>().context("cannot use --unprotected-directory")
    }

    /// Creates this launch's own directory in RAM, which is removed when the value is dropped.
    pub fn create_ram_directory(&self) -> anyhow::Result<tempfile::TempDir> {
        respare_job_control::create_private_directory(&self.ram_directory, "respare-")
            .with_context(|| format!("cannot use --ram-directory {}", self.ram_directory.display()))
    }
}
