//! What the supervisor knows about one local rank.

use std::cell::RefCell;
use std::io::{self, PipeWriter};
use std::os::fd::OwnedFd;
use std::process::ExitStatus;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use respare_process_manager::ProcessManager;
use respare_rank_ipc::{
    CallArrival, ControlBlock, LaunchRecord, NO_LIMIT, RankIdentity, ResumeState,
    SharedControlBlock, SnapshotSize, SupervisorMessage,
};
use respare_shard::{Part, SlotLoan};
use respare_types::ranks::{GenerationPlan, RankFailure};
use respare_types::{Generation, Rank};
use tokio::sync::oneshot;

use crate::buffers::NextBuffer;
use crate::connection::{MessageSender, NewConnection};
use crate::event_loop::{Context, ProcessInput};
use crate::growth::GrowthForecast;
use crate::restore::RestoreProgress;
use crate::signals::RankSignals;
use crate::watchdog::Activity;

/// The life of a rank within one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// A new process has yet to start the generation.
    Launching,
    /// A process of an earlier generation has yet to start this one.
    RollingBack,
    /// Before the first checkpoint call.
    Initializing,
    Computing,
    Finalized,
    /// Finalized, and exited with status 0.
    Exited,
    Failed,
}

/// One local rank in one generation.
pub(crate) struct LocalRank {
    pub rank: Rank,
    pub process: Option<RankProcess>,
    pub stage: Stage,
    /// The limit of the control block once the rank has made its first checkpoint call.
    limit: u64,
    /// The call at which the rank waits for the supervisor.
    pub arrival: Option<CallArrival>,
    /// The number of checkpoint calls of a finalized rank; 0 before.
    pub final_call_count: u64,
    /// `None` before the first checkpoint call.
    pub uses_restart_files: Option<bool>,
    pub uses_images: bool,
    /// Images: known once the rank has computed, in this generation or an earlier one.
    pub launch: Option<LaunchRecord>,
    /// The sizes at the latest call at which the rank stopped.
    pub size: SnapshotSize,
    pub restart_file_bytes: usize,
    pub next_buffer: NextBuffer,
    pub growth: GrowthForecast,
    pub restore: RestoreProgress,
    /// The channels that arrived before the rank started the generation.
    pub pending_channels: Vec<(SupervisorMessage, OwnedFd)>,
    pub activity: Activity,
    pub signals: RankSignals,
    /// The reported crash that lacks the exit status of the rank's wrapper.
    pub pending_failure: Option<RankFailure>,
    pub tree: crate::trees::RankTree,
}

impl LocalRank {
    pub fn new(rank: Rank, plan: &GenerationPlan) -> Self {
        Self {
            rank,
            process: None,
            stage: Stage::Launching,
            limit: if plan.hold_first_call { 0 } else { NO_LIMIT },
            arrival: None,
            final_call_count: 0,
            uses_restart_files: None,
            uses_images: false,
            launch: None,
            size: SnapshotSize::default(),
            restart_file_bytes: 0,
            next_buffer: NextBuffer::Absent,
            growth: GrowthForecast::default(),
            restore: RestoreProgress::Waiting,
            pending_channels: Vec::new(),
            activity: Activity::default(),
            signals: RankSignals::default(),
            pending_failure: None,
            tree: Default::default(),
        }
    }

    /// Returns whether the rank has passed `Stage::Initializing` without failing.
    pub fn is_initialized(&self) -> bool {
        self.stage == Stage::Computing || self.is_finalized()
    }

    pub fn needs_process(&self) -> bool {
        self.stage == Stage::Launching && self.process.is_none()
    }

    pub fn is_finalized(&self) -> bool {
        matches!(self.stage, Stage::Finalized | Stage::Exited)
    }

    /// Returns the control block if its `next_call` belongs to this generation.
    pub fn get_control(&self) -> Option<&ControlBlock> {
        self.process.as_ref().filter(|_| self.stage == Stage::Computing)?.get_control()
    }

    pub fn set_progress_paused(&self, is_paused: bool) {
        if let Some(control) = self.get_control() {
            control.is_progress_paused.store(is_paused, Ordering::Relaxed);
        }
    }

    pub fn get_limit(&self) -> u64 {
        self.limit
    }

    /// Sets the first call that the rank may not pass, and releases it from an earlier one.
    pub fn set_limit(&mut self, limit: u64) {
        self.limit = limit;
        self.get_control().inspect(|control| control.set_limit(limit));
        if self.arrival.take_if(|arrival| arrival.call < limit).is_some() {
            self.send(&SupervisorMessage::Continue { is_stop_requested: false }, None);
        }
    }

    pub fn send(&self, message: &SupervisorMessage, descriptor: Option<OwnedFd>) {
        if let Some(session) = self.process.as_ref().and_then(|process| process.session.as_ref()) {
            session.sender.send(message, descriptor.into_iter().collect());
        }
    }
}

/// The generation of a process, shared with the task that labels its stderr.
#[derive(Clone)]
pub(crate) struct SharedGeneration(Arc<AtomicU64>);

