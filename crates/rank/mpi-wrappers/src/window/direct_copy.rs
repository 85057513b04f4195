//! Puts and gets on shared memory, as copies through its alias.
//!
//! The real window belongs to the first member, and MPICH 4 completes an operation only once that rank calls MPI.

use std::sync::atomic::{Ordering, fence};

use super::padded_pairs::get_size_and_extent;
use super::shared_memory::SharedMemory;
use crate::abi::Kind;
use crate::call::{Call, RealCall};
use crate::function::Function;
use crate::handle_table::is_virtual;

/// Returns `None` if the library must run `call`: an atomic operation, a derived or padded datatype, or an error.
/// `real_call` has the real handles of `call`, whose target is a member.
pub(super) fn copy_directly(memory: &SharedMemory, call: Call, real_call: &RealCall) -> Option<()> {
    use Function::*;
    let is_put = match call.function {
        Put | Put_c | Rput | Rput_c => true,
        Get | Get_c | Rget | Rget_c => false,
        _ => return None,
    };
    let [buffer, count, datatype, target, displacement, target_count, target_datatype] =
        call.get_arguments();
    let real_datatype = real_call.words[2];
    let is_plain = (count.get_count(), datatype.get_word())
        == (target_count.get_count(), target_datatype.get_word())
        && !is_virtual(datatype.get_word())
        && real_datatype != Kind::Datatype.get_real_null()
        && buffer.get_word() != 0;
    let (size, extent) = is_plain.then(|| get_size_and_extent(real_datatype))?;
    let length =
        usize::try_from(count.get_count()).ok()?.checked_mul(size).filter(|_| size == extent)?;
    let segment = memory.segments[target.get_integer() as usize];
    let offset = displacement.get_word().checked_mul(segment.displacement_unit)?;
    offset.checked_add(length).filter(|&end| end <= segment.size)?;
    let (local, shared) = (buffer.get_word(), memory.alias.start + segment.offset + offset);
    let (source, destination) = if is_put { (local, shared) } else { (shared, local) };
    // SAFETY: the range lies in the target's segment, and the application provides `length` bytes at `buffer`.
    unsafe { std::ptr::copy(source as *const u8, destination as *mut u8, length) };
    // The library does not know of the operation, so its flush may omit the fence.
    fence(Ordering::SeqCst);
    Some(())
}
