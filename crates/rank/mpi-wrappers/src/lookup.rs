//! `dlsym` on the handle of the MPI library, as Julia and ctypes use it, would bypass the functions
//! that the preloaded library defines. So would any library's handle for those of libc.

use std::ffi::{CStr, c_char, c_void};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

type LookupFunction = unsafe extern "C" fn(*mut c_void, *const c_char) -> *mut c_void;

/// Without `MPI_` or `PMPI_`.
const INTERPOSED_NAMES: [&[u8]; 6] =
    [b"Init", b"Init_thread", b"Info_create", b"Info_create_env", b"Info_dup", b"Info_free"];

/// The functions of libc whose lookups of paths are staged only by their interposers.
const STAGED_NAMES: [&[u8]; 5] = [b"ftw", b"ftw64", b"nftw", b"nftw64", b"syscall"];

fn get_next_function() -> LookupFunction {
    static ADDRESS: AtomicUsize = AtomicUsize::new(0);
    if ADDRESS.load(Relaxed) == 0 {
        // SAFETY: both arguments are C strings.
        let address =
            unsafe { libc::dlvsym(libc::RTLD_NEXT, c"dlsym".as_ptr(), c"GLIBC_2.2.5".as_ptr()) };
        ADDRESS.store(address as usize, Relaxed);
    }
    // SAFETY: every glibc for x86-64 has this version of the function.
    unsafe { std::mem::transmute::<usize, LookupFunction>(ADDRESS.load(Relaxed)) }
}

unsafe extern "C" fn find_interposer(handle: *mut c_void, name: *const c_char) -> *mut c_void {
    // SAFETY: the arguments are the application's.
    unsafe {
        let address = get_next_function()(handle, name);
        if address.is_null() { address } else { get_next_function()(libc::RTLD_DEFAULT, name) }
    }
}

/// Like [`find_interposer`], unless the library of `handle` has its own function `name`.
unsafe extern "C" fn find_libc_interposer(handle: *mut c_void, name: *const c_char) -> *mut c_void {
    // SAFETY: the arguments are the application's, and `Dl_info` consists of pointers.
    unsafe {
        let find_object_base = |address: *const c_void| {
            let mut object: libc::Dl_info = std::mem::zeroed();
            libc::dladdr(address, &mut object);
            object.dli_fbase
        };
        let address = get_next_function()(handle, name);
        let libc_base = find_object_base(libc::gnu_get_libc_version as *const c_void);
        if find_object_base(address) == libc_base { find_interposer(handle, name) } else { address }
    }
}

unsafe extern "C" fn select_function(handle: *mut c_void, name: *const c_char) -> LookupFunction {
    // A program looks up the entry of a plugin before it runs the plugin's Fortran code.
    if handle != libc::RTLD_NEXT {
        crate::fortran::try_find_fortran_library();
    }
    // SAFETY: `dlsym` takes a C string.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    if STAGED_NAMES.contains(&name) && ![libc::RTLD_DEFAULT, libc::RTLD_NEXT].contains(&handle) {
        return find_libc_interposer;
    }
    let name = name.strip_prefix(b"P").unwrap_or(name).strip_prefix(b"MPI_");
    let is_interposed = name.is_some_and(|name| INTERPOSED_NAMES.contains(&name));
    if is_interposed && handle != libc::RTLD_NEXT { find_interposer } else { get_next_function() }
}

/// It ends with a jump, since glibc resolves `RTLD_NEXT` and `RTLD_DEFAULT` by the return address.
#[unsafe(no_mangle)]
#[unsafe(naked)]
unsafe extern "C" fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void {
    std::arch::naked_asm!(
        "push rdi",
        "push rsi",
        "push rax",
        "call {select_function}",
        "pop rsi",
        "pop rsi",
        "pop rdi",
        "jmp rax",
        select_function = sym select_function,
    )
}
