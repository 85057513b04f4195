//! Ends the job if the filter has killed a child process, since its parent may ignore the status.
//! That happens to a process that has not loaded this library, or that has blocked `SIGSYS`.

use core::ffi::c_int;

use libc::{id_t, pid_t, siginfo_t};
use respare_interpose::{SavedErrno, interpose};

use crate::agent::{add_remedy, refuse_process};
use crate::programs::prepare_shell;
use crate::{Opaque, Text};

fn check_signal(number: c_int) {
    if number == libc::SIGSYS {
        let _errno = SavedErrno::save();
        let cause = add_remedy!(
            "has a child process that was killed by SIGSYS: it used a file with a direct system call while \
             it blocked SIGSYS, or it is static or has not loaded respare's library; leave SIGSYS \
             unblocked and link it dynamically, or "
        );
        refuse_process(cause, b"", "");
    }
}

fn check_status(status: c_int) -> c_int {
    if status != -1 && libc::WIFSIGNALED(status) {
        check_signal(libc::WTERMSIG(status));
    }
    status
}

/// # Safety
/// `status` must be null or writable, and `wait` must store the status of the child that it returns.
unsafe fn wait_for_child(status: *mut c_int, wait: impl FnOnce(*mut c_int) -> pid_t) -> pid_t {
    let mut own_status = 0;
    let status = if status.is_null() { &raw mut own_status } else { status };
    let child = wait(status);
    if child > 0 {
        // SAFETY: `wait` has stored it.
        check_status(unsafe { *status });
    }
    child
}

interpose! {
    fn wait(status: *mut c_int) -> pid_t = |next| wait_for_child(status, |status| next(status));
    fn waitpid(id: pid_t, status: *mut c_int, options: c_int) -> pid_t =
        |next| wait_for_child(status, |status| next(id, status, options));
    fn wait3(status: *mut c_int, options: c_int, usage: Opaque) -> pid_t =
        |next| wait_for_child(status, |status| next(status, options, usage));
    fn wait4(id: pid_t, status: *mut c_int, options: c_int, usage: Opaque) -> pid_t =
        |next| wait_for_child(status, |status| next(id, status, options, usage));
    fn waitid(kind: c_int, id: id_t, information: *mut siginfo_t, options: c_int) -> c_int = |next| {
        let result = next(kind, id, information, options);
        if result == 0
            && let Some(child) = information.as_ref()
            && child.si_pid() != 0
            && matches!(child.si_code, libc::CLD_KILLED | libc::CLD_DUMPED)
        {
            check_signal(child.si_status());
        }
        result
    };

    fn pclose(stream: Opaque) -> c_int = |next| check_status(next(stream));
    fn system(command: Text) -> c_int = |next| {
        prepare_shell();
        check_status(next(command))
    };
    fn popen(command: Text, mode: Text) -> Opaque = |next| {
        prepare_shell();
        next(command, mode)
    };
}
