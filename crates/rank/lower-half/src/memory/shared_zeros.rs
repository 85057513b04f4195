//! Restores the mappings of one shared anonymous object as one object. `mremap` can join its parts again, and can
//! extend a part over pages that the process has unmapped, which keep their content.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use libc::{MAP_ANONYMOUS, MAP_NORESERVE, MAP_SHARED, PROT_READ, PROT_WRITE};
use respare_image_abi::system_call::{check_result, invoke};
use respare_image_abi::{PAGE_BYTES, find_readable_prefix};

use super::file_tail::FileTail;
use super::maps::{MapsEntry, iterate_entries, list_shared_pages};
use super::restore::protect_range;
use super::{Backing, SavedMapping};

/// A temporary mapping.
struct Alias(Range<usize>);

impl Alias {
    /// Maps `length` bytes of the object that starts at the shared page at `address`.
    fn duplicate_mapping(address: usize, length: usize) -> io::Result<Self> {
        let arguments = [address, 0, length, libc::MREMAP_MAYMOVE as usize];
        // SAFETY: with an old length of 0, the call changes no existing mapping.
        let start = check_result(unsafe { invoke(libc::SYS_mremap, arguments) })?;
        Ok(Self(start..start + length))
    }

    fn create_object(length: usize) -> io::Result<Self> {
        let (protection, flags) =
            (PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE);
        let arguments = [0, length, protection as usize, flags as usize, usize::MAX, 0];
        // SAFETY: the call replaces no mapping.
        let start = check_result(unsafe { invoke(libc::SYS_mmap, arguments) })?;
        Ok(Self(start..start + length))
    }
}

impl Drop for Alias {
    fn drop(&mut self) {
        // SAFETY: nothing else refers to this mapping.
        unsafe { invoke(libc::SYS_munmap, [self.0.start, self.0.len()]) };
    }
}

/// Returns the unmapped pages between `entry` and the next mapping of its object in `maps`, or the object's end.
/// The result is empty if their data exceeds `max_bytes`, or if `RLIMIT_AS` leaves no room to map them.
pub(super) fn capture_tail(
    maps: &[u8],
    entry: &MapsEntry<'_>,
    max_bytes: usize,
) -> io::Result<FileTail> {
    let end_offset = entry.offset + entry.range.len() as u64;
    let gaps = iterate_entries(maps)
        .filter(|other| (other.device, other.inode) == (entry.device, entry.inode))
        .filter_map(|other| other.offset.checked_sub(end_offset));
    let gap_bytes = gaps.min().map_or(usize::MAX, |bytes| bytes as usize);
    let mut length = PAGE_BYTES.min(gap_bytes);
    while length > 0
        && let Ok(alias) =
            Alias::duplicate_mapping(entry.range.end - PAGE_BYTES, PAGE_BYTES + length)
    {
        let tail = find_readable_prefix(&(alias.0.start + PAGE_BYTES..alias.0.end))?;
        if tail.len() == length && length < gap_bytes {
            length = gap_bytes.min(16 * length);
            continue;
        }
        let extents = list_shared_pages(&tail)?;
        if tail.is_empty() || extents.iter().map(Range::len).sum::<usize>() > max_bytes {
            break;
        }
        return FileTail::read_extents(tail, &extents);
    }
    Ok(FileTail::default())
}

/// Replaces the separate objects that reserve the addresses of `mappings`, before they are filled.
pub(super) fn join_objects(mappings: &[SavedMapping]) -> io::Result<()> {
    let parts = BTreeMap::from_iter(mappings.iter().filter_map(|mapping| match mapping.backing {
        Backing::SharedZeros { inode, offset } => Some(((inode, offset as usize), mapping)),
        _ => None,
    }));
    let get_length = |mapping: &SavedMapping| mapping.range.len() + mapping.tail.length;
    // After a gap that the image lacks, a new object starts. An access to the gap is then a SIGBUS, and reads no zeros.
    let parts = Vec::from_iter(parts);
    let objects = parts.chunk_by(|&((inode, offset), lower), &(upper_key, _)| {
        upper_key == (inode, offset + get_length(lower))
    });
    for parts in objects.filter(|parts| parts.len() > 1 || parts[0].1.tail.length > 0) {
        let object = Alias::create_object(parts.iter().map(|part| get_length(part.1)).sum())?;
        let mut address = object.0.start;
        for (_, mapping) in parts {
            let (start, length) = (mapping.range.start, mapping.range.len());
            let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
            // SAFETY: no thread uses the upper half, and the pages of the tail lie within the new object.
            unsafe {
                check_result(invoke(libc::SYS_mremap, [address, 0, length, flags, start]))?;
                for (offset, page) in &mapping.tail.pages {
                    ((address + length + offset) as *mut u8).copy_from(page.as_ptr(), page.len());
                }
            }
            protect_range(&mapping.range, mapping.get_initial_protection())?;
            address += get_length(mapping);
        }
    }
    Ok(())
}
