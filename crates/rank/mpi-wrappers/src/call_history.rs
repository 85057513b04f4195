//! Gives MPICH's reductions the order that they have under `mpiexec`, also after a restore.
//!
//! MPICH counts a communicator's collectives within a node, and sums through shared memory from the
//! fifth on. A restore would reset those counters, so their threshold is pinned below every count.
//! This module keeps the counters in the image instead, and raises the threshold for each reduction
//! that would have been among the first four. It follows MPICH's default selection of algorithms.

use std::ffi::CStr;

use respare_image::fail_unsupported;
use respare_rank_ipc::environment::{MPICH_THRESHOLD, USER_MPICH_THRESHOLD};

use crate::abi::{self, Handle, Kind, RealHandle};
use crate::call::Call;
use crate::function::{Function, call_lower_symbol};
use crate::predefined::Predefined;
use crate::state::{State, lock_state};
use crate::{call_real, communicator, datatype, require_real};

const THRESHOLD_NAME: &CStr = c"MPIR_CVAR_POSIX_NUM_COLLS_THRESHOLD";
const DEFAULT_THRESHOLD: i32 = 5;
/// A reduction of elements of at least this many bytes is not counted.
const REDUCTION_CELL_SIZE: i64 = 8192;

/// The counters of one communicator.
#[derive(Clone, Copy, Default)]
pub(crate) struct Counters {
    /// Of `MPI_Allreduce`, if all members share a node.
    allreduce_count: u32,
    /// Of all other collectives, on the members that share this rank's node.
    node_count: u32,
    is_on_one_node: bool,
}

/// What a collective does to the counters of its communicator.
pub(crate) struct Update {
    counters: Counters,
    is_early_reduction: bool,
}

#[derive(Default)]
pub(crate) struct CallHistory {
    /// The lower half's `MPI_T_cvar_handle`, or 0 if the library has no threshold.
    threshold_handle: usize,
    /// For each world rank, the largest world rank on its node.
    node_ids: Vec<i32>,
    /// The number of calls that do not use shared memory.
    early_call_count: u32,
    /// Whether `MPI_Allreduce` is a reduction and a broadcast within each node, also if there is only one.
    is_allreduce_composed: bool,
    /// What a broadcast, and a barrier, within a node add to its counter.
    broadcast_weight: u32,
    barrier_weight: u32,
}

/// Returns 0 if the variable `name` selects an algorithm without shared memory, and otherwise 1.
fn read_weight(name: &str) -> u32 {
    (!std::env::var(name).is_ok_and(|value| value.trim().eq_ignore_ascii_case("mpir"))).into()
}

/// Returns the threshold of a plain run. A wrapper's or the program's value replaces the pinned one.
fn read_user_threshold() -> i32 {
    let read_variable = |name| std::env::var(name).ok()?.trim().parse().ok();
    let own_threshold = read_variable(MPICH_THRESHOLD).filter(|&value| value != i32::MIN);
    own_threshold.or_else(|| read_variable(USER_MPICH_THRESHOLD)).unwrap_or(DEFAULT_THRESHOLD)
}

/// Calls a function of the tool interface, and returns whether it exists and has succeeded.
fn call_tool_function(name: &CStr, arguments: [usize; 4]) -> bool {
    // SAFETY: the callers pass valid arguments.
    unsafe { call_lower_symbol(name, arguments) }.is_some_and(|result| result as i32 == 0)
}

fn find_threshold_handle() -> Option<usize> {
    let (mut unused, mut index, mut handle) = (0_i32, 0_i32, 0_usize);
    let (unused, name) = (&raw mut unused as usize, THRESHOLD_NAME.as_ptr() as usize);
    let is_found = !abi::is_open_mpi()
        && call_tool_function(c"PMPI_T_init_thread", [0, unused, 0, 0])
        && call_tool_function(c"PMPI_T_cvar_get_index", [name, &raw mut index as usize, 0, 0])
        && call_tool_function(
            c"PMPI_T_cvar_handle_alloc",
            [index as usize, 0, &raw mut handle as usize, unused],
        );
    is_found.then_some(handle)
}

/// It is collective over `world`.
fn gather_node_ids(world: RealHandle, rank: i32, rank_count: i32) -> Vec<i32> {
    let (integer, maximum) = (Predefined::Integer.get_real(), Predefined::Maximum.get_real());
    let (kind, info) = (abi::get_shared_split_type(), Kind::Info.get_real_null());
    let (mut node, mut id, mut ids) = (0_usize, rank, vec![0; rank_count as usize]);
    require_real!(Comm_split_type, world, kind, 0, info, &mut node);
    require_real!(Allreduce, abi::get_in_place(), &mut id, 1, integer, maximum, node);
    require_real!(Comm_free, &mut node);
    require_real!(Allgather, &mut id, 1, integer, ids.as_mut_ptr(), 1, integer, world);
    ids
}

