//! Communicators.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::abi::{self, Handle, Kind, RealHandle};
use crate::arrival::{self, Arrivals};
use crate::call::{Call, Parameter, RealCall};
use crate::call_history::{self, Counters};
use crate::collective::{self, begin_collective, begin_guarded_collective, run_blocking_call};
use crate::function::{Error, Function, Outcome};
use crate::guard::Guard;
use crate::handle_table::VIRTUAL_HANDLES;
use crate::info::{self, Hints};
use crate::lazy_setup::LazySetup;
use crate::negotiation::compute_hash;
use crate::pending_collective::NonblockingCall;
use crate::predefined::Predefined;
use crate::probe::BufferedMessage;
use crate::reentry::call_virtual;
use crate::request::Operation;
use crate::state::{State, StateGuard, lock_state, lock_state_for_query};
use crate::topology::Topology;
use crate::{attribute, completion, error_handler, group, merge_order, require_real, retirement};

/// The first entries of the table.
pub const WORLD: Handle = VIRTUAL_HANDLES.start;
pub const SELF: Handle = WORLD + 1;
/// A duplicate of `MPI_COMM_WORLD` for messages of the runtime that must survive a restore.
pub(crate) const INTERNAL: Handle = WORLD + 2;

pub struct Communicator {
    /// Counts its collectives.
    pub sequence: Handle,
    pub rank: i32,
    /// World ranks.
    pub members: Arc<[i32]>,
    pub remote_members: Option<Arc<[i32]>>,
    /// Of both groups. It is the same on all members.
    pub(crate) membership_hash: u64,
    /// Whether it is congruent to `MPI_COMM_WORLD`.
    pub is_world: bool,
    /// The messages that this rank has sent, less those that it has taken from the lower half.
    pub(crate) message_balance: i64,
    pub(crate) buffered_messages: VecDeque<BufferedMessage>,
    pub(crate) arrivals: Arrivals,
    /// The number of calls of `MPI_Comm_create_group` on it, by the hash of their group and tag.
    pub(crate) group_creation_counts: BTreeMap<u64, u64>,
    pub(crate) nonblocking_call: Option<NonblockingCall>,
    pub(crate) guard: Guard,
    /// Whether a thread is in a blocking collective of the library.
    pub(crate) is_blocking: bool,
    pub(crate) counters: Counters,
    pub(crate) lazy_setup: LazySetup,
    /// Whether the main thread has called its first blocking collective. Timing decides how the
    /// collectives of another thread interleave with the main thread's output.
    pub(crate) orders_stdout: Option<bool>,
    pub(crate) constructor: Function,
    /// Whether it is a result of `MPI_COMM_TYPE_SHARED`.
    pub(crate) is_shared: bool,
    /// Whether MPICH orders the local group first in a merge of this intercommunicator.
    pub(crate) is_low_group: bool,
    /// Whether the application has given hints to it or to an ancestor.
    pub(crate) has_hints: bool,
    /// Read from the lower half at the first cut after a change.
    pub(crate) details: Option<(Topology, Hints)>,
}

/// An `MPI_Comm_idup` that is not complete.
pub(crate) struct Duplication {
    parent: Handle,
    handle: Handle,
    /// The lower half writes it.
    real: RealHandle,
}

impl Communicator {
    /// Returns the world rank of each rank that can be a source or a destination.
    pub fn get_peers(&self) -> &[i32] {
        self.remote_members.as_ref().unwrap_or(&self.members)
    }
}

/// Returns the handle in the table, also for a predefined communicator.
#[inline(always)]
pub fn resolve(state: &State, handle: Handle) -> Outcome<Handle> {
    match handle {
        _ if handle == Predefined::World.get_handle() => Ok(WORLD),
        _ if state.communicators.get(handle).is_some() => Ok(handle),
        _ if handle == Predefined::SelfCommunicator.get_handle() => Ok(SELF),
        _ => Err(Error::new(abi::COMMUNICATOR_ERROR)),
    }
}

/// Reverses [`resolve`].
pub fn get_public_handle(handle: Handle) -> Handle {
    match handle {
        WORLD => Predefined::World.get_handle(),
        SELF => Predefined::SelfCommunicator.get_handle(),
        _ => handle,
    }
}

