//! The memory of `MPI_Win_allocate_shared`.
//!
//! The MPI library chooses the address of shared memory anew in each generation, so the application
//! gets a second mapping at a fixed address. The first member allocates all of the real window, with
//! a page to spare. The segments of the members are laid out here, so neither their padding nor
//! their offset in a page depends on the library.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use respare_image::{ALIAS_REGION, fail_unsupported};

use crate::abi::{Kind, RealHandle};
use crate::call_real;
use crate::function::Outcome;

const PAGE_BYTES: usize = 4096;

/// The end of each alias, by its start. It is locked only together with the state.
static ALIASES: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
pub struct Segment {
    pub offset: usize,
    pub size: usize,
    pub displacement_unit: usize,
}

pub struct SharedMemory {
    pub segments: Vec<Segment>,
    pub alias: Range<usize>,
    /// The displacement of the alias in the real window.
    pub real_offset: usize,
    real_address: usize,
    /// This member's equal share of the memory, at the last cut.
    saved_share: Vec<u8>,
}

fn require_mapping(result: io::Result<()>) {
    if let Err(error) = result {
        fail_unsupported(&format!("cannot map the memory of an allocated MPI window: {error}"));
    }
}

impl SharedMemory {
    /// `shapes` has the size and the displacement unit of each member, and whether it allows
    /// padding. If all do, each segment begins a page.
    pub fn new(shapes: &[[usize; 3]]) -> Self {
        let is_padded = shapes.iter().all(|&[.., is_padded]| is_padded != 0);
        let (alignment, mut end) = (if is_padded { PAGE_BYTES } else { 1 }, 0_usize);
        let segments = shapes.iter().map(|&[size, displacement_unit, _]| {
            end = end.next_multiple_of(alignment) + size;
            Segment { offset: end - size, size, displacement_unit }
        });
        let segments = segments.collect();
        let length = end.max(1).next_multiple_of(PAGE_BYTES);
        let mut aliases = ALIASES.lock().unwrap_or_else(PoisonError::into_inner);
        let start = aliases.iter().fold(ALIAS_REGION.start, |start, (&used_start, &used_end)| {
            if start + length <= used_start { start } else { used_end }
        });
        if start + length > ALIAS_REGION.end {
            let limit = ALIAS_REGION.len();
            fail_unsupported(&format!("has shared windows of more than {limit} bytes"));
        }
        aliases.insert(start, start + length);
        Self {
            segments,
            alias: start..start + length,
            real_offset: 0,
            real_address: 0,
            saved_share: Vec::new(),
        }
    }

    /// Creates the real window, and maps it at the alias. It is collective.
    pub fn create_window(&mut self, communicator: RealHandle, rank: i32) -> Outcome<RealHandle> {
        let mut size = if rank == 0 { self.alias.len() + PAGE_BYTES } else { 0 };
        let (info, mut base, mut window) = (Kind::Info.get_real_null(), 0_usize, 0_usize);
        call_real!(Win_allocate_shared, size, 1, info, communicator, &mut base, &mut window)?;
        call_real!(Win_shared_query, window, 0, &mut size, &mut 0, &mut base)?;
        self.real_address = base.next_multiple_of(PAGE_BYTES);
        self.real_offset = self.real_address - base;
        self.replace_private_pages(libc::MAP_SHARED);
        let (source, flags) = (self.real_address, libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED);
        // SAFETY: with an old size of 0, the call only adds a mapping, in a range that is ours.
        let result = unsafe {
            libc::syscall(libc::SYS_mremap, source, 0, self.alias.len(), flags, self.alias.start)
        };
        require_mapping(if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) });
        Ok(window)
    }

    /// For one rank the libraries allocate private memory, which cannot be mapped twice.
    fn replace_private_pages(&self, kind: i32) {
        if self.segments.len() == 1 {
            let (address, length) = (self.real_address, self.alias.len());
            // SAFETY: the pages lie inside the real window, and their content is not needed.
            require_mapping(unsafe { respare_image::replace_lower_pages(address, length, kind) });
        }
    }

    /// Precedes `MPI_Win_free`, which can give the pages back to `malloc`.
    pub fn return_private_pages(&self) {
        self.replace_private_pages(libc::MAP_PRIVATE);
    }

    fn get_share(&self, rank: i32) -> Range<usize> {
        let get_start = |index| self.alias.start + self.alias.len() * index / self.segments.len();
        get_start(rank as usize)..get_start(rank as usize + 1)
    }

    /// No member may write to the memory meanwhile.
    pub fn save_share(&mut self, rank: i32) {
        let share = self.get_share(rank);
        // SAFETY: the share is part of the alias, which is mapped.
        let bytes = unsafe { std::slice::from_raw_parts(share.start as *const u8, share.len()) };
        bytes.clone_into(&mut self.saved_share);
    }

    pub fn restore_share(&self, rank: i32) {
        let target = self.get_share(rank).start as *mut u8;
        // SAFETY: the share is mapped, has the saved length, and is written only by this member.
        unsafe {
            target.copy_from_nonoverlapping(self.saved_share.as_ptr(), self.saved_share.len())
        };
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: the application has freed the window, so nothing refers to the alias.
        unsafe { libc::syscall(libc::SYS_munmap, self.alias.start, self.alias.len()) };
        ALIASES.lock().unwrap_or_else(PoisonError::into_inner).remove(&self.alias.start);
    }
}
