//! What the program has told the kernel about its memory, where that affects more than speed.

use std::ffi::{c_int, c_long};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Mutex, PoisonError};

use respare_image_abi::WINDOW;
use respare_image_abi::system_call::{check_result, invoke};
use respare_output_client::maps::MapsEntry;
use rustix::buffer::spare_capacity;
use rustix::fs::{Mode, OFlags};

/// The flags in `smaps` that change what a child of `fork` gets, with their advice.
const FORK_ADVICE: [(&[u8], c_int); 2] =
    [(b"dc", libc::MADV_DONTFORK), (b"wf", libc::MADV_WIPEONFORK)];
/// Each command of `membarrier` is one bit.
const BARRIER_REGISTRATIONS: c_int = libc::MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED
    | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED
    | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE
    | libc::MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ;
const READ_BYTES: usize = 64 << 10;

/// Reading `smaps` walks all page tables, so cuts do it only once the program has given such advice.
static HAS_FORK_ADVICE: AtomicBool = AtomicBool::new(false);
/// Those of the latest cut. Only the thread that holds the suspension locks it.
static ADVISED_RANGES: Mutex<Vec<(Range<usize>, c_int)>> = Mutex::new(Vec::new());
static REGISTERED_BARRIERS: AtomicU32 = AtomicU32::new(0);

fn record_advice(advice: c_int) {
    if FORK_ADVICE.iter().any(|&(_, fork_advice)| advice == fork_advice) {
        HAS_FORK_ADVICE.store(true, Relaxed);
    }
}

/// It precedes the call, so that no cut falls between the two.
pub fn record_system_call(number: c_long, [first, _, third, ..]: [usize; 6]) {
    match number {
        libc::SYS_madvise => record_advice(third as c_int),
        libc::SYS_membarrier => {
            REGISTERED_BARRIERS.fetch_or((first as c_int & BARRIER_REGISTRATIONS) as u32, Relaxed);
        }
        _ => {}
    }
}

fn list_advised_ranges() -> io::Result<Vec<(Range<usize>, c_int)>> {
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
        let advice = FORK_ADVICE.iter().filter(|(name, _)| has_flag(name));
        ranges.extend(advice.map(|&(_, advice)| (entry.range.clone(), advice)));
    }
    Ok(ranges)
}

/// The other threads must be suspended.
pub fn save_advice() -> io::Result<()> {
    if HAS_FORK_ADVICE.load(Relaxed) {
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
    for (range, advice) in ADVISED_RANGES.lock().unwrap_or_else(PoisonError::into_inner).iter() {
        let arguments = [range.start, range.len(), *advice as usize];
        // SAFETY: the advice changes no memory of this process.
        match check_result(unsafe { invoke(libc::SYS_madvise, arguments) }) {
            // The image has omitted a mapping of MPI.
            Err(error) if error.raw_os_error() == Some(libc::ENOMEM) => {}
            result => drop(result?),
        }
    }
    Ok(())
}

interpose! {
    fn madvise(address: usize, length: usize, advice: c_int) -> c_int = |next| {
        record_advice(advice);
        next(address, length, advice)
    };
}
