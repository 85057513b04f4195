//! Reads the text files and directories of `/proc`. It bypasses libc, and so staging.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use respare_image_abi::placeholders::RESERVED_NUMBERS;
use respare_image_abi::system_call::invoke;
use rustix::buffer::spare_capacity;
use rustix::fs::{OFlags, RawDir, SeekFrom};

use crate::ownership::open_directly;

const READ_BYTES: usize = 4096;

/// A file with lines of the form `key: value`.
pub struct ProcFile(String);

impl ProcFile {
    pub fn read(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = open_directly(path.as_ref(), OFlags::RDONLY)?;
        let mut bytes = Vec::with_capacity(READ_BYTES);
        while rustix::io::read(&file, spare_capacity(&mut bytes))? > 0 {
            bytes.reserve(READ_BYTES / 2);
        }
        Ok(Self(String::from_utf8_lossy(&bytes).into_owned()))
    }

    pub fn get_text(&self) -> &str {
        &self.0
    }

    pub fn list_values<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a str> {
        let values = self.0.lines().filter_map(move |line| line.strip_prefix(key));
        values.filter_map(|value| value.strip_prefix(':')).map(str::trim)
    }

    pub fn get_number(&self, key: &str, radix: u32) -> io::Result<u64> {
        parse_number(self.list_values(key).next(), radix)
    }
}

pub fn parse_number(text: Option<&str>, radix: u32) -> io::Result<u64> {
    let number = text.and_then(|text| u64::from_str_radix(text, radix).ok());
    number.ok_or_else(|| io::Error::other(format!("expected a number in /proc, found {text:?}")))
}

fn open_directory(path: &str) -> io::Result<OwnedFd> {
    open_directly(Path::new(path), OFlags::RDONLY | OFlags::DIRECTORY)
}

/// Reads the numeric entries of `directory` up to the first one that is not below `end`.
fn read_numbers(directory: &OwnedFd, end: i32) -> io::Result<Vec<i32>> {
    // The kernel looks up every entry that fits into the buffer.
    let mut buffer = [MaybeUninit::uninit(); 512];
    let mut entries = RawDir::new(directory, &mut buffer);
    let mut numbers = Vec::new();
    while let Some(entry) = entries.next() {
        match entry?.file_name().to_str().ok().and_then(|name| name.parse::<i32>().ok()) {
            Some(number) if number >= end => break,
            number => numbers.extend(number),
        }
    }
    Ok(numbers)
}

/// Lists the open descriptor numbers in ascending order. Of the reserved numbers it tests only
/// `reserved_candidates`, since placeholders would take most of the time.
pub fn list_descriptor_numbers(
    reserved_candidates: impl Iterator<Item = i32>,
) -> io::Result<Vec<i32>> {
    let directory = open_directory("/proc/self/fd")?;
    let mut numbers = read_numbers(&directory, RESERVED_NUMBERS.start)?;
    // SAFETY: the call accesses no memory.
    let is_open =
        |&number: &i32| unsafe { invoke(libc::SYS_fcntl, [number as _, libc::F_GETFD as _]) >= 0 };
    numbers.extend(reserved_candidates.filter(is_open));
    // The offset of an entry is its number, after "." and "..".
    rustix::fs::seek(&directory, SeekFrom::Start(RESERVED_NUMBERS.end as u64 + 2))?;
    numbers.extend(read_numbers(&directory, i32::MAX)?);
    numbers.retain(|&number| number != directory.as_raw_fd());
    Ok(numbers)
}

/// Lists the numeric entries of the directory at `path`.
pub fn list_numbers(path: &str) -> io::Result<Vec<i32>> {
    read_numbers(&open_directory(path)?, i32::MAX)
}

pub fn list_thread_ids() -> io::Result<Vec<i32>> {
    list_numbers("/proc/self/task")
}

pub fn list_process_ids() -> io::Result<Vec<i32>> {
    list_numbers("/proc")
}
