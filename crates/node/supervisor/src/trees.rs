//! Saves and restores the wrapper and background processes of ranks with regions, through their tree managers.
//!
//! A restore uses the images only if every rank of the job has one, since the wrappers see each other's files.
//! Otherwise it repeats all wrappers. See journal/process-tree-images.md.

use std::cell::{OnceCell, RefCell};
use std::ffi::OsStr;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use respare_rank_ipc::environment::SOCKET;
use respare_rank_ipc::process_tree::regions::{TreeImage, TreeReply, TreeRequest};
use respare_rank_ipc::{CallArrival, RankMessage};
use respare_shard::{Part, PartLabel};
use respare_types::Epoch;
use respare_types::ranks::{RankEvent, RankFailure, RankFailureKind};
use serde::{Deserialize, Serialize};

use crate::SupervisorConfig;
use crate::connection::{MessageSender, NewConnection};
use crate::event_loop::{ProcessInput, TaskResult};
use crate::generation::Worker;

/// A larger executable is taken for the program itself.
const MAX_WRAPPER_BYTES: u64 = 64 << 20;

/// The properties on which an image depends.
static HOST: LazyLock<String> =
    LazyLock::new(|| format!("{:?}", respare_image_launcher::describe_host(&[]).ok()));

/// The content of a `PartLabel::ProcessTree`.
#[derive(Serialize, Deserialize)]
struct SavedTree {
    host: String,
    /// An error completes "rank N ...".
    image: Result<Box<TreeImage>, String>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum RestoreStage {
    #[default]
    Finished,
    AwaitingShard,
    Voting,
    /// The programs repeat their initialization, and the managers then restore the members' files.
    Restoring,
    /// Other workers have yet to do so.
    Synchronizing,
}

/// The trees of one worker in one generation.
#[derive(Default)]
pub(crate) struct Trees {
    has_wrappers: OnceCell<bool>,
    stage: RestoreStage,
    /// The error that has ended this generation's restore, and the previous one's.
    failure: RefCell<Option<String>>,
    previous_failure: Option<String>,
}

/// One rank's part in a restore.
#[derive(Default)]
pub(crate) struct RankTree {
    pub image: Option<Box<TreeImage>>,
    /// The first checkpoint call, which the rank may not leave before all members have their files.
    pub first_arrival: Option<CallArrival>,
}

#[derive(Clone, Copy, PartialEq)]
enum ManagerState {
    AwaitingProgram,
    RestoringFiles,
    Restored,
    Running,
    Capturing(Epoch),
    Captured(Epoch),
}

/// The supervisor's end of a tree manager.
pub(crate) struct TreeManager {
    sender: MessageSender,
    state: ManagerState,
    has_members: bool,
}

impl TreeManager {
    fn send_request(&mut self, request: TreeRequest, state: ManagerState) {
        self.sender.send(&request, Vec::new());
        self.state = state;
    }

    /// Returns whether the manager has answered for `epoch`.
    pub fn request_capture(&mut self, epoch: Epoch) -> bool {
        self.continue_unless_in(Some(epoch));
        if self.state == ManagerState::Running {
            self.send_request(TreeRequest::Capture, ManagerState::Capturing(epoch));
        }
        self.state == ManagerState::Captured(epoch)
    }

    pub fn continue_unless_in(&mut self, epoch: Option<Epoch>) {
        if matches!(self.state, ManagerState::Captured(other) if Some(other) != epoch) {
            self.send_request(TreeRequest::Continue, ManagerState::Running);
        }
    }

    /// Returns whether its rank can roll back in place. A member cannot.
    pub fn can_enter_generation(&self) -> bool {
        use ManagerState::{Captured, Capturing, Running};
        !self.has_members && matches!(self.state, Running | Capturing(_) | Captured(_))
    }
}

fn find_executable(program: &OsStr) -> Option<PathBuf> {
    if program.as_encoded_bytes().contains(&b'/') {
        return Some(program.into());
    }
    let directories = std::env::var_os("PATH")?;
    std::env::split_paths(&directories).map(|it| it.join(program)).find(|path| path.is_file())
}

/// Returns whether `path` is a script, or a dynamic executable without the rank library.
fn is_wrapper(path: &Path) -> Option<bool> {
    let mut file = std::fs::File::open(path).ok()?;
    let mut bytes = Vec::new();
    if file.metadata().ok()?.len() > MAX_WRAPPER_BYTES || file.read_to_end(&mut bytes).is_err() {
        return None;
    }
    let contains = |text: &str| memchr::memmem::find(&bytes, text.as_bytes()).is_some();
    Some(
        !bytes.starts_with(b"\x7fELF")
            || contains("/ld-linux") && !contains("librespare.so") && !contains(SOCKET),
    )
}

impl Trees {
    pub fn has_wrappers(&self, config: &SupervisorConfig) -> bool {
        *self.has_wrappers.get_or_init(|| {
            let applications = config.mpi.applications.iter().map(|it| &it.program);
            let mut paths =
                applications.chain([&config.program]).flat_map(|it| find_executable(it));
            respare_image_launcher::IS_SUPPORTED && paths.any(|it| is_wrapper(&it) == Some(true))
        })
    }

