//! The lower half's own collective operations, on a duplicate of `MPI_COMM_WORLD`.

use std::ffi::{CStr, c_int};

use respare_kernel_state::Ranks;

use crate::agent_link::{AgentLink, require_success};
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
    let failure = || std::io::Error::other(format!("{name:?} has returned the error code {error}"));
    require_success("reach the other ranks", (error == 0).then_some(()).ok_or_else(failure));
}

fn get_address<T: ?Sized>(value: &mut T) -> Word {
    std::ptr::from_mut(value).cast::<u8>() as Word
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
}

impl Ranks for Collectives<'_> {
    fn is_any_set(&self, flag: bool) -> bool {
        let (mut own_value, mut maximum) = (c_int::from(flag), 0 as c_int);
        let buffers = [get_address(&mut own_value), get_address(&mut maximum)];
        let integer = find_handle(c"ompi_mpi_int", 0x4c00_0405);
        let operation = find_handle(c"ompi_mpi_op_max", 0x5800_0001);
        // SAFETY: both buffers hold one integer.
        unsafe {
            self.run_collective(
                c"PMPI_Iallreduce",
                &[buffers[0], buffers[1], 1, integer, operation],
            )
        };
        maximum != 0
    }

    fn gather_bytes(&self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let byte = find_handle(c"ompi_mpi_byte", 0x4c00_010d);
        let (mut own_size, size_bytes) = (bytes.len() as c_int, size_of::<c_int>());
        let mut sizes: Vec<c_int> = vec![0; self.communicator.rank_count as usize];
        let (source, target) = (get_address(&mut own_size), get_address(&mut sizes[..]));
        // SAFETY: `sizes` has an integer for each rank.
        unsafe {
            self.run_collective(
                c"PMPI_Iallgather",
                &[source, size_bytes, byte, target, size_bytes, byte],
            );
        }
        let mut total_bytes: c_int = 0;
        let place_part = |&size: &c_int| {
            let end = total_bytes.checked_add(size).expect("the ranks exchange less than 2 GiB");
            std::mem::replace(&mut total_bytes, end)
        };
        let mut offsets: Vec<c_int> = sizes.iter().map(place_part).collect();
        let mut all_bytes = vec![0_u8; total_bytes as usize];
        let arguments = [
            bytes.as_ptr() as Word,
            bytes.len(),
            byte,
            get_address(&mut all_bytes[..]),
            get_address(&mut sizes[..]),
            get_address(&mut offsets[..]),
            byte,
        ];
        // SAFETY: `all_bytes` has room for all parts.
        unsafe { self.run_collective(c"PMPI_Iallgatherv", &arguments) };
        let parts = offsets.iter().zip(&sizes);
        parts.map(|(&offset, &size)| all_bytes[offset as usize..][..size as usize].into()).collect()
    }

    fn get_own_index(&self) -> usize {
        self.communicator.rank as usize
    }
}
