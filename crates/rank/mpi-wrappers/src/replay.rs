//! Allows a cut while a waiting rank has passed collectives that other members have not reached.
//!
//! A sender can leave a short scan or rooted collective long before its receiver enters it. Its data is
//! then only in the lower half. So each rank logs its latest such calls, and in a long wait it offers to
//! count them as not begun. After a restore it repeats those that the cut has not counted.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use respare_image::{fail_generation, get_late_cut_state, is_cut_requested, report_waiting};

use crate::abi::{self, Handle, Kind};
use crate::arrival::{self, MAX_EAGER_SIZE, Pattern};
use crate::call::{Argument, Call, Parameter, RealCall};
use crate::call_history::{self, Counters};
use crate::collective::run_blocking_call;
use crate::communicator::INTERNAL;
use crate::function::Function;
use crate::handle_table::is_virtual;
use crate::negotiation::Sequences;
use crate::reentry::call_virtual;
use crate::state::{Backoff, State, StateGuard, lock_state};
use crate::{call_real, datatype, operation, packing, point_to_point, require_real};

/// In bytes, including the entries themselves. It applies to each of `ReplayLog::sizes`.
const MAX_LOG_SIZE: usize = 256 << 10;
/// What a retained object counts toward `MAX_LOG_SIZE`. Each restore creates it again.
const OBJECT_SIZE: usize = 4 << 10;
/// Of any predefined datatype.
const MAX_ALIGNMENT: usize = 16;

enum Collective {
    /// A call whose wait has done all its work.
    Empty,
    Wait {
        pattern: Pattern,
        root: i32,
    },
    Call {
        function: Function,
        arguments: Box<[Argument]>,
        counters: Counters,
        /// Of the only datatype in `arguments` that a repeated call uses.
        datatype_index: u8,
    },
}

struct Entry {
    communicator: Handle,
    sequence_id: u64,
    /// The count of the sequence after the collective.
    count: u64,
    collective: Collective,
    /// What the rank has sent or received. The arguments of a call point to it.
    data: Box<[u8]>,
    /// It is included in `active_collective_count` until it has been repeated.
    needs_replay: bool,
}

impl Entry {
    /// Returns whether the latest vote has counted the collective as not begun.
    fn is_uncounted(&self, sequences: &Sequences) -> bool {
        let handle = sequences.find_handle(self.sequence_id);
        handle.is_some_and(|handle| self.count > sequences.get(handle).voted_count)
    }

    fn get_size(&self) -> usize {
        size_of::<Self>() + self.data.len() + OBJECT_SIZE * self.list_objects().count()
    }

    /// Returns the index in `ReplayLog::sizes`.
    fn get_size_index(&self) -> usize {
        usize::from(self.list_objects().next().is_some())
    }

    /// Returns the derived datatypes and user operations of a call, which the entry retains.
    fn list_objects(&self) -> impl Iterator<Item = (Kind, Handle)> {
        let objects = match &self.collective {
            Collective::Call { function, arguments, datatype_index, .. } => {
                let call = Call { function: *function, arguments };
                let datatype = arguments[usize::from(*datatype_index)].get_word();
                Some([
                    (Kind::Datatype, datatype),
                    (Kind::Operation, call.get_handle(Kind::Operation)),
                ])
            }
            _ => None,
        };
        objects.into_iter().flatten().filter(|&(_, handle)| is_virtual(handle))
    }

    fn release_objects(self, state: &mut State) {
        self.list_objects().for_each(|(kind, handle)| state.release(kind, handle));
    }
}

#[derive(Default)]
pub(crate) struct ReplayLog {
    entries: VecDeque<Entry>,
    /// Of the entries without and with retained objects, so that the large latter evict only each other.
    sizes: [usize; 2],
    /// The number of threads with an offer. No entry is added or evicted meanwhile.
    offer_count: usize,
}