    /// Unless `has_same_workers`, the loss of a node can have caused this generation's error.
    pub fn create_successor(self, has_same_workers: bool) -> Self {
        let previous_failure = self.failure.take().filter(|_| has_same_workers);
        Self { has_wrappers: self.has_wrappers, previous_failure, ..Self::default() }
    }

    pub fn is_undecided(&self) -> bool {
        matches!(self.stage, RestoreStage::AwaitingShard | RestoreStage::Voting)
    }

    pub fn is_restoring(&self) -> bool {
        self.stage == RestoreStage::Restoring
    }

    pub fn defers_ranks(&self) -> bool {
        self.stage != RestoreStage::Finished
    }

    /// Turns an error during a restore into a rollback that repeats the wrappers. This host can lack something
    /// that only they provide.
    pub fn convert_failure(&self, failure: RankFailure) -> RankFailure {
        if !self.is_restoring() || failure.kind != RankFailureKind::Errored {
            return failure;
        }
        self.failure
            .borrow_mut()
            .get_or_insert(format!("rank {} {}", failure.rank, failure.description));
        RankFailure { kind: RankFailureKind::Crashed, ending: None, ..failure }
    }
}

impl Worker {
    /// Runs at the start of a generation that resumes regions.
    pub(crate) fn start_tree_restore(&mut self) {
        if self.trees.has_wrappers(&self.context.config) {
            self.trees.stage = RestoreStage::AwaitingShard;
        } else {
            // Another worker can have found another file at the program's path.
            let exchange = self.exchange.clone();
            self.spawn_task(async move {
                let _ = exchange.allgather("trees", vec![false.into()]).await;
                TaskResult::Finished
            });
        }
    }

    /// `create_result` gets whether all workers have passed `true`.
    fn start_tree_round(
        &mut self,
        key: &'static str,
        vote: bool,
        create_result: fn(bool) -> TaskResult,
    ) {
        let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
        self.spawn_task(async move {
            match exchange.allgather(key, vec![vote.into()]).await {
                Ok(votes) => create_result(!votes.concat().contains(&false.into())),
                Err(error) => TaskResult::Failed(RankFailure {
                    ending: None,
                    rank,
                    kind: RankFailureKind::Crashed,
                    description: format!("cannot agree on the restore of the wrappers: {error}"),
                }),
            }
        });
    }

    pub(crate) fn advance_tree_restore(&mut self) {
        if self.trees.stage == RestoreStage::AwaitingShard {
            return self.read_saved_trees();
        } else if !self.trees.is_restoring() {
            return;
        }
        let mut is_restored = true;
        for rank in &mut self.ranks {
            is_restored &= rank.tree.first_arrival.is_some();
            let process = rank.process.as_mut().filter(|_| rank.tree.first_arrival.is_some());
            let Some(manager) = process.and_then(|it| it.tree_manager.as_mut()) else { continue };
            if manager.state == ManagerState::AwaitingProgram {
                manager.send_request(TreeRequest::RestoreFiles, ManagerState::RestoringFiles);
            }
            is_restored &= manager.state != ManagerState::RestoringFiles;
        }
        if is_restored {
            self.trees.stage = RestoreStage::Synchronizing;
            self.start_tree_round("trees-restored", true, |_| TaskResult::TreesRestored);
        }
    }

