//! Runs the negotiation over MPI, and saves and resumes the state.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use respare_image::{
    MpiLayer, decline_requested_cut, get_late_cut_state, is_cut_requested, is_next_cut_awaited,
    take_requested_cut,
};
use respare_rank_ipc::LateCutState;

use crate::abi::{self, RealHandle, Status};
use crate::negotiation::{Action, Activity, CutPlan, Decision, Message, Obstacle, Tally};
use crate::predefined::Predefined;
use crate::state::{Backoff, State, StateGuard, lock_state, try_lock_state};
use crate::wait_budget::WaitBudget;
use crate::{
    checkpoint_wait, clock, drain, pending_collective, recreation, request, require_real,
    retirement,
};

const NEGOTIATION_TAG: i32 = 0;
/// For messages from a rank to itself, which convert between packed and typed data.
pub(crate) const COPY_TAG: i32 = 1;
const MAX_MESSAGE_SIZE: usize = 128;
const MIN_REAPED_SEND_COUNT: usize = 64;
/// A supervisor that runs ends its attempt earlier.
const FORCED_CUT_TIMEOUT: Duration = Duration::from_secs(2);
/// A restored rank that the agent holds waits this long for the request of a cut, and then for the other ranks.
const REPEATED_CUT_TIMEOUT: Duration = Duration::from_secs(30);

/// A further kind of object that takes part in cuts. Its collectives are counted by
/// `collective::run_collective`, so none is under way at a cut.
pub trait Extension: Sync {
    /// See [`MpiLayer::save_state`].
    fn save_state(&self, state: &mut State) -> Result<(), String>;

    /// Runs on all ranks, after communicators, groups, datatypes, operations and info objects exist
    /// again, and before names and error handlers are set and receives are posted.
    fn resume(&self, state: &mut State, is_restored: bool);
}

/// Only the last one can fail in `save_state`, which is collective.
pub(crate) const EXTENSIONS: &[&dyn Extension] =
    &[&crate::window::restore::Windows, &crate::file::restore::Files];

/// The runtime's own traffic, none of which is needed after a restore.
#[derive(Default)]
pub(crate) struct Control {
    /// A duplicate of `MPI_COMM_WORLD` that returns errors.
    pub communicator: RealHandle,
    pub rank: i32,
    pub rank_count: i32,
    /// Collectives that this rank has begun, and that are not complete.
    pub active_collective_count: usize,
    /// By communicator: the id and the count of its sequence; see [`pending_collective`].
    pub pending_offers: BTreeMap<abi::Handle, (u64, u64)>,
    sends: Vec<(RealHandle, Box<[u8]>)>,
    send_limit: usize,
    /// `None` until a command has deferred a forced cut.
    wait_budget: Option<WaitBudget>,
    call_gaps: crate::rare_calls::CallGaps,
    /// Keeps other threads out of MPI from `quiesce` to `resume`.
    quiescence: Option<StateGuard>,
    obstacle: Option<&'static str>,
    /// Whether the ranks have agreed on the communicators of a cut that has not ended.
    pub is_cut_agreed: bool,
}

impl Control {
    pub fn connect(&mut self) {
        self.sends.clear();
        require_real!(Comm_dup, Predefined::World.get_real(), &mut self.communicator);
        require_real!(Comm_set_errhandler, self.communicator, Predefined::ErrorsReturn.get_real());
        require_real!(Comm_rank, self.communicator, &mut self.rank);
        require_real!(Comm_size, self.communicator, &mut self.rank_count);
    }

    /// The send is synchronous, so that `disconnect` can tell when no message is left.
    fn send(&mut self, rank: i32, message: Message) {
        let bytes =
            postcard::to_stdvec(&message).expect("a message is plain data").into_boxed_slice();
        let (byte, mut send) = (Predefined::Byte.get_real(), 0_usize);
        let (data, size, communicator) = (bytes.as_ptr(), bytes.len(), self.communicator);
        require_real!(Issend, data, size, byte, rank, NEGOTIATION_TAG, communicator, &mut send);
        self.sends.push((send, bytes));
        if self.sends.len() > self.send_limit {
            self.reap_sends(0);
            self.send_limit = MIN_REAPED_SEND_COUNT.max(2 * self.sends.len());
        }
    }

    /// Returns whether all sends from `first_index` on are complete.
    fn reap_sends(&mut self, first_index: usize) -> bool {
        self.sends.extract_if(first_index.., |(send, _)| test_internal(send)).for_each(drop);
        self.sends.len() <= first_index
    }