fn append_entry(state: &mut State, communicator: Handle, collective: Collective, data: Box<[u8]>) {
    let sequence = state.negotiator.sequences.get(state.communicators[communicator].sequence);
    let (sequence_id, count, log) = (sequence.id, sequence.count, &mut state.replay_log);
    if log.offer_count > 0 {
        return;
    }
    // The entries of freed communicators make room before the log grows.
    if log.entries.len() == log.entries.capacity() {
        let sequences = &state.negotiator.sequences;
        let mut objects = Vec::new();
        log.entries.retain(|entry| {
            let is_kept = sequences.find_handle(entry.sequence_id).is_some();
            objects.extend(entry.list_objects().filter(|_| !is_kept));
            is_kept
        });
        log.sizes = [0; 2];
        log.entries.iter().for_each(|entry| log.sizes[entry.get_size_index()] += entry.get_size());
        objects.into_iter().for_each(|(kind, handle)| state.release(kind, handle));
    }
    let entry = Entry { communicator, sequence_id, count, collective, data, needs_replay: false };
    entry.list_objects().for_each(|(kind, handle)| _ = state.retain(kind, handle));
    state.replay_log.sizes[entry.get_size_index()] += entry.get_size();
    state.replay_log.entries.push_back(entry);
    evict_entries(state, MAX_LOG_SIZE);
}

fn evict_entries(state: &mut State, max_size: usize) {
    for size_index in 0..state.replay_log.sizes.len() {
        while let log = &mut state.replay_log
            && log.sizes[size_index] > max_size
            && let Some(index) = log.entries.iter().position(|it| it.get_size_index() == size_index)
            && let Some(oldest) = log.entries.remove(index)
        {
            log.sizes[size_index] -= oldest.get_size();
            oldest.release_objects(state);
        }
    }
}

/// Precedes the library's `MPI_Finalize`, in which MPICH warns of each remaining datatype.
pub(crate) fn clear_log(state: &mut State) {
    evict_entries(state, 0);
}

/// Follows a rooted wait that is complete and counted.
pub(crate) fn log_wait(
    state: &mut State,
    handle: Handle,
    pattern: Pattern,
    root: i32,
    data: &[u8],
) {
    append_entry(state, handle, Collective::Wait { pattern, root }, data.into());
}

pub(crate) fn log_empty_call(state: &mut State, handle: Handle) {
    append_entry(state, handle, Collective::Empty, Box::default());
}

#[inline(always)]
pub(crate) fn is_scan(function: Function) -> bool {
    matches!(function, Function::Scan | Function::Scan_c | Function::Exscan | Function::Exscan_c)
}

/// Follows a successful scan or rooted `call`, before which the communicator had `counters` and user
/// operations had run `callback_count` times. Returns `None` for a call that cannot be repeated, or that
/// has waited for all members.
#[inline(never)]
pub(crate) fn log_call(
    state: &mut State,
    call: Call,
    handle: Handle,
    counters: Counters,
    callback_count: usize,
) -> Option<()> {
    use Function::*;
    let communicator = &state.communicators[handle];
    let is_root = call.get_last_arguments::<2>()[0].get_integer() == communicator.rank;
    let member_count = communicator.members.len();
    let mut arguments = Box::<[Argument]>::from(call.arguments);
    // The initial value is for the root of `MPI_Scatterv`.
    let mut datatype_index = 3;
    let mut copy_argument = |indexes @ [_, count_index]: [usize; 2], block_count| {
        datatype_index = count_index as u8 + 1;
        copy_buffer(state, &mut arguments, indexes, block_count)
    };
    let operation = call.get_handle(Kind::Operation);
    let mut data = match (call.function, is_root) {
        _ if communicator.remote_members.is_some() => None,
        (Bcast | Bcast_c, _) | (Gather | Gather_c | Gatherv | Gatherv_c, false) => {
            copy_argument([0, 1], 1)
        }
        // A user operation can have side effects, or read variables that change before a replay.
        (Reduce | Reduce_c, false) | (Scan | Scan_c | Exscan | Exscan_c, _)
            if !is_virtual(operation)
                || operation::get_callback_count() == callback_count
                    && state.operations.get(operation).is_some() =>
        {
            copy_argument([0, 2], 1)
        }
        (Scatter | Scatter_c, true) => copy_argument([0, 1], member_count),
        (Scatter | Scatter_c, false) => copy_argument([3, 4], 1),
        (Scatterv | Scatterv_c, true) => copy_scattered_blocks(
            state,
            call.function,
            &mut arguments,
            member_count,
            communicator.rank as usize,
        ),
        (Scatterv | Scatterv_c, false) => copy_argument([4, 5], 1),
        _ => None,
    }?;
    // A repeated call must not write to the program's receive buffer.
    match (call.function, is_root) {
        (Scatter | Scatter_c, true) => arguments[3] = Parameter::Word.decode(abi::get_in_place()),
        (Scatterv | Scatterv_c, true) => arguments[4] = Parameter::Word.decode(abi::get_in_place()),
        (function, _) if is_scan(function) => {
            let (mut buffers, offset) = (data.to_vec(), data.len().next_multiple_of(MAX_ALIGNMENT));
            buffers.resize(2 * offset, 0);
            data = buffers.into();
            set_addresses(&mut arguments, &mut data, &[0, offset]);
        }
        _ => {}
    }
    let collective =
        Collective::Call { function: call.function, arguments, counters, datatype_index };
    append_entry(state, handle, collective, data);
    Some(())
}

