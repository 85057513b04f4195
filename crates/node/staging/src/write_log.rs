//! Finds the blocks that a rank has changed, so that a seal need not read whole files.
//!
//! The preloaded library keeps a log in the rank's memory, one for each C library in the process. It
//! is trusted for an interval only if nothing else can have changed a file:
//!
//! | Way to change a file | How it is noticed |
//! |---|---|
//! | `write` and its variants, and C streams | Logged |
//! | Any other write call: direct, inside glibc, `aio_write`, `sendfile` | The kernel's `wchar` has grown by more than the logged bytes |
//! | `ftruncate`, `fallocate`, `splice`, cloning, a shared mapping, also through `syscall` | Logged up to the end of the file |
//! | A shared mapping that outlives a cut, or that a restore has made | Listed in `/proc/PID/maps` at the start of the interval |
//! | A child that inherits descriptors, `truncate` | Counted as unlogged |
//! | These calls in inline code | Trapped by the seccomp filter, and logged |
//! | A write by kernel AIO, a handle of libc, `RTLD_DEEPBIND` | The log is disabled for good |
//! | Another process, `O_TRUNC`, a rename | The agent serves the call |
//!
//! In the cases without logged blocks, the sealer compares the whole file. The agent only reads the
//! rank's memory, which a snapshot may be reading too.

mod cursor;

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytemuck::{Pod, Zeroable, bytes_of_mut, cast_slice_mut};
use respare_output_client::open_files::list_file_mappings;

pub use self::cursor::LogCursor;

/// These constants and both structs are those of `writes/log.rs` in the preloaded library.
const LOG_MAGIC: u64 = 0x676f_6c65_7469_7277;
const ENTRY_CAPACITY: u64 = 16384;
const OPEN_ENTRY_COUNT: u64 = 16;
/// The logs of exited processes are dropped when a client has this many.
const PRUNING_COUNT: usize = 64;
const MAX_ATTEMPT_COUNT: usize = 16;

#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: u64,
    byte_count: u64,
    active_count: u64,
    unlogged_count: u64,
    entry_count: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    inode: u64,
    first_block: u64,
    last_block: u64,
    write_count: u64,
}

/// Ranges of block indexes, by inode number.
pub type ChangedBlocks = HashMap<u64, Vec<Range<u64>>>;

/// The logs of a process at a time when none of its writes was in progress.
struct Reading {
    /// By address.
    headers: BTreeMap<u64, Header>,
    /// By the address of the log and the index of the entry.
    entries: BTreeMap<(u64, u64), Entry>,
    /// The bytes that the kernel has counted and the logs have not.
    unlogged_bytes: u64,
    /// The inode numbers of the files with a shared mapping.
    mapped_inodes: Vec<u64>,
}

#[derive(Default)]
pub struct WriteLogs {
    /// The process ids and addresses that the rank and its descendants have announced.
    locations: Vec<(u32, u64)>,
    previous: Option<Reading>,
}

fn read_header(memory: &File, address: u64) -> Option<Header> {
    let mut header = Header::default();
    memory.read_exact_at(bytes_of_mut(&mut header), address).ok()?;
    (header.magic == LOG_MAGIC).then_some(header)
}

fn read_entries(memory: &File, address: u64, indexes: Range<u64>) -> Option<Vec<Entry>> {
    let mut entries = vec![Entry::default(); (indexes.end - indexes.start) as usize];
    let start = indexes.start % ENTRY_CAPACITY;
    let first_length = entries.len().min((ENTRY_CAPACITY - start) as usize);
    let (first, wrapped) = entries.split_at_mut(first_length);
    for (part, index) in [(first, start), (wrapped, 0)] {
        let offset = size_of::<Header>() as u64 + index * size_of::<Entry>() as u64;
        memory.read_exact_at(cast_slice_mut(part), address + offset).ok()?;
    }
    Some(entries)
}

fn read_written_bytes(process_id: u32) -> Option<u64> {
    Some(procfs::process::Process::new(process_id as i32).ok()?.io().ok()?.wchar)
}

impl WriteLogs {
    pub fn add_location(&mut self, process_id: u32, address: u64) {
        if self.locations.len() >= PRUNING_COUNT {
            self.locations.retain(|(id, _)| fs::exists(format!("/proc/{id}")).unwrap_or(true));
        }
        // A member announces the log of a new lower half at every cut.
        if !self.locations.contains(&(process_id, address)) {
            self.locations.push((process_id, address));
        }
    }

