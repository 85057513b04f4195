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

/// Returns `None` unless the process has an active MPI of a known ABI.
fn query_mpi_world() -> Option<Membership> {
    let world = match find_symbol(c"ompi_mpi_comm_world") {
        Some(address) => address.addr().get(),
        None => find_symbol(c"MPIR_Dup_fn").map(|_| MPICH_COMM_WORLD)?,
    };
    let query_flag = |name: &CStr| {
        let mut flag = 0;
        // SAFETY: both functions have this signature and may be called at any time.
        unsafe { find_function::<unsafe extern "C" fn(&mut c_int) -> c_int>(name)?(&mut flag) };
        Some(flag != 0)
    };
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
    if !query_flag(c"PMPI_Initialized")? || query_flag(c"PMPI_Finalized")? {
        return None;
    }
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
