//! The data plane: a transfer needs all of its participants and the links between them.

use std::time::Duration;

use respare_coding::{CodingMatrix, add_bytes};
use respare_protocol::Input;
use respare_types::Peer;
use respare_types::transfer::{
    Participant, TransferCommand, TransferEnded, TransferError, TransferOutcome, TransferRequest,
    combine_manifest_digests,
};

use super::agent::get_host_index;
use super::links::FLOW_POLL_INTERVAL;
use super::pieces::compute_codewords;
use super::shard::{Manifest, Shard, ShardHandle};
use crate::simulation::{AgentEvent, Event, Simulation};
use crate::{HostIndex, Mark, Time};

type TransferResult = Result<TransferOutcome<ShardHandle>, TransferError>;

/// The request of each participant of one transfer.
pub type Requests<'a> = [(Peer, &'a TransferRequest<ShardHandle>)];
pub type Outcomes = Vec<(Peer, TransferOutcome<ShardHandle>)>;

pub struct Transfer {
    request: TransferRequest<ShardHandle>,
    /// Known before this participant ends.
    result: Option<TransferResult>,
    poll_at: Time,
    /// The shard index in the stripe, if the transfer is the copy of a handover.
    copied_index: Option<u32>,
}

/// Returns the shards `destinations`, computed from the `source_bytes` of the shards `sources`.
pub fn compute_shards(
    sources: &[u32],
    source_bytes: &[&[u8]],
    destinations: &[u32],
) -> Vec<Vec<u8>> {
    let matrix = CodingMatrix::new(sources, destinations).expect("contract: invalid shard indexes");
    let length = source_bytes.iter().map(|bytes| bytes.len()).max().unwrap_or(0);
    let mut results = vec![vec![0; length]; destinations.len()];
    matrix.apply(source_bytes, &mut Vec::from_iter(results.iter_mut().map(Vec::as_mut_slice)));
    results
}

fn get_shard_indexes(participants: &[Participant]) -> Vec<u32> {
    participants.iter().map(|participant| participant.shard_index).collect()
}

fn apply_request(request: &TransferRequest<ShardHandle>, source_bytes: &[Vec<u8>]) -> Vec<Vec<u8>> {
    compute_shards(
        &get_shard_indexes(&request.sources),
        &Vec::from_iter(source_bytes.iter().map(Vec::as_slice)),
        &get_shard_indexes(&request.destinations),
    )
}

/// Returns `left` XOR `right`, both padded with zeros or truncated to `length`.
fn add_padded(mut left: Vec<u8>, mut right: Vec<u8>, length: usize) -> Vec<u8> {
    left.resize(length, 0);
    right.resize(length, 0);
    add_bytes(&right, &mut left);
    left
}

fn create_interruption() -> TransferResult {
    Err(TransferError::Interrupted("a connection was reset".to_owned()))
}