    /// Starts a new interval. The rank must not have written a staged file in the one that it drops.
    pub fn start_interval(&mut self, process_id: u32) {
        self.previous = None;
        self.previous = self.read_logs(process_id);
    }

    /// Returns what the process has changed in the interval that this ends, if that is certain.
    pub fn take_changes(&mut self, process_id: u32) -> Option<ChangedBlocks> {
        let current = self.read_logs(process_id);
        let previous = std::mem::replace(&mut self.previous, current)?;
        let current = self.previous.as_ref()?;
        let is_complete = |(address, header): (&u64, &Header)| {
            previous.headers.get(address).is_some_and(|old| {
                let new_count = header.entry_count.wrapping_sub(old.entry_count);
                header.unlogged_count == old.unlogged_count
                    && new_count <= ENTRY_CAPACITY - OPEN_ENTRY_COUNT
            })
        };
        let unlogged_bytes = current.unlogged_bytes.wrapping_sub(previous.unlogged_bytes);
        let are_logs_complete = current.headers.len() == previous.headers.len()
            && current.headers.iter().all(is_complete);
        if unlogged_bytes != 0 || !are_logs_complete {
            tracing::debug!(process_id, unlogged_bytes, are_logs_complete, "comparing whole files");
            return None;
        }
        let mut changes = ChangedBlocks::new();
        for (key, entry) in &current.entries {
            let first_block = match previous.entries.get(key) {
                Some(old) if old == entry => continue,
                Some(old) => old.last_block,
                None => entry.first_block,
            };
            changes.entry(entry.inode).or_default().push(first_block..entry.last_block + 1);
        }
        for inode in previous.mapped_inodes {
            changes.entry(inode).or_default().push(0..u64::MAX);
        }
        Some(changes)
    }

    /// A rank that waits for the seal can still be sending MPI messages, so this tries repeatedly.
    fn read_logs(&self, process_id: u32) -> Option<Reading> {
        let reading = (0..MAX_ATTEMPT_COUNT).find_map(|_| self.read_logs_once(process_id));
        if reading.is_none() {
            tracing::debug!(process_id, "the write log is disabled, or a write is in progress");
        }
        let mappings = list_file_mappings(process_id).ok()?.into_iter();
        let mapped_inodes = mappings.filter_map(|file| file.is_shared.then_some(file.inode));
        let mapped_inodes = mapped_inodes.collect();
        Some(Reading { mapped_inodes, ..reading? })
    }

    /// Reads the entries that can have changed since the previous reading, or can still change.
    fn read_logs_once(&self, process_id: u32) -> Option<Reading> {
        let memory = File::open(format!("/proc/{process_id}/mem")).ok()?;
        // A location is stale if the process has run another program since.
        let read_headers = || -> BTreeMap<u64, Header> {
            let locations = self.locations.iter().filter(|(id, _)| *id == process_id);
            locations
                .filter_map(|&(_, address)| Some((address, read_header(&memory, address)?)))
                .collect()
        };
        let (headers, written_bytes) = (read_headers(), read_written_bytes(process_id)?);
        let mut entries = BTreeMap::new();
        for (&address, header) in &headers {
            let old = self.previous.as_ref().and_then(|previous| previous.headers.get(&address));
            let end = header.entry_count;
            let start = old.map_or(end, |old| old.entry_count).saturating_sub(OPEN_ENTRY_COUNT);
            let indexes = start.clamp(end.saturating_sub(ENTRY_CAPACITY), end)..end;
            let keys = indexes.clone().map(|index| (address, index));
            entries.extend(keys.zip(read_entries(&memory, address, indexes)?));
        }
        let is_stable =
            headers == read_headers() && headers.values().all(|header| header.active_count == 0);
        let logged_bytes: u64 = headers.values().map(|header| header.byte_count).sum();
        let unlogged_bytes = written_bytes.wrapping_sub(logged_bytes);
        (is_stable && !headers.is_empty()).then_some(Reading {
            headers,
            entries,
            unlogged_bytes,
            mapped_inodes: Vec::new(),
        })
    }
}
