//! MPI-IO. A file stays open across cuts, and a restore opens it again with its view and pointers.
//!
//! The content is not this module's concern: the lower half opens files through the staging library.

pub(crate) mod access;
mod location;
mod memory_paths;
mod position;
pub(crate) mod restore;

use std::ffi::CString;

use respare_image::fail_unsupported;

use self::location::Location;
use crate::abi::{Handle, Kind, Status, select};
use crate::call::{Call, RealCall};
use crate::function::{Error, Outcome};
use crate::handle_table::Entry;
use crate::info::Hints;
use crate::reentry::{create_private_communicator, free_private_communicator};
use crate::state::{State, StateGuard, lock_state};
use crate::{call_real, collective, datatype, error_handler};

const MODE_CREATE: i32 = 1;
const MODE_READ_ONLY: i32 = 2;
const MODE_DELETE_ON_CLOSE: i32 = 16;
const MODE_EXCLUSIVE: i32 = 64;
const MODE_APPEND: i32 = 128;
const MODE_SEQUENTIAL: i32 = 256;

struct View {
    displacement: i64,
    /// The elementary datatype and the file's datatype, both retained.
    datatypes: [Handle; 2],
    representation: CString,
}

pub struct File {
    communicator: Handle,
    location: Location,
    mode: i32,
    hints: Hints,
    view: Option<View>,
    /// Whether this rank has changed the file since the last cut.
    is_changed: bool,
    /// Whether the shared pointer can differ from 0. Reading it makes ROMIO create a file.
    uses_shared_pointer: bool,
    /// The result of a split collective operation that the application has not ended yet.
    split_status: Option<Status>,
    /// The individual pointer in bytes of the view, as the application's calls have moved it.
    counted_position_bytes: i64,
    /// Whether that count starts at the end of the file, after `MPI_SEEK_END`.
    is_counted_from_end: bool,
    pointers: restore::Pointers,
}

fn find_file(state: &mut State, handle: Handle) -> Outcome<&mut Entry<File>> {
    state.files.get_mut(handle).ok_or(Error::new(select(27, 30)))
}

/// Like `collective::run_blocking_call`, but a slow file system must not count as a deadlock.
fn run_file_call<T>(state: &mut StateGuard, call: impl FnOnce() -> T) -> T {
    state.control.active_collective_count += 1;
    let result = state.run_unlocked(call);
    state.control.active_collective_count -= 1;
    result
}

fn release_view(state: &mut State, view: Option<View>) {
    for datatype in view.into_iter().flat_map(|view| view.datatypes) {
        state.release(Kind::Datatype, datatype);
    }
}

pub(crate) fn open(call: Call) -> Outcome {
    let [parent, name, mode, info, result] = call.get_arguments();
    let mode = mode.get_integer();
    if mode & MODE_SEQUENTIAL != 0 {
        fail_unsupported(
            "opens a file with MPI_MODE_SEQUENTIAL, which process images do not support",
        );
    }
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::File, 0, Kind::File.get_null()) };
    if mode & (MODE_READ_ONLY | MODE_DELETE_ON_CLOSE) != MODE_READ_ONLY {
        // SAFETY: `name` is a C string.
        memory_paths::announce_change(unsafe { name.get_string() });
    }
    let directory = std::env::current_dir().ok();
    let communicator = create_private_communicator(parent.get_word())?;
    crate::call_history::count_internal_calls(parent.get_word(), 1, 0);
    let outcome = collective::run_collective(communicator, |state| {
        let mut real_call = RealCall::translate(state, call);
        real_call.words[0] = state.get_real(Kind::Communicator, communicator);
        let real = run_file_call(state, || real_call.create(Kind::File))?;
        let file = File {
            communicator,
            // SAFETY: `name` is a C string.
            location: Location::new(
                unsafe { name.get_string() },
                directory,
                mode & MODE_DELETE_ON_CLOSE != 0,
            ),
            mode,
            hints: Hints::read(state.get_real(Kind::Info, info.get_word())),
            view: None,
            is_changed: mode & MODE_CREATE != 0,
            uses_shared_pointer: mode & MODE_APPEND != 0,
            split_status: None,
            counted_position_bytes: 0,
            is_counted_from_end: false,
            pointers: Default::default(),
        };
        let handle = state.files.insert(real, file);
        error_handler::inherit_handler(
            state,
            (Kind::File, Kind::File.get_null()),
            (Kind::File, handle),
        );
        // SAFETY: `result` receives a handle of this kind.
        unsafe { result.write_handle(Kind::File, 0, handle) };
        Ok(())
    });
    if outcome.is_err() {
        free_private_communicator(communicator)?;
    }
    outcome.map_err(|error| error.attribute_to(Kind::File, Kind::File.get_null()))
}

