//! Counts the queued copies of a real-time signal, for which `/proc` shows one bit.

use std::io;

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

fn send_trace_request(
    request: libc::c_uint,
    pid: Pid,
    address: usize,
    data: usize,
) -> io::Result<i64> {
    // SAFETY: the callers pass zeros, or the buffers that their request needs.
    match unsafe { libc::ptrace(request, pid.as_raw_pid(), address, data) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result),
    }
}

fn read_queue(pid: Pid) -> io::Result<Vec<i32>> {
    let mut numbers = Vec::new();
    loop {
        let flags = libc::PTRACE_PEEKSIGINFO_SHARED;
        let range = libc::ptrace_peeksiginfo_args { off: numbers.len() as u64, flags, nr: 1 };
        // SAFETY: zeros are a valid value.
        let mut information: libc::siginfo_t = unsafe { std::mem::zeroed() };
        let (address, data) = (&raw const range as usize, &raw mut information as usize);
        match send_trace_request(libc::PTRACE_PEEKSIGINFO, pid, address, data)? {
            0 => return Ok(numbers),
            _ => numbers.push(information.si_signo),
        }
    }
}

/// Returns the number of each signal that is pending for the child `pid`.
pub(crate) fn list_queued_signals(pid: Pid) -> io::Result<Vec<i32>> {
    send_trace_request(libc::PTRACE_SEIZE, pid, 0, 0)?;
    send_trace_request(libc::PTRACE_INTERRUPT, pid, 0, 0)?;
    // A child that has died meanwhile must keep its pid.
    let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), options))?;
    let numbers = read_queue(pid);
    send_trace_request(libc::PTRACE_DETACH, pid, 0, 0).and(numbers)
}
