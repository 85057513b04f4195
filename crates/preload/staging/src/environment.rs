//! The variables through which the agent configures this library.

use core::cell::UnsafeCell;
use core::ffi::{CStr, c_char};
use core::marker::PhantomData;
use core::ptr;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32};

use respare_interpose::{TextBuffer, borrow_text, export, get_variable, parse_number};

use crate::{Text, filter, writes};

pub(crate) const PRELOAD_PREFIX: &[u8] = b"LD_PRELOAD=";
pub(crate) const MAX_AGENT_ENTRY_COUNT: usize = 16;
const SOCKET_PREFIX: &[u8] = b"RESPARE_OUTPUT_SOCKET=";
/// An abstract address has 108 bytes, of which the first is zero.
pub(crate) const MAX_SOCKET_NAME_BYTES: usize = 106;

/// Shows the rank library that this library is loaded.
#[unsafe(export_name = "respare_preload_marker")]
static PRELOAD_MARKER: u8 = 1;

/// Set in the copy of this library that serves MPI alone, whose files in memory no image saves.
#[unsafe(export_name = "respare_staging_ignores_memory_files")]
static IGNORES_MEMORY_FILES: AtomicBool = AtomicBool::new(false);

pub(crate) fn is_serving_mpi() -> bool {
    IGNORES_MEMORY_FILES.load(Relaxed)
}

/// Holds a string that is never freed, or none.
pub(crate) struct Variable(AtomicPtr<c_char>);

impl Variable {
    const fn new() -> Self {
        Self(AtomicPtr::new(ptr::null_mut()))
    }

    fn set_text(&self, text: Option<&'static CStr>) {
        self.0.store(text.map_or(ptr::null(), CStr::as_ptr).cast_mut(), Relaxed);
    }

    pub(crate) fn find_text(&self) -> Option<&'static CStr> {
        // SAFETY: `set_text` stores only static strings.
        unsafe { borrow_text(self.0.load(Relaxed)) }
    }

    pub(crate) fn get_text(&self) -> &'static CStr {
        self.find_text().unwrap_or_default()
    }

    pub(crate) fn get_bytes(&self) -> &'static [u8] {
        self.get_text().to_bytes()
    }
}

/// The canonical paths of the launch directory, the output directory and the agent's `$TMPDIR`.
pub(crate) static LAUNCH_DIRECTORY: Variable = Variable::new();
pub(crate) static OUTPUT_DIRECTORY: Variable = Variable::new();
pub(crate) static TEMPORARY_DIRECTORY: Variable = Variable::new();
/// Canonical paths, separated by colons.
pub(crate) static UNPROTECTED_DIRECTORIES: Variable = Variable::new();
/// A file in the staging directory that is empty until the job has staged a path outside the launch
/// directory and the output directory.
pub(crate) static OUTSIDE_FLAG_PATH: Variable = Variable::new();
/// Present if changes of files need a lease. The address of its service is the agent's with this suffix.
pub(crate) static LEASE_SUFFIX: Variable = Variable::new();
/// The value of `REPLACED_CODE_VARIABLE` in `protocol.rs`.
pub(crate) static REPLACED_CODE: Variable = Variable::new();
/// The file in which `respare verify` collects the paths of writes.
pub(crate) static WRITE_LOG_PATH: Variable = Variable::new();
static SOCKET_NAME: Variable = Variable::new();
static CLIENT_ID: AtomicU32 = AtomicU32::new(0);
static HAS_AGENT: AtomicBool = AtomicBool::new(false);
static HAS_REGIONS: AtomicBool = AtomicBool::new(false);

/// The entries of the environment that a child process needs.
static AGENT_ENTRIES: [Variable; MAX_AGENT_ENTRY_COUNT] = [const { Variable::new() }; _];

pub(crate) fn list_agent_entries<'a>() -> impl Iterator<Item = &'a CStr> + Clone {
    AGENT_ENTRIES.iter().map_while(|entry| entry.find_text())
}

/// An array of strings that ends with a null pointer, or a null pointer.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct StringList<'a>(*const Text, PhantomData<&'a CStr>);

impl<'a> StringList<'a> {
    /// # Safety
    /// `strings` must be null, or have strings that live during `'a`, and then a null pointer.
    pub(crate) unsafe fn from_pointer(strings: *const Text) -> Self {
        Self(strings, PhantomData)
    }

    pub(crate) fn as_pointer(self) -> *const Text {
        self.0
    }

    pub(crate) fn list_strings(self) -> impl Iterator<Item = &'a CStr> + Clone {
        // SAFETY: the iteration ends at the null pointer.
        (0..).map_while(move |index| unsafe {
            borrow_text(*self.as_pointer().wrapping_add(index).as_ref()?)
        })
    }
}

pub(crate) fn get_environment() -> StringList<'static> {
    unsafe extern "C" {
        static mut environ: *const Text;
    }
    // SAFETY: glibc keeps the list valid, and frees none of its strings.
    unsafe { StringList::from_pointer(environ) }
}

