//! The hosts of a PBS job or a host list, on which a remote-start command starts the agents.

mod options;
mod stderr_relay;
mod tasks;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::{LocalBoxFuture, join_all};
use respare_net::frame::write_frame;
use respare_publisher::directory::generate_unique_name;
use respare_scheduler::host_file::{Host, count_slots_per_host};
use respare_scheduler::host_list::is_same_host;
use respare_scheduler::{NodePool, pbs};
use rustix::process::{Resource, getrlimit};

use super::arguments::RunArguments;
use super::scheduler::{AgentLaunch, Scheduler};
use super::stderr_writers::StderrWriter;
use crate::console::print_diagnostic;
use crate::network::find_own_address;
use crate::remote::{Assignment, INHERITED_LIMITS, Placement, TaskArguments};
use crate::script_environment::DESCRIPTOR_LIMIT;
pub use options::HostOptions;
use stderr_relay::StderrRelay;
use tasks::Tasks;

const DEFAULT_REMOTE_START: [&str; 3] = ["ssh", "-o", "BatchMode=yes"];

pub struct RemoteHosts {
    hosts: Vec<Host>,
    /// For each host, the address on which it reaches this one.
    launcher_ips: Vec<IpAddr>,
    pbs_job_id: Option<String>,
    /// The CPUs that PBS has allocated on the smallest host.
    cpu_count: Option<u32>,
    remote_start: Vec<String>,
    tasks: Option<Tasks>,
    relays: Vec<StderrRelay>,
}

fn is_this_host(name: &str) -> bool {
    is_same_host(name, "localhost") || is_same_host(name, &crate::host::get_host_name())
}

/// Fails for an unknown host, and for two names of one host, whose agents would fail together.
fn find_launcher_ips(hosts: &[Host]) -> anyhow::Result<Vec<IpAddr>> {
    let (mut names, mut launcher_ips) = (BTreeMap::new(), Vec::new());
    for Host { name, .. } in hosts {
        // The route lookup needs a port, and sends nothing to it.
        let addresses = (name.as_str(), 1).to_socket_addrs();
        let address = addresses
            .and_then(|it| it.min_by_key(SocketAddr::is_ipv6).ok_or(ErrorKind::NotFound.into()));
        let address = address.with_context(|| format!("cannot resolve the host {name:?}"))?;
        let identity = Some(address.ip()).filter(|_| !is_this_host(name));
        if let Some(other_name) = names.insert(identity, name) {
            bail!("{other_name} and {name} are the same host; list it under one name");
        }
        launcher_ips.push(find_own_address(&[address])?);
    }
    // This host's own name can lead to loopback, where the others do not reach its agent.
    if let Some(&shared_ip) = launcher_ips.iter().find(|ip| !ip.is_loopback()) {
        launcher_ips.iter_mut().filter(|ip| ip.is_loopback()).for_each(|ip| *ip = shared_ip);
    }
    Ok(launcher_ips)
}

impl RemoteHosts {
    /// Returns `None` unless `options` or a PBS job give several hosts, or one other than this.
    pub fn find_hosts(options: &HostOptions) -> anyhow::Result<Option<Self>> {
        let hosts = options.read_hosts()?.map_or_else(pbs::read_hosts, Ok)?;
        let pbs_job_id = pbs::read_job_id();
        // PBS can know its first host by another name.
        let is_local = |host: &Host| pbs_job_id.is_some() || is_this_host(&host.name);
        if hosts.len() <= 1 && hosts.iter().all(is_local) {
            return Ok(None);
        }
        let remote_start = options.split_remote_start()?.unwrap_or_else(|| match pbs_job_id {
            Some(_) => vec![pbs::REMOTE_START_PROGRAM.into()],
            None => DEFAULT_REMOTE_START.map(Into::into).into(),
        });
        Ok(Some(Self {
            hosts,
            launcher_ips: Vec::new(),
            pbs_job_id,
            cpu_count: None,
            remote_start,
            tasks: None,
            relays: Vec::new(),
        }))
    }

