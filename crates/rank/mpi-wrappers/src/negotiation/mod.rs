//! Finds a cut at which every collective is either complete or begun by no rank. This module has no
//! MPI call and no clock: messages and the time go in, and messages and actions come out.
//!
//! A rank inside a blocking collective cannot answer, so the ranks proceed in stages, along a tree
//! whose root is rank 0:
//!
//! 1. A rank that sees the request is *armed*: it announces each collective before it enters it.
//! 2. Once all are armed, ranks *hold* before a collective that no other member has announced.
//! 3. Once all have settled, they *freeze* at their current MPI call and vote with a checksum of
//!    their counts. The root commits if the sum is 0, and otherwise starts another round.
//!
//! Only the vote decides whether a cut is correct. The other stages make it likely to succeed. No
//! wait is unbounded: a holding rank has a timeout, and a frozen rank's ancestors are all frozen,
//! up to the root, which has one too.

mod sequences;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

pub use sequences::{Retention, Sequence, Sequences, compute_hash};
use serde::{Deserialize, Serialize};

use crate::abi::Handle;

const FAN_OUT: i32 = if cfg!(test) { 3 } else { 32 };
/// The timeout doubles when it expires, until it covers the program's phases without MPI calls.
const MIN_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
/// After a timeout a rank runs for as long as it has waited, since the members that it leaves behind may wait for
/// its next collectives. After this many without a cut, it runs for `COOLDOWN_FACTOR` times as long. That bounds
/// the slowdown of a program that allows no cut.
const FREE_TIMEOUT_COUNT: u32 = 3;
const COOLDOWN_FACTOR: u32 = 4;
/// A rank expects another collective, where waiting costs the least, if they are this frequent.
const MAX_COLLECTIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A rank that cannot settle says that it has after this time, so that the root can decline.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(2);
/// The root declines after `MAX_ROUND_COUNT` rounds, or after `MIN_ROUND_COUNT` slow ones.
const MAX_ROUND_COUNT: u32 = 256;
const MIN_ROUND_COUNT: u32 = 8;
const DECLINE_TIMEOUT: Duration = Duration::from_secs(10);
/// Most mismatches end with the next collective. After more, the ranks mark the needed sequences.
const MAX_UNMARKED_MISMATCH_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// One for each of [`Retention::ALL`].
    pub checksums: [u128; 3],
    /// The sum is 0 if there is nothing to drain.
    pub outstanding_count: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutPlan {
    pub needs_drain: bool,
    pub retention: Retention,
}

impl Tally {
    /// Returns `None` unless the sum over all ranks allows a cut.
    pub fn find_plan(self) -> Option<CutPlan> {
        let retention =
            Retention::ALL[self.checksums.iter().position(|&checksum| checksum == 0)?];
        let needs_drain = retention != Retention::None || self.outstanding_count != 0;
        Some(CutPlan { needs_drain, retention })
    }
}

/// Why a round has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    Busy,
    Mismatch,
    Timeout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Entered {
        id: u64,
        count: u64,
        /// A larger one cancels the announcements with a smaller one.
        revision: u32,
    },
    /// A member has not freed the sequence.
    Needed {
        id: u64,
    },
    Armed,
    /// Starts a round. With `is_released`, holding ranks first pass one collective.
    Hold {
        round: u64,
        is_released: bool,
    },
    Settled {
        round: u64,
    },
    Freeze,
    Vote {
        round: u64,
        tally: Tally,
    },
    Veto {
        round: u64,
    },
    Decide(Decision),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Cut(CutPlan),
    Decline(Obstacle),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Continue,
    /// Do not begin the collective yet. Other threads may call MPI.
    Hold,
    /// Only receive messages of the negotiation, and call `advance` again.
    Freeze,
    Finish(Decision),
}

/// What the rank is doing.
#[derive(Clone, Copy, Debug)]
pub struct Activity {
    /// The caller is about to begin a collective.
    pub is_at_collective: bool,
    /// A collective that the rank has begun is not complete.
    pub is_in_collective: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    Arming,
    Armed,
    Settling,
    Settled,
    FreezeRequested,
    Collecting,
    Voted,
    /// Frozen, in a round that will fail.
    Retracted,
    Decided(Decision),
}

