//! What a cut and a restore do with open files. Each step is collective for the file's ranks.

use super::position::{SEEK_SET, read_position, restore_position};
use super::{MODE_APPEND, MODE_CREATE, MODE_EXCLUSIVE, MODE_READ_ONLY};
use crate::abi::{Handle, Kind, get_in_place};
use crate::cut::Extension;
use crate::predefined::Predefined;
use crate::reentry::get_communicator_id;
use crate::require_real;
use crate::state::State;

#[derive(Default)]
pub(super) struct Pointers {
    individual: i64,
    shared: i64,
    is_atomic: i32,
}

pub(crate) struct Files;

/// Returns the files in an order on which all ranks agree.
fn list_files(state: &State) -> Vec<Handle> {
    state.files.sort_handles(|file| Some(get_communicator_id(state, file.communicator)))
}

fn get_real_communicator(state: &State, handle: Handle) -> usize {
    state.get_real(Kind::Communicator, state.files[handle].communicator)
}

fn save_file(state: &mut State, handle: Handle) -> Result<(), String> {
    let communicator = get_real_communicator(state, handle);
    let (real, file) = (state.files[handle].real, &mut state.files[handle].value);
    let needs_sync =
        file.is_changed && file.mode & MODE_READ_ONLY == 0 && !file.location.is_special_file();
    let mut flags = [needs_sync, file.uses_shared_pointer].map(i32::from);
    let (integer, maximum) = (Predefined::Integer.get_real(), Predefined::Maximum.get_real());
    require_real!(Allreduce, get_in_place(), &mut flags, 2, integer, maximum, communicator);
    if flags[0] != 0 {
        let _work = respare_image::enter_runtime_work();
        // On NFS, the data is otherwise only in this node's cache.
        require_real!(File_sync, real);
    }
    (file.is_changed, file.uses_shared_pointer) = (false, flags[1] != 0);
    if file.uses_shared_pointer {
        // Open MPI ignores the error of a component, and divides this value by the size of a datatype.
        file.pointers.shared = i64::MIN;
        require_real!(File_get_position_shared, real, &mut file.pointers.shared);
    }
    require_real!(File_get_atomicity, real, &mut file.pointers.is_atomic);
    state.files[handle].pointers.individual = read_position(state, handle);
    let file = &mut state.files[handle].value;
    if file.pointers.shared < 0 {
        return Err(
            "uses a shared file pointer that its MPI library does not report; select another \
                    component than `individual` with OMPI_MCA_sharedfp"
                .into(),
        );
    }
    let is_read_only = file.mode & MODE_READ_ONLY != 0;
    file.location.select_path(is_read_only)?;
    file.location.record_working_copy();
    if is_read_only { file.location.record_input() } else { Ok(()) }
}

fn reopen_file(state: &mut State, handle: Handle) {
    let _work = respare_image::enter_runtime_work();
    let (file, communicator) = (&state.files[handle], get_real_communicator(state, handle));
    let mode = file.mode & !(MODE_CREATE | MODE_EXCLUSIVE | MODE_APPEND);
    let (mut info, mut real) = (file.hints.create_real(), 0_usize);
    file.location.check_input();
    file.location.check_working_copy();
    // An open file keeps its access after its permissions have stopped granting it.
    let permissions = file.location.find_denying_permissions(mode & MODE_READ_ONLY == 0);
    let mut is_any_denied = i32::from(permissions.is_some());
    let (integer, maximum) = (Predefined::Integer.get_real(), Predefined::Maximum.get_real());
    require_real!(Allreduce, get_in_place(), &mut is_any_denied, 1, integer, maximum, communicator);
    permissions.inspect(|permissions| file.location.set_permissions(permissions | 0o600));
    file.location.open_with(|name| {
        require_real!(File_open, communicator, name.as_ptr(), mode, info, &mut real)
    });
    if is_any_denied != 0 {
        require_real!(Barrier, communicator);
        permissions.inspect(|&permissions| file.location.set_permissions(permissions));
    }
    // Only an `open` makes NFS ask the server.
    file.location.check_input();
    file.location.report_restored_input();
    if let Some(view) = &file.view {
        let [elementary, whole] =
            view.datatypes.map(|handle| state.get_real(Kind::Datatype, handle));
        let representation = view.representation.as_ptr();
        require_real!(
            File_set_view,
            real,
            view.displacement,
            elementary,
            whole,
            representation,
            info
        );
    }
    require_real!(Info_free, &mut info);
    if file.pointers.is_atomic != 0 {
        require_real!(File_set_atomicity, real, 1);
    }
    if file.uses_shared_pointer {
        require_real!(File_seek_shared, real, file.pointers.shared, SEEK_SET);
    }
    state.files[handle].real = real;
    restore_position(state, handle, state.files[handle].pointers.individual);
    state.files[handle].location.record_identity();
}

impl Extension for Files {
    fn save_state(&self, state: &mut State) -> Result<(), String> {
        // An obstacle must not skip the collective steps of later files.
        let results: Vec<_> =
            list_files(state).into_iter().map(|file| save_file(state, file)).collect();
        results.into_iter().collect()
    }

    fn resume(&self, state: &mut State, is_restored: bool) {
        for handle in list_files(state) {
            if is_restored {
                reopen_file(state, handle);
            }
            // No rank may move the shared pointer before all have read or set it.
            if state.files[handle].uses_shared_pointer {
                require_real!(Barrier, get_real_communicator(state, handle));
            }
        }
    }
}
