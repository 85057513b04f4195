//! PMIx for Open MPI. libpmix runs in a child process of the agent, one per generation.
//!
//! libpmix keeps global state, starts threads and changes the environment. In a process of its own
//! it cannot leak from one generation into the next, and its crash costs a rollback, not a shard.
//!
//! Ranks get the address of a socket that the agent binds, and the server process relays their
//! connections to libpmix. So that process can start when the first rank connects, with the library
//! that the rank has loaded, and never starts for a program without PMIx.

mod library;
pub(crate) mod server;

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use respare_net::frame::{read_chunked, write_chunked};
use respare_preload::PreloadLibrary;
use respare_types::locality::RankLocalities;
use respare_types::{Layout, Rank};
use serde::{Deserialize, Serialize};
use tokio::io::unix::AsyncFd;
use tokio::net::UnixStream;
use tokio::process::Child;
use tokio::task::JoinSet;

use crate::context::{GenerationContext, is_disconnection};
use crate::detection::{PMIX_LIBRARY_VARIABLE, find_pmix_library};
use crate::{MpiKind, MpiSettings, PMIX_SERVER_SUBCOMMAND, environment};

/// The agent's first message to the server process, which answers with a [`SetupResult`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub library: PathBuf,
    pub namespace: String,
    pub directory: PathBuf,
    pub layout: Layout,
    pub application_ends: Vec<u32>,
    pub worker_index: u32,
    pub rank_localities: RankLocalities,
}

/// Holds an error message.
type SetupResult = Result<(), String>;

/// The namespace of the server itself, in which it has rank 0.
const SERVER_NAMESPACE: &str = "respare-server";

/// A later message from the server process.
#[derive(Serialize, Deserialize)]
enum Notification {
    Connected(Rank),
    /// All local ranks are in a fence. The agent answers with the data of all nodes.
    Fence(Vec<u8>),
    Abort {
        rank: Rank,
        error_code: i32,
        message: String,
    },
}

pub(crate) struct PmixServer {
    address: SocketAddr,
}

struct ServerProcess {
    stream: UnixStream,
    _process: Child,
}

const PEER_OWNER_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/peer_owner.so"));

impl ServerProcess {
    /// Starts the process with the agent's socket as its stdin and `listener` as its stdout.
    async fn spawn(
        context: &GenerationContext,
        library: PathBuf,
        listener: TcpListener,
    ) -> io::Result<Self> {
        let (mut stream, server_stream) = UnixStream::pair()?;
        let mut command = Command::new(crate::own_executable::find_own_executable());
        command
            .arg0("respare")
            .arg(PMIX_SERVER_SUBCOMMAND)
            .stdin(OwnedFd::from(server_stream.into_std()?))
            .stdout(OwnedFd::from(listener));
        environment::remove_launcher_variables(&mut command);
        // The server neither binds ranks nor shares its topology, so it need not discover one.
        command.env("HWLOC_SYNTHETIC", "pu:1").env("HWLOC_PLUGINS_PATH", "/nonexistent");
        // The other stores create shared memory files.
        command.env("PMIX_MCA_gds", "hash");
        // The process has loaded it when it answers the setup.
        let peer_check = PreloadLibrary::create(PEER_OWNER_LIBRARY)?;
        peer_check.add_to_command(&mut command);
        let process = tokio::process::Command::from(command).kill_on_drop(true).spawn()?;
        let setup = Setup {
            library,
            namespace: context.namespace.clone(),
            directory: context.directory.clone(),
            layout: context.layout,
            application_ends: context.application_ends.clone(),
            worker_index: context.exchange.get_worker_index(),
            rank_localities: context.rank_localities.clone(),
        };
        write_chunked(&mut stream, &setup).await?;
        let result: SetupResult = read_chunked(&mut stream).await?;
        result.map_err(io::Error::other)?;
        Ok(Self { stream, _process: process })
    }
}

/// Waits until a rank connects, and returns `listener` with the connection still pending.
async fn wait_for_connection(listener: TcpListener) -> io::Result<TcpListener> {
    // SAFETY: the `AsyncFd` owns the descriptor, which nothing else closes or replaces.
    let listener = unsafe { AsyncFd::register(listener) }?;
    drop(listener.readable().await?);
    Ok(listener.into_inner())
}

