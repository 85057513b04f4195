//! The process manager of one node in one generation.

use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex};

use respare_net::exchange::Exchange;
use respare_preload::PreloadLibrary;
use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::{JobId, Layout, Rank};
use tokio::net::UnixListener;
use tokio::task::JoinSet;

use crate::cleanup::{
    MARKER_DIRECTORY, MARKER_DIRECTORY_VARIABLE, MARKER_LIBRARY, SessionDirectory,
    record_mapped_segments,
};
use crate::fence::{Fence, format_directory_name};
use crate::launcher::{Proxies, bind_proxy_listener};
use crate::pmi::PmiServer;
use crate::pmix::{PmixServer, Setup, StartingPmixServer};
use crate::session::Session;
use crate::{MpiKind, MpiSettings, environment};

#[derive(Clone, Debug)]
pub struct ProcessManagerConfig {
    pub settings: MpiSettings,
    pub job: JobId,
    pub layout: Layout,
    /// Whether the host runs more ranks than it has CPUs. Waiting ranks then yield.
    pub is_oversubscribed: bool,
    /// A directory in RAM. Those of the job's agents on one host are the same or siblings. Whoever
    /// removes it after a killed agent first calls [`remove_orphaned_segments`](crate::remove_orphaned_segments) on it.
    pub ram_directory: PathBuf,
}

enum PendingServer<'a> {
    Pmi,
    Pmix(StartingPmixServer),
    Launcher(&'a str, UnixListener),
}

enum Server {
    Pmi(PmiServer),
    Pmix(PmixServer),
    Launcher(Proxies),
}

/// Serves the local ranks of one generation. Drop it after they are dead: that removes their files.
pub struct ProcessManager {
    session: Arc<Session>,
    server: Server,
    preload_libraries: Vec<PreloadLibrary>,
    _tasks: JoinSet<()>,
    _directory: SessionDirectory,
}

impl ProcessManager {
    /// Kills the ranks of earlier generations on this host and prepares the start of the new ones.
    ///
    /// It waits for all workers, and for the site's launcher, so the caller must be able to cancel
    /// it. `on_failure` receives `MPI_Abort` and the failures of the process manager.
    ///
    /// # Panics
    /// If `config.settings` is not enabled.
    pub async fn start(
        config: ProcessManagerConfig,
        exchange: Exchange,
        on_failure: impl Fn(RankFailure) + Send + Sync + 'static,
    ) -> Result<Self, RankFailure> {
        let (generation, worker_index) = (exchange.get_generation(), exchange.get_worker_index());
        let create_failure = |kind| {
            let rank = Rank(config.layout.get_worker_ranks(worker_index).start);
            move |error: io::Error| RankFailure {
                rank,
                kind,
                description: format!("cannot start under MPI: {error}"),
            }
        };
        let create_error = create_failure(RankFailureKind::Errored);
        let create_crash = create_failure(RankFailureKind::Crashed);
        // A helper process that disconnects was killed; any other error would recur.
        let classify_error = |error: io::Error| match error.kind() {
            UnexpectedEof | ConnectionReset | BrokenPipe => create_crash(error),
            _ => create_error(error),
        };

        let path = config.ram_directory.join(format_directory_name(config.job, &exchange));
        let directory = SessionDirectory::create(path.clone()).map_err(create_error)?;
        // Open MPI 5 takes the number after the @ as the low 16 bits of its job identifier.
        let namespace = format!("respare-{}@{generation}", config.job);
        // The PMIx server starts while old ranks exit. The launcher starts after the barrier in
        // `Fence::create_for_job`, when every worker listens.
        let pending_server = match (&config.settings.launcher, config.settings.kind) {
            (Some(command), _) => bind_proxy_listener(&namespace, worker_index)
                .map(|listener| PendingServer::Launcher(command, listener)),
            (None, MpiKind::Pmi) => Ok(PendingServer::Pmi),
            (None, MpiKind::Pmix) => {
                let setup = Setup {
                    library: config.settings.pmix_library.clone(),
                    namespace: namespace.clone(),
                    directory: path.clone(),
                    layout: config.layout,
                    worker_index,
                };
                StartingPmixServer::spawn(&setup).await.map(PendingServer::Pmix)
            }
            (None, MpiKind::None) => panic!("a program without MPI has no process manager"),
        };
        let pending_server = pending_server.map_err(classify_error)?;
        let session = Arc::new(Session {
            layout: config.layout,
            is_oversubscribed: config.is_oversubscribed,
            fence: Fence::create_for_job(config.job, &config.ram_directory, &exchange)
                .await
                .map_err(create_crash)?,
            exchange,
            directory: path,
            namespace,
            connected_ranks: Mutex::default(),
            on_failure: Box::new(on_failure),
        });
        let mut tasks = JoinSet::new();
        let server = match pending_server {
            PendingServer::Pmi => PmiServer::start(&session, &mut tasks).map(Server::Pmi),
            PendingServer::Pmix(server) => {
                server.wait_until_ready(&session, &mut tasks).await.map(Server::Pmix)
            }
            PendingServer::Launcher(command, listener) => {
                Proxies::start(&session, command, listener, &mut tasks).await.map(Server::Launcher)
            }
        };
        let server = server.map_err(classify_error)?;
        let must_yield = config.is_oversubscribed && config.settings.links_ucx;
        let libraries =
            [MARKER_LIBRARY].into_iter().chain(must_yield.then_some(environment::YIELD_LIBRARY));
        let preload_libraries = libraries
            .map(PreloadLibrary::create)
            .collect::<io::Result<_>>()
            .map_err(create_error)?;
        Ok(Self { session, server, preload_libraries, _tasks: tasks, _directory: directory })
    }

