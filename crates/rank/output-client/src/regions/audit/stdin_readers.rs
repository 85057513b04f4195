//! How far a rank with regions has consumed the job's stdin, which it can read through opens of `/dev/stdin`.
//!
//! A snapshot holds that position if no buffer but that of one stdio stream can have read ahead. With any other
//! buffer, the position must stay that of the first checkpoint call.

use std::ffi::c_int;
use std::ops::RangeInclusive;
use std::os::fd::{BorrowedFd, RawFd};
use std::{env, io, process};

use crate::open_files::list_descriptors;
use crate::stdin;
use crate::symbols::find_function;

/// `_IO_IN_BACKUP`: the stream reads the bytes of `ungetc`.
const BACKUP_FLAG: c_int = 0x100;
/// gfortran has no function that lists its units. The negative numbers are those of `NEWUNIT`.
const FORTRAN_UNITS: RangeInclusive<c_int> = -1000..=9999;

/// The start of glibc's `FILE`, which is part of its ABI.
#[repr(C)]
struct Stream {
    flags: c_int,
    read_address: usize,
    read_end: usize,
    other_addresses: [usize; 4],
    buffer_start: usize,
    backup_addresses: [usize; 5],
    next: *mut Stream,
    descriptor: RawFd,
}

unsafe extern "C" {
    #[link_name = "stdin"]
    static STDIN_STREAM: *mut Stream;
    static mut _IO_list_all: *mut Stream;
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn __fpurge(stream: *mut Stream);
    fn fwide(stream: *mut Stream, mode: c_int) -> c_int;
}

/// The buffer of a descriptor other than 0.
#[derive(PartialEq)]
enum Buffer {
    Stdio {
        stream_address: usize,
        unread_bytes: usize,
    },
    /// The position is that of a gfortran unit, or the address of the next byte of a stream.
    Other {
        position: Option<i64>,
    },
    /// Of a gfortran unit on a pipe, whose position no call returns.
    FortranPipe,
}

/// Returns `false` if only other processes, or opens of `/dev/stdin`, have read descriptor 0.
fn may_have_buffered_stdin() -> bool {
    // SAFETY: the library that stages files defines the function with this signature. It misses the reads of a
    // wide stream, whose orientation `fwide` only returns.
    unsafe {
        let has_read = find_function::<extern "C" fn() -> c_int>(c"respare_staging_has_read_stdin");
        has_read.is_none_or(|has_read| has_read() != 0) || fwide(STDIN_STREAM, 0) > 0
    }
}

/// Returns `None` unless stdio has read `descriptor`. libstdc++ opens a stream, but has its own buffer.
fn find_stream_buffer(descriptor: RawFd) -> Option<Buffer> {
    // SAFETY: the lock keeps all streams in the list open.
    unsafe {
        _IO_list_lock();
        let mut stream = _IO_list_all;
        while !stream.is_null()
            && ((*stream).descriptor != descriptor || (*stream).buffer_start == 0)
        {
            stream = (*stream).next;
        }
        let buffer = (!stream.is_null()).then(|| {
            let Stream { flags, read_address, read_end, .. } = stream.read();
            match flags & BACKUP_FLAG != 0 || fwide(stream, 0) > 0 {
                true => Buffer::Other { position: Some(read_address as i64) },
                false => Buffer::Stdio {
                    stream_address: stream.expose_provenance(),
                    unread_bytes: read_end - read_address,
                },
            }
        });
        _IO_list_unlock();
        buffer
    }
}

/// Returns `None` unless a gfortran unit has `descriptor`.
fn find_fortran_buffer(descriptor: RawFd) -> Option<Buffer> {
    let offset = rustix::fs::tell(borrow_descriptor(descriptor)).ok();
    (offset != Some(0)).then_some(())?;
    // SAFETY: these are the signatures of the intrinsics `FNUM` and `FTELL`.
    let (get_descriptor, get_position) = unsafe {
        (
            find_function::<extern "C" fn(&c_int) -> c_int>(c"_gfortran_fnum_i4")?,
            find_function::<extern "C" fn(&c_int) -> i64>(c"_gfortran_ftell")?,
        )
    };
    let mut units = FORTRAN_UNITS;
    let unit = units.find(|unit| get_descriptor(unit) == descriptor)?;
    Some(match offset {
        Some(_) => Buffer::Other { position: Some(get_position(&unit)) },
        // `FTELL` discards what it has buffered of a pipe.
        None => Buffer::FortranPipe,
    })
}