    fn receive(&self) -> Option<Message> {
        let (mut flag, mut status, communicator) = (0_i32, Status::default(), self.communicator);
        // A probe that fails can still make a message visible to the next one.
        (0..2).find(|_| {
            let source = abi::get_any_source();
            require_real!(Iprobe, source, NEGOTIATION_TAG, communicator, &mut flag, &mut status);
            flag != 0
        })?;
        let (mut bytes, byte) = ([0; MAX_MESSAGE_SIZE], Predefined::Byte.get_real());
        let (source, tag) = (status.get_source(), NEGOTIATION_TAG);
        require_real!(
            Recv,
            &mut bytes,
            MAX_MESSAGE_SIZE,
            byte,
            source,
            tag,
            communicator,
            &mut status
        );
        Some(postcard::from_bytes(&bytes).expect("all ranks run the same runtime"))
    }

    /// Lets the library serve the operations of other ranks.
    pub fn make_progress(&self) {
        let (source, status) = (abi::get_any_source(), abi::get_status_ignore());
        require_real!(Iprobe, source, COPY_TAG, self.communicator, &mut 0, status);
    }

    /// Adds `values` over all ranks.
    pub fn sum_over_ranks<const N: usize>(&self, mut values: [u64; N]) -> [u64; N] {
        self.sum_in_place(&mut values);
        values
    }

    /// Replaces `values` by their sums over all ranks.
    pub fn sum_in_place(&self, values: &mut [u64]) {
        let (datatype, sum) = (Predefined::Unsigned64.get_real(), Predefined::Sum.get_real());
        let (source, target, count) = (abi::get_in_place(), values.as_mut_ptr(), values.len());
        require_real!(Allreduce, source, target, count, datatype, sum, self.communicator);
    }

    /// Discards messages until no rank has sent one that is not received.
    pub fn disconnect(&mut self) {
        let (mut barrier, mut backoff) = (0_usize, Backoff::default());
        while barrier == 0 || !test_internal(&mut barrier) {
            while self.receive().is_some() {}
            if barrier == 0 && self.reap_sends(0) {
                require_real!(Ibarrier, self.communicator, &mut barrier);
            }
            backoff.spin();
        }
        require_real!(Comm_free, &mut self.communicator);
    }
}

pub(crate) fn test_internal(request: &mut RealHandle) -> bool {
    let mut flag = 0_i32;
    require_real!(Test, request, &mut flag, abi::get_status_ignore());
    flag != 0
}

#[cold]
pub(crate) fn send_outbox(state: &mut State) {
    for (rank, message) in state.negotiator.outbox.drain(..) {
        state.control.send(rank, message);
    }
}

/// Locks the state for a call that communicates, and takes a cut first if one is agreed.
#[inline(always)]
pub fn enter_communication() -> StateGuard {
    let mut state = lock_state();
    respare_image::check_first_call_timeout();
    if is_cut_requested() {
        serve_cut(&mut state, false);
    }
    state
}

/// Returns whether the caller, which is about to begin a collective, must wait and ask again.
#[cold]
pub(crate) fn serve_cut(state: &mut StateGuard, is_at_collective: bool) -> bool {
    let shared = get_late_cut_state();
    if shared.is_late.load(Relaxed) {
        shared.has_served.store(true, Relaxed);
    }
    let min_duration = state.control.call_gaps.begin_call();
    let must_hold = take_part_in_cut(state, is_at_collective, min_duration);
    state.control.call_gaps.end_call();
    must_hold
}

