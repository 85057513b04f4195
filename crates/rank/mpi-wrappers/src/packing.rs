//! Converts between typed data and packed bytes.

use crate::abi::{self, Kind, RealHandle};
use crate::cut::COPY_TAG;
use crate::function::{Error, Function, Outcome};
use crate::point_to_point::{Transfer, select_variant};
use crate::predefined::Predefined;
use crate::state::State;
use crate::{call_real, require_real};

const CHUNK_SIZE: usize = 1 << 30;

/// Describes any number of packed bytes with a 32-bit count.
pub struct PackedLayout {
    pub count: i32,
    pub datatype: RealHandle,
    is_derived: bool,
}

impl PackedLayout {
    pub fn new(size: usize) -> Self {
        let packed = Predefined::Packed.get_real();
        if let Ok(count) = i32::try_from(size) {
            return Self { count, datatype: packed, is_derived: false };
        }
        let (mut chunk, mut datatype) = (0_usize, 0_usize);
        require_real!(Type_contiguous, CHUNK_SIZE, packed, &mut chunk);
        let mut counts = [size / CHUNK_SIZE, size % CHUNK_SIZE].map(|count| count as i32);
        let mut offsets = [0, size - size % CHUNK_SIZE];
        let datatypes = Kind::Datatype.pack([chunk, packed].into_iter());
        require_real!(
            Type_create_struct,
            2,
            &mut counts,
            &mut offsets,
            datatypes.as_ptr(),
            &mut datatype
        );
        require_real!(Type_commit, &mut datatype);
        require_real!(Type_free, &mut chunk);
        Self { count: 1, datatype, is_derived: true }
    }
}

impl Drop for PackedLayout {
    fn drop(&mut self) {
        if self.is_derived {
            require_real!(Type_free, &mut self.datatype);
        }
    }
}

/// Copies between two descriptions of data by a message to this rank, which has the exact semantics
/// of a receive for short and for truncated messages.
pub(crate) fn copy_data(
    state: &State,
    source: (usize, i64, RealHandle),
    target: (usize, i64, RealHandle),
) -> Outcome {
    let function =
        select_variant(source.1.max(target.1), [Function::Sendrecv, Function::Sendrecv_c]);
    let (rank, communicator) = (state.control.rank, state.control.communicator);
    let outcome = call_real!(
        function,
        source.0,
        source.1,
        source.2,
        rank,
        COPY_TAG,
        target.0,
        target.1,
        target.2,
        rank,
        COPY_TAG,
        communicator,
        abi::get_status_ignore()
    );
    outcome.map_err(|error| Error::new(error.code))
}

pub fn pack(state: &State, transfer: &Transfer) -> Outcome<Box<[u8]>> {
    let (datatype, mut element_size) = (state.get_real(Kind::Datatype, transfer.datatype), 0_i64);
    call_real!(Type_size_x, datatype, &mut element_size)?;
    let size = element_size.checked_mul(transfer.count).and_then(|size| usize::try_from(size).ok());
    let mut data = vec![0_u8; size.ok_or(Error::new(abi::get_count_error()))?].into_boxed_slice();
    let layout = PackedLayout::new(data.len());
    let target = (data.as_mut_ptr() as usize, layout.count.into(), layout.datatype);
    copy_data(state, (transfer.buffer, transfer.count, datatype), target).map(|()| data)
}

/// Stores `data` as a receive into `target` does.
///
/// MPICH splits a long packed message at fixed offsets, and cannot receive a segment that ends
/// inside a field. So a message to this rank serves only where `MPI_Unpack` cannot: for a
/// truncation, and for elements whose size exceeds a 32-bit count.
pub fn unpack_data(state: &State, data: &[u8], target: (usize, i64, RealHandle)) -> Outcome {
    let (_, count, datatype) = target;
    let mut element_size = 0_i64;
    if datatype != Kind::Datatype.get_real_null() {
        require_real!(Type_size_x, datatype, &mut element_size);
    }
    if (1..=i32::MAX.into()).contains(&element_size)
        && data.len() as i64 <= element_size.saturating_mul(count)
    {
        return unpack_elements(state, data, target, element_size as usize)
            .map_err(|error| Error::new(error.code));
    }
    let layout = PackedLayout::new(data.len());
    copy_data(state, (data.as_ptr() as usize, layout.count.into(), layout.datatype), target)
}

fn unpack_elements(
    state: &State,
    data: &[u8],
    (buffer, count, datatype): (usize, i64, RealHandle),
    element_size: usize,
) -> Outcome {
    // MPICH rejects `MPI_BOTTOM` here, so the same addresses get another base.
    if buffer == 0 {
        const BASE_ADDRESS: usize = 4096;
        let (mut offset, mut shifted_type) = (BASE_ADDRESS.wrapping_neg(), 0_usize);
        call_real!(Type_create_hindexed_block, 1, 1, &mut offset, datatype, &mut shifted_type)?;
        require_real!(Type_commit, &mut shifted_type);
        let outcome =
            unpack_elements(state, data, (BASE_ADDRESS, count, shifted_type), element_size);
        require_real!(Type_free, &mut shifted_type);
        return outcome;
    }
    let (communicator, mut extent) = (state.control.communicator, 0_i64);
    call_real!(Type_get_extent_x, datatype, &mut 0_i64, &mut extent)?;
    let get_address = |index: usize| buffer.wrapping_add(index.wrapping_mul(extent as usize));
    let unpack_at = |index: usize, bytes: &[u8]| {
        let (source, size, count) = (bytes.as_ptr(), bytes.len(), bytes.len() / element_size);
        call_real!(Unpack, source, size, &mut 0, get_address(index), count, datatype, communicator)
    };
    let (whole_count, chunk_count) = (data.len() / element_size, i32::MAX as usize / element_size);
    let (whole_bytes, partial_bytes) = data.split_at(whole_count * element_size);
    for (index, chunk) in whole_bytes.chunks(chunk_count * element_size).enumerate() {
        unpack_at(index * chunk_count, chunk)?;
    }
    if partial_bytes.is_empty() {
        return Ok(());
    }
    // The fields of the last element that the message lacks keep their values.
    let (address, mut element) = (get_address(whole_count), vec![0_u8; element_size]);
    call_real!(
        Pack,
        address,
        1,
        datatype,
        element.as_mut_ptr(),
        element_size,
        &mut 0,
        communicator
    )?;
    element[..partial_bytes.len()].copy_from_slice(partial_bytes);
    unpack_at(whole_count, &element)
}
