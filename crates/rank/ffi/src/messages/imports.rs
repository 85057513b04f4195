//! Finds and replaces the addresses through which loaded objects import and export functions.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{io, slice};

use libc::{Elf64_Phdr, Elf64_Sym, dl_phdr_info};

use super::finalization::DISCONNECTION_NAME;
use super::late_objects::NOTIFICATION_NAME;
use crate::dumpable_flag::PRCTL_NAME;

const DT_PLTRELSZ: usize = 2;
const DT_HASH: usize = 4;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;
const DT_GNU_HASH: usize = 0x6fff_fef5;
const SYMBOL_TYPE_MASK: u8 = 0xf;
const STT_FUNC: u8 = 2;

const NAME_PREFIXES: &[&str] =
    &["MPI_", "PMPI_", "ompi_attr_get_", DISCONNECTION_NAME, PRCTL_NAME, NOTIFICATION_NAME];

#[repr(C)]
struct Relocation {
    offset: usize,
    /// The symbol's index is in the upper half.
    information: usize,
    addend: isize,
}

/// An aligned word of a loaded object.
pub(super) struct Word {
    address: usize,
    /// Of its page.
    protection: c_int,
}

/// A word that holds the address of `name`, to which `object_path` refers.
pub(super) struct Import {
    /// Empty for the executable.
    pub object_path: CString,
    pub name: String,
    /// Whether `dlsym` can give an address in that object: its own function, or a stub in the
    /// executable that jumps through this word.
    pub is_defined: bool,
    /// The content of the word when it was listed.
    pub value: usize,
    pub word: Word,
}

/// A function that `object_path` exports.
pub(super) struct Definition {
    pub object_path: CString,
    pub name: String,
    pub address: usize,
    /// The loader adds it to the symbol's value.
    base: usize,
    symbol_value: Word,
}

/// The dynamic segment of a loaded object.
struct DynamicSegment<'a> {
    base: usize,
    entries: &'a [[usize; 2]],
}

impl<'a> DynamicSegment<'a> {
    /// # Safety
    /// `object` has `segments`, and stays loaded while the result exists.
    unsafe fn find(object: &dl_phdr_info, segments: &'a [Elf64_Phdr]) -> Option<Self> {
        let segment = segments.iter().find(|segment| segment.p_type == libc::PT_DYNAMIC)?;
        let range = get_segment_range(object, segment);
        // SAFETY: this segment consists of pairs of a tag and a value.
        let entries = unsafe { slice::from_raw_parts(range.start as *const _, range.len() / 16) };
        Some(Self { base: object.dlpi_addr as usize, entries })
    }

    fn find_value(&self, tag: usize) -> Option<usize> {
        self.entries.iter().find(|entry| entry[0] == tag).map(|entry| entry[1])
    }

    fn find_address(&self, tag: usize) -> Option<usize> {
        // glibc relocates these entries unless the segment is read-only.
        self.find_value(tag).map(|value| if value < self.base { self.base + value } else { value })
    }

    /// Returns the indexes of the symbols that the hash table contains.
    fn find_hashed_indexes(&self) -> Option<Range<usize>> {
        // SAFETY: both kinds of table consist of 32-bit words, and describe their own sizes.
        let read_word = |table: usize, index| unsafe { *(table as *const u32).add(index) } as usize;
        let Some(table) = self.find_address(DT_GNU_HASH) else {
            return Some(0..read_word(self.find_address(DT_HASH)?, 1));
        };
        // The header and the Bloom filter precede the buckets, and the chains follow them.
        let (first_index, buckets_start) = (read_word(table, 1), 4 + 2 * read_word(table, 2));
        let chains_start = buckets_start + read_word(table, 0);
        let buckets = (buckets_start..chains_start).map(|index| read_word(table, index));
        let last_chain = buckets.filter(|&index| index != 0).max()?;
        // The lowest bit marks the end of a chain.
        let is_chain_end =
            |index: &usize| read_word(table, chains_start + index - first_index) & 1 != 0;
        Some(first_index..(last_chain..usize::MAX).find(is_chain_end)? + 1)
    }

    /// Returns the symbol at `index` and its name, if that starts with one of [`NAME_PREFIXES`].
    ///
    /// # Safety
    /// `symbols` and `names` are the addresses of this segment's tables, which contain `index`.
    unsafe fn select_symbol(
        &self,
        [symbols, names]: [usize; 2],
        index: usize,
    ) -> Option<(&'a Elf64_Sym, String)> {
        // SAFETY: an entry of the symbol table names a string.
        let (symbol, name) = unsafe {
            let symbol = &*(symbols as *const Elf64_Sym).add(index);
            (symbol, CStr::from_ptr((names + symbol.st_name as usize) as *const c_char))
        };
        let is_selected =
            NAME_PREFIXES.iter().any(|start| name.to_bytes().starts_with(start.as_bytes()));
        is_selected.then(|| (symbol, name.to_string_lossy().into()))
    }

