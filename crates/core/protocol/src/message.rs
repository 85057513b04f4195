//! The messages between node state machines. Any of them can be lost, repeated or reordered.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use respare_types::event::{LinkSymptom, Outcome};
use respare_types::ranks::{FreeMemory, MessageCount, RankFailure, SnapshotSummary};
use respare_types::signal::JobSignal;
use respare_types::transfer::TransferError;
use respare_types::{Epoch, Generation, Incarnation, JobId, Peer, TransferId};
use serde::{Deserialize, Serialize};

use crate::entry::{Candidate, Entry};
use crate::{Fingerprint, JobState, Lease, SeedSet};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// An agent without a job asks to join one.
    Join(JoinRequest),
    /// The answer to `Join` of an agent without a job, with its position among the seeds.
    NoJob { seed_index: Option<u32> },
    /// Names a job: the answer to `Join` of a node that does not lead, the leader's periodic
    /// notice to seeds that are not members, and the answer to that notice of an inferior group.
    Announce(Announcement),
    /// The leader's answer to a `Join`, or to a wait for a take-over, that can never succeed.
    Refuse { reason: String },
    /// A message between members of `job`.
    Member { job: JobId, message: MemberMessage },
    /// An update that reaches the members of a large group through each other.
    Relay(Relay),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    pub job: JobId,
    pub leader: Peer,
    pub update: Update,
    /// The nodes to which the receiver must pass it on.
    pub recipients: Vec<Peer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinRequest {
    pub candidate: Candidate,
    pub fingerprint: Fingerprint,
    pub previous_job: Option<JobId>,
    /// The last leader from which the agent has received a message. Only that one admits it.
    pub heard_leader: Option<Incarnation>,
    /// The position among the seeds of the address that was dialed. A seed learns its own position
    /// by receiving its own request.
    pub seed_index: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub job: JobId,
    pub is_established: bool,
    pub bootstrap_seed_index: u32,
    pub leader: Option<Peer>,
}

