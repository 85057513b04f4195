//! Locks that store the kernel's id of their owner: recursive and error-checking mutexes, and
//! read-write locks that are held for writing. A restore gives them the owner's new id.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicI32, AtomicU32};

use libc::{CLOCK_MONOTONIC, ETIMEDOUT, clockid_t, timespec};
use respare_image_abi::PAGE_BYTES;
use respare_image_abi::system_call::{get_process_id, get_thread_id, invoke};

use super::deadlines::{wait_once, wait_until};
use super::{get_record, get_restore_count};
use crate::CriticalSection;

const MAX_HELD_COUNT: usize = 32;
/// The bits of `Mutex::kind` for the type, and for robustness and priority inheritance.
const TYPE_BITS: c_int = 3;
const KERNEL_OWNER_BITS: c_int = 16 | 32;

/// The start of `pthread_mutex_t` and `mtx_t`, which is part of glibc's ABI.
#[repr(C)]
struct Mutex {
    state: AtomicI32,
    count: AtomicU32,
    owner: AtomicI32,
    user_count: AtomicU32,
    kind: AtomicI32,
}

/// The start of `pthread_rwlock_t`.
#[repr(C)]
struct ReadWriteLock {
    futexes: [AtomicU32; 6],
    writer: AtomicI32,
}

/// The locks that threads hold or wait for, and that a restore cannot give a new owner.
static UNRESTORABLE_COUNT: AtomicI32 = AtomicI32::new(0);
/// The calls in progress that take one of libc's internal write locks.
static LOCALE_CALL_COUNT: AtomicI32 = AtomicI32::new(0);
/// The addresses of the dynamic loader's `_rtld_global`, which contains recursive mutexes.
static LOADER_STATE: OnceLock<Range<usize>> = OnceLock::new();

/// The owner fields of the locks that one thread holds.
pub struct HeldLocks {
    owners: [Cell<*const AtomicI32>; MAX_HELD_COUNT],
    count: Cell<usize>,
    /// How many more it holds.
    excess_count: Cell<usize>,
}

impl HeldLocks {
    fn find_index(&self, owner: &AtomicI32) -> Option<usize> {
        self.owners[..self.count.get()].iter().rposition(|other| other.get() == owner)
    }

    fn is_held(&self, owner: &AtomicI32) -> bool {
        self.find_index(owner).is_some()
            || self.excess_count.get() > 0 && owner.load(Relaxed) == get_thread_id()
    }

    fn add_lock(&self, owner: &AtomicI32) {
        if self.find_index(owner).is_some() {
            // The program has initialized a lock again that it held.
        } else if let Some(entry) = self.owners.get(self.count.get()) {
            entry.set(owner);
            self.count.set(self.count.get() + 1);
        } else {
            self.excess_count.set(self.excess_count.get() + 1);
            UNRESTORABLE_COUNT.fetch_add(1, Relaxed);
        }
    }

    fn remove_lock(&self, owner: &AtomicI32) {
        if let Some(index) = self.find_index(owner) {
            self.count.set(self.count.get() - 1);
            self.owners[index].set(self.owners[self.count.get()].get());
        } else if self.excess_count.get() > 0 {
            self.excess_count.set(self.excess_count.get() - 1);
            UNRESTORABLE_COUNT.fetch_sub(1, Relaxed);
        }
    }

    pub fn replace_owner(&self, old_id: i32, new_id: i32) {
        for owner in self.owners[..self.count.get()].iter().map(Cell::get) {
            let page = owner as usize / PAGE_BYTES * PAGE_BYTES;
            // SAFETY: a program can free a lock that it holds, so the call tests for the mapping.
            unsafe {
                if invoke(libc::SYS_msync, [page, PAGE_BYTES, libc::MS_ASYNC as usize]) == 0 {
                    let _ = (*owner).compare_exchange(old_id, new_id, Relaxed, Relaxed);
                }
            }
        }
    }
}

/// Calls `acquire`, which returns 0 when the thread has the lock with the field `owner`.
fn acquire_owned_lock(owner: &AtomicI32, acquire: impl FnOnce() -> c_int) -> c_int {
    let locks = &get_record().locks;
    let section = CriticalSection::enter();
    if owner.load(Relaxed) != 0 && locks.is_held(owner) {
        // The call does not block, and must compare two ids of the same generation.
        return acquire();
    }
    let restore_count = get_restore_count();
    drop(section);
    let result = acquire();
    if result == 0 {
        let _section = CriticalSection::enter();
        // glibc reads the thread's id before it waits.
        if get_restore_count() != restore_count {
            owner.store(get_thread_id(), Relaxed);
        }
        locks.add_lock(owner);
    }
    result
}

impl Mutex {
    #[inline(always)]
    fn has_owner(&self) -> bool {
        let kind = self.kind.load(Relaxed) & TYPE_BITS;
        kind == libc::PTHREAD_MUTEX_RECURSIVE || kind == libc::PTHREAD_MUTEX_ERRORCHECK
    }

