//! Reads the text files and directories of `/proc`. It bypasses libc, and so staging.

use std::io;
use std::mem::MaybeUninit;
use std::path::Path;

use rustix::buffer::spare_capacity;
use rustix::fs::{OFlags, RawDir};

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

/// Lists the numeric entries of `path`, and returns the descriptor number that the listing used.
fn list_numbers(path: &str) -> io::Result<(Vec<i32>, i32)> {
    let directory = open_directly(Path::new(path), OFlags::RDONLY | OFlags::DIRECTORY)?;
    let mut buffer = [MaybeUninit::uninit(); 2 * READ_BYTES];
    let mut entries = RawDir::new(&directory, &mut buffer);
    let mut numbers = Vec::new();
    while let Some(entry) = entries.next() {
        numbers.extend(entry?.file_name().to_str().ok().and_then(|name| name.parse::<i32>().ok()));
    }
    Ok((numbers, std::os::fd::AsRawFd::as_raw_fd(&directory)))
}

/// Lists the open descriptor numbers in ascending order.
pub fn list_descriptor_numbers() -> io::Result<Vec<i32>> {
    let (mut numbers, own_number) = list_numbers("/proc/self/fd")?;
    numbers.retain(|&number| number != own_number);
    Ok(numbers)
}

pub fn list_thread_ids() -> io::Result<Vec<i32>> {
    Ok(list_numbers("/proc/self/task")?.0)
}

pub fn list_process_ids() -> io::Result<Vec<i32>> {
    Ok(list_numbers("/proc")?.0)
}
