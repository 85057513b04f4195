//! Reads and searches this process's memory through `/proc/self/mem`, so that no address faults.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{hint, slice};

pub const WORD_BYTES: usize = size_of::<usize>();
const CHUNK_BYTES: usize = 64 << 10;

pub struct Memory(File);

impl Memory {
    pub fn open() -> Option<Self> {
        File::open("/proc/self/mem").ok().map(Self)
    }

    pub fn has_word(&self, address: usize, expected: usize) -> bool {
        self.parse_words(address, |[word]| Some(*word == expected)) == Some(true)
    }

    /// Passes the words at `address` to `parse`, and erases the copy, which a search would find.
    pub fn parse_words<const COUNT: usize, T>(
        &self,
        address: usize,
        parse: impl FnOnce(&[usize; COUNT]) -> Option<T>,
    ) -> Option<T> {
        let mut words = [0; COUNT];
        // SAFETY: the slice covers `words`, for which all bytes are valid.
        let bytes =
            unsafe { slice::from_raw_parts_mut(words.as_mut_ptr().cast(), COUNT * WORD_BYTES) };
        let result = self.0.read_exact_at(bytes, address as u64).ok().and_then(|()| parse(&words));
        words.fill(0);
        hint::black_box(&words);
        result
    }

    /// Lists the private writable mappings of at most `max_bytes`, smallest first. The main stack
    /// ends at the caller's frame: what lies beyond are dead frames and the search's own copies.
    #[inline(never)]
    pub fn list_mappings(&self, max_bytes: usize) -> Vec<Range<usize>> {
        let maps = fs::read("/proc/self/maps").unwrap_or_default();
        let frame = (&raw const maps).addr();
        let maps = String::from_utf8_lossy(&maps);
        let mappings = maps.lines().filter_map(|line| {
            let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
            let range =
                usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
            let is_current_stack = line.ends_with("[stack]") && range.contains(&frame);
            Some(if is_current_stack { frame..range.end } else { range })
        });
        let mut mappings: Vec<_> = mappings.filter(|range| range.len() <= max_bytes).collect();
        mappings.sort_by_key(ExactSizeIterator::len);
        mappings
    }

    /// Returns the addresses of the words in `mapping` that have one of `values`.
    pub fn find_words<const COUNT: usize>(
        &self,
        mapping: Range<usize>,
        values: [usize; COUNT],
    ) -> Vec<usize> {
        let (mut addresses, mut chunk) = (Vec::new(), vec![0; CHUNK_BYTES]);
        let chunk_range = chunk.as_ptr().addr()..chunk.as_ptr().addr() + CHUNK_BYTES;
        for start in mapping.clone().step_by(CHUNK_BYTES) {
            let bytes = &mut chunk[..CHUNK_BYTES.min(mapping.end - start)];
            if self.0.read_exact_at(bytes, start as u64).is_err() {
                continue;
            }
            let words = bytes.as_chunks().0.iter().zip((start..).step_by(WORD_BYTES));
            let matches = words.filter(|(word, _)| values.contains(&usize::from_ne_bytes(**word)));
            let matches = matches.map(|(_, address)| address);
            addresses.extend(matches.filter(|address| !chunk_range.contains(address)));
        }
        // A later search must not find a copy of an object in the freed chunk.
        chunk.fill(0);
        hint::black_box(&chunk);
        addresses
    }
}