/// Waits for up to `min_duration` for the cut, unless others wait for a collective of this rank.
fn take_part_in_cut(
    state: &mut StateGuard,
    is_at_collective: bool,
    min_duration: Duration,
) -> bool {
    if !state.duplicated_communicators.is_empty() {
        request::collect_duplications(state);
    }
    if get_late_cut_state().is_late.load(Relaxed) {
        crate::guard::report_stalls(state);
    }
    if !state.duplicated_communicators.is_empty() {
        return false;
    }
    let _wait = respare_image::enter_runtime_wait();
    let (mut backoff, is_held) = (Backoff::default(), &get_late_cut_state().is_held);
    // Another thread can be held before its collective.
    let was_held = is_held.load(Relaxed);
    let mut is_repeating_cut = false;
    let mut deadline = (!min_duration.is_zero()).then(|| clock::read_clock() + min_duration);
    let must_hold = loop {
        let action = advance_negotiation(state, is_at_collective);
        pending_collective::suspend_uncounted_calls(state);
        let must_wait = deadline.is_some_and(|deadline| clock::read_clock() < deadline)
            && is_cut_requested()
            && !state.negotiator.sequences.is_behind();
        match action {
            Action::Continue if must_wait => backoff.spin(),
            Action::Hold if must_wait && is_repeating_cut => backoff.spin(),
            Action::Continue => break false,
            Action::Hold => break true,
            Action::Freeze => {
                is_held.store(true, Relaxed);
                get_late_cut_state().has_hold_timeout.store(state.control.rank == 0, Relaxed);
                backoff.spin();
            }
            Action::Finish(Decision::Cut(plan)) => {
                if let Err(obstacle) = prepare_cut(state, plan) {
                    decline_requested_cut(obstacle);
                    break false;
                }
                is_repeating_cut = take_requested_cut(crate::replay::count_uncounted_steps(state))
                    && wait_for_cut_request(state);
                if !is_repeating_cut {
                    break false;
                }
                deadline = Some(clock::read_clock() + REPEATED_CUT_TIMEOUT);
            }
            Action::Finish(Decision::Decline(obstacle)) => {
                decline_requested_cut(describe_obstacle(obstacle));
                break false;
            }
        }
    };
    // A restored rank has a new control block.
    let is_held = if is_at_collective { must_hold } else { was_held && is_cut_requested() };
    get_late_cut_state().is_held.store(is_held, Relaxed);
    get_late_cut_state().has_hold_timeout.store(is_held, Relaxed);
    pending_collective::activate_offered_calls(state);
    must_hold
}

/// Returns whether the agent, which holds this restored rank, has requested a cut in time.
fn wait_for_cut_request(state: &State) -> bool {
    let (deadline, mut backoff) = (clock::read_clock() + REPEATED_CUT_TIMEOUT, Backoff::default());
    while is_next_cut_awaited() && clock::read_clock() < deadline {
        state.control.make_progress();
        backoff.spin();
    }
    is_cut_requested()
}

/// Fails on all ranks or on none, before it has changed anything.
fn prepare_cut(state: &mut State, plan: CutPlan) -> Result<(), &'static str> {
    if plan.needs_drain && !drain::has_memory_for_drain(state) {
        return Err(LateCutState::DRAIN_OBSTACLE);
    }
    retirement::apply_retention(state, plan.retention);
    state.control.is_cut_agreed = true;
    if plan.needs_drain {
        drain::drain(state);
    }
    Ok(())
}

fn describe_obstacle(obstacle: Obstacle) -> &'static str {
    match obstacle {
        Obstacle::Busy => "finds no moment without an unfinished collective on some rank",
        Obstacle::Mismatch => {
            "finds a collective that only some of its ranks have begun, or a communicator or a \
             persistent collective that only some of its ranks have freed"
        }
        Obstacle::Timeout => "finds no moment at which all ranks are in MPI calls",
    }
}

fn advance_negotiation(state: &mut State, is_at_collective: bool) -> Action {
    let now = clock::read_clock();
    let is_late = get_late_cut_state().is_late.load(Relaxed);
    pending_collective::update_offers(state, is_late);
    while state.negotiator.accepts_messages()
        && let Some(message) = state.control.receive()
    {
        state.negotiator.receive(message, now);
    }
    // Completed requests release their communicators, which the vote must not count.
    if state.control.active_collective_count > 0 || state.negotiator.is_about_to_vote() {
        request::test_active_requests(state);
    }
    pending_collective::update_offers(state, false);
    let uncounted_count = pending_collective::list_uncounted_calls(state).count();
    let is_in_collective = state.control.active_collective_count > uncounted_count;
    let activity = Activity { is_at_collective, is_in_collective };
    if get_late_cut_state().is_forced.load(Relaxed) {
        state.negotiator.cancel_delays();
    }
    let mut negotiator = std::mem::take(&mut state.negotiator);
    let action = negotiator.advance(now, activity, || drain::count_outstanding(state));
    state.negotiator = negotiator;
    if matches!(action, Action::Finish(Decision::Cut(_))) {
        get_late_cut_state().has_hold_timeout.store(false, Relaxed);
        // The children are frozen and need the decision now. Earlier sends may never be received.
        let earlier_sends = std::mem::take(&mut state.control.sends);
        let decisions = state.negotiator.outbox.drain(..);
        let decisions = decisions.filter(|(_, message)| matches!(message, Message::Decide(_)));
        decisions.for_each(|(rank, message)| state.control.send(rank, message));
        let mut backoff = Backoff::default();
        while !state.control.reap_sends(0) {
            backoff.spin();
        }
        state.control.sends = earlier_sends;
    }
    send_outbox(state);
    action
}

pub(crate) struct Layer;

impl MpiLayer for Layer {
    fn list_required_variables(&self) -> Vec<(String, String)> {
        crate::required_variables::list_required_variables()
    }

