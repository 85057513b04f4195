//! Replaces the functions of the lower libc that create or close descriptors, to record their owner.

use std::ffi::{CStr, c_long};
use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::patch_function_entries;
use respare_image_abi::system_call::{get_process_id, invoke};

use crate::mpi_inputs::observe_open;
use crate::ownership::{claim_number, forget_number, reserve_closed_number, run_change};

const CURRENT_DIRECTORY: usize = libc::AT_FDCWD as usize;

/// A child of `vfork` shares the memory of the records, but not the descriptors.
static RANK_PROCESS_ID: AtomicI32 = AtomicI32::new(0);

/// Makes a system call for the lower half, and records the descriptors that it creates or closes.
/// Returns the kernel's result.
///
/// # Safety
/// As for the system call.
pub unsafe fn invoke_and_record(number: c_long, arguments: [usize; 6]) -> isize {
    // SAFETY: the caller vouches for the arguments.
    let make_call = || unsafe { invoke(number, arguments) };
    let is_rank = || get_process_id() == RANK_PROCESS_ID.load(Relaxed);
    let create_descriptor = || {
        run_change(|| match make_call() {
            descriptor @ 0.. => claim_number(descriptor as RawFd) as isize,
            error => error,
        })
    };
    let create_pair = |address: usize| {
        run_change(|| {
            let result = make_call();
            if result == 0 {
                // SAFETY: the kernel has stored two descriptors there.
                unsafe { claim_numbers(address as _, 2) };
            }
            result
        })
    };
    let is_duplication = matches!(arguments[1] as i32, libc::F_DUPFD | libc::F_DUPFD_CLOEXEC);
    match number {
        libc::SYS_openat if is_rank() => {
            let result = create_descriptor();
            if result >= 0 && arguments[2] as i32 & libc::O_ACCMODE == libc::O_RDONLY {
                // SAFETY: the kernel has read the string.
                observe_open(unsafe { CStr::from_ptr(arguments[1] as _) }, result as RawFd);
            }
            result
        }
        libc::SYS_open
        | libc::SYS_creat
        | libc::SYS_socket
        | libc::SYS_dup
        | libc::SYS_eventfd2
        | libc::SYS_epoll_create
        | libc::SYS_epoll_create1
        | libc::SYS_timerfd_create
        | libc::SYS_inotify_init
        | libc::SYS_inotify_init1
        | libc::SYS_memfd_create
        | libc::SYS_pidfd_open
        | libc::SYS_pidfd_getfd
        | libc::SYS_userfaultfd
        | libc::SYS_io_uring_setup
            if is_rank() =>
        {
            create_descriptor()
        }
        libc::SYS_fcntl if is_duplication && is_rank() => create_descriptor(),
        libc::SYS_accept | libc::SYS_accept4 if is_rank() => {
            wait_for_connection(arguments[0] as RawFd);
            create_descriptor()
        }
        libc::SYS_pipe | libc::SYS_pipe2 if is_rank() => create_pair(arguments[0]),
        libc::SYS_socketpair if is_rank() => create_pair(arguments[3]),
        libc::SYS_close if is_rank() => run_change(|| {
            forget_number(arguments[0] as RawFd);
            let result = make_call();
            reserve_closed_number(arguments[0] as RawFd);
            result
        }),
        libc::SYS_recvmsg => {
            let result = make_call();
            if result >= 0 {
                // SAFETY: the kernel has filled the message.
                unsafe { claim_received_numbers(arguments[1] as _) };
            }
            result
        }
        _ => make_call(),
    }
}

unsafe fn claim_numbers(first: *mut RawFd, count: usize) {
    for index in 0..count {
        // SAFETY: the caller provides `count` numbers.
        unsafe {
            first.add(index).write_unaligned(claim_number(first.add(index).read_unaligned()))
        };
    }
}

