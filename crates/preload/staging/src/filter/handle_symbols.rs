//! A lookup through a library's handle finds the functions of libc that this library hides. Most of them
//! have redirected entries. The wrappers of these few call the originals, so libc's symbols are changed
//! instead.

use core::ffi::{CStr, c_int, c_long};
use core::mem;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicUsize};

use respare_interpose::SavedErrno;

use super::generated_code::get_libc_address;
use super::libc_entries::CodeWriter;
use super::{is_filtered_call, is_lower_half, trap_libc_code};
use crate::environment::has_agent;
use crate::functions::{EntryKind, Visitor, walk_if_staged};
use crate::image::IMAGE_FUNCTIONS;
use crate::libraries::find_object;
use crate::system_calls::{Caller, call_for};
use crate::writes::appends::is_write_call;
use crate::{Opaque, Text};

// A later interposer can find the next three functions as its next ones, so they call libc's directly.
static LIBC_SYSCALL: AtomicUsize = AtomicUsize::new(0);
static LIBC_FTW: AtomicUsize = AtomicUsize::new(0);
static LIBC_NFTW: AtomicUsize = AtomicUsize::new(0);

unsafe extern "C" fn enter_ftw(root: Text, visit: Visitor, limit: c_int) -> c_int {
    // SAFETY: the original's address was stored before the redirection, and `root` is a string.
    unsafe {
        let original: unsafe extern "C" fn(Text, Visitor, c_int) -> c_int =
            mem::transmute(LIBC_FTW.load(SeqCst));
        walk_if_staged(CStr::from_ptr(root), visit, 0, EntryKind::WithoutStatus)
            .unwrap_or_else(|| original(root, visit, limit))
    }
}

unsafe extern "C" fn enter_nftw(root: Text, visit: Visitor, limit: c_int, flags: c_int) -> c_int {
    // SAFETY: the original's address was stored before the redirection, and `root` is a string.
    unsafe {
        let original: unsafe extern "C" fn(Text, Visitor, c_int, c_int) -> c_int =
            mem::transmute(LIBC_NFTW.load(SeqCst));
        walk_if_staged(CStr::from_ptr(root), visit, flags, EntryKind::DanglingLink)
            .unwrap_or_else(|| original(root, visit, limit, flags))
    }
}

unsafe extern "C" fn enter_syscall(
    number: c_long,
    first: c_long,
    second: c_long,
    third: c_long,
    fourth: c_long,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    // SAFETY: the original's address was stored before the redirection, and the caller keeps its contract.
    unsafe {
        if is_filtered_call(number) || is_write_call(number) {
            return call_for(Caller::Libc, number, [first, second, third, fourth, fifth, sixth]);
        }
        let original: unsafe extern "C" fn(c_long, ...) -> c_long =
            mem::transmute(LIBC_SYSCALL.load(SeqCst));
        original(number, first, second, third, fourth, fifth, sixth)
    }
}

fn redirect_symbols() -> Option<()> {
    let writer = CodeWriter::open()?;
    let library = find_object(get_libc_address() as Opaque)?;
    let symbols = [
        (c"syscall", enter_syscall as *const (), &LIBC_SYSCALL),
        (c"ftw", enter_ftw as _, &LIBC_FTW),
        (c"ftw64", enter_ftw as _, &LIBC_FTW),
        (c"nftw", enter_nftw as _, &LIBC_NFTW),
        (c"nftw64", enter_nftw as _, &LIBC_NFTW),
    ];
    symbols.into_iter().try_for_each(|(name, target, original)| {
        let symbol = library.find_symbol(name)?;
        let new_value = target.addr().wrapping_sub(library.load_address);
        // SAFETY: the symbol is readable, and `target` has the signature of its function.
        unsafe {
            original.store(library.load_address + (*symbol).st_value as usize, SeqCst);
            writer
                .write_bytes((&raw const (*symbol).st_value).addr(), &new_value.to_ne_bytes())
                .then_some(())
        }
    })
}

/// Call it before the program can get the handle of a library.
pub(crate) fn redirect_handle_symbols() {
    static IS_REDIRECTED: AtomicBool = AtomicBool::new(false);
    // The library for process images replaces `dlsym` instead.
    if IMAGE_FUNCTIONS.call_execveat.is_some()
        || is_lower_half()
        || !has_agent()
        || IS_REDIRECTED.swap(true, SeqCst)
    {
        return;
    }
    let _errno = SavedErrno::save();
    if redirect_symbols().is_none() {
        trap_libc_code();
    }
}
