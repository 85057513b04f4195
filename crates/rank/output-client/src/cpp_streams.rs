//! Flushes the output buffers of libstdc++ and libc++, also where they are linked statically.
//!
//! No list of `std::basic_filebuf` objects exists, so memory is searched for the object that holds a
//! C stream's address. Its run-time type information confirms the match.

use std::collections::HashMap;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::{hint, io, ptr};

use crate::memory::{Memory, WORD_BYTES};
use crate::streams::{get_stdout, has_buffer};
use crate::symbols::find_symbol;

const FILE_BUFFER_TYPE: &[u8] = b"St13basic_filebufI";
/// The buffer of `std::cout` after `sync_with_stdio(false)`.
const STDOUT_BUFFER_TYPE: &[u8] = b"N9__gnu_cxx13stdio_filebufI";
const STDOUT_STREAMS: [&CStr; 2] = [c"_ZSt4cout", c"_ZSt5wcout"];
/// `_M_file` follows the 8 words of `std::streambuf` and `_M_lock`.
const STREAM_OFFSET: usize = 8 * WORD_BYTES + size_of::<libc::pthread_mutex_t>();
/// libc++ writes through the C stream, and its `std::cout` has no buffer of its own.
const LIBCXX_FILE_BUFFER_TYPE: &[u8] = b"NSt3__113basic_filebufI";
const LIBCXX_STDOUT_STREAM: &CStr = c"_ZNSt3__14coutE";
/// `__file_` in libc++.
const LIBCXX_STREAM_OFFSET: usize = 15 * WORD_BYTES;
/// `_M_in_cur`, which `_M_in_end` follows.
const UNREAD_AREA_OFFSET: usize = 2 * WORD_BYTES;
const INPUT_MODE: c_int = 8;
/// `_M_out_beg`, which `_M_out_cur` follows.
const PUT_AREA_OFFSET: usize = 4 * WORD_BYTES;
/// `_M_streambuf` in the `std::ios` of a `std::ostream`.
const BUFFER_POINTER_OFFSET: usize = 30 * WORD_BYTES;
/// Indexes in the virtual table of `std::streambuf`.
const SEEK_INDEX: usize = 4;
const SYNC_INDEX: usize = 6;
const MAX_BASE_CLASS_COUNT: usize = 4;
/// A larger mapping, other than the heap, is taken to be an array of numbers.
const MAX_MAPPING_BYTES: usize = 1 << 30;

/// A live `std::basic_filebuf`.
#[derive(Clone, Copy)]
struct OutputBuffer {
    address: usize,
    is_libcxx: bool,
}

/// # Safety
/// `address` holds a valid `T`.
unsafe fn read_value<T>(address: usize) -> T {
    // SAFETY: guaranteed by the caller.
    unsafe { ptr::with_exposed_provenance::<T>(address).read_volatile() }
}

impl OutputBuffer {
    /// Returns whether this is still a file buffer with the C stream at the address `stream`.
    fn is_owner(self, memory: &Memory, stream: usize) -> bool {
        let (offset, prefix) = get_layout(self.is_libcxx);
        memory.has_word(self.address + offset, stream) && has_type(memory, self.address, prefix)
    }

