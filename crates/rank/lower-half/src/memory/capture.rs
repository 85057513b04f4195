//! Decides what an image holds of each mapping. Memory is saved unless it is known to be the lower
//! half's, or to be in a file that other hosts have.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;

use respare_image_abi::system_call::invoke;
use respare_image_abi::vdso::is_stub;
use respare_image_abi::{PAGE_BYTES, WINDOW, find_readable_prefix};
use respare_kernel_state::{PrivateMapping, SharedMapping};

use super::file_tail::{FileTail, MAX_TAIL_BYTES, capture_hidden_pages, compute_max_hidden_bytes};
use super::mapped_file::MAX_LATE_LIBRARY_BYTES;
use super::maps::{
    MappingStatistics, MapsEntry, PageMap, PageRanges, iterate_entries, list_resident_pages,
    list_shared_pages, read_proc_file,
};
use super::process_layout::ProcessLayout;
use super::{
    AddressSpace, Backing, FileCatalog, SavedMapping, file_copy, name_service, shared_zeros,
    subtract_ranges,
};

/// The page map of a larger mapping is read only if `smaps` shows a private page in it.
const MAX_SCANNED_BYTES: usize = 16 << 30;
const SHARED_ZEROS_NAME: &[u8] = b"/dev/zero (deleted)";
const HUGE_ZEROS_NAME: &[u8] = b"/anon_hugepage (deleted)";

/// The upper half at a cut. While it exists, all saved pages are readable.
pub(crate) struct CapturedMemory {
    pub space: AddressSpace,
    pub shared_mappings: Vec<SharedMapping>,
    pub private_mappings: Vec<PrivateMapping>,
}

impl CapturedMemory {
    pub fn iterate_pieces(&self) -> impl Iterator<Item = &[u8]> {
        // SAFETY: the pages are readable, and no thread of the upper half runs.
        self.space.extents.iter().map(|extent| unsafe {
            std::slice::from_raw_parts(extent.start as *const u8, extent.len())
        })
    }

    /// Returns whether another process can have pages of which a restore would make a copy.
    pub fn has_shared_huge_pages(&self) -> bool {
        let mut mappings = self.space.mappings.iter();
        mappings.any(|it| it.is_shared && matches!(it.backing, Backing::HugePages { .. }))
    }

    fn protect_unreadable_mappings(&self, added_protection: i32) {
        for mapping in &self.space.mappings {
            if mapping.saved_bytes > 0 && mapping.protection & libc::PROT_READ == 0 {
                let protection = (mapping.protection | added_protection) as usize;
                let arguments = [mapping.range.start, mapping.range.len(), protection];
                // SAFETY: the mapping has its own protection again before the upper half runs.
                unsafe { invoke(libc::SYS_mprotect, arguments) };
            }
        }
    }
}

impl Drop for CapturedMemory {
    fn drop(&mut self) {
        self.protect_unreadable_mappings(0);
    }
}

