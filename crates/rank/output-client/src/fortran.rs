//! The units of libgfortran 5 (GCC 8 and later), if the program has loaded it.

use std::ffi::{CStr, c_int};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{MemfdFlags, memfd_create};

use crate::streams::replace_descriptor;
use crate::symbols::{find_function, find_symbol};

const HAS_IOSTAT: u32 = 1 << 5;
const HAS_NUMBER: u32 = 1 << 9;
const HAS_NEXT_RECORD: u32 = 1 << 11;
const HAS_FILE: u32 = 1 << 14;
const HAS_ACCESS: u32 = 1 << 15;
const HAS_FORM: u32 = 1 << 16;
const OPEN_HAS_FORM: u32 = 1 << 11;
const TRANSFER_HAS_RECORD: u32 = 1 << 9;
const TRANSFER_HAS_FORMAT: u32 = 1 << 12;
const TRANSFER_HAS_ADVANCE: u32 = 1 << 13;
const TRANSFER_HAS_POSITION: u32 = 1 << 17;
const UNFORMATTED: &[u8; 11] = b"UNFORMATTED";

static IS_GFORTRAN_PROGRAM: AtomicBool = AtomicBool::new(false);

/// libgfortran's `st_parameter_inquire`. Only the fields that `flags` names are accessed.
#[repr(C)]
struct InquireStatement {
    flags: u32,
    _unit_source_position_and_message: [u32; 9],
    iostat: *mut c_int,
    _exist_and_opened: [usize; 2],
    number: *mut c_int,
    _named: usize,
    next_record: *mut i64,
    _record_length_and_position: [usize; 2],
    file: *const u8,
    file_length: usize,
    access_length: usize,
    access: *mut u8,
    form: *mut u8,
    form_length: usize,
    _other_specifiers: [usize; 64],
}

/// libgfortran's `st_parameter_open`, under the same rule.
#[repr(C)]
struct OpenStatement {
    flags: u32,
    unit: c_int,
    _source_position_and_message: [u32; 8],
    iostat: *mut c_int,
    _record_length_file_status_and_access: [usize; 7],
    form: *const u8,
    form_length: usize,
    _other_specifiers: [usize; 64],
}

/// libgfortran's `st_parameter_dt`, under the same rule.
#[repr(C)]
struct TransferStatement {
    flags: u32,
    unit: c_int,
    _source_position_and_message: [u32; 8],
    iostat: *mut c_int,
    record: i64,
    _sizes: [usize; 3],
    format: *const u8,
    format_length: usize,
    advance_length: usize,
    advance: *const u8,
    _internal_unit_and_namelist: [usize; 5],
    position: i64,
    _other_specifiers_and_state: [usize; 128],
}

#[derive(Clone, Copy)]
pub struct Unit {
    pub number: c_int,
    descriptor: RawFd,
    pub is_direct: bool,
    pub next_record: i64,
    is_stream: bool,
    pub is_unformatted: bool,
}

/// Records that gfortran compiled the program.
pub fn note_gfortran_program() {
    IS_GFORTRAN_PROGRAM.store(true, Ordering::Relaxed);
}

pub fn is_library_loaded() -> bool {
    find_symbol(c"_gfortran_st_open").is_some()
}

/// Returns whether the program has its own copy of libgfortran, whose units are out of reach.
pub fn is_library_static() -> bool {
    IS_GFORTRAN_PROGRAM.load(Ordering::Relaxed) && !is_library_loaded()
}

