//! Starts MPI through the site's launcher, for an MPI that accepts no other process manager.
//!
//! Worker 0 runs the launcher once per generation. The launcher starts one proxy per rank, and the
//! proxy hands its environment and descriptors to the agent on its host. The agent then starts the
//! rank as its own child, so supervision, output and fencing work as without a launcher.

pub(crate) mod contact;
mod executable;
pub(crate) mod proxy;
mod relay;

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::Duration;

use procfs::process::Process;
use respare_net::frame::read_frame;
use respare_preload::{PRELOAD_VARIABLE, replace_inherited_libraries};
use respare_rank_ipc::environment::{APPLICATION_INDEX, PMI_RELAY};
use respare_types::Rank;
use respare_types::environment::EnvironmentChanges;
use respare_types::ranks::{ProgramEnding, RankFailure};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Child;
use tokio::task::JoinSet;

use self::executable::Executables;
use self::relay::{DESCRIPTOR_VARIABLE, Relay};
use crate::applications::find_application_index;
use crate::context::{GenerationContext, ManagerFailure, SECONDARY_FAILURE_DELAY};
use crate::{LAUNCHER_PROXY_SUBCOMMAND, environment};

const MAX_DESCRIPTOR_COUNT: usize = 16;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

/// The first timeout of the launcher's start, in failure timeouts.
const START_TIMEOUT_FACTOR: u32 = 15;
const MAX_DOUBLING_COUNT: u8 = 5;
/// The starts that have timed out. Each doubles the timeout, in case the launcher is only slow.
static START_TIMEOUT_COUNT: AtomicU8 = AtomicU8::new(0);

/// What a proxy sends after one byte that carries its descriptors.
#[derive(Serialize, Deserialize)]
struct Handover {
    rank: Rank,
    variables: Vec<(OsString, OsString)>,
    /// For each descriptor, the variable that holds its number.
    descriptor_variables: Vec<OsString>,
    /// Present if the launcher has chosen another directory than its own, as `-wdir` does.
    working_directory: Option<OsString>,
}

fn create_address(namespace: &str, worker_index: u32) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("{namespace}-{worker_index}"))
}

/// Abstract sockets have no permissions, so both sides check the other's user.
fn is_same_user(stream: &UnixStream) -> io::Result<bool> {
    Ok(stream.peer_cred()?.uid() == geteuid().as_raw())
}

/// Binds the socket to which the proxies of the local ranks connect.
pub(crate) fn bind_proxy_listener(namespace: &str, worker_index: u32) -> io::Result<UnixListener> {
    let address = create_address(namespace, worker_index)?;
    let listener = std::os::unix::net::UnixListener::bind_addr(&address)?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

#[derive(Clone, Copy)]
pub(crate) struct Launcher<'a> {
    pub command: &'a str,
    pub environment_changes: &'a EnvironmentChanges,
}

/// The launcher's process. Dropping it sends SIGTERM, so that the launcher ends its job step.
struct LauncherProcess(Child);

impl Drop for LauncherProcess {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
    }
}

fn start_launcher(
    context: &GenerationContext,
    launcher: Launcher<'_>,
    executables: Executables,
) -> io::Result<LauncherProcess> {
    let workers = context.exchange.get_workers();
    let hosts: Vec<_> = workers.iter().map(|peer| peer.address.ip().to_string()).collect();
    let layout = context.layout;
    let get_host_line = |rank| format!("{}\n", hosts[layout.get_worker_index(Rank(rank)) as usize]);
    let host_file = context.directory.join("hosts");
    std::fs::write(
        &host_file,
        (0..context.layout.rank_count).map(get_host_line).collect::<String>(),
    )?;
    let count_ranks = |worker_index| layout.get_worker_ranks(worker_index).len().to_string();
    let rank_counts = Vec::from_iter((0..layout.get_worker_count()).map(count_ranks));
    // The command for `srun` uses this variable of the shell.
    let script = format!("respare_path=$1; shift; exec env {} \"$@\"", launcher.command.trim());
    let mut command = Command::new("sh");
    launcher.environment_changes.configure_command(&mut command);
    command
        .args(["-c", &script, "--mpi-launcher"])
        .arg(executables.local_path)
        .args(executables.proxy_command)
        .args([LAUNCHER_PROXY_SUBCOMMAND, &context.namespace])
        .arg(std::env::current_dir()?)
        .arg(rank_counts.join(","))
        .env("RESPARE_RANK_COUNT", context.layout.rank_count.to_string())
        .env("RESPARE_RANKS_PER_NODE", layout.ranks_per_node.to_string())
        .env("RESPARE_WORKER_RANK_COUNTS", rank_counts.join(","))
        .env("RESPARE_HOSTS", hosts.join(","))
        .env(
            "RESPARE_WORKERS",
            Vec::from_iter(workers.iter().map(|peer| peer.address.to_string())).join(","),
        )
        .env("RESPARE_HOST_FILE", host_file)
        .stdin(Stdio::null())
        .stdout(io::stderr());
    environment::remove_launcher_variables(&mut command);
    tokio::process::Command::from(command).spawn().map(LauncherProcess)
}

