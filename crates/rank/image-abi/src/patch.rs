//! Redirects functions of loaded libraries. Unlike symbol interposition this also catches the
//! library's internal calls, and changes none of its exports.

use std::io;
use std::mem::MaybeUninit;

use crate::PAGE_BYTES;
use crate::system_call::{check_result, invoke, map_unused_range};

const JUMP_OPCODE: u8 = 0xe9;
pub const JUMP_BYTES: usize = 5;
const TRAMPOLINE_BYTES: usize = 16;
const SEARCH_STEP_BYTES: usize = 1 << 20;
/// Leaves half of the reach of a relative jump for the size of the library.
const SEARCH_STEP_COUNT: usize = 1024;
const WRITABLE_CODE: i32 = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;

/// Overwrites the first 5 bytes of each function `entry` with a jump to its `target`.
///
/// It calls `dladdr`, so no thread may be suspended inside the dynamic loader.
///
/// # Safety
/// Each pair is `(entry, target)`. An entry lies in the code segment of a loaded object, has 5
/// bytes, and is not being executed. Its target has the same signature.
pub unsafe fn patch_function_entries(patches: &[(usize, usize)]) -> io::Result<()> {
    let mut rest = patches;
    let sorted_patches;
    // The lower half patches single functions before it can allocate.
    if !patches.is_sorted() {
        let mut copy = patches.to_vec();
        copy.sort_unstable();
        sorted_patches = copy;
        rest = &sorted_patches;
    }
    while let [(first_entry, _), others @ ..] = rest {
        let is_same_object =
            |&(entry, _): &(usize, usize)| find_object(entry) == find_object(*first_entry);
        let group;
        (group, rest) = rest.split_at(1 + others.partition_point(is_same_object));
        // SAFETY: the caller's obligation is the same.
        unsafe { patch_object(group) }?;
    }
    Ok(())
}

/// Returns the address to which a function has been redirected.
///
/// # Safety
/// `entry` is the address of a function that has 5 bytes.
pub unsafe fn find_jump_target(entry: usize) -> Option<usize> {
    // SAFETY: the caller's obligation is the same.
    let [JUMP_OPCODE, offset @ ..] = (unsafe { (entry as *const [u8; JUMP_BYTES]).read() }) else {
        return None;
    };
    Some((entry + JUMP_BYTES).wrapping_add_signed(i32::from_le_bytes(offset) as isize))
}

fn find_object(address: usize) -> Option<usize> {
    let mut information = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: `dladdr` fills `information` if it succeeds.
    unsafe {
        (libc::dladdr(address as _, information.as_mut_ptr()) != 0)
            .then(|| information.assume_init().dli_fbase as usize)
    }
}

/// One change of protection for all entries keeps the code segment in few mappings.
unsafe fn patch_object(patches: &[(usize, usize)]) -> io::Result<()> {
    let start = patches[0].0 / PAGE_BYTES * PAGE_BYTES;
    let length = patches[patches.len() - 1].0 + JUMP_BYTES - start;
    let is_far = |&(entry, target): &(usize, usize)| compute_offset(entry, target).is_none();
    let table_bytes = patches.iter().filter(|patch| is_far(patch)).count() * TRAMPOLINE_BYTES;
    let table = if table_bytes > 0 { map_code_near(start, table_bytes)? } else { 0 };
    let mut trampoline = table;
    // SAFETY: the writes go to the new table and to the entries, which the caller vouches for.
    unsafe {
        set_protection(start, length, WRITABLE_CODE)?;
        for patch @ &(entry, mut target) in patches {
            if is_far(patch) {
                // jmp [rip], followed by the address.
                (trampoline as *mut [u8; 6]).write([0xff, 0x25, 0, 0, 0, 0]);
                ((trampoline + 6) as *mut usize).write_unaligned(target);
                (target, trampoline) = (trampoline, trampoline + TRAMPOLINE_BYTES);
            }
            let offset = compute_offset(entry, target).ok_or(io::ErrorKind::OutOfMemory)?;
            let [a, b, c, d] = offset.to_le_bytes();
            (entry as *mut [u8; JUMP_BYTES]).write([JUMP_OPCODE, a, b, c, d]);
        }
        protect_code(table, table_bytes)?;
        protect_code(start, length)
    }
}

fn compute_offset(entry: usize, target: usize) -> Option<i32> {
    i32::try_from(target as isize - (entry + JUMP_BYTES) as isize).ok()
}

/// Maps `length` writable and executable bytes that a relative jump from `address` reaches.
pub fn map_code_near(address: usize, length: usize) -> io::Result<usize> {
    let address = address / PAGE_BYTES * PAGE_BYTES;
    let distances = (1..SEARCH_STEP_COUNT).map(|index| index * SEARCH_STEP_BYTES);
    let candidates =
        distances.flat_map(|distance| [address.checked_sub(distance), Some(address + distance)]);
    let is_mapped = |&start: &usize| map_unused_range(start, length, WRITABLE_CODE).is_ok();
    Ok(candidates.flatten().find(is_mapped).ok_or(io::ErrorKind::OutOfMemory)?)
}

/// Makes the range readable and executable only.
///
/// # Safety
/// It holds only code.
pub unsafe fn protect_code(start: usize, length: usize) -> io::Result<()> {
    // SAFETY: the caller's obligation is the same.
    unsafe { set_protection(start, length, libc::PROT_READ | libc::PROT_EXEC) }
}

unsafe fn set_protection(start: usize, length: usize, protection: i32) -> io::Result<()> {
    // SAFETY: the range stays readable and executable.
    let result = unsafe { invoke(libc::SYS_mprotect, [start, length, protection as usize]) };
    check_result(result).map(drop)
}
