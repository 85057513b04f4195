//! Directory streams. The kernel's position in a listing is valid only in one instance of the
//! directory, so the first read of a stream fetches all its entries into memory, which an image holds.
//!
//! POSIX leaves it open whether a stream shows later changes. The memory is from the application's
//! `malloc`, like that of the stream itself, so these functions also work after `fork`.

use std::ffi::{c_int, c_long};
use std::mem::offset_of;
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicUsize};

use libc::{DIR, dirent64};

use super::process_files::{convert_entry, lists_changed_ids};

/// The stream of a higher descriptor is read as usual, and refuses cuts while it is partly read.
const MAX_DESCRIPTOR_COUNT: usize = 1 << 16;
const INITIAL_BYTES: usize = 4096;
/// Marks a listing that another thread is reading.
const INCOMPLETE: *mut Listing = std::ptr::dangling_mut();

/// By the descriptor of the stream.
static LISTINGS: [AtomicPtr<Listing>; MAX_DESCRIPTOR_COUNT] =
    [const { AtomicPtr::new(null_mut()) }; _];

/// The start of an allocation, in which the entries follow. A position is an offset in it.
struct Listing {
    stream: *mut DIR,
    position: AtomicUsize,
    end_position: usize,
    /// The error number that has ended the listing, or 0.
    error: c_int,
}

type ReadFunction = unsafe extern "C" fn(*mut DIR) -> *mut dirent64;

fn get_libc_reader() -> ReadFunction {
    respare_interpose::declare_next! { static NEXT = fn readdir64(*mut DIR) -> *mut dirent64; }
    NEXT.get_function()
}

unsafe fn find_slot(stream: *mut DIR) -> Option<&'static AtomicPtr<Listing>> {
    // SAFETY: the application passes null or an open stream.
    (!stream.is_null()).then(|| LISTINGS.get(unsafe { libc::dirfd(stream) } as usize)).flatten()
}

/// Returns null if no memory is left.
unsafe fn read_listing(stream: *mut DIR) -> *mut Listing {
    let (saved_errno, start) = (errno::errno(), size_of::<Listing>());
    let (mut capacity, mut end_position) = (INITIAL_BYTES, start);
    // SAFETY: an entry has `d_reclen` bytes, a multiple of 8, and each copy fits into `capacity`.
    unsafe {
        let mut memory = libc::malloc(capacity);
        if memory.is_null() {
            return null_mut();
        }
        let has_changed_ids = lists_changed_ids(BorrowedFd::borrow_raw(libc::dirfd(stream)));
        let error = loop {
            errno::set_errno(errno::Errno(0));
            let entry = get_libc_reader()(stream);
            if entry.is_null() {
                break super::get_errno();
            }
            let entry_bytes = usize::from((*entry).d_reclen);
            // Some programs copy a whole structure from the last entry.
            let needed_bytes = end_position + entry_bytes + size_of::<dirent64>();
            if needed_bytes > capacity {
                capacity = 2 * needed_bytes;
                match libc::realloc(memory, capacity) {
                    larger if larger.is_null() => break libc::ENOMEM,
                    larger => memory = larger,
                }
            }
            let copy = memory.add(end_position);
            copy.copy_from_nonoverlapping(entry.cast(), entry_bytes);
            if has_changed_ids {
                convert_entry(&mut *copy.cast());
            }
            end_position += usize::from((*copy.cast::<dirent64>()).d_reclen);
            (*copy.cast::<dirent64>()).d_off = (end_position - start) as i64;
        };
        errno::set_errno(saved_errno);
        memory.cast::<Listing>().write(Listing {
            stream,
            position: start.into(),
            end_position,
            error,
        });
        memory.cast()
    }
}

/// Returns the listing of `stream`, which it reads if necessary.
unsafe fn find_listing(stream: *mut DIR) -> Option<*mut Listing> {
    // SAFETY: the application passes an open stream, and a listing lives until that is closed.
    unsafe {
        let slot = find_slot(stream)?;
        loop {
            match slot.load(Acquire) {
                INCOMPLETE => std::thread::yield_now(),
                listing if !listing.is_null() && (*listing).stream == stream => {
                    return Some(listing);
                }
                // The program can have closed the descriptor of another stream directly.
                old => {
                    if slot.compare_exchange(old, INCOMPLETE, AcqRel, Relaxed).is_ok() {
                        let listing = read_listing(stream);
                        slot.store(listing, Release);
                        return (!listing.is_null()).then_some(listing);
                    }
                }
            }
        }
    }
}

