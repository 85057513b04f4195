//! Starts a *holder*: an idle fork that keeps the present version of some pages for the agent.
//!
//! A holder is no child of the rank, has no tag and blocks all signals, so it outlives the rank. It
//! exits when the agent closes its socket. It unmaps both halves, and so runs only a list of system calls.

use std::arch::naked_asm;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use respare_image_abi::PAGE_BYTES;
use respare_image_abi::system_call::{check_result, invoke, read_limit};
use respare_image_abi::vdso::VdsoMappings;
use respare_kernel_state::HOLDER_NAME;
use respare_rank_ipc::process_tree::regions::{TAG_RESOURCE, extract_tag};

use super::subtract_ranges;

const USER_ADDRESSES: Range<usize> = 0..0x7fff_ffff_f000;
/// The calls of a holder besides `munmap`, and its gaps besides those between the shared ranges.
const MAX_OTHER_CALL_COUNT: usize = 32;

/// `run_calls` depends on the offsets.
#[repr(C)]
struct Call {
    number: libc::c_long,
    arguments: [usize; 5],
    /// Unless this is 0, the holder exits if the call fails.
    is_required: usize,
    result: isize,
}

/// What the calls point to.
struct CallData {
    name: [u8; 16],
    root_path: [u8; 2],
    tag_limits: [u64; 2],
}

/// Forks an orphan that makes `calls`, of which the last does not return. Returns the id of the
/// intermediate process, which has exited. That one shares the memory and touches none. It drops the
/// `rseq` registration, through which the kernel would write to an unmapped page.
#[unsafe(naked)]
unsafe extern "C" fn run_calls(calls: *mut Call) -> isize {
    naked_asm!(
        "mov r9, rdi",
        "mov eax, {clone}",
        "mov edi, {vfork_flags}",
        "xor esi, esi",
        "syscall",
        "test rax, rax",
        "jz 2f",
        "ret",
        "2:",
        "mov eax, {clone}",
        "xor edi, edi",
        "syscall",
        "test rax, rax",
        "jnz 4f",
        "3:",
        "mov rax, [r9]",
        "mov rdi, [r9 + 8]",
        "mov rsi, [r9 + 16]",
        "mov rdx, [r9 + 24]",
        "mov r10, [r9 + 32]",
        "mov r8, [r9 + 40]",
        "syscall",
        "mov [r9 + 56], rax",
        "add r9, {call_bytes}",
        "test rax, rax",
        "jns 3b",
        "cmp qword ptr [r9 - 16], 0",
        "je 3b",
        "4:",
        "mov eax, {exit}",
        "xor edi, edi",
        "syscall",
        clone = const libc::SYS_clone,
        exit = const libc::SYS_exit,
        vfork_flags = const libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES,
        call_bytes = const size_of::<Call>(),
    )
}

fn round_to_pages(start: usize, length: usize) -> Range<usize> {
    start / PAGE_BYTES * PAGE_BYTES..(start + length).next_multiple_of(PAGE_BYTES)
}

/// Starts a holder of `ranges`. It sends its process id on `socket` once it has unmapped all else, or
/// closes the socket after a failure.
pub(crate) fn start_holder(socket: OwnedFd, mut ranges: Vec<Range<usize>>) -> io::Result<()> {
    let agent_id = rustix::net::sockopt::socket_peercred(&socket)?.pid.as_raw_pid() as usize;
    // The hard limit has the launch's tag without staging, or in a program that links the rank library. Otherwise it has none.
    let [tag, hard_limit] = read_limit(0, libc::RLIMIT_LOCKS)?;
    let has_tag = extract_tag(tag) == extract_tag(hard_limit);
    let tag_limits = [if has_tag { 0 } else { hard_limit }, hard_limit];
    let mut name = [0; _];
    name[..HOLDER_NAME.len()].copy_from_slice(HOLDER_NAME.as_bytes());
    let data = CallData { name, root_path: *b"/\0", tag_limits };
    let capacity = ranges.len() + MAX_OTHER_CALL_COUNT;
    let mut calls = Vec::<Call>::with_capacity(capacity);
    let calls_address = calls.as_mut_ptr().expose_provenance();
    ranges.push(round_to_pages(calls_address, capacity * size_of::<Call>()));
    ranges.push(round_to_pages(run_calls as *const () as usize, PAGE_BYTES));
    // The kernel can have sealed these.
    ranges.extend(VdsoMappings::read()?.iterate_real_ranges());
    ranges.sort_by_key(|range| range.start);

    let mut add_call = |number, is_required: bool, given: &[usize]| {
        assert!(calls.len() < capacity, "the calls must not move");
        let arguments = std::array::from_fn(|index| given.get(index).copied().unwrap_or(0));
        calls.push(Call { number, arguments, is_required: is_required.into(), result: 0 });
        calls_address + calls.len() * size_of::<Call>() - size_of::<isize>()
    };
    add_call(libc::SYS_setsid, true, &[]);
    add_call(libc::SYS_prlimit64, true, &[0, TAG_RESOURCE, data.tag_limits.as_ptr() as usize]);
    add_call(libc::SYS_prctl, true, &[libc::PR_SET_NAME as usize, data.name.as_ptr() as usize]);
    // A kernel without Yama rejects it.
    add_call(libc::SYS_prctl, false, &[libc::PR_SET_PTRACER as usize, agent_id]);
    add_call(libc::SYS_chdir, true, &[data.root_path.as_ptr() as usize]);
    add_call(libc::SYS_dup2, true, &[socket.as_raw_fd() as usize, 0]);
    add_call(libc::SYS_close_range, true, &[1, u32::MAX as usize]);
    for gap in subtract_ranges(USER_ADDRESSES, &ranges) {
        add_call(libc::SYS_munmap, true, &[gap.start, gap.len()]);
    }
    let result_address = add_call(libc::SYS_getpid, true, &[]);
    add_call(libc::SYS_write, true, &[0, result_address, size_of::<isize>()]);
    add_call(libc::SYS_read, true, &[0, result_address, 1]);
    add_call(libc::SYS_exit, true, &[]);

    let (all_signals, mut old_signals) = (u64::MAX, 0u64);
    let set_mask = |new: *const u64, old: *mut u64| {
        let arguments = [libc::SIG_SETMASK as usize, new as usize, old as usize, size_of::<u64>()];
        // SAFETY: the kernel reads `new`, and writes `old` unless it is null.
        unsafe { invoke(libc::SYS_rt_sigprocmask, arguments) }
    };
    set_mask(&all_signals, &mut old_signals);
    // SAFETY: the calls run in a copy of this process, and use only what they have not unmapped yet.
    let result = check_result(unsafe { run_calls(calls.as_mut_ptr()) }).inspect(|&id| {
        // SAFETY: the call accesses no memory.
        unsafe { invoke(libc::SYS_wait4, [id, 0, libc::__WCLONE as u32 as usize]) };
    });
    set_mask(&old_signals, std::ptr::null_mut());
    result.map(drop)
}
