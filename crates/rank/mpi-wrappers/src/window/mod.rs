//! One-sided communication.
//!
//! An epoch of the MPI library cannot be saved, so the library never sees the application's. Each
//! real window stays in one `MPI_Win_lock_all` epoch, in which a flush completes every operation.
//! Fences, groups and locks are built on that, and keep their state in the image. A cut is thus
//! possible in any epoch.

pub(crate) mod active;
mod direct_copy;
pub(crate) mod hints;
mod padded_pairs;
pub(crate) mod passive;
mod pool;
pub(crate) mod restore;
mod shared_memory;
pub(crate) mod transfer;

use std::collections::BTreeMap;

use memmap2::MmapMut;
use respare_image::fail_unsupported;

use self::shared_memory::SharedMemory;
use crate::abi::{self, Handle, Kind, RealHandle, select};
use crate::call::{self, Argument, Call};
use crate::function::{Error, Function, Outcome};
use crate::handle_table::Entry;
use crate::info::Hints;
use crate::predefined::Predefined;
use crate::reentry::{call_virtual, free_private_communicator};
use crate::state::{State, StateGuard, lock_state};
use crate::{attribute, call_history, call_real, collective, cut, properties, require_real};

const RANK_ERROR: i32 = 6;

fn get_no_check_assertion() -> i32 {
    select(1024, 1)
}

fn create_epoch_error() -> Error {
    Error::new(select(50, 47))
}

/// The values of `MPI_WIN_CREATE_FLAVOR`.
#[derive(Clone, Copy, PartialEq)]
enum Flavor {
    Created = 1,
    Allocated,
    Dynamic,
    Shared,
}

enum Memory {
    /// Part of the image, like the memory that the application provides.
    Private(#[expect(dead_code, reason = "it owns the mapping")] Option<MmapMut>),
    /// The size of each attached region, by its address.
    Dynamic(BTreeMap<usize, usize>),
    Shared(SharedMemory),
}

/// The application holds pointers to the fields.
struct Attributes {
    base: usize,
    size: usize,
    displacement_unit: usize,
    flavor: i32,
    model: i32,
}

pub struct Window {
    /// It is private to the window's pool.
    communicator: Handle,
    slot: pool::Slot,
    /// The same on all members, and larger than that of each older window of any member.
    creation_ordinal: u64,
    rank: i32,
    rank_count: i32,
    attributes: Box<Attributes>,
    hints: Hints,
    memory: Memory,
    has_pending_operations: bool,
    groups: active::Groups,
    locks: passive::Locks,
}

impl Window {
    /// Creates the real window, and the `counter_window` of a new pool, and opens their only epoch.
    /// It is collective.
    fn create_real(
        &mut self,
        communicator: RealHandle,
        counter_window: Option<passive::CounterWindow>,
    ) -> Outcome<RealHandle> {
        let (info, mut real) = (Kind::Info.get_real_null(), 0_usize);
        let Attributes { base, size, displacement_unit: unit, model, .. } = *self.attributes;
        match &mut self.memory {
            Memory::Private(_) => {
                let is_large = unit > i32::MAX as usize;
                let function = if is_large { Function::Win_create_c } else { Function::Win_create };
                call_real!(function, base, size, unit, info, communicator, &mut real)?;
            }
            Memory::Dynamic(_) => call_real!(Win_create_dynamic, info, communicator, &mut real)?,
            Memory::Shared(memory) => real = memory.create_window(communicator, self.rank)?,
        }
        let mut real_model: *const i32 = &model;
        require_real!(Win_get_attr, real, select(0x6600_0009, 11), &mut real_model, &mut 0);
        // SAFETY: the attribute is a pointer to an integer.
        if unsafe { *real_model } != model {
            fail_unsupported(
                "creates a window with MPI_WIN_SEPARATE, which process images do not support",
            );
        }
        require_real!(Win_lock_all, get_no_check_assertion(), real);
        self.locks.initialize_counters(communicator, counter_window, self.slot.index)?;
        Ok(real)
    }

