//! Observes one open input: through which layer the program reads it, and at which position.

use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::{io, slice};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::monitor::{Descriptor, Events, FortranUnit, Monitor};
use super::read_ahead::{self, Layer, ReadAhead, ReadAheadIndex, UNKNOWN_BUFFER};
use super::version::Version;
use crate::file_buffers::{FileBuffer, FileBufferIndex};
use crate::fortran;
use crate::streams::{self, Stream};

/// NetCDF, HDF5 and HDF4. Their libraries read by index, and cache the descriptor's offset.
const INDEXED_SIGNATURES: [&[u8]; 5] =
    [b"CDF\x01", b"CDF\x02", b"CDF\x05", b"\x89HDF", b"\x0e\x03\x13\x01"];
/// gzip, bzip2, xz and Zstandard. A decompressor has state that depends on all earlier bytes.
const COMPRESSED_SIGNATURES: [&[u8]; 4] =
    [b"\x1f\x8b\x08", b"BZh", b"\xfd7zX", b"\x28\xb5\x2f\xfd"];
const SYSTEM_DIRECTORIES: [&str; 2] = ["/proc", "/sys"];
const C_STREAM_END_FLAG: u32 = 0x10;
const CURSOR_HASH_BYTES: usize = 64;

unsafe extern "C" {
    static stdin: *mut libc::FILE;
    fn __fpending(stream: *mut libc::FILE) -> usize;
}

/// The start of glibc's `FILE`, which the macros `getc_unlocked` and `feof_unlocked` access.
#[repr(C)]
struct StreamHeader {
    flags: u32,
    read_next: *const u8,
    read_end: *const u8,
    read_start: *const u8,
}

impl StreamHeader {
    fn get_buffered_bytes(&self) -> &[u8] {
        match self.read_end.addr().saturating_sub(self.read_start.addr()) {
            0 => &[],
            // SAFETY: glibc's pointers delimit the buffered data.
            length => unsafe { slice::from_raw_parts(self.read_start, length) },
        }
    }
}

/// What a position says about the next byte that the program reads, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precision {
    /// It is that byte's offset, and respare can set it.
    Movable,
    /// It is that byte's offset.
    Exact,
    /// It includes an unknown amount of read-ahead.
    ReadAhead,
    /// It is only a fingerprint, which changes when the program reads from a C stream.
    Pipe,
}

/// The layer that has the position.
enum Source {
    Stream(Stream),
    Cpp(FileBuffer),
    /// The position changes only in calls that the monitor sees, or it is irrelevant.
    Monitor,
    /// The position is in a library's memory.
    Memory,
}

/// An observation. Its streams are valid until the descriptor's serial changes.
pub struct Reader {
    pub descriptor: RawFd,
    pub serial: u32,
    /// The path of the descriptor, or a description of a pipe.
    pub target: PathBuf,
    /// The device and the inode.
    pub identity: (u64, u64),
    pub is_writable: bool,
    pub version: Version,
    pub position: u64,
    pub precision: Precision,
    /// Completes "it is read through ...".
    pub description: &'static str,
    /// The layer's end-of-file flags.
    pub end_state: u32,
    source: Source,
    /// The result of `read_cursor` for a C stream.
    stream_cursor: (u32, usize, u64),
    entry: Option<&'static Descriptor>,
    unit: Option<&'static FortranUnit>,
}

// SAFETY: a C stream is not bound to the thread that opened it.
unsafe impl Send for Reader {}

impl Reader {
    pub fn take_events(&self) -> Events {
        let events = self.entry.map(Descriptor::take_events).unwrap_or_default();
        match self.unit.map(FortranUnit::take_events) {
            Some(unit_events) if self.precision == Precision::Pipe => unit_events.merge(events),
            Some(unit_events) => unit_events,
            None => events,
        }
    }

    /// Takes the events since `previous`. After a `FLUSH`, a Fortran runtime seeks to where the
    /// unit is anyway, which is not the program's seek.
    pub fn take_events_since(&self, previous: &Self) -> Events {
        let events = self.take_events();
        let is_runtime_seek = read_ahead::has_foreign_fortran_runtime()
            && self.entry.is_some_and(|entry| entry.get_first_seek_offset() == previous.position);
        if is_runtime_seek && self.precision == Precision::ReadAhead {
            events.remove_seek()
        } else {
            events
        }
    }

