//! The calls that start, test, wait for, cancel and free requests. Every wait is a loop of tests,
//! so that a waiting rank takes part in cuts.

use std::sync::atomic::Ordering::Relaxed;

use respare_image::{get_late_cut_state, report_waiting};

use crate::abi::{self, Handle, Kind, Status, UNDEFINED};
use crate::call::{Argument, Call};
use crate::cut::enter_communication;
use crate::function::{Error, Function, Outcome};
use crate::generalized::Callbacks;
use crate::request::{self, BATCH_SIZE, Definition, Phase, Request, create_invalid_request_error};
use crate::state::{Backoff, State, StateGuard, lock_state};
use crate::{call_real, collective, generalized, point_to_point};

/// Calls `test` until it has a result. Between two calls other threads can use MPI, and a cut or a
/// restore can happen. The caller must not hold the lock.
#[inline(always)]
pub fn wait_until<T>(mut test: impl FnMut(&mut StateGuard) -> Option<T>) -> T {
    let mut backoff = Backoff::default();
    for attempt_index in 0_usize.. {
        let result = test(&mut enter_communication());
        if let Some(result) = result {
            if attempt_index > 0 {
                report_waiting(false);
            }
            return result;
        }
        report_waiting(true);
        backoff.pass_lock();
    }
    unreachable!()
}

/// Waits until no request satisfies `is_included`, which must not hold for a complete one.
pub(crate) fn wait_for_matching(is_included: impl Fn(&Request) -> bool) {
    wait_until(|state| {
        request::test_matching(state, &is_included);
        state.requests.table.iter().all(|(_, request)| !is_included(request)).then_some(())
    });
}

/// Calls `test` once if the call is not blocking.
#[inline(always)]
pub(crate) fn poll<T>(
    is_blocking: bool,
    mut test: impl FnMut(&mut StateGuard) -> Option<T>,
) -> Option<T> {
    wait_until(
        #[inline(always)]
        |state| {
            let result = test(state);
            if result.is_none() {
                get_late_cut_state().has_polled.store(true, Relaxed);
            }
            (result.is_some() || !is_blocking).then_some(result)
        },
    )
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// The handle is null, or the request is persistent and not started.
    Inactive,
    Pending,
    Complete,
}

#[inline(always)]
fn get_progress(state: &State, handle: Handle) -> Progress {
    match state.requests.table.get(handle).map(|request| &request.phase) {
        None | Some(Phase::Inactive) => Progress::Inactive,
        Some(Phase::Active | Phase::Suspended) => Progress::Pending,
        Some(Phase::Complete(..)) => Progress::Complete,
    }
}

#[inline(always)]
fn is_active(state: &State, handle: Handle) -> bool {
    state.requests.table.get(handle).is_some_and(|request| request.is_active())
}

/// The result of a request. A generalized one gets it from callbacks, which run without the lock.
#[derive(Clone, Copy)]
enum Completion {
    /// Of a request that is null or not started.
    Empty,
    Known(Status, Outcome),
    Generalized {
        callbacks: Callbacks,
        is_freed: bool,
    },
}

impl Completion {
    #[inline(always)]
    fn resolve(self) -> (Status, Outcome) {
        match self {
            Self::Empty => (Status::create_empty(), Ok(())),
            Self::Known(status, outcome) => (status, outcome),
            Self::Generalized { callbacks, is_freed } => callbacks.finish(is_freed),
        }
    }
}

/// Takes the result of a request that is not pending. Also returns whether the request is removed.
#[inline(always)]
fn take_completion(state: &mut State, handle: Handle, is_query: bool) -> (Completion, bool) {
    let Some(request) = state.requests.table.get_mut(handle) else {
        let invalid =
            Completion::Known(Status::create_empty(), Err(create_invalid_request_error()));
        return (
            if handle == Kind::Request.get_null() { Completion::Empty } else { invalid },
            false,
        );
    };
    let Phase::Complete(status, outcome) = request.phase else {
        return (Completion::Empty, false);
    };
    let (completion, is_persistent) = match request.definition.as_deref() {
        Some(&Definition::Generalized(callbacks)) => {
            (Completion::Generalized { callbacks, is_freed: !is_query }, false)
        }
        definition => (Completion::Known(status, outcome), definition.is_some()),
    };
    match (is_query, is_persistent) {
        (true, _) => {}
        (false, true) => request.phase = Phase::Inactive,
        (false, false) => request::remove(state, handle),
    }
    (completion, !is_query && !is_persistent)
}

