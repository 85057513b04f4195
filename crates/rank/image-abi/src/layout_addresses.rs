//! The addresses that the kernel keeps for a process: those of its code, its heap, its stack and its arguments.

use std::io;

use crate::system_call::{check_result, invoke};

/// The field of `/proc/self/stat`, counted from 1, for each address in `struct prctl_mm_map`. The
/// one that `stat` lacks is the end of the heap.
const STAT_FIELDS: [usize; 11] = [26, 27, 45, 46, 47, 0, 28, 48, 49, 50, 51];

pub type LayoutAddresses = [usize; STAT_FIELDS.len()];

fn call_prctl(operation: i32, address: usize, length: usize) -> io::Result<()> {
    let arguments = [libc::PR_SET_MM as usize, operation as usize, address, length];
    // SAFETY: the callers pass the address of the operation's argument.
    check_result(unsafe { invoke(libc::SYS_prctl, arguments) }).map(drop)
}

/// Fails if the kernel would not let a restore write them.
pub fn read_layout_addresses() -> io::Result<LayoutAddresses> {
    let mut map_bytes = 0u32;
    call_prctl(libc::PR_SET_MM_MAP_SIZE, &raw mut map_bytes as usize, 0).map_err(|error| {
        io::Error::other(format!("the kernel lacks CONFIG_CHECKPOINT_RESTORE: {error}"))
    })?;
    let stat = std::fs::read("/proc/self/stat")?;
    // The second field is the command's name, which can contain any character.
    let tail = stat.rsplit(|&byte| byte == b')').next().unwrap_or_default();
    let fields: Vec<_> = str::from_utf8(tail).unwrap_or_default().split_whitespace().collect();
    Ok(STAT_FIELDS.map(|number| match number {
        // SAFETY: this value only queries the end of the heap.
        0 => unsafe { invoke(libc::SYS_brk, [0]) as usize },
        _ => fields[number - 3].parse().expect("the field is an address"),
    }))
}

/// An empty `auxiliary_vector` keeps the present one.
pub fn write_layout_addresses(
    addresses: LayoutAddresses,
    auxiliary_vector: &[u8],
) -> io::Result<()> {
    let mut words = addresses.to_vec();
    // Descriptor -1 keeps the executable.
    words.extend([
        auxiliary_vector.as_ptr() as usize,
        (u32::MAX as usize) << 32 | auxiliary_vector.len(),
    ]);
    call_prctl(libc::PR_SET_MM_MAP, words.as_ptr() as usize, size_of_val(&words[..]))
}
