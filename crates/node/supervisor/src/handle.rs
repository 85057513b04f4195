//! The agent's handle to the supervisor thread.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use respare_net::{Accepted, Dialer};
use respare_rank_ipc::SharedControlBlock;
use respare_shard::BufferPool;
use respare_types::ranks::{RankCommand, RankEvent};
use tokio::sync::mpsc;

use crate::call_rate::CallRateMonitor;
use crate::event_loop::{Context, Input, InputSender, run_event_loop};
use crate::idle::ProgressWatch;
use crate::lease::{self, LeaseRenewer, create_lease};
use crate::output::spawn_output_service;
use crate::{SharedShard, SupervisorConfig, connection};

/// The first touch of memory stops scaling at about this many threads.
const MAX_HELPER_THREAD_COUNT: usize = 16;
const OVERSUBSCRIBED_RANKS_PER_HELPER_THREAD: usize = 8;

/// Dropping it is `shut_down(false)`.
pub struct Supervisor {
    inputs: InputSender,
    has_direct_termination: Arc<AtomicBool>,
    lease_renewer: LeaseRenewer,
    progress_watch: Arc<ProgressWatch>,
    call_rates: CallRateMonitor,
    thread: Option<JoinHandle<()>>,
}

impl Supervisor {
    /// Starts the supervisor thread, which calls `on_event`.
    pub fn spawn(
        config: SupervisorConfig,
        pool: BufferPool,
        dialer: Dialer,
        on_event: impl Fn(RankEvent<SharedShard>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        crate::spawn::hide_inherited_descriptors()?;
        let rank_count = config.layout.ranks_per_node as usize;
        let helper_thread_count = match config.is_oversubscribed {
            true => rank_count.div_ceil(OVERSUBSCRIBED_RANKS_PER_HELPER_THREAD),
            false => rank_count + 1,
        };
        let runtime = respare_net::runtime::build_with_permanent_threads(
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .max_blocking_threads(helper_thread_count.min(MAX_HELPER_THREAD_COUNT))
                .thread_name("respare-helper"),
        )?;
        let (sender, receiver) = mpsc::unbounded_channel();
        let inputs = InputSender(sender);
        let incarnation = dialer.get_local_peer().incarnation;
        let socket_name = format!("respare-supervisor-{incarnation}");
        let listener = {
            let _guard = runtime.enter();
            connection::bind_listener(&socket_name)?
        };
        runtime.spawn(connection::accept_ranks(listener, inputs.clone()));
        let on_event = Arc::new(on_event);
        let has_direct_termination = Arc::<AtomicBool>::default();
        let (lease_registry, lease_renewer) = create_lease();
        let output = spawn_output_service(&config, inputs.clone())?;
        output.set_lease(lease_registry.node_lease.clone());
        // A restored rank can come from an agent with other unprotected directories.
        {
            let _guard = runtime.enter();
            let name = [output.get_socket_name(), lease::SOCKET_SUFFIX].concat();
            runtime.spawn(lease_registry.serve_processes(connection::bind_listener(&name)?));
        }
        let progress_watch = Arc::<ProgressWatch>::default();
        let context = Context {
            progress_watch: progress_watch.clone(),
            lease_registry,
            has_direct_termination: has_direct_termination.clone(),
            output: output.into(),
            ram_directory: config.ram_directory.join(incarnation.to_string()),
            image_runtime: Default::default(),
            config,
            pool,
            dialer,
            socket_name,
            inputs: inputs.clone(),
            on_event: on_event.clone(),
        };
        // The kernel kills the ranks when the thread that launched them ends.
        let thread = thread::Builder::new().name("respare-ranks".into()).spawn(move || {
            let run = || runtime.block_on(run_event_loop(context, receiver));
            if catch_unwind(AssertUnwindSafe(run)).is_err() {
                let message = "internal error: the supervisor of the ranks panicked";
                on_event(RankEvent::NodeFault(message.into()));
            }
        })?;
        Ok(Self {
            inputs,
            has_direct_termination,
            lease_renewer,
            progress_watch,
            call_rates: CallRateMonitor::default(),
            thread: Some(thread),
        })
    }

    pub fn send(&self, command: RankCommand<SharedShard>) {
        self.inputs.send(Input::Command(command));
    }

    /// Reports that this process has received signal `number`, which the ranks may get too.
    pub fn report_agent_signal(&self, number: i32) {
        self.inputs.send(Input::AgentSignal(number));
    }

    /// Returns whether the ranks have received a SIGTERM from outside the job.
    pub fn has_direct_termination(&self) -> bool {
        self.has_direct_termination.load(Ordering::Relaxed) && !crate::is_termination_from_rank()
    }

    /// Begins or ends the time without a coordinator. A long pause stops the ranks and their descendants, and
    /// then needs a rollback.
    pub fn set_ranks_paused(&self, is_paused: bool) {
        self.inputs.send(Input::SetPaused(is_paused));
    }

    /// After the first call, the ranks suspend themselves at the last `deadline`. Repeat the call
    /// periodically, since a step of the real-time clock can end the lease earlier.
    pub fn renew_leases(&mut self, deadline: Instant) {
        self.lease_renewer.renew_leases(deadline);
    }

    /// Returns whether all ranks progress, so that the supervisor's thread sleeps. After the first call, that
    /// thread relies on further ones, at least once per heartbeat.
    pub fn watch_progress(&self) -> bool {
        self.progress_watch.sample_ranks(|| self.inputs.send(Input::WatchEnded))
    }

    /// Returns whether every rank has kept its rate of calls, as measured over each `window`.
    pub fn has_steady_ranks(&mut self, window: Duration) -> bool {
        self.call_rates.sample_ranks(self.lease_renewer.get_ranks(), window, Instant::now())
    }

    /// Returns the control blocks of the ranks, as of the last `renew_leases`.
    pub fn list_ranks(&self) -> Vec<Weak<SharedControlBlock>> {
        self.lease_renewer.get_ranks().to_vec()
    }

    /// Reports the end of an outage of a network port.
    pub fn report_network_outage(&self) {
        self.inputs.send(Input::NetworkOutage);
    }

    /// Takes a connection for `Service::Rank` or `Service::Worker`.
    pub fn accept(&self, accepted: Accepted) {
        self.inputs.send(Input::Accepted(accepted));
    }

    /// Kills the ranks, waits for them and removes their directories in RAM.
    pub fn shut_down(self, succeeded: bool) {
        self.inputs.send(Input::ShutDown { succeeded });
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.inputs.send(Input::ShutDown { succeeded: false });
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