/// `origin` is the same on all members, and identifies the call that has created the communicator.
fn insert(
    state: &mut State,
    real: RealHandle,
    origin: u64,
    constructor: Function,
    (members, remote_members): Membership,
) -> Handle {
    let all_members = match &remote_members {
        None => members.clone(),
        Some(remote) if members[0] < remote[0] => [&members[..], remote].concat().into(),
        Some(remote) => [&remote[..], &members].concat().into(),
    };
    let find_index = |ranks: &[i32]| {
        ranks
            .iter()
            .position(|&rank| rank == state.control.rank)
            .expect("a rank is in its communicator")
    };
    let (rank, own_index) = (find_index(&members) as i32, find_index(&all_members));
    // The communicators that one call creates are disjoint.
    let id = compute_hash((origin, all_members[0]));
    let membership_hash = compute_hash(&all_members);
    let communicator = Communicator {
        membership_hash,
        guard: state.guard_limits.create_guard(membership_hash),
        is_blocking: false,
        nonblocking_call: None,
        sequence: state.negotiator.sequences.insert(id, all_members, own_index),
        rank,
        is_world: remote_members.is_none()
            && members.iter().copied().eq(0..state.control.rank_count),
        counters: state.call_history.create_counters(&members),
        members,
        remote_members,
        message_balance: 0,
        buffered_messages: VecDeque::new(),
        arrivals: Arrivals::default(),
        group_creation_counts: BTreeMap::new(),
        lazy_setup: LazySetup::default(),
        orders_stdout: None,
        constructor,
        is_shared: false,
        is_low_group: false,
        has_hints: false,
        details: None,
    };
    state.communicators.insert(real, communicator)
}

pub(crate) fn insert_predefined(state: &mut State) {
    let world: Arc<[i32]> = (0..state.control.rank_count).collect();
    for (handle, members) in
        [(WORLD, world.clone()), (SELF, [state.control.rank].into()), (INTERNAL, world)]
    {
        assert_eq!(insert(state, 0, handle as u64, Function::Comm_dup, (members, None)), handle);
    }
    connect_predefined(state);
}

pub(crate) fn connect_predefined(state: &mut State) {
    state.communicators[WORLD].real = Predefined::World.get_real();
    state.communicators[SELF].real = Predefined::SelfCommunicator.get_real();
    require_real!(Comm_dup, Predefined::World.get_real(), &mut state.communicators[INTERNAL].real);
}

#[inline(always)]
pub(crate) fn release(state: &mut State, handle: Handle) {
    if let Some(entry) = state.communicators.get_mut(handle) {
        entry.reference_count -= 1;
        if entry.reference_count == 0 {
            retirement::retire(state, handle);
        }
    }
}

/// The local and the remote group.
type Membership = (Arc<[i32]>, Option<Arc<[i32]>>);

/// It is collective over `real`. Open MPI takes quadratic time to translate the ranks of a group.
fn read_membership(real: RealHandle, world_rank: i32) -> Membership {
    let gather_ranks = |get_size: Function| {
        let (mut size, integer) = (0_i32, Predefined::Integer.get_real());
        require_real!(get_size, real, &mut size);
        let mut ranks = vec![0; size as usize];
        require_real!(
            Allgather,
            &raw const world_rank,
            1,
            integer,
            ranks.as_mut_ptr(),
            1,
            integer,
            real
        );
        ranks.into()
    };
    let (mut is_inter, mut group) = (0_i32, 0_usize);
    require_real!(Comm_test_inter, real, &mut is_inter);
    if is_inter == 0 {
        return (gather_ranks(Function::Comm_size), None);
    }
    require_real!(Comm_group, real, &mut group);
    let members = group::list_world_ranks(group).into();
    require_real!(Group_free, &mut group);
    (members, Some(gather_ranks(Function::Comm_remote_size)))
}

fn is_duplication(function: Function) -> bool {
    use Function::*;
    matches!(function, Comm_dup | Comm_dup_with_info | Comm_idup | Comm_idup_with_info)
}

/// Identifies the collective that was last begun on `parent`.
fn get_origin(state: &State, parent: Handle) -> u64 {
    let sequence = state.negotiator.sequences.get(state.communicators[parent].sequence);
    compute_hash((sequence.id, sequence.count))
}

/// Identifies a call that is not collective over one parent, by its number among those with `key`.
fn count_creation(state: &mut State, key: u64) -> u64 {
    let count = state.creation_counts.entry(key).or_default();
    *count += 1;
    compute_hash((key, *count))
}