    fn sync(self) -> io::Result<()> {
        // SAFETY: this is the object's virtual table.
        let sync = unsafe {
            read_value::<extern "C" fn(usize) -> c_int>(
                read_value::<usize>(self.address) + SYNC_INDEX * WORD_BYTES,
            )
        };
        if sync(self.address) == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Syncs a buffer of libstdc++ if it holds output.
    #[inline]
    fn flush(self) -> io::Result<()> {
        // SAFETY: these are members of the object.
        let [start, next] = unsafe { read_value::<[usize; 2]>(self.address + PUT_AREA_OFFSET) };
        if start == next { Ok(()) } else { self.sync() }
    }

    /// Drops the bytes that a `std::fstream` has read ahead, so that its descriptor has its position.
    fn discard_unread_bytes(self) {
        #[repr(C)]
        struct StreamPosition(i64, u64);
        type Seek = extern "C" fn(usize, i64, c_int, c_int) -> StreamPosition;
        // SAFETY: as in `flush`.
        let ([next, end], seek) = unsafe {
            let entry = read_value::<usize>(self.address) + SEEK_INDEX * WORD_BYTES;
            (read_value::<[usize; 2]>(self.address + UNREAD_AREA_OFFSET), read_value::<Seek>(entry))
        };
        if next != end {
            seek(
                self.address,
                seek(self.address, 0, libc::SEEK_CUR, INPUT_MODE).0,
                libc::SEEK_SET,
                INPUT_MODE,
            );
        }
    }
}

/// Returns whether the object at `address` has a class or a base class whose mangled name starts
/// with `prefix`.
fn has_type(memory: &Memory, address: usize, prefix: &[u8]) -> bool {
    let read_word = |address: usize| memory.parse_words(address, |&[word]| Some(word));
    let type_information =
        read_word(address).and_then(|table| read_word(table.checked_sub(WORD_BYTES)?));
    let classes = std::iter::successors(type_information, |class| {
        read_word(class.checked_add(2 * WORD_BYTES)?)
    });
    classes.take(MAX_BASE_CLASS_COUNT).any(|class| {
        let name = read_word(class.wrapping_add(WORD_BYTES))
            .and_then(|name| memory.parse_words(name, |words: &[usize; 4]| Some(*words)));
        name.is_some_and(|name| name.map(usize::to_ne_bytes).as_flattened().starts_with(prefix))
    })
}

/// Returns the offset of the C stream in a file buffer, and the start of that class's name.
fn get_layout(is_libcxx: bool) -> (usize, &'static [u8]) {
    if is_libcxx {
        (LIBCXX_STREAM_OFFSET, LIBCXX_FILE_BUFFER_TYPE)
    } else {
        (STREAM_OFFSET, FILE_BUFFER_TYPE)
    }
}

fn list_owners(memory: &Memory, mapping: Range<usize>, stream: usize) -> Vec<OutputBuffer> {
    let candidates = memory.find_words(mapping, [stream]).into_iter().flat_map(|member| {
        [false, true]
            .map(|is_libcxx| OutputBuffer { address: member - get_layout(is_libcxx).0, is_libcxx })
    });
    candidates.filter(|buffer| buffer.is_owner(memory, stream)).collect()
}

/// Lists the loaded segments of the executable that have exactly the permissions `flags`.
fn list_program_segments(flags: u32) -> Vec<Range<usize>> {
    unsafe extern "C" fn copy_first(
        object: *mut libc::dl_phdr_info,
        _: usize,
        result: *mut c_void,
    ) -> c_int {
        // SAFETY: `result` is the variable below.
        unsafe { *result.cast() = Some(*object) };
        1
    }
    let mut program: Option<libc::dl_phdr_info> = None;
    // SAFETY: the callback writes only `program`.
    unsafe { libc::dl_iterate_phdr(Some(copy_first), (&raw mut program).cast()) };
    let Some(program) = program else { return Vec::new() };
    // SAFETY: the executable's headers stay mapped.
    let headers =
        unsafe { std::slice::from_raw_parts(program.dlpi_phdr, program.dlpi_phnum.into()) };
    let headers =
        headers.iter().filter(|header| header.p_type == libc::PT_LOAD && header.p_flags == flags);
    let get_range = |header: &libc::Elf64_Phdr| {
        let start = (program.dlpi_addr + header.p_vaddr) as usize;
        start..start + header.p_memsz as usize
    };
    headers.map(get_range).collect()
}

/// Returns whether the executable has its own copy of the class whose name is `prefix` and
/// `suffix`. They are joined here, because the executable can contain this library's constants.
fn has_class(prefix: &[u8], suffix: &[u8]) -> bool {
    // Some linkers put constants into the code segment.
    let mut segments = list_program_segments(libc::PF_R);
    if segments.len() < 2 {
        segments.extend(list_program_segments(libc::PF_R | libc::PF_X));
    }
    let name = [b"\0".as_slice(), prefix, hint::black_box(suffix), b"\0"].concat();
    segments.into_iter().any(|segment| {
        let start = ptr::with_exposed_provenance(segment.start);
        // SAFETY: the segment is mapped and readable.
        !unsafe { libc::memmem(start, segment.len(), name.as_ptr().cast(), name.len()) }.is_null()
    })
}

/// `std::cout` or `std::wcout`.
struct StdoutStream {
    buffer_pointer: usize,
    /// The last value of `rdbuf()`, and that object if it buffers stdout.
    current: (usize, Option<OutputBuffer>),
}

pub struct CppStreams {
    stdout_streams: Vec<StdoutStream>,
    /// The buffers of stdout in a static libstdc++.
    static_stdout_buffers: Vec<OutputBuffer>,
    has_static_library: bool,
    has_libcxx: bool,
    /// The result of the last search for each C stream's address, with the file name at that time.
    owners: HashMap<usize, (Vec<u8>, Option<OutputBuffer>)>,
}

impl CppStreams {
    pub fn new() -> Self {
        let streams = STDOUT_STREAMS.into_iter().flat_map(find_symbol).map(|stream| StdoutStream {
            buffer_pointer: stream.expose_provenance().get() + BUFFER_POINTER_OFFSET,
            current: (0, None),
        });
        Self {
            stdout_streams: streams.collect(),
            static_stdout_buffers: Vec::new(),
            has_static_library: has_class(FILE_BUFFER_TYPE, b"cSt11char_traitsIcEE"),
            has_libcxx: find_symbol(LIBCXX_STDOUT_STREAM).is_some()
                || has_class(LIBCXX_FILE_BUFFER_TYPE, b"cNS_11char_traitsIcEEEE"),
            owners: HashMap::new(),
        }
    }