    /// Returns `false` if the monitor has seen the program close the descriptor.
    pub fn is_open(&self) -> bool {
        self.entry.is_none_or(|entry| entry.get_serial() == self.serial)
    }

    /// Returns whether the last read has found no more data.
    pub fn has_hit_end(&self) -> bool {
        let is_raw = matches!(self.source, Source::Stream(Stream::Descriptor(_)));
        let has_empty_read = self.entry.is_some_and(|entry| entry.get_last_read().is_none());
        self.position >= self.version.length && (self.end_state != 0 || is_raw && has_empty_read)
    }

    pub fn is_mpi_file(&self) -> bool {
        self.entry.is_some_and(Descriptor::is_mpi_file)
    }

    pub fn set_guarded(&self) {
        self.entry.filter(|_| self.unit.is_none()).inspect(|entry| entry.set_guarded());
    }

    /// Returns the events before the program closed this reader, if it was guarded.
    pub fn get_closed_events(&self) -> Events {
        let entry = self.entry.filter(|_| self.unit.is_none());
        entry.map(Descriptor::get_closed_events).unwrap_or_default()
    }

    /// Returns whether the program may have used the file, without a system call. A reader whose
    /// position is only in a library's memory counts if `includes_memory` is set.
    pub fn may_have_changed(&self, includes_memory: bool) -> bool {
        let Some(entry) = self.entry.filter(|_| self.is_open()) else {
            return true;
        };
        let events = self.unit.map_or_else(|| entry.get_events(), FortranUnit::get_events);
        let has_changed = match &self.source {
            Source::Stream(Stream::C(stream)) => self.stream_cursor != read_cursor(*stream),
            Source::Stream(_) | Source::Monitor => false,
            Source::Cpp(_) | Source::Memory => includes_memory,
        };
        has_changed || events.has_read() || events.has_seek()
    }

    /// Returns whether this is memory that is shared through a file, as that of MPI and respare.
    pub fn is_unread_mapping(&self, events: Events) -> bool {
        self.is_writable
            && !events.has_read()
            && matches!(self.source, Source::Stream(Stream::Descriptor(_)))
    }

    /// Returns whether the program has written bytes that `version` does not show yet.
    pub fn has_pending_write(&self) -> bool {
        match &self.source {
            // SAFETY: the stream is open.
            Source::Stream(Stream::C(stream)) => unsafe { __fpending(*stream) != 0 },
            Source::Cpp(buffer) => buffer.has_pending_write(),
            _ => false,
        }
    }

    pub fn borrow_file(&self) -> ManuallyDrop<File> {
        borrow_file(self.descriptor)
    }

    /// Moves a reader whose precision is [`Precision::Movable`].
    pub fn set_position(&mut self, position: u64, end_state: u32) -> io::Result<()> {
        let must_move = position != self.position;
        match &self.source {
            Source::Stream(stream @ Stream::FortranUnit(unit)) => {
                if must_move || end_state != self.end_state {
                    if self.end_state != 0 {
                        fortran::rewind_unit(*unit);
                    }
                    fortran::set_stream_position(*unit, position);
                    stream.set_position(position)?;
                    if end_state != 0 {
                        fortran::read_end_of_file(*unit);
                    }
                }
            }
            Source::Stream(stream) => {
                if must_move {
                    stream.set_position(position)?;
                }
                if let Stream::C(stream) = *stream {
                    // SAFETY: the stream is open, and the program does not use it during this call.
                    let flags = unsafe { &mut (*stream.cast::<StreamHeader>()).flags };
                    *flags = *flags & !C_STREAM_END_FLAG | end_state & C_STREAM_END_FLAG;
                }
            }
            Source::Cpp(buffer) => {
                if must_move {
                    buffer.set_position(position)?;
                }
                buffer.set_state(end_state);
            }
            Source::Monitor | Source::Memory => {}
        }
        (self.position, self.end_state) = (position, end_state);
        self.update_cursor();
        // The seeks above are not the program's.
        self.take_events();
        Ok(())
    }

