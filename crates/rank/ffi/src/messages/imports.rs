//! Finds and replaces the addresses through which loaded objects call functions of other objects.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{io, slice};

use libc::{Elf64_Phdr, Elf64_Sym, dl_phdr_info};

const DT_PLTRELSZ: usize = 2;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;

#[repr(C)]
struct Relocation {
    offset: usize,
    /// The symbol's index is in the upper half.
    information: usize,
    addend: isize,
}

/// A word that holds the address of `name`, which `object_path` uses and does not define.
pub(super) struct Import {
    /// Empty for the executable.
    pub object_path: CString,
    pub name: String,
    /// Whether `dlsym` gives a stub in the executable that jumps through this word.
    pub has_public_stub: bool,
    address: usize,
    is_read_only: bool,
}

impl Import {
    /// Returns the address of `name` as this object sees it, also after a local `dlopen`.
    pub fn find_symbol(&self, name: &str) -> Option<usize> {
        let name = CString::new(name).ok()?;
        let find_in = |handle| {
            // SAFETY: `name` is a C string, and `handle` is open or `RTLD_DEFAULT`.
            Some(unsafe { libc::dlsym(handle, name.as_ptr()) } as usize).filter(|&word| word != 0)
        };
        find_in(libc::RTLD_DEFAULT).or_else(|| {
            let flags = libc::RTLD_LAZY | libc::RTLD_NOLOAD;
            // SAFETY: the call loads nothing. The reference stays, as the address is kept.
            find_in(unsafe { libc::dlopen(self.object_path.as_ptr(), flags) })
        })
    }

    /// # Safety
    /// The object is still loaded, and `function` has the signature of `self.name`.
    pub unsafe fn redirect(&self, function: usize) -> io::Result<()> {
        let page_bytes = get_page_bytes();
        let page = (self.address / page_bytes * page_bytes) as *mut c_void;
        let protect_page = |protection| {
            // SAFETY: the page holds relocated data, and stays readable.
            match self.is_read_only && unsafe { libc::mprotect(page, page_bytes, protection) } != 0
            {
                true => Err(io::Error::last_os_error()),
                false => Ok(()),
            }
        };
        protect_page(libc::PROT_READ | libc::PROT_WRITE)?;
        // SAFETY: the word is aligned and writable, and either value is valid for other threads.
        unsafe { AtomicUsize::from_ptr(self.address as _) }.store(function, Ordering::Release);
        protect_page(libc::PROT_READ)
    }
}

fn get_page_bytes() -> usize {
    // SAFETY: the call takes and returns integers.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Returns the imports of all loaded objects whose names start with `MPI_` or `PMPI_`.
pub(super) fn list_mpi_imports() -> Vec<Import> {
    unsafe extern "C" fn visit(object: *mut dl_phdr_info, _: usize, list: *mut c_void) -> c_int {
        // SAFETY: the loader passes a loaded object, and the list from below.
        unsafe { append_imports(&*object, &mut *list.cast()) };
        0
    }
    let mut imports = Vec::<Import>::new();
    // SAFETY: `visit` gets a list that outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut imports).cast()) };
    imports
}

/// # Safety
/// `object` stays loaded during the call.
unsafe fn append_imports(object: &dl_phdr_info, imports: &mut Vec<Import>) -> Option<()> {
    let base = object.dlpi_addr as usize;
    // SAFETY: the loader describes its own table.
    let segments = unsafe { slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
    let get_range = |segment: &Elf64_Phdr| {
        let start = base + segment.p_vaddr as usize;
        start..start + segment.p_memsz as usize
    };
    let find_range = |kind| segments.iter().find(|segment| segment.p_type == kind).map(get_range);
    let dynamic = find_range(libc::PT_DYNAMIC)?;
    // SAFETY: this segment consists of pairs of a tag and a value.
    let entries =
        unsafe { slice::from_raw_parts(dynamic.start as *const [usize; 2], dynamic.len() / 16) };
    let find_value = |tag| entries.iter().find(|entry| entry[0] == tag).map(|entry| entry[1]);
    // glibc relocates these entries unless the segment is read-only.
    let find_address =
        |tag| find_value(tag).map(|value| if value < base { base + value } else { value });
    let (names, symbols) = (find_address(DT_STRTAB)?, find_address(DT_SYMTAB)? as *const Elf64_Sym);
    // The loader protects only whole pages of this segment.
    let read_only = find_range(libc::PT_GNU_RELRO).unwrap_or_default();
    let read_only = read_only.start..read_only.end / get_page_bytes() * get_page_bytes();
    for (table_tag, size_tag) in [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)] {
        let Some((table, size)) = find_address(table_tag).zip(find_value(size_tag)) else {
            continue;
        };
        // SAFETY: the dynamic segment describes this table.
        let relocations = unsafe {
            slice::from_raw_parts(table as *const Relocation, size / size_of::<Relocation>())
        };
        for relocation in relocations.iter().filter(|relocation| relocation.addend == 0) {
            // SAFETY: a relocation names an entry of the symbol table, and that a string.
            let (symbol, name) = unsafe {
                let symbol = &*symbols.add(relocation.information >> 32);
                (symbol, CStr::from_ptr((names + symbol.st_name as usize) as *const c_char))
            };
            let address = base + relocation.offset;
            let is_mpi =
                [&b"MPI_"[..], b"PMPI_"].iter().any(|start| name.to_bytes().starts_with(start));
            let is_data = |segment: &Elf64_Phdr| {
                segment.p_flags & libc::PF_W != 0 && get_range(segment).contains(&address)
            };
            if is_mpi
                && symbol.st_shndx == 0
                && address.is_multiple_of(8)
                && segments.iter().any(is_data)
            {
                imports.push(Import {
                    // SAFETY: every object has a name.
                    object_path: unsafe { CStr::from_ptr(object.dlpi_name) }.into(),
                    name: name.to_string_lossy().into(),
                    has_public_stub: symbol.st_value != 0,
                    address,
                    is_read_only: read_only.contains(&address),
                });
            }
        }
    }
    Some(())
}