fn borrow_descriptor(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: the calls on it fail if another thread has closed it.
    unsafe { BorrowedFd::borrow_raw(number) }
}

#[derive(Default, PartialEq)]
pub(in crate::regions) struct StdinReaders {
    /// Any descriptor of the job's stdin. All have the same position.
    descriptor: Option<RawFd>,
    /// `None` after an error.
    kernel_position: Option<u64>,
    buffers: Vec<Buffer>,
    /// Whether the program has read descriptor 0 itself.
    has_standard_buffer: bool,
}

impl StdinReaders {
    pub fn inspect() -> io::Result<Self> {
        if env::var_os(stdin::IDENTITY_VARIABLE).is_none() {
            return Ok(Self::default());
        }
        let numbers = list_descriptors(process::id())?.into_iter().map(|it| it.number);
        let numbers =
            Vec::from_iter(numbers.filter(|&it| stdin::is_job_stdin(borrow_descriptor(it))));
        let Some(&descriptor) = numbers.first() else { return Ok(Self::default()) };
        let buffers = numbers.iter().filter(|&&it| it != libc::STDIN_FILENO).map(|&number| {
            find_stream_buffer(number)
                .or_else(|| find_fortran_buffer(number))
                .unwrap_or(Buffer::Other { position: None })
        });
        let buffers = buffers.collect();
        let kernel_position = stdin::get_position(borrow_descriptor(descriptor)).ok();
        let has_standard_buffer = numbers.contains(&libc::STDIN_FILENO)
            && kernel_position != Some(0)
            && may_have_buffered_stdin();
        Ok(Self { descriptor: Some(descriptor), kernel_position, buffers, has_standard_buffer })
    }

    /// Returns the position of the next byte that the program gets, if [`Self::restore_position`] can set it.
    pub fn find_position(&self) -> Option<u64> {
        let position = self.kernel_position.filter(|_| !self.has_standard_buffer)?;
        match self.buffers[..] {
            [] => Some(position),
            [Buffer::Stdio { unread_bytes, .. }] => position.checked_sub(unread_bytes as u64),
            _ => None,
        }
    }

    /// Returns whether a process that reaches `initial` again needs no saved position to continue from `self`.
    pub fn is_unmoved(&self, initial: &Self) -> bool {
        self.descriptor.is_none()
            || !self.has_standard_buffer
                && self.kernel_position == initial.kernel_position.or(Some(0))
                && self.buffers.iter().all(|buffer| {
                    self.kernel_position == Some(0)
                        || *buffer != Buffer::FortranPipe && initial.buffers.contains(buffer)
                })
    }

    pub fn restore_position(&self, position: u64) -> io::Result<()> {
        let Some(descriptor) = self.descriptor else { return Ok(()) };
        match self.find_position() {
            Some(current) if current == position => return Ok(()),
            Some(_) => {}
            None => {
                return Err(io::Error::other(format!(
                    "the rank had read {position} bytes of stdin, but its repeated initialization \
                     has left a buffer of stdin that the first one did not"
                )));
            }
        }
        if let [Buffer::Stdio { stream_address, .. }] = self.buffers[..] {
            let stream = std::ptr::with_exposed_provenance_mut::<Stream>(stream_address);
            // SAFETY: the program has not run since the stream was listed.
            unsafe {
                if libc::fseeko(stream.cast(), position as libc::off_t, libc::SEEK_SET) == 0 {
                    return Ok(());
                }
                __fpurge(stream);
                libc::clearerr(stream.cast());
            }
        }
        stdin::set_position(borrow_descriptor(descriptor), position)
    }
}
