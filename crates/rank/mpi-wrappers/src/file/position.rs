//! The individual file pointer. ROMIO derives it from a byte offset, which is ambiguous in a view
//! whose blocks overlap. So the wrappers count it too.

use super::MODE_READ_ONLY;
use crate::abi::{Handle, Kind};
use crate::call::Call;
use crate::datatype::find_size;
use crate::function::Function::{self, *};
use crate::state::State;
use crate::{call_real, require_real};

pub(super) const SEEK_SET: i32 = 600;
const SEEK_CUR: i32 = 602;
const SEEK_END: i32 = 604;

fn get_element_size(state: &State, handle: Handle) -> i64 {
    let view = state.files[handle].view.as_ref();
    view.and_then(|view| find_size(state, view.datatypes[0])).unwrap_or(1).max(1)
}

/// A view without bytes has no position.
fn has_position(state: &State, handle: Handle) -> bool {
    state.files[handle]
        .view
        .as_ref()
        .is_none_or(|view| find_size(state, view.datatypes[1]) != Some(0))
}

/// Returns the position that the library reports.
pub(super) fn read_position(state: &State, handle: Handle) -> i64 {
    let mut position = 0_i64;
    if has_position(state, handle) {
        require_real!(File_get_position, state.files[handle].real, &mut position);
    }
    position
}

/// Precedes `call`, whose blocking form is `function`. A view that is written cannot overlap.
pub(super) fn count_movement(state: &mut State, call: Call, function: Function) {
    let handle = call.get_handle(Kind::File);
    state.files[handle].counted_position_bytes = match function {
        File_read | File_read_c | File_read_all | File_read_all_c => {
            let size = find_size(state, call.get_handle(Kind::Datatype)).unwrap_or(0);
            let byte_count = size.saturating_mul(call.arguments[2].get_count());
            state.files[handle].counted_position_bytes.saturating_add(byte_count)
        }
        File_seek => {
            let whence = call.arguments[2].get_integer();
            state.files[handle].is_counted_from_end = whence == SEEK_END;
            let origin = if whence == SEEK_CUR { read_position(state, handle) } else { 0 };
            let position = origin.saturating_add(call.arguments[1].get_count());
            position.saturating_mul(get_element_size(state, handle))
        }
        _ => return,
    };
}

/// Moves the pointer of a reopened file to the counted position if the library reports that as
/// `reported_position`, and otherwise to `reported_position` itself.
pub(super) fn restore_position(state: &State, handle: Handle, reported_position: i64) {
    if !has_position(state, handle) {
        return;
    }
    let file = &state.files[handle];
    let counted_position = file.counted_position_bytes / get_element_size(state, handle);
    // The end of a file that is written can have moved, but its view cannot overlap.
    let has_count = match file.is_counted_from_end {
        true => file.mode & MODE_READ_ONLY != 0,
        false => counted_position > 0,
    };
    if has_count {
        let whence = if file.is_counted_from_end { SEEK_END } else { SEEK_SET };
        let outcome = call_real!(File_seek, file.real, counted_position, whence);
        if outcome.is_ok() && read_position(state, handle) == reported_position {
            return;
        }
    }
    if has_count || reported_position != 0 {
        require_real!(File_seek, file.real, reported_position, SEEK_SET);
    }
}
