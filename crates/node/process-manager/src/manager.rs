//! The process manager of one node in one generation.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use respare_net::exchange::Exchange;
use respare_preload::PreloadLibrary;
use respare_rank_ipc::environment::{LAUNCHER_RANK_VARIABLES, PMI_RANK, PMIX_RANK};
use respare_types::ranks::{RankFailure, RankFailureKind};
use respare_types::{JobId, Layout, Rank};
use tokio::task::JoinSet;

use crate::cleanup::{
    GenerationDirectory, MARKER_DIRECTORY, MARKER_DIRECTORY_VARIABLE, MARKER_LIBRARY,
    record_mapped_segments,
};
use crate::context::{GenerationContext, ManagerFailure, is_disconnection};
use crate::fence::{FILTER_DIRECTORY_VARIABLE, Fence, format_directory_name};
use crate::launcher::contact::ContactCheck;
use crate::launcher::{Launcher, Proxies, bind_proxy_listener};
use crate::pmi::PmiServer;
use crate::pmix::PmixServer;
use crate::{MpiKind, MpiSettings, environment};

#[derive(Clone, Debug)]
pub struct ProcessManagerConfig {
    pub settings: MpiSettings,
    pub job: JobId,
    pub layout: Layout,
    /// Whether the host runs more ranks than it has CPUs. Waiting ranks then yield.
    pub is_oversubscribed: bool,
    pub failure_timeout: Duration,
    /// A directory in RAM. Those of the job's agents on one host are the same or siblings. Whoever
    /// removes it after a killed agent first calls [`remove_orphaned_segments`](crate::remove_orphaned_segments) on it.
    pub ram_directory: PathBuf,
}

enum Server {
    /// With [`MpiKind::Auto`] both interfaces are offered.
    BuiltIn {
        pmi: Option<PmiServer>,
        pmix: Option<PmixServer>,
    },
    Launcher(Proxies),
}

/// Serves the local ranks of one generation. Drop it after they are dead: that removes their files.
pub struct ProcessManager {
    context: Arc<GenerationContext>,
    settings: MpiSettings,
    server: Server,
    preload_libraries: Vec<PreloadLibrary>,
    _tasks: JoinSet<()>,
    _directory: GenerationDirectory,
}

impl ProcessManager {
    /// Prepares the start of the local ranks.
    ///
    /// If they are known to use MPI, it first kills the ranks of earlier generations on this host,
    /// and waits for all workers and for the site's launcher, so the caller must be able to cancel
    /// it. Otherwise that happens when a rank calls `MPI_Init`. `on_failure` receives `MPI_Abort`
    /// and the failures of the process manager.
    ///
    /// # Panics
    /// If `config.settings` is not enabled.
    pub async fn start(
        config: ProcessManagerConfig,
        exchange: Exchange,
        on_failure: impl Fn(ManagerFailure) + Send + Sync + 'static,
    ) -> Result<Self, ManagerFailure> {
        let (generation, worker_index) = (exchange.get_generation(), exchange.get_worker_index());
        let create_failure = |kind| {
            let rank = Rank(config.layout.get_worker_ranks(worker_index).start);
            move |error: io::Error| {
                let description = format!("cannot start under MPI: {error}");
                ManagerFailure::Rank(RankFailure { ending: None, rank, kind, description })
            }
        };
        let create_error = create_failure(RankFailureKind::Errored);
        let create_crash = create_failure(RankFailureKind::Crashed);
        let settings = config.settings;
        assert!(settings.is_enabled(), "a program without MPI has no process manager");

        let path = config.ram_directory.join(format_directory_name(config.job, &exchange));
        let directory = GenerationDirectory::create(path.clone())?;
        let context = Arc::new(GenerationContext {
            layout: config.layout,
            application_ends: settings
                .applications
                .iter()
                .filter(|_| !settings.is_multi_prog)
                .map(|application| application.ranks.end)
                .collect(),
            interface: settings.interface.clone(),
            processor_variables: settings.processor_variables.clone(),
            rank_localities: settings.rank_localities.clone(),
            is_oversubscribed: config.is_oversubscribed,
            fence: Fence::new(config.job, config.ram_directory, path.clone()),
            exchange,
            directory: path,
            // Open MPI 5 takes the number after the @ as the low 16 bits of its job identifier.
            namespace: format!("respare-{}@{generation}", config.job),
            connected_ranks: Default::default(),
            is_closed: false.into(),
            on_failure: Box::new(on_failure),
        });
        for rank in context.get_local_ranks().map(Rank) {
            std::fs::create_dir_all(environment::get_window_directory(&context, rank))?;
        }
        let mut tasks = JoinSet::new();
        let exclude_old_ranks = async || {
            let result = context.fence.exclude_old_ranks(&context.exchange).await;
            result.map_err(|error| context.classify_error("cannot start under MPI", error))
        };
        let server = if let Some(command) = &settings.launcher {
            // The launcher starts after the barrier, when every worker listens.
            let listener = bind_proxy_listener(&context.namespace, worker_index)?;
            exclude_old_ranks().await?;
            let launcher =
                Launcher { command, environment_changes: &settings.launcher_environment_changes };
            let proxies =
                Proxies::start(&context, launcher, listener, config.failure_timeout, &mut tasks)
                    .await;
            Server::Launcher(proxies.map_err(|error| {
                match is_disconnection(&error) || error.kind() == io::ErrorKind::TimedOut {
                    true => create_crash(error),
                    false => create_error(error),
                }
            })?)
        } else {
            let pmi =
                (settings.kind != MpiKind::Pmix).then(|| PmiServer::start(&context, &mut tasks));
            let pmix = (settings.kind != MpiKind::Pmi)
                .then(|| PmixServer::start(&context, &settings, &mut tasks));
            let pmi = pmi.transpose()?;
            let pmix = pmix.transpose()?;
            if settings.is_required() {
                exclude_old_ranks().await?;
            }
            Server::BuiltIn { pmi, pmix }
        };
        let libraries = [MARKER_LIBRARY, environment::YIELD_LIBRARY].into_iter();
        let preload_libraries = libraries.map(PreloadLibrary::create).collect::<io::Result<_>>()?;
        Ok(Self {
            context,
            settings,
            server,
            preload_libraries,
            _tasks: tasks,
            _directory: directory,
        })
    }

