//! Translates MPI groups to ranks in `MPI_COMM_WORLD`, without communication.

use std::ffi::c_int;
use std::mem::transmute;

/// The handle of `MPI_COMM_WORLD`, and the addresses of MPI's functions.
pub(super) struct GroupFunctions {
    world: usize,
    is_initialized: usize,
    get_rank: usize,
    get_group: usize,
    get_remote_group: usize,
    get_size: usize,
    translate_ranks: usize,
    free_group: usize,
}

/// # Safety
/// `arguments` start with valid ones for the MPI function at `address`, which ignores the others.
unsafe fn call_function(address: usize, [a, b, c, d, e]: [usize; 5]) {
    type Function = unsafe extern "C" fn(usize, usize, usize, usize, usize) -> c_int;
    // SAFETY: guaranteed by the caller.
    unsafe { transmute::<usize, Function>(address)(a, b, c, d, e) };
}

/// # Safety
/// The MPI function at `address` takes `handle`, and a pointer to a handle or an `int`.
unsafe fn query_handle(address: usize, handle: usize) -> usize {
    let mut result = 0_usize;
    // SAFETY: guaranteed by the caller.
    unsafe { call_function(address, [handle, &raw mut result as usize, 0, 0, 0]) };
    result
}

/// The methods take handles that MPI has just accepted or returned.
impl GroupFunctions {
    pub fn find(find_function: impl Fn(&str) -> Option<usize>, world: usize) -> Option<Self> {
        Some(Self {
            world,
            is_initialized: find_function("PMPI_Initialized")?,
            get_rank: find_function("PMPI_Comm_rank")?,
            get_group: find_function("PMPI_Comm_group")?,
            get_remote_group: find_function("PMPI_Comm_remote_group")?,
            get_size: find_function("PMPI_Group_size")?,
            translate_ranks: find_function("PMPI_Group_translate_ranks")?,
            free_group: find_function("PMPI_Group_free")?,
        })
    }

    /// The other methods need `MPI_COMM_WORLD`.
    pub fn has_world(&self) -> bool {
        let mut flag: c_int = 0;
        // SAFETY: the function may be called at any time.
        unsafe { call_function(self.is_initialized, [&raw mut flag as usize, 0, 0, 0, 0]) };
        flag != 0
    }

    pub fn get_world_rank(&self) -> u32 {
        // SAFETY: MPI is active.
        unsafe { query_handle(self.get_rank, self.world) as u32 }
    }

    pub fn list_world_ranks(&self, group: usize) -> Vec<u32> {
        // SAFETY: `group` is valid, and both arrays have its size.
        unsafe {
            let ranks = Vec::from_iter(0..query_handle(self.get_size, group) as u32);
            let (mut world_ranks, mut world_group) =
                (ranks.clone(), query_handle(self.get_group, self.world));
            let (input, output) = (ranks.as_ptr() as usize, world_ranks.as_mut_ptr() as usize);
            call_function(self.translate_ranks, [group, ranks.len(), input, world_group, output]);
            call_function(self.free_group, [&raw mut world_group as usize, 0, 0, 0, 0]);
            world_ranks
        }
    }

    pub fn list_members(&self, communicator: usize, is_remote: bool) -> Vec<u32> {
        let get_group = if is_remote { self.get_remote_group } else { self.get_group };
        // SAFETY: `communicator` is valid.
        unsafe {
            let mut group = query_handle(get_group, communicator);
            let members = self.list_world_ranks(group);
            call_function(self.free_group, [&raw mut group as usize, 0, 0, 0, 0]);
            members
        }
    }
}
