//! Steers new mappings into the window.
//!
//! The kernel places a mapping in the highest gap that fits. While every gap above the window is
//! reserved, even the dynamic loader's mappings fall into it. The upper half must not allocate then.

use std::io::{self, Read};
use std::ops::Range;

use respare_image_abi::system_call::{check_result, invoke, map_unused_range};
use respare_image_abi::{PAGE_BYTES, WINDOW};

/// Leaves room for the mappings that the allocation of the buffers adds.
const EXTRA_CAPACITY: usize = 1 << 16;

pub(crate) struct GapReservation {
    ranges: Vec<Range<usize>>,
}

impl GapReservation {
    /// No other thread of the upper half may run.
    pub fn create() -> io::Result<Self> {
        let read_maps = |maps: &mut Vec<u8>| {
            maps.clear();
            std::fs::File::open("/proc/self/maps")?.read_to_end(maps)
        };
        let mut maps = Vec::new();
        read_maps(&mut maps)?;
        let line_count = maps.split(|&byte| byte == b'\n').count();
        let mut reservation = Self { ranges: Vec::with_capacity(2 * line_count) };
        maps.reserve(EXTRA_CAPACITY);
        read_maps(&mut maps)?;
        let mut gap_start = WINDOW.end;
        let lines = maps.split(|&byte| byte == b'\n');
        // The kernel leaves the addresses below the stack to its growth.
        for range in lines.take_while(|line| !line.ends_with(b"[stack]")).filter_map(parse_range) {
            if range.start > gap_start {
                map_unused_range(gap_start, range.start - gap_start, libc::PROT_NONE)?;
                reservation.ranges.push(gap_start..range.start);
            }
            gap_start = gap_start.max(range.end);
        }
        // Alignment can leave a gap above the highest mapping.
        loop {
            let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as usize;
            // SAFETY: the kernel chooses an unused page.
            let page = unsafe { invoke(libc::SYS_mmap, [0, PAGE_BYTES, 0, flags, usize::MAX]) };
            let page = check_result(page)?;
            match reservation.ranges.last_mut() {
                Some(last) if last.start == page + PAGE_BYTES && page >= WINDOW.end => {
                    last.start = page;
                }
                _ => reservation.ranges.push(page..page + PAGE_BYTES),
            }
            if WINDOW.contains(&page) {
                return Ok(reservation);
            } else if page < WINDOW.start {
                return Err(io::Error::other("the kernel places mappings from the bottom up"));
            }
        }
    }
}

fn parse_range(line: &[u8]) -> Option<Range<usize>> {
    let mut fields = line.split(|&byte| byte == b'-' || byte == b' ');
    let mut parse_next = || usize::from_str_radix(str::from_utf8(fields.next()?).ok()?, 16).ok();
    Some(parse_next()?..parse_next()?)
}

impl Drop for GapReservation {
    fn drop(&mut self) {
        for range in &self.ranges {
            // SAFETY: nothing refers to the reserved pages.
            unsafe { invoke(libc::SYS_munmap, [range.start, range.len()]) };
        }
    }
}