async fn watch_launcher(
    context: &GenerationContext,
    mut process: LauncherProcess,
    is_started: &AtomicBool,
) {
    let Ok(status) = process.0.wait().await else { return };
    let description = format!("lost --mpi-launcher, which ended with {status}");
    let is_started = is_started.load(Ordering::Relaxed);
    match status.code() {
        None => context.report_crash(description),
        Some(0) if is_started => {}
        Some(_) if !is_started && context.exchange.get_generation().0 == 0 => {
            context.report_error(Rank(0), description)
        }
        Some(code) => {
            tokio::time::sleep(SECONDARY_FAILURE_DELAY).await;
            // If it repeats, the cause is an abort that only the launcher has seen.
            let ending = ProgramEnding::from_exit_status(code as u8);
            let ending = is_started.then_some(ending);
            let failure = RankFailure { ending, ..context.create_crash(description) };
            (context.on_failure)(ManagerFailure::Rank(failure));
        }
    }
}

/// Returns the parent of the process `pid`, unless that process has exited.
fn find_parent_pid(pid: i32) -> Option<i32> {
    let status = Process::new(pid).ok()?.stat().ok()?;
    (status.state != 'Z').then_some(status.ppid)
}

async fn receive_descriptors(stream: &UnixStream) -> io::Result<Vec<OwnedFd>> {
    let receive = || {
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(stream, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        Ok(match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
            _ => Vec::new(),
        })
    };
    stream.async_io(Interest::READABLE, receive).await
}

#[derive(Default)]
pub(crate) struct Proxies {
    handovers: HashMap<Rank, (Handover, Vec<OwnedFd>)>,
    /// The TCP ports on which each rank would contact the launcher's process manager.
    pub ports: HashMap<Rank, Vec<u16>>,
    /// A proxy exits when its connection closes.
    streams: Vec<UnixStream>,
    /// For the pid of each proxy, that of the launcher's daemon which started it.
    parent_pids: HashMap<i32, i32>,
}

impl Proxies {
    /// Runs `launcher` if this is worker 0, and waits for the proxies of the local ranks.
    /// Fails with `TimedOut` if one is late.
    pub async fn start(
        context: &Arc<GenerationContext>,
        launcher: Launcher<'_>,
        listener: UnixListener,
        failure_timeout: Duration,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let own_count = vec![START_TIMEOUT_COUNT.load(Ordering::Relaxed)];
        let counts = context.exchange.allgather_distinct("launcher-timeouts", own_count).await;
        let counts = counts.map_err(|error| io::Error::new(io::ErrorKind::BrokenPipe, error))?;
        let count = counts.concat().into_iter().max().unwrap_or(0).min(MAX_DOUBLING_COUNT);
        START_TIMEOUT_COUNT.store(count, Ordering::Relaxed);
        let timeout = failure_timeout * (START_TIMEOUT_FACTOR << count);
        let proxies = Self::accept_proxies(context, launcher, listener, tasks);
        tokio::time::timeout(timeout, proxies).await.unwrap_or_else(|_| {
            START_TIMEOUT_COUNT.store(count + 1, Ordering::Relaxed);
            let message = format!("--mpi-launcher has not started it within {timeout:?}");
            Err(io::Error::new(io::ErrorKind::TimedOut, message))
        })
    }

