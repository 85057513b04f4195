//! The Raft group of the voters. The log is in memory: a restarted agent is a new Raft member.

use std::collections::BTreeMap;
use std::time::Duration;

use protobuf::Message as _;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
    EntryType, MessageType, Snapshot,
};
use raft::storage::MemStorage;
use raft::{INVALID_ID, RawNode, SnapshotStatus, StateRole, Storage};
use respare_types::Incarnation;

use crate::JobState;
use crate::entry::{Entry, VoterChange};

const HEARTBEAT_TICKS: usize = 2;
/// Half of the failure timeout. A voter adds its position, so that two rarely campaign at once.
const ELECTION_TICKS: usize = 10;
/// The number of applied entries that a lagging voter can fetch without a snapshot.
const RETAINED_ENTRY_COUNT: u64 = 256;

pub(crate) struct RaftMessage {
    pub destination: Incarnation,
    pub bytes: Vec<u8>,
    /// A snapshot holds no data; the job state is sent beside it.
    pub is_snapshot: bool,
}

#[derive(Default)]
pub(crate) struct RaftOutput {
    pub messages: Vec<RaftMessage>,
    /// Committed entries with their indexes.
    pub entries: Vec<(u64, Entry)>,
}

pub(crate) struct Consensus {
    raft: RawNode<MemStorage>,
    applied_term: u64,
    /// A transfer of the leadership. Raft would ignore it before the preceding entries are applied.
    campaign_request: Option<eraftpb::Message>,
    /// The time of the last call of `take_output`, which each heartbeat carries and its answer echoes.
    output_time: Duration,
    /// The last term that this member has led, and a time before it has sent that term's first entry.
    led_term: (u64, Duration),
    /// For each voter, the time of the last heartbeat of that term that it has answered.
    echoed_times: BTreeMap<u64, Duration>,
}

impl Consensus {
    /// Creates a member that waits for a leader's snapshot.
    pub fn create_follower(incarnation: Incarnation) -> Self {
        Self::create(incarnation, MemStorage::new())
    }

    /// Creates a group whose only voter leads it.
    pub fn create_bootstrap_voter(incarnation: Incarnation) -> Self {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (JobState::INITIAL_INDEX, 1);
        metadata.set_conf_state(ConfState::from(([incarnation.0], [])));
        let storage = MemStorage::new();
        storage.wl().apply_snapshot(snapshot).expect("an empty storage accepts a snapshot");
        let mut consensus = Self::create(incarnation, storage);
        consensus.start_campaign();
        consensus
    }

