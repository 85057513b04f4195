//! The addresses that the kernel keeps for a process, and the mappings that it provides.

use std::io;
use std::ops::Range;

use respare_coding::compute_checksum;
use respare_image_abi::system_call::{check_result, invoke};
use serde::{Deserialize, Serialize};

use super::maps::{iterate_entries, read_proc_file};

/// The field of `/proc/self/stat`, counted from 1, for each address in `struct prctl_mm_map`. The
/// one that `stat` lacks is the end of the heap.
const STAT_FIELDS: [usize; 11] = [26, 27, 45, 46, 47, 0, 28, 48, 49, 50, 51];

#[derive(Serialize, Deserialize)]
pub(super) struct ProcessLayout {
    addresses: [usize; 11],
    kernel_mappings: KernelMappings,
}

/// libc holds pointers into the vDSO, and a thread can be suspended inside it.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KernelMappings {
    pub ranges: Vec<Range<usize>>,
    vdso_checksum: u64,
}

impl KernelMappings {
    pub fn find(maps: &[u8]) -> Self {
        let mut mappings = Self { ranges: Vec::new(), vdso_checksum: 0 };
        for entry in iterate_entries(maps).filter(|entry| entry.name.starts_with(b"[v")) {
            if entry.name == b"[vdso]" {
                let (start, length) = (entry.range.start as *const u8, entry.range.len());
                // SAFETY: the vDSO is readable and constant.
                let bytes = unsafe { std::slice::from_raw_parts(start, length) };
                mappings.vdso_checksum = compute_checksum(bytes);
            }
            mappings.ranges.push(entry.range);
        }
        mappings
    }
}

fn call_prctl(operation: i32, address: usize, length: usize) -> io::Result<()> {
    let arguments = [libc::PR_SET_MM as usize, operation as usize, address, length];
    // SAFETY: the callers pass the address of the operation's argument.
    check_result(unsafe { invoke(libc::SYS_prctl, arguments) }).map(drop)
}

impl ProcessLayout {
    pub fn capture(maps: &[u8]) -> io::Result<Self> {
        let mut map_bytes = 0u32;
        call_prctl(libc::PR_SET_MM_MAP_SIZE, &raw mut map_bytes as usize, 0).map_err(|error| {
            io::Error::other(format!("the kernel lacks CONFIG_CHECKPOINT_RESTORE: {error}"))
        })?;
        // SAFETY: this value only queries the personality.
        if unsafe { libc::personality(u32::MAX.into()) } & libc::ADDR_NO_RANDOMIZE == 0 {
            return Err(io::Error::other("address space randomization is on"));
        }
        let stat = read_proc_file("stat")?;
        // The second field is the command's name, which can contain any character.
        let tail = stat.rsplit(|&byte| byte == b')').next().unwrap_or_default();
        let fields: Vec<_> = str::from_utf8(tail).unwrap_or_default().split_whitespace().collect();
        let addresses = STAT_FIELDS.map(|number| match number {
            // SAFETY: this value only queries the end of the heap.
            0 => unsafe { invoke(libc::SYS_brk, [0]) as usize },
            _ => fields[number - 3].parse().expect("the field is an address"),
        });
        Ok(Self { addresses, kernel_mappings: KernelMappings::find(maps) })
    }

    /// An error completes "cannot restore rank N: ...".
    pub fn check_kernel_mappings(&self, current: &KernelMappings) -> Result<(), String> {
        if current.vdso_checksum != self.kernel_mappings.vdso_checksum {
            return Err("this host runs another kernel than the one that saved it".into());
        }
        (*current == self.kernel_mappings).then_some(()).ok_or_else(|| {
            "its vDSO is at another address; give all hosts the same stack limit (ulimit -s)".into()
        })
    }

    pub fn restore(&self) -> io::Result<()> {
        // No auxiliary vector follows, and descriptor -1 keeps the executable.
        let mut words = self.addresses.to_vec();
        words.extend([0, (u32::MAX as usize) << 32]);
        call_prctl(libc::PR_SET_MM_MAP, words.as_ptr() as usize, size_of_val(&words[..]))
    }
}
