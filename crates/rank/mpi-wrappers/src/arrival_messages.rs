//! Waits for other ranks before a blocking collective, by messages that a cut can save.
//!
//! The message holds a key, which keeps apart the calls of concurrent threads. A rank sends no second
//! message with one key before the receiver has joined the collective.

use crate::abi::{Handle, Status};
use crate::call::Call;
use crate::communicator::{self, INTERNAL};
use crate::function::Function;
use crate::negotiation::{compute_hash, find_parent, list_children};
use crate::point_to_point::{ARRIVAL_TAG, send_internal};
use crate::probe::{BufferedMessage, take_buffered};
use crate::state::{State, lock_state};
use crate::{completion, datatype, require_real};

fn compute_key(state: &State, handle: Handle, program_tag: Option<i32>) -> Box<[u8]> {
    let id = state.negotiator.sequences.get(state.communicators[handle].sequence).id;
    compute_hash((id, program_tag)).to_ne_bytes().into()
}

fn receive_message(state: &mut State, peer: i32) -> Option<BufferedMessage> {
    take_buffered(state, INTERNAL, peer, ARRIVAL_TAG).or_else(|| {
        let (mut flag, mut message, mut status) = (0_i32, 0_usize, Status::default());
        let entry = &mut state.communicators[INTERNAL];
        require_real!(Improbe, peer, ARRIVAL_TAG, entry.real, &mut flag, &mut message, &mut status);
        entry.message_balance -= i64::from(flag != 0);
        (flag != 0).then(|| BufferedMessage::receive(message, status))
    })
}

/// Records all available messages of the world rank `peer`.
fn collect_arrivals(state: &mut State, peer: i32) {
    while let Some(message) = receive_message(state, peer) {
        state.traffic.arrivals.insert((peer, message.data[..].into()));
    }
}

fn wait_for_arrival(peer: i32, key: Box<[u8]>) {
    let arrival = (peer, key);
    completion::wait_until(|state| {
        collect_arrivals(state, peer);
        state.traffic.arrivals.remove(&arrival).then_some(())
    });
}

/// Waits until all `members`, which are world ranks, have called this with `id`.
pub fn wait_for_group(id: u64, members: &[i32], own_index: usize) {
    let create_key = || Box::from(id.to_ne_bytes());
    let get_rank = |index: i32| members[index as usize];
    let children = list_children(own_index as i32, members.len() as i32).map(get_rank);
    children.clone().for_each(|child| wait_for_arrival(child, create_key()));
    if let Some(parent) = find_parent(own_index as i32).map(get_rank) {
        send_internal(&mut lock_state(), parent, ARRIVAL_TAG, create_key());
        wait_for_arrival(parent, create_key());
    }
    children.for_each(|child| send_internal(&mut lock_state(), child, ARRIVAL_TAG, create_key()));
}

/// Makes each sender of over `max_eager_size` bytes in `MPI_Gatherv` wait for the root. Only those
/// two ranks know that size. Returns `None` for an invalid argument, which the real call reports.
pub fn wait_for_gather_root(call: Call, handle: Handle, max_eager_size: i64) -> Option<()> {
    let [_, count, datatype, _, counts, _, result_type, root] = call.get_arguments();
    let mut state = lock_state();
    let (entry, key) = (&state.communicators[handle], compute_key(&state, handle, None));
    let members = entry.remote_members.is_none().then(|| entry.members.clone())?;
    let root = *members.get(root.get_word())?;
    let is_root = root == state.control.rank;
    let size =
        datatype::find_size(&state, if is_root { result_type } else { datatype }.get_word())?;
    let is_long = |count: i64| size.saturating_mul(count) > max_eager_size;
    if is_root {
        for (index, &member) in members.iter().enumerate().filter(|(_, member)| **member != root) {
            // SAFETY: on the root, `counts` has one count of the function's width for each member.
            let count = unsafe {
                match call.function {
                    Function::Gatherv_c => counts.get_slice::<i64>(members.len())[index],
                    _ => counts.get_slice::<i32>(members.len())[index].into(),
                }
            };
            if is_long(count) {
                send_internal(&mut state, member, ARRIVAL_TAG, key.clone());
            }
        }
        return Some(());
    }
    if is_long(count.get_count()) {
        drop(state);
        wait_for_arrival(root, key);
    } else {
        // A root that expects more than this rank sends leaves surplus messages.
        collect_arrivals(&mut state, root);
    }
    Some(())
}

/// Makes the two leaders of `MPI_Intercomm_create` wait for each other. Returns `None` on other
/// ranks, and for an invalid argument.
pub fn wait_for_remote_leader(call: Call, handle: Handle) -> Option<()> {
    let [_, leader, bridge, remote_leader, program_tag] = call.get_arguments();
    let mut state = lock_state();
    (state.communicators[handle].rank == leader.get_integer()).then_some(())?;
    let bridge = communicator::resolve(&state, bridge.get_word()).ok()?;
    let peer = *state.communicators[bridge].get_peers().get(remote_leader.get_word())?;
    let key = compute_key(&state, bridge, Some(program_tag.get_integer()));
    send_internal(&mut state, peer, ARRIVAL_TAG, key.clone());
    drop(state);
    wait_for_arrival(peer, key);
    Some(())
}