    fn find_symbol_tables(&self) -> Option<[usize; 2]> {
        Some([self.find_address(DT_SYMTAB)?, self.find_address(DT_STRTAB)?])
    }
}

impl Import {
    /// A lazy import points into its own object until the first call.
    pub fn is_unbound(&self) -> bool {
        find_object_path(self.value).as_ref() == Some(&self.object_path)
    }
}

impl Definition {
    /// Makes each later lookup of this symbol return `function`.
    ///
    /// # Safety
    /// The object is still loaded, and `function` has the signature of `self.name`.
    pub unsafe fn redirect(&self, function: usize) -> io::Result<()> {
        // SAFETY: guaranteed by the caller.
        unsafe { self.symbol_value.write(function.wrapping_sub(self.base)) }
    }
}

impl Word {
    /// Returns `None` unless `address` is aligned, and in one of the `segments` of `object`.
    fn find(object: &dl_phdr_info, segments: &[Elf64_Phdr], address: usize) -> Option<Self> {
        let list_segments = |kind| segments.iter().filter(move |segment| segment.p_type == kind);
        let segment = list_segments(libc::PT_LOAD)
            .find(|segment| get_segment_range(object, segment).contains(&address))?;
        // The loader protects only whole pages of this segment.
        let is_read_only = list_segments(libc::PT_GNU_RELRO).any(|segment| {
            let Range { start, end } = get_segment_range(object, segment);
            (start..end / get_page_bytes() * get_page_bytes()).contains(&address)
        });
        let mut protection = libc::PROT_READ;
        if segment.p_flags & libc::PF_W != 0 && !is_read_only {
            protection |= libc::PROT_WRITE;
        }
        if segment.p_flags & libc::PF_X != 0 {
            protection |= libc::PROT_EXEC;
        }
        address.is_multiple_of(8).then_some(Self { address, protection })
    }

    /// # Safety
    /// The object is still loaded, and `value` is as valid for its readers as the current one.
    pub unsafe fn write(&self, value: usize) -> io::Result<()> {
        let page_bytes = get_page_bytes();
        let page = (self.address / page_bytes * page_bytes) as *mut c_void;
        let is_read_only = self.protection & libc::PROT_WRITE == 0;
        let protect_page = |protection| {
            // SAFETY: the page keeps all its permissions.
            match is_read_only && unsafe { libc::mprotect(page, page_bytes, protection) } != 0 {
                true => Err(io::Error::last_os_error()),
                false => Ok(()),
            }
        };
        protect_page(self.protection | libc::PROT_WRITE)?;
        // SAFETY: the word is aligned and writable, and either value is valid for other threads.
        unsafe { AtomicUsize::from_ptr(self.address as _) }.store(value, Ordering::Release);
        protect_page(self.protection)
    }
}