    fn create(incarnation: Incarnation, storage: MemStorage) -> Self {
        let config = raft::Config {
            id: incarnation.0,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: 1 << 20,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = RawNode::new(&config, storage, &logger).expect("the configuration is valid");
        Self {
            raft,
            applied_term: 0,
            campaign_request: None,
            output_time: Duration::ZERO,
            led_term: Default::default(),
            echoed_times: BTreeMap::new(),
        }
    }

    /// Advances Raft's clock. `position` is this voter's position among the voters.
    pub fn tick_clock(&mut self, position: usize) {
        // This replaces the library's random choice, which would make a simulation irreproducible.
        self.raft.raft.set_randomized_election_timeout(ELECTION_TICKS + position % ELECTION_TICKS);
        self.raft.tick();
    }

    /// Drops the heartbeats that `tick_clock` has just queued.
    pub fn discard_heartbeats(&mut self) {
        self.raft.raft.msgs.retain(|message| message.msg_type != MessageType::MsgHeartbeat);
    }

    pub fn send_heartbeats(&mut self) {
        self.raft.ping();
    }

    /// Returns whether the message acknowledges one that this member has sent as the current leader.
    pub fn receive_message(&mut self, bytes: &[u8]) -> bool {
        use MessageType::{MsgAppendResponse, MsgHeartbeatResponse};
        let Ok(message) = eraftpb::Message::parse_from_bytes(bytes) else { return false };
        let is_acknowledgement = message.term == self.raft.raft.term
            && matches!(message.get_msg_type(), MsgAppendResponse | MsgHeartbeatResponse);
        if is_acknowledgement && let Ok(time) = postcard::from_bytes(&message.context) {
            let latest = self.echoed_times.entry(message.from).or_default();
            *latest = (*latest).max(time);
        }
        match message.get_msg_type() {
            MessageType::MsgTimeoutNow => self.campaign_request = Some(message),
            _ => self.step_raft(message),
        }
        is_acknowledgement
    }

    fn step_raft(&mut self, message: eraftpb::Message) {
        if let Err(error) = self.raft.step(message) {
            tracing::trace!("Raft ignored a message: {error}");
        }
    }

    pub fn get_leader(&self) -> Option<Incarnation> {
        Some(self.raft.raft.leader_id).filter(|&id| id != INVALID_ID).map(Incarnation)
    }

    /// Ends the lease of a leader that is known to be dead, so that this voter grants votes.
    pub fn forget_leader(&mut self) {
        self.raft.raft.leader_id = INVALID_ID;
    }

    pub fn has_learners(&self) -> bool {
        !self.raft.raft.prs().conf().learners().is_empty()
    }

    /// Starts an election now, if this member is a voter that knows no leader.
    pub fn start_campaign(&mut self) {
        let raft = &self.raft.raft;
        if raft.promotable() && raft.leader_id == INVALID_ID && raft.state != StateRole::Candidate {
            self.raft.campaign().expect("a voter can campaign");
        }
    }

    /// Returns the term if this voter leads and has applied everything of earlier terms.
    pub fn get_leader_term(&self) -> Option<u64> {
        let raft = &self.raft.raft;
        (raft.state == StateRole::Leader && self.applied_term == raft.term).then_some(raft.term)
    }

    /// While `get_leader_term` has a result, returns the last time at which no later leader is known to
    /// have been elected, because a quorum has since answered in this term.
    pub fn get_confirmed_time(&self) -> Duration {
        let raft = &self.raft.raft;
        let is_confirmed = |time: &Duration| {
            let voters = self.echoed_times.iter().filter(|&(_, echoed)| echoed >= time);
            raft.prs().has_quorum(&voters.map(|(&voter, _)| voter).chain([raft.id]).collect())
        };
        let times = self.echoed_times.values().copied().chain([self.output_time]);
        times.filter(is_confirmed).fold(self.led_term.1, Duration::max)
    }

    pub fn get_applied_index(&self) -> u64 {
        self.raft.raft.raft_log.applied
    }

    /// Returns whether every proposal is applied.
    pub fn is_idle(&self) -> bool {
        self.raft.raft.raft_log.applied == self.raft.raft.raft_log.last_index()
    }

    pub fn has_caught_up(&self, learner: Incarnation) -> bool {
        let raft = &self.raft.raft;
        raft.prs()
            .get(learner.0)
            .is_some_and(|progress| progress.matched >= raft.raft_log.committed)
    }

    pub fn transfer_leadership(&mut self, successor: Incarnation) {
        self.raft.transfer_leader(successor.0);
    }

    /// Returns whether Raft accepted the proposal.
    pub fn propose_entry(&mut self, entry: &Entry) -> bool {
        let bytes = postcard::to_stdvec(entry).expect("an entry is serializable");
        let result = match create_configuration_change(entry) {
            Some(change) => self.raft.propose_conf_change(bytes, change),
            None => self.raft.propose(bytes, Vec::new()),
        };
        result.is_ok()
    }

    /// Stores, sends and applies everything that is ready.
    pub fn take_output(&mut self, now: Duration) -> RaftOutput {
        self.output_time = now;
        let mut output = RaftOutput::default();
        self.process_ready(&mut output);
        if let Some(request) = self.campaign_request.take() {
            self.step_raft(request);
            self.process_ready(&mut output);
        }
        output
    }

    fn process_ready(&mut self, output: &mut RaftOutput) {
        while self.raft.has_ready() {
            let term = self.raft.raft.term;
            if self.raft.raft.state == StateRole::Leader && self.led_term.0 != term {
                self.led_term = (term, self.output_time);
                self.echoed_times.clear();
            }
            let mut ready = self.raft.ready();
            let mut messages = ready.take_messages();
            let storage = self.raft.store().clone();
            if !ready.snapshot().is_empty() {
                storage
                    .wl()
                    .apply_snapshot(ready.snapshot().clone())
                    .expect("the snapshot is newer");
            }
            storage.wl().append(ready.entries()).expect("the entries follow the log");
            if let Some(hard_state) = ready.hs() {
                storage.wl().set_hardstate(hard_state.clone());
            }
            self.apply_entries(ready.take_committed_entries(), output);
            messages.append(&mut ready.take_persisted_messages());
            let mut light = self.raft.advance_append(ready);
            messages.append(&mut light.take_messages());
            if let Some(commit) = light.commit_index() {
                storage.wl().mut_hard_state().set_commit(commit);
            }
            self.apply_entries(light.take_committed_entries(), output);
            self.raft.advance_apply();
            messages.into_iter().for_each(|message| self.queue_message(message, output));

            let first_retained =
                self.raft.raft.raft_log.applied.saturating_sub(RETAINED_ENTRY_COUNT);
            if storage
                .first_index()
                .is_ok_and(|first| first + RETAINED_ENTRY_COUNT < first_retained)
            {
                storage.wl().compact(first_retained).expect("the entries are applied");
            }
        }
    }

    fn apply_entries(&mut self, committed: Vec<eraftpb::Entry>, output: &mut RaftOutput) {
        for raft_entry in committed {
            let entry = match &raft_entry.context[..] {
                [] => Entry::Noop,
                bytes => {
                    postcard::from_bytes(bytes).expect("all voters run the same protocol version")
                }
            };
            if let Some(change) = create_configuration_change(&entry) {
                assert_eq!(
                    raft_entry.entry_type,
                    EntryType::EntryConfChangeV2,
                    "one change at a time"
                );
                let configuration = self.raft.apply_conf_change(&change).expect("a voter remains");
                self.raft.store().wl().set_conf_state(configuration);
            }
            self.applied_term = raft_entry.term;
            output.entries.push((raft_entry.index, entry));
        }
    }

    fn queue_message(&mut self, mut message: eraftpb::Message, output: &mut RaftOutput) {
        if message.msg_type == MessageType::MsgHeartbeat {
            let time = postcard::to_stdvec(&self.output_time).expect("a time is serializable");
            message.context = time.into();
        }
        let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
        if is_snapshot {
            // If the snapshot is lost, the follower rejects the next append and Raft sends another.
            self.raft.report_snapshot(message.to, SnapshotStatus::Finish);
        }
        let bytes = message.write_to_bytes().expect("a Raft message is serializable");
        output.messages.push(RaftMessage {
            destination: Incarnation(message.to),
            bytes,
            is_snapshot,
        });
    }
}

fn create_configuration_change(entry: &Entry) -> Option<ConfChangeV2> {
    let (transition, changes) = match entry {
        Entry::ChangeVoters(change) => (ConfChangeTransition::Auto, std::slice::from_ref(change)),
        Entry::CompleteHandover { voter_changes, .. } if !voter_changes.is_empty() => {
            (ConfChangeTransition::Explicit, &voter_changes[..])
        }
        Entry::LeaveJointConsensus => (ConfChangeTransition::Auto, &[][..]),
        _ => return None,
    };
    let changes = changes.iter().map(|&change| {
        let (change_type, incarnation) = match change {
            VoterChange::AddLearner(incarnation) => (ConfChangeType::AddLearnerNode, incarnation),
            VoterChange::Promote(incarnation) => (ConfChangeType::AddNode, incarnation),
            VoterChange::Remove(incarnation) => (ConfChangeType::RemoveNode, incarnation),
        };
        ConfChangeSingle { change_type, node_id: incarnation.0, ..ConfChangeSingle::default() }
    });
    Some(ConfChangeV2 { transition, changes: changes.collect(), ..ConfChangeV2::default() })
}