    /// The kernel compares the state of such a mutex with the ids of threads.
    #[inline(always)]
    fn has_kernel_owner(&self) -> bool {
        let kind = self.kind.load(Relaxed);
        kind > 0 && kind & KERNEL_OWNER_BITS != 0
    }

    #[inline(always)]
    fn lock(&self, acquire: impl FnOnce() -> c_int) -> c_int {
        if self.has_kernel_owner() {
            UNRESTORABLE_COUNT.fetch_add(1, Relaxed);
            let result = acquire();
            if result != 0 && result != libc::EOWNERDEAD {
                UNRESTORABLE_COUNT.fetch_sub(1, Relaxed);
            }
            result
        } else if self.has_owner() {
            acquire_owned_lock(&self.owner, acquire)
        } else {
            acquire()
        }
    }

    /// Another thread can free the mutex as soon as `release` has run.
    #[inline(always)]
    fn unlock(&self, release: impl FnOnce() -> c_int) -> c_int {
        if self.has_kernel_owner() {
            let result = release();
            UNRESTORABLE_COUNT.fetch_sub((result == 0).into(), Relaxed);
            return result;
        } else if !self.has_owner() {
            return release();
        }
        let _section = CriticalSection::enter();
        if self.count.load(Relaxed) <= 1 {
            get_record().locks.remove_lock(&self.owner);
        }
        release()
    }

    /// Calls `wait`, which releases the mutex and acquires it again.
    #[inline(always)]
    fn wait(&self, wait: impl Fn() -> c_int) -> c_int {
        loop {
            let restore_count = get_restore_count();
            let result = wait();
            let _section = CriticalSection::enter();
            if get_restore_count() == restore_count || !self.has_owner() {
                return result;
            } else if result != libc::EPERM {
                self.owner.store(get_thread_id(), Relaxed);
                return result;
            }
        }
    }

    /// A wait that a restore has ended early becomes a spurious wakeup.
    unsafe fn wait_until(
        &self,
        deadline: *const timespec,
        wait: impl Fn(*const timespec) -> c_int,
    ) -> c_int {
        // SAFETY: the caller provides a valid deadline.
        self.wait(|| match unsafe { wait_once(CLOCK_MONOTONIC, deadline, &wait) } {
            (ETIMEDOUT, true) => 0,
            (result, _) => result,
        })
    }
}

pub fn find_loader_state() {
    const RTLD_DL_SYMENT: c_int = 1;
    // SAFETY: `dladdr1` stores the address of the symbol's entry if it succeeds.
    unsafe {
        let address = libc::dlsym(libc::RTLD_DEFAULT, c"_rtld_global".as_ptr());
        let (mut information, mut symbol) = (std::mem::zeroed(), std::ptr::null_mut());
        if libc::dladdr1(address, &mut information, &mut symbol, RTLD_DL_SYMENT) != 0
            && let Some(symbol) = symbol.cast::<libc::Elf64_Sym>().as_ref()
        {
            LOADER_STATE
                .get_or_init(|| address as usize..address as usize + symbol.st_size as usize);
        }
    }
}

/// The loader locks its mutexes through internal calls.
pub fn is_loader_locked() -> bool {
    let Some(state) = LOADER_STATE.get() else { return false };
    (state.start..state.end - size_of::<Mutex>()).step_by(8).any(|address| {
        // SAFETY: the bytes lie in `_rtld_global`, and signal 0 only tests for the thread.
        unsafe {
            let mutex = &*(address as *const Mutex);
            let (process, thread) = (get_process_id() as usize, mutex.owner.load(Relaxed) as usize);
            mutex.kind.load(Relaxed) == libc::PTHREAD_MUTEX_RECURSIVE
                && matches!(mutex.state.load(Relaxed), 1 | 2)
                && invoke(libc::SYS_tgkill, [process, thread, 0]) == 0
        }
    })
}

pub fn find_obstacle() -> Option<&'static str> {
    if UNRESTORABLE_COUNT.load(Relaxed) > 0 {
        Some("holds a robust or priority-inheriting mutex, or more than 32 locks in one thread")
    } else {
        is_loader_locked().then_some("has a thread inside the dynamic loader")
    }
}

pub fn is_in_locale_call() -> bool {
    LOCALE_CALL_COUNT.load(SeqCst) > 0
}

fn count_locale_call<R>(call: impl FnOnce() -> R) -> R {
    LOCALE_CALL_COUNT.fetch_add(1, SeqCst);
    let result = call();
    LOCALE_CALL_COUNT.fetch_sub(1, SeqCst);
    result
}

type Pointer = *mut c_void;