#[inline(never)]
fn try_complete(state: &mut State, handle: Handle, is_query: bool) -> Option<(Completion, bool)> {
    if is_active(state, handle) {
        request::test_request(state, handle);
    }
    (get_progress(state, handle) != Progress::Pending)
        .then(|| take_completion(state, handle, is_query))
}

/// Returns `None` if the request is pending, and otherwise whether it is removed and its outcome.
#[inline(always)]
fn complete_request(
    handle: Handle,
    is_blocking: bool,
    is_query: bool,
    result: Argument,
) -> Option<(bool, Outcome)> {
    let (mut status, mut general_result) = (Status::default(), None);
    poll(
        is_blocking,
        #[inline(always)]
        |state| match if is_query {
            None
        } else {
            request::try_finish_transfer(state, handle, &mut status)
        } {
            Some(is_complete) => is_complete.then_some(()),
            None => {
                try_complete(state, handle, is_query).map(|result| general_result = Some(result))
            }
        },
    )?;
    let Some((completion, is_removed)) = general_result else {
        // SAFETY: `result` receives statuses, or is `MPI_STATUS_IGNORE`.
        unsafe { result.write_status(0, status, None) };
        return Some((true, Ok(())));
    };
    let (status, outcome) = completion.resolve();
    // SAFETY: `result` receives statuses, or is `MPI_STATUS_IGNORE`.
    unsafe { result.write_status(0, status, matches!(completion, Completion::Empty).then_some(0)) };
    Some((is_removed, outcome))
}

/// Waits for a request of a blocking call, and writes its status to `result`.
pub(crate) fn wait_for_request(handle: Handle, result: Argument) -> Outcome {
    complete_request(handle, true, false, result).map_or(Ok(()), |(_, outcome)| outcome)
}

#[inline(always)]
fn complete_one(call: Call, flag: Option<Argument>) -> Outcome {
    let ([request], [status]) = (call.get_arguments(), call.get_last_arguments());
    let is_query = call.function == Function::Request_get_status;
    let handle = if is_query {
        request.get_word()
    } else {
        // SAFETY: `request` points to handles of this kind.
        unsafe { request.read_handle(Kind::Request, 0) }
    };
    let result = complete_request(handle, flag.is_none(), is_query, status);
    // SAFETY: `flag` is an output flag.
    flag.inspect(|flag| unsafe { flag.write_flag(result.is_some()) });
    let Some((is_removed, outcome)) = result else { return Ok(()) };
    if is_removed {
        // SAFETY: `request` receives a handle of this kind.
        unsafe { request.write_handle(Kind::Request, 0, Kind::Request.get_null()) };
    }
    outcome
}

#[inline(always)]
pub fn wait(call: Call) -> Outcome {
    complete_one(call, None)
}

#[inline(always)]
pub fn test(call: Call) -> Outcome {
    complete_one(call, Some(call.arguments[1]))
}

/// The first two arguments of a call on many requests, and where its results go.
struct RequestArray {
    count: usize,
    handles: Argument,
    statuses: Argument,
    is_blocking: bool,
    is_query: bool,
    /// Whether the call returns an array of statuses, with the errors in them.
    has_many_statuses: bool,
    /// The index of the status of each completed generalized request.
    deferred: Vec<(usize, Completion)>,
    outcome: Outcome,
}

