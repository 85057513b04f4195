//! Accumulates of pair types with padding, such as `MPI_DOUBLE_INT`.
//!
//! Outside shared memory, Open MPI places their elements by the size instead of the extent, and
//! overruns its buffers. It is right for one element whose target has a derived datatype. Version 5
//! is right for every operation with a derived datatype.

use crate::abi::{self, Handle, Kind, RealHandle};
use crate::call::{Call, Parameter, RealCall};
use crate::function::{Function, Outcome};
use crate::handle_table::is_virtual;
use crate::packing::{PackedLayout, copy_data};
use crate::state::State;
use crate::{call_real, datatype, require_real};

/// Finding the offsets of a datatype takes a buffer of its true extent.
const MAX_TRUE_EXTENT: usize = 1 << 30;

/// Returns the index of each datatype among the arguments. That of the target is the last.
fn list_datatype_indexes(call: Call) -> impl Iterator<Item = usize> {
    let parameters = call.function.get_parameters().iter().enumerate();
    parameters
        .filter(|(_, parameter)| **parameter == Parameter::Handle(Kind::Datatype))
        .map(|(index, _)| index)
}

pub(super) fn get_size_and_extent(datatype: RealHandle) -> (usize, usize) {
    let (mut size, mut extent) = (0_usize, 0_usize);
    require_real!(Type_size_x, datatype, &mut size);
    require_real!(Type_get_extent_x, datatype, &mut 0_i64, &mut extent);
    (size, extent)
}

/// Returns the offset of each pair of `pair_size` bytes in `count` elements of `datatype`. It packs
/// a buffer in which each byte holds one byte of its own offset.
fn list_offsets(
    state: &State,
    (count, datatype): (usize, RealHandle),
    pair_size: usize,
) -> Outcome<Vec<usize>> {
    let (size, extent) = get_size_and_extent(datatype);
    let (mut lower_bound, mut true_extent) = (0_usize, 0_usize);
    require_real!(Type_get_true_extent_x, datatype, &mut lower_bound, &mut true_extent);
    if true_extent > MAX_TRUE_EXTENT {
        respare_image::fail_unsupported(&format!(
            "accumulates padded pairs with a datatype that spans {true_extent} bytes; the limit \
             with Open MPI 4 is {MAX_TRUE_EXTENT}"
        ));
    }
    let (mut offsets, mut packed) = (vec![lower_bound; size / pair_size], vec![0_u8; size]);
    let layout = PackedLayout::new(size);
    for shift in (0..).step_by(8).take_while(|shift| size > pair_size && true_extent >> shift > 0) {
        let bytes = Vec::from_iter((0..true_extent).map(|offset| (offset >> shift) as u8));
        let source = ((bytes.as_ptr() as usize).wrapping_sub(lower_bound), 1, datatype);
        let target = (packed.as_mut_ptr() as usize, layout.count.into(), layout.datatype);
        copy_data(state, source, target)?;
        for (offset, pair) in offsets.iter_mut().zip(packed.chunks(pair_size)) {
            *offset = offset.wrapping_add(usize::from(pair[0]) << shift);
        }
    }
    let starts = (0..count).map(|index| index.wrapping_mul(extent));
    Ok(starts.flat_map(|start| offsets.iter().map(move |it| it.wrapping_add(start))).collect())
}

/// Returns the predefined datatype that `call` accumulates, if Open MPI would misplace it.
fn find_misplaced_pair(state: &State, call: Call) -> Option<Handle> {
    call.find_argument(Parameter::Handle(Kind::Operation)).filter(|_| abi::is_open_mpi())?;
    let datatypes = || list_datatype_indexes(call).map(|index| call.arguments[index].get_word());
    let is_version_5 = Function::Comm_idup_with_info.is_available();
    if call.function == Function::Fetch_and_op || is_version_5 && datatypes().any(is_virtual) {
        return None;
    }
    let pair = datatype::find_predefined_ancestor(state, datatypes().last()?);
    let real = Some(state.get_real(Kind::Datatype, pair));
    let (size, extent) =
        get_size_and_extent(real.filter(|&it| it != Kind::Datatype.get_real_null())?);
    (0 < size && size < extent).then_some(pair)
}

/// Passes `real_call` to `start_operation`, or one call per element if Open MPI needs that.
pub(super) fn start_in_parts(
    state: &State,
    call: Call,
    mut real_call: RealCall,
    start_operation: impl Fn(&mut RealCall) -> Outcome,
) -> Outcome {
    let Some(pair) = find_misplaced_pair(state, call) else {
        return start_operation(&mut real_call);
    };
    let (words, real_pair) = (real_call.words, state.get_real(Kind::Datatype, pair));
    let (pair_size, _) = get_size_and_extent(real_pair);
    let mut buffers = Vec::new();
    for index in list_datatype_indexes(call) {
        // `MPI_NO_OP` ignores the datatype of the origin.
        let ancestor = datatype::find_predefined_ancestor(state, call.arguments[index].get_word());
        let count = call.arguments[index - 1].get_count().max(0) as usize;
        let offsets =
            (ancestor == pair).then(|| list_offsets(state, (count, words[index]), pair_size));
        buffers.push((index, offsets.transpose()?.unwrap_or_default()));
    }
    let (target_index, target_offsets) = buffers.pop().expect("the call has a datatype");
    if buffers.iter().all(|(_, offsets)| offsets.is_empty()) {
        return start_operation(&mut real_call);
    }
    target_offsets.into_iter().enumerate().try_for_each(|(pair_index, mut offset)| {
        for (index, offsets) in &buffers {
            let local_offset = offsets.get(pair_index);
            real_call.words[index - 2] = words[index - 2].wrapping_add(*local_offset.unwrap_or(&0));
            real_call.words[index - 1] = local_offset.is_some().into();
            real_call.words[*index] = real_pair;
        }
        let mut element_type = 0_usize;
        call_real!(Type_create_hindexed_block, 1, 1, &mut offset, real_pair, &mut element_type)?;
        require_real!(Type_commit, &mut element_type);
        (real_call.words[target_index - 1], real_call.words[target_index]) = (1, element_type);
        let outcome = start_operation(&mut real_call);
        require_real!(Type_free, &mut element_type);
        outcome
    })
}