/// Adds `entry` to [`AGENT_ENTRIES`], in place of one that starts with `prefix`.
fn keep_entry(prefix: &[u8], entry: &'static CStr) {
    let is_usable =
        |slot: &&Variable| slot.find_text().is_none_or(|kept| kept.to_bytes().starts_with(prefix));
    AGENT_ENTRIES.iter().find(is_usable).expect("too many variables").set_text(Some(entry));
}

/// Returns the value of the variable whose entry starts with `prefix`, and keeps that entry.
fn read_variable(prefix: &[u8]) -> Option<&'static CStr> {
    let entry = get_environment()
        .list_strings()
        .filter(|entry| entry.to_bytes().starts_with(prefix))
        .last()?;
    keep_entry(prefix, entry);
    Some(&entry[prefix.len()..])
}

pub(crate) fn has_image_snapshots() -> bool {
    get_variable(c"RESPARE_SNAPSHOT") == Some(c"image")
}

#[cold]
fn read_environment() -> Option<()> {
    let socket_name = get_variable(c"RESPARE_OUTPUT_SOCKET")?;
    LAUNCH_DIRECTORY.set_text(read_variable(b"RESPARE_STAGED_LAUNCH_DIRECTORY="));
    OUTPUT_DIRECTORY.set_text(read_variable(b"RESPARE_STAGED_OUTPUT_DIRECTORY="));
    UNPROTECTED_DIRECTORIES.set_text(read_variable(b"RESPARE_UNPROTECTED_DIRECTORIES="));
    TEMPORARY_DIRECTORY.set_text(read_variable(b"RESPARE_TEMPORARY_DIRECTORY="));
    OUTSIDE_FLAG_PATH.set_text(read_variable(b"RESPARE_STAGED_OUTSIDE_FLAG="));
    LEASE_SUFFIX.set_text(read_variable(b"RESPARE_LEASE_SUFFIX="));
    REPLACED_CODE.set_text(read_variable(b"RESPARE_REPLACED_CODE="));
    if !REPLACED_CODE.get_text().is_empty() {
        read_variable(b"LD_AUDIT=");
    }
    HAS_REGIONS.store(!has_image_snapshots(), Relaxed);
    WRITE_LOG_PATH.set_text(read_variable(b"RESPARE_WRITE_LOG="));
    read_variable(PRELOAD_PREFIX);
    read_variable(b"RESPARE_LOWER_HALF=");
    set_agent(socket_name, get_variable(c"RESPARE_OUTPUT_CLIENT").unwrap_or_default())
}

/// The copy of an entry that a restore replaces.
struct OwnEntry(UnsafeCell<TextBuffer<160>>);

// SAFETY: it changes only at the start of the process, and while all other threads are suspended.
unsafe impl Sync for OwnEntry {}

impl OwnEntry {
    const fn new() -> Self {
        Self(UnsafeCell::new(TextBuffer::new()))
    }

    /// Formats and keeps the entry. Returns its copy of `value`.
    fn store_value(&'static self, prefix: &[u8], value: &CStr) -> Option<&'static CStr> {
        // SAFETY: see `Sync`.
        let entry = unsafe { &mut *self.0.get() };
        entry.assign_parts(&[prefix, value.to_bytes()]).ok()?;
        keep_entry(prefix, entry.as_c_str());
        Some(&entry.as_c_str()[prefix.len()..])
    }
}

fn set_agent(socket_name: &CStr, client_id: &CStr) -> Option<()> {
    static SOCKET_ENTRY: OwnEntry = OwnEntry::new();
    static CLIENT_ENTRY: OwnEntry = OwnEntry::new();
    if socket_name.count_bytes() > MAX_SOCKET_NAME_BYTES {
        return None;
    }
    SOCKET_NAME.set_text(SOCKET_ENTRY.store_value(SOCKET_PREFIX, socket_name));
    CLIENT_ENTRY.store_value(b"RESPARE_OUTPUT_CLIENT=", client_id);
    CLIENT_ID.store(parse_number(client_id.to_bytes(), 10).0 as u32, Relaxed);
    HAS_AGENT.store(true, Release);
    Some(())
}

/// It reads the environment on demand, since the constructors of other libraries can run first.
pub(crate) fn has_agent() -> bool {
    HAS_AGENT.load(Acquire) || read_environment().is_some()
}

pub(crate) fn get_socket_name() -> &'static [u8] {
    SOCKET_NAME.get_bytes()
}

pub(crate) fn get_client_id() -> u32 {
    CLIENT_ID.load(Relaxed)
}

pub(crate) fn has_regions() -> bool {
    HAS_REGIONS.load(Relaxed)
}

pub(crate) fn is_verify_run() -> bool {
    !WRITE_LOG_PATH.0.load(Relaxed).is_null()
}

export! {
    // Connects a restored process to the agent with the abstract address `socket_name`. Its children
    // get the agent's libraries in `preload_entry`, which must stay valid.
    fn respare_staging_reconnect(socket_name: Text, client_id: Text, preload_entry: Text) -> () = {
        keep_entry(PRELOAD_PREFIX, CStr::from_ptr(preload_entry));
        set_agent(CStr::from_ptr(socket_name), CStr::from_ptr(client_id));
        filter::restore_filters();
        writes::announce_write_log(true);
    };
}