    /// Adds the environment and the inherited file descriptors of the local `rank`, once per rank.
    pub fn configure_rank(&mut self, rank: Rank, command: &mut Command) {
        environment::remove_launcher_variables(command);
        environment::configure_libraries(&self.session, command);
        match &mut self.server {
            Server::Pmi(server) => server.configure_rank(&self.session, rank, command),
            Server::Pmix(server) => server.configure_rank(&self.session, rank, command),
            Server::Launcher(proxies) => proxies.configure_rank(rank, command),
        }
        command.env(MARKER_DIRECTORY_VARIABLE, self.session.directory.join(MARKER_DIRECTORY));
        self.preload_libraries.iter().for_each(|library| library.add_to_command(command));
    }

    /// Records the process that was started for a local rank, before the runtime runs again.
    pub fn add_rank_process(&self, pid: u32) {
        self.session.fence.add_rank_process(pid);
    }

    /// Checks that every local rank has joined this job's `MPI_COMM_WORLD`, and that nobody else
    /// has. Call it when all of them compute: an MPI that ignores its process manager silently runs
    /// one job per rank.
    pub fn verify_world(&self) -> Result<(), RankFailure> {
        let session = &*self.session;
        session.guard_ranks(false).map_err(|description| session.create_crash(description))?;
        let kind = match self.server {
            Server::Pmi(_) => MpiKind::Pmi,
            Server::Pmix(_) => MpiKind::Pmix,
            Server::Launcher(_) => {
                let mut pids = session.fence.list_rank_processes().into_iter();
                let result =
                    pids.try_for_each(|pid| record_mapped_segments(&session.directory, pid));
                let describe = |error| format!("cannot record its shared memory: {error}");
                return result.map_err(|error| session.create_crash(describe(error)));
            }
        };
        let connected_ranks = session.connected_ranks.lock().unwrap();
        match session.get_local_ranks().find(|rank| !connected_ranks.contains(rank)) {
            None => Ok(()),
            Some(rank) => Err(RankFailure {
                rank: Rank(rank),
                kind: RankFailureKind::Errored,
                description: format!(
                    "has not joined the MPI job of {} ranks through {kind}; call MPI_Init before \
                     the first checkpoint, and use --mpi pmi for the MPICH family or --mpi pmix \
                     for Open MPI",
                    session.layout.rank_count
                ),
            }),
        }
    }
}
