//! Tells the lower half's descriptors from the application's.
//!
//! A descriptor is the lower half's only if it was recorded when it was created. A restore runs
//! `MPI_Init` before it knows the application's numbers, so until then the lower half uses
//! [`RESERVED_NUMBERS`], whose free entries hold placeholders that keep the application out. It continues
//! with the numbers above them, and only at the hard limit with those below.

use std::ffi::{CString, OsStr};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use respare_image_abi::placeholders::{
    RESERVED_NUMBERS, duplicate_descriptor, fill_range, open_placeholder,
};
use respare_image_abi::system_call::{check_result, invoke};
use respare_output_client::open_files::is_working_copy;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags, Stat};
use rustix::io::{DupFlags, FdFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::error::Obstacle;
use crate::proc_file::list_descriptor_numbers;

/// Linux's default of `fs.nr_open`.
const MAX_DESCRIPTOR_COUNT: usize = 1 << 20;
/// How the variables start in which launchers pass a descriptor to MPI. They end with `_FD`.
const LAUNCHER_PREFIXES: [&str; 9] =
    ["PMI", "MPI", "I_MPI_", "OMPI_", "HYD", "PALS_", "ALPS_", "SLURM_", "FLUX_"];
const ACCESS_TIMEOUT: Duration = Duration::from_secs(1);
const PLACEHOLDER_BIT: u64 = 2;
const REGULAR_FILE_BIT: u64 = 4;
/// When `MPI_Init` gets one of this many last numbers, [`EXTENSION_STEP`] lower ones become free for it.
const EXTENSION_THRESHOLD: RawFd = 16;
const EXTENSION_STEP: usize = 64;

/// For each number 0, or the [`compute_identity`] of the lower half's descriptor. The identity
/// reveals a descriptor that the application has replaced.
static IDENTITIES: [AtomicU64; MAX_DESCRIPTOR_COUNT] =
    [const { AtomicU64::new(0) }; MAX_DESCRIPTOR_COUNT];
/// Whether the application's descriptors are in place, so that any free number is safe.
static IS_SETTLED: AtomicBool = AtomicBool::new(false);
/// Whether [`run_in_reserved_range`] needs the reserved numbers free.
static IS_INITIALIZING: AtomicBool = AtomicBool::new(false);
/// The highest number that the lower half had before that.
static HIGHEST_INITIAL_NUMBER: AtomicI32 = AtomicI32::new(0);
/// The lowest number that has been free for it.
static LOWEST_INITIAL_NUMBER: AtomicI32 = AtomicI32::new(RESERVED_NUMBERS.start);
/// The placeholders below that while [`IS_INITIALIZING`], in ascending order.
static LOW_PLACEHOLDERS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());
/// The soft limit of open files while [`IS_INITIALIZING`].
static INITIAL_LIMIT: AtomicI32 = AtomicI32::new(RawFd::MAX);
/// The thread that has the [`ExclusiveAccess`], or 0.
static EXCLUSIVE_THREAD_ID: AtomicI32 = AtomicI32::new(0);
static ACTIVE_CHANGE_COUNT: AtomicU32 = AtomicU32::new(0);

/// Borrows a descriptor that no other thread closes.
pub fn borrow_descriptor(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: the upper half is suspended, and callers use only numbers that they have just listed
    // or created.
    unsafe { BorrowedFd::borrow_raw(number) }
}

fn compute_identity(status: &Stat) -> u64 {
    let is_regular_file = FileType::from_raw_mode(status.st_mode) == FileType::RegularFile;
    let type_bit = if is_regular_file { REGULAR_FILE_BIT } else { 0 };
    (status.st_ino ^ status.st_dev.rotate_left(40)) << 3 | type_bit | 1
}

/// When the process makes a working copy of a file, staging moves all its readers there, also those of MPI-IO.
fn is_moved_reader(number: RawFd) -> bool {
    let descriptor = borrow_descriptor(number);
    get_identity(number) & (REGULAR_FILE_BIT | PLACEHOLDER_BIT) == REGULAR_FILE_BIT
        && rustix::fs::fcntl_getfl(descriptor).is_ok_and(|it| !it.intersects(OFlags::ACCMODE))
        && rustix::io::fcntl_getfd(descriptor).is_ok_and(|it| it.contains(FdFlags::CLOEXEC))
        && rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new())
            .is_ok_and(|path| is_working_copy(OsStr::from_bytes(path.as_bytes()).as_ref()))
}

