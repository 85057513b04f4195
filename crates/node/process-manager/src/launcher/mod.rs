//! Starts MPI through the site's launcher, for an MPI that accepts no other process manager.
//!
//! Worker 0 runs the launcher once per generation. The launcher starts one proxy per rank, and the
//! proxy hands its environment and descriptors to the agent on its host. The agent then starts the
//! rank as its own child, so supervision, output and fencing work as without a launcher.

pub(crate) mod contact;
pub(crate) mod proxy;

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use respare_net::frame::read_frame;
use respare_types::Rank;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Child;
use tokio::task::JoinSet;

use crate::context::GenerationContext;
use crate::{LAUNCHER_PROXY_SUBCOMMAND, environment};

const MAX_DESCRIPTOR_COUNT: usize = 16;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

/// What a proxy sends after one byte that carries its descriptors.
#[derive(Serialize, Deserialize)]
struct Handover {
    rank: Rank,
    variables: Vec<(OsString, OsString)>,
    /// For each descriptor, the variable that holds its number.
    descriptor_variables: Vec<OsString>,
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

/// The launcher's process. Dropping it sends SIGTERM, so that the launcher ends its job step.
struct LauncherProcess(Child);

impl Drop for LauncherProcess {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, Signal::TERM);
        }
    }
}

fn start_launcher(context: &GenerationContext, launcher: &str) -> io::Result<LauncherProcess> {
    let workers = context.exchange.get_workers();
    let hosts: Vec<_> = workers.iter().map(|peer| peer.address.ip().to_string()).collect();
    let ranks_per_node = context.layout.ranks_per_node;
    let get_host_line = |rank| format!("{}\n", hosts[(rank / ranks_per_node) as usize]);
    let host_file = context.directory.join("hosts");
    std::fs::write(
        &host_file,
        (0..context.layout.rank_count).map(get_host_line).collect::<String>(),
    )?;
    let mut command = Command::new("sh");
    command
        .args(["-c", &format!("exec env {} \"$@\"", launcher.trim()), "--mpi-launcher"])
        .arg(std::env::current_exe()?)
        .args([LAUNCHER_PROXY_SUBCOMMAND, &context.namespace, &ranks_per_node.to_string()])
        .env("RESPARE_RANK_COUNT", context.layout.rank_count.to_string())
        .env("RESPARE_RANKS_PER_NODE", ranks_per_node.to_string())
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
    match status.code() {
        None => context.report_crash(description),
        Some(0) if is_started.load(Ordering::Relaxed) => {}
        Some(_) => context.report_error(Rank(0), description),
    }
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

pub(crate) struct Proxies {
    handovers: HashMap<Rank, (Handover, Vec<OwnedFd>)>,
    /// The TCP ports on which each rank would contact the launcher's process manager.
    pub ports: HashMap<Rank, Vec<u16>>,
    /// A proxy exits when its connection closes.
    streams: Vec<UnixStream>,
}

impl Proxies {
    /// Runs `launcher` if this is worker 0, and waits for the proxies of the local ranks.
    pub async fn start(
        context: &Arc<GenerationContext>,
        launcher: &str,
        listener: UnixListener,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let is_started = Arc::new(AtomicBool::new(false));
        if context.exchange.get_worker_index() == 0 {
            let process = start_launcher(context, launcher)?;
            let (context, is_started) = (context.clone(), is_started.clone());
            tasks.spawn(async move { watch_launcher(&context, process, &is_started).await });
        }
        let local_ranks = context.get_local_ranks();
        let mut proxies =
            Self { handovers: HashMap::new(), ports: HashMap::new(), streams: Vec::new() };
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
                    rank_descriptors.push(match name == contact::DESCRIPTOR_VARIABLE {
                        true => contact::relay_socket(context, handover.rank, descriptor, tasks)?,
                        false => descriptor,
                    });
                }
                proxies.ports.insert(handover.rank, contact::list_ports(&handover.variables));
                proxies.handovers.insert(handover.rank, (handover, rank_descriptors));
                proxies.streams.push(stream);
            }
        }
        is_started.store(true, Ordering::Relaxed);
        Ok(proxies)
    }

    /// Returns the descriptors that the rank must inherit.
    pub fn configure_rank(&mut self, rank: Rank, command: &mut Command) -> Vec<OwnedFd> {
        let (handover, descriptors) =
            self.handovers.remove(&rank).expect("each local rank is configured once");
        let explicit_names: Vec<OsString> =
            command.get_envs().filter_map(|(name, value)| value.map(|_| name.to_owned())).collect();
        command.envs(
            handover.variables.into_iter().filter(|(name, _)| !explicit_names.contains(name)),
        );
        for (name, descriptor) in handover.descriptor_variables.into_iter().zip(&descriptors) {
            command.env(name, descriptor.as_raw_fd().to_string());
        }
        descriptors
    }
}
