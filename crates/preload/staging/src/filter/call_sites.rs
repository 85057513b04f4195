//! Has the kernel trap the inline reads of shared libraries and of executables with fixed addresses.
//!
//! A child inherits every filter, and its loader reads files before a handler exists, so no filter can
//! trap a range of addresses. These filters name single addresses instead: each one in a file's code that
//! follows the two bytes of `syscall`. Nothing is decoded, so no call is missed, and bytes that are no
//! instruction never trap.

use core::arch::naked_asm;
use core::arch::x86_64::{__m128i, _mm_cmpeq_epi8, _mm_movemask_epi8, _mm_set1_epi8};
use core::mem::{self, MaybeUninit};
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicUsize};
use core::{iter, slice};

use respare_interpose::{Errno, SavedErrno};

use super::generated_code::{
    get_libc_address, install_range_filters, record_exempt_code, trap_generated_code,
};
use super::installation::{has_write_filter, install_site_filters, install_write_filter};
use super::libc_entries::CodeWriter;
use super::memory_map::{CodeMapping, MapReader};
use super::programs::{Site, TRAPS_INLINE_WRITES, TrappedCalls};
use super::{
    FirstError, find_next_boundary, is_decided_by_first_filter, is_lower_half, report_failure,
};
use crate::agent::{add_remedy, refuse_process};
use crate::call_state::ActiveCall;
use crate::libraries::read_loader_state;

/// A mapping with more sites is mostly data, and is trapped as one range.
const MAX_MAPPING_SITE_COUNT: usize = 1024;
/// All filters of a process may have 32,768 instructions, so later sites are trapped in growing ranges.
const MAX_SITE_FILTER_COUNT: u32 = 192;
const SITE_CAPACITY: usize = 16384;
const MAPPING_CAPACITY: usize = 4096;
const SYSCALL_BYTES: [u8; 2] = [0x0f, 0x05];

/// The first [`INSTALLED_SITE_COUNT`] have filters, and never change. Only a search uses the others.
static mut SITES: [Site; SITE_CAPACITY] = [Site { first: 0, last: 0 }; _];
static INSTALLED_SITE_COUNT: AtomicUsize = AtomicUsize::new(0);
static HAS_SEARCHED: AtomicBool = AtomicBool::new(false);
static HAS_LOADER_HOOK: AtomicBool = AtomicBool::new(false);
static FIRST_ERROR: FirstError = FirstError::new();

fn get_installed_sites() -> &'static [Site] {
    // SAFETY: these never change.
    unsafe { slice::from_raw_parts((&raw const SITES).cast(), INSTALLED_SITE_COUNT.load(Acquire)) }
}

/// The sites that a search has found.
struct NewSites<'a> {
    buffer: &'a mut [Site],
    count: usize,
}

/// Returns one bit for each byte of `block` that equals `value`.
fn match_bytes(block: &[__m128i; 4], value: u8) -> u64 {
    block.iter().rev().fold(0, |matches, &bytes| {
        // SAFETY: every x86-64 processor has SSE2.
        let mask = unsafe { _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(value as i8))) };
        matches << 16 | mask as u64
    })
}

impl NewSites<'_> {
    fn add_site(&mut self, first: u64, last: u64) {
        if get_installed_sites().iter().any(|site| site.first <= first && last <= site.last) {
            return;
        }
        let Some(site) = self.buffer.get_mut(self.count) else {
            return FIRST_ERROR.record_result::<()>(Err(Errno(libc::ENOMEM)));
        };
        *site = Site { first, last };
        self.count += 1;
    }

    /// Returns whether it has added all sites of the readable `mapping`. The filter sees the address that
    /// follows the instruction.
    fn add_single_sites(&mut self, mapping: &CodeMapping) -> bool {
        let max_count = self.count + MAX_MAPPING_SITE_COUNT;
        let mut previous_prefixes = 0;
        for address in (mapping.start..mapping.end).step_by(size_of::<[__m128i; 4]>()) {
            // SAFETY: the mapping is readable, and consists of pages.
            let block = unsafe { &*(address as *const [__m128i; 4]) };
            let prefixes = match_bytes(block, SYSCALL_BYTES[0]);
            let mut matches =
                (prefixes << 1 | previous_prefixes >> 63) & match_bytes(block, SYSCALL_BYTES[1]);
            previous_prefixes = prefixes;
            while matches != 0 {
                let site = address + u64::from(matches.trailing_zeros()) + 1;
                self.add_site(site, site);
                if self.count > max_count {
                    return false;
                }
                matches &= matches - 1;
            }
        }
        true
    }

    fn search_mapping(&mut self, mapping: &CodeMapping) {
        if mapping.is_writable {
            trap_generated_code(mapping.start..mapping.end);
        }
        let previous_count = self.count;
        if mapping.is_readable && self.add_single_sites(mapping) {
            return;
        }
        self.count = previous_count;
        // A site has one value in its upper 32 bits.
        let starts = iter::successors(Some(mapping.start + SYSCALL_BYTES.len() as u64), |&first| {
            Some(find_next_boundary(first))
        });
        for first in starts.take_while(|&first| first <= mapping.end) {
            self.add_site(first, mapping.end.min(find_next_boundary(first) - 1));
        }
    }
}