fn record_descriptor(number: RawFd, extra_bits: u64) {
    if let (Some(identity), Ok(status)) =
        (IDENTITIES.get(number as usize), rustix::fs::fstat(borrow_descriptor(number)))
    {
        identity.store(compute_identity(&status) | extra_bits, SeqCst);
    }
}

fn get_identity(number: RawFd) -> u64 {
    IDENTITIES.get(number as usize).map_or(0, |identity| identity.load(SeqCst))
}

pub fn forget_number(number: RawFd) {
    if get_identity(number) != 0 {
        IDENTITIES[number as usize].store(0, SeqCst);
    }
}

pub fn close_descriptor(number: RawFd) {
    forget_number(number);
    // SAFETY: the caller gives up the descriptor.
    unsafe { invoke(libc::SYS_close, [number as usize]) };
}

/// Opens `path` without libc, which would stage the path and record the descriptor.
pub fn open_directly(path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    let (path, flags) = (CString::new(path.as_os_str().as_bytes())?, flags | OFlags::CLOEXEC);
    let arguments = [path.as_ptr() as usize, flags.bits() as usize, 0o666];
    // SAFETY: `path` is terminated, and a successful call returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(check_result(invoke(libc::SYS_open, arguments))? as RawFd)) }
}

/// Makes `number` refer to the description of `source`.
pub fn install_descriptor(source: impl AsFd, number: RawFd, flags: DupFlags) -> io::Result<()> {
    forget_number(number);
    // SAFETY: `dup3` opens the number if necessary, and it is not closed here.
    let mut target = std::mem::ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number) });
    Ok(rustix::io::dup3(source, &mut target, flags)?)
}

fn reserve_numbers(range: Range<RawFd>) -> io::Result<()> {
    for placeholder in fill_range(range)? {
        record_descriptor(placeholder.into_raw_fd(), PLACEHOLDER_BIT);
    }
    Ok(())
}

/// Keeps the application from taking a reserved number that the lower half has just closed.
pub fn reserve_closed_number(number: RawFd) {
    if RESERVED_NUMBERS.contains(&number) && !IS_INITIALIZING.load(SeqCst) {
        let _ = reserve_numbers(number..number + 1);
    }
}

fn list_placeholders() -> impl Iterator<Item = RawFd> {
    RESERVED_NUMBERS.filter(|&number| get_identity(number) & PLACEHOLDER_BIT != 0)
}

pub fn start() -> io::Result<()> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (required_count, hard_limit) = (RESERVED_NUMBERS.end as u64, maximum.unwrap_or(u64::MAX));
    if hard_limit < required_count {
        return Err(io::Error::other(format!(
            "the hard limit of open files is {hard_limit}, and process images need {required_count}"
        )));
    }
    // The application keeps as many numbers as it had, and MPI can pass the reserved range.
    let soft_limit = current.map(|limit| limit.max(2 * required_count).min(hard_limit));
    setrlimit(Resource::Nofile, Rlimit { current: soft_limit, maximum })?;
    // The upper half can have reserved the numbers already.
    let identity = compute_identity(&rustix::fs::fstat(open_placeholder()?)?);
    for number in list_descriptor_numbers(RESERVED_NUMBERS)?
        .into_iter()
        .filter(|number| RESERVED_NUMBERS.contains(number))
    {
        let descriptor = borrow_descriptor(number);
        if rustix::fs::fcntl_getfl(descriptor)?.contains(OFlags::PATH)
            && compute_identity(&rustix::fs::fstat(descriptor)?) == identity
        {
            record_descriptor(number, PLACEHOLDER_BIT);
        }
    }
    reserve_numbers(RESERVED_NUMBERS)?;
    claim_launcher_descriptors()
}

fn claim_launcher_descriptors() -> io::Result<()> {
    let open_numbers = list_descriptor_numbers(RESERVED_NUMBERS)?;
    let mut new_numbers = std::collections::HashMap::new();
    for (name, value) in env::vars_os() {
        let is_launcher_variable = name.to_str().is_some_and(|name| {
            name.ends_with("_FD") && LAUNCHER_PREFIXES.iter().any(|start| name.starts_with(start))
        });
        let number = value.to_str().and_then(|value| value.parse().ok());
        if let Some(number) = number.filter(|number| *number > 2 && open_numbers.contains(number))
            && is_launcher_variable
        {
            let new_number = new_numbers.entry(number).or_insert_with(|| claim_number(number));
            // SAFETY: no other thread runs.
            unsafe { env::set_var(name, new_number.to_string()) };
        }
    }
    Ok(())
}