/// Returns the PMIx library of the ranks once one of them connects, and may proceed.
async fn wait_for_library(
    context: &GenerationContext,
    mut listener: TcpListener,
    configured_library: Option<PathBuf>,
) -> io::Result<(PathBuf, TcpListener)> {
    loop {
        listener = wait_for_connection(listener).await?;
        let mapped_files = context.fence.list_mapped_files();
        if let Some(library) = configured_library.as_ref().or(find_pmix_library(&mapped_files)) {
            context.admit_rank(Rank(context.get_local_ranks().start)).await;
            return Ok((library.clone(), listener));
        }
        // The connection is from a rank with a static library, or from an unrelated process.
        drop(listener.accept());
        tracing::warn!(
            "closed a PMIx connection, because no rank has loaded a PMIx library; for a static \
             MPI, set {PMIX_LIBRARY_VARIABLE} to a libpmix.so.2"
        );
    }
}

async fn serve_ranks(
    context: &GenerationContext,
    settings: MpiSettings,
    listener: TcpListener,
) -> io::Result<Infallible> {
    let (library, listener) = match (settings.kind, settings.pmix_library) {
        // The server starts while old ranks exit.
        (MpiKind::Pmix, Some(library)) => (library, listener),
        (_, library) => wait_for_library(context, listener, library).await?,
    };
    let mut process = ServerProcess::spawn(context, library, listener).await?;
    relay_notifications(context, &mut process.stream).await
}

impl PmixServer {
    pub fn start(
        context: &Arc<GenerationContext>,
        settings: &MpiSettings,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        // All local ranks can connect before the server accepts.
        rustix::net::listen(&listener, i32::MAX)?;
        let address = listener.local_addr()?;
        let (context, settings) = (context.clone(), settings.clone());
        tasks.spawn(async move {
            let Err(error) = serve_ranks(&context, settings, listener).await;
            match is_disconnection(&error) {
                true => context.report_crash(format!("lost its PMIx server: {error}")),
                false => (context.on_failure)(error.into()),
            }
        });
        Ok(Self { address })
    }

    pub fn configure_rank(&self, context: &GenerationContext, rank: Rank, command: &mut Command) {
        let local_ranks = context.get_local_ranks();
        let local_rank = rank.0 - local_ranks.start;
        // With any other component, Open MPI 4 ignores the PMIx server and starts as a singleton.
        command.env("OMPI_MCA_schizo", "ompi");
        // The variables of PMIx_server_setup_fork. A client reads the newest URI that it knows.
        for version in ["2", "21", "3", "4", "41"] {
            let uri = format!("{SERVER_NAMESPACE}.0;tcp4://{}", self.address);
            command.env(format!("PMIX_SERVER_URI{version}"), uri);
        }
        command
            .env("PMIX_NAMESPACE", &context.namespace)
            .env("PMIX_RANK", rank.to_string())
            .env("PMIX_HOSTNAME", server::get_node_name(context.exchange.get_worker_index()))
            .env("PMIX_SECURITY_MODE", "native")
            .env("PMIX_GDS_MODULE", "hash")
            .env("PMIX_MCA_gds", "hash")
            .env("PMIX_SERVER_TMPDIR", &context.directory)
            .env("PMIX_SYSTEM_TMPDIR", &context.directory);
        // The handshake waits for the slowest worker; 0 is no timeout.
        command.env("PMIX_MCA_ptl_base_handshake_wait_time", "0");
        // Wrapper scripts read the OMPI_COMM_WORLD variables, for example to choose a GPU.
        command
            .env("OMPI_COMM_WORLD_RANK", rank.to_string())
            .env("OMPI_COMM_WORLD_SIZE", context.layout.rank_count.to_string())
            .env("OMPI_COMM_WORLD_LOCAL_RANK", local_rank.to_string())
            .env("OMPI_COMM_WORLD_NODE_RANK", local_rank.to_string())
            .env("OMPI_COMM_WORLD_LOCAL_SIZE", local_ranks.len().to_string());
    }
}

async fn relay_notifications(
    context: &GenerationContext,
    stream: &mut UnixStream,
) -> io::Result<Infallible> {
    let (mut reader, mut writer) = stream.split();
    // libpmix has one fence over the whole job in progress at a time.
    let (fence_sender, mut fences) = tokio::sync::mpsc::channel(1);
    let read_notifications = async {
        loop {
            match read_chunked(&mut reader).await? {
                Notification::Connected(rank) => context.record_connection(rank),
                Notification::Fence(data) => drop(fence_sender.send(data).await),
                Notification::Abort { rank, error_code, message } => {
                    context.report_abort(rank, error_code, &message);
                }
            }
        }
    };
    let run_fences = async {
        let mut barrier_index = 0;
        loop {
            let data = fences.recv().await.expect("the sender outlives this future");
            let contributions = context.run_barrier(barrier_index, data).await;
            write_chunked(&mut writer, &contributions.concat()).await?;
            barrier_index += 1;
        }
    };
    tokio::select! {
        result = read_notifications => result,
        result = run_fences => result,
    }
}