/// Points the first `arguments` at these `offsets` of `data`.
fn set_addresses(arguments: &mut [Argument], data: &mut [u8], offsets: &[usize]) {
    for (argument, offset) in arguments.iter_mut().zip(offsets) {
        *argument = Parameter::Word.decode(data.as_mut_ptr() as usize + offset);
    }
}

/// Returns a copy of the buffer of a successful call, and points `arguments` at it.
fn copy_buffer(
    state: &State,
    arguments: &mut [Argument],
    [buffer_index, count_index]: [usize; 2],
    block_count: usize,
) -> Option<Box<[u8]>> {
    let count = arguments[count_index].get_count().saturating_mul(block_count as i64);
    let (buffer, datatype) = (arguments[buffer_index], arguments[count_index + 1].get_word());
    (buffer.get_word() != abi::get_in_place()).then_some(())?;
    let mut data = match find_buffer_size(state, count, datatype)? {
        // An empty box has the address 1, which is `MPI_IN_PLACE` in Open MPI.
        0 => [0].into(),
        size if is_virtual(datatype) => {
            copy_derived_elements(state, buffer, count, datatype, size)?
        }
        // SAFETY: the successful call has accessed `count` elements of this buffer.
        size => Box::<[u8]>::from(unsafe { buffer.get_slice(size) }),
    };
    set_addresses(&mut arguments[buffer_index..], &mut data, &[0]);
    Some(data)
}

/// Returns the first `size` bytes of `buffer`, with zeros for the gaps, which can be unreadable.
fn copy_derived_elements(
    state: &State,
    buffer: Argument,
    count: i64,
    datatype: Handle,
    size: usize,
) -> Option<Box<[u8]>> {
    let packed_size = datatype::find_size(state, datatype)?.saturating_mul(count);
    (buffer.get_word() != 0 && (1..=MAX_EAGER_SIZE).contains(&packed_size)).then_some(())?;
    let (mut packed, mut data) = (vec![0_u8; packed_size as usize], vec![0_u8; size]);
    let (real, communicator) =
        (state.get_real(Kind::Datatype, datatype), state.control.communicator);
    call_real!(
        Pack,
        buffer,
        count,
        real,
        packed.as_mut_ptr(),
        packed_size,
        &mut 0_i32,
        communicator
    )
    .ok()?;
    packing::unpack_data(state, &packed, (data.as_mut_ptr() as usize, count, real)).ok()?;
    Some(data.into())
}

