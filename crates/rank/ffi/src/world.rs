//! Compares the program's `MPI_COMM_WORLD` with the job, without linking an MPI library.
//!
//! An MPI that finds no process manager starts every rank as a job of its own, which computes a
//! wrong result and exits with status 0. The agent cannot see that behind a wrapper script.

use std::ffi::{CStr, c_int};
use std::sync::Once;

use rank_library::raw::{Session, abort};

use respare_output_client::symbols::{find_function, find_symbol};

/// `MPI_COMM_WORLD` in the ABI that MPICH and its derivatives share.
const MPICH_COMM_WORLD: usize = 0x4400_0000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Membership {
    pub rank: c_int,
    pub rank_count: c_int,
}

/// `name` is a function that reports a flag, and that may be called now.
fn query_flag(name: &CStr) -> Option<bool> {
    let mut flag = 0;
    // SAFETY: such a function has this signature.
    unsafe { find_function::<unsafe extern "C" fn(&mut c_int) -> c_int>(name)?(&mut flag) };
    Some(flag != 0)
}

/// Returns `MPI_COMM_WORLD`, or `None` unless the process has an active MPI of a known ABI.
fn find_active_world() -> Option<usize> {
    let world = match find_symbol(c"ompi_mpi_comm_world") {
        Some(address) => address.addr().get(),
        None => find_symbol(c"MPIR_Dup_fn").map(|_| MPICH_COMM_WORLD)?,
    };
    (query_flag(c"PMPI_Initialized")? && !query_flag(c"PMPI_Finalized")?).then_some(world)
}

/// Lets MPI send what it has queued. Another rank may need that to reach its checkpoint call.
pub(crate) fn make_progress() {
    type Probe = unsafe extern "C" fn(c_int, c_int, usize, &mut c_int, &mut [u64; 8]) -> c_int;
    // SAFETY: the function has this signature. MPI is active, and this is its main thread. The call
    // receives nothing, and a status has at most 64 bytes.
    unsafe {
        if let Some(world) = find_active_world()
            && query_flag(c"PMPI_Is_thread_main") == Some(true)
            && let Some(probe) = find_function::<Probe>(c"PMPI_Iprobe")
        {
            probe(0, 0, world, &mut 0, &mut [0; 8]);
        }
    }
}

fn query_mpi_world() -> Option<Membership> {
    let world = find_active_world()?;
    let query_world = |name: &CStr| {
        let mut value = 0;
        // SAFETY: MPI is active. The handle is a pointer or an int; on 64-bit Linux either is
        // passed in the first integer register.
        unsafe {
            find_function::<unsafe extern "C" fn(usize, &mut c_int) -> c_int>(name)?(
                world, &mut value,
            )
        };
        Some(value)
    };
    Some(Membership {
        rank: query_world(c"PMPI_Comm_rank")?,
        rank_count: query_world(c"PMPI_Comm_size")?,
    })
}

/// Returns the rank in the job. An unprotected session has one rank, even under `mpiexec`.
pub(crate) fn get_membership(session: &Session) -> Membership {
    let membership = Membership {
        rank: session.get_rank() as c_int,
        rank_count: session.get_rank_count() as c_int,
    };
    if membership.rank_count > 1 { membership } else { query_mpi_world().unwrap_or(membership) }
}

pub(crate) fn share_membership(session: &mut Session) {
    if let Some(world) = session.is_unprotected().then(query_mpi_world).flatten() {
        session.set_mpi_membership(world.rank as u32, world.rank_count as u32);
    }
}

/// Fails the job if MPI and the agent disagree. Only the first call checks.
#[inline]
pub(crate) fn verify_membership_once(session: &Session) {
    static VERIFICATION: Once = Once::new();
    VERIFICATION.call_once(|| {
        let expected = get_membership(session);
        if let Some(actual) = query_mpi_world().filter(|actual| *actual != expected) {
            let message = format!(
                "MPI_COMM_WORLD has this process as rank {} of {}, but it is rank {} of {}; use \
                 --mpi pmi for the MPICH family or --mpi pmix for Open MPI",
                actual.rank, actual.rank_count, expected.rank, expected.rank_count
            );
            abort(1, &message);
        }
    });
}