#[derive(Default)]
pub struct Negotiator {
    pub sequences: Sequences,
    /// Messages to send, in order, with the world rank of each receiver.
    pub outbox: Vec<(i32, Message)>,
    rank: i32,
    rank_count: i32,
    phase: Phase,
    round: u64,
    /// When the rank began to settle or froze.
    phase_started_at: Duration,
    armed_child_count: usize,
    /// The children that have settled or voted in this phase.
    answer_count: usize,
    tally: Tally,
    is_vetoed: bool,
    is_released: bool,
    holding_since: Option<Duration>,
    timeout: Duration,
    timeout_count: u32,
    /// The rank does not hold before this time, and the root does not freeze before the second.
    cooldown_end: Duration,
    freeze_cooldown_end: Duration,
    /// The first `advance` since the rank has begun a collective.
    advanced_at: Option<Duration>,
    failed_round_count: u32,
    /// The rounds since the last cut whose checksums were not 0.
    mismatch_count: u32,
    armed_at: Duration,
    finished_at: Duration,
    /// Since `finished_at`.
    collective_count: u32,
    /// How long this negotiation waits for the next collective.
    grace_period: Duration,
}

/// Returns the children of `rank` in the tree of all ranks.
pub fn list_children(rank: i32, rank_count: i32) -> Range<i32> {
    let first_child = rank.saturating_mul(FAN_OUT).saturating_add(1);
    first_child.min(rank_count)..first_child.saturating_add(FAN_OUT).min(rank_count)
}

pub fn find_parent(rank: i32) -> Option<i32> {
    (rank > 0).then(|| (rank - 1) / FAN_OUT)
}

impl Negotiator {
    pub fn new(rank: i32, rank_count: i32, now: Duration) -> Self {
        Self { rank, rank_count, timeout: MIN_TIMEOUT, finished_at: now, ..Self::default() }
    }

    /// Records that the rank begins a collective. Send the outbox before entering it.
    #[inline(always)]
    pub fn count_collective(&mut self, sequence: Handle) {
        let count = self.sequences.increment(sequence);
        self.collective_count = self.collective_count.saturating_add(1);
        if self.phase != Phase::Idle {
            self.sequences.announce(sequence, count, &mut self.outbox);
            (self.holding_since, self.is_released) = (None, false);
            self.advanced_at = None;
        }
    }

    /// Keeps the members of `sequence` from holding or voting before its next `count` collectives,
    /// for which ranks outside it may wait in a blocking call. No member may have another call between them.
    pub fn require_collectives(&mut self, sequence: Handle, count: u64) {
        self.sequences.raise_target(sequence, count);
        if self.phase != Phase::Idle {
            self.sequences.announce_targets(&mut self.outbox);
        }
    }

    /// Lets cuts count the sequence `id` as any number from `min_count` up, or with `None` only as its
    /// own count. The caller must repeat the uncounted collectives after a restore.
    pub fn set_min_count(&mut self, id: u64, min_count: Option<u64>) {
        let outbox = (self.phase != Phase::Idle).then_some(&mut self.outbox);
        self.sequences.set_min_count(id, min_count, outbox);
    }

    /// Makes the rank settle at once, since others serve the cut only for a short time.
    pub fn cancel_delays(&mut self) {
        self.grace_period = Duration::ZERO;
        self.cooldown_end = Duration::ZERO;
        self.freeze_cooldown_end = Duration::ZERO;
    }

    /// Returns `false` after the decision, since later messages belong to the next negotiation.
    pub fn accepts_messages(&self) -> bool {
        !matches!(self.phase, Phase::Decided(_))
    }

    /// Returns whether the next `advance` can freeze the rank.
    pub fn is_about_to_vote(&self) -> bool {
        self.phase == Phase::FreezeRequested
            || self.rank == 0
                && self.phase == Phase::Settling
                && self.answer_count == self.count_children()
    }

