//! What the program has told the kernel about its memory, where that affects more than speed.

use std::ffi::{CStr, c_int, c_long};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32};
use std::sync::{Mutex, PoisonError};

use respare_image_abi::WINDOW;
use respare_image_abi::system_call::{check_result, invoke};
use respare_output_client::maps::MapsEntry;
use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, OFlags};

/// The flags in `smaps` that change what a child of `fork` gets, or keep a sparse mapping small, with their advice.
const SAVED_ADVICE: [(&[u8], c_int); 3] =
    [(b"dc", libc::MADV_DONTFORK), (b"wf", libc::MADV_WIPEONFORK), (b"nh", libc::MADV_NOHUGEPAGE)];
/// Each command of `membarrier` is one bit.
const BARRIER_REGISTRATIONS: c_int = libc::MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED
    | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED
    | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE
    | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ;
const READ_BYTES: usize = 64 << 10;

/// A range of addresses, and the number and third argument of the system call to repeat for it.
type RangeCall = (Range<usize>, c_long, c_int);

/// Reading `smaps` walks all page tables, so cuts do it only once the program has given such advice or
/// has locked memory.
static NEEDS_SMAPS: AtomicBool = AtomicBool::new(false);
/// Those of the latest cut. Only the thread that holds the suspension locks it.
static ADVISED_RANGES: Mutex<Vec<RangeCall>> = Mutex::new(Vec::new());
static REGISTERED_BARRIERS: AtomicU32 = AtomicU32::new(0);
/// The flags of `mlockall` that apply to future mappings, or 0.
static FUTURE_LOCK_FLAGS: AtomicI32 = AtomicI32::new(0);

/// `call` is `mlockall` with `flags`, or `munlockall` with 0.
pub fn change_all_locks<R: Copy + Into<c_long>>(flags: c_int, call: impl FnOnce() -> R) -> R {
    let _section = crate::CriticalSection::enter();
    let result = call();
    if result.into() == 0 {
        NEEDS_SMAPS.fetch_or(flags != 0, Relaxed);
        let is_future = flags & libc::MCL_FUTURE != 0;
        FUTURE_LOCK_FLAGS.store(if is_future { flags & !libc::MCL_CURRENT } else { 0 }, Relaxed);
    }
    result
}

fn record_advice(advice: c_int) {
    if SAVED_ADVICE.iter().any(|&(_, saved_advice)| advice == saved_advice) {
        NEEDS_SMAPS.store(true, Relaxed);
    }
}

/// It precedes the call, so that no cut falls between the two.
pub fn record_system_call(number: c_long, [first, _, third, ..]: [usize; 6]) {
    match number {
        libc::SYS_madvise => record_advice(third as c_int),
        libc::SYS_mlock | libc::SYS_mlock2 => NEEDS_SMAPS.store(true, Relaxed),
        libc::SYS_membarrier => {
            REGISTERED_BARRIERS.fetch_or((first as c_int & BARRIER_REGISTRATIONS) as u32, Relaxed);
        }
        _ => {}
    }
}

fn list_advised_ranges() -> io::Result<Vec<RangeCall>> {
    let file = rustix::fs::open(c"/proc/self/smaps", OFlags::CLOEXEC, Mode::empty())?;
    let mut text = Vec::with_capacity(READ_BYTES);
    while rustix::io::read(&file, spare_capacity(&mut text))? > 0 {
        text.reserve(READ_BYTES);
    }
    let (mut ranges, mut entry) = (Vec::new(), None);
    for line in text.split(|&byte| byte == b'\n') {
        let Some(flags) = line.strip_prefix(b"VmFlags:") else {
            entry = MapsEntry::parse(line).or(entry);
            continue;
        };
        // A mapping of a device is MPI's, since any other refuses the cut.
        let has_flag = |name: &[u8]| flags.split(|&byte| byte == b' ').any(|flag| flag == name);
        let is_saved = |entry: &MapsEntry<'_>| {
            !WINDOW.contains(&entry.range.start) && !entry.is_kernel_mapping() && !has_flag(b"io")
        };
        let Some(entry) = entry.take().filter(is_saved) else { continue };
        let advice = SAVED_ADVICE.iter().filter(|(name, _)| has_flag(name));
        ranges.extend(advice.map(|&(_, advice)| (entry.range.clone(), libc::SYS_madvise, advice)));
        if has_flag(b"lo") {
            let flags = if has_flag(b"lf") { libc::MLOCK_ONFAULT } else { 0 };
            ranges.push((entry.range, libc::SYS_mlock2, flags as c_int));
        }
    }
    Ok(ranges)
}

/// Since 2.41, glibc keeps the state of `getrandom` in a mapping that `fork` wipes. No replaced function
/// sees its creation.
fn has_random_state_mapping() -> bool {
    // SAFETY: the call returns a constant string.
    let version = unsafe { CStr::from_ptr(libc::gnu_get_libc_version()) }.to_string_lossy();
    version.split('.').map_while(|number| number.parse::<u32>().ok()).ge([2, 41])
}

/// The other threads must be suspended.
pub fn save_advice() -> io::Result<()> {
    if NEEDS_SMAPS.load(Relaxed) || has_random_state_mapping() {
        *ADVISED_RANGES.lock().unwrap_or_else(PoisonError::into_inner) = list_advised_ranges()?;
    }
    Ok(())
}

/// The other threads must be suspended.
pub fn restore_advice() -> io::Result<()> {
    let commands = (0..u32::BITS).map(|index| REGISTERED_BARRIERS.load(Relaxed) & 1 << index);
    for command in commands.filter(|&command| command != 0) {
        // SAFETY: the call accesses no memory. If it fails, so has the program's on the same kernel.
        unsafe { invoke(libc::SYS_membarrier, [command as usize, 0, 0]) };
    }
    for (range, number, argument) in
        ADVISED_RANGES.lock().unwrap_or_else(PoisonError::into_inner).iter()
    {
        let arguments = [range.start, range.len(), *argument as usize];
        // SAFETY: the call changes no memory of this process.
        match check_result(unsafe { invoke(*number, arguments) }) {
            // The image has omitted a mapping of MPI.
            Err(error) if error.raw_os_error() == Some(libc::ENOMEM) => {}
            // `RLIMIT_MEMLOCK` of this node bounds the locks, as it would in a new job.
            Err(_) if *number == libc::SYS_mlock2 => {}
            // This kernel has no huge pages.
            Err(_) if *argument == libc::MADV_NOHUGEPAGE => {}
            result => drop(result?),
        }
    }
    if let flags @ 1.. = FUTURE_LOCK_FLAGS.load(Relaxed) {
        // SAFETY: the call accesses no memory.
        unsafe { invoke(libc::SYS_mlockall, [flags as usize]) };
    }
    Ok(())
}

interpose! {
    fn mlock(address: usize, length: usize) -> c_int = |next| {
        NEEDS_SMAPS.store(true, Relaxed);
        next(address, length)
    };
    fn mlock2(address: usize, length: usize, flags: c_int) -> c_int = |next| {
        NEEDS_SMAPS.store(true, Relaxed);
        next(address, length, flags)
    };
    fn mlockall(flags: c_int) -> c_int = |next| change_all_locks(flags, || next(flags));
    fn munlockall() -> c_int = |next| change_all_locks(0, || next());

    fn madvise(address: usize, length: usize, advice: c_int) -> c_int = |next| {
        record_advice(advice);
        next(address, length, advice)
    };
}