/// Mappings in the order of their addresses.
struct MappingList {
    count: usize,
    items: [CodeMapping; MAPPING_CAPACITY],
}

/// Zeros are its initial value.
struct SearchState {
    reader: MapReader,
    /// The mappings of the last two searches.
    lists: [MappingList; 2],
    search_count: usize,
    site_filter_count: u32,
    /// The first mappings that have held code of libc and of this library. UCX later splits them with
    /// `mprotect`.
    exempt_code: [CodeMapping; 2],
}

static mut SEARCH_STATE: MaybeUninit<SearchState> = MaybeUninit::zeroed();

/// The calls of glibc are staged by other means, and respare's own code must see the unstaged files.
fn is_exempt(exempt_code: &mut [CodeMapping; 2], mapping: &CodeMapping, name: &[u8]) -> bool {
    const PREFIXES: [&str; 6] = [
        "ld-linux-x86-64.so",
        "ld-2.",
        "libpthread-2.",
        "libpthread.so",
        "librespare.so",
        "memfd:respare-",
    ];
    let addresses = [get_libc_address(), handle_loader_event as *const () as u64];
    iter::zip(exempt_code, addresses).any(|(code, address)| {
        if code.end == 0 && (mapping.start..mapping.end).contains(&address) {
            *code = *mapping;
        }
        code.contains_range(mapping)
    }) || PREFIXES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
}

impl SearchState {
    /// Adds the sites of the mappings that are new since the last call.
    fn search_new_mappings(&mut self, sites: &mut NewSites) {
        let [mut previous, mut current] = self.lists.each_mut();
        if self.search_count % 2 == 1 {
            mem::swap(&mut previous, &mut current);
        }
        self.search_count += 1;
        current.count = 0;
        FIRST_ERROR.record_result(self.reader.visit_mappings(|mapping, name| {
            if is_decided_by_first_filter(mapping.start) {
                return;
            }
            if is_exempt(&mut self.exempt_code, &mapping, name) {
                record_exempt_code(mapping.start..mapping.end);
            } else if let Some(item) = current.items.get_mut(current.count) {
                *item = mapping;
                current.count += 1;
            } else {
                FIRST_ERROR.record_result::<()>(Err(Errno(libc::ENOMEM)));
            }
        }));
        let mut known_mappings = previous.items[..previous.count].iter().peekable();
        for mapping in &current.items[..current.count] {
            while known_mappings.next_if(|known| known.end < mapping.end).is_some() {}
            if !known_mappings.peek().is_some_and(|known| known.contains_mapping(mapping)) {
                sites.search_mapping(mapping);
            }
        }
    }
}

/// Traps the sites of the mappings that are new since the last call. Returns whether it has found any.
/// Every caller runs inside the loader, which excludes other threads.
fn trap_new_sites() -> bool {
    let installed_count = get_installed_sites().len();
    // SAFETY: no other search runs, zeros are a valid state, and other threads read only installed sites.
    let (state, buffer) = unsafe {
        let buffer = (&raw mut SITES).cast::<Site>().add(installed_count);
        (
            &mut *(&raw mut SEARCH_STATE).cast::<SearchState>(),
            slice::from_raw_parts_mut(buffer, SITE_CAPACITY - installed_count),
        )
    };
    let mut sites = NewSites { buffer, count: 0 };
    HAS_SEARCHED.store(true, Relaxed);
    state.search_new_mappings(&mut sites);
    let sites = &sites.buffer[..sites.count];
    if sites.is_empty() {
        return false;
    }
    state.site_filter_count += 1;
    if state.site_filter_count > MAX_SITE_FILTER_COUNT {
        sites.iter().for_each(|site| trap_generated_code(site.first - 1..site.last));
    } else {
        INSTALLED_SITE_COUNT.store(installed_count + sites.len(), Release);
        FIRST_ERROR.record_result(install_site_filters(sites, TrappedCalls::Reads));
    }
    true
}