    fn update_cursor(&mut self) {
        if let Source::Stream(Stream::C(stream)) = self.source {
            self.stream_cursor = read_cursor(stream);
        }
    }

    fn apply_read_ahead(&mut self, buffer: ReadAhead) {
        self.position = self.position.saturating_add_signed(-buffer.unread_bytes);
        self.precision = if buffer.is_exact { Precision::Exact } else { Precision::ReadAhead };
        self.description = buffer.description;
    }
}

/// Creates [`Reader`]s, and caches the searches of memory that this takes.
pub struct Inspector {
    pub monitor: Option<&'static Monitor>,
    file_buffers: FileBufferIndex,
    read_aheads: ReadAheadIndex,
}

impl Inspector {
    pub fn new() -> Self {
        let (file_buffers, read_aheads) = Default::default();
        Self { monitor: Monitor::find(), file_buffers, read_aheads }
    }

    /// Returns `None` unless `descriptor` is a readable regular file, or a pipe that is stdin, has
    /// a name or has a stream. Another thread can close a descriptor at any time.
    pub fn inspect_descriptor(&mut self, descriptor: RawFd) -> Option<Reader> {
        let metadata = borrow_file(descriptor).metadata().ok()?;
        let is_pipe = metadata.file_type().is_fifo();
        if !is_pipe && !metadata.is_file() {
            return None;
        }
        let link = format!("/proc/self/fd/{descriptor}");
        let mode = fs::symlink_metadata(&link).ok()?.permissions().mode();
        let target = fs::read_link(&link).ok()?;
        let entry = self.monitor.and_then(|monitor| monitor.get_descriptor(descriptor));
        if mode & 0o400 == 0 && !entry.is_some_and(Descriptor::is_mpi_file)
            || target.as_os_str().as_bytes().starts_with(b"/memfd:")
            || SYSTEM_DIRECTORIES.iter().any(|directory| target.starts_with(directory))
        {
            return None;
        }
        // SAFETY: glibc never frees `stdin`.
        let standard_input = unsafe { stdin };
        // libgfortran connects a unit to stdin even if only C code reads it.
        let stream = match descriptor == 0 && streams::has_buffer(standard_input) {
            true => Stream::C(standard_input),
            false => Stream::find(descriptor),
        };
        let unit = match stream {
            Stream::FortranUnit(unit) => self.monitor.map(|monitor| monitor.get_unit(unit.number)),
            _ => None,
        };
        let reader = Reader {
            descriptor,
            serial: entry.map_or(0, Descriptor::get_serial),
            target,
            identity: (metadata.dev(), metadata.ino()),
            is_writable: mode & 0o200 != 0,
            version: if is_pipe { Version::default() } else { Version::from_metadata(&metadata) },
            position: 0,
            precision: Precision::Movable,
            description: "a stream or descriptor",
            end_state: 0,
            source: Source::Monitor,
            stream_cursor: Default::default(),
            entry,
            unit,
        };
        let mut reader = if is_pipe {
            describe_pipe(reader, stream)
        } else {
            self.describe_file(reader, stream)
        }?;
        reader.update_cursor();
        Some(reader)
    }

