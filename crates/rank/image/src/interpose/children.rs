//! The calls that create and await children. A restored member knows its children by their first ids.

use std::arch::naked_asm;
use std::ffi::{c_int, c_void};
use std::io;

use libc::{idtype_t, pid_t};
use respare_image_abi::patch_function_entries;
use respare_image_abi::system_call::invoke;

use super::clocks::add_child_usage;
use super::identity::{
    convert_child_id, convert_signed_id, get_sender_field, is_child, is_recreated,
};
use super::{RESTORE_COUNT, find_libc_entry, get_errno, get_restore_count};
use crate::forced_cut::resume_deferred_cut;

type Pointer = *mut c_void;

const PTHREAD_CANCEL_ASYNCHRONOUS: c_int = 1;

unsafe extern "C" {
    fn pthread_setcanceltype(kind: c_int, previous_kind: *mut c_int) -> c_int;
}

/// Repeats `wait` if a restore has replaced the child that it was waiting for. Returns its result, and
/// the number of restores before it began.
fn retry_after_restore(wait: impl Fn() -> c_int) -> (c_int, u32) {
    loop {
        let (restore_count, initial_errno) = (get_restore_count(), errno::errno());
        let result = wait();
        if result >= 0 || get_errno() != libc::ECHILD || get_restore_count() == restore_count {
            return (result, restore_count);
        }
        errno::set_errno(initial_errno);
    }
}

fn wait_for_child(id: pid_t, wait: impl Fn(pid_t) -> pid_t) -> pid_t {
    let (result, restore_count) = retry_after_restore(|| wait(convert_signed_id(id)));
    if id > 0 && result > 0 { id } else { convert_child_id(result, restore_count, is_recreated) }
}

/// Redirects the entries that `system` and `pclose` call inside libc.
pub fn redirect_waits() -> io::Result<()> {
    let patches = [(c"wait4", enter_wait4 as *const ()), (c"waitpid", enter_waitpid as _)];
    // SAFETY: the signatures agree, and no thread waits before `main`.
    patches.into_iter().try_for_each(|(name, target)| unsafe {
        patch_function_entries(&[(find_libc_entry(name), target as usize)])
    })
}

extern "C" fn enter_waitpid(id: pid_t, status: usize, options: c_int) -> pid_t {
    enter_wait4(id, status, options, 0)
}

/// `id` is the kernel's, in the generation in which the child was created or in this one.
extern "C" fn enter_wait4(id: pid_t, status: usize, options: c_int, usage: usize) -> pid_t {
    let (result, _) = retry_after_restore(|| {
        let is_outdated = get_restore_count() > 0 && id > 0 && !is_child(id);
        let kernel_id = if is_outdated { convert_signed_id(id) } else { id };
        let mut previous_kind = 0;
        // SAFETY: the application keeps the contract of `wait4`, which is a cancellation point.
        unsafe {
            pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &mut previous_kind);
            let result =
                invoke(libc::SYS_wait4, [kernel_id as usize, status, options as usize, usage]);
            pthread_setcanceltype(previous_kind, &mut previous_kind);
            store_error(result as pid_t)
        }
    });
    // A child that has only stopped or continued remains one.
    if result > 0 && get_restore_count() > 0 && !is_child(result) {
        // SAFETY: the kernel has filled `usage`, unless that is null.
        add_child_usage(result, unsafe { (usage as *mut libc::rusage).as_mut() });
    }
    if result > 0 {
        resume_deferred_cut();
    }
    if id > 0 && result > 0 { id } else { result }
}

/// Converts the `result` of a system call to that of a function of libc.
fn store_error(result: pid_t) -> pid_t {
    if result < 0 {
        errno::set_errno(errno::Errno(-result));
    }
    result.max(-1)
}

/// `information` is null, or the structure that `wait` fills.
unsafe fn wait_for_information(
    kind: idtype_t,
    id: pid_t,
    information: *mut libc::siginfo_t,
    wait: impl Fn(pid_t) -> c_int,
) -> c_int {
    let is_process_id = matches!(kind, libc::P_PID | libc::P_PGID);
    let (result, restore_count) =
        retry_after_restore(|| wait(if is_process_id { convert_signed_id(id) } else { id }));
    // SAFETY: the caller vouches for the pointer.
    if let Some(information) = unsafe { information.as_mut() }.filter(|_| result == 0) {
        let child_id = get_sender_field(information);
        if *child_id > 0 && get_restore_count() > 0 && !is_child(*child_id) {
            add_child_usage(*child_id, None);
        }
        *child_id = convert_child_id(*child_id, restore_count, is_recreated);
        if *child_id > 0 {
            resume_deferred_cut();
        }
    }
    result
}

extern "C" fn finish_fork(result: pid_t, restore_count: u32) -> pid_t {
    convert_child_id(result, restore_count, is_child)
}

/// `id` is null, or the variable in which `spawn` stores the child's id.
unsafe fn spawn_child(id: *mut pid_t, spawn: impl FnOnce() -> c_int) -> c_int {
    let (restore_count, error) = (get_restore_count(), spawn());
    // SAFETY: the caller vouches for the pointer.
    if let Some(id) = unsafe { id.as_mut() }.filter(|_| error == 0) {
        *id = finish_fork(*id, restore_count);
    }
    error
}

extern "C" fn finish_vfork(result: pid_t, restore_count: u32) -> pid_t {
    finish_fork(store_error(result), restore_count)
}

/// The child overwrites the stack, so the return address waits in a register.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn vfork() -> pid_t {
    naked_asm!(
        "pop rdx",
        "mov esi, [rip + {restore_count}]",
        "mov eax, {number}",
        "syscall",
        "push rdx",
        "mov edi, eax",
        "jmp {finish}",
        restore_count = sym RESTORE_COUNT,
        number = const libc::SYS_vfork,
        finish = sym finish_vfork,
    )
}

interpose! {
    fn fork() -> pid_t = |next| {
        let restore_count = get_restore_count();
        finish_fork(next(), restore_count)
    };
    fn posix_spawn(
        id: *mut pid_t, path: Pointer, actions: Pointer, attributes: Pointer, words: Pointer, variables: Pointer,
    ) -> c_int = |next| spawn_child(id, || next(id, path, actions, attributes, words, variables));
    fn posix_spawnp(
        id: *mut pid_t, name: Pointer, actions: Pointer, attributes: Pointer, words: Pointer, variables: Pointer,
    ) -> c_int = |next| spawn_child(id, || next(id, name, actions, attributes, words, variables));

    fn wait(status: Pointer) -> pid_t = |next| wait_for_child(-1, |_| next(status));
    fn wait3(status: Pointer, options: c_int, usage: Pointer) -> pid_t
        = |next| wait_for_child(-1, |_| next(status, options, usage));
    fn waitpid(id: pid_t, status: Pointer, options: c_int) -> pid_t
        = |next| wait_for_child(id, |id| next(id, status, options));
    fn wait4(id: pid_t, status: Pointer, options: c_int, usage: Pointer) -> pid_t
        = |next| wait_for_child(id, |id| next(id, status, options, usage));
    fn waitid(kind: idtype_t, id: pid_t, information: *mut libc::siginfo_t, options: c_int) -> c_int
        = |next| wait_for_information(kind, id, information, |id| next(kind, id, information, options));

    // With its first thread, glibc replaces the handler through which a member hears of a cut.
    fn pthread_create(thread: Pointer, attributes: Pointer, function: Pointer, argument: Pointer) -> c_int = |next| {
        let error = next(thread, attributes, function, argument);
        crate::suspension::install_handler();
        error
    };
}