    async fn accept_proxies(
        context: &Arc<GenerationContext>,
        launcher: Launcher<'_>,
        listener: UnixListener,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let is_started = Arc::new(AtomicBool::new(false));
        let executables = Executables::gather(context).await?;
        if context.exchange.get_worker_index() == 0 {
            let process = start_launcher(context, launcher, executables)?;
            let (context, is_started) = (context.clone(), is_started.clone());
            tasks.spawn(async move { watch_launcher(&context, process, &is_started).await });
        }
        let local_ranks = context.get_local_ranks();
        let (mut proxies, relay) = (Self::default(), Relay::new(context));
        while proxies.handovers.len() < local_ranks.len() {
            let (mut stream, _) = listener.accept().await?;
            if is_same_user(&stream)? {
                let descriptors = receive_descriptors(&stream).await?;
                let handover: Handover = read_frame(&mut stream).await?;
                if !local_ranks.contains(&handover.rank.0) {
                    let message =
                        format!("--mpi-launcher started the surplus rank {}", handover.rank);
                    return Err(io::Error::other(message));
                }
                let mut rank_descriptors = Vec::new();
                for (name, descriptor) in handover.descriptor_variables.iter().zip(descriptors) {
                    rank_descriptors.push(match name == DESCRIPTOR_VARIABLE {
                        true => relay.add_rank(handover.rank, descriptor, tasks)?,
                        false => descriptor,
                    });
                }
                proxies.ports.insert(handover.rank, contact::list_ports(&handover.variables));
                proxies.handovers.insert(handover.rank, (handover, rank_descriptors));
                let pid = stream.peer_cred()?.pid();
                proxies.parent_pids.extend(pid.zip(pid.and_then(find_parent_pid)));
                proxies.streams.push(stream);
            }
        }
        is_started.store(true, Ordering::Relaxed);
        Ok(proxies)
    }

    /// Returns whether a local proxy, or the daemon that started it, has ended.
    pub fn has_lost_process(&self) -> bool {
        self.parent_pids.iter().any(|(&pid, &parent_pid)| find_parent_pid(pid) != Some(parent_pid))
    }

    /// Gives `command` the variables of the launcher in place of those that it inherits. Call it before any
    /// default is set. The values of `changes` count as inherited.
    pub fn apply_variables(&self, rank: Rank, command: &mut Command, changes: &EnvironmentChanges) {
        // A removed variable describes the agent's task, and the launcher gives the rank's.
        let explicit_variables = command.get_envs().filter(|&(name, value)| {
            value.is_some() && changes.variables.get(name).map(Option::as_deref) != Some(value)
        });
        let explicit_names = Vec::from_iter(explicit_variables.map(|(name, _)| name.to_owned()));
        for (name, value) in &self.handovers[&rank].0.variables {
            if !explicit_names.contains(name) {
                command.env(name, value);
            } else if name == PRELOAD_VARIABLE {
                let inherited =
                    changes.variables.get(name).cloned().unwrap_or_else(|| std::env::var_os(name));
                replace_inherited_libraries(command, &inherited.unwrap_or_default(), value);
            }
        }
    }

    /// Returns the descriptors that the rank must inherit.
    pub fn configure_rank(
        &mut self,
        context: &GenerationContext,
        rank: Rank,
        command: &mut Command,
    ) -> Vec<OwnedFd> {
        let (handover, descriptors) =
            self.handovers.remove(&rank).expect("each local rank is configured once");
        // The `-wdir` of the application has precedence.
        if let Some(directory) =
            handover.working_directory.filter(|_| command.get_current_dir().is_none())
        {
            command.current_dir(&directory).env("PWD", &directory);
        }
        // The launcher has started one application, the proxy.
        if context.application_ends.len() > 1 {
            let index = find_application_index(&context.application_ends, rank.0);
            command.env(APPLICATION_INDEX, index.to_string());
        }
        if handover.descriptor_variables.iter().any(|name| name == DESCRIPTOR_VARIABLE) {
            command.env(PMI_RELAY, "1");
        }
        for (name, descriptor) in handover.descriptor_variables.into_iter().zip(&descriptors) {
            command.env(name, descriptor.as_raw_fd().to_string());
        }
        descriptors
    }
}
