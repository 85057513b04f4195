//! Lets an image continue under another build of the kernel, whose vDSO has other code and another size.
//!
//! libc holds pointers into the vDSO. So the new one moves out of the image's way, and a *stub* takes the
//! addresses of each earlier one: a copy whose functions jump to the new vDSO.
//! See journal/restore-across-kernels.md.

use std::ffi::CStr;
use std::io;
use std::ops::Range;

use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};
use object::read::elf::ElfFile64;
use object::{NativeEndian, Object, ObjectSymbol};
use respare_coding::compute_checksum;
use respare_output_client::maps::{MapsEntry, iterate_entries};
use serde::{Deserialize, Serialize};

use crate::layout::VDSO_REGION;
use crate::layout_addresses::{read_layout_addresses, write_layout_addresses};
use crate::system_call::{check_result, invoke};

/// Each build has a slot of [`VDSO_REGION`]: its first half for the vDSO, and its second for an unchanged copy.
const SLOT_BYTES: usize = 256 << 10;
const STUB_NAME: &CStr = c"respare-vdso";
const STUB_PATH: &[u8] = b"/memfd:respare-vdso (deleted)";
/// The others find zeros in the stub's data, and so make their system call.
const REDIRECTED_FUNCTIONS: [(&str, libc::c_long); 5] = [
    ("__vdso_clock_getres", libc::SYS_clock_getres),
    ("__vdso_clock_gettime", libc::SYS_clock_gettime),
    ("__vdso_getcpu", libc::SYS_getcpu),
    ("__vdso_gettimeofday", libc::SYS_gettimeofday),
    ("__vdso_time", libc::SYS_time),
];
const LOAD_RAX: &[u8] = &[0x48, 0xb8];
const JUMP_TO_RAX: &[u8] = &[0xff, 0xe0];
const SYSTEM_CALL_AND_RETURN: &[u8] = &[0x0f, 0x05, 0xc3];

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Mapping {
    range: Range<usize>,
    /// Empty for the data that the kernel updates.
    code: Vec<u8>,
}

/// The vDSO of a process, and its stubs.
#[derive(Serialize, Deserialize)]
pub struct VdsoMappings {
    /// In the order of their addresses.
    real: Vec<Mapping>,
    stubs: Vec<Mapping>,
}

/// The saved vDSO's code, and the address of the copy in which an interrupted call can finish.
#[derive(Clone)]
pub struct MovedCode {
    pub range: Range<usize>,
    pub copy_address: usize,
}

pub fn is_stub(entry: &MapsEntry<'_>) -> bool {
    entry.name == STUB_PATH
}

fn find_function(library: &[u8], name: &str) -> Option<usize> {
    let library = ElfFile64::<NativeEndian>::parse(library).ok()?;
    let mut symbols = library.dynamic_symbols();
    Some(symbols.find(|symbol| symbol.name() == Ok(name))?.address() as usize)
}

impl Mapping {
    fn read(entry: &MapsEntry<'_>) -> Self {
        let length = if entry.protection & PROT_EXEC != 0 { entry.range.len() } else { 0 };
        // SAFETY: the code is readable and constant.
        let code = unsafe { std::slice::from_raw_parts(entry.range.start as *const u8, length) };
        Self { range: entry.range.clone(), code: code.into() }
    }

    /// Maps `code` and zeros at `start`, privately. The file gives the mapping a name.
    fn map_copy(&self, start: usize, code: &[u8], file: Option<usize>) -> io::Result<()> {
        let length = self.range.len();
        let flags = libc::MAP_PRIVATE | libc::MAP_FIXED | file.map_or(libc::MAP_ANONYMOUS, |_| 0);
        let protection = PROT_READ | if code.is_empty() { 0 } else { PROT_EXEC };
        let arguments = [
            start,
            length,
            (PROT_READ | PROT_WRITE) as usize,
            flags as usize,
            file.unwrap_or(usize::MAX),
        ];
        // SAFETY: only an earlier copy can be at these addresses, and no thread of the upper half runs.
        unsafe {
            check_result(invoke(libc::SYS_mmap, arguments))?;
            (start as *mut u8).copy_from(code.as_ptr(), code.len());
            check_result(invoke(libc::SYS_mprotect, [start, length, protection as usize])).map(drop)
        }
    }

    fn create_stub(&self, target: &Self) -> io::Result<()> {
        let mut code = self.code.clone();
        for (name, number) in REDIRECTED_FUNCTIONS {
            let Some(offset) = find_function(&self.code, name) else { continue };
            let instructions = match find_function(&target.code, name) {
                Some(offset) => {
                    [LOAD_RAX, &(target.range.start + offset).to_le_bytes(), JUMP_TO_RAX].concat()
                }
                None => [LOAD_RAX, &number.to_le_bytes(), SYSTEM_CALL_AND_RETURN].concat(),
            };
            // The kernel aligns these functions to 16 bytes.
            code[offset..][..instructions.len()].copy_from_slice(&instructions);
        }
        // SAFETY: the calls read only the name, and the descriptor has no other user.
        unsafe {
            let arguments = [STUB_NAME.as_ptr() as usize, libc::MFD_CLOEXEC as usize];
            let file = check_result(invoke(libc::SYS_memfd_create, arguments))?;
            let result = check_result(invoke(libc::SYS_ftruncate, [file, self.range.len()]))
                .and_then(|_| self.map_copy(self.range.start, &code, Some(file)));
            invoke(libc::SYS_close, [file]);
            result
        }
    }
}

