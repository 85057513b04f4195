//! Attaches the agent's filter against old ranks to a socket before it listens. The agent itself can
//! attach it only with `pidfd_getfd`, which Linux 4.18 lacks and containers often forbid. Kernels with
//! the fix for CVE-2026-53236 deny TCP filters to users, and all limit their size; `accept` then checks
//! the peer.
//!
//! It also lets a rank listen on a port that only the closed connections of a killed rank hold.

use core::ffi::{CStr, c_int, c_void};
use core::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use core::sync::atomic::{AtomicI32, AtomicPtr};
use core::{iter, mem, ptr, slice};

use libc::{SO_REUSEADDR, SOL_SOCKET, sockaddr, sockaddr_in, sockaddr_in6, sockaddr_un, socklen_t};
use respare_interpose::{
    Errno, PathBuffer, TextBuffer, declare_next, export, get_errno, get_variable, interpose,
};

use crate::ports::{defer_port_selection, read_port};
use crate::segments::create_empty_file;
use crate::socket_options::{get_option, is_tcp_socket, set_option};

// These names are shared with the process manager's `fence/preloaded_filter.rs`.
const DIRECTORY_VARIABLE: &CStr = c"RESPARE_LISTENER_FILTER_DIRECTORY";
const FILTER_NAME: &[u8] = b"listener-filter";
const POLICY_NAME: &[u8] = b"listener-policy";
const MARKER_PREFIX: &str = "filtered-listener-";

declare_next! {
    pub(crate) static NEXT_BIND = fn bind(c_int, *const sockaddr, socklen_t) -> c_int;
    static NEXT_ACCEPT = fn accept4(c_int, *mut sockaddr, *mut socklen_t, c_int) -> c_int;
}

/// A listener without a kernel filter.
struct Listener {
    next: *mut Listener,
    inode: u64,
    /// Whether the list allows or denies, and then the folded addresses.
    policy: FileContent,
}

/// The head of a list whose entries never change, and are never freed.
static LISTENERS: AtomicPtr<Listener> = AtomicPtr::new(ptr::null_mut());

/// With `SO_REUSEADDR`, two ranks can bind one port until either listens, and MPI does not try
/// another port if `listen` fails. So this abstract socket reserves a port from `bind` to `listen`.
static RESERVATION: AtomicI32 = AtomicI32::new(-1);

fn close_descriptor(descriptor: c_int) {
    // SAFETY: each caller owns its descriptor.
    unsafe { libc::close(descriptor) };
}

fn read_status(descriptor: c_int) -> Option<libc::stat> {
    let mut status = mem::MaybeUninit::uninit();
    // SAFETY: a successful call initializes `status`.
    unsafe { (libc::fstat(descriptor, status.as_mut_ptr()) == 0).then(|| status.assume_init()) }
}

/// The bytes of a file, in memory from `malloc`.
struct FileContent {
    address: *mut c_void,
    length: usize,
}

impl FileContent {
    fn read_file(directory: &CStr, name: &[u8]) -> Option<Self> {
        let mut path = PathBuffer::new();
        path.assign_parts(&[directory.to_bytes(), b"/", name]).ok()?;
        // SAFETY: `path` is a string.
        let file = unsafe { libc::open(path.as_c_pointer(), libc::O_RDONLY | libc::O_CLOEXEC) };
        if file < 0 {
            return None;
        }
        let content = read_status(file).and_then(|status| {
            let length = status.st_size as usize;
            // SAFETY: the call has no preconditions.
            let content = Self { address: unsafe { libc::malloc(length) }, length };
            // SAFETY: the allocation has `length` bytes.
            let read_all =
                || unsafe { libc::read(file, content.address, length) } == length as isize;
            (!content.address.is_null() && read_all()).then_some(content)
        });
        close_descriptor(file);
        content
    }

    fn get_words(&self) -> &[u32] {
        // SAFETY: the bytes are initialized, and `malloc` has aligned them.
        unsafe { slice::from_raw_parts(self.address.cast(), self.length / size_of::<u32>()) }
    }
}

impl Drop for FileContent {
    fn drop(&mut self) {
        // SAFETY: this value owns the allocation.
        unsafe { libc::free(self.address) };
    }
}

/// Makes `accept` check the peers of the listener with `inode`.
fn add_listener(inode: u64, directory: &CStr) -> Option<()> {
    let policy = FileContent::read_file(directory, POLICY_NAME)?;
    // SAFETY: the call has no preconditions.
    let listener = ptr::NonNull::new(unsafe { libc::malloc(size_of::<Listener>()) })?.cast();
    // SAFETY: the allocation has room for a listener.
    unsafe { listener.write(Listener { next: ptr::null_mut(), inode, policy }) };
    LISTENERS.update(Release, Acquire, |next| {
        // SAFETY: no other thread knows the listener yet.
        unsafe { (*listener.as_ptr()).next = next };
        listener.as_ptr()
    });
    Some(())
}

/// Creates a marker on success. The agent handles a listener that has none.
fn attach_filter(descriptor: c_int, directory: &CStr) -> Option<()> {
    let filter = FileContent::read_file(directory, FILTER_NAME)?;
    let inode = read_status(descriptor)?.st_ino;
    let instruction_count = filter.length / size_of::<libc::sock_filter>();
    let program = libc::sock_fprog {
        len: instruction_count.try_into().unwrap_or(u16::MAX),
        filter: filter.address.cast(),
    };
    if !set_option(descriptor, SOL_SOCKET, libc::SO_ATTACH_FILTER, &program) {
        add_listener(inode, directory)?;
    }
    let mut path = PathBuffer::new();
    path.append_text(directory.to_bytes()).ok()?;
    path.append_format(format_args!("/{MARKER_PREFIX}{inode}")).ok()?;
    create_empty_file(path.as_c_str()).then_some(())
}