impl Simulation<'_> {
    pub fn execute_transfer_command(
        &mut self,
        host: HostIndex,
        command: TransferCommand<ShardHandle>,
    ) {
        match command {
            TransferCommand::Start(request) => {
                let is_rebuild = request.expected_digest.is_some();
                let mark = if is_rebuild { Mark::RebuildStarted } else { Mark::EncodingStarted };
                self.context.record_mark(mark, host);
                let agent = self.get_agent(host);
                let copied_index = agent.node.get_state().and_then(|state| {
                    let (departing, _) = state.find_handover_pair(agent.peer.incarnation)?;
                    Some(state.find_slot(departing)?.1)
                });
                let transfer = Transfer { request, result: None, poll_at: 0, copied_index };
                let previous = self.get_agent(host).transfer.replace(transfer);
                assert!(previous.is_none(), "contract: two transfers at a time");
                let time = self.context.choose_completion_time();
                self.schedule_transfer_poll(host, time);
            }
            TransferCommand::Cancel(id) => {
                let transfer = &self.get_agent(host).transfer;
                if transfer.as_ref().is_some_and(|transfer| transfer.request.id == id) {
                    self.decide_transfer(host, Err(TransferError::Cancelled));
                }
            }
        }
    }

    fn schedule_transfer_poll(&mut self, host: HostIndex, time: Time) {
        let agent = self.get_agent(host);
        agent.transfer.as_mut().expect("the host has a transfer").poll_at = time;
        let event = Event::Agent(agent.peer.incarnation, AgentEvent::PollTransfer);
        self.context.schedule_event(time, event);
    }

    /// Ends the transfer on `host`, if any, with a connection error.
    pub fn interrupt_transfer(&mut self, host: HostIndex) -> bool {
        let has_transfer = self.get_agent(host).transfer.is_some();
        if has_transfer {
            self.decide_transfer(host, create_interruption());
        }
        has_transfer
    }

    fn decide_transfer(&mut self, host: HostIndex, result: TransferResult) {
        self.get_agent(host).transfer.as_mut().expect("the host has a transfer").result =
            Some(result);
        let time = match self.context.random.bool() {
            true => self.context.choose_arrival_time(),
            false => self.context.choose_completion_time(),
        };
        self.schedule_transfer_poll(host, time);
    }

    pub fn poll_transfer(&mut self, host: HostIndex) {
        let now = self.context.now;
        let agent = self.hosts[host].agent.as_mut().expect("the host runs an agent");
        let Some(transfer) = agent.transfer.as_mut().filter(|transfer| transfer.poll_at <= now)
        else {
            return;
        };
        let TransferRequest { id, epoch, expected_digest, .. } = transfer.request;
        let Some(result) = transfer.result.take() else { return self.attempt_transfer(host) };
        if let Ok(TransferOutcome { shard: Some(shard), .. }) = &result {
            let own = transfer.request.destinations.iter().find(|own| own.peer == agent.peer);
            let shard_index = own.expect("only a destination has a result").shard_index;
            let shard_index = transfer.copied_index.unwrap_or(shard_index);
            self.checker.shards.record_shard(
                agent.peer.incarnation,
                epoch,
                Some(shard_index),
                shard,
            );
        }
        if let Ok(TransferOutcome { pieces, .. }) = &result {
            let mut participants =
                transfer.request.destinations.iter().chain(&transfer.request.sources);
            let own = participants.find(|own| own.peer == agent.peer).expect("the host takes part");
            self.checker.shards.record_pieces(own.peer.incarnation, epoch, own.shard_index, pieces);
        }
        agent.transfer = None;
        let mark = if expected_digest.is_some() { Mark::RebuildEnded } else { Mark::EncodingEnded };
        self.context.record_mark(mark, host);
        self.pass_input(host, Input::Transfer(TransferEnded { id, result }));
    }

    /// Returns the request of `participant` if it is running the same transfer as `own`.
    fn find_request(
        &self,
        participant: &Participant,
        own: &TransferRequest<ShardHandle>,
    ) -> Option<&TransferRequest<ShardHandle>> {
        let host = &self.hosts[get_host_index(participant.peer.incarnation)];
        let Transfer { request, result, .. } =
            host.find_agent(participant.peer.incarnation)?.transfer.as_ref()?;
        (request.id == own.id && result.is_none() && host.paused_until <= self.context.now)
            .then_some(request)
    }

    fn attempt_transfer(&mut self, host: HostIndex) {
        let now = self.context.now;
        let transfer = self.hosts[host].agent.as_ref().and_then(|agent| agent.transfer.as_ref());
        let own = &transfer.expect("the host has a transfer").request;
        let pieces = own.pieces.iter().flat_map(|pieces| &pieces.local_pieces);
        if own.local_shard.iter().chain(pieces).any(|shard| shard.read_verified().is_none()) {
            self.context.record_mark(Mark::SourceFailedChecksum, host);
            return self.decide_transfer(host, Err(TransferError::LocalShardCorrupt));
        }
        // The data plane reads only some segments of a base shard, so it can miss a corrupt one.
        let corrupt_base = own.base_shards.iter().find(|(_, base)| base.read_verified().is_none());
        if let Some(&(shard_index, _)) = corrupt_base.filter(|_| self.context.random.bool()) {
            self.context.record_mark(Mark::BaseFailedChecksum, host);
            return self.decide_transfer(host, Err(TransferError::BaseShardCorrupt(shard_index)));
        }
        let is_monitor =
            own.destinations.last().is_some_and(|it| get_host_index(it.peer.incarnation) == host);
        // The data plane can take any source for slow, since only the duration depends on that.
        if own.can_replace_source && is_monitor && own.id.0.is_multiple_of(5) {
            let peer = own.sources[self.context.random.usize(..own.sources.len())].peer;
            self.context.record_mark(Mark::SlowSourceFound, host);
            return self.decide_transfer(host, Err(TransferError::SlowSource(peer)));
        }
        let participants = || own.sources.iter().chain(&own.destinations);
        let hosts =
            || participants().map(|participant| get_host_index(participant.peer.incarnation));
        let is_connected =
            |first| hosts().all(|second| self.network.are_connected(first, second, now));
        let requests = participants().map(|it| Some((it.peer, self.find_request(it, own)?)));
        if let Some(requests) = requests.collect::<Option<Vec<_>>>()
            && (self.network.partitions.is_empty() || hosts().all(is_connected))
            && let Some(results) = compute_results(own, &requests)
        {
            if self.is_limited_by_links(host, own) {
                let request = own.clone();
                if !self.move_payload(host, &request) {
                    return self.schedule_transfer_poll(host, now + FLOW_POLL_INTERVAL);
                }
                return self.complete_transfer(results);
            }
            if own.pieces.is_some() && own.expected_digest.is_some() {
                self.context.record_mark(Mark::RebuiltFromPieces, host);
            } else if own.pieces.is_none() && compute_incremental_parity(own, &requests).is_some() {
                self.context.record_mark(Mark::IncrementalEncoding, host);
            }
            return self.complete_transfer(results);
        }
        // A participant that has exited causes an error only if its connection was established.
        let has_exited = |participant: &Participant| {
            let incarnation = participant.peer.incarnation;
            self.hosts[get_host_index(incarnation)].find_agent(incarnation).is_none()
        };
        if participants().any(has_exited) && self.context.random.bool() {
            return self.decide_transfer(host, create_interruption());
        }
        self.schedule_transfer_poll(host, now + FLOW_POLL_INTERVAL);
    }

    fn complete_transfer(&mut self, outcomes: Outcomes) {
        for (peer, outcome) in outcomes {
            let is_reset = self.context.now < self.network.unreliable_until
                && self.context.random.u32(..8) == 0;
            self.decide_transfer(
                get_host_index(peer.incarnation),
                if is_reset { create_interruption() } else { Ok(outcome) },
            );
        }
    }
}