pub(crate) fn delete(call: Call) -> Outcome {
    // SAFETY: argument 0 is a C string.
    memory_paths::announce_change(unsafe { call.arguments[0].get_string() });
    crate::call::forward(call)
}

pub(crate) fn close(call: Call) -> Outcome {
    let (_, handle) = call.get_object();
    let communicator = find_file(&mut lock_state(), handle)?.communicator;
    collective::run_collective(communicator, |state| {
        let mut real = state.files[handle].real;
        run_file_call(state, || call_real!(File_close, &mut real))?;
        let view = state.files.remove(handle).and_then(|file| file.value.view);
        release_view(state, view);
        state.remove_properties(Kind::File, handle);
        Ok(())
    })?;
    // SAFETY: argument 0 receives a handle of this kind.
    unsafe { call.arguments[0].write_handle(Kind::File, 0, Kind::File.get_null()) };
    free_private_communicator(communicator)
}

fn add_hints(state: &mut State, call: Call) {
    let hints = Hints::read(state.get_real(Kind::Info, call.get_handle(Kind::Info)));
    let own_hints = &mut state.files[call.get_handle(Kind::File)].hints.0;
    own_hints.retain(|(key, _)| hints.0.iter().all(|(other, _)| other != key));
    own_hints.extend(hints.0);
}

pub(crate) fn set_info(call: Call) -> Outcome {
    access::run_collective_with(call, RealCall::translate, |state| add_hints(state, call))
}

pub(crate) fn set_view(call: Call) -> Outcome {
    let [handle, displacement, elementary_type, file_type, representation] = call.get_arguments();
    access::run_collective_with(call, RealCall::translate, |state| {
        let view = View {
            displacement: displacement.get_count(),
            datatypes: [elementary_type, file_type]
                .map(|datatype| state.retain_or_null(Kind::Datatype, datatype.get_word())),
            // SAFETY: `representation` is a C string.
            representation: unsafe { representation.get_string() }.into(),
        };
        let previous_view = state.files[handle.get_word()].view.replace(view);
        state.files[handle.get_word()].counted_position_bytes = 0;
        state.files[handle.get_word()].is_counted_from_end = false;
        release_view(state, previous_view);
        add_hints(state, call);
    })
}

pub(crate) fn get_view(call: Call) -> Outcome {
    let [handle, displacement, elementary_type, file_type, representation] = call.get_arguments();
    let mut state = lock_state();
    let (offset, datatypes, name) = match &find_file(&mut state, handle.get_word())?.view {
        Some(view) => (view.displacement, view.datatypes, view.representation.as_c_str()),
        None => (0, [crate::predefined::Predefined::Byte.get_handle(); 2], c"native"),
    };
    // SAFETY: `displacement` is an output argument of this type.
    unsafe { displacement.write(offset) };
    for (index, &byte) in name.to_bytes_with_nul().iter().enumerate() {
        // SAFETY: `representation` is an output array with this element.
        unsafe { representation.write_element(index, byte) };
    }
    for (result, datatype) in [elementary_type, file_type].into_iter().zip(datatypes) {
        // SAFETY: `result` receives a handle of this kind.
        unsafe { result.write_handle(Kind::Datatype, 0, datatype::share(&mut state, datatype)) };
    }
    Ok(())
}

pub(crate) fn get_mode(call: Call) -> Outcome {
    let [handle, result] = call.get_arguments();
    // SAFETY: `result` is an output argument of this type.
    unsafe { result.write(find_file(&mut lock_state(), handle.get_word())?.mode) };
    Ok(())
}
