//! Flushes and positions the buffered streams of glibc and libgfortran.
//!
//! Both libraries cache a stream's position, so moving only the descriptor would misplace later
//! writes.

use std::ffi::c_void;
use std::io::{self, IsTerminal, Write};
use std::os::fd::{OwnedFd, RawFd};
use std::ptr;

use rustix::fs::{FileType, fstat};

use crate::fortran;

unsafe extern "C" {
    static stdout: *mut libc::FILE;
    fn __fpending(stream: *mut libc::FILE) -> usize;
    fn __fbufsize(stream: *mut libc::FILE) -> usize;
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut c_void;
    fn _IO_iter_next(iterator: *mut c_void) -> *mut c_void;
    fn _IO_iter_file(iterator: *mut c_void) -> *mut libc::FILE;
}

/// Flushes Rust's and C's stdout. libgfortran does not buffer a pipe.
#[inline]
pub fn flush_stdout() -> io::Result<()> {
    // SAFETY: glibc never frees `stdout`, even after `fclose`.
    unsafe {
        if __fpending(stdout) != 0 {
            libc::fflush(stdout);
        }
    }
    io::stdout().flush()
}

pub fn get_stdout() -> *mut libc::FILE {
    // SAFETY: glibc initializes the variable.
    unsafe { stdout }
}

/// Returns whether stdout is a terminal, a socket or a pipe other than `agent_pipe`, as in `./model | tee log`.
pub fn is_stdout_filtered(agent_pipe: &OwnedFd) -> io::Result<bool> {
    let agent_inode = fstat(agent_pipe)?.st_ino;
    Ok(fstat(io::stdout()).is_ok_and(|status| {
        let file_type = FileType::from_raw_mode(status.st_mode);
        matches!(file_type, FileType::Fifo | FileType::Socket) && status.st_ino != agent_inode
    }) || io::stdout().is_terminal())
}

/// Flushes all C streams, and the Fortran units with a number from 0.
pub fn flush_all_streams() -> io::Result<()> {
    fortran::flush_units(None);
    // SAFETY: a null stream means all streams.
    let error = (unsafe { libc::fflush(ptr::null_mut()) } != 0).then(io::Error::last_os_error);
    // Other errors, such as a closed pipe, concern no staged file.
    error
        .filter(|error| {
            matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT | libc::EIO))
        })
        .map_or(Ok(()), Err)
}

/// The outermost layer through which the program accesses a descriptor.
pub enum Stream {
    FortranUnit(fortran::Unit),
    C(*mut libc::FILE),
    Descriptor(RawFd),
}

impl Stream {
    /// Returns the stream of `descriptor`. No other thread may close it while the result is used.
    /// It also flushes a Fortran unit, which [`flush_all_streams`] can miss.
    pub fn find(descriptor: RawFd) -> Self {
        let unit = fortran::find_unit(descriptor);
        unit.inspect(|unit| fortran::flush_units(Some(&unit.number)));
        // libgfortran counts from the offset that stdout and stderr had at its start.
        let is_inherited = [libc::STDOUT_FILENO, libc::STDERR_FILENO].contains(&descriptor);
        let stream = unit.filter(|_| !is_inherited).map(Self::FortranUnit);
        stream
            .or_else(|| find_c_stream(descriptor).map(Self::C))
            .unwrap_or(Self::Descriptor(descriptor))
    }

    /// Returns `false` for direct access, for `O_APPEND`, and for libraries such as NetCDF, which
    /// open a descriptor for reading and writing.
    pub fn may_be_sequential(&self) -> bool {
        match *self {
            Self::FortranUnit(unit) => !unit.is_direct,
            Self::C(stream) => {
                // SAFETY: the stream is open.
                get_status_flags(unsafe { libc::fileno(stream) }) & libc::O_APPEND == 0
            }
            Self::Descriptor(descriptor) => {
                get_status_flags(descriptor) & (libc::O_ACCMODE | libc::O_APPEND) == libc::O_WRONLY
            }
        }
    }