    fn check_pbs_job(&mut self) -> anyhow::Result<()> {
        const DIRECTIVE: &str = "`#PBS -W tolerate_node_failures=all`";
        match self.pbs_job_id.as_deref().map(pbs::JobAttributes::query_server) {
            Some(Ok(attributes)) => {
                ensure!(
                    attributes.tolerates_node_failures(),
                    "PBS would end this job when one of its hosts fails; add {DIRECTIVE} to the script"
                );
                self.cpu_count = attributes.count_cpus_per_host();
            }
            Some(Err(error)) => print_diagnostic(&format!(
                "WARNING: cannot tell whether this PBS job has {DIRECTIVE}, without which the \
                 failure of a host ends it: {error:#}"
            )),
            None => {}
        }
        Ok(())
    }

    /// Returns the command that runs the task of the host `index`, which connects to `port`.
    fn create_task_command(
        &self,
        index: usize,
        port: u16,
        launch: &AgentLaunch,
    ) -> anyhow::Result<Command> {
        let name = &self.hosts[index].name;
        let mut command = crate::executables::create_own_command()?;
        if !is_this_host(name) {
            let executable = std::env::current_exe()?.to_string_lossy().into_owned();
            let has_shell = !self.remote_start[0].ends_with(pbs::REMOTE_START_PROGRAM);
            command = self.create_host_command(name)?;
            command.arg(if has_shell { shlex::try_quote(&executable)?.into() } else { executable });
        }
        let launcher = (self.launcher_ips[index], port).into();
        command.args(TaskArguments::format_words(index, launcher, launch.secret_path));
        // A signal from the terminal must reach only this process, and a login banner is not the ranks' stdout.
        command.process_group(0).stdin(Stdio::null()).stdout(std::io::stderr());
        Ok(command)
    }

    async fn start_tasks(&mut self, launch: &AgentLaunch<'_>) -> anyhow::Result<()> {
        let (options, mut tasks) = (&launch.arguments.job, Tasks::listen(launch.secret)?);
        let port = tasks.port;
        for index in 0..self.hosts.len() {
            tasks.spawn_command(self.create_task_command(index, port, launch)?)?;
        }
        let pool = self.get_node_pool();
        let check_count = |node_count| {
            NodePool { node_count, source: "the list of answering hosts", ..pool }
                .check_layout(&options.get_layout())
        };
        let mut connections = Vec::new();
        let results = tasks.wait_for_connections(options, |count| check_count(count).is_ok()).await;
        for (host, result) in self.hosts.iter().zip(results) {
            match result {
                Ok(stream) => connections.push((host, stream)),
                Err(cause) => {
                    print_diagnostic(&format!("WARNING: the job omits {}: {cause}", host.name))
                }
            }
        }
        let agent_count = connections.len() as u32;
        check_count(agent_count)?;
        crate::run::report_start_on_hosts(launch.arguments, agent_count);
        let launch_name = generate_unique_name("hosts");
        for (host, mut stream) in connections {
            let placement = Placement {
                launch_name: launch_name.clone(),
                agent_count,
                host_name: host.name.clone(),
                own_ip: stream.peer_addr()?.ip().to_canonical(),
                launcher: SocketAddr::new(stream.local_addr()?.ip().to_canonical(), port),
                launcher_host_name: crate::host::get_host_name(),
                is_pbs_job: self.pbs_job_id.is_some(),
                cpu_count: self.cpu_count.map(|count| count as usize),
            };
            // The other agents treat a host that has failed since its connection like any lost node.
            if write_frame(&mut stream, &create_assignment(launch, &placement)?).await.is_ok() {
                let timeout = options.get_unrecoverable_timeout();
                self.relays.push(StderrRelay::start(stream.into_std()?, timeout)?);
            }
        }
        self.tasks = Some(tasks);
        Ok(())
    }
}