impl Announcement {
    /// Returns `NodeConfig::previous_job` and `NodeConfig::known_addresses` for a node whose group
    /// has yielded to this one.
    pub fn get_contact(&self) -> (Option<JobId>, Vec<SocketAddr>) {
        let addresses = Vec::from_iter(self.leader.map(|leader| leader.address));
        (self.is_established.then_some(self.job), addresses)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemberMessage {
    Raft {
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
        /// With a Raft snapshot, a state that is at least as new as the snapshot.
        state: Option<Arc<JobState>>,
        /// The number of events that a leader is known to have emitted.
        emitted_event_count: u64,
    },
    Report {
        /// Grows with every report of an incarnation.
        sequence: u64,
        /// On the sender's unadjusted clock.
        sent_at: Duration,
        applied_index: u64,
        /// Whether the leader answers, and sends everything after `applied_index` again.
        is_heartbeat: bool,
        /// Whether the sender has heard from the leader within the failure timeout.
        hears_leader: bool,
        report: Box<Report>,
    },
    Update(Update),
    /// The leader's periodic `Update` in an idle job. The member answers it with a report.
    Heartbeat(Update),
    Ping,
    /// Like `Ping`, with padding that fills a packet of the largest size.
    LargePing(#[serde(with = "serde_bytes")] Vec<u8>),
    Pong {
        leader: Option<Leader>,
        applied_index: u64,
    },
    /// The leader asks a voter to confirm that nodes are silent.
    ConfirmSilence {
        suspects: Vec<Incarnation>,
    },
    SilenceConfirmed {
        suspects: Vec<Incarnation>,
    },
    /// The receiver's incarnation is fenced.
    Fenced {
        is_drained: bool,
    },
    /// Every reachable member knows that the job has ended, so the voters can exit.
    /// It also answers the `Ping` of a member that has missed the end.
    Dismiss(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub term: u64,
    pub peer: Peer,
}

/// What the leader sends to a member: committed entries, and requests that need no log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub term: u64,
    /// Present if the leader no longer has the entries that the member lacks.
    pub state: Option<Arc<JobState>>,
    /// The index of `entries[0]`.
    pub first_index: u64,
    pub entries: Vec<Arc<Entry>>,
    pub queries: Queries,
    pub lease: Lease,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queries {
    /// A rank of this generation has failed; each worker proves that it is alive by echoing this.
    pub probe: Option<(u64, Generation)>,
    /// A message crosses the cut of this epoch; each worker sends its message counts.
    pub message_counts: Option<Epoch>,
    /// Each shard holder measures its speed once for this term and round.
    pub speed_probe: Option<(u64, u32)>,
    /// This epoch is due; each worker echoes it once the shared file system has answered a call.
    pub mount_check: Option<Epoch>,
    /// Each worker that has a `RanksReport::write_sample` answers it there.
    pub write_probe: Option<respare_types::writes::WriteProbe>,
}

/// The whole condition of a member, as far as the coordinator needs it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Whether this node knows that the Raft group is complete, before the job is established.
    pub is_ready_to_claim: bool,
    pub output_token: Option<u64>,
    /// The entries of the seed list that lead to this node.
    pub seeds: SeedSet,
    pub probe: Option<(u64, Generation)>,
    pub ranks: Option<RanksReport>,
    pub epoch: Option<(Epoch, EpochProgress)>,
    pub message_counts: Option<(Epoch, Vec<MessageCount>)>,
    /// The duration or the error of the last repair.
    pub repair: Option<(TransferId, Result<Duration, TransferError>)>,
    /// Shards that the job state calls intact and that this node does not hold.
    pub missing_shard_indexes: Vec<u32>,
    pub published: Option<Epoch>,
    /// Why the last attempt to publish the saved epoch has failed.
    pub publication_error: Option<String>,
    pub unreachable: Vec<(Incarnation, LinkSymptom)>,
    /// Present once the running transfer has delivered payload to this node.
    pub payload: Option<PayloadReport>,
    /// The network ports of the host that were up and are down, or that lose packets.
    pub lost_ports: Vec<String>,
    /// Whether this is a worker that has lost a working port, and the job has yet to advance without it.
    pub may_need_lost_port: bool,
    /// Whether a lost port has returned so recently that those of other nodes may still follow.
    pub has_regained_port: bool,
    /// The same for the end of the shared file system's errors.
    pub has_regained_mount: bool,
    pub mount_fault: Option<MountFault>,
    /// The answer to `Queries::mount_check`.
    pub mount_check: Option<Epoch>,
    /// Whether this spare has reached all nodes in its entry of `JobState::broken_links`.
    pub has_verified_links: bool,
    pub stop_requested: bool,
    /// In `Phase::Claiming`, how this node differs from the job's `JobConfig::environment`.
    pub environment_changes: Option<respare_types::environment::EnvironmentChanges>,
    /// Another job waits until this epoch, or a later one, is saved.
    pub requested_epoch: Option<Epoch>,
    /// The first signal that this node has received and that the log lacks.
    pub signal: Option<JobSignal>,
    /// Whether the agent has received SIGTERM.
    pub is_terminating: bool,
    /// Whether its ranks have received a SIGTERM that the job has not sent.
    pub has_direct_termination: bool,
    pub drain_requests: Vec<Incarnation>,
    pub cancelled_launch: Option<respare_types::LaunchId>,
    pub speed: Option<((u64, u32), Speed)>,
    /// Whether every local rank has kept its rate of calls lately.
    pub has_steady_ranks: bool,
    /// `NodeConfig::memory_budget_bytes`.
    pub memory_budget_bytes: u64,
    pub memory_shortage: Option<respare_types::ranks::MemoryShortage>,
    /// `NodeConfig::stop_signal`.
    pub stop_signal: Option<i32>,
    /// `NodeConfig::spare_timeout`.
    pub spare_timeout: Option<Duration>,
    /// The open requests for spares whose command has failed on this node, with the reasons.
    pub failed_spare_requests: Vec<(u32, String)>,
    /// Why this node cannot do its work.
    pub fault: Option<String>,
    pub fatal: Option<Outcome>,
}

/// The payload of one transfer that has passed its checksums on a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadReport {
    pub transfer: TransferId,
    pub verified_bytes: u64,
    /// The shard indexes of the nodes from which the latest sample of it has come.
    pub sender_indexes: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RanksReport {
    pub generation: Generation,
    /// Whether the ranks wait in their first checkpoint call until an epoch has been opened.
    pub is_first_call_held: bool,
    pub is_connected: bool,
    pub is_computing: bool,
    pub is_finalizing: bool,
    pub has_exited: bool,
    /// `RankCommand::KillRanks` clears it once the ranks have exited.
    pub failure: Option<RankFailure>,
    /// `None` until a local rank uses a file.
    pub write_sample: Option<respare_types::writes::WriteSample>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EpochProgress {
    Held { call: u64, background_fits: bool, free_memory: FreeMemory },
    Encoding { state_bytes: u64 },
    Acknowledged(Acknowledgement),
    Refused(String),
    Failed(String),
}

/// A node's time for work that is the same on every node, so that it does not depend on how much
/// of the program's work the node has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speed {
    /// The CPU time of a fixed computation.
    pub compute_time: Duration,
    /// Since the last probe, of the busiest local rank: the time that it ran, the time that it
    /// waited for a CPU, and the time that passed. Zero without such a measurement.
    pub run_time: Duration,
    pub wait_time: Duration,
    pub elapsed_time: Duration,
    /// The time to exchange a fixed number of bytes with the faster of two peers.
    pub link_time: Option<Duration>,
    /// The share of the time in which the host, or its idlest rank, was stopped.
    pub stopped_percent: u32,
    pub networks: Vec<NetworkSample>,
}

impl Speed {
    /// The bytes of an exchange in each direction, one after the other.
    pub const EXCHANGE_BYTES: u64 = 4 << 20;
}

/// The better results with two peers on a network that the ranks use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkSample {
    pub interface_name: String,
    /// `None` for the network of the agents.
    pub subnet: Option<std::net::IpAddr>,
    /// Of `DATAGRAM_COUNT`, which are spread over most of the round.
    pub lost_count: u32,
    /// Like `Speed::link_time`, for the other networks.
    pub exchange_time: Option<Duration>,
}

impl NetworkSample {
    /// The sum over both directions.
    pub const DATAGRAM_COUNT: u32 = 384;
}

/// A member's statement that it holds its complete shard of the open epoch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// A worker's snapshot, with `age` counted up to this acknowledgement.
    pub snapshot: Option<SnapshotSummary>,
    /// The sum of a worker's hashed message counts. Over all workers it is 0 for a consistent cut.
    pub message_hash: u64,
    /// `None` in a stripe without parity.
    pub stripe_digest: Option<u64>,
    pub sent_bytes: u64,
    /// The part of a worker's `state_bytes` that differs from the saved epoch; all without parity.
    pub changed_bytes: u64,
    /// The estimated run time that this node's encoding took from the program.
    pub background_cost: Duration,
    /// `TransferOutcome::duration`.
    pub encoding_time: Duration,
}

/// A network port that is down or loses packets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostPort {
    pub name: String,
    /// False if its network may always have been filtered or partitioned.
    pub has_worked: bool,
}

/// Why a node cannot change the job's staging directory on the shared file system.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MountFault {
    Failed {
        error: String,
        /// Whether an outage of the file system or of its network causes this error.
        is_transient: bool,
    },
    /// Output has failed, and no test write has found space since. No other node would do better.
    DiskFull(String),
    /// A call has been pending for the failure timeout.
    Unresponsive,
}