    fn has_noncontiguous_hint(&self) -> bool {
        self.hints.find_value(hints::NONCONTIGUOUS_KEY) == Some(c"true")
    }

    /// Returns the address that the library reports for an allocated segment.
    fn get_segment_address(&self, address: usize, size: usize) -> usize {
        let hides_empty_segments = !abi::is_open_mpi() || self.has_noncontiguous_hint();
        if size == 0 && hides_empty_segments { 0 } else { address }
    }

    fn check_rank(&self, rank: i32) -> Outcome {
        if (0..self.rank_count).contains(&rank) { Ok(()) } else { Err(Error::new(RANK_ERROR)) }
    }
}

fn find_window(state: &mut State, handle: Handle) -> Outcome<&mut Entry<Window>> {
    state.windows.get_mut(handle).ok_or(Error::new(select(45, 53)))
}

/// Takes a cut if one is due, and serves the operations of other ranks. A program can wait for
/// those in a loop that has no other MPI call than a flush or a lock.
fn make_progress() {
    cut::enter_communication().control.make_progress();
}

/// Returns the largest `value` of any member. It is collective.
fn find_maximum(mut value: u64, communicator: RealHandle) -> u64 {
    let (datatype, maximum) = (Predefined::Unsigned64.get_real(), Predefined::Maximum.get_real());
    require_real!(Allreduce, abi::get_in_place(), &mut value, 1, datatype, maximum, communicator);
    value
}

/// Lays out a shared window. It is collective.
fn create_shared_memory(state: &mut StateGuard, window: &Window) -> SharedMemory {
    let is_padded =
        window.attributes.flavor == Flavor::Allocated as i32 || window.has_noncontiguous_hint();
    let shape = [window.attributes.size, window.attributes.displacement_unit, is_padded.into()];
    let mut shapes = vec![[0; 3]; window.rank_count as usize];
    let (source, target, word) =
        (shape.as_ptr(), shapes.as_mut_ptr(), Predefined::Unsigned64.get_real());
    let communicator = state.get_real(Kind::Communicator, window.communicator);
    collective::run_blocking_call(state, || {
        require_real!(Allgather, source, 3, word, target, 3, word, communicator)
    });
    SharedMemory::new(&shapes)
}

/// Returns whether all members of the window share a node. It is collective.
fn is_on_one_node(state: &mut StateGuard, window: &Window) -> bool {
    let communicator = state.get_real(Kind::Communicator, window.communicator);
    let (kind, info) = (abi::get_shared_split_type(), Kind::Info.get_real_null());
    let (mut node, mut node_size) = (0_usize, 0_i32);
    collective::run_blocking_call(state, || {
        require_real!(Comm_split_type, communicator, kind, 0, info, &mut node);
        require_real!(Comm_size, node, &mut node_size);
        require_real!(Comm_free, &mut node);
    });
    node_size == window.rank_count
}

/// Provides the memory of an allocated or a shared window. It is collective.
///
/// Within one node the libraries allocate shared memory, and so does this function. Open MPI's code
/// for other memory misplaces the elements of padded types such as `MPI_DOUBLE_INT`.
fn allocate_memory(state: &mut StateGuard, window: &mut Window, flavor: Flavor) -> Outcome {
    let address;
    if flavor == Flavor::Shared || is_on_one_node(state, window) {
        let memory = create_shared_memory(state, window);
        address = memory.alias.start + memory.segments[window.rank as usize].offset;
        window.memory = Memory::Shared(memory);
    } else {
        let mapping = MmapMut::map_anon(window.attributes.size.max(1));
        let mapping = mapping.map_err(|_| Error::new(abi::get_memory_error()))?;
        address = mapping.as_ptr() as usize;
        window.memory = Memory::Private(Some(mapping));
    }
    window.attributes.base = window.get_segment_address(address, window.attributes.size);
    Ok(())
}

/// Returns the window's base address.
fn insert_window(call: Call, flavor: Flavor, base: usize, size: i64, unit: i64) -> Outcome<usize> {
    let (Ok(size), Ok(displacement_unit @ 1..)) = (usize::try_from(size), usize::try_from(unit))
    else {
        return Err(Error::new(if size < 0 { select(51, 49) } else { select(52, 26) }));
    };
    let (communicator, slot) = pool::allocate_slot(call, call.get_handle(Kind::Communicator))?;
    let barrier_count = u32::from(flavor != Flavor::Created);
    call_history::count_internal_calls(call.get_handle(Kind::Communicator), 1, barrier_count);
    let (mut rank, mut rank_count) = (0, 0);
    call_virtual!(Comm_rank, communicator, &mut rank)?;
    call_virtual!(Comm_size, communicator, &mut rank_count)?;
    let mut window = Window {
        communicator,
        slot,
        creation_ordinal: 0,
        rank,
        rank_count,
        attributes: Box::new(Attributes {
            base,
            size,
            displacement_unit,
            flavor: flavor as i32,
            model: select(2, 0),
        }),
        memory: if flavor == Flavor::Dynamic {
            Memory::Dynamic(BTreeMap::new())
        } else {
            Memory::Private(None)
        },
        hints: hints::read_argument(&lock_state(), call),
        has_pending_operations: false,
        groups: Default::default(),
        locks: Default::default(),
    };
    collective::run_collective(communicator, |state| {
        if matches!(flavor, Flavor::Allocated | Flavor::Shared) {
            allocate_memory(state, &mut window, flavor)?;
        }
        let real_communicator = state.get_real(Kind::Communicator, communicator);
        let ordinals = state.windows.iter().map(|(_, window)| window.creation_ordinal + 1);
        let min_ordinal = ordinals.max().unwrap_or(0);
        let counter_window = pool::list_members(state, communicator)
            .next()
            .map(|member| member.locks.counter_window);
        let real = collective::run_blocking_call(state, || {
            if counter_window.is_none() {
                window.slot.negotiate_sharing(real_communicator);
            }
            window.creation_ordinal = find_maximum(min_ordinal, real_communicator);
            window.create_real(real_communicator, counter_window)
        })?;
        let (base, [result]) = (window.attributes.base, call.get_last_arguments());
        window.hints = hints::merge_with_defaults(real, window.hints);
        let handle = state.windows.insert(real, window);
        properties::keep_window_name(state, handle);
        // SAFETY: `result` receives a handle of this kind.
        unsafe { result.write_handle(Kind::Window, 0, handle) };
        Ok(base)
    })
}

pub(crate) fn create(call: Call) -> Outcome {
    let [base, size, unit] = call.get_arguments();
    insert_window(call, Flavor::Created, base.get_word(), size.get_count(), unit.get_count())
        .map(drop)
}

pub(crate) fn allocate(call: Call) -> Outcome {
    let [size, unit, _, _, base] = call.get_arguments();
    let is_shared =
        matches!(call.function, Function::Win_allocate_shared | Function::Win_allocate_shared_c);
    let flavor = if is_shared { Flavor::Shared } else { Flavor::Allocated };
    // SAFETY: `base` is an output argument of this type.
    unsafe { base.write(insert_window(call, flavor, 0, size.get_count(), unit.get_count())?) };
    Ok(())
}

pub(crate) fn create_dynamic(call: Call) -> Outcome {
    insert_window(call, Flavor::Dynamic, 0, 0, 1).map(drop)
}

pub(crate) fn free(call: Call) -> Outcome {
    let (_, handle) = call.get_object();
    let communicator = find_window(&mut lock_state(), handle)?.communicator;
    attribute::delete_attributes(Kind::Window, handle)?;
    // Other ranks can access this one's memory for much longer, and cuts must go on meanwhile.
    call_virtual!(Barrier, communicator)?;
    let is_pool_empty = collective::run_collective(communicator, |state| {
        let window = state.windows.remove(handle).expect("the window has been found");
        let is_pool_empty = pool::list_members(state, communicator).next().is_none();
        state.remove_properties(Kind::Window, handle);
        collective::run_blocking_call(state, || {
            if let Memory::Shared(memory) = &window.memory {
                memory.return_private_pages();
            }
            let counter_window = is_pool_empty.then_some(window.locks.counter_window.real);
            for mut real in [window.real].into_iter().chain(counter_window) {
                require_real!(Win_unlock_all, real);
                require_real!(Win_free, &mut real);
            }
        });
        Ok(is_pool_empty)
    })?;
    // SAFETY: argument 0 receives a handle of this kind.
    unsafe { call.arguments[0].write_handle(Kind::Window, 0, Kind::Window.get_null()) };
    if is_pool_empty { free_private_communicator(communicator) } else { Ok(()) }
}

fn change_regions(call: Call, change: impl FnOnce(&mut BTreeMap<usize, usize>)) -> Outcome {
    let mut state = lock_state();
    call::forward(call)?;
    if let Memory::Dynamic(regions) =
        &mut find_window(&mut state, call.get_handle(Kind::Window))?.memory
    {
        change(regions);
    }
    Ok(())
}

pub(crate) fn attach(call: Call) -> Outcome {
    let [_, address, size] = call.get_arguments().map(Argument::get_word);
    change_regions(call, |regions| _ = regions.insert(address, size))
}

pub(crate) fn detach(call: Call) -> Outcome {
    change_regions(call, |regions| _ = regions.remove(&call.arguments[1].get_word()))
}

pub(crate) fn query_segment(call: Call) -> Outcome {
    let [handle, rank, size_result, unit_result, base_result] = call.get_arguments();
    let (mut state, rank) = (lock_state(), rank.get_integer());
    let window = find_window(&mut state, handle.get_word())?;
    let is_any_rank = rank == abi::get_null_process();
    if !is_any_rank {
        window.check_rank(rank)?;
    }
    let Attributes { base, size, displacement_unit, .. } = *window.attributes;
    let (base, size, unit) = match &window.memory {
        Memory::Shared(SharedMemory { segments, alias, .. }) => {
            let first_used = || segments.iter().position(|segment| segment.size > 0).unwrap_or(0);
            let segment = segments[if is_any_rank { first_used() } else { rank as usize }];
            let address = window.get_segment_address(alias.start + segment.offset, segment.size);
            (address, segment.size, segment.displacement_unit)
        }
        _ if is_any_rank || rank == window.rank => (base, size, displacement_unit),
        _ => (0, 0, displacement_unit),
    };
    // SAFETY: `base_result` is an output argument of this type.
    unsafe { base_result.write(base) };
    // SAFETY: `size_result` is an output argument of this type.
    unsafe { size_result.write(size) };
    match call.function {
        // SAFETY: `unit_result` is an output argument of this type.
        Function::Win_shared_query_c => unsafe { unit_result.write(unit) },
        // SAFETY: `unit_result` is an output argument of this type.
        _ => unsafe { unit_result.write(unit as i32) },
    }
    Ok(())
}

/// Returns the value of a predefined attribute, as C and as Fortran get it.
pub(crate) fn find_predefined_attribute(
    state: &State,
    handle: Handle,
    keyval: i32,
) -> Option<[usize; 2]> {
    let Attributes { base, size, displacement_unit, flavor, model } =
        &*state.windows.get(handle)?.attributes;
    let describe_word = |word: &usize| [std::ptr::from_ref(word) as usize, *word];
    let describe_integer =
        |integer: &i32| [std::ptr::from_ref(integer) as usize, *integer as usize];
    // MPICH has a second keyval for Fortran after each one for C.
    match select(keyval.checked_sub(0x6600_0001)?.div_euclid(2), keyval.checked_sub(7)?) {
        0 => Some([*base; 2]),
        1 => Some(describe_word(size)),
        2 => Some(describe_word(displacement_unit)),
        3 => Some(describe_integer(flavor)),
        4 => Some(describe_integer(model)),
        _ => None,
    }
}