fn create_assignment(launch: &AgentLaunch, placement: &Placement) -> anyhow::Result<Assignment> {
    let mut agent_arguments = launch.agent_arguments.clone();
    agent_arguments.insert(1, format!("--placement={}", serde_json::to_string(placement)?).into());
    let get_soft_limit = |resource| match (resource, DESCRIPTOR_LIMIT.get()) {
        (Resource::Nofile, Some(limit)) => limit.current,
        _ => getrlimit(resource).current,
    };
    Ok(Assignment {
        agent_arguments,
        launch_directory: std::env::current_dir()?.into(),
        variables: std::env::vars_os().collect(),
        umask: respare_publisher::launch_record::read_umask(),
        soft_limits: INHERITED_LIMITS.map(get_soft_limit),
        stdin_file: launch.stdin_file.map(Into::into),
    })
}

impl Scheduler for RemoteHosts {
    fn prepare_nodes(&mut self, arguments: &RunArguments) -> anyhow::Result<()> {
        let (node, launcher) = (&arguments.node, arguments.job.mpi_launcher.as_deref());
        for (option, is_given) in [
            ("--spares-on-demand", node.spares_on_demand),
            ("--step-per-node", node.step_per_node),
            (
                "--mpi-launcher srun",
                launcher.and_then(respare_slurm::launcher::strip_srun).is_some(),
            ),
        ] {
            ensure!(!is_given, "{option} needs a Slurm allocation");
        }
        arguments.check_stop_options()?;
        self.check_pbs_job()?;
        let program = &self.remote_start[0];
        which::which(program).ok().with_context(|| {
            let source = self.get_node_pool().source;
            format!(
                "{program} is not on PATH, so no agent can start on the other hosts of {source}; add it, \
                 or pass --remote-start"
            )
        })?;
        self.launcher_ips = find_launcher_ips(&self.hosts)?;
        Ok(())
    }

    fn get_node_pool(&self) -> NodePool {
        let own_cpu_count = std::thread::available_parallelism().map_or(1, |it| it.get() as u32);
        let (source, format_request): (_, fn(u32) -> String) = match self.pbs_job_id {
            Some(_) => {
                ("the PBS job", |count| format!("ask for {count} hosts, with -l place=scatter"))
            }
            None => ("the host list", |count| format!("list {count} hosts")),
        };
        NodePool {
            node_count: self.hosts.len() as u32,
            initial_node_count: self.hosts.len() as u32,
            tasks_per_node: count_slots_per_host(&self.hosts),
            max_ranks_per_node: self.cpu_count.unwrap_or(own_cpu_count),
            source,
            format_request,
        }
    }

    fn has_time_limit_watchers(&self, _: &RunArguments) -> bool {
        false
    }

    fn start_agents<'a>(
        &'a mut self,
        launch: &'a AgentLaunch,
    ) -> LocalBoxFuture<'a, anyhow::Result<()>> {
        Box::pin(self.start_tasks(launch))
    }

    /// A connection does not tell an exit status.
    fn wait_for_agents(&mut self) -> LocalBoxFuture<'_, bool> {
        Box::pin(async {
            join_all(self.relays.iter_mut().map(StderrRelay::wait_for_end)).await;
            true
        })
    }

    fn create_host_command(&self, host: &str) -> anyhow::Result<Command> {
        if is_this_host(host) {
            return Ok(Command::new("env"));
        }
        let mut command = Command::new(&self.remote_start[0]);
        command.args(&self.remote_start[1..]).arg(host);
        Ok(command)
    }

    fn list_stderr_writers(&self) -> Vec<StderrWriter> {
        self.relays.iter().map(StderrRelay::get_writer).collect()
    }

    fn end_agents(&mut self, exit_timeout: Duration) -> LocalBoxFuture<'_, ()> {
        Box::pin(async move {
            let _ = tokio::time::timeout(exit_timeout, self.wait_for_agents()).await;
            self.relays.iter().for_each(StderrRelay::kill_agent);
            self.tasks = None;
        })
    }
}