/// Closes up to `count` of the highest [`LOW_PLACEHOLDERS`], and returns the lowest number among them.
fn release_low_placeholders(count: usize) -> Option<RawFd> {
    let mut numbers = LOW_PLACEHOLDERS.lock().expect("a panic aborts the process");
    let first_index = numbers.len().saturating_sub(count);
    numbers.drain(first_index..).inspect(|&number| close_descriptor(number)).min()
}

/// Returns the result of `call`, during which the soft limit of open files makes up for the low placeholders.
fn call_with_raised_limit<R>(call: impl FnOnce() -> R) -> io::Result<R> {
    let limit = getrlimit(Resource::Nofile);
    let raise =
        |count: u64| (count + RESERVED_NUMBERS.start as u64).min(limit.maximum.unwrap_or(u64::MAX));
    let raised_limit = Rlimit { current: limit.current.map(raise), ..limit };
    setrlimit(Resource::Nofile, raised_limit)?;
    let count = raised_limit.current.and_then(|count| count.try_into().ok());
    INITIAL_LIMIT.store(count.unwrap_or(RawFd::MAX), SeqCst);
    let result = call();
    // MPI can set a limit of its own.
    if getrlimit(Resource::Nofile) == raised_limit {
        setrlimit(Resource::Nofile, limit)?;
    }
    Ok(result)
}

pub fn run_in_reserved_range<R>(initialize: impl FnOnce() -> R) -> io::Result<R> {
    IS_INITIALIZING.store(true, SeqCst);
    let low_placeholders = fill_range(0..RESERVED_NUMBERS.start)?.into_iter();
    let mut low_numbers = Vec::from_iter(low_placeholders.map(IntoRawFd::into_raw_fd));
    low_numbers.sort_unstable();
    list_placeholders().for_each(close_descriptor);
    let mut earlier_numbers = list_descriptor_numbers(RESERVED_NUMBERS)?;
    earlier_numbers.retain(|number| low_numbers.binary_search(number).is_err());
    *LOW_PLACEHOLDERS.lock().expect("a panic aborts the process") = low_numbers;
    let result = call_with_raised_limit(initialize)?;
    let _access = ExclusiveAccess::acquire_unsettled().map_err(io::Error::other)?;
    release_low_placeholders(usize::MAX);
    for number in list_descriptor_numbers(RESERVED_NUMBERS)? {
        if earlier_numbers.binary_search(&number).is_err() {
            record_lower_descriptor(number);
            HIGHEST_INITIAL_NUMBER.fetch_max(number, Relaxed);
        }
    }
    reserve_numbers(RESERVED_NUMBERS)?;
    IS_INITIALIZING.store(false, SeqCst);
    Ok(result)
}

/// Returns the lowest number that the lower half of a new process can take before its restore. Another node needs
/// about as many below [`RESERVED_NUMBERS`]; the margin is that count again, or half of the remaining numbers.
fn get_first_unavailable_number() -> RawFd {
    let lowest_number = LOWEST_INITIAL_NUMBER.load(SeqCst);
    lowest_number - (RESERVED_NUMBERS.start - lowest_number).min(lowest_number / 2)
}

/// Records the new descriptor `number` as the lower half's, and returns the number that it has then.
pub fn claim_number(number: RawFd) -> RawFd {
    if IS_INITIALIZING.load(SeqCst)
        && number >= INITIAL_LIMIT.load(SeqCst) - EXTENSION_THRESHOLD
        && let Some(lowest_number) = release_low_placeholders(EXTENSION_STEP)
    {
        LOWEST_INITIAL_NUMBER.fetch_min(lowest_number, SeqCst);
    }
    let must_move = !IS_SETTLED.load(SeqCst) && number < LOWEST_INITIAL_NUMBER.load(SeqCst);
    let number = if must_move { move_to_reserved_range(number).unwrap_or(number) } else { number };
    // MPI can pass a descriptor to a daemon during its initialization, whose end sets the flags.
    match IS_INITIALIZING.load(SeqCst) {
        true => record_descriptor(number, 0),
        false => record_lower_descriptor(number),
    }
    number
}

/// A command of the application must not inherit the descriptor, since a cut would take it for the command's own.
fn record_lower_descriptor(number: RawFd) {
    // It fails only if another thread has closed the descriptor.
    let _ = rustix::io::fcntl_setfd(borrow_descriptor(number), FdFlags::CLOEXEC);
    record_descriptor(number, 0);
}