    pub fn get_position(&self) -> io::Result<u64> {
        let position = match *self {
            Self::FortranUnit(unit) => fortran::get_position(unit.number),
            // SAFETY: the stream is open. The flush drops glibc's cached offset, which is stale if
            // the program uses the stream's descriptor directly, as C++ file streams do.
            Self::C(stream) => unsafe {
                if libc::fflush(stream) == 0 { libc::ftello(stream) } else { -1 }
            },
            // SAFETY: the call touches no memory.
            Self::Descriptor(descriptor) => unsafe { libc::lseek(descriptor, 0, libc::SEEK_CUR) },
        };
        position.try_into().map_err(|_| io::Error::last_os_error())
    }

    /// Like [`Self::get_position`], but keeps a C stream's read buffer and pushed-back characters.
    pub fn get_read_position(&self) -> io::Result<u64> {
        let Self::C(stream) = *self else { return self.get_position() };
        // SAFETY: the stream is open.
        unsafe { libc::ftello(stream) }.try_into().map_err(|_| io::Error::last_os_error())
    }

    /// Moves an output stream to `offset` in its file, which now has `length` bytes.
    pub fn restore_output(&self, offset: u64, next_record: i64, length: u64) -> io::Result<()> {
        if let Self::FortranUnit(unit) = *self {
            fortran::restore_cached_state(unit, offset, next_record, length)?;
        }
        self.set_position(offset)
    }

    pub fn set_position(&self, position: u64) -> io::Result<()> {
        let position = position as i64;
        let has_succeeded = match *self {
            Self::FortranUnit(unit) => fortran::set_position(unit.number, position),
            // SAFETY: the stream is open. The flush drops glibc's cached offset and read buffer.
            // The second flush undoes the read-ahead of `fseeko`, which moves the descriptor.
            Self::C(stream) => unsafe {
                libc::fflush(stream) == 0
                    && libc::fseeko(stream, position, libc::SEEK_SET) == 0
                    && libc::fflush(stream) == 0
            },
            // SAFETY: the call touches no memory.
            Self::Descriptor(descriptor) => unsafe {
                libc::lseek(descriptor, position, libc::SEEK_SET) >= 0
            },
        };
        if has_succeeded { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

/// Returns whether glibc has allocated the buffer of `stream`, which its first read does.
pub fn has_buffer(stream: *mut libc::FILE) -> bool {
    // SAFETY: the stream is open.
    unsafe { __fbufsize(stream) != 0 }
}

fn find_c_stream(descriptor: RawFd) -> Option<*mut libc::FILE> {
    // SAFETY: the list of streams is locked during the iteration, and ends with null.
    unsafe {
        _IO_list_lock();
        let mut iterator = _IO_iter_begin();
        while !iterator.is_null() && libc::fileno(_IO_iter_file(iterator)) != descriptor {
            iterator = _IO_iter_next(iterator);
        }
        let stream = (!iterator.is_null()).then(|| _IO_iter_file(iterator));
        _IO_list_unlock();
        stream
    }
}

pub fn get_status_flags(descriptor: RawFd) -> i32 {
    // SAFETY: the call touches no memory.
    unsafe { libc::fcntl(descriptor, libc::F_GETFL) }
}

/// Makes `descriptor` a duplicate of `replacement`, keeping its close-on-exec flag.
pub fn replace_descriptor(descriptor: RawFd, replacement: RawFd) -> io::Result<()> {
    // SAFETY: `descriptor` stays open, so its owner's handle remains valid.
    let result = unsafe {
        let closes_on_exec = libc::fcntl(descriptor, libc::F_GETFD) & libc::FD_CLOEXEC != 0;
        libc::dup3(replacement, descriptor, if closes_on_exec { libc::O_CLOEXEC } else { 0 })
    };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