impl RequestArray {
    #[inline(always)]
    fn new(call: Call) -> Self {
        use Function::*;
        let ([count, handles], [statuses]) = (call.get_arguments(), call.get_last_arguments());
        Self {
            count: count.get_length(),
            handles,
            statuses,
            is_blocking: matches!(call.function, Waitall | Waitany | Waitsome),
            is_query: matches!(
                call.function,
                Request_get_status_all | Request_get_status_any | Request_get_status_some
            ),
            has_many_statuses: !matches!(call.function, Waitany | Testany | Request_get_status_any),
            deferred: Vec::new(),
            outcome: Ok(()),
        }
    }

    #[inline(always)]
    fn get_handle(&self, index: usize) -> Handle {
        // SAFETY: `self.handles` points to handles of this kind.
        unsafe { self.handles.read_handle(Kind::Request, index) }
    }

    #[inline(always)]
    fn find_index(&self, state: &State, first_index: usize, progress: Progress) -> Option<usize> {
        (first_index..self.count)
            .find(|&index| get_progress(state, self.get_handle(index)) == progress)
    }

    /// Tests the active requests among the next `BATCH_SIZE`.
    fn test_batch(&self, state: &mut State, first_index: usize) {
        let (mut batch, mut size) = ([0; BATCH_SIZE], 0);
        let indices = first_index..self.count.min(first_index + BATCH_SIZE);
        for index in indices.clone() {
            batch[size] = self.get_handle(index);
            size += usize::from(is_active(state, batch[size]));
        }
        request::test_batch(state, &batch[..size]);
        for index in indices {
            if let Some(request) = state.requests.table.get_mut(self.get_handle(index)) {
                request.is_completion_unobserved = false;
            }
        }
    }

    fn test_all(&self, state: &mut State) {
        (0..self.count).step_by(BATCH_SIZE).for_each(|index| self.test_batch(state, index));
    }

    #[inline(always)]
    fn take(&mut self, state: &mut State, index: usize, status_index: usize) {
        let (completion, is_removed) =
            take_completion(state, self.get_handle(index), self.is_query);
        if is_removed {
            // SAFETY: `self.handles` receives a handle of this kind.
            unsafe { self.handles.write_handle(Kind::Request, index, Kind::Request.get_null()) };
        }
        match completion {
            Completion::Empty | Completion::Known(..) => self.report(status_index, completion),
            Completion::Generalized { .. } => self.deferred.push((status_index, completion)),
        }
    }

    #[inline(always)]
    fn report(&mut self, status_index: usize, completion: Completion) {
        let (status, outcome) = completion.resolve();
        let code = self.has_many_statuses.then(|| outcome.err().map_or(0, |error| error.code));
        // SAFETY: `self.statuses` receives statuses, or is `MPI_STATUS_IGNORE`.
        unsafe { self.statuses.write_status(status_index, status, code) };
        self.outcome = self.outcome.and(outcome);
    }

    #[inline(always)]
    fn finish(mut self) -> Outcome {
        for (status_index, completion) in std::mem::take(&mut self.deferred) {
            self.report(status_index, completion);
        }
        self.outcome.map_err(|error| match self.has_many_statuses {
            true => Error { code: abi::get_in_status_error(), ..error },
            false => error,
        })
    }
}

#[inline(always)]
pub fn complete_all(call: Call) -> Outcome {
    let (mut array, mut first_index) = (RequestArray::new(call), 0);
    let result = poll(array.is_blocking, |state| {
        while first_index < array.count {
            array.test_batch(state, first_index);
            let end_index = first_index + BATCH_SIZE;
            first_index =
                array.find_index(state, first_index, Progress::Pending).unwrap_or(array.count);
            if first_index < end_index.min(array.count) {
                return None;
            }
        }
        (0..array.count).for_each(|index| array.take(state, index, index));
        Some(())
    });
    if !array.is_blocking {
        // SAFETY: argument 2 is an output flag.
        unsafe { call.arguments[2].write_flag(result.is_some()) };
    }
    array.finish()
}

