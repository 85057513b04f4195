//! Recognizes an input in a temporary directory by its content, since each host's copy has its own time.

use std::ffi::{CStr, OsStr};
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::{read_status, read_version};
use crate::function::call_lower_symbol;

const BLOCK_BYTES: usize = 4096;
/// Each rank reads this much of a file at most, at each `MPI_File_open`.
const MAX_WHOLE_BYTES: usize = 16 << 20;
/// What remains of the bytes that a rank hashes whole. A program can open its input again in each step.
static REMAINING_WHOLE_BYTES: AtomicUsize = AtomicUsize::new(4 * MAX_WHOLE_BYTES);
/// Any other file is sampled at this many evenly spaced offsets.
const BLOCK_COUNT: usize = 64;

pub struct Fingerprint {
    length: usize,
    is_whole: bool,
    hash: u64,
    /// The result of [`read_version`] for the file that has `hash`.
    version: Option<[i64; 3]>,
}

fn is_temporary(path: &CStr) -> bool {
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    let directories = ["/tmp", "/var/tmp", "/dev/shm"].map(PathBuf::from).into_iter();
    directories.chain([std::env::temp_dir()]).any(|directory| path.starts_with(directory))
}

/// Samples the first `length` bytes of `path`. Returns `None` if it has fewer.
fn compute_hash(path: &CStr, length: usize, is_whole: bool) -> Option<u64> {
    let flags = (libc::O_RDONLY | libc::O_CLOEXEC | libc::O_NONBLOCK) as usize;
    // SAFETY: `path` is a C string.
    let descriptor =
        unsafe { call_lower_symbol(c"open", [path.as_ptr() as usize, flags, 0, 0]) }? as i32;
    let descriptor = usize::try_from(descriptor).ok()?;
    // Blocks of this size leave no gap.
    let whole_bytes = if is_whole { length.div_ceil(BLOCK_COUNT) } else { 0 };
    let block_bytes = BLOCK_BYTES.max(whole_bytes).min(length);
    let (mut hasher, mut block) = (DefaultHasher::new(), vec![0_u8; block_bytes]);
    let last_offset = length - block.len();
    let is_complete = (0..BLOCK_COUNT).all(|index| {
        let offset = last_offset * index / (BLOCK_COUNT - 1);
        let arguments = [descriptor, block.as_mut_ptr() as usize, block.len(), offset];
        // SAFETY: `pread` writes at most `block.len()` bytes.
        let byte_count = unsafe { call_lower_symbol(c"pread", arguments) };
        hasher.write(&block);
        byte_count == Some(block.len())
    });
    // SAFETY: this function has opened the descriptor.
    unsafe { call_lower_symbol(c"close", [descriptor, 0, 0, 0]) };
    is_complete.then(|| hasher.finish())
}

impl Fingerprint {
    /// Returns `None` unless `path` is a regular file with content in a temporary directory. Call it only when
    /// MPI opens the file, since closing a descriptor releases the process's POSIX locks.
    pub fn read(path: &CStr) -> Option<Self> {
        let status = is_temporary(path).then(|| read_status(path)).flatten()?;
        let is_file = status.st_mode & libc::S_IFMT == libc::S_IFREG;
        let length = (is_file && status.st_size > 0).then_some(status.st_size as usize)?;
        let version = read_version(path);
        let is_whole = length <= MAX_WHOLE_BYTES
            && REMAINING_WHOLE_BYTES
                .fetch_update(Relaxed, Relaxed, |bytes| bytes.checked_sub(length))
                .is_ok();
        Some(Self { length, is_whole, hash: compute_hash(path, length, is_whole)?, version })
    }

    /// Returns whether no process has written the file at `path` since this fingerprint was read.
    pub fn is_current(&self, path: &CStr) -> bool {
        read_version(path) == self.version
    }

    /// Returns whether the file at `path` starts with the same content. It can be another host's copy.
    pub fn matches(&self, path: &CStr) -> bool {
        self.is_current(path) || compute_hash(path, self.length, self.is_whole) == Some(self.hash)
    }

    /// Call it once a restore has opened the matching file `path`.
    pub fn record_version(&mut self, path: &CStr) {
        self.version = read_version(path);
    }
}
