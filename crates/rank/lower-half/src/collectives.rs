//! The lower half's own collective operations, on a duplicate of `MPI_COMM_WORLD`.

use std::ffi::{CStr, c_int};

use respare_kernel_state::Ranks;

use crate::agent_link::{AgentLink, fail_generation};
use crate::mpi::find_symbol;

/// A handle or an address. Every MPI passes each in one integer register.
type Word = usize;
type Function = unsafe extern "C" fn(Word, Word, Word, Word, Word, Word, Word, Word, Word) -> c_int;

/// Returns a predefined handle, which is the address of `symbol` in Open MPI.
fn find_handle(symbol: &CStr, mpich_handle: Word) -> Word {
    Some(find_symbol(symbol)).filter(|&address| address != 0).unwrap_or(mpich_handle)
}

/// # Safety
/// The MPI library is loaded, and `arguments` are valid for its function `name`.
unsafe fn call_mpi(name: &CStr, arguments: &[Word]) {
    let [a, b, c, d, e, f, g, h, i] =
        std::array::from_fn(|index| arguments.get(index).copied().unwrap_or(0));
    // SAFETY: MPI 3 has each function that this module names, and ignores further arguments.
    let error = unsafe {
        std::mem::transmute::<usize, Function>(find_symbol(name))(a, b, c, d, e, f, g, h, i)
    };
    if error != 0 {
        fail_generation(&format!(
            "cannot reach the other ranks: {name:?} has returned the error code {error}"
        ));
    }
}

fn get_address<T: ?Sized>(value: &mut T) -> Word {
    std::ptr::from_mut(value).cast::<u8>() as Word
}

fn convert_count(byte_count: usize) -> c_int {
    byte_count.try_into().expect("the ranks exchange less than 2 GiB")
}

#[derive(Clone, Copy)]
pub(crate) struct Communicator {
    handle: Word,
    rank: c_int,
    rank_count: c_int,
}

impl Communicator {
    /// All ranks call it with the handle of `MPI_COMM_WORLD`, directly after `MPI_Init`.
    pub fn duplicate(world: Word) -> Self {
        let (mut handle, mut rank, mut rank_count) = (0, 0, 0);
        // SAFETY: each call writes only to the variable that it gets.
        unsafe {
            call_mpi(c"PMPI_Comm_dup", &[world, get_address(&mut handle)]);
            call_mpi(c"PMPI_Comm_rank", &[handle, get_address(&mut rank)]);
            call_mpi(c"PMPI_Comm_size", &[handle, get_address(&mut rank_count)]);
        }
        Self { handle, rank, rank_count }
    }

    /// All ranks call it before `MPI_Finalize`.
    pub fn free(mut self) {
        // SAFETY: the call writes only to the handle.
        unsafe { call_mpi(c"PMPI_Comm_free", &[get_address(&mut self.handle)]) };
    }
}

pub(crate) struct Collectives<'a> {
    pub communicator: Communicator,
    pub link: &'a AgentLink,
}

impl Collectives<'_> {
    /// Completes the nonblocking collective `name`, whose `arguments` lack the communicator and the
    /// request. A blocking one would not yield to the ranks that share this CPU.
    ///
    /// # Safety
    /// As for [`call_mpi`].
    unsafe fn run_collective(&self, name: &CStr, arguments: &[Word]) {
        let (mut request, mut is_complete, mut status): (Word, c_int, _) = (0, 0, [0_u64; 8]);
        let request = get_address(&mut request);
        // SAFETY: the caller vouches for `arguments`, and a status has at most 64 bytes.
        self.link.report_waiting(|| unsafe {
            call_mpi(name, &[arguments, &[self.communicator.handle, request]].concat());
            while is_complete == 0 {
                std::thread::yield_now();
                call_mpi(
                    c"PMPI_Test",
                    &[request, get_address(&mut is_complete), get_address(&mut status)],
                );
            }
        });
    }

    /// Replaces `buffer` by the bitwise OR of all ranks' buffers, which are equally long.
    ///
    /// The reduction follows a tree. Open MPI's `MPI_Iallgather` would connect every pair of ranks.
    fn merge_buffers(&self, buffer: &mut [u8]) {
        let in_place = if find_symbol(c"ompi_mpi_byte") == 0 { Word::MAX } else { 1 };
        let byte = find_handle(c"ompi_mpi_byte", 0x4c00_010d);
        let operation = find_handle(c"ompi_mpi_op_bor", 0x5800_0008);
        let count = convert_count(buffer.len()) as Word;
        // SAFETY: `buffer` holds `count` bytes.
        unsafe {
            self.run_collective(
                c"PMPI_Iallreduce",
                &[in_place, get_address(buffer), count, byte, operation],
            )
        };
    }
}

impl Ranks for Collectives<'_> {
    fn is_any_set(&self, flag: bool) -> bool {
        let mut buffer = [flag.into()];
        self.merge_buffers(&mut buffer);
        buffer != [0]
    }

    fn gather_bytes(&self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let (own_index, rank_count) = (self.get_own_index(), self.communicator.rank_count as usize);
        let mut sizes = vec![[0; 4]; rank_count];
        sizes[own_index] = convert_count(bytes.len()).to_ne_bytes();
        self.merge_buffers(sizes.as_flattened_mut());
        let sizes =
            Vec::from_iter(sizes.into_iter().map(|size| c_int::from_ne_bytes(size) as usize));
        let mut all_bytes = vec![0; sizes.iter().sum()];
        all_bytes[sizes[..own_index].iter().sum()..][..bytes.len()].copy_from_slice(bytes);
        self.merge_buffers(&mut all_bytes);
        let mut remainder = &all_bytes[..];
        let take_part = |size| remainder.split_off(..size).expect("the sizes add up").into();
        sizes.into_iter().map(take_part).collect()
    }

    fn get_own_index(&self) -> usize {
        self.communicator.rank as usize
    }
}