/// If `name` is `fort.N` and unit N is not connected, connects it as the first `WRITE` without an
/// `OPEN` does. That `WRITE` would otherwise start at the beginning of the file and truncate it.
pub fn connect_implicit_unit(name: &[u8], is_unformatted: bool) -> Option<Unit> {
    let number = str::from_utf8(name).ok()?.strip_prefix("fort.")?.parse::<c_int>().ok();
    let number =
        number.filter(|&number| number >= 0 && name == format!("fort.{number}").as_bytes())?;
    // SAFETY: these are the signatures in libgfortran.
    let (open, get_descriptor) = unsafe {
        (
            find_function::<extern "C" fn(&mut OpenStatement)>(c"_gfortran_st_open")?,
            find_function::<extern "C" fn(&c_int) -> c_int>(c"_gfortran_fnum_i4")?,
        )
    };
    if get_descriptor(&number) >= 0 {
        return None;
    }
    let form = if is_unformatted { &UNFORMATTED[..] } else { b"FORMATTED" };
    let mut status = 0;
    open(&mut OpenStatement {
        flags: HAS_IOSTAT | OPEN_HAS_FORM,
        unit: number,
        _source_position_and_message: [0; _],
        iostat: &raw mut status,
        _record_length_file_status_and_access: [0; _],
        form: form.as_ptr(),
        form_length: form.len(),
        _other_specifiers: [0; _],
    });
    let descriptor = get_descriptor(&number);
    (status == 0).then_some(Unit {
        number,
        descriptor,
        is_direct: false,
        next_record: 0,
        is_stream: false,
        is_unformatted,
    })
}

/// Flushes `unit`, or else all units except those from `NEWUNIT=`, which libgfortran skips.
pub fn flush_units(unit: Option<&c_int>) {
    // SAFETY: this is the signature in libgfortran.
    let flush = unsafe { find_function::<extern "C" fn(Option<&c_int>)>(c"_gfortran_flush_i4") };
    flush.inspect(|flush| flush(unit));
}

/// Returns the unit that is connected through `descriptor`, by `INQUIRE(FILE=, NUMBER=)`. Trying
/// numbers with `FNUM` instead would crash on the number of a finished internal write.
pub fn find_unit(descriptor: RawFd) -> Option<Unit> {
    // SAFETY: these are the signatures in libgfortran.
    let (inquire, get_descriptor) = unsafe {
        (
            find_function::<extern "C" fn(&mut InquireStatement)>(c"_gfortran_st_inquire")?,
            find_function::<extern "C" fn(&c_int) -> c_int>(c"_gfortran_fnum_i4")?,
        )
    };
    let (path, mut unit, mut status) = (format!("/proc/self/fd/{descriptor}"), -1, 0);
    let (mut next_record, mut form) = (0, [0; UNFORMATTED.len()]);
    let mut access = [0; 6];
    inquire(&mut InquireStatement {
        flags: HAS_IOSTAT | HAS_NUMBER | HAS_NEXT_RECORD | HAS_FILE | HAS_ACCESS | HAS_FORM,
        _unit_source_position_and_message: [0; _],
        iostat: &raw mut status,
        _exist_and_opened: [0; _],
        number: &raw mut unit,
        _named: 0,
        next_record: &raw mut next_record,
        _record_length_and_position: [0; _],
        file: path.as_ptr(),
        file_length: path.len(),
        access_length: access.len(),
        access: access.as_mut_ptr(),
        form: form.as_mut_ptr(),
        form_length: form.len(),
        _other_specifiers: [0; _],
    });
    (status == 0 && unit != -1 && get_descriptor(&unit) == descriptor).then_some(Unit {
        number: unit,
        descriptor,
        is_direct: next_record > 0,
        next_record,
        is_stream: access == *b"STREAM",
        is_unformatted: form == *UNFORMATTED,
    })
}

/// Returns the `FTELL` of a connected `unit`, or -1.
pub fn get_position(unit: c_int) -> i64 {
    let mut position = -1;
    // SAFETY: this is the signature in libgfortran.
    let tell =
        unsafe { find_function::<extern "C" fn(&c_int, &mut i64)>(c"_gfortran_ftell_i8_sub") };
    if let Some(tell) = tell {
        tell(&unit, &mut position);
    }
    position
}

/// Calls `FSEEK` on a connected `unit`, and returns whether it succeeded.
pub fn set_position(unit: c_int, position: i64) -> bool {
    type SetPosition = extern "C" fn(&c_int, &i64, &c_int, &mut c_int);
    let mut status = -1;
    // SAFETY: this is the signature in libgfortran.
    if let Some(seek) = unsafe { find_function::<SetPosition>(c"_gfortran_fseek_sub") } {
        seek(&unit, &position, &libc::SEEK_SET, &mut status);
    }
    status == 0
}