fn move_to_reserved_range(number: RawFd) -> io::Result<RawFd> {
    let source = borrow_descriptor(number);
    let take_placeholder = |&target: &RawFd| {
        IDENTITIES[target as usize].fetch_and(!PLACEHOLDER_BIT, SeqCst) & PLACEHOLDER_BIT != 0
    };
    let target = match list_placeholders().find(take_placeholder) {
        // It fails if the application has lowered its limit of open files.
        Some(target) => install_descriptor(source, target, DupFlags::CLOEXEC)
            .inspect_err(|_| record_descriptor(target, PLACEHOLDER_BIT))
            .map(|()| target)?,
        None => duplicate_descriptor(source, LOWEST_INITIAL_NUMBER.load(SeqCst))
            .or_else(|_| duplicate_descriptor(source, get_first_unavailable_number()))?
            .into_raw_fd(),
    };
    close_descriptor(number);
    Ok(target)
}

/// Runs `change`, which creates or closes a descriptor of the lower half, outside any cut.
pub fn run_change<R>(change: impl FnOnce() -> R) -> R {
    loop {
        ACTIVE_CHANGE_COUNT.fetch_add(1, SeqCst);
        let owner_id = EXCLUSIVE_THREAD_ID.load(SeqCst);
        if owner_id == 0 || owner_id == rustix::thread::gettid().as_raw_pid() {
            let result = change();
            ACTIVE_CHANGE_COUNT.fetch_sub(1, SeqCst);
            return result;
        }
        ACTIVE_CHANGE_COUNT.fetch_sub(1, SeqCst);
        thread::yield_now();
    }
}

/// Keeps MPI's threads from creating and closing descriptors.
pub struct ExclusiveAccess(());

impl ExclusiveAccess {
    pub fn acquire() -> Result<Self, Obstacle> {
        let access = Self::acquire_unsettled()?;
        IS_SETTLED.store(true, SeqCst);
        Ok(access)
    }

    fn acquire_unsettled() -> Result<Self, Obstacle> {
        EXCLUSIVE_THREAD_ID.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
        let (access, start_time) = (Self(()), Instant::now());
        while ACTIVE_CHANGE_COUNT.load(SeqCst) != 0 {
            if start_time.elapsed() > ACCESS_TIMEOUT {
                return Err(Obstacle::transient("has a thread of MPI that is opening a file"));
            }
            thread::yield_now();
        }
        Ok(access)
    }

    /// Lists the descriptors that are not the lower half's, in ascending order.
    pub fn list_application_descriptors(&self) -> io::Result<Vec<(RawFd, Stat)>> {
        let mut descriptors = Vec::new();
        // `poll` rejects a placeholder, and so reveals one that the application has replaced.
        let create_request =
            |number| PollFd::from_borrowed_fd(borrow_descriptor(number), PollFlags::empty());
        let mut requests: Vec<_> = RESERVED_NUMBERS.map(create_request).collect();
        // It takes at most as many requests as the soft limit, which the application can lower.
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        for chunk in requests.chunks_mut(limit.max(1) as usize) {
            rustix::event::poll(chunk, Some(&Timespec::default()))?;
        }
        let candidates = RESERVED_NUMBERS.zip(&requests).filter(|(number, request)| {
            get_identity(*number) & PLACEHOLDER_BIT == 0 || request.revents() != PollFlags::NVAL
        });
        for number in list_descriptor_numbers(candidates.map(|(number, _)| number))? {
            let status = rustix::fs::fstat(borrow_descriptor(number))?;
            if get_identity(number) & !PLACEHOLDER_BIT != compute_identity(&status)
                && !is_moved_reader(number)
            {
                descriptors.push((number, status));
            }
        }
        Ok(descriptors)
    }

    /// Returns the numbers that the lower half of a new process can take before its restore.
    pub fn get_unavailable_numbers(&self) -> Range<RawFd> {
        let highest_number = HIGHEST_INITIAL_NUMBER.load(Relaxed);
        // Another node needs about as many; the margin is that count again.
        let end = RESERVED_NUMBERS.start + 2 * (highest_number - RESERVED_NUMBERS.start);
        get_first_unavailable_number()..end.max(RESERVED_NUMBERS.end)
    }
}

impl Drop for ExclusiveAccess {
    fn drop(&mut self) {
        EXCLUSIVE_THREAD_ID.store(0, SeqCst);
    }
}