impl SharedGeneration {
    pub fn get(&self) -> Generation {
        Generation(self.0.load(Ordering::Relaxed))
    }

    pub fn set(&self, generation: Generation) {
        self.0.store(generation.0, Ordering::Relaxed);
    }
}

/// A launched process, which is the rank itself or a wrapper around it.
pub(crate) struct RankProcess {
    /// A rank with images gets them when it joins.
    pub settings: respare_rank_ipc::process_tree::LaunchSettings,
    pub identity: RankIdentity,
    pub pid: u32,
    /// The inodes of the pipes of its stdout and stderr.
    pub stream_inodes: [u64; 2],
    /// The newest generation that the process has started.
    pub generation: SharedGeneration,
    pub exit_status: Option<ExitStatus>,
    /// With regions, the peak of the rank's anonymous memory before its first checkpoint call.
    pub initialization_bytes: Option<usize>,
    pub session: Option<RankConnection>,
    pub tree_manager: Option<crate::trees::TreeManager>,
    /// The slots that the rank may be writing. They must not be reused before the rank
    /// answers or is gone.
    pub lent_buffer: Option<SlotLoan>,
    /// The snapshot that the rank may be reading, likewise.
    pub lent_snapshot: Option<Part>,
    /// The directory to which the rank may be writing restart files, likewise.
    pub restart_directory: Option<tempfile::TempDir>,
    /// It removes the files of MPI when its last process is gone.
    pub process_manager: Option<Rc<RefCell<ProcessManager>>>,
    kill_sender: Option<oneshot::Sender<()>>,
}

/// The connection to the process that has called the rank library.
pub(crate) struct RankConnection {
    pub pid: u32,
    pub can_roll_back_in_place: bool,
    pub is_connected: bool,
    pub control: Arc<SharedControlBlock>,
    sender: MessageSender,
    /// Closing it kills the process.
    death_pipe: Option<PipeWriter>,
}

impl Drop for RankConnection {
    fn drop(&mut self) {
        self.control.cpu_lender.close();
    }
}

impl RankProcess {
    /// Dropping `kill_sender` must kill `pid`.
    pub fn new(identity: RankIdentity, pid: u32, kill_sender: oneshot::Sender<()>) -> Self {
        Self {
            identity,
            pid,
            stream_inodes: [0; 2],
            generation: SharedGeneration(Arc::new(identity.launch_generation.0.into())),
            exit_status: None,
            initialization_bytes: None,
            session: None,
            tree_manager: None,
            lent_buffer: None,
            lent_snapshot: None,
            restart_directory: None,
            process_manager: None,
            settings: Default::default(),
            kill_sender: Some(kill_sender),
        }
    }

    pub fn open_session(
        &mut self,
        context: &Context,
        connection: NewConnection,
        can_roll_back_in_place: bool,
    ) -> io::Result<()> {
        let (control, control_file) = SharedControlBlock::create()?;
        let control = context.lease_registry.add_rank(control);
        let (pipe_reader, pipe_writer) = io::pipe()?;
        let pid = connection.pid;
        let sender = connection.serve(self.identity, context.inputs.clone());
        let rank_count = context.config.layout.rank_count;
        sender.send(
            &SupervisorMessage::Welcome { rank_count },
            vec![control_file, pipe_reader.into()],
        );
        let death_pipe = Some(pipe_writer);
        let is_connected = true;
        self.session = Some(RankConnection {
            pid,
            can_roll_back_in_place,
            is_connected,
            control,
            sender,
            death_pipe,
        });
        Ok(())
    }

    /// Tells the process to start the generation of `plan`, and wakes it from any wait.
    pub fn start_generation(&self, plan: &GenerationPlan) {
        let Some(session) = &self.session else { return };
        session.control.start_generation(plan.generation);
        let resume = plan.resume.map(|point| ResumeState {
            mean_snapshot_bytes: point.mean_snapshot_bytes,
            step: point.step,
            is_stop_requested: point.stop_requested,
        });
        let message = SupervisorMessage::StartGeneration { generation: plan.generation, resume };
        session.sender.send(&message, Vec::new());
    }

    pub fn get_control(&self) -> Option<&ControlBlock> {
        self.session.as_ref().map(|session| &**session.control)
    }

    /// Returns the pid of the rank itself, as far as it is known.
    pub fn get_rank_pid(&self) -> u32 {
        self.session.as_ref().map_or(self.pid, |session| session.pid)
    }

    pub fn is_connected(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_connected)
    }

    /// The kernel closes the socket of a process only after its last access to memory.
    pub fn is_gone(&self) -> bool {
        self.exit_status.is_some() && !self.is_connected()
    }

    pub fn record_end(&mut self, input: &ProcessInput) {
        match (input, &mut self.session) {
            (ProcessInput::Exited(status), _) => self.exit_status = Some(*status),
            (ProcessInput::Disconnected, Some(session)) => session.is_connected = false,
            _ => {}
        }
    }

    pub fn kill(&mut self) {
        self.kill_sender = None;
        if let Some(session) = &mut self.session {
            session.death_pipe = None;
        }
    }
}