interpose! {
    fn setlocale(category: c_int, name: Pointer) -> Pointer
        = |next| count_locale_call(|| next(category, name));
    fn newlocale(mask: c_int, name: Pointer, base: Pointer) -> Pointer
        = |next| count_locale_call(|| next(mask, name, base));
    fn __newlocale(mask: c_int, name: Pointer, base: Pointer) -> Pointer
        = |next| count_locale_call(|| next(mask, name, base));
    fn duplocale(locale: Pointer) -> Pointer = |next| count_locale_call(|| next(locale));
    fn __duplocale(locale: Pointer) -> Pointer = |next| count_locale_call(|| next(locale));
    fn freelocale(locale: Pointer) -> () = |next| count_locale_call(|| next(locale));
    fn __freelocale(locale: Pointer) -> () = |next| count_locale_call(|| next(locale));
    fn textdomain(domain: Pointer) -> Pointer = |next| count_locale_call(|| next(domain));
    fn bindtextdomain(domain: Pointer, directory: Pointer) -> Pointer
        = |next| count_locale_call(|| next(domain, directory));
    fn bind_textdomain_codeset(domain: Pointer, codeset: Pointer) -> Pointer
        = |next| count_locale_call(|| next(domain, codeset));
}

type Condition = *mut c_void;
type Deadline = *const timespec;

interpose! {
    fn pthread_mutex_lock(mutex: &Mutex) -> c_int = |next| mutex.lock(|| next(mutex));
    fn pthread_mutex_trylock(mutex: &Mutex) -> c_int = |next| mutex.lock(|| next(mutex));
    fn pthread_mutex_timedlock(mutex: &Mutex, deadline: Deadline) -> c_int
        = |next| mutex.lock(|| next(mutex, deadline));
    fn pthread_mutex_clocklock(mutex: &Mutex, clock: clockid_t, deadline: Deadline) -> c_int = |next| {
        let wait = |deadline| next(mutex, clock, deadline);
        mutex.lock(|| wait_until(clock, deadline, wait, |error| error == ETIMEDOUT))
    };
    fn pthread_mutex_unlock(mutex: *const Mutex) -> c_int = |next| (*mutex).unlock(|| next(mutex));

    fn pthread_cond_wait(condition: Condition, mutex: &Mutex) -> c_int
        = |next| mutex.wait(|| next(condition, mutex));
    fn pthread_cond_timedwait(condition: Condition, mutex: &Mutex, deadline: Deadline) -> c_int
        = |next| mutex.wait_until(deadline, |deadline| next(condition, mutex, deadline));
    fn pthread_cond_clockwait(
        condition: Condition, mutex: &Mutex, clock: clockid_t, deadline: Deadline,
    ) -> c_int = |next| {
        let result = mutex.wait_until(deadline, |deadline| next(condition, mutex, clock, deadline));
        if clock == CLOCK_MONOTONIC {
            super::steady_clock::record_wait();
        }
        result
    };

    fn mtx_lock(mutex: &Mutex) -> c_int = |next| mutex.lock(|| next(mutex));
    fn mtx_trylock(mutex: &Mutex) -> c_int = |next| mutex.lock(|| next(mutex));
    fn mtx_timedlock(mutex: &Mutex, deadline: Deadline) -> c_int
        = |next| mutex.lock(|| next(mutex, deadline));
    fn mtx_unlock(mutex: *const Mutex) -> c_int = |next| (*mutex).unlock(|| next(mutex));
    fn cnd_wait(condition: Condition, mutex: &Mutex) -> c_int
        = |next| mutex.wait(|| next(condition, mutex));
    fn cnd_timedwait(condition: Condition, mutex: &Mutex, deadline: Deadline) -> c_int
        = |next| mutex.wait(|| next(condition, mutex, deadline));

    fn pthread_rwlock_wrlock(lock: &ReadWriteLock) -> c_int
        = |next| acquire_owned_lock(&lock.writer, || next(lock));
    fn pthread_rwlock_trywrlock(lock: &ReadWriteLock) -> c_int
        = |next| acquire_owned_lock(&lock.writer, || next(lock));
    fn pthread_rwlock_timedwrlock(lock: &ReadWriteLock, deadline: Deadline) -> c_int
        = |next| acquire_owned_lock(&lock.writer, || next(lock, deadline));
    fn pthread_rwlock_clockwrlock(lock: &ReadWriteLock, clock: clockid_t, deadline: Deadline) -> c_int
        = |next| {
        let wait = |deadline| next(lock, clock, deadline);
        acquire_owned_lock(&lock.writer, || wait_until(clock, deadline, wait, |error| error == ETIMEDOUT))
    };
    fn pthread_rwlock_unlock(lock: *const ReadWriteLock) -> c_int = |next| {
        let _section = CriticalSection::enter();
        if (*lock).writer.load(Relaxed) != 0 {
            get_record().locks.remove_lock(&(*lock).writer);
        }
        next(lock)
    };
}