/// Runs on all ranks, for each new lower half. A restore keeps the grouping of ranks into nodes.
pub(crate) fn connect_history(state: &mut State) {
    let (history, control) = (&mut state.call_history, &state.control);
    history.threshold_handle = find_threshold_handle().unwrap_or(0);
    if history.threshold_handle != 0 && history.node_ids.is_empty() {
        history.early_call_count = read_user_threshold().max(1) as u32 - 1;
        history.is_allreduce_composed =
            std::env::var("MPIR_CVAR_ALLREDUCE_COMPOSITION").is_ok_and(|value| value.trim() == "1");
        history.broadcast_weight = read_weight("MPIR_CVAR_BCAST_POSIX_INTRA_ALGORITHM");
        history.barrier_weight = read_weight("MPIR_CVAR_BARRIER_POSIX_INTRA_ALGORITHM");
        history.node_ids = gather_node_ids(control.communicator, control.rank, control.rank_count);
    }
}

impl CallHistory {
    /// Returns the counters of a new communicator whose local group is `members`.
    pub fn create_counters(&self, members: &[i32]) -> Counters {
        let is_on_one_node = self.threshold_handle != 0
            && !self.is_allreduce_composed
            && self.list_nodes(members).len() == 1;
        Counters { is_on_one_node, ..Counters::default() }
    }

    /// Returns the node of each run of consecutive members that share one.
    fn list_nodes(&self, members: &[i32]) -> Vec<i32> {
        let mut nodes = Vec::from_iter(members.iter().map(|&rank| self.node_ids[rank as usize]));
        nodes.dedup();
        nodes
    }

    /// Returns how many broadcasts a scan makes within the node of `world_rank`. It makes none
    /// unless there are several nodes, each with consecutive members.
    fn count_scan_broadcasts(&self, members: &[i32], world_rank: i32) -> u32 {
        let mut nodes = self.list_nodes(members);
        let is_first_node = nodes[0] == self.node_ids[world_rank as usize];
        nodes.sort_unstable();
        match nodes.len() == 1 || nodes.windows(2).any(|pair| pair[0] == pair[1]) {
            true => 0,
            false => 2 - u32::from(is_first_node),
        }
    }

    fn write_threshold(&self, threshold: i32) {
        let arguments = [self.threshold_handle, &raw const threshold as usize, 0, 0];
        if !call_tool_function(c"PMPI_T_cvar_write", arguments) {
            fail_unsupported(&format!("uses an MPI library that cannot set {THRESHOLD_NAME:?}"));
        }
    }
}

/// Returns whether a broadcast of `size` bytes to `member_count` ranks has a part within each node.
fn is_broadcast_counted(size: i64, member_count: usize) -> bool {
    let size_limit = match member_count {
        ..8 => i64::MAX,
        _ if member_count.is_power_of_two() => 512 << 10,
        _ => 12 << 10,
    };
    (1..size_limit).contains(&size)
}

/// Returns whether the operation is commutative, and whether an element fits a cell.
fn read_reduction(state: &State, call: Call) -> Option<(bool, bool)> {
    let datatype = state.get_real(Kind::Datatype, call.get_handle(Kind::Datatype));
    let operation = state.get_real(Kind::Operation, call.get_handle(Kind::Operation));
    let size = datatype::find_size(state, call.get_handle(Kind::Datatype))?;
    (operation != Kind::Operation.get_real_null()).then_some(())?;
    let (mut is_commutative, [mut bound, mut extent, mut true_extent]) = (0_i32, [0_i64; 3]);
    call_real!(Op_commutative, operation, &mut is_commutative).ok()?;
    call_real!(Type_get_extent_x, datatype, &mut bound, &mut extent).ok()?;
    call_real!(Type_get_true_extent_x, datatype, &mut bound, &mut true_extent).ok()?;
    Some((is_commutative != 0, size.max(extent).max(true_extent) < REDUCTION_CELL_SIZE))
}

