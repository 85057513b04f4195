//! Starts one `respare agent` per node on this host, as a batch system does on many hosts.
//!
//! It exits with the status of the first agent that exits, once all agents have ended, and prints
//! each agent's status. SIGUSR1 starts one more agent, and SIGUSR2 restarts the killed ones on
//! their old addresses. SIGALRM discards the statuses so far.
//! A later status 0 replaces a first status 143.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result};
use clap::Parser;
use respare_harness::history::AgentExit;
use respare_harness::network;
use respare_net::Secret;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

const PORT: u16 = 7411;

#[derive(Parser)]
struct Options {
    #[arg(long)]
    node_count: u8,
    /// Gives each agent a network namespace of its own. Needs root.
    #[arg(long)]
    namespaces: bool,
    /// Limits what each host sends to this many bytes per second.
    #[arg(long, requires = "namespaces")]
    link_rate: Option<u64>,
    /// Confines each agent to this many of the available CPUs, which are assigned cyclically.
    #[arg(long)]
    cpus_per_node: Option<usize>,
    /// Restarts a killed agent at once, on its old host.
    #[arg(long)]
    restart_killed: bool,
    /// By default the agents get a new secret.
    #[arg(long)]
    secret_file: Option<PathBuf>,
    /// `respare agent`, its job options and the program.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, num_args = 2..)]
    command: Vec<OsString>,
}

impl Options {
    fn get_address(&self, index: u8) -> SocketAddrV4 {
        // The pid keeps the loopback addresses of concurrent clusters apart.
        let loopback =
            Ipv4Addr::from(0x7f00_0001 | std::process::id() << 8 & 0x00ff_ff00).to_bits();
        let host = match self.namespaces {
            true => network::get_host_address(index),
            false => Ipv4Addr::from(loopback + u32::from(index)),
        };
        SocketAddrV4::new(host, PORT)
    }

    fn create_host(&self, index: u8) -> Result<File> {
        let host = network::create_host(index)?;
        if let Some(link_rate) = self.link_rate {
            network::emulate_cluster_link(index, &host, link_rate)?;
        }
        Ok(host)
    }

    fn create_agent_command(&self, index: u8, secret_file: &PathBuf) -> Result<Command> {
        let seeds: Vec<_> =
            (0..self.node_count).map(|it| self.get_address(it).to_string()).collect();
        let mut command = Command::new(&self.command[0]);
        command.arg(&self.command[1]).arg("--seeds").arg(seeds.join(","));
        command.arg("--listen").arg(self.get_address(index).to_string());
        command.arg("--secret-file").arg(secret_file).args(&self.command[2..]).process_group(0);
        command.stdout(Stdio::null());
        if let Some(cpu_count) = self.cpus_per_node {
            let available = sched_getaffinity(None)?;
            let cpus = (0..CpuSet::MAX_CPU).filter(|cpu| available.is_set(*cpu)).cycle();
            let mut affinity = CpuSet::new();
            cpus.skip(usize::from(index) * cpu_count)
                .take(cpu_count)
                .for_each(|cpu| affinity.set(cpu));
            // SAFETY: the closure makes one system call and neither allocates nor locks.
            unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &affinity)?)) };
        }
        Ok(command)
    }
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    if options.namespaces {
        network::create_switch()?;
    }
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(run_agents(options))
}

async fn run_agents(options: Options) -> Result<ExitCode> {
    let new_secret_file = tempfile::NamedTempFile::new()?;
    std::fs::write(&new_secret_file, Secret::generate_text())?;
    let secret_file = options.secret_file.clone().unwrap_or(new_secret_file.path().into());
    let mut join_requests = signal(SignalKind::user_defined1())?;
    let mut restart_requests = signal(SignalKind::user_defined2())?;
    let mut discard_requests = signal(SignalKind::alarm())?;
    let mut termination = signal(SignalKind::terminate())?;

    let mut agents = JoinSet::new();
    // Creating a host can take seconds, so all exist before the first agent's timeouts start.
    let host_indexes = (0..options.node_count).filter(|_| options.namespaces);
    let hosts = host_indexes.map(|index| Ok((index, options.create_host(index)?)));
    let mut hosts = hosts.collect::<Result<BTreeMap<_, _>>>()?;
    let mut start_agent = |agents: &mut JoinSet<_>, index| -> Result<()> {
        let mut command =
            tokio::process::Command::from(options.create_agent_command(index, &secret_file)?);
        command.kill_on_drop(true);
        let mut child = match options.namespaces {
            true => {
                let host = hosts.remove(&index).map_or_else(|| options.create_host(index), Ok)?;
                let child = network::run_in_namespace(&host, || command.spawn())??;
                hosts.extend(options.restart_killed.then_some((index, host)));
                child
            }
            false => command.spawn()?,
        };
        let pid = child.id().context("the agent has no pid")?;
        agents.spawn(async move { (index, pid, child.wait().await) });
        Ok(())
    };
    (0..options.node_count).try_for_each(|index| start_agent(&mut agents, index))?;

    let (mut next_index, mut first_status) = (options.node_count, None);
    let mut killed_indexes = Vec::new();
    loop {
        tokio::select! {
            _ = termination.recv() => return Ok(ExitCode::FAILURE),
            _ = discard_requests.recv() => first_status = None,
            _ = join_requests.recv() => {
                start_agent(&mut agents, next_index)?;
                next_index += 1;
            }
            _ = restart_requests.recv() => {
                killed_indexes.drain(..).try_for_each(|index| start_agent(&mut agents, index))?;
            }
            ended = agents.join_next() => {
                let Some(ended) = ended else { break };
                let (index, pid, status) = ended?;
                let status = status?.code();
                match status {
                    None if options.restart_killed => start_agent(&mut agents, index)?,
                    None => killed_indexes.push(index),
                    Some(_) => {}
                }
                // One write, so that the agents' own lines cannot split it.
                eprint!("{}", AgentExit { pid, status }.format_line());
                first_status = match (first_status, status) {
                    // After SIGTERM, a fenced agent can exit before the job succeeds.
                    (Some(143), Some(0)) => status,
                    _ => first_status.or(status),
                };
            }
        }
    }
    Ok(ExitCode::from(first_status.context("a signal ended every agent")? as u8))
}