fn replace_reservation(descriptor: c_int) {
    let previous = RESERVATION.swap(descriptor, AcqRel);
    if previous >= 0 {
        close_descriptor(previous);
    }
}

/// Repeats a `bind` to `port` that has failed with `EADDRINUSE`. Linux admits the second attempt if
/// the old listener had `SO_REUSEADDR` too, and nobody listens.
fn bind_used_port(descriptor: c_int, port: u16, bind: impl Fn() -> c_int) -> c_int {
    let mut address = sockaddr_un { sun_family: libc::AF_UNIX as _, sun_path: [0; 108] };
    let name = TextBuffer::<32>::format_text(format_args!("respare-port-{port}"));
    iter::zip(&mut address.sun_path[1..], &*name).for_each(|(target, &byte)| *target = byte as _);
    // SAFETY: the call takes no pointer.
    let candidate =
        unsafe { libc::socket(libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC, 0) };
    let length = size_of_val(&address) as socklen_t;
    // SAFETY: `address` has `length` bytes.
    if unsafe { NEXT_BIND.get_function()(candidate, (&raw const address).cast(), length) } == 0 {
        let old_value = get_option(descriptor, SOL_SOCKET, SO_REUSEADDR).unwrap_or(0);
        set_option::<c_int>(descriptor, SOL_SOCKET, SO_REUSEADDR, &1);
        if bind() == 0 {
            replace_reservation(candidate);
            return 0;
        }
        set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, &old_value);
    }
    close_descriptor(candidate);
    Errno(libc::EADDRINUSE).report_failure()
}

fn start_listening(descriptor: c_int, listen: impl Fn() -> c_int) -> c_int {
    let is_tcp = is_tcp_socket(descriptor);
    if is_tcp && let Some(directory) = get_variable(DIRECTORY_VARIABLE) {
        attach_filter(descriptor, directory);
    }
    if listen() != 0 {
        return -1;
    }
    if is_tcp {
        // The connections inherit the option.
        set_option::<c_int>(descriptor, SOL_SOCKET, SO_REUSEADDR, &1);
        replace_reservation(-1);
    }
    0
}

/// Returns the address of the peer, folded to 32 bits as in the policy.
fn read_peer_address(connection: c_int) -> Option<u32> {
    // SAFETY: zeros are a valid address.
    let mut peer: sockaddr_in6 = unsafe { mem::zeroed() };
    let mut length = size_of_val(&peer) as socklen_t;
    // SAFETY: `peer` has `length` bytes.
    if unsafe { libc::getpeername(connection, (&raw mut peer).cast(), &mut length) } != 0 {
        return None;
    }
    if c_int::from(peer.sin6_family) == libc::AF_INET {
        // SAFETY: the kernel has stored this shorter structure.
        let peer = unsafe { (&raw const peer).cast::<sockaddr_in>().read() };
        return Some(u32::from_be(peer.sin_addr.s_addr));
    }
    let address = core::net::Ipv6Addr::from(peer.sin6_addr.s6_addr);
    let fold_words =
        || (0..4).fold(0, |word, index| word ^ (address.to_bits() >> (32 * index)) as u32);
    Some(address.to_ipv4_mapped().map_or_else(fold_words, u32::from))
}

fn find_listener(descriptor: c_int) -> Option<&'static Listener> {
    // SAFETY: the entries of the list never change, and are never freed.
    let borrow_listener = |pointer: *mut Listener| unsafe { pointer.as_ref() };
    let first = borrow_listener(LISTENERS.load(Acquire))?;
    let inode = read_status(descriptor)?.st_ino;
    iter::successors(Some(first), |listener| borrow_listener(listener.next))
        .find(|listener| listener.inode == inode)
}

fn is_admitted(descriptor: c_int, connection: c_int) -> bool {
    let policy = find_listener(descriptor).map(|listener| listener.policy.get_words());
    let Some([is_allow_list, addresses @ ..]) = policy else { return true };
    read_peer_address(connection)
        .is_some_and(|peer| addresses.contains(&peer) == (*is_allow_list != 0))
}

interpose! {
    fn bind(descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int = |next| {
        let port = read_port(address, length);
        if port == Some(0) {
            defer_port_selection(descriptor);
        }
        let result = next(descriptor, address, length);
        if result == 0 || get_errno() != libc::EADDRINUSE || !is_tcp_socket(descriptor) {
            return result;
        }
        port.map_or(result, |port| bind_used_port(descriptor, port, || next(descriptor, address, length)))
    };

    fn listen(descriptor: c_int, backlog: c_int) -> c_int =
        |next| start_listening(descriptor, || next(descriptor, backlog));
}

export! {
    fn accept4(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t, flags: c_int) -> c_int = {
        let capacity = length.as_ref().copied();
        loop {
            let connection = NEXT_ACCEPT.get_function()(descriptor, address, length, flags);
            if connection < 0 || is_admitted(descriptor, connection) {
                return connection;
            }
            close_descriptor(connection);
            if let Some(capacity) = capacity {
                *length = capacity;
            }
        }
    };

    fn accept(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int =
        accept4(descriptor, address, length, 0);
}