fn get_page_bytes() -> usize {
    // SAFETY: the call takes and returns integers.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Calls `visit` for each loaded object with its path and its segments. It must not call the loader.
fn visit_objects(mut visit: impl FnMut(&dl_phdr_info, &CStr, &[Elf64_Phdr])) {
    type Visitor<'a> = &'a mut dyn FnMut(&dl_phdr_info, &CStr, &[Elf64_Phdr]);
    unsafe extern "C" fn call_visitor(
        object: *mut dl_phdr_info,
        _: usize,
        visitor: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader passes a loaded object, which has a name, and the visitor from below.
        unsafe {
            let object = &*object;
            let segments = slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            (*visitor.cast::<Visitor>())(object, CStr::from_ptr(object.dlpi_name), segments);
        }
        0
    }
    let mut visitor: Visitor = &mut visit;
    // SAFETY: `call_visitor` gets a visitor that outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(call_visitor), (&raw mut visitor).cast()) };
}

fn get_segment_range(object: &dl_phdr_info, segment: &Elf64_Phdr) -> Range<usize> {
    let start = (object.dlpi_addr as usize).wrapping_add(segment.p_vaddr as usize);
    start..start.wrapping_add(segment.p_memsz as usize)
}

/// Returns the path of the object that contains `address`, which is empty for the executable.
pub(super) fn find_object_path(address: usize) -> Option<CString> {
    find_segment(address).map(|(path, _)| path)
}

/// Returns that path, and the range of the segment that contains `address`.
pub(super) fn find_segment(address: usize) -> Option<(CString, Range<usize>)> {
    let mut result = None;
    visit_objects(|object, path, segments| {
        let loaded = segments.iter().filter(|segment| segment.p_type == libc::PT_LOAD);
        let mut ranges = loaded.map(|segment| get_segment_range(object, segment));
        if let Some(range) = ranges.find(|range| range.contains(&address)) {
            result = Some((path.into(), range));
        }
    });
    result
}

/// Returns the paths in the order of loading.
pub(super) fn list_object_paths() -> Vec<CString> {
    let mut paths = Vec::new();
    visit_objects(|_, path, _| paths.push(path.into()));
    paths
}

/// Returns the words in the data segments of the selected objects that have a selected value.
pub(super) fn list_pointers(
    is_selected_path: impl Fn(&CStr) -> bool,
    is_selected_value: impl Fn(usize) -> bool,
) -> Vec<(Word, usize)> {
    let mut pointers = Vec::new();
    visit_objects(|object, path, segments| {
        let is_data = |it: &&Elf64_Phdr| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W != 0;
        for segment in segments.iter().filter(is_data).filter(|_| is_selected_path(path)) {
            let Range { start, end } = get_segment_range(object, segment);
            for address in (start.next_multiple_of(8)..end / 8 * 8).step_by(8) {
                // SAFETY: the word is aligned, and the loader's lock keeps it mapped.
                let value = unsafe { (address as *const usize).read_volatile() };
                if is_selected_value(value) {
                    pointers.extend(Word::find(object, segments, address).zip(Some(value)));
                }
            }
        }
    });
    pointers
}

/// Returns the imports whose names start with one of [`NAME_PREFIXES`], in the order of their objects.
pub(super) fn list_imports(is_selected_path: impl Fn(&CStr) -> bool) -> Vec<Import> {
    let mut imports = Vec::new();
    visit_objects(|object, path, segments| {
        if is_selected_path(path) {
            // SAFETY: the loader's lock keeps the object loaded.
            unsafe { append_imports(object, path, segments, &mut imports) };
        }
    });
    imports
}

/// Returns the functions of the selected objects whose names start with one of [`NAME_PREFIXES`].
pub(super) fn list_definitions(is_selected_path: impl Fn(&CStr) -> bool) -> Vec<Definition> {
    let mut definitions = Vec::new();
    visit_objects(|object, path, segments| {
        if !is_selected_path(path) {
            return;
        }
        // SAFETY: the loader's lock keeps the object loaded.
        let Some(dynamic) = (unsafe { DynamicSegment::find(object, segments) }) else { return };
        let Some(tables) = dynamic.find_symbol_tables() else { return };
        for index in dynamic.find_hashed_indexes().unwrap_or_default() {
            // SAFETY: the hash table contains only entries of the symbol table.
            if let Some((symbol, name)) = unsafe { dynamic.select_symbol(tables, index) }
                && symbol.st_shndx != 0
                && symbol.st_info & SYMBOL_TYPE_MASK == STT_FUNC
                && let Some(symbol_value) =
                    Word::find(object, segments, &raw const symbol.st_value as usize)
            {
                let (object_path, base) = (path.into(), dynamic.base);
                let address = base.wrapping_add(symbol.st_value as usize);
                definitions.push(Definition { object_path, name, address, base, symbol_value });
            }
        }
    });
    definitions
}

/// # Safety
/// `object` has `segments`, and stays loaded during the call.
unsafe fn append_imports(
    object: &dl_phdr_info,
    path: &CStr,
    segments: &[Elf64_Phdr],
    imports: &mut Vec<Import>,
) -> Option<()> {
    let base = object.dlpi_addr as usize;
    let get_range = |segment: &Elf64_Phdr| get_segment_range(object, segment);
    // SAFETY: the caller guarantees it.
    let dynamic = unsafe { DynamicSegment::find(object, segments) }?;
    let tables = dynamic.find_symbol_tables()?;
    for (table_tag, size_tag) in [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)] {
        let Some((table, size)) = dynamic.find_address(table_tag).zip(dynamic.find_value(size_tag))
        else {
            continue;
        };
        // SAFETY: the dynamic segment describes this table.
        let relocations = unsafe {
            slice::from_raw_parts(table as *const Relocation, size / size_of::<Relocation>())
        };
        for relocation in relocations.iter().filter(|relocation| relocation.addend == 0) {
            // SAFETY: a relocation names an entry of the symbol table.
            let selection = unsafe { dynamic.select_symbol(tables, relocation.information >> 32) };
            let Some((symbol, name)) = selection else { continue };
            let address = base + relocation.offset;
            let is_data = |segment: &Elf64_Phdr| {
                segment.p_flags & libc::PF_W != 0 && get_range(segment).contains(&address)
            };
            if segments.iter().any(is_data)
                && let Some(word) = Word::find(object, segments, address)
                // SAFETY: the word is aligned and loaded. It is 0 for an undefined weak symbol.
                && let value @ 1.. = unsafe { (address as *const usize).read_volatile() }
            {
                imports.push(Import {
                    object_path: path.into(),
                    name,
                    is_defined: symbol.st_value != 0,
                    value,
                    word,
                });
            }
        }
    }
    Some(())
}
