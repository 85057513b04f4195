//! Accumulates of pair types with padding, such as `MPI_DOUBLE_INT`.
//!
//! Outside shared memory, Open MPI places their elements by the size instead of the extent, and
//! overruns its buffers. It is right for one element whose target has a derived datatype.

use crate::abi::{self, Kind};
use crate::call::{Call, Parameter, RealCall};
use crate::function::Outcome;
use crate::handle_table::is_virtual;
use crate::{call_real, require_real};

/// Returns the index of each datatype among the arguments. That of the target is the last.
fn list_datatype_indexes(call: Call) -> impl Iterator<Item = usize> {
    let parameters = call.function.get_parameters().iter().enumerate();
    parameters
        .filter(|(_, parameter)| **parameter == Parameter::Handle(Kind::Datatype))
        .map(|(index, _)| index)
}

/// Passes `real_call` to `start_operation`, or one call per element if Open MPI needs that.
pub(super) fn start_in_parts(
    call: Call,
    mut real_call: RealCall,
    start_operation: impl Fn(&mut RealCall) -> Outcome,
) -> Outcome {
    if !abi::is_open_mpi() || call.find_argument(Parameter::Handle(Kind::Operation)).is_none() {
        return start_operation(&mut real_call);
    }
    let target_index = list_datatype_indexes(call).last().expect("the call has a datatype");
    let local_indexes = || list_datatype_indexes(call).filter(|&index| index != target_index);
    let words = real_call.words;
    let (datatype, count) = (words[target_index], words[target_index - 1] as i32);
    // `MPI_Fetch_and_op` has a single datatype, and `MPI_NO_OP` ignores that of the origin.
    let is_uniform = local_indexes().last().is_some_and(|index| words[index] == datatype)
        && list_datatype_indexes(call).all(|index| !is_virtual(call.arguments[index].get_word()));
    let (mut size, mut extent) = (0_usize, 0_usize);
    if is_uniform && count > 0 && datatype != Kind::Datatype.get_real_null() {
        require_real!(Type_size_x, datatype, &mut size);
        require_real!(Type_get_extent_x, datatype, &mut 0_i64, &mut extent);
    }
    if size == extent {
        return start_operation(&mut real_call);
    }
    (0..count as usize).map(|index| index * extent).try_for_each(|mut offset| {
        for index in local_indexes() {
            real_call.words[index - 2] = words[index - 2].wrapping_add(offset);
            real_call.words[index - 1] = usize::from(words[index - 1] as i32 > 0);
        }
        let mut element_type = 0_usize;
        call_real!(Type_create_hindexed_block, 1, 1, &mut offset, datatype, &mut element_type)?;
        require_real!(Type_commit, &mut element_type);
        (real_call.words[target_index - 1], real_call.words[target_index]) = (1, element_type);
        let outcome = start_operation(&mut real_call);
        require_real!(Type_free, &mut element_type);
        outcome
    })
}
