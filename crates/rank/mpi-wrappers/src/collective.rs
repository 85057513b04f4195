//! Collectives. Each runs as the application has called it, so its result has the same bits.

use respare_image::{call_lower_in_step, enter_world_collective, is_cut_requested, report_waiting};

use crate::abi::{Handle, Kind};
use crate::arrival::{Class, Wait};
use crate::call::{Call, Parameter, RealCall, RecordedCall, require_recreated};
use crate::function::{Error, Outcome};
use crate::handle_table::is_virtual;
use crate::lifecycle::is_on_main_thread;
use crate::negotiation::compute_hash;
use crate::request::{Definition, Operation, Phase, Request};
use crate::state::{Backoff, State, StateGuard, lock_state};
use crate::{arrival, call_history, call_real, communicator, cut, guard, operation, replay};

#[inline(always)]
pub(crate) fn record_collective(state: &mut State, sequence: Handle) {
    state.negotiator.count_collective(sequence);
    if is_cut_requested() {
        guard::withdraw_stall(state, sequence);
    }
    // Sending can make progress. The next call that serves the cut sends what is left.
    if !state.negotiator.outbox.is_empty() && state.duplicated_communicators.is_empty() {
        cut::send_outbox(state);
    }
}

/// Precedes a collective, and takes a cut if one is due.
#[inline(always)]
pub(crate) fn hold_for_cut(mut state: StateGuard) -> StateGuard {
    let (mut backoff, mut was_held) = (Backoff::default(), false);
    respare_image::check_first_call_timeout();
    while is_cut_requested() && cut::serve_cut(&mut state, true) {
        drop(state);
        was_held = true;
        report_waiting(true);
        backoff.pass_lock();
        state = lock_state();
    }
    if was_held {
        report_waiting(false);
    }
    state
}

/// Counts a collective, after a cut if one is due.
#[inline(always)]
fn count_collective(state: StateGuard, sequence: Handle) -> StateGuard {
    let mut state = hold_for_cut(state);
    record_collective(&mut state, sequence);
    respare_image::record_operation();
    state
}

/// Like [`count_collective`], after the guard of the communicator with the table entry `handle`. `class` is
/// `None` for a call that has passed the guard in its wait for the members.
#[inline(always)]
fn count_guarded_collective(
    state: StateGuard,
    handle: Handle,
    class: Option<Class>,
) -> Outcome<StateGuard> {
    // A restore from this cut can add the guard.
    let mut state = hold_for_cut(state);
    if let Some(class) = class
        && guard::is_guarded(&state, handle)
    {
        drop(state);
        arrival::wait_in_guard(handle, class)?;
        state = hold_for_cut(lock_state());
    }
    let sequence = state.communicators[handle].sequence;
    record_collective(&mut state, sequence);
    respare_image::record_operation();
    Ok(state)
}

/// Like [`begin_collective`], after the guard. Also returns the table entry of `communicator`.
pub(crate) fn begin_guarded_collective(communicator: Handle) -> Outcome<(StateGuard, Handle)> {
    let state = lock_state();
    let handle = communicator::resolve(&state, communicator)?;
    Ok((count_guarded_collective(state, handle, Some(Class::Other))?, handle))
}

/// Counts a collective on `communicator`. Before the lock is released, the collective must be
/// complete or be included in `active_collective_count`.
#[inline(always)]
pub(crate) fn begin_collective(communicator: Handle) -> Outcome<StateGuard> {
    let state = lock_state();
    let sequence = state.communicators[communicator::resolve(&state, communicator)?].sequence;
    Ok(count_collective(state, sequence))
}

/// Runs a blocking collective on `communicator`. No cut happens while `run` does, which makes the
/// real call through [`run_blocking_call`].
#[inline(always)]
pub fn run_collective<T>(
    communicator: Handle,
    run: impl FnOnce(&mut StateGuard) -> Outcome<T>,
) -> Outcome<T> {
    let (mut state, handle) = begin_guarded_collective(communicator)?;
    guard::report_blocking(&mut state, handle, true);
    let outcome = run(&mut state);
    guard::report_blocking(&mut state, handle, false);
    outcome
}

/// Makes a call of the lower half that waits for other ranks. Other threads can use MPI meanwhile,
/// but no cut is possible.
#[inline(always)]
pub fn run_blocking_call<T>(state: &mut StateGuard, call: impl FnOnce() -> T) -> T {
    state.control.active_collective_count += 1;
    report_waiting(true);
    let result = state.run_unlocked(call);
    report_waiting(false);
    state.control.active_collective_count -= 1;
    result
}

