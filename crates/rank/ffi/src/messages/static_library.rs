//! Hooks an MPI library that is linked into the executable, which calls its functions directly.
//!
//! This library has a weak reference to each function, so the linker exports those that the
//! executable contains, also from a stripped one. Their entries then jump to the hooks.

use std::io;

use super::calls::Library;
use super::entries::patch_entries;
use super::hooks::{create_group_size_hooks, create_hooks, get_linked_address};
use super::imports::find_object_path;

fn is_in_executable(address: usize) -> bool {
    find_object_path(address).is_some_and(|path| path.is_empty())
}

/// Returns one of the functions without a hook that [`Library`] calls.
fn find_function(name: &str) -> Option<usize> {
    macro_rules! find_among {
        ($($name:literal)*) => {
            match name {
                $($name => get_linked_address!($name),)*
                _ => 0,
            }
        };
    }
    let address = find_among!(
        "PMPI_Comm_rank" "PMPI_Request_get_status" "PMPI_Test_cancelled" "PMPI_Initialized"
        "PMPI_Comm_group" "PMPI_Comm_remote_group" "PMPI_Group_size" "PMPI_Group_translate_ranks"
        "PMPI_Group_free"
    );
    is_in_executable(address).then_some(address)
}

/// Does nothing without a static MPICH or Open MPI, or a second time.
pub(super) fn hook_library() -> io::Result<()> {
    // Every MPI function can call its library's function for errors.
    let open_mpi_world = if is_in_executable(get_linked_address!("MPIR_Err_create_code")) {
        None
    } else if is_in_executable(get_linked_address!("ompi_errhandler_invoke")) {
        Some(get_linked_address!("ompi_mpi_comm_world"))
    } else {
        return Ok(());
    };
    if !Library::identify_static(open_mpi_world, find_function) {
        return Ok(());
    }
    let mut hooks = Vec::from_iter(create_hooks().into_values());
    if open_mpi_world.is_none() && !Library::has_group_functions() {
        hooks.extend(create_group_size_hooks());
    }
    // The library's own calls cannot be told from the program's by their address.
    patch_entries(hooks.iter().filter(|hook| is_in_executable(hook.entry)), 0..0)
}
