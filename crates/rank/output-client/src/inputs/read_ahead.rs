//! Decides whether a buffer that respare cannot move lies between the program and a file.
//!
//! The program's own buffers are its state. Those of a language runtime or a library are found by
//! searching memory for an object that points at the destination of the last read.

use std::collections::HashMap;
use std::ffi::c_void;
use std::os::fd::RawFd;
use std::sync::OnceLock;
use std::{mem, ptr};

use super::monitor::LastRead;
use crate::fortran;
use crate::memory::{Memory, WORD_BYTES};
use crate::symbols::find_symbol;

/// Smaller reads of an unknown caller count as records.
const MIN_BUFFER_BYTES: usize = 512;
/// libc++ and libstdc++ reserve up to this much of their buffer for putting characters back.
const MAX_RESERVED_BYTES: usize = 8;
const MAX_MAPPING_BYTES: usize = 16 << 20;

/// The language of the API through which the program uses respare.
#[derive(Clone, Copy, PartialEq)]
pub enum Language {
    Rust,
    C,
    Gfortran,
    OtherFortran,
}

static LANGUAGE: OnceLock<Language> = OnceLock::new();

/// Records the program's language, which is Rust by default. The first call counts.
pub fn note_language(language: Language) {
    if *LANGUAGE.get_or_init(|| language) == Language::Gfortran {
        fortran::note_gfortran_program();
    }
}

fn get_language() -> Language {
    LANGUAGE.get().copied().unwrap_or(Language::Rust)
}

/// Returns whether the executable contains a Fortran runtime whose units are out of reach.
pub fn has_foreign_fortran_runtime() -> bool {
    get_language() == Language::OtherFortran || fortran::is_library_static()
}

/// Returns whether code in the executable that calls `read` is the program's own.
pub fn are_reads_unbuffered() -> bool {
    get_language() != Language::Rust && !has_foreign_fortran_runtime()
}

#[derive(Clone, Copy)]
pub struct ReadAhead {
    /// Completes "it is read through ...".
    pub description: &'static str,
    /// The bytes that were read from the file, but not yet by the program.
    pub unread_bytes: i64,
    /// Whether `unread_bytes` is exact rather than a lower bound.
    pub is_exact: bool,
    /// Whether `unread_bytes` comes from memory, where it changes without a system call.
    pub is_in_memory: bool,
}

pub const UNKNOWN_BUFFER: ReadAhead = ReadAhead {
    description: "a buffer that respare cannot move",
    unread_bytes: 0,
    is_exact: false,
    is_in_memory: false,
};

/// The layer that the last read went to.
#[derive(Clone, Copy)]
pub struct Layer {
    pub descriptor: RawFd,
    /// The address of the descriptor's C stream.
    pub stream: Option<usize>,
    /// Whether the read was an `fread`.
    pub is_stream_read: bool,
}

/// The result of the last search for each descriptor, with the size of the read that caused it.
#[derive(Default)]
pub struct ReadAheadIndex(HashMap<RawFd, (usize, Vec<usize>)>);

impl ReadAheadIndex {
    /// Returns `None` if the program has consumed all that `read` returned.
    pub fn find_read_ahead(&mut self, layer: Layer, read: LastRead) -> Option<ReadAhead> {
        let size = read.requested_bytes;
        let has_buffer_size =
            size >= MIN_BUFFER_BYTES && size.next_power_of_two() - size <= MAX_RESERVED_BYTES;
        let is_library_call = !is_in_executable(read.caller);
        let is_foreign_call = match layer.is_stream_read {
            true => is_library_call,
            false => is_library_call || !are_reads_unbuffered(),
        };
        // A static C++ or Rust library is called from the executable.
        let may_be_file_buffer = layer.is_stream_read && find_symbol(c"_ZNSt3__14coutE").is_some();
        if !is_foreign_call && !has_buffer_size && !may_be_file_buffer {
            return None;
        }
        let is_assumed = is_foreign_call && has_buffer_size
            || !layer.is_stream_read && has_foreign_fortran_runtime() && size >= MIN_BUFFER_BYTES;
        self.search_buffer(layer, read).or(is_assumed.then_some(UNKNOWN_BUFFER))
    }