    pub fn receive(&mut self, message: Message, now: Duration) {
        match (message, self.phase) {
            (Message::Entered { id, count, revision }, _) => {
                self.sequences.add_target(id, count, revision, &mut self.outbox)
            }
            (Message::Needed { id }, _) => self.sequences.mark_needed(id, &mut self.outbox),
            (Message::Armed, _) => self.armed_child_count += 1,
            (Message::Hold { round, is_released }, _) => self.start_round(round, is_released, now),
            (Message::Settled { round }, Phase::Settling) if round == self.round => {
                self.answer_count += 1;
            }
            (Message::Freeze, _) => self.phase = Phase::FreezeRequested,
            (Message::Vote { round, tally }, Phase::Collecting) if round == self.round => {
                self.answer_count += 1;
                self.tally.checksums = [0, 1, 2]
                    .map(|index| self.tally.checksums[index].wrapping_add(tally.checksums[index]));
                self.tally.outstanding_count += tally.outstanding_count;
            }
            (Message::Veto { round }, _) if round == self.round => self.is_vetoed = true,
            (Message::Decide(decision), _) => self.decide(decision),
            // These answer a round that has ended.
            (Message::Settled { .. } | Message::Vote { .. } | Message::Veto { .. }, _) => {}
        }
    }

    /// Runs while a cut is requested. `count_outstanding` is called when the rank freezes.
    pub fn advance(
        &mut self,
        now: Duration,
        activity: Activity,
        count_outstanding: impl FnOnce() -> i64,
    ) -> Action {
        let must_continue = self.sequences.is_behind();
        let can_vote = !must_continue && !activity.is_in_collective;
        self.arm(now);
        self.advanced_at.get_or_insert(now);
        // A rank that is behind keeps the root from declining, and its supervisor bounds the delay.
        if self.phase == Phase::Settling
            && !must_continue
            && self.is_settled(now, activity, can_vote)
        {
            let is_root = !self.send_to_parent(Message::Settled { round: self.round });
            self.phase = if is_root { Phase::FreezeRequested } else { Phase::Settled };
        }
        if self.phase == Phase::FreezeRequested {
            if can_vote {
                let checksums = self.sequences.compute_checksums();
                self.tally = Tally { checksums, outstanding_count: count_outstanding() };
                (self.phase, self.phase_started_at, self.answer_count) =
                    (Phase::Collecting, now, 0);
                self.send_to_children(Message::Freeze);
            } else {
                self.veto(Phase::Settled, now);
            }
        }
        if matches!(self.phase, Phase::Collecting | Phase::Voted) {
            self.vote(now, can_vote);
        }
        match self.phase {
            Phase::Decided(decision) => self.finish(decision, now),
            Phase::Collecting | Phase::Voted | Phase::Retracted => Action::Freeze,
            Phase::Settling | Phase::Settled if activity.is_at_collective && !must_continue => {
                self.hold(now)
            }
            _ => Action::Continue,
        }
    }

    fn count_children(&self) -> usize {
        list_children(self.rank, self.rank_count).len()
    }

    fn send_to_children(&mut self, message: Message) {
        self.outbox.extend(list_children(self.rank, self.rank_count).map(|child| (child, message)));
    }

    /// Returns `false` on the root.
    fn send_to_parent(&mut self, message: Message) -> bool {
        find_parent(self.rank).map(|parent| self.outbox.push((parent, message))).is_some()
    }

    fn arm(&mut self, now: Duration) {
        if self.phase == Phase::Idle {
            (self.phase, self.armed_at, self.failed_round_count) = (Phase::Arming, now, 0);
            self.sequences.announce_all(&mut self.outbox);
            let interval = now.saturating_sub(self.finished_at).checked_div(self.collective_count);
            let interval = interval.filter(|&interval| interval < MAX_COLLECTIVE_INTERVAL);
            self.grace_period = interval.map_or(Duration::ZERO, |interval| 3 * interval);
        }
        if self.phase == Phase::Arming && self.armed_child_count == self.count_children() {
            (self.phase, self.armed_child_count) = (Phase::Armed, 0);
            if !self.send_to_parent(Message::Armed) {
                self.start_round(self.round + 1, false, now);
            }
        }
    }