/// Like [`copy_buffer`], for the `root` of `MPI_Scatterv`. The copy holds the other members' blocks
/// without gaps, then the counts, then the new displacements.
fn copy_scattered_blocks(
    state: &State,
    function: Function,
    arguments: &mut [Argument],
    member_count: usize,
    root: usize,
) -> Option<Box<[u8]>> {
    let [buffer, counts, displacements, datatype] = *arguments.first_chunk()?;
    (!is_virtual(datatype.get_word())).then_some(())?;
    let (extent, _) = find_extents(state, datatype.get_word()).filter(|(extent, _)| *extent > 0)?;
    let width = if function == Function::Scatterv_c { 8 } else { 4 };
    // SAFETY: on the root, both arrays have one integer of `width` bytes for each member.
    let read_integer = |array: Argument, index: usize| unsafe {
        match width {
            8 => array.get_slice::<i64>(member_count)[index],
            _ => array.get_slice::<i32>(member_count)[index].into(),
        }
    };
    let (mut blocks, mut new_displacements) = (Vec::new(), Vec::new());
    for index in 0..member_count {
        let (count, start) = (read_integer(counts, index), blocks.len() as i64);
        new_displacements.extend_from_slice(&(start / extent).to_le_bytes()[..width]);
        if index != root && count > 0 {
            let end = start.saturating_add(count.saturating_mul(extent));
            (end <= MAX_EAGER_SIZE).then_some(())?;
            let size = find_buffer_size(state, count, datatype.get_word())?;
            let offset = read_integer(displacements, index).wrapping_mul(extent);
            let block = Parameter::Word.decode(buffer.get_word().wrapping_add(offset as usize));
            // SAFETY: the successful call has sent `count` elements from this address.
            blocks.extend_from_slice(unsafe { block.get_slice::<u8>(size) });
            blocks.resize(end as usize, 0);
        }
    }
    blocks.resize(blocks.len().next_multiple_of(width), 0);
    // SAFETY: see `read_integer`.
    let counts = unsafe { counts.get_slice::<u8>(member_count * width) };
    let mut data = [&blocks, counts, &new_displacements].concat().into_boxed_slice();
    set_addresses(arguments, &mut data, &[0, blocks.len(), blocks.len() + counts.len()]);
    Some(data)
}

/// Returns the extent and the true upper bound, or `None` if elements can precede their buffer.
fn find_extents(state: &State, datatype: Handle) -> Option<(i64, i64)> {
    let real = state.get_real(Kind::Datatype, datatype);
    (real != Kind::Datatype.get_real_null()).then_some(())?;
    let [mut bound, mut extent, mut true_extent] = [0_i64; 3];
    call_real!(Type_get_extent_x, real, &mut bound, &mut extent).ok()?;
    call_real!(Type_get_true_extent_x, real, &mut bound, &mut true_extent).ok()?;
    (extent >= 0 && bound >= 0).then_some((extent, bound.saturating_add(true_extent)))
}

/// Returns the offset of the end of `count` elements, or `None` above `MAX_EAGER_SIZE`.
fn find_buffer_size(state: &State, count: i64, datatype: Handle) -> Option<usize> {
    let (extent, upper_bound) = find_extents(state, datatype)?;
    let size = match count {
        ..=0 => 0,
        _ => (count - 1).saturating_mul(extent).saturating_add(upper_bound),
    };
    (size <= MAX_EAGER_SIZE).then_some(size.max(0) as usize)
}

/// Returns by how many calls of all ranks this rank is ahead of the agreed cut.
pub(crate) fn count_uncounted_steps(state: &State) -> u64 {
    let entries = state.replay_log.entries.iter().filter(|entry| {
        !matches!(entry.collective, Collective::Wait { .. })
            && entry.is_uncounted(&state.negotiator.sequences)
            && state.communicators[entry.communicator].is_world
    });
    entries.count() as u64
}

/// Follows a restore.
pub(crate) fn mark_uncounted_entries(state: &mut State) {
    let sequences = &state.negotiator.sequences;
    for entry in &mut state.replay_log.entries {
        entry.needs_replay = entry.is_uncounted(sequences);
        state.control.active_collective_count += usize::from(entry.needs_replay);
    }
}