/// Lists the upper half's memory. `runtime_ranges` are mappings of the lower half that can lie
/// outside the window. `is_shared_in_tree` takes the inode of a shared anonymous mapping. `free_bytes` is this process's
/// share of the node's available memory. An error completes "rank N ...".
pub(crate) fn capture_memory(
    catalog: &mut FileCatalog,
    temporary_paths: &[PathBuf],
    runtime_ranges: impl Iterator<Item = Range<usize>>,
    is_shared_in_tree: impl Fn(u64) -> bool,
    free_bytes: usize,
) -> Result<CapturedMemory, String> {
    let mut lower_ranges: Vec<_> = runtime_ranges.chain([WINDOW]).collect();
    lower_ranges.sort_by_key(|range| range.start);
    let maps = read_proc_file("maps").map_err(describe_error)?;
    let layout = ProcessLayout::capture(&maps).map_err(describe_error)?;
    let mut scan = Scan {
        space: AddressSpace {
            mappings: Vec::new(),
            files: Vec::new(),
            extents: Vec::new(),
            layout,
        },
        maps: &maps,
        catalog,
        temporary_paths,
        file_indexes: HashMap::new(),
        superseded_files: Vec::new(),
        page_map: PageMap::open().map_err(describe_error)?,
        statistics: None,
        code_inodes: iterate_entries(&maps)
            .filter(|entry| entry.protection & libc::PROT_EXEC != 0)
            .map(|entry| (entry.device, entry.inode))
            .collect(),
        remaining_library_bytes: MAX_LATE_LIBRARY_BYTES,
        remaining_tail_bytes: MAX_TAIL_BYTES,
        remaining_hidden_bytes: compute_max_hidden_bytes(free_bytes),
        remaining_shared_bytes: MAX_TAIL_BYTES,
        shared_mappings: Vec::new(),
    };
    let mut private_mappings = Vec::new();
    // The kernel lets nobody write it.
    let executable = std::env::current_exe().ok();
    for entry in
        iterate_entries(&maps).filter(|entry| !entry.is_kernel_mapping() && !is_stub(entry))
    {
        for range in subtract_ranges(entry.range.clone(), &lower_ranges) {
            let offset = entry.offset + (range.start - entry.range.start) as u64;
            let entry = MapsEntry { range, offset, ..entry };
            let backing = if entry.name == SHARED_ZEROS_NAME && is_shared_in_tree(entry.inode) {
                scan.add_shared_file(&entry)
            } else {
                check_aliases(&maps, &entry)?;
                scan.find_backing(&entry)?
            };
            if backing.is_none()
                && !entry.is_shared
                && entry.name != file_copy::MAPPING_NAME
                && Some(entry.get_path()) != executable.as_deref()
            {
                let pages = scan.page_map.classify_pages(entry.range.clone());
                let private_pages = pages.map_err(describe_error)?.private_pages;
                private_mappings
                    .push(PrivateMapping { line: convert_entry(&entry), private_pages });
            }
            scan.add_mapping(&entry, backing).map_err(describe_error)?;
        }
    }
    let Scan { space, shared_mappings, .. } = scan;
    catalog.record_initial_files(&space.files);
    let memory = CapturedMemory { space, shared_mappings, private_mappings };
    memory.protect_unreadable_mappings(libc::PROT_READ);
    Ok(memory)
}

fn describe_error(error: io::Error) -> String {
    format!("cannot have its memory saved: {error}")
}

fn is_shared_zeros(entry: &MapsEntry<'_>) -> bool {
    entry.is_shared && [SHARED_ZEROS_NAME, HUGE_ZEROS_NAME].contains(&entry.name)
}

/// The kernel accepts `PROT_GROWSDOWN` only for such a mapping. The flags in `smaps` would cost a
/// walk of all page tables.
fn is_growing_downwards(entry: &MapsEntry<'_>) -> bool {
    let protection = (entry.protection | libc::PROT_GROWSDOWN) as usize;
    // SAFETY: the mapping has this protection already.
    unsafe { invoke(libc::SYS_mprotect, [entry.range.start, PAGE_BYTES, protection]) == 0 }
}

/// Refuses anonymous pages that `mremap` has given a second address. A restore would copy them.
fn check_aliases(maps: &[u8], entry: &MapsEntry<'_>) -> Result<(), String> {
    let get_end = |entry: &MapsEntry<'_>| entry.offset + entry.range.len() as u64;
    let is_alias = |other: MapsEntry<'_>| {
        (other.device, other.inode) == (entry.device, entry.inode)
            && !other.range.contains(&entry.range.start)
            && other.offset < get_end(entry)
            && entry.offset < get_end(&other)
    };
    match is_shared_zeros(entry) && iterate_entries(maps).any(is_alias) {
        true => Err("has mapped the same anonymous pages at two addresses".into()),
        false => Ok(()),
    }
}

fn convert_entry(entry: &MapsEntry<'_>) -> SharedMapping {
    let MapsEntry { protection, offset, inode, .. } = *entry;
    let (range, path) = (entry.range.clone(), entry.get_path().into());
    SharedMapping { range, protection, offset, inode, path }
}