fn get_request<'a>(
    requests: &Requests<'a>,
    participant: &Participant,
) -> &'a TransferRequest<ShardHandle> {
    requests.iter().find(|(peer, _)| *peer == participant.peer).expect("all have a request").1
}

/// Returns the parity as the base parity plus that of the changes, if all base shards are intact.
/// It compares no digests, so a base shard of another epoch gives parity that the checker rejects.
fn compute_incremental_parity(
    own: &TransferRequest<ShardHandle>,
    requests: &Requests,
) -> Option<Vec<Vec<u8>>> {
    let read_base = |participant: &Participant| {
        let mut bases = get_request(requests, participant).base_shards.iter();
        bases.find(|(index, _)| *index == participant.shard_index)?.1.read_verified()
    };
    let (mut deltas, mut parity_length) = (Vec::new(), 0);
    for source in &own.sources {
        let old = read_base(source)?;
        let new = get_request(requests, source).local_shard.as_ref()?.read_verified()?;
        parity_length = parity_length.max(new.len());
        let length = old.len().max(new.len());
        deltas.push(add_padded(old, new, length));
    }
    let results = own.destinations.iter().zip(apply_request(own, &deltas));
    results
        .map(|(destination, delta)| Some(add_padded(read_base(destination)?, delta, parity_length)))
        .collect()
}

/// Returns the outcome for each participant, unless a source is corrupt.
pub fn compute_results(
    own: &TransferRequest<ShardHandle>,
    requests: &Requests,
) -> Option<Outcomes> {
    if let Some(pieces) = &own.pieces {
        return compute_codewords(&pieces.layout, own, requests);
    }
    let mut shards = Vec::new();
    for source in &own.sources {
        let request = get_request(requests, source);
        assert!(
            (request.epoch, &request.sources, &request.destinations)
                == (own.epoch, &own.sources, &own.destinations),
            "contract: the participants of transfer {} disagree",
            own.id
        );
        shards.push(request.local_shard.as_ref().expect("contract: a source without a shard"));
    }
    let bytes = shards.iter().map(|shard| shard.read_verified()).collect::<Option<Vec<_>>>()?;
    let manifests: Vec<Manifest> =
        match shards.iter().find(|shard| !shard.worker_manifests.is_empty()) {
            Some(parity) => parity.worker_manifests.clone(),
            None => shards.iter().map(|shard| shard.manifest).collect(),
        };
    let stripe_digest =
        combine_manifest_digests(manifests.iter().map(|manifest| manifest.checksum));
    let is_expected = own.expected_digest.is_none_or(|expected| expected == stripe_digest);
    assert!(is_expected, "P1: the sources of transfer {} are not the saved shards", own.id);

    let create_outcome = |participant: &Participant, shard| {
        let cpu_time = Duration::from_millis(1);
        let outcome = TransferOutcome {
            pieces: Vec::new(),
            shard,
            stripe_digest,
            sent_bytes: bytes[0].len() as u64,
            changed_bytes: bytes[0].len() as u64,
            cpu_time,
            duration: cpu_time,
        };
        (participant.peer, outcome)
    };
    let results =
        compute_incremental_parity(own, requests).unwrap_or_else(|| apply_request(own, &bytes));
    // The outcome of a node that is also a destination comes later, and replaces this one.
    let mut outcomes =
        Vec::from_iter(own.sources.iter().map(|source| create_outcome(source, None)));
    for (destination, mut bytes) in own.destinations.iter().zip(results) {
        let shard = match manifests[..own.sources.len()].get(destination.shard_index as usize) {
            Some(manifest) => {
                bytes.truncate(manifest.length);
                Shard::new(bytes, Vec::new())
            }
            None => Shard::new(bytes, manifests.clone()),
        };
        outcomes.push(create_outcome(destination, Some(shard)));
    }
    Some(outcomes)
}
