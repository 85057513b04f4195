//! Lets the windows with the same members share their private communicator and the window of
//! their lock counters. Each of those takes one of MPICH's 2,048 context ids.
//!
//! Creations, fences and frees wait for all members. Unless a member has `MPI_THREAD_MULTIPLE`, all
//! members therefore make them in one order, and find the same pools and slots without a message.

use super::{Window, find_maximum};
use crate::abi::{Handle, RealHandle};
use crate::call::Call;
use crate::communicator::Communicator;
use crate::function::{Outcome, call_lower_symbol};
use crate::reentry::{create_private_communicator, get_communicator_id};
use crate::state::{State, lock_state};
use crate::{arrival, communicator, lifecycle};

/// The number of windows in a pool. Their lock counters fill one page.
pub(super) const SLOT_COUNT: usize = 256;
/// At least `MPI_MAX_LIBRARY_VERSION_STRING` of every library.
const LIBRARY_VERSION_CAPACITY: usize = 32 << 10;

#[derive(Clone, Copy)]
pub(super) struct Slot {
    /// Whether further windows may join the pool.
    is_shared: bool,
    /// Selects the window's lock counters and tags.
    pub index: usize,
}

impl Slot {
    /// Closes a new pool unless all members of `communicator` can share it. It is collective.
    pub fn negotiate_sharing(&mut self, communicator: RealHandle) {
        if !is_plain_mpich()
            || find_maximum(lifecycle::allows_concurrent_calls().into(), communicator) != 0
        {
            self.is_shared = false;
        }
    }
}

/// Returns `false` for MPICH's derivatives. Intel MPI addresses a remote window by its index among the
/// local ones, which is the same on all members only if each window has its own lock window.
fn is_plain_mpich() -> bool {
    let (mut version, mut length) = (vec![0_u8; LIBRARY_VERSION_CAPACITY], 0_i32);
    let arguments = [version.as_mut_ptr() as usize, &raw mut length as usize, 0, 0];
    // SAFETY: the function writes at most `version.len()` bytes, and `length`.
    unsafe { call_lower_symbol(c"PMPI_Get_library_version", arguments) };
    version.starts_with(b"MPICH Version:")
}

/// Returns the existing windows of the pool with the private `communicator`.
pub(super) fn list_members(state: &State, communicator: Handle) -> impl Iterator<Item = &Window> {
    let windows = state.windows.iter().map(|(_, window)| &window.value);
    windows.filter(move |window| window.communicator == communicator)
}

/// Returns the private communicator of a pool with the members of `parent` and a free slot, and
/// that slot's index.
fn find_free_slot(state: &State, parent: &Communicator) -> Option<(Handle, usize)> {
    let windows = state.windows.iter().filter(|(_, window)| window.slot.is_shared);
    let mut communicators = Vec::from_iter(windows.map(|(_, window)| window.communicator));
    communicators.sort_unstable_by_key(|&communicator| get_communicator_id(state, communicator));
    communicators.dedup();
    communicators.retain(|&communicator| {
        let Communicator { members, remote_members, .. } = &*state.communicators[communicator];
        (members, remote_members) == (&parent.members, &parent.remote_members)
    });
    communicators.into_iter().find_map(|communicator| {
        let mut is_used = [false; SLOT_COUNT];
        list_members(state, communicator).for_each(|window| is_used[window.slot.index] = true);
        Some((communicator, is_used.iter().position(|&is_used| !is_used)?))
    })
}

/// Returns the private communicator and the slot of the window that `call` creates on `parent`. It
/// waits for all members.
pub(super) fn allocate_slot(call: Call, parent: Handle) -> Outcome<(Handle, Slot)> {
    let state = lock_state();
    let handle = communicator::resolve(&state, parent)?;
    let (communicator, index) = match find_free_slot(&state, &state.communicators[handle]) {
        Some(free_slot) => {
            drop(arrival::wait_for_members(state, call, handle, arrival::Class::Barrier)?);
            free_slot
        }
        None => {
            drop(state);
            (create_private_communicator(parent)?, 0)
        }
    };
    Ok((communicator, Slot { is_shared: true, index }))
}
