//! The rank library's view of the preloaded input monitor. The structures mirror
//! `monitor/monitor.h`.

use std::ffi::{OsString, c_int, c_void};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicPtr, AtomicU8, AtomicU32, AtomicU64};

use crate::symbols::find_symbol;

/// The shared object that the agent preloads.
pub const MONITOR_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/monitor.so"));

const LIBRARY_ZLIB: u8 = 1;
const LIBRARY_MPI: u8 = 2;
const LOG_HEADER_WORD_COUNT: usize = 4;

/// What the program has done with a file since the last observation.
#[derive(Clone, Copy, Default)]
pub struct Events(u8);

impl Events {
    /// An absolute seek.
    pub fn has_seek(self) -> bool {
        self.0 & 1 != 0
    }

    /// C's formatted reads are not seen.
    pub fn has_read(self) -> bool {
        self.0 & 2 != 0
    }

    pub fn has_read_before_seek(self) -> bool {
        self.0 & 4 != 0
    }

    pub fn remove_seek(self) -> Self {
        Self(if self.has_read() { 2 | 4 } else { 0 })
    }

    pub fn merge(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// The last `read` or `fread` since the last absolute seek, which returned data.
#[derive(Clone, Copy)]
pub struct LastRead {
    pub destination: usize,
    pub caller: usize,
    pub requested_bytes: usize,
    pub returned_bytes: usize,
}

#[repr(C)]
pub struct Descriptor {
    serial: AtomicU32,
    events: AtomicU8,
    closed_events: AtomicU8,
    is_guarded: AtomicBool,
    is_new: AtomicBool,
    library: AtomicU8,
    last_read: [AtomicI64; 4],
    opener: AtomicPtr<c_void>,
    first_seek_offset: AtomicI64,
    handle: AtomicPtr<c_void>,
    tell: AtomicPtr<c_void>,
    observed_position: AtomicI64,
    /// The individual pointer, the shared pointer and the displacement of the view.
    mpi_offsets: [AtomicI64; 3],
    _element_bytes: AtomicI64,
}

impl Descriptor {
    /// Returns a number that changes when the descriptor is opened or closed.
    pub fn get_serial(&self) -> u32 {
        self.serial.load(Relaxed)
    }

    pub fn get_events(&self) -> Events {
        Events(self.events.load(Relaxed))
    }

    pub fn take_events(&self) -> Events {
        self.is_new.store(false, Relaxed);
        Events(self.events.swap(0, Relaxed))
    }

    /// Makes the monitor keep the events that the file has when it is closed.
    pub fn set_guarded(&self) {
        self.closed_events.store(0, Relaxed);
        self.is_guarded.store(true, Relaxed);
    }

    pub fn get_closed_events(&self) -> Events {
        Events(self.closed_events.load(Relaxed))
    }

    /// Returns the argument of the first seek among the last events.
    pub fn get_first_seek_offset(&self) -> u64 {
        self.first_seek_offset.load(Relaxed) as u64
    }

    /// Returns the return address of the `fopen` call, or 0.
    pub fn get_opener(&self) -> usize {
        self.opener.load(Relaxed).addr()
    }

    pub fn get_last_read(&self) -> Option<LastRead> {
        let fields = self.last_read.each_ref().map(|field| field.load(Relaxed));
        let [destination, caller, requested_bytes, returned_bytes] =
            fields.map(|field| field as usize);
        (fields[3] > 0).then_some(LastRead { destination, caller, requested_bytes, returned_bytes })
    }

    pub fn is_mpi_file(&self) -> bool {
        self.library.load(Relaxed) == LIBRARY_MPI
    }

    /// Returns the name of the library that reads the file, and the position in that library.
    pub fn get_library_position(&self) -> Option<(&'static str, u64)> {
        match self.library.load(Relaxed) {
            LIBRARY_ZLIB => {
                // SAFETY: the monitor stored `gztell64` and the open `gzFile` of this descriptor.
                let position = unsafe {
                    let tell: extern "C" fn(*mut c_void) -> i64 =
                        std::mem::transmute(self.tell.load(Relaxed));
                    tell(self.handle.load(Relaxed))
                };
                self.observed_position.store(position, Relaxed);
                Some(("zlib", position as u64))
            }
            LIBRARY_MPI => {
                let offsets = self.mpi_offsets.iter().map(|offset| offset.load(Relaxed));
                Some(("an MPI-IO file pointer", offsets.fold(0, i64::wrapping_add) as u64))
            }
            _ => None,
        }
    }
}

#[repr(C)]
pub struct FortranUnit {
    events: AtomicU8,
    is_after_end: AtomicBool,
}

impl FortranUnit {
    pub fn get_events(&self) -> Events {
        Events(self.events.load(Relaxed))
    }

    pub fn take_events(&self) -> Events {
        Events(self.events.swap(0, Relaxed))
    }

    pub fn is_after_end(&self) -> bool {
        self.is_after_end.load(Relaxed)
    }
}

/// A regular file as it was when the program opened it for reading.
pub struct LoggedOpen {
    pub target: PathBuf,
    pub length: u64,
    pub modified_at: (i64, i64),
}

#[repr(C)]
pub struct Monitor {
    has_opened: AtomicBool,
    is_log_disabled: AtomicBool,
    descriptor_count: AtomicU32,
    log_bytes: AtomicU64,
    descriptors: [Descriptor; 1 << 16],
    units: [FortranUnit; 1 << 16],
    log: [AtomicU64; 1 << 17],
}

impl Monitor {
    /// Returns `None` in a program on which `LD_PRELOAD` has no effect.
    pub fn find() -> Option<&'static Self> {
        // SAFETY: the symbol has this layout, and a preloaded library is never unloaded.
        find_symbol(c"respare_input_monitor").map(|address| unsafe { address.cast().as_ref() })
    }

    pub fn get_descriptor(&self, number: RawFd) -> Option<&Descriptor> {
        self.descriptors.get(number as usize)
    }

    pub fn get_unit(&self, number: c_int) -> &FortranUnit {
        &self.units[usize::from(number as u16)]
    }

    /// Returns whether a file was opened for reading since [`Self::take_new_descriptors`].
    #[inline]
    pub fn has_opened(&self) -> bool {
        self.has_opened.load(Relaxed)
    }

    /// Returns the descriptors that were opened for reading since the last call, and are still open.
    pub fn take_new_descriptors(&self) -> Vec<RawFd> {
        self.has_opened.swap(false, Acquire);
        let descriptors = &self.descriptors[..self.descriptor_count.load(Relaxed) as usize];
        let numbered = (0..).zip(descriptors);
        let new = numbered.filter(|(_, entry)| entry.is_new.load(Relaxed));
        new.inspect(|(_, entry)| entry.is_new.store(false, Relaxed)).map(|new| new.0).collect()
    }

    /// Empties the log of opened files and returns its entries.
    pub fn take_log(&self) -> Vec<LoggedOpen> {
        let word_count = self.log.len().min(self.log_bytes.load(Acquire) as usize / 8);
        let words: Vec<_> =
            self.log[..word_count].iter().map(|word| word.swap(0, Acquire)).collect();
        self.log_bytes.store(0, Relaxed);
        let (mut opens, mut rest) = (Vec::new(), &words[..]);
        while let Some((&[length, seconds, nanoseconds, path_bytes], tail)) =
            rest.split_first_chunk::<LOG_HEADER_WORD_COUNT>()
            && path_bytes > 0
            && let Some((path, tail)) = tail.split_at_checked(path_bytes.div_ceil(8) as usize)
        {
            let path = path.iter().flat_map(|word| word.to_ne_bytes()).take(path_bytes as usize);
            let target = OsString::from_vec(path.collect()).into();
            let modified_at = (seconds as i64, nanoseconds as i64);
            opens.push(LoggedOpen { target, length, modified_at });
            rest = tail;
        }
        opens
    }

    pub fn set_logging(&self, is_enabled: bool) {
        self.is_log_disabled.store(!is_enabled, Relaxed);
    }
}
