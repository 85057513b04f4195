//! Restores a private mapping of a file that other hosts lack as a private mapping of a memfd. As anonymous memory,
//! it would show zeros after `MADV_DONTNEED`.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::FileExt;

use libc::{MAP_NORESERVE, MAP_PRIVATE, PROT_READ, PROT_WRITE};
use respare_image_abi::system_call::{check_result, invoke};
use rustix::process::{Resource, getrlimit};

use super::restore::advise_range;
use super::{HUGE_PAGE_BYTES, SavedMapping, subtract_ranges};

const FILE_NAME: &CStr = c"respare-file-copy";
/// The name of such a mapping in `/proc/self/maps`.
pub(super) const MAPPING_NAME: &[u8] = b"/memfd:respare-file-copy (deleted)";

/// Returns a memfd with `content`, whose mappings later images hold whole.
pub(super) fn create_file(content: &[u8]) -> io::Result<File> {
    if content.len() > get_max_file_bytes() {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let arguments = [FILE_NAME.as_ptr() as usize, libc::MFD_CLOEXEC as usize];
    // SAFETY: the name is a string. The descriptor is closed before any cut or restore lists it.
    let file = unsafe {
        File::from_raw_fd(check_result(invoke(libc::SYS_memfd_create, arguments))? as i32)
    };
    file.write_all_at(content, 0).map(|()| file)
}

fn get_max_file_bytes() -> usize {
    getrlimit(Resource::Fsize).current.map_or(usize::MAX, |it| it as usize)
}

/// Passes `range` to `copy_part` in parts, and frees each afterwards, so that no page exists twice for long.
fn move_pages(
    range: &Range<usize>,
    mut copy_part: impl FnMut(Range<usize>) -> io::Result<()>,
) -> io::Result<()> {
    range.clone().step_by(HUGE_PAGE_BYTES).try_for_each(|start| {
        let part = start..range.end.min(start + HUGE_PAGE_BYTES);
        copy_part(part.clone()).map(|()| advise_range(&part, libc::MADV_DONTNEED))
    })
}

impl SavedMapping {
    /// Replaces the anonymous memory that holds the saved pages. The new mapping is writable too.
    pub(super) fn map_file_copy(&self) -> io::Result<()> {
        // The image has all pages up to the end of the file, apart from the guard pages.
        let guard_bytes: usize = self.guard_pages.iter().map(Range::len).sum();
        let file_bytes = self.saved_bytes + guard_bytes;
        let max_bytes = get_max_file_bytes();
        if self.saved_bytes == 0 || max_bytes < file_bytes {
            return Ok(());
        }
        let file = create_file(&[])?;
        // SAFETY: the file is new, and no thread uses the upper half.
        unsafe { self.fill_and_map(file.as_raw_fd() as usize, file_bytes) }?;
        let mut pages = self.hidden_pages.iter();
        pages.try_for_each(|(offset, page)| file.write_all_at(page, *offset as u64))?;
        match self.tail.length > 0 && self.range.len() + self.tail.length <= max_bytes {
            true => self.append_tail(&file),
            false => Ok(()),
        }
    }

    fn append_tail(&self, file: &File) -> io::Result<()> {
        let start = self.range.len();
        file.set_len((start + self.tail.length) as u64)?;
        let mut pages = self.tail.pages.iter();
        pages.try_for_each(|(offset, page)| file.write_all_at(page, (start + offset) as u64))
    }

    /// # Safety
    /// `file` is an empty memfd, and no thread uses the mapping.
    unsafe fn fill_and_map(&self, file: usize, file_bytes: usize) -> io::Result<()> {
        let (start, length) = (self.range.start, self.range.len());
        let write_part = |mut part: Range<usize>| {
            while !part.is_empty() {
                let arguments = [file, part.start, part.len(), part.start - start];
                // SAFETY: the kernel only reads the pages.
                part.start += check_result(unsafe { invoke(libc::SYS_pwrite64, arguments) })?;
            }
            Ok(())
        };
        let (protection, flags) = (PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE);
        let move_flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: the caller guarantees it, and the modified pages lie within both mappings and the file.
        unsafe {
            check_result(invoke(libc::SYS_ftruncate, [file, file_bytes]))?;
            let file_pages = subtract_ranges(start..start + file_bytes, &self.modified_pages);
            file_pages.iter().try_for_each(|pages| move_pages(pages, write_part))?;
            let arguments = [0, length, protection as usize, flags as usize, file, 0];
            let address = check_result(invoke(libc::SYS_mmap, arguments))?;
            let copy_part = |part: Range<usize>| {
                let destination = (address + (part.start - start)) as *mut u8;
                destination.copy_from_nonoverlapping(part.start as *const u8, part.len());
                // The write has also allocated the file's pages, which hold nothing.
                let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
                let arguments = [file, mode as usize, part.start - start, part.len()];
                check_result(invoke(libc::SYS_fallocate, arguments)).map(drop)
            };
            self.modified_pages.iter().try_for_each(|pages| move_pages(pages, copy_part))?;
            let arguments = [address, length, length, move_flags as usize, start];
            check_result(invoke(libc::SYS_mremap, arguments)).map(drop)
        }
    }
}