    /// Call it at the first checkpoint call, which `sync_with_stdio(false)` precedes.
    pub fn find_static_stdout_buffers(&mut self) {
        let Some(memory) = self.has_static_library.then(Memory::open).flatten() else { return };
        let segments = list_program_segments(libc::PF_R | libc::PF_W).into_iter();
        let segments =
            segments.map(|segment| segment.start.next_multiple_of(WORD_BYTES)..segment.end);
        self.static_stdout_buffers = segments
            .flat_map(|segment| list_owners(&memory, segment, get_stdout().addr()))
            .collect();
    }

    #[inline]
    pub fn flush_stdout(&mut self) -> io::Result<()> {
        for stream in &mut self.stdout_streams {
            // SAFETY: the standard streams have static storage.
            let address = unsafe { read_value::<usize>(stream.buffer_pointer) };
            if address != stream.current.0 {
                stream.current = (address, inspect_stdout_buffer(address));
            }
            stream.current.1.map_or(Ok(()), OutputBuffer::flush)?;
        }
        self.static_stdout_buffers.iter().try_for_each(|buffer| buffer.flush())
    }

    /// Flushes the file buffer, if any, that owns `stream`, which is open on the file `name`.
    pub fn flush_owner(&mut self, stream: *mut libc::FILE, name: &[u8]) -> io::Result<()> {
        let has_library =
            self.has_static_library || self.has_libcxx || find_symbol(STDOUT_STREAMS[0]).is_some();
        let Some(memory) = has_library.then(Memory::open).flatten() else { return Ok(()) };
        let (has_c_buffer, stream) = (has_buffer(stream), stream.addr());
        let owner = match self.owners.get(&stream) {
            Some((_, Some(owner))) if owner.is_owner(&memory, stream) => Some(*owner),
            Some((searched_name, None)) if searched_name == name => None,
            // libstdc++ never uses the C stream's buffer. Restoring a position allocates it.
            _ if has_c_buffer && !self.has_libcxx => None,
            _ => {
                // SAFETY: an increment of 0 only reads the end of the heap.
                let heap_address = unsafe { libc::sbrk(0) }.addr() - 1;
                let mappings = memory.list_mappings(usize::MAX).into_iter();
                mappings
                    .filter(|mapping| {
                        mapping.len() <= MAX_MAPPING_BYTES || mapping.contains(&heap_address)
                    })
                    .find_map(|mapping| list_owners(&memory, mapping, stream).pop())
            }
        };
        self.owners.insert(stream, (name.to_vec(), owner));
        match owner {
            None => Ok(()),
            Some(owner) if owner.is_libcxx => owner.sync(),
            Some(owner) => owner.flush().map(|()| owner.discard_unread_bytes()),
        }
    }
}

/// Any other buffer may be destroyed while `std::cout` still points to it.
#[cold]
fn inspect_stdout_buffer(address: usize) -> Option<OutputBuffer> {
    has_type(&Memory::open()?, address, STDOUT_BUFFER_TYPE)
        .then_some(OutputBuffer { address, is_libcxx: false })
}