    fn describe_file(&mut self, mut reader: Reader, stream: Stream) -> Option<Reader> {
        let descriptor = reader.descriptor;
        if let Some((library, position)) = reader.entry.and_then(Descriptor::get_library_position) {
            (reader.description, reader.position) = (library, position);
            reader.precision = Precision::Exact;
            reader.source = if reader.is_mpi_file() { Source::Monitor } else { Source::Memory };
            return Some(reader);
        }
        let (c_stream, is_stream_read) = match stream {
            Stream::FortranUnit(_) => {
                reader.position = stream.get_read_position().ok()?;
                reader.end_state = reader.unit.is_some_and(FortranUnit::is_after_end).into();
                return Some(Reader { source: Source::Stream(stream), ..reader });
            }
            Stream::C(stream) => (Some(stream), streams::has_buffer(stream)),
            Stream::Descriptor(_) => (None, false),
        };
        // The search is slow, and libstdc++ opens its streams itself.
        if let Some(c_stream) = c_stream.filter(|_| !is_stream_read)
            && !reader.entry.is_some_and(|entry| read_ahead::is_in_executable(entry.get_opener()))
            && let Some(buffer) = self.file_buffers.find_owner(c_stream)
        {
            (reader.position, reader.end_state) = (buffer.get_position().ok()?, buffer.get_state());
            return Some(Reader { source: Source::Cpp(buffer), ..reader });
        }
        let mut header = [0; 4];
        let _ = reader.borrow_file().read_exact_at(&mut header, 0);
        if INDEXED_SIGNATURES.iter().any(|signature| header.starts_with(signature)) {
            return Some(reader);
        }
        let last_read = reader.entry.and_then(Descriptor::get_last_read);
        // A C stream has no buffer before its first read, or if the program reads its descriptor.
        let is_raw = !is_stream_read && (last_read.is_some() || reader.entry.is_none());
        let stream = if is_raw { Stream::Descriptor(descriptor) } else { stream };
        reader.position = stream.get_read_position().ok()?;
        if let Stream::C(stream) = stream {
            // SAFETY: the stream is open.
            reader.end_state =
                unsafe { (*stream.cast::<StreamHeader>()).flags } & C_STREAM_END_FLAG;
        }
        let layer = Layer { descriptor, stream: c_stream.map(<*mut _>::addr), is_stream_read };
        let buffer = if COMPRESSED_SIGNATURES.iter().any(|signature| header.starts_with(signature))
        {
            Some(ReadAhead { description: "a decompressor", ..UNKNOWN_BUFFER })
        } else if reader.entry.is_none() {
            (is_raw && !read_ahead::are_reads_unbuffered()).then_some(UNKNOWN_BUFFER)
        } else {
            last_read.and_then(|read| self.read_aheads.find_read_ahead(layer, read))
        };
        buffer.inspect(|buffer| reader.apply_read_ahead(*buffer));
        let is_in_memory = buffer.is_some_and(|buffer| buffer.is_in_memory);
        reader.source = if is_in_memory { Source::Memory } else { Source::Stream(stream) };
        Some(reader)
    }
}

fn describe_pipe(mut reader: Reader, stream: Stream) -> Option<Reader> {
    if reader.target.is_relative() {
        let is_internal = reader.descriptor != 0 && matches!(stream, Stream::Descriptor(_));
        let name = if reader.descriptor == 0 { "<stdin>" } else { "<pipe>" };
        reader.target = (!is_internal).then_some(name)?.into();
    }
    if let Stream::C(stream) = stream {
        reader.position = compute_fingerprint(stream);
    }
    let source = Source::Stream(stream);
    Some(Reader { precision: Precision::Pipe, description: "a pipe", source, ..reader })
}

/// Returns the flags of `stream`, its read pointer, and a hash of the first buffered bytes, which
/// shows a refill that ends at the same pointer.
fn read_cursor(stream: *mut libc::FILE) -> (u32, usize, u64) {
    // SAFETY: the stream is open, and the program does not use it during this call.
    let header = unsafe { &*stream.cast::<StreamHeader>() };
    let bytes = header.get_buffered_bytes();
    let hash = XxHash3_64::oneshot(&bytes[..bytes.len().min(CURSOR_HASH_BYTES)]);
    (header.flags, header.read_next.addr(), hash)
}

/// Hashes the read buffer of `stream` and the position in it.
fn compute_fingerprint(stream: *mut libc::FILE) -> u64 {
    // SAFETY: as in `read_cursor`.
    let header = unsafe { &*stream.cast::<StreamHeader>() };
    XxHash3_64::oneshot_with_seed(header.read_next.addr() as u64, header.get_buffered_bytes())
}

fn borrow_file(descriptor: RawFd) -> ManuallyDrop<File> {
    // SAFETY: the descriptor is not closed; closing even a duplicate would release POSIX locks.
    ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) })
}