#[cold]
fn compute_update(state: &State, call: Call, handle: Handle) -> Option<Update> {
    use Function::*;
    let communicator = &state.communicators[handle];
    let (mut counters, members) = (communicator.counters, &*communicator.members);
    let is_inter = communicator.remote_members.is_some();
    let find_size = |count_index: usize| {
        let size = datatype::find_size(state, call.get_handle(Kind::Datatype))?;
        Some(size.saturating_mul(call.arguments[count_index].get_count()))
    };
    let is_reduction_counted = || read_reduction(state, call) == Some((true, true));
    let mut barrier_count = 0;
    let (has_reduction, broadcast_count) = match (call.function, is_inter) {
        (Allreduce | Allreduce_c, false) if counters.is_on_one_node => {
            counters.allreduce_count += is_reduction_counted().then_some(1)?;
            return Some(Update { counters, is_early_reduction: true });
        }
        (Allreduce | Allreduce_c, _) => {
            let (size, (is_commutative, fits_cell)) = (find_size(2)?, read_reduction(state, call)?);
            let has_broadcast = match is_inter {
                true => is_broadcast_counted(size, members.len()),
                false => is_commutative && size > 0,
            };
            (is_commutative && fits_cell && size > 0, has_broadcast.into())
        }
        (Reduce | Reduce_c, _) => {
            // The group with the root of an intercommunicator passes a negative one.
            let is_sending = call.get_last_arguments::<2>()[0].get_integer() >= 0;
            (is_sending && find_size(2)? > 0 && is_reduction_counted(), 0)
        }
        (Reduce_scatter | Reduce_scatter_c, true) => (is_reduction_counted(), 0),
        (Reduce_scatter_block | Reduce_scatter_block_c, true) => {
            (find_size(2)? > 0 && is_reduction_counted(), 0)
        }
        (Bcast | Bcast_c, false) => {
            (false, is_broadcast_counted(find_size(1)?, members.len()).into())
        }
        (Scan | Scan_c, false) if find_size(2)? > 0 => {
            (false, state.call_history.count_scan_broadcasts(members, state.control.rank))
        }
        (Barrier, _) => {
            barrier_count = 1;
            (false, 1)
        }
        (Comm_create, true) => (false, 2),
        (Comm_split, true) => (false, 1),
        // Its check of the arguments is an `MPI_Allreduce` within each group.
        (Intercomm_merge, true) if counters.is_on_one_node => (false, 1),
        (Intercomm_merge, true) => {
            counters.node_count += 1;
            (false, 2)
        }
        _ => return None,
    };
    counters.node_count += u32::from(has_reduction)
        + broadcast_count * state.call_history.broadcast_weight
        + barrier_count * state.call_history.barrier_weight;
    Some(Update { counters, is_early_reduction: has_reduction })
}

/// Precedes `call`, a blocking collective on the communicator with the table entry `handle`.
#[inline(always)]
pub(crate) fn begin_call(state: &State, call: Call, handle: Handle) -> Option<Update> {
    (state.call_history.threshold_handle != 0).then_some(())?;
    let communicator = &state.communicators[handle];
    let is_allreduce = matches!(call.function, Function::Allreduce | Function::Allreduce_c);
    let count = match communicator.counters {
        Counters { is_on_one_node: true, allreduce_count, .. }
            if is_allreduce && communicator.remote_members.is_none() =>
        {
            allreduce_count
        }
        Counters { node_count, .. } => node_count,
    };
    let update = (count < state.call_history.early_call_count)
        .then(|| compute_update(state, call, handle))??;
    // Under `MPI_THREAD_MULTIPLE` the library never reads the threshold.
    if update.is_early_reduction {
        state.call_history.write_threshold(i32::MAX);
    }
    Some(update)
}

/// Follows the call for which [`begin_call`] has returned `update`, with no cut in between.
#[cold]
pub(crate) fn finish_call(state: &mut State, handle: Handle, update: Update, is_successful: bool) {
    if update.is_early_reduction {
        state.call_history.write_threshold(i32::MIN);
    }
    if is_successful {
        state.communicators[handle].counters = update.counters;
    }
}

/// Counts the reductions and barriers that MPICH runs on `parent` as it creates a file or a window.
pub(crate) fn count_internal_calls(parent: Handle, allreduce_count: u32, barrier_count: u32) {
    let mut state = lock_state();
    let Ok(handle) = communicator::resolve(&state, parent) else { return };
    let CallHistory { early_call_count, broadcast_weight, barrier_weight, .. } = state.call_history;
    let counters = &mut state.communicators[handle].counters;
    let add = |count: &mut u32, amount: u32| *count = early_call_count.min(*count + amount);
    match counters.is_on_one_node {
        true => add(&mut counters.allreduce_count, allreduce_count),
        false => add(&mut counters.node_count, (1 + broadcast_weight) * allreduce_count),
    }
    add(&mut counters.node_count, (barrier_weight + broadcast_weight) * barrier_count);
}
