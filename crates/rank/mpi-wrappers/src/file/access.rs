//! Reads and writes. Each is complete when its call returns, so none is pending at a cut.

use super::{find_file, run_file_call};
use crate::abi::{Kind, Status, get_other_error};
use crate::call::Call;
use crate::call::RealCall;
use crate::cut::enter_communication;
use crate::function::Function::{self, *};
use crate::function::{Error, Outcome};
use crate::state::{State, lock_state};
use crate::{collective, request};

/// Returns the blocking function that does the work of a nonblocking or split one.
///
/// A nonblocking collective must not wait for other ranks, so it becomes an independent access.
fn get_blocking_function(function: Function) -> Function {
    macro_rules! map_functions {
        ($($($source:ident)|* => $target:ident,)*) => {
            match function {
                $($($source)|* => $target,)*
                _ => function,
            }
        };
    }
    map_functions! {
        File_iread | File_iread_all => File_read,
        File_iread_c | File_iread_all_c => File_read_c,
        File_iwrite | File_iwrite_all => File_write,
        File_iwrite_c | File_iwrite_all_c => File_write_c,
        File_iread_at | File_iread_at_all => File_read_at,
        File_iread_at_c | File_iread_at_all_c => File_read_at_c,
        File_iwrite_at | File_iwrite_at_all => File_write_at,
        File_iwrite_at_c | File_iwrite_at_all_c => File_write_at_c,
        File_iread_shared => File_read_shared,
        File_iread_shared_c => File_read_shared_c,
        File_iwrite_shared => File_write_shared,
        File_iwrite_shared_c => File_write_shared_c,
        File_read_all_begin => File_read_all,
        File_read_all_begin_c => File_read_all_c,
        File_write_all_begin => File_write_all,
        File_write_all_begin_c => File_write_all_c,
        File_read_at_all_begin => File_read_at_all,
        File_read_at_all_begin_c => File_read_at_all_c,
        File_write_at_all_begin => File_write_at_all,
        File_write_at_all_begin_c => File_write_at_all_c,
        File_read_ordered_begin => File_read_ordered,
        File_read_ordered_begin_c => File_read_ordered_c,
        File_write_ordered_begin => File_write_ordered,
        File_write_ordered_begin_c => File_write_ordered_c,
    }
}

/// Returns the blocking form of `call`, which writes its result to `status`.
fn translate_to_blocking(state: &State, call: Call, status: *mut Status) -> RealCall {
    let mut real_call = RealCall::translate(state, call);
    real_call.function = get_blocking_function(call.function);
    real_call.words[real_call.function.get_parameters().len() - 1] = status as usize;
    real_call
}

/// Records what the next cut must do because of `call`.
fn record_access(state: &mut State, call: Call) -> Outcome {
    let (file, name) = (find_file(state, call.get_handle(Kind::File))?, call.function.get_name());
    file.is_changed |=
        name.contains("write") || matches!(call.function, File_set_size | File_preallocate);
    file.uses_shared_pointer |= name.contains("shared") || name.contains("ordered");
    super::position::count_movement(state, call, get_blocking_function(call.function));
    Ok(())
}

pub(crate) fn run_independent(call: Call) -> Outcome {
    let mut state = enter_communication();
    record_access(&mut state, call)?;
    RealCall::translate(&state, call).run()
}

pub(crate) fn run_nonblocking(call: Call) -> Outcome {
    let (mut state, mut status) = (enter_communication(), Status::create_empty());
    record_access(&mut state, call)?;
    translate_to_blocking(&state, call, &raw mut status).run()?;
    let [result] = call.get_last_arguments();
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::Request, 0, request::insert_complete(&mut state, status)) };
    Ok(())
}

/// Runs a collective call on a file. If it succeeds, `record_result` runs before the next cut.
pub(super) fn run_collective_with(
    call: Call,
    translate: impl FnOnce(&State, Call) -> RealCall,
    record_result: impl FnOnce(&mut State),
) -> Outcome {
    let communicator = find_file(&mut lock_state(), call.get_handle(Kind::File))?.communicator;
    collective::run_collective(communicator, |state| {
        record_access(state, call)?;
        let real_call = translate(state, call);
        run_file_call(state, || real_call.run())?;
        record_result(state);
        Ok(())
    })
}

pub(crate) fn run_collective(call: Call) -> Outcome {
    run_collective_with(call, RealCall::translate, |_| {})
}

/// The standard allows the whole operation to happen in its first half.
pub(crate) fn begin_split_collective(call: Call) -> Outcome {
    let status = std::cell::Cell::new(Status::create_empty());
    run_collective_with(
        call,
        |state, call| translate_to_blocking(state, call, status.as_ptr()),
        |state| state.files[call.get_handle(Kind::File)].split_status = Some(status.get()),
    )
}

pub(crate) fn end_split_collective(call: Call) -> Outcome {
    let [handle, _, result] = call.get_arguments();
    let status = find_file(&mut lock_state(), handle.get_word())?.split_status.take();
    // SAFETY: `result` receives statuses, or is `MPI_STATUS_IGNORE`.
    unsafe { result.write_status(0, status.ok_or(Error::new(get_other_error()))?, None) };
    Ok(())
}