    fn read_saved_trees(&mut self) {
        let (Some(shard), Some(resume)) = (self.saved_shard.clone(), self.plan.resume) else {
            return;
        };
        let mut obstacle = self.trees.previous_failure.clone();
        for rank in &mut self.ranks {
            let part = shard.find_part(&PartLabel::ProcessTree(rank.rank));
            let Ok(bytes) = part.map(Part::read_verified).transpose() else {
                self.saved_shard = None;
                return self.context.emit_event(RankEvent::ShardLost { epoch: resume.epoch });
            };
            let decode = |bytes: Vec<u8>| {
                postcard::from_bytes(&bytes).expect("a verified part is well formed")
            };
            match bytes.map(decode) {
                None => {}
                Some(SavedTree { image: Err(cause), .. }) => {
                    obstacle.get_or_insert(format!("rank {} {cause}", rank.rank));
                }
                Some(SavedTree { host, image: Ok(image) })
                    if host != *HOST && !image.members.is_empty() =>
                {
                    obstacle.get_or_insert(
                        "this host has other CPU features or another stack limit".into(),
                    );
                }
                Some(SavedTree { image: Ok(image), .. }) => rank.tree.image = Some(image),
            }
        }
        if let Some(obstacle) = &obstacle {
            (self.context.config.stderr_sink)(format!(
                "respare: the wrappers start again from their beginning, because {obstacle}"
            ));
        }
        let vote = obstacle.is_none() && self.ranks.iter().all(|rank| rank.tree.image.is_some());
        self.trees.stage = RestoreStage::Voting;
        self.start_tree_round("trees", vote, TaskResult::TreesVoted);
    }

    pub(crate) fn finish_tree_vote(&mut self, is_restorable: bool) {
        match is_restorable {
            true => self.trees.stage = RestoreStage::Restoring,
            false => self.finish_tree_restore(),
        }
    }

    pub(crate) fn finish_tree_restore(&mut self) {
        self.trees.stage = RestoreStage::Finished;
        for index in 0..self.ranks.len() {
            let rank = &mut self.ranks[index];
            let manager = rank.process.as_mut().and_then(|it| it.tree_manager.as_mut());
            if let Some(manager) = manager.filter(|it| it.state == ManagerState::Restored) {
                manager.send_request(TreeRequest::Continue, ManagerState::Running);
            }
            if let Some(arrival) = std::mem::take(&mut rank.tree).first_arrival
                && rank.process.is_some()
            {
                self.handle_message(index, RankMessage::ArrivedAtLimit(arrival));
            }
        }
    }

    pub(crate) fn add_tree_manager(&mut self, index: usize, connection: NewConnection) {
        let rank = &mut self.ranks[index];
        let process = rank.process.as_mut().expect("the rank has this process");
        if process.session.is_some() || !self.trees.has_wrappers(&self.context.config) {
            return;
        }
        let inputs = self.context.inputs.clone();
        let sender = connection.serve_as(process.identity, inputs, ProcessInput::Tree);
        let (state, members) = match &mut rank.tree.image {
            Some(image) => (ManagerState::AwaitingProgram, std::mem::take(&mut image.members)),
            None => (ManagerState::Running, Vec::new()),
        };
        let has_members = !members.is_empty();
        sender
            .send(&TreeRequest::Start { settings: process.settings.clone(), members }, Vec::new());
        process.tree_manager = Some(TreeManager { sender, state, has_members });
    }

    pub(crate) fn handle_tree_reply(&mut self, index: usize, reply: Option<TreeReply>) {
        let rank = &mut self.ranks[index];
        let process = rank.process.as_mut().expect("the input is from this process");
        let Some(manager) = &mut process.tree_manager else { return };
        match (manager.state, reply) {
            (ManagerState::Capturing(epoch), Some(TreeReply::Captured(image))) => {
                manager.state = ManagerState::Captured(epoch);
                manager.has_members |= image.as_ref().is_ok_and(|it| !it.members.is_empty());
                let bytes = postcard::to_stdvec(&SavedTree { host: HOST.clone(), image });
                let label = PartLabel::ProcessTree(rank.rank);
                let part = Part::from_bytes(label, bytes.expect("a tree is serializable"));
                self.store_tree(index, epoch, Some(part));
            }
            (_, Some(TreeReply::FilesRestored)) => manager.state = ManagerState::Restored,
            (_, Some(TreeReply::ProgramEnded(status))) if libc::WIFSIGNALED(status) => {
                self.report_signal_behind_wrapper(index);
            }
            (_, Some(TreeReply::ProgramEnded(status))) => {
                let description = format!("exited with status {}", libc::WEXITSTATUS(status));
                self.fail_rank(index, RankFailureKind::Errored, description);
            }
            (_, Some(reply)) => unreachable!("{reply:?} answers no request"),
            (state, None) => {
                process.tree_manager = None;
                match state {
                    ManagerState::Running | ManagerState::Capturing(_) => {}
                    ManagerState::Captured(epoch) => self.store_tree(index, epoch, None),
                    _ => {
                        let description = "has lost the process that restores its wrapper";
                        self.fail_rank(index, RankFailureKind::Crashed, description.into());
                    }
                }
            }
        }
    }
}