    /// Returns whether the local ranks have begun to compute without MPI.
    pub fn is_unused(&self) -> bool {
        self.context.is_closed.load(Ordering::Relaxed)
    }

    /// Returns whether the MPI library of the local `rank` has contacted its process manager.
    pub fn has_connected(&self, rank: Rank) -> bool {
        self.context.connected_ranks.lock().unwrap().contains(&rank.0)
    }

    /// Returns whether the site's launcher has lost or ended one of its processes on this node.
    pub fn has_lost_launcher(&self) -> bool {
        matches!(&self.server, Server::Launcher(proxies) if proxies.has_lost_process())
    }

    /// Returns the check that updates `has_connected`, if the site's launcher listens on TCP.
    pub fn create_contact_check(&self, rank: Rank) -> Option<ContactCheck> {
        let Server::Launcher(proxies) = &self.server else { return None };
        let ports = proxies.ports.get(&rank).filter(|ports| !ports.is_empty())?.clone();
        Some(ContactCheck { context: self.context.clone(), rank, ports })
    }

    /// Adds the environment of the local `rank`, once per rank. Returns the descriptors that the
    /// rank must inherit under the same numbers.
    pub fn configure_rank(&mut self, rank: Rank, command: &mut Command) -> Vec<OwnedFd> {
        environment::remove_launcher_variables(command);
        if let Server::Launcher(proxies) = &self.server {
            proxies.apply_variables(rank, command, &self.settings.launcher_environment_changes);
        }
        environment::configure_libraries(&self.context, rank, command);
        let descriptors = match &mut self.server {
            Server::BuiltIn { pmi, pmix } => {
                if pmi.is_some() && pmix.is_some() {
                    // MPICH 5 aborts if it finds both. A build without PMI-1 falls back to PMIx.
                    command.env("MPIR_CVAR_PMI_VERSION", "1");
                }
                if let Some(server) = pmix {
                    server.configure_rank(&self.context, rank, command);
                }
                pmi.iter_mut().map(|pmi| pmi.configure_rank(&self.context, rank, command)).collect()
            }
            Server::Launcher(proxies) => proxies.configure_rank(&self.context, rank, command),
        };
        let is_set = |name: &&str| command.get_envs().any(|it| it.0 == *name && it.1.is_some());
        let names = Vec::from_iter([PMI_RANK, PMIX_RANK].into_iter().filter(is_set));
        command.env(LAUNCHER_RANK_VARIABLES, names.join(" "));
        command.env(MARKER_DIRECTORY_VARIABLE, self.context.directory.join(MARKER_DIRECTORY));
        command.env(FILTER_DIRECTORY_VARIABLE, &self.context.directory);
        self.preload_libraries.iter().for_each(|library| library.add_to_command(command));
        descriptors
    }

    /// Records the process that was started for a local rank, before the runtime runs again.
    pub fn add_rank_process(&self, pid: u32) {
        self.context.fence.add_rank_process(pid);
    }

    /// Checks that every local rank has joined this job's `MPI_COMM_WORLD`, and that nobody else
    /// has. Call it when all of them compute: an MPI that ignores its process manager silently runs
    /// one job per rank.
    pub fn verify_world(&self) -> Result<(), ManagerFailure> {
        let context = &*self.context;
        if !self.settings.is_required() && context.connected_ranks.lock().unwrap().is_empty() {
            context.is_closed.store(true, Ordering::Relaxed);
            return Ok(());
        }
        context.guard_ranks(false)?;
        if let Server::Launcher(_) = self.server {
            let result =
                record_mapped_segments(&context.directory, &context.fence.list_mapped_files());
            return result
                .map_err(|error| context.classify_error("cannot record its shared memory", error));
        }
        let connected_ranks = context.connected_ranks.lock().unwrap();
        match context.get_local_ranks().find(|rank| !connected_ranks.contains(rank)) {
            None => Ok(()),
            Some(rank) => Err(ManagerFailure::Rank(RankFailure {
                ending: None,
                rank: Rank(rank),
                kind: RankFailureKind::Errored,
                description: format!(
                    "has not joined the MPI job of {} ranks with --mpi {}; call MPI_Init before the \
                     first checkpoint, and omit --mpi",
                    context.layout.rank_count, self.settings.kind
                ),
            })),
        }
    }
}