    /// A moved object leaves copies behind, which have consumed less than the live one.
    fn search_buffer(&mut self, layer: Layer, read: LastRead) -> Option<ReadAhead> {
        let memory = Memory::open()?;
        let parse_object = |&address: &usize| {
            let parse_stream = |words: &_| parse_stream_buffer(words, read, layer.stream?);
            let parse_gfortran = |words: &_| parse_gfortran_buffer(words, read, layer.descriptor);
            (memory.parse_words(address, |words| parse_rust_buffer(words, read)))
                .or_else(|| memory.parse_words(address - 2 * WORD_BYTES, parse_stream))
                .or_else(|| memory.parse_words(address - 3 * WORD_BYTES, parse_gfortran))
        };
        let select_live = |addresses: &[usize]| {
            addresses
                .iter()
                .filter_map(parse_object)
                .min_by_key(|buffer| (!buffer.is_exact, buffer.unread_bytes))
        };
        if let Some((size, addresses)) = self.0.get(&layer.descriptor) {
            let buffer = select_live(addresses);
            if buffer.is_some() || (addresses.is_empty() && *size == read.requested_bytes) {
                return buffer;
            }
        }
        let pointers = [read.destination, read.destination + read.returned_bytes];
        let mappings = memory.list_mappings(MAX_MAPPING_BYTES).into_iter();
        let mut addresses: Vec<_> =
            mappings.flat_map(|mapping| memory.find_words(mapping, pointers)).collect();
        addresses.retain(|address| parse_object(address).is_some());
        let buffer = select_live(&addresses);
        self.0.insert(layer.descriptor, (read.requested_bytes, addresses));
        buffer
    }
}

/// Parses the fields `buf`, `pos` and `filled` of Rust's `BufReader`.
fn parse_rust_buffer(words: &[usize; 4], read: LastRead) -> Option<ReadAhead> {
    let &[start, capacity, position, filled] = words;
    let is_match = start == read.destination
        && capacity == read.requested_bytes
        && filled == read.returned_bytes
        && position <= filled;
    is_match.then(|| ReadAhead {
        description: "Rust's BufReader",
        unread_bytes: (filled - position) as i64,
        // The `BorrowedBuf` that a refill leaves on the stack looks like a drained buffer.
        is_exact: position < filled,
        is_in_memory: true,
    })
}

/// Parses the get area and the put area of a `std::filebuf` that reads `stream`.
fn parse_stream_buffer(words: &[usize; 16], read: LastRead, stream: usize) -> Option<ReadAhead> {
    let &[start, next, end, 0, 0, 0, ref members @ ..] = words else { return None };
    let is_match = end == read.destination + read.returned_bytes
        && read.destination.wrapping_sub(start) <= MAX_RESERVED_BYTES
        && (start..=end).contains(&next)
        && members.contains(&stream);
    is_match.then(|| ReadAhead {
        description: "a std::filebuf of libc++, of a static libstdc++ or of std::cin",
        unread_bytes: (end - next) as i64,
        is_exact: true,
        is_in_memory: true,
    })
}

/// Parses the `unix_stream` of libgfortran from its `physical_offset` on. A formatted unit has a
/// second, small buffer above it.
fn parse_gfortran_buffer(
    words: &[usize; 6],
    read: LastRead,
    descriptor: RawFd,
) -> Option<ReadAhead> {
    let &[physical_offset, logical_offset, length, start, capacity, descriptor_and_count] = words;
    let is_match = (fortran::is_library_static() || fortran::is_library_loaded())
        && [start, capacity] == [read.destination, read.requested_bytes]
        && capacity >= MIN_BUFFER_BYTES
        && descriptor_and_count as RawFd == descriptor
        && (read.returned_bytes..=length).contains(&physical_offset)
        && logical_offset <= length;
    is_match.then(|| ReadAhead {
        description: "a unit of a static libgfortran, or a second unit for one file",
        unread_bytes: physical_offset.wrapping_sub(logical_offset) as i64,
        is_exact: false,
        is_in_memory: true,
    })
}

pub fn is_in_executable(address: usize) -> bool {
    let get_module = |address: usize| {
        // SAFETY: all zeros is a valid `Dl_info`, and `dladdr` does not dereference the address.
        unsafe {
            let mut module: libc::Dl_info = mem::zeroed();
            libc::dladdr(ptr::without_provenance::<c_void>(address), &raw mut module);
            module.dli_fbase
        }
    };
    // SAFETY: the call has no preconditions.
    get_module(address) == get_module(unsafe { libc::getauxval(libc::AT_PHDR) } as usize)
}
