//! Keeps MPICH over UCX from hanging in `MPI_Finalize`.
//!
//! It flushes its endpoints, which needs the peers' progress, and then blocks in a barrier of PMI.
//! A peer that answers the flush before it has begun its own waits forever. So no rank may make
//! progress once another is in `MPI_Finalize`, which only a barrier outside MPI can ensure.

use std::env;
use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;

use respare_rank_ipc::environment::PMI_SERVER;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{read, retry_on_intr, write};

use crate::mpi::{MpiLibrary, find_symbol};

const PROGRESS_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// All ranks call it directly before `MPI_Finalize`. It does nothing with another MPI or launcher.
pub(crate) fn stop_progress_together(library: &MpiLibrary) -> io::Result<()> {
    let is_affected = find_symbol(c"ucp_worker_progress") != 0 && find_symbol(c"MPIR_Dup_fn") != 0;
    let number = env::var_os(PMI_SERVER).and(env::var("PMI_FD").ok());
    let Some(number) = number.and_then(|text| text.parse().ok()).filter(|_| is_affected) else {
        return Ok(());
    };
    // SAFETY: the library closes this socket only in `MPI_Finalize`, and does not use it until then.
    let socket = unsafe { BorrowedFd::borrow_raw(number) };
    // The first barrier delivers the messages for which other ranks still wait.
    run_pmi_barrier(socket, || library.make_progress())?;
    run_pmi_barrier(socket, || ())
}

fn run_pmi_barrier(socket: BorrowedFd, while_waiting: impl Fn()) -> io::Result<()> {
    retry_on_intr(|| write(socket, b"cmd=barrier_in\n"))?;
    let mut reply = [0; 64];
    loop {
        let descriptors = &mut [PollFd::new(&socket, PollFlags::IN)];
        if retry_on_intr(|| poll(descriptors, Some(&PROGRESS_INTERVAL)))? == 0 {
            while_waiting();
            continue;
        }
        let length = retry_on_intr(|| read(socket, &mut reply))?;
        match reply[..length].last() {
            None => return Err(ErrorKind::UnexpectedEof.into()),
            Some(b'\n') => return Ok(()),
            Some(_) => {}
        }
    }
}
