//! Memory for paths and messages, which would overflow a stack of `PTHREAD_STACK_MIN` or `SIGSTKSZ` bytes.
//!
//! A buffer must not exist at an `exec`: after `vfork`, the parent would never get it back.

use core::cell::UnsafeCell;
use core::mem::MaybeUninit;
use core::ops::{Deref, DerefMut};
use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use respare_interpose::{PATH_MAX, PathBuffer, SavedErrno, TextBuffer};

const SLOT_SIZE: usize = 2 * PATH_MAX + 256;
const SLOT_COUNT: usize = u64::BITS as usize;

#[repr(align(64))]
struct Slot(UnsafeCell<MaybeUninit<[u8; SLOT_SIZE]>>);

// SAFETY: only the thread that has set a slot's bit in `USED_SLOTS` accesses it.
unsafe impl Sync for Slot {}

static SLOTS: [Slot; SLOT_COUNT] = [const { Slot(UnsafeCell::new(MaybeUninit::uninit())) }; _];
static USED_SLOTS: AtomicU64 = AtomicU64::new(0);

/// Returns the first free slot, or else a new mapping.
#[inline(never)]
fn acquire_memory() -> *mut u8 {
    let set_first_free_bit = |bits: u64| Some(bits | bits.checked_add(1)?);
    if let Ok(bits) = USED_SLOTS.fetch_update(Acquire, Relaxed, set_first_free_bit) {
        return SLOTS[bits.trailing_ones() as usize].0.get().cast();
    }
    let _errno = SavedErrno::save();
    let (protection, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the call creates a new mapping.
    let address = unsafe { call_unstaged!(libc::SYS_mmap, 0, SLOT_SIZE, protection, flags, -1) };
    assert!(address != -1, "cannot map a buffer for a path");
    address as *mut u8
}

/// # Safety
/// `memory` must be a result of [`acquire_memory`] that is no longer used.
#[inline(never)]
unsafe fn release_memory(memory: *mut u8) {
    let index = memory.addr().wrapping_sub(SLOTS.as_ptr().addr()) / size_of::<Slot>();
    if index < SLOT_COUNT {
        USED_SLOTS.fetch_and(!(1 << index), Release);
    } else {
        let _errno = SavedErrno::save();
        // SAFETY: the caller gives up the mapping.
        unsafe { call_unstaged!(libc::SYS_munmap, memory, SLOT_SIZE) };
    }
}

/// Owns a `T` outside the stack.
pub(crate) struct Buffer<T>(*mut T);

impl<T> Buffer<T> {
    /// # Safety
    /// `initialize` must write a valid value to its argument.
    #[inline(always)]
    pub(crate) unsafe fn allocate(initialize: impl FnOnce(*mut T)) -> Self {
        const {
            assert!(size_of::<T>() <= SLOT_SIZE && align_of::<T>() <= align_of::<Slot>());
            assert!(!core::mem::needs_drop::<T>());
        }
        let pointer = acquire_memory().cast();
        initialize(pointer);
        Self(pointer)
    }
}

impl<T> Deref for Buffer<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: this value owns the initialized memory.
        unsafe { &*self.0 }
    }
}

impl<T> DerefMut for Buffer<T> {
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: this value owns the initialized memory.
        unsafe { &mut *self.0 }
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        // SAFETY: this value owns the memory.
        unsafe { release_memory(self.0.cast()) };
    }
}

/// Returns an empty string.
#[inline(always)]
pub(crate) fn allocate_text<const CAPACITY: usize>() -> Buffer<TextBuffer<CAPACITY>> {
    // SAFETY: the closure writes a value.
    unsafe { Buffer::allocate(|text: *mut TextBuffer<CAPACITY>| text.write(TextBuffer::new())) }
}

#[inline(always)]
pub(crate) fn allocate_path() -> Buffer<PathBuffer> {
    allocate_text()
}
