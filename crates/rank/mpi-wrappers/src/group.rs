//! Groups, as lists of world ranks.

use crate::abi::RealHandle;
use crate::handle_table::Entry;
use crate::predefined::Predefined;
use crate::require_real;

#[derive(Default)]
pub struct Group {
    /// Read from the lower half when first needed.
    pub(crate) members: Option<Vec<i32>>,
}

/// Returns the world ranks of `group`.
pub(crate) fn read_members(group: &mut Entry<Group>) -> &[i32] {
    group.value.members.get_or_insert_with(|| list_world_ranks(group.real))
}

fn with_world_group(run: impl FnOnce(RealHandle)) {
    let mut world: RealHandle = 0;
    require_real!(Comm_group, Predefined::World.get_real(), &mut world);
    run(world);
    require_real!(Group_free, &mut world);
}

/// MPICH 4.0 creates a communicator's group at the first `MPI_Comm_group`, and crashes in
/// `MPI_Comm_create_group` without it. The application may have made that call before a restore.
pub fn create_local_group(communicator: RealHandle) {
    let mut group: RealHandle = 0;
    require_real!(Comm_group, communicator, &mut group);
    require_real!(Group_free, &mut group);
}

pub fn list_world_ranks(group: RealHandle) -> Vec<i32> {
    let mut size = 0_i32;
    require_real!(Group_size, group, &mut size);
    let (ranks, mut world_ranks) = (Vec::from_iter(0..size), vec![0; size as usize]);
    with_world_group(|world| {
        require_real!(
            Group_translate_ranks,
            group,
            size,
            ranks.as_ptr(),
            world,
            world_ranks.as_mut_ptr()
        );
    });
    world_ranks
}

pub fn create_real_group(world_ranks: &[i32]) -> RealHandle {
    let mut group: RealHandle = 0;
    with_world_group(|world| {
        require_real!(Group_incl, world, world_ranks.len(), world_ranks.as_ptr(), &mut group)
    });
    group
}
