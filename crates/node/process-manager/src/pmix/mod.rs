//! PMIx for Open MPI. libpmix runs in a child process of the agent, one per generation.
//!
//! libpmix keeps global state, starts threads and changes the environment. In a process of its own
//! it cannot leak from one generation into the next, and its crash costs a rollback, not a shard.

mod library;
pub(crate) mod server;

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

use respare_net::frame::{read_frame, write_frame};
use respare_types::{Layout, Rank};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::process::Child;
use tokio::task::JoinSet;

use crate::session::Session;
use crate::{PMIX_SERVER_SUBCOMMAND, environment};

/// The agent's first message to the server process, which answers with a [`SetupResult`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub library: PathBuf,
    pub namespace: String,
    pub directory: PathBuf,
    pub layout: Layout,
    pub worker_index: u32,
}

type Environment = Vec<(String, String)>;
/// The environment of each local rank, or an error message.
type SetupResult = Result<Vec<Environment>, String>;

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
    environments: Vec<Environment>,
    _process: Child,
}

/// A server process that is loading libpmix.
pub(crate) struct StartingPmixServer {
    stream: UnixStream,
    process: Child,
}

impl StartingPmixServer {
    pub async fn spawn(setup: &Setup) -> io::Result<Self> {
        let (mut stream, server_stream) = UnixStream::pair()?;
        let mut command = Command::new("/proc/self/exe");
        command
            .arg0("respare")
            .arg(PMIX_SERVER_SUBCOMMAND)
            .stdin(OwnedFd::from(server_stream.into_std()?))
            .stdout(Stdio::null());
        environment::remove_launcher_variables(&mut command);
        // The server neither binds ranks nor shares its topology, so it need not discover one.
        command.env("HWLOC_SYNTHETIC", "pu:1").env("HWLOC_PLUGINS_PATH", "/nonexistent");
        // The other stores create shared memory files; the server tells its clients.
        environment::set_default(&mut command, "PMIX_MCA_gds", "hash");
        let process = tokio::process::Command::from(command).kill_on_drop(true).spawn()?;
        write_frame(&mut stream, setup).await?;
        Ok(Self { stream, process })
    }

    pub async fn wait_until_ready(
        mut self,
        session: &Arc<Session>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<PmixServer> {
        let result: SetupResult = read_frame(&mut self.stream).await?;
        let environments = result.map_err(io::Error::other)?;
        let session = session.clone();
        tasks.spawn(async move {
            let Err(error) = relay_notifications(&session, self.stream).await;
            session.report_crash(format!("lost its PMIx server: {error}"));
        });
        Ok(PmixServer { environments, _process: self.process })
    }
}

impl PmixServer {
    pub fn configure_rank(&self, session: &Session, rank: Rank, command: &mut Command) {
        let local_ranks = session.get_local_ranks();
        let local_rank = rank.0 - local_ranks.start;
        // With any other component, Open MPI 4 ignores the PMIx server and starts as a singleton.
        command.env("OMPI_MCA_schizo", "ompi");
        // Wrapper scripts read the OMPI_COMM_WORLD variables, for example to choose a GPU.
        command
            .envs(self.environments[local_rank as usize].iter().cloned())
            .env("OMPI_COMM_WORLD_RANK", rank.to_string())
            .env("OMPI_COMM_WORLD_SIZE", session.layout.rank_count.to_string())
            .env("OMPI_COMM_WORLD_LOCAL_RANK", local_rank.to_string())
            .env("OMPI_COMM_WORLD_LOCAL_SIZE", local_ranks.len().to_string());
    }
}

async fn relay_notifications(
    session: &Session,
    mut stream: UnixStream,
) -> io::Result<std::convert::Infallible> {
    let (mut reader, mut writer) = stream.split();
    // libpmix has one fence over the whole job in progress at a time.
    let (fence_sender, mut fences) = tokio::sync::mpsc::channel(1);
    let read_notifications = async {
        loop {
            match read_frame(&mut reader).await? {
                Notification::Connected(rank) => session.record_connection(rank),
                Notification::Fence(data) => drop(fence_sender.send(data).await),
                Notification::Abort { rank, error_code, message } => {
                    session.report_abort(rank, error_code, &message);
                }
            }
        }
    };
    let run_fences = async {
        let mut barrier_index = 0;
        loop {
            let data = fences.recv().await.expect("the sender outlives this future");
            let contributions = session.run_barrier(barrier_index, data).await;
            write_frame(&mut writer, &contributions.concat()).await?;
            barrier_index += 1;
        }
    };
    tokio::select! {
        result = read_notifications => result,
        result = run_fences => result,
    }
}