fn check_first_error() {
    if let Some(error) = FIRST_ERROR.find_error() {
        report_failure(
            "cannot install the seccomp filter for the inline system calls of its libraries: ",
            error,
        );
    }
}

/// Runs under the loader's lock, after it has mapped new objects and before their constructors.
extern "C" fn handle_loader_event() {
    if read_loader_state().pending_change == 0 {
        let _errno = SavedErrno::save();
        trap_new_sites();
        check_first_error();
    }
}

/// The compiler of the loader may know that the replaced function changes no register.
#[unsafe(naked)]
extern "C" fn enter_loader_hook() {
    naked_asm!(
        r".irp name, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11, rbp; push \name; .endr",
        "mov rbp, rsp",
        "and rsp, -16",
        "call {handler}",
        "mov rsp, rbp",
        r".irp name, rbp, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax; pop \name; .endr",
        "ret",
        handler = sym handle_loader_event,
    )
}

/// Replaces the empty function that the loader calls for debuggers, together with its padding.
fn install_loader_hook() {
    const ENDBR64: &[u8] = &[0xf3, 0x0f, 0x1e, 0xfa];
    let address = read_loader_state().hook_address;
    if HAS_LOADER_HOOK.load(Relaxed) || address == 0 || !address.is_multiple_of(16) {
        return;
    }
    // SAFETY: the loader's code is readable, and these bytes are in one page.
    let code = unsafe { (address as *const [u8; 16]).read() };
    let body = code.strip_prefix(ENDBR64).unwrap_or(&code);
    // `ret` or `rep ret`, and then a `nop` or `int3`.
    if let [0xc3, 0x66 | 0xcc, ..] | [0xc3, 0x0f, 0x1f, ..] =
        body.strip_prefix(&[0xf3]).unwrap_or(body)
        && let Some(writer) = CodeWriter::open()
    {
        // SAFETY: the function is empty, and so is the hook for its caller.
        let is_written =
            unsafe { writer.write_jump(address + code.len() - body.len(), enter_loader_hook as _) };
        HAS_LOADER_HOOK.store(is_written, Relaxed);
    }
}

/// It runs during relocation.
pub(super) fn trap_initial_sites() {
    trap_new_sites();
    install_loader_hook();
}

/// Reports a failure of [`trap_initial_sites`].
pub(super) fn check_initial_sites() {
    // An executable with its own copy of `_r_debug` has not filled it during this library's relocation.
    if !HAS_LOADER_HOOK.load(Relaxed) {
        trap_initial_sites();
    }
    check_first_error();
}

/// Ends the job if the code of a library that `dlopen` has loaded has run without its filter.
pub(crate) fn check_loaded_sites() {
    if HAS_LOADER_HOOK.load(Relaxed) || !HAS_SEARCHED.load(Relaxed) {
        return;
    }
    if trap_new_sites() {
        let cause = add_remedy!(
            "has loaded a library that may make inline system calls, and cannot patch the dynamic loader to \
             trap them; run it without a debugger, or "
        );
        refuse_process(cause, b"", "");
    }
    check_first_error();
}

pub(super) fn restore_site_filters() {
    FIRST_ERROR.record_result(install_site_filters(get_installed_sites(), TrappedCalls::Reads));
    install_range_filters(TrappedCalls::Paths);
    if TRAPS_INLINE_WRITES.load(SeqCst) && !has_write_filter() {
        FIRST_ERROR.record_result(install_write_filter());
    }
    check_first_error();
}

/// From now on, traps the writes of all inline code, in this process and in its later children.
pub(crate) fn trap_inline_writes() {
    // The kernel is asked, because the child of `vfork` shares the flag but not its filters.
    if is_lower_half() || has_write_filter() {
        return;
    }
    let call = ActiveCall::begin();
    TRAPS_INLINE_WRITES.store(true, SeqCst);
    FIRST_ERROR.record_result(install_site_filters(get_installed_sites(), TrappedCalls::Writes));
    install_range_filters(TrappedCalls::Writes);
    FIRST_ERROR.record_result(install_write_filter());
    drop(call);
    check_first_error();
}