#[inline(always)]
pub fn run_blocking(call: Call) -> Outcome {
    let [communicator] = call.get_last_arguments();
    let mut state = lock_state();
    let handle = communicator::resolve(&state, communicator.get_word())?;
    let (class, mut wait) = (Class::find(call.function), Wait::Skipped);
    if class != Class::Other {
        (state, wait) = arrival::wait_for_members(state, call, handle, class)?;
    }
    let is_complete = wait == Wait::CompletedCall;
    let communicator = &mut state.communicators[handle];
    let is_world = communicator.is_world;
    let orders_stdout = *communicator.orders_stdout.get_or_insert_with(is_on_main_thread);
    let mut state =
        count_guarded_collective(state, handle, (wait == Wait::Skipped).then_some(class))?;
    let step = is_world.then(|| enter_world_collective(orders_stdout)).flatten();
    let real_call = RealCall::translate(&state, call);
    if !is_complete {
        state.communicators[handle].lazy_setup.record_call(call.function);
    }
    let counters = state.communicators[handle].counters;
    let update = call_history::begin_call(&state, call, handle);
    let callback_count = operation::get_callback_count();
    guard::report_blocking(&mut state, handle, true);
    // SAFETY: the arguments are the application's, with real handles.
    let code = run_blocking_call(
        &mut state,
        #[inline(always)]
        || unsafe {
            call_lower_in_step(
                step,
                #[inline(always)]
                || if is_complete { 0 } else { call.function.invoke(real_call.get_words()) },
            )
        },
    );
    guard::report_blocking(&mut state, handle, false);
    if let Some(update) = update {
        call_history::finish_call(&mut state, handle, update, code as i32 == 0);
    }
    let is_rooted = matches!(class, Class::FromRoot | Class::ToRoot);
    if (is_rooted || replay::is_scan(call.function)) && code as i32 == 0 {
        match is_complete {
            true => replay::log_empty_call(&mut state, handle),
            false => _ = replay::log_call(&mut state, call, handle, counters, callback_count),
        }
    }
    Error::check(code as i32)
}

/// Returns the request of a collective that the lower half has started.
pub(crate) fn insert_request(state: &mut State, real: usize, operation: Operation) -> Handle {
    state.control.active_collective_count += 1;
    state.requests.table.insert(real, Request::new(operation, Phase::Active))
}

/// Retains the communicator, and what the callback of a user operation can need.
pub(crate) fn retain_objects(state: &mut State, call: Call) -> Vec<(Kind, Handle)> {
    let objects = call.list_parameters().filter_map(|(parameter, argument)| match parameter {
        Parameter::Handle(kind) if is_virtual(argument.get_word()) => {
            Some((kind, argument.get_word()))
        }
        _ => None,
    });
    objects.filter(|&(kind, handle)| state.retain(kind, handle)).collect()
}

pub fn start_nonblocking(call: Call) -> Outcome {
    let [communicator, result] = call.get_last_arguments();
    let mut state = begin_collective(communicator.get_word())?;
    let mut real_call = RealCall::translate(&state, call);
    let real = real_call.create(Kind::Request)?;
    let objects = retain_objects(&mut state, call);
    let handle = communicator::resolve(&state, communicator.get_word())?;
    let sequence = state.communicators[handle].sequence;
    let operation =
        Operation::Collective { sequence, objects, _arrays: real_call.arrays, duplication: None };
    let request = insert_request(&mut state, real, operation);
    crate::pending_collective::record_call(&mut state, handle, call, request);
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::Request, 0, request) };
    Ok(())
}

/// Ranks can start persistent collectives in different orders, so each has its own sequence.
pub fn create_persistent(call: Call) -> Outcome {
    let [communicator, _, result] = call.get_last_arguments();
    let mut state = begin_collective(communicator.get_word())?;
    let parent =
        state.communicators[communicator::resolve(&state, communicator.get_word())?].sequence;
    let parent = state.negotiator.sequences.get(parent);
    let (creation_order, members, own_index) =
        ((parent.id, parent.count), parent.members.clone(), parent.own_index);
    let mut real_call = RealCall::translate(&state, call);
    let real = run_blocking_call(&mut state, || real_call.create(Kind::Request))?;
    let definition = Definition::Collective {
        call: RecordedCall::record(&mut state, call),
        sequence: state.negotiator.sequences.insert(
            compute_hash(creation_order),
            members,
            own_index,
        ),
        creation_order,
        arrays: real_call.arrays,
    };
    let request = state.requests.table.insert(real, Request::define(definition, Phase::Inactive));
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::Request, 0, request) };
    Ok(())
}

pub(crate) fn start_persistent(handle: Handle, sequence: Handle) -> Outcome {
    let mut state = count_collective(lock_state(), sequence);
    let request = &mut state.requests.table[handle];
    call_real!(Start, &mut request.real)?;
    request.operation = Operation::Collective {
        sequence,
        objects: Vec::new(),
        _arrays: Vec::new(),
        duplication: None,
    };
    request.phase = Phase::Active;
    state.control.active_collective_count += 1;
    Ok(())
}

pub(crate) fn recreate_persistent(state: &mut State) {
    let handles =
        state.requests.table.sort_handles(|request| match request.definition.as_deref() {
            Some(Definition::Collective { creation_order, .. }) => Some(*creation_order),
            _ => None,
        });
    for handle in handles {
        let mut definition = state.requests.table[handle].definition.take();
        if let Some(Definition::Collective { call, arrays, .. }) = definition.as_deref_mut() {
            let mut real_call = call.translate(state);
            state.requests.table[handle].real =
                require_recreated(call.function, real_call.create(Kind::Request));
            *arrays = real_call.arrays;
        }
        state.requests.table[handle].definition = definition;
    }
}