unsafe fn discard_listing(stream: *mut DIR) {
    // SAFETY: no other thread uses the stream, and the listing is from `malloc`.
    unsafe {
        let listing = find_slot(stream).map_or(null_mut(), |slot| slot.swap(null_mut(), AcqRel));
        if listing != INCOMPLETE && !listing.is_null() && (*listing).stream == stream {
            libc::free(listing.cast());
        }
    }
}

/// Returns the next entry, or the error number at the end.
unsafe fn take_entry(listing: *mut Listing) -> Result<*mut dirent64, c_int> {
    // SAFETY: each position below the end is that of an entry.
    unsafe {
        let get_entry = |position| listing.byte_add(position).cast::<dirent64>();
        let advance = |position| {
            (position < (*listing).end_position)
                .then(|| position + usize::from((*get_entry(position)).d_reclen))
        };
        (*listing)
            .position
            .fetch_update(Relaxed, Relaxed, advance)
            .map(get_entry)
            .map_err(|_| (*listing).error)
    }
}

unsafe fn read_entry(stream: *mut DIR, next: impl Fn(*mut DIR) -> *mut dirent64) -> *mut dirent64 {
    // SAFETY: the application passes an open stream.
    match unsafe { find_listing(stream).map(|listing| take_entry(listing)) } {
        None => next(stream),
        Some(Ok(entry)) => entry,
        Some(Err(0)) => null_mut(),
        Some(Err(error)) => {
            errno::set_errno(errno::Errno(error));
            null_mut()
        }
    }
}

type EntryResult = *mut *mut dirent64;

unsafe fn copy_entry(stream: *mut DIR, copy: *mut dirent64, result: EntryResult) -> Option<c_int> {
    // SAFETY: the application passes an open stream, and room for the longest name.
    unsafe {
        let entry = take_entry(find_listing(stream)?);
        *result = entry.map_or(null_mut(), |entry| {
            let name_bytes = libc::strlen((&raw const (*entry).d_name).cast()).min(255) + 1;
            copy.cast::<u8>()
                .copy_from_nonoverlapping(entry.cast(), offset_of!(dirent64, d_name) + name_bytes);
            copy
        });
        Some(entry.err().unwrap_or(0))
    }
}

interpose! {
    fn readdir(stream: *mut DIR) -> *mut dirent64 = |next| read_entry(stream, next);
    fn readdir64(stream: *mut DIR) -> *mut dirent64 = |next| read_entry(stream, next);

    fn readdir_r(stream: *mut DIR, copy: *mut dirent64, result: EntryResult) -> c_int
        = |next| copy_entry(stream, copy, result).unwrap_or_else(|| next(stream, copy, result));
    fn readdir64_r(stream: *mut DIR, copy: *mut dirent64, result: EntryResult) -> c_int
        = |next| copy_entry(stream, copy, result).unwrap_or_else(|| next(stream, copy, result));

    fn telldir(stream: *mut DIR) -> c_long = |next| match find_listing(stream) {
        Some(listing) => ((*listing).position.load(Relaxed) - size_of::<Listing>()) as c_long,
        None => {
            super::unsupported::record_obstacle("has called telldir for a descriptor above 65535");
            next(stream)
        }
    };

    // Programs use position 0 instead of `rewinddir`.
    fn seekdir(stream: *mut DIR, position: c_long) -> () = |next| match find_listing(stream) {
        Some(listing) if position > 0 => {
            (*listing).position.store(size_of::<Listing>() + position as usize, Relaxed);
        }
        _ => {
            discard_listing(stream);
            next(stream, position);
        }
    };

    fn rewinddir(stream: *mut DIR) -> () = |next| {
        discard_listing(stream);
        next(stream)
    };

    fn closedir(stream: *mut DIR) -> c_int = |next| {
        discard_listing(stream);
        next(stream)
    };
}
