//! Installs the filters.

use core::ffi::c_ulong;
use core::slice;
use core::sync::atomic::Ordering::SeqCst;

use libc::{SECCOMP_FILTER_FLAG_TSYNC, SECCOMP_SET_MODE_FILTER, SYS_seccomp, sock_filter};
use respare_interpose::Errno;

use super::assembler::{Assembler, EMPTY_INSTRUCTION};
use super::programs::{
    self, MAX_FIRST_FILTER_LENGTH, MAX_WRITE_FILTER_LENGTH, PROBE_DESCRIPTOR, Site,
    TRAPS_INLINE_WRITES, TrappedCalls,
};
use super::stacks::Mapping;
use super::{call_unmarked, check_status};
use crate::Result;

/// Without it, kernels before 5.16 slow down all computation.
const KEEP_SPECULATION_FLAG: c_ulong = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;

/// Only an inherited filter makes this call with an invalid pointer succeed.
fn has_first_filter() -> bool {
    // SAFETY: the kernel refuses the address 1.
    unsafe {
        call_unmarked(
            libc::SYS_rt_sigaction,
            &pack_arguments!(libc::SIGSYS, 1, 0, size_of::<u64>()),
        ) == 0
    }
}

pub(super) fn install_first_filter() -> Result<()> {
    if has_first_filter() {
        TRAPS_INLINE_WRITES.store(has_write_filter(), SeqCst);
        return Ok(());
    }
    let mut instructions = [EMPTY_INSTRUCTION; MAX_FIRST_FILTER_LENGTH];
    let mut assembler = Assembler::new(&mut instructions);
    programs::emit_first_filter(&mut assembler);
    let program = assembler.get_program();
    // SAFETY: the only pointer is that of the program.
    unsafe {
        check_status(call_unmarked(
            libc::SYS_prctl,
            &pack_arguments!(libc::PR_SET_NO_NEW_PRIVS, 1),
        ))?;
        let arguments =
            pack_arguments!(SECCOMP_SET_MODE_FILTER, KEEP_SPECULATION_FLAG, &raw const program);
        check_status(call_unmarked(SYS_seccomp, &arguments)).map(drop)
    }
}

/// Installs the filter that `emit` writes to `instructions`, for all threads.
fn add_filter(instructions: &mut [sock_filter], emit: impl FnOnce(&mut Assembler)) -> Result<()> {
    let mut assembler = Assembler::new(instructions);
    emit(&mut assembler);
    let program = assembler.get_program();
    let flags = SECCOMP_FILTER_FLAG_TSYNC | KEEP_SPECULATION_FLAG;
    // SAFETY: the only pointer is that of the program.
    match check_status(unsafe {
        call_kernel!(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    })? {
        0 => Ok(()),
        // It is the id of a thread that has a filter of its own.
        _ => Err(Errno(libc::EBUSY)),
    }
}

/// Returns whether this process has installed or inherited the write filter.
pub(super) fn has_write_filter() -> bool {
    // SAFETY: the call has no parts.
    unsafe { call_kernel!(libc::SYS_writev, PROBE_DESCRIPTOR) == 0 }
}

pub(super) fn install_write_filter() -> Result<()> {
    add_filter(&mut [EMPTY_INSTRUCTION; MAX_WRITE_FILTER_LENGTH], programs::emit_write_filter)
}

/// Adds filters that trap `calls` at `sites`.
pub(super) fn install_site_filters(mut sites: &[Site], calls: TrappedCalls) -> Result<()> {
    const MAX_LENGTH: usize = libc::BPF_MAXINSNS as usize;
    if sites.is_empty() {
        return Ok(());
    }
    // The loader may run on a small stack.
    let mapping = Mapping::create(MAX_LENGTH * size_of::<sock_filter>(), 0)?;
    // SAFETY: the mapping has this size, and zeros are valid instructions.
    let instructions = unsafe { slice::from_raw_parts_mut(mapping.get_start().cast(), MAX_LENGTH) };
    while !sites.is_empty() {
        add_filter(instructions, |program| programs::emit_site_filter(program, &mut sites, calls))?;
    }
    Ok(())
}