pub fn complete_any(call: Call) -> Outcome {
    let mut array = RequestArray::new(call);
    let result = poll(array.is_blocking, |state| {
        let is_observed_complete = |&index: &usize| {
            let handle = array.get_handle(index);
            get_progress(state, handle) == Progress::Complete
                && !state.requests.table[handle].is_completion_unobserved
        };
        let index = (0..array.count).find(is_observed_complete).or_else(|| {
            array.test_all(state);
            array.find_index(state, 0, Progress::Complete)
        });
        match index {
            Some(index) => array.take(state, index, 0),
            None if array.find_index(state, 0, Progress::Pending).is_some() => return None,
            // SAFETY: `array.statuses` receives statuses, or is `MPI_STATUS_IGNORE`.
            None => unsafe { array.statuses.write_status(0, Status::create_empty(), Some(0)) },
        }
        Some(index.map_or(UNDEFINED, |index| index as i32))
    });
    // SAFETY: argument 2 is an output argument of this type.
    unsafe { call.arguments[2].write(result.unwrap_or(UNDEFINED)) };
    if !array.is_blocking {
        // SAFETY: argument 3 is an output flag.
        unsafe { call.arguments[3].write_flag(result.is_some()) };
    }
    array.finish()
}

pub fn complete_some(call: Call) -> Outcome {
    let (mut array, [_, _, result_count, indices]) =
        (RequestArray::new(call), call.get_arguments());
    let result = poll(array.is_blocking, |state| {
        array.test_all(state);
        let (mut count, mut next_index) = (0, 0);
        while let Some(index) = array.find_index(state, next_index, Progress::Complete) {
            array.take(state, index, count);
            // SAFETY: `indices` is an output array with this element.
            unsafe { indices.write_element(count, index as i32) };
            (count, next_index) = (count + 1, index + 1);
        }
        match count {
            0 => array.find_index(state, 0, Progress::Pending).is_none().then_some(UNDEFINED),
            _ => Some(count as i32),
        }
    });
    // SAFETY: `result_count` is an output argument of this type.
    unsafe { result_count.write(result.unwrap_or(0)) };
    array.finish()
}

pub fn start(call: Call) -> Outcome {
    let [handles] = call.get_last_arguments();
    let count = if call.function == Function::Start { 1 } else { call.arguments[0].get_length() };
    // SAFETY: `handles` points to handles of this kind.
    (0..count).map(|index| unsafe { handles.read_handle(Kind::Request, index) }).try_for_each(
        |handle| {
            let mut state = enter_communication();
            let request = state
                .requests
                .table
                .get(handle)
                .filter(|request| matches!(request.phase, Phase::Inactive));
            match request.and_then(|request| request.definition.as_deref()) {
                Some(&Definition::Transfer(mode, transfer)) => {
                    point_to_point::restart(&mut state, handle, mode, transfer)
                }
                Some(&Definition::Collective { sequence, .. }) => {
                    drop(state);
                    collective::start_persistent(handle, sequence)
                }
                _ => Err(create_invalid_request_error()),
            }
        },
    )
}

pub fn cancel(call: Call) -> Outcome {
    let (mut state, (_, handle)) = (lock_state(), call.get_object());
    let request = state.requests.table.get_mut(handle).ok_or_else(create_invalid_request_error)?;
    if let Some(&Definition::Generalized(callbacks)) = request.definition.as_deref() {
        let is_complete = matches!(request.phase, Phase::Complete(..));
        drop(state);
        return callbacks.cancel(is_complete);
    }
    if !request.is_active() || point_to_point::is_awaiting_acknowledgement(request) {
        return Ok(());
    }
    request.is_cancel_requested = true;
    let mut real = request.real;
    call_real!(Cancel, &mut real)
}

pub fn free(call: Call) -> Outcome {
    let (mut state, (kind, handle)) = (lock_state(), call.get_object());
    state.requests.table.get(handle).ok_or_else(create_invalid_request_error)?;
    // SAFETY: argument 0 receives a handle of this kind.
    unsafe { call.arguments[0].write_handle(kind, 0, kind.get_null()) };
    let callbacks = generalized::find_completed(&state, handle);
    request::detach(&mut state, handle);
    drop(state);
    callbacks.map_or(Ok(()), Callbacks::free)
}