    fn make_progress(&self) {
        let mut state = lock_state();
        if state.duplicated_communicators.is_empty() {
            request::test_active_requests(&mut state);
        }
    }

    fn serve_requested_cut(&self) {
        drop(enter_communication());
    }

    fn serve_forced_cut(&self, is_deferred: bool) {
        let Some(mut state) = try_lock_state() else { return };
        // Another thread can be in the library, which need not allow concurrent calls.
        if state.control.active_collective_count > request::count_active_collectives(&state) {
            return;
        }
        // The library would call the operation on top of the interrupted code, which can be in `malloc`.
        if request::can_call_user_operation(&state) {
            return;
        }
        let shared = get_late_cut_state();
        let started_at = clock::read_clock();
        let budget = &mut state.control.wait_budget;
        if is_deferred && budget.is_none() {
            *budget = Some(WaitBudget::new(started_at));
        }
        let timeout =
            budget.as_mut().map_or(FORCED_CUT_TIMEOUT, |it| it.compute_timeout(started_at));
        let is_due = if is_deferred { &shared.is_late } else { &shared.is_forced };
        let (mut waited_until, mut backoff) = (started_at, Backoff::default());
        let _wait = respare_image::enter_runtime_wait();
        // The last pass, which takes the cut, is no wait.
        while is_cut_requested() {
            waited_until = clock::read_clock();
            if !is_due.load(Relaxed) || waited_until >= started_at + timeout {
                break;
            }
            take_part_in_cut(&mut state, false, Duration::ZERO);
            backoff.spin();
        }
        if let Some(budget) = &mut state.control.wait_budget {
            budget.record_wait(waited_until.saturating_sub(started_at));
        }
    }

    fn quiesce(&self) {
        let mut state = lock_state();
        let _wait = respare_image::enter_runtime_wait();
        let buffered_envelopes = checkpoint_wait::wait_for_checkpoint_calls(&mut state);
        request::test_active_requests(&mut state);
        pending_collective::update_offers(&mut state, false);
        let is_blocked =
            state.control.active_collective_count > request::count_active_collectives(&state);
        let checksums = state.negotiator.sequences.compute_checksums();
        // The sums of 32-bit parts cannot overflow.
        let values = std::array::from_fn(|index| match index {
            0 => is_blocked.into(),
            1 => drain::count_outstanding(&state) as u64,
            10 => buffered_envelopes.len() as u64,
            _ => u64::from((checksums[(index - 2) / 4] >> ((index - 2) % 4 * 32)) as u32),
        });
        let [blocked_count, outstanding_count, parts @ .., buffered_count] =
            state.control.sum_over_ranks::<11>(values);
        // No sequence is marked as needed outside a negotiation.
        let checksums = [&parts[..4], &parts[4..], &parts[..4]].map(|parts| {
            parts.iter().rev().fold(0_u128, |sum, &part| (sum << 32).wrapping_add(part.into()))
        });
        let tally = Tally { checksums, outstanding_count: outstanding_count as i64 };
        state.control.obstacle = match tally.find_plan() {
            _ if blocked_count != 0 => Some(describe_obstacle(Obstacle::Busy)),
            None => Some(describe_obstacle(Obstacle::Mismatch)),
            Some(plan) => prepare_cut(&mut state, plan).err(),
        };
        if buffered_count != 0 {
            checkpoint_wait::check_buffered_envelopes(&state, &buffered_envelopes);
        }
        state.traffic.synchronous_envelopes.clear();
        state.traffic.has_checkpoint_cut = true;
        lock_state().control.quiescence = Some(state);
    }

    fn save_state(&self) -> Result<(), String> {
        let mut state = lock_state();
        state.control.obstacle.take().map_or(Ok(()), Err)?;
        clock::save_clock();
        recreation::capture_objects(&mut state);
        EXTENSIONS.iter().try_for_each(|extension| extension.save_state(&mut state))
    }

    fn resume(&self, is_restored: bool) {
        let mut state = lock_state();
        if is_restored {
            recreation::recreate_objects(&mut state);
            crate::replay::mark_uncounted_entries(&mut state);
        }
        EXTENSIONS.iter().for_each(|extension| extension.resume(&mut state, is_restored));
        if is_restored {
            crate::properties::apply_all(&state);
            pending_collective::begin_uncounted_calls(&mut state);
        }
        drain::resume_traffic(&mut state);
        state.control.is_cut_agreed = false;
        // This guard is the outer one, and must be dropped last.
        let quiescence = state.control.quiescence.take();
        drop(state);
        drop(quiescence);
    }
}