/// The library can make the rank wait for the other members this time, as the standard allows.
fn replay_entry(state: &mut StateGuard, index: usize) {
    let entry = &mut state.replay_log.entries[index];
    let (handle, address) = (entry.communicator, entry.data.as_mut_ptr() as usize);
    entry.needs_replay = false;
    match entry.collective {
        Collective::Empty => {}
        Collective::Wait { pattern, root } => {
            let real = state.communicators[handle].real;
            let outcome = arrival::start_pattern(pattern, root, real, address);
            let mut request = outcome.unwrap_or_else(|error| {
                fail_generation(&format!("got error {} from a repeated collective", error.code))
            });
            run_blocking_call(state, || {
                require_real!(Wait, &mut request, abi::get_status_ignore())
            });
        }
        Collective::Call { function, ref arguments, counters, .. } => {
            let call = Call { function, arguments: &arguments.clone() };
            let current = std::mem::replace(&mut state.communicators[handle].counters, counters);
            let update = call_history::begin_call(state, call, handle);
            state.communicators[handle].counters = current;
            let real_call = RealCall::translate(state, call);
            run_blocking_call(state, || function.require(real_call.get_words()));
            if let Some(update) = update {
                call_history::finish_call(state, handle, update, false);
            }
        }
    }
    state.control.active_collective_count -= 1;
}

/// The offer of one waiting thread. It must be withdrawn when the wait ends.
#[derive(Default)]
pub(crate) struct ReplayOffer {
    /// The communicator of the awaited collective, or `None` in `MPI_Finalize`.
    communicator: Option<Handle>,
    /// The smallest count from which the log is complete, by sequence id.
    min_counts: Option<BTreeMap<u64, u64>>,
}

impl ReplayOffer {
    pub fn new(communicator: Handle) -> Self {
        Self { communicator: Some(communicator), ..Self::default() }
    }

    /// Must run after each call that can serve a cut, before the thread begins any collective.
    #[inline(always)]
    pub fn update_offer(&mut self, state: &mut StateGuard) {
        if let Some(min_counts) = &self.min_counts {
            if state.control.active_collective_count > 0 {
                replay_marked_entries(state, min_counts);
            }
        } else if is_cut_requested()
            // Most ranks that are behind catch up before that, and then the cut needs no replay.
            && get_late_cut_state().is_late.load(Relaxed)
        {
            let min_counts = self.find_min_counts(state);
            for (&id, &min_count) in &min_counts {
                state.negotiator.set_min_count(id, Some(min_count));
            }
            state.replay_log.offer_count += 1;
            self.min_counts = Some(min_counts);
        }
    }

    #[cold]
    fn find_min_counts(&self, state: &State) -> BTreeMap<u64, u64> {
        // A repeated call on another communicator could wait for ranks that wait for this one.
        let (sequences, mut min_counts) = (&state.negotiator.sequences, BTreeMap::new());
        for entry in state.replay_log.entries.iter().rev() {
            if self.communicator.is_none_or(|handle| handle == entry.communicator)
                && let Some(handle) = sequences.find_handle(entry.sequence_id)
                && let min_count = min_counts.get(&entry.sequence_id)
                && entry.count == *min_count.unwrap_or(&sequences.get(handle).count)
            {
                min_counts.insert(entry.sequence_id, entry.count - 1);
            }
        }
        min_counts
    }

    #[inline(always)]
    pub fn withdraw_offer(self, state: &mut State) {
        if let Some(min_counts) = self.min_counts {
            min_counts.into_keys().for_each(|id| state.negotiator.set_min_count(id, None));
            state.replay_log.offer_count -= 1;
        }
    }
}

#[cold]
fn replay_marked_entries(state: &mut StateGuard, min_counts: &BTreeMap<u64, u64>) {
    for index in 0..state.replay_log.entries.len() {
        let entry = &state.replay_log.entries[index];
        if entry.needs_replay && min_counts.contains_key(&entry.sequence_id) {
            replay_entry(state, index);
        }
    }
}

/// Receives the internal message of `MPI_Finalize` from `world_rank`, with an offer meanwhile.
pub(crate) fn receive_finalization_message(world_rank: i32) {
    let (tag, status) = (point_to_point::FINALIZATION_TAG, abi::get_status_ignore());
    let (mut offer, mut backoff, mut flag) = (ReplayOffer::default(), Backoff::default(), 0_i32);
    while flag == 0 {
        report_waiting(true);
        backoff.pass_lock();
        call_virtual!(Iprobe, world_rank, tag, INTERNAL, &mut flag, status)
            .expect("errors on the internal communicator are fatal");
        offer.update_offer(&mut lock_state());
    }
    offer.withdraw_offer(&mut lock_state());
    report_waiting(false);
    point_to_point::receive_internal(world_rank, tag);
}