    fn start_round(&mut self, round: u64, is_released: bool, now: Duration) {
        (self.phase, self.phase_started_at, self.round) = (Phase::Settling, now, round);
        (self.answer_count, self.is_vetoed, self.is_released) = (0, false, is_released);
        self.send_to_children(Message::Hold { round, is_released });
        self.mismatch_count += u32::from(is_released);
        if self.mismatch_count > MAX_UNMARKED_MISMATCH_COUNT {
            self.sequences.mark_live_as_needed(&mut self.outbox);
        }
    }

    fn is_settled(&self, now: Duration, activity: Activity, can_vote: bool) -> bool {
        let elapsed = now.saturating_sub(self.phase_started_at);
        let is_stopped = match activity.is_at_collective {
            true => !self.is_released,
            false => elapsed >= self.grace_period,
        };
        // It may wait for a rank that holds, whose timeout would start a cooldown that outlasts its own.
        let is_waiting = can_vote
            && !activity.is_at_collective
            && self
                .advanced_at
                .is_some_and(|time| now >= time.max(self.phase_started_at) + MIN_TIMEOUT);
        self.answer_count == self.count_children()
            && now >= self.freeze_cooldown_end
            && (now >= self.cooldown_end || is_waiting)
            && (can_vote && is_stopped || elapsed >= SETTLING_TIMEOUT)
    }

    fn vote(&mut self, now: Duration, can_vote: bool) {
        let is_root = self.rank == 0;
        if self.is_vetoed || !can_vote {
            self.veto(Phase::Retracted, now);
        } else if self.phase == Phase::Collecting && self.answer_count == self.count_children() {
            self.phase = Phase::Voted;
            match self.tally.find_plan() {
                _ if self
                    .send_to_parent(Message::Vote { round: self.round, tally: self.tally }) => {}
                Some(plan) => self.decide(Decision::Cut(plan)),
                None => self.fail_round(Obstacle::Mismatch, now),
            }
        } else if is_root && now >= self.phase_started_at + self.timeout {
            self.record_timeout(now);
            self.freeze_cooldown_end = self.cooldown_end;
            self.fail_round(Obstacle::Timeout, now);
        }
    }

    fn veto(&mut self, next_phase: Phase, now: Duration) {
        self.phase = next_phase;
        if !self.send_to_parent(Message::Veto { round: self.round }) {
            self.fail_round(Obstacle::Busy, now);
        }
    }

    fn fail_round(&mut self, obstacle: Obstacle, now: Duration) {
        self.failed_round_count += 1;
        let is_slow = now >= self.armed_at + DECLINE_TIMEOUT;
        if self.failed_round_count >= if is_slow { MIN_ROUND_COUNT } else { MAX_ROUND_COUNT } {
            self.decide(Decision::Decline(obstacle));
        } else {
            self.start_round(self.round + 1, obstacle == Obstacle::Mismatch, now);
        }
    }

    fn decide(&mut self, decision: Decision) {
        self.phase = Phase::Decided(decision);
        self.send_to_children(Message::Decide(decision));
    }

    fn hold(&mut self, now: Duration) -> Action {
        if self.is_released || now < self.cooldown_end {
            Action::Continue
        } else if now < *self.holding_since.get_or_insert(now) + self.timeout {
            Action::Hold
        } else {
            self.record_timeout(now);
            Action::Continue
        }
    }

    fn record_timeout(&mut self, now: Duration) {
        self.timeout_count = self.timeout_count.saturating_add(1);
        let factor = if self.timeout_count > FREE_TIMEOUT_COUNT { COOLDOWN_FACTOR } else { 1 };
        self.cooldown_end = now + factor * self.timeout;
        self.timeout = MAX_TIMEOUT.min(2 * self.timeout);
    }

    fn finish(&mut self, decision: Decision, now: Duration) -> Action {
        let is_cut = matches!(decision, Decision::Cut(_));
        self.sequences.reset(is_cut);
        (self.phase, self.holding_since, self.is_released) = (Phase::Idle, None, false);
        (self.finished_at, self.collective_count) = (now, 0);
        if is_cut {
            (self.timeout_count, self.mismatch_count, self.cooldown_end) = (0, 0, now);
            self.timeout = MIN_TIMEOUT.max(self.timeout * 3 / 4);
        }
        Action::Finish(decision)
    }
}
