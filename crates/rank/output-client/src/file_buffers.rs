//! Finds the `std::filebuf` of libstdc++ that owns a C stream.
//!
//! It reads the stream's descriptor into its own buffer, and no list of these objects exists. So
//! memory is searched for an object with the class's virtual table and the stream's address.

use std::collections::HashMap;
use std::ffi::{CStr, c_int};
use std::{io, ptr};

use crate::memory::{Memory, WORD_BYTES};
use crate::symbols::{find_function, find_symbol};

const VIRTUAL_TABLE: &CStr = c"_ZTVSt13basic_filebufIcSt11char_traitsIcEE";
const SEEK_FUNCTION: &CStr =
    c"_ZNSt13basic_filebufIcSt11char_traitsIcEE7seekoffElSt12_Ios_SeekdirSt13_Ios_Openmode";
/// `_M_file` follows the 8 words of `std::streambuf` and `_M_lock`.
const STREAM_OFFSET: usize = 8 * WORD_BYTES + size_of::<libc::pthread_mutex_t>();
const INPUT_MODE: c_int = 8;
/// In `std::ifstream` and `std::fstream`, the virtual base `std::ios` follows the `std::filebuf`.
const FILE_BUFFER_BYTES: usize = STREAM_OFFSET + 17 * WORD_BYTES;
/// `_M_streambuf_state` and `_M_streambuf` in `std::ios`.
const IOS_STATE_OFFSET: usize = 4 * WORD_BYTES;
const IOS_BUFFER_OFFSET: usize = 29 * WORD_BYTES;
const MAX_MAPPING_BYTES: usize = 1 << 30;

/// `std::streampos`.
#[repr(C)]
struct StreamPosition {
    offset: i64,
    _conversion_state: u64,
}

type Seek = extern "C" fn(usize, i64, c_int, c_int) -> StreamPosition;

pub struct FileBuffer {
    address: usize,
    seek: Seek,
    /// The `rdstate` of the file stream that contains the object, if one does.
    state_address: Option<usize>,
}

impl FileBuffer {
    /// Returns `eofbit`, `failbit` and `badbit` of the file stream.
    pub fn get_state(&self) -> u32 {
        // SAFETY: `find_owner` has verified that the address is that of a `std::ios`'s state.
        self.state_address.map_or(0, |address| unsafe { *ptr::with_exposed_provenance(address) })
    }

    /// Returns whether the put area holds bytes that are not in the file yet.
    pub fn has_pending_write(&self) -> bool {
        // SAFETY: these are `_M_out_beg` and `_M_out_cur` of the verified object.
        let [start, next]: [usize; 2] =
            unsafe { *ptr::with_exposed_provenance(self.address + 4 * WORD_BYTES) };
        start != next
    }

    pub fn set_state(&self, state: u32) {
        if let Some(address) = self.state_address {
            // SAFETY: as in `get_state`; the program does not use the stream during this call.
            unsafe { *ptr::with_exposed_provenance_mut(address) = state };
        }
    }

    pub fn get_position(&self) -> io::Result<u64> {
        self.seek_offset(0, libc::SEEK_CUR)
    }

    pub fn set_position(&self, offset: u64) -> io::Result<()> {
        self.seek_offset(offset as i64, libc::SEEK_SET).map(drop)
    }

    fn seek_offset(&self, offset: i64, origin: c_int) -> io::Result<u64> {
        let position = (self.seek)(self.address, offset, origin, INPUT_MODE);
        position.offset.try_into().map_err(|_| io::Error::other("std::filebuf::seekoff failed"))
    }
}

/// The result of the last search for each stream address.
#[derive(Default)]
pub struct FileBufferIndex(HashMap<usize, Option<usize>>);

impl FileBufferIndex {
    pub fn find_owner(&mut self, stream: *mut libc::FILE) -> Option<FileBuffer> {
        // An object points past the offset-to-top and type information of its virtual table.
        let table = find_symbol(VIRTUAL_TABLE)?.addr().get() + 2 * WORD_BYTES;
        // SAFETY: this is the signature in libstdc++.
        let seek = unsafe { find_function::<Seek>(SEEK_FUNCTION)? };
        let (memory, stream) = (Memory::open()?, stream.addr());
        let is_owner = |address| {
            memory.has_word(address, table) && memory.has_word(address + STREAM_OFFSET, stream)
        };
        let address = match self.0.get(&stream) {
            Some(&cached) if cached.is_none_or(is_owner) => cached,
            _ => memory.list_mappings(MAX_MAPPING_BYTES).into_iter().find_map(|mapping| {
                let members = memory.find_words(mapping, [stream]).into_iter();
                members.map(|member| member - STREAM_OFFSET).find(|address| is_owner(*address))
            }),
        };
        self.0.insert(stream, address);
        let address = address?;
        let ios = address + FILE_BUFFER_BYTES;
        let has_ios = memory.has_word(ios + IOS_BUFFER_OFFSET, address);
        Some(FileBuffer { address, seek, state_address: has_ios.then_some(ios + IOS_STATE_OFFSET) })
    }
}
