//! Creates the live objects again in a new lower half.

use crate::abi::{self, Kind, RealHandle};
use crate::communicator::{self, Communicator, INTERNAL};
use crate::function::Function;
use crate::info::{Hints, TemporaryInfo};
use crate::predefined::Predefined;
use crate::state::State;
use crate::topology::Topology;
use crate::{
    call_history, clock, collective, datatype, error_handler, group, lazy_setup, lifecycle,
    operation, require_real,
};

/// Every library allows tags below this.
const TAG_COUNT: u64 = 32768;

/// Copies to upper memory what the constructors have not recorded.
pub fn capture_objects(state: &mut State) {
    for (_, group) in state.groups.iter_mut() {
        group::read_members(group);
    }
    for (_, info) in state.infos.iter_mut() {
        info.value = Hints::read(info.real);
    }
    for (_, entry) in state.communicators.iter_mut() {
        let (real, communicator) = (entry.real, &mut entry.value);
        communicator.details.get_or_insert_with(|| {
            let topology = communicator.remote_members.is_none().then(|| Topology::read(real));
            let hints = communicator
                .has_hints
                .then(|| Hints::read_from_object(Function::Comm_get_info, real));
            (topology.unwrap_or(Topology::None), hints.unwrap_or_default())
        });
    }
}

pub fn recreate_objects(state: &mut State) {
    lifecycle::find_lower_symbols();
    clock::restore_clock();
    state.control.connect();
    call_history::connect_history(state);
    communicator::connect_predefined(state);
    error_handler::repeat_code_changes(state);
    for (_, group) in state.groups.iter_mut() {
        group.real =
            group::create_real_group(group.members.as_deref().expect("the group was captured"));
    }
    for (_, info) in state.infos.iter_mut() {
        info.real = info.create_real();
    }
    operation::recreate_all(state);
    datatype::recreate_all(state);
    // All ranks use one order, so no two of them wait for each other.
    let sequences = &state.negotiator.sequences;
    for handle in state
        .communicators
        .sort_handles(|communicator| Some(sequences.get(communicator.sequence).id))
    {
        let communicator = &mut state.communicators[handle];
        communicator.arrivals.forget_real_objects();
        if handle > INTERNAL {
            let tag = sequences.get(communicator.sequence).id % TAG_COUNT;
            communicator.real = recreate_communicator(communicator, tag as i32);
        }
        if let Some((_, hints)) = communicator.details.as_ref().filter(|_| communicator.has_hints) {
            let current = Hints::read_from_object(Function::Comm_get_info, communicator.real);
            // Open MPI 4 drops hints that are set twice. Its call is local.
            if !abi::is_open_mpi() || current != *hints {
                require_real!(Comm_set_info, communicator.real, create_changes(hints, &current).0);
            }
        }
        if sequences.get(communicator.sequence).voted_count > 0 {
            lazy_setup::repeat_setup(communicator, communicator.real);
        }
    }
    crate::guard::update_guards(state);
    collective::recreate_persistent(state);
}

/// Returns the info object that turns `current` into `hints`. MPICH reads its default of -1 as 0.
fn create_changes(hints: &Hints, current: &Hints) -> TemporaryInfo {
    let changes = hints.0.iter().filter(|hint| abi::is_open_mpi() || !current.0.contains(hint));
    Hints(changes.cloned().collect()).create_temporary()
}

/// The parent may be freed, and its other members know nothing of this communicator. So the members
/// first create a temporary one among themselves, and then apply the original kind of constructor.
fn recreate_communicator(communicator: &Communicator, tag: i32) -> RealHandle {
    use Function::*;
    let (topology, hints) = communicator.details.as_ref().expect("the communicator was captured");
    let (world, rank) = (Predefined::World.get_real(), communicator.rank);
    let mut group = group::create_real_group(&communicator.members);
    let predefined_base = match communicator.members.len() {
        1 => Some(Predefined::SelfCommunicator.get_real()),
        _ => communicator.is_world.then_some(world),
    };
    let (mut base, mut real): (RealHandle, RealHandle) = (predefined_base.unwrap_or(0), 0);
    if predefined_base.is_none() {
        require_real!(Comm_create_group, world, group, tag, &mut base);
    }
    let temporary_info = communicator
        .has_hints
        .then(|| create_changes(hints, &Hints::read_from_object(Comm_get_info, base)));
    let info = temporary_info.as_ref().map_or(Kind::Info.get_real_null(), |info| info.0);
    match (communicator.constructor, &communicator.remote_members) {
        (_, Some(remote)) => {
            require_real!(Intercomm_create, base, 0, world, remote[0], tag, &mut real)
        }
        _ if let Some(with_topology) = topology.apply(base, info) => real = with_topology,
        _ if communicator.is_shared => {
            require_real!(
                Comm_split_type,
                base,
                abi::get_shared_split_type(),
                rank,
                info,
                &mut real
            );
            require_size(real, communicator.members.len());
        }
        (Comm_split | Comm_split_type | Intercomm_merge, _) => {
            require_real!(Comm_split, base, 0, rank, &mut real)
        }
        (Comm_create, _) => require_real!(Comm_create, base, group, &mut real),
        (Comm_create_group, _) => {
            group::create_local_group(base);
            require_real!(Comm_create_group, base, group, tag, &mut real)
        }
        _ if communicator.has_hints => require_real!(Comm_dup_with_info, base, info, &mut real),
        _ => require_real!(Comm_dup, base, &mut real),
    }
    if predefined_base.is_none() {
        require_real!(Comm_free, &mut base);
    }
    require_real!(Group_free, &mut group);
    real
}

fn require_size(communicator: RealHandle, expected_size: usize) {
    let mut size = 0_i32;
    require_real!(Comm_size, communicator, &mut size);
    if size as usize != expected_size {
        respare_image::fail_unsupported(&format!(
            "shares memory with {size} ranks of a communicator after a restore, and with {expected_size} before"
        ));
    }
}