struct Scan<'a> {
    space: AddressSpace,
    maps: &'a [u8],
    catalog: &'a mut FileCatalog,
    /// The rank or its wrapper script has written these, so no other host has them.
    temporary_paths: &'a [PathBuf],
    /// By inode and name.
    file_indexes: HashMap<(u64, &'a [u8]), Option<usize>>,
    /// The mapped inputs that this epoch removes or replaces.
    superseded_files: Vec<(u64, &'a [u8])>,
    page_map: PageMap,
    statistics: Option<MappingStatistics>,
    /// The devices and inodes of the loader's files, whose mappings never grow.
    code_inodes: HashSet<((u32, u32), u64)>,
    remaining_library_bytes: usize,
    remaining_tail_bytes: usize,
    remaining_hidden_bytes: usize,
    /// For the tails of shared anonymous mappings.
    remaining_shared_bytes: usize,
    shared_mappings: Vec<SharedMapping>,
}

impl<'a> Scan<'a> {
    /// Returns `None` if the image must hold every page of the mapping.
    fn find_backing(&mut self, entry: &MapsEntry<'a>) -> Result<Option<Backing>, String> {
        match entry.name {
            b"[stack]" => return Ok(Some(Backing::Stack)),
            // Of a stack that `mlock` or `madvise` has split, only the top part has the name.
            b"" if is_growing_downwards(entry) => return Ok(Some(Backing::Stack)),
            b"" | b"[heap]" | b"/dev/zero" if !entry.is_shared => return Ok(Some(Backing::Zeros)),
            name if name.starts_with(b"[anon:") => return Ok(Some(Backing::Zeros)),
            // No member has it, and a child refuses the cut.
            SHARED_ZEROS_NAME if entry.is_shared => {
                return Ok(Some(Backing::SharedZeros { inode: entry.inode, offset: entry.offset }));
            }
            _ if name_service::is_cache(entry) => return Ok(Some(Backing::InvalidCache)),
            _ => {}
        }
        let path = entry.get_path();
        let is_device = entry.name.starts_with(b"/dev/")
            && path.metadata().is_ok_and(|metadata| metadata.file_type().is_char_device());
        if is_device || !entry.name.starts_with(b"/") {
            return Err(format!("has mapped {}, which an image cannot hold", path.display()));
        }
        let index = *self.file_indexes.entry((entry.inode, entry.name)).or_insert_with(|| {
            // Another rank can change shared memory without changing the file's times.
            if self.temporary_paths.iter().any(|temporary_path| temporary_path == path)
                || entry.is_shared && path.starts_with("/dev/shm")
            {
                return None;
            }
            let mut file = self.catalog.identify_file(entry)?;
            if file.is_superseded() {
                self.superseded_files.push((entry.inode, entry.name));
                return None;
            }
            if self.code_inodes.contains(&(entry.device, entry.inode)) {
                self.remaining_library_bytes -=
                    self.catalog.copy_late_library(&mut file, self.remaining_library_bytes);
            }
            self.space.files.push(file);
            Some(self.space.files.len() - 1)
        });
        if self.superseded_files.contains(&(entry.inode, entry.name))
            && entry.protection & libc::PROT_WRITE == 0
        {
            return Ok(None);
        }
        if index.is_none() && (!entry.is_shared || is_shared_zeros(entry)) {
            let page_bytes = self.catalog.find_page_bytes(entry).map_err(describe_error)?;
            if page_bytes > PAGE_BYTES {
                return Ok(Some(Backing::HugePages { page_bytes }));
            }
        }
        if entry.is_shared && (index.is_none() || entry.protection & libc::PROT_WRITE != 0) {
            return Ok(self.add_shared_file(entry));
        }
        Ok(index.map(|index| Backing::File { index, offset: entry.offset }))
    }

    /// The kernel state replaces the returned zeros with the file.
    fn add_shared_file(&mut self, entry: &MapsEntry<'_>) -> Option<Backing> {
        self.shared_mappings.push(convert_entry(entry));
        Some(Backing::Zeros)
    }

    fn add_mapping(&mut self, entry: &MapsEntry<'_>, backing: Option<Backing>) -> io::Result<()> {
        let range = entry.range.clone();
        let mut pages = match self.is_large_and_untouched(&range)? {
            true => PageRanges::default(),
            false => self.page_map.classify_pages(range.clone())?,
        };
        if matches!(backing, Some(Backing::Zeros | Backing::Stack))
            && !entry.is_shared
            && entry.protection & libc::PROT_READ != 0
        {
            // SAFETY: the mapping is readable, and no thread of the upper half runs.
            unsafe { pages.omit_unwritten_pages() };
        }
        let PageRanges { private_pages, guard_pages, .. } = pages;
        let is_file_copy = backing.is_none() && !entry.is_shared;
        let modified_pages = if is_file_copy { private_pages.clone() } else { Vec::new() };
        let extents = match backing {
            // The page map of an older kernel omits a huge page that is being migrated.
            Some(Backing::HugePages { .. })
                if entry.name == HUGE_ZEROS_NAME && !entry.is_shared =>
            {
                list_resident_pages(range.clone())?
            }
            None | Some(Backing::HugePages { .. } | Backing::SharedZeros { .. }) => {
                let mut extents = Vec::new();
                for part in subtract_ranges(range.clone(), &guard_pages) {
                    match is_shared_zeros(entry)
                        && !matches!(backing, Some(Backing::HugePages { .. }))
                    {
                        true => extents.extend(list_shared_pages(&part)?),
                        false => extents.push(find_readable_prefix(&part)?),
                    }
                }
                extents
            }
            Some(_) if entry.is_shared => Vec::new(),
            Some(_) => private_pages,
        };
        let (mut tail, mut hidden_pages) = (FileTail::default(), Vec::new());
        if is_file_copy && !self.code_inodes.contains(&(entry.device, entry.inode)) {
            // SAFETY: no thread of the upper half runs.
            tail = unsafe { FileTail::capture(range.end, self.remaining_tail_bytes) }?;
            self.remaining_tail_bytes -= tail.length;
            let modified_bytes: usize = modified_pages.iter().map(Range::len).sum();
            if (1..=self.remaining_hidden_bytes).contains(&modified_bytes) {
                // SAFETY: no thread of the upper half runs.
                hidden_pages = unsafe { capture_hidden_pages(&range, &modified_pages) }?;
                self.remaining_hidden_bytes -= modified_bytes;
            }
        } else if let Some(Backing::SharedZeros { .. }) = backing {
            tail = shared_zeros::capture_tail(self.maps, entry, self.remaining_shared_bytes)?;
            self.remaining_shared_bytes -= tail.pages.len() * PAGE_BYTES;
        }
        self.space.mappings.push(SavedMapping {
            range,
            protection: entry.protection,
            is_shared: entry.is_shared,
            backing: backing.unwrap_or(if is_file_copy {
                Backing::FileCopy
            } else {
                Backing::Zeros
            }),
            saved_bytes: extents.iter().map(Range::len).sum(),
            guard_pages,
            modified_pages,
            hidden_pages,
            tail,
        });
        self.space.extents.extend(extents.into_iter().filter(|extent| !extent.is_empty()));
        Ok(())
    }

    fn is_large_and_untouched(&mut self, range: &Range<usize>) -> io::Result<bool> {
        if range.len() <= MAX_SCANNED_BYTES {
            return Ok(false);
        }
        let statistics = match &mut self.statistics {
            Some(statistics) => statistics,
            unread => unread.insert(MappingStatistics::read()?),
        };
        let get_bytes = |key| statistics.get_bytes(range.start, key);
        Ok(get_bytes("Anonymous:")? + get_bytes("Swap:")? == 0)
    }
}