unsafe fn claim_received_numbers(message: *const libc::msghdr) {
    // SAFETY: the caller provides a message with valid control data.
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(message);
        while let Some(header) = next.as_ref() {
            if (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_RIGHTS) {
                let count = (header.cmsg_len - libc::CMSG_LEN(0) as usize) / size_of::<RawFd>();
                run_change(|| claim_numbers(libc::CMSG_DATA(next).cast(), count));
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
}

/// A blocked `accept` holds a descriptor number, and would delay cuts.
fn wait_for_connection(listener: RawFd) {
    let mut request = libc::pollfd { fd: listener, events: libc::POLLIN, revents: 0 };
    // SAFETY: the calls access only `request`.
    unsafe {
        let flags = invoke(libc::SYS_fcntl, [listener as usize, libc::F_GETFL as usize]);
        if flags >= 0 && flags as i32 & libc::O_NONBLOCK == 0 {
            invoke(libc::SYS_poll, [&raw mut request as usize, 1, usize::MAX]);
        }
    }
}

/// Replaces a function whose arguments are those of the system call `NUMBER`.
unsafe extern "C" fn replace_function<const NUMBER: c_long>(
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
) -> isize {
    // SAFETY: the caller vouches for the arguments, and `errno` is the thread's own.
    unsafe {
        let result = invoke_and_record(NUMBER, [first, second, third, fourth, 0, 0]);
        if result < 0 {
            *libc::__errno_location() = -result as i32;
        }
        result.max(-1)
    }
}

unsafe extern "C" fn open_path(path: usize, flags: usize, mode: usize) -> isize {
    // SAFETY: the caller vouches for the arguments.
    unsafe { replace_function::<{ libc::SYS_openat }>(CURRENT_DIRECTORY, path, flags, mode) }
}

/// Must run in the lower half, before it has another thread that uses descriptors.
pub fn install_hooks() -> io::Result<()> {
    macro_rules! forward {
        ($number:ident) => {
            replace_function::<{ libc::$number }> as *const ()
        };
    }
    let replacements: [(&CStr, *const ()); 22] = [
        (c"open", open_path as _),
        (c"__open_nocancel", open_path as _),
        (c"openat", forward!(SYS_openat)),
        (c"creat", forward!(SYS_creat)),
        (c"close", forward!(SYS_close)),
        (c"__close_nocancel", forward!(SYS_close)),
        (c"dup", forward!(SYS_dup)),
        (c"fcntl", forward!(SYS_fcntl)),
        (c"pipe", forward!(SYS_pipe)),
        (c"pipe2", forward!(SYS_pipe2)),
        (c"socket", forward!(SYS_socket)),
        (c"socketpair", forward!(SYS_socketpair)),
        (c"accept", forward!(SYS_accept)),
        (c"accept4", forward!(SYS_accept4)),
        (c"recvmsg", forward!(SYS_recvmsg)),
        (c"eventfd", forward!(SYS_eventfd2)),
        (c"epoll_create", forward!(SYS_epoll_create)),
        (c"epoll_create1", forward!(SYS_epoll_create1)),
        (c"timerfd_create", forward!(SYS_timerfd_create)),
        (c"inotify_init", forward!(SYS_inotify_init)),
        (c"inotify_init1", forward!(SYS_inotify_init1)),
        (c"memfd_create", forward!(SYS_memfd_create)),
    ];
    RANK_PROCESS_ID.store(get_process_id(), Relaxed);
    let mut patches = Vec::new();
    // SAFETY: the signatures agree. Before glibc 2.34, libpthread repeats some of the functions.
    unsafe {
        for library in [c"libc.so.6", c"libpthread.so.0"] {
            let library = libc::dlopen(library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            for (name, target) in replacements.into_iter().filter(|_| !library.is_null()) {
                let entry = libc::dlsym(library, name.as_ptr()) as usize;
                patches.extend((entry != 0).then_some((entry, target as usize)));
            }
        }
        patch_function_entries(&patches)
    }
}