/// Runs `READ(unit, POS=offset+1)` if `unit` has stream access.
/// `FSEEK` leaves libgfortran's cached `POS`, and a `READ` with that `POS` would not seek.
pub fn set_stream_position(unit: Unit, offset: u64) {
    if unit.is_stream {
        let advance_flag = if unit.is_unformatted { 0 } else { TRANSFER_HAS_ADVANCE };
        run_empty_read(unit, TRANSFER_HAS_POSITION | advance_flag, offset as i64 + 1);
    }
}

/// Reads the end-of-file record of a sequential `unit` that is at the end of its file.
pub fn read_end_of_file(unit: Unit) {
    if !unit.is_stream && !unit.is_direct {
        run_empty_read(unit, 0, 0);
    }
}

/// Runs `REWIND`, which unlike `FSEEK` clears the end-of-file state.
pub fn rewind_unit(unit: Unit) {
    if !unit.is_direct {
        run_statement(&[c"_gfortran_st_rewind"], unit, 0, 0);
    }
}

fn run_empty_read(unit: Unit, flags: u32, position: i64) {
    let flags = flags | if unit.is_unformatted { 0 } else { TRANSFER_HAS_FORMAT };
    run_statement(&[c"_gfortran_st_read", c"_gfortran_st_read_done"], unit, flags, position);
}

/// Calls `functions` with one parameter block, whose format is `()` and whose `ADVANCE` is `NO`.
/// `position` is its `POS` and its `REC`.
fn run_statement(functions: &[&CStr], unit: Unit, flags: u32, position: i64) {
    let (format, advance, mut status) = (b"()", b"NO", 0);
    let mut statement = TransferStatement {
        flags: HAS_IOSTAT | flags,
        unit: unit.number,
        _source_position_and_message: [0; _],
        iostat: &raw mut status,
        record: position,
        _sizes: [0; _],
        format: format.as_ptr(),
        format_length: format.len(),
        advance_length: advance.len(),
        advance: advance.as_ptr(),
        _internal_unit_and_namelist: [0; _],
        position,
        _other_specifiers_and_state: [0; _],
    };
    for name in functions {
        // SAFETY: each function takes this block, or one that is a prefix of it.
        let function = unsafe { find_function::<extern "C" fn(&mut TransferStatement)>(name) };
        function.inspect(|function| function(&mut statement));
    }
}

/// Sets the `POS`, the `NEXTREC` and the file length that libgfortran caches for an output `unit`.
/// It truncates a formatted stream at that `POS`, and reads no record beyond that length. Only
/// writes set them, so it writes to a scratch file.
pub fn restore_cached_state(
    unit: Unit,
    offset: u64,
    next_record: i64,
    length: u64,
) -> io::Result<()> {
    // SAFETY: this is the signature in libgfortran.
    let put =
        unsafe { find_function::<extern "C" fn(&c_int, &u8, usize) -> c_int>(c"_gfortran_fputc") };
    let Some(put) = put.filter(|_| (unit.is_direct || unit.is_stream) && length > 0) else {
        return Ok(());
    };
    let mut scratch = File::from(memfd_create("respare-scratch", MemfdFlags::CLOEXEC)?);
    // SAFETY: the unit's descriptor is open.
    let mut file =
        File::from(unsafe { BorrowedFd::borrow_raw(unit.descriptor) }.try_clone_to_owned()?);
    scratch.set_len(length)?;
    scratch.seek(SeekFrom::Start(file.stream_position()?))?;
    replace_descriptor(unit.descriptor, scratch.as_raw_fd())?;
    let (flag, position) = if unit.is_direct {
        (TRANSFER_HAS_RECORD, next_record - 1)
    } else {
        // An empty formatted record has one byte.
        (TRANSFER_HAS_POSITION, offset as i64 + i64::from(unit.is_unformatted))
    };
    if position > 0 {
        let flags = flag | if unit.is_unformatted { 0 } else { TRANSFER_HAS_FORMAT };
        run_statement(&[c"_gfortran_st_write", c"_gfortran_st_write_done"], unit, flags, position);
    }
    set_position(unit.number, length as i64 - 1);
    put(&unit.number, &0, 1);
    flush_units(Some(&unit.number));
    replace_descriptor(unit.descriptor, file.as_raw_fd())?;
    // libgfortran assumes that the descriptor is where the scratch file's is.
    file.seek(SeekFrom::Start(scratch.stream_position()?)).map(drop)
}