impl VdsoMappings {
    /// `maps` is the content of `/proc/self/maps`.
    pub fn find(maps: &[u8]) -> Self {
        let read_mappings = |is_selected: fn(&MapsEntry<'_>) -> bool| {
            iterate_entries(maps).filter(is_selected).map(|entry| Mapping::read(&entry)).collect()
        };
        let real =
            read_mappings(|entry| entry.name == b"[vdso]" || entry.name.starts_with(b"[vvar"));
        Self { real, stubs: read_mappings(is_stub) }
    }

    pub fn read() -> io::Result<Self> {
        std::fs::read("/proc/self/maps").map(|maps| Self::find(&maps))
    }

    pub fn iterate_real_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.real.iter().map(|mapping| mapping.range.clone())
    }

    fn find_code(&self) -> Option<&Mapping> {
        self.real.iter().find(|mapping| !mapping.code.is_empty())
    }

    /// Identifies the build of the kernel.
    pub fn compute_checksum(&self) -> u64 {
        compute_checksum(self.find_code().map_or(&[], |mapping| &mapping.code))
    }

    pub fn is_moved(&self) -> bool {
        self.real.iter().any(|mapping| VDSO_REGION.contains(&mapping.range.start))
    }

    /// Returns the address of the real `mapping` in the first half of its slot.
    fn compute_slot_address(&self, mapping: &Mapping) -> usize {
        let index = self.compute_checksum() as usize % (VDSO_REGION.len() / SLOT_BYTES);
        VDSO_REGION.start + index * SLOT_BYTES + (mapping.range.start - self.real[0].range.start)
    }

    /// Moves the vDSO to its slot. Call it before a lower half starts, while no other thread runs.
    pub fn move_to_slot(&self) -> io::Result<()> {
        let Some(code) = self.find_code() else { return Ok(()) };
        let start = self.compute_slot_address(code);
        let target = Mapping { range: start..start + code.range.len(), code: code.code.clone() };
        // A second libc, rustix and debuggers find the vDSO there.
        let mut vector = std::fs::read("/proc/self/auxv")?;
        for [kind, value] in vector.as_chunks_mut::<8>().0.as_chunks_mut::<2>().0 {
            if u64::from_ne_bytes(*kind) == libc::AT_SYSINFO_EHDR {
                *value = start.to_ne_bytes();
            }
        }
        write_layout_addresses(read_layout_addresses()?, &vector)?;
        for mapping in &self.real {
            let (length, flags) = (mapping.range.len(), libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED);
            let arguments = [
                mapping.range.start,
                length,
                length,
                flags as usize,
                self.compute_slot_address(mapping),
            ];
            // SAFETY: a stub takes the old addresses before the next call of the vDSO.
            check_result(unsafe { invoke(libc::SYS_mremap, arguments) })?;
            mapping.create_stub(&target)?;
        }
        Ok(())
    }

    /// Fails unless the saved `self` can continue with `current`. An error completes "cannot restore rank N: ...".
    pub fn check_restore(&self, current: &Self) -> Result<(), String> {
        let has_same_slot = self.real.first().map(|it| it.range.start)
            == current.real.first().map(|it| it.range.start);
        if self.real == current.real || current.is_moved() && !has_same_slot {
            Ok(())
        } else if self.compute_checksum() == current.compute_checksum() && !self.is_moved() {
            Err("its vDSO is at another address; give all hosts the same stack limit (ulimit -s)"
                .into())
        } else {
            Err("the vDSO of this host's kernel cannot replace the saved one".into())
        }
    }

    /// Gives the restored process the stubs of the saved `self`, and one for its vDSO unless that is `current`.
    pub fn restore(&self, current: &Self) -> io::Result<Option<MovedCode>> {
        let Some(target) = current.find_code() else { return Ok(None) };
        // An image can return to an earlier kernel, whose vDSO then has the addresses of its own stub.
        let is_replaced = |mapping: &&Mapping| {
            (current.iterate_real_ranges())
                .all(|it| it.end <= mapping.range.start || mapping.range.end <= it.start)
        };
        self.stubs
            .iter()
            .chain(&self.real)
            .filter(is_replaced)
            .try_for_each(|it| it.create_stub(target))?;
        let Some(code) = self.find_code().filter(is_replaced) else { return Ok(None) };
        let get_copy_address = |mapping| self.compute_slot_address(mapping) + SLOT_BYTES / 2;
        self.real.iter().try_for_each(|it| it.map_copy(get_copy_address(it), &it.code, None))?;
        Ok(Some(MovedCode { range: code.range.clone(), copy_address: get_copy_address(code) }))
    }
}