/// Registers the result of a constructor. `real` is 0 for a duplicate that is not complete.
/// A duplicate has no `membership` of its own.
fn register(
    state: &mut State,
    call: Call,
    real: RealHandle,
    origin: u64,
    membership: Option<Membership>,
) -> Outcome<Handle> {
    let parent_handle = call.arguments[0].get_word();
    let parent = &state.communicators[resolve(state, parent_handle)?];
    let has_hints = parent.has_hints || call.get_handle(Kind::Info) != Kind::Info.get_null();
    let is_parent_low_group = parent.is_low_group;
    let (members, remote_members) =
        membership.unwrap_or_else(|| (parent.members.clone(), parent.remote_members.clone()));
    let origin = match (call.function, &remote_members) {
        (Function::Intercomm_create, Some(remote)) => {
            count_creation(state, compute_hash(&members) ^ compute_hash(remote))
        }
        _ => origin,
    };
    let handle = insert(state, real, origin, call.function, (members, remote_members));
    let communicator = &mut state.communicators[handle];
    communicator.has_hints = has_hints;
    communicator.is_low_group = match call.function {
        Function::Intercomm_create => merge_order::compute_low_group_flag(communicator),
        _ => is_parent_low_group,
    };
    communicator.is_shared = call.function == Function::Comm_split_type
        && call.arguments[1].get_integer() == abi::get_shared_split_type();
    error_handler::inherit_handler(
        state,
        (Kind::Communicator, parent_handle),
        (Kind::Communicator, handle),
    );
    Ok(handle)
}

/// Gives the application its new communicator.
fn publish(call: Call, handle: Handle) -> Outcome {
    let result = call.find_argument(Parameter::NewHandle(Kind::Communicator));
    // SAFETY: `result` receives a handle of this kind.
    result.inspect(|result| unsafe { result.write_handle(Kind::Communicator, 0, handle) });
    if is_duplication(call.function) { attribute::finish_duplicate(call, handle) } else { Ok(()) }
}

pub(crate) fn run_constructor(mut state: StateGuard, call: Call, origin: u64) -> Outcome {
    let parent = resolve(&state, call.arguments[0].get_word())?;
    let mut real_call = RealCall::translate(&state, call);
    if call.function == Function::Intercomm_merge {
        merge_order::resolve_equal_high(&mut state, call, parent, &mut real_call);
    }
    let real = {
        let _info = info::remove_wildcard_assertions(&mut real_call);
        run_blocking_call(&mut state, || real_call.create(Kind::Communicator))?
    };
    let handle = match real == Kind::Communicator.get_real_null() {
        true => Kind::Communicator.get_null(),
        false => {
            let world_rank = state.control.rank;
            let read_own_membership = || read_membership(real, world_rank);
            let membership = (!is_duplication(call.function))
                .then(|| run_blocking_call(&mut state, read_own_membership));
            register(&mut state, call, real, origin, membership)?
        }
    };
    drop(state);
    publish(call, handle)
}

pub fn create(call: Call) -> Outcome {
    let (state, parent) = (lock_state(), call.arguments[0].get_word());
    let handle = resolve(&state, parent)?;
    drop(arrival::wait_for_members(state, call, handle, arrival::Class::Barrier)?);
    if call.function == Function::Intercomm_create {
        if crate::arrival_messages::wait_for_remote_leader(call, handle).is_some() {
            // The remote group can now enter the library's call, and announces that only to itself.
            let mut state = lock_state();
            let sequence = state.communicators[handle].sequence;
            state.negotiator.require_collectives(sequence, 2);
        }
        drop(arrival::wait_for_members(lock_state(), call, handle, arrival::Class::Barrier)?);
    }
    let mut state = begin_collective(parent)?;
    if let Some(update) = call_history::begin_call(&state, call, handle) {
        call_history::finish_call(&mut state, handle, update, true);
    }
    let origin = get_origin(&state, handle);
    run_constructor(state, call, origin)
}

pub fn start_duplication(call: Call) -> Outcome {
    let parent = resolve(&lock_state(), call.arguments[0].get_word())?;
    // No release could end a guard that waits for the previous duplication.
    let has_duplication = lock_state().communicators[parent].arrivals.has_duplication;
    let mut state = match has_duplication {
        true => begin_collective(parent)?,
        false => begin_guarded_collective(parent)?.0,
    };
    state.communicators[parent].arrivals.has_duplication = true;
    let origin = get_origin(&state, parent);
    let mut duplication = Box::new(Duplication { parent, handle: 0, real: 0 });
    let mut real_call = RealCall::translate(&state, call);
    real_call
        .redirect(Parameter::NewHandle(Kind::Communicator), &raw mut duplication.real as usize);
    let real = {
        let _info = info::remove_wildcard_assertions(&mut real_call);
        real_call.create(Kind::Request)?
    };
    let handle = register(&mut state, call, 0, origin, None)?;
    duplication.handle = handle;
    if abi::is_open_mpi() {
        state.duplicated_communicators.push(parent);
    }
    let mut objects = collective::retain_objects(&mut state, call);
    state.retain(Kind::Communicator, handle);
    objects.push((Kind::Communicator, handle));
    let operation = Operation::Collective {
        sequence: state.communicators[parent].sequence,
        objects,
        _arrays: Vec::new(),
        duplication: Some(duplication),
    };
    let [result] = call.get_last_arguments();
    // SAFETY: `result` receives a handle of this kind.
    unsafe {
        result.write_handle(
            Kind::Request,
            0,
            collective::insert_request(&mut state, real, operation),
        )
    };
    drop(state);
    publish(call, handle)
}

