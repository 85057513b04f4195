//! Puts, gets and atomic operations, and their completion.

use super::{Memory, Window, direct_copy, find_window, padded_pairs, passive};
use crate::abi::{Kind, Status, get_null_process};
use crate::call::{Call, Parameter, RealCall};
use crate::function::{Function, Outcome};
use crate::handle_table::Entry;
use crate::state::lock_state;
use crate::{call_real, request};

/// Completes this rank's operations at their targets.
pub(super) fn flush_window(window: &mut Entry<Window>) -> Outcome {
    if std::mem::take(&mut window.has_pending_operations) {
        call_real!(Win_flush_all, window.real)?;
    }
    Ok(())
}

/// Returns the rank of the real window that has the memory of `target`.
pub(super) fn get_real_target(window: &Window, target: i32) -> i32 {
    if matches!(window.memory, Memory::Shared(_)) { 0 } else { target }
}

pub(crate) fn start(call: Call) -> Outcome {
    let is_target = |pair: &[Parameter]| pair == [Parameter::Integer, Parameter::Word];
    let index = call.function.get_parameters().windows(2).position(is_target);
    let index = index.expect("the table has a rank and a displacement");
    let (handle, target) = (call.get_handle(Kind::Window), call.arguments[index].get_integer());
    let has_target = target != get_null_process();
    if has_target {
        passive::acquire_deferred_lock(handle, target)?;
    }
    let mut state = lock_state();
    respare_image::record_operation();
    let mut real_call = RealCall::translate(&state, call);
    let window = find_window(&mut state, handle)?;
    let mut is_copied = false;
    if has_target && let Memory::Shared(memory) = &window.memory {
        is_copied = direct_copy::copy_directly(memory, call, &real_call).is_some();
        let segment = memory.segments[target as usize];
        let offset = real_call.words[index + 1].wrapping_mul(segment.displacement_unit);
        real_call.words[index] = 0;
        real_call.words[index + 1] = offset.wrapping_add(memory.real_offset + segment.offset);
    }
    window.has_pending_operations |= !is_copied;
    let result = call.find_argument(Parameter::NewHandle(Kind::Request));
    let start_operation = |real_call: &mut RealCall| match result {
        None => real_call.run(),
        // The operation needs no call by its target, so it can complete here.
        Some(_) => {
            let (mut real_request, mut status) =
                (real_call.create(Kind::Request)?, Status::default());
            call_real!(Wait, &mut real_request, &mut status)
        }
    };
    match window.memory {
        Memory::Shared(_) if is_copied => {}
        Memory::Shared(_) => start_operation(&mut real_call)?,
        _ => padded_pairs::start_in_parts(&state, call, real_call, start_operation)?,
    }
    let Some(result) = result else { return Ok(()) };
    let request = request::insert_complete(&mut state, Status::create_empty());
    // SAFETY: `result` receives a handle of this kind.
    unsafe { result.write_handle(Kind::Request, 0, request) };
    Ok(())
}

pub(crate) fn flush(call: Call) -> Outcome {
    super::make_progress();
    let mut state = lock_state();
    let mut real_call = RealCall::translate(&state, call);
    let window = find_window(&mut state, call.get_handle(Kind::Window))?;
    match call.find_argument(Parameter::Integer).map(|target| target.get_integer()) {
        Some(target) if target == get_null_process() => return Ok(()),
        Some(target) => real_call.words[0] = get_real_target(window, target) as usize,
        None => window.has_pending_operations &= call.function != Function::Win_flush_all,
    }
    real_call.run()
}

pub(crate) fn synchronize(call: Call) -> Outcome {
    super::make_progress();
    crate::call::forward(call)
}