pub(crate) fn finish_duplication(state: &mut State, duplication: &Duplication) {
    state.communicators[duplication.handle].real = duplication.real;
    if ![0, Kind::Communicator.get_real_null()].contains(&duplication.real) {
        error_handler::apply_recorded_handler(state, duplication.handle);
    }
    crate::guard::withdraw_stall(state, state.communicators[duplication.parent].sequence);
    let parents = &mut state.duplicated_communicators;
    parents
        .iter()
        .position(|&parent| parent == duplication.parent)
        .map(|index| parents.remove(index));
}

pub fn set_info(call: Call) -> Outcome {
    collective::run_collective(call.arguments[0].get_word(), |state| {
        let handle = resolve(state, call.arguments[0].get_word())?;
        let communicator = &mut state.communicators[handle].value;
        (communicator.has_hints, communicator.details) = (true, None);
        let mut real_call = RealCall::translate(state, call);
        let _info = info::remove_wildcard_assertions(&mut real_call);
        run_blocking_call(state, || real_call.run())
    })
}

/// A restored communicator can report other hints than those that it was given.
pub fn get_info(call: Call) -> Outcome {
    let (mut state, [handle, result]) = (lock_state(), call.get_arguments());
    let communicator = &state.communicators[resolve(&state, handle.get_word())?];
    let real = match (&communicator.details, communicator.has_hints) {
        (Some((_, hints)), true) => hints.create_real(),
        (None, true) => Hints::read_from_object(call.function, communicator.real).create_real(),
        (_, false) => RealCall::translate(&state, call).create(Kind::Info)?,
    };
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::Info, 0, state.adopt(Kind::Info, real)) };
    Ok(())
}

fn check_freeable(handle: Handle) -> Outcome {
    match lock_state().communicators.get(handle) {
        Some(entry) if entry.reference_count > 0 => Ok(()),
        _ => Err(Error::new(abi::COMMUNICATOR_ERROR)),
    }
}

/// Completes the transfers whose requests the application has freed, and waits for all members.
pub fn disconnect(call: Call) -> Outcome {
    let (_, handle) = call.get_object();
    check_freeable(handle)?;
    completion::wait_for_matching(|request| {
        request.is_detached && request.operation.get_transfer_communicator() == Some(handle)
    });
    call_virtual!(Barrier, handle)?;
    free(call)
}

pub fn free(call: Call) -> Outcome {
    let (kind, handle) = call.get_object();
    check_freeable(handle)?;
    attribute::delete_attributes(kind, handle)?;
    lock_state().release(kind, handle);
    // SAFETY: argument 0 receives a handle of this kind.
    unsafe { call.arguments[0].write_handle(kind, 0, kind.get_null()) };
    Ok(())
}

#[inline(always)]
fn query(call: Call, get_value: impl FnOnce(&Communicator) -> i32) -> Outcome {
    let (state, [communicator, result]) = (lock_state_for_query(), call.get_arguments());
    // SAFETY: `result` is an output argument of this type.
    unsafe {
        result.write(get_value(&state.communicators[resolve(&state, communicator.get_word())?]))
    };
    Ok(())
}

#[inline(always)]
pub fn get_rank(call: Call) -> Outcome {
    query(call, |communicator| communicator.rank)
}

#[inline(always)]
pub fn get_size(call: Call) -> Outcome {
    query(call, |communicator| communicator.members.len() as i32)
}

/// The ranks of a job are not spawned by other ranks.
pub fn get_parent(call: Call) -> Outcome {
    // SAFETY: argument 0 receives a handle of this kind.
    unsafe { call.arguments[0].write_handle(Kind::Communicator, 0, Kind::Communicator.get_null()) };
    Ok(())
}
