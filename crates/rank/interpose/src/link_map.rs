//! The dynamic loader's list of objects.

use core::ffi::{CStr, c_char};
use core::iter;

const DT_NULL: i64 = 0;
const DT_STRTAB: i64 = 5;
const DT_SYMTAB: i64 = 6;
const DT_GNU_HASH: i64 = 0x6fff_fef5;
const DT_VERSYM: i64 = 0x6fff_fff0;
const HIDDEN_VERSION_FLAG: u16 = 0x8000;

/// An entry of the dynamic section whose value is a string.
#[derive(Clone, Copy)]
pub enum StringTag {
    Needed = 1,
    SharedObjectName = 14,
    Rpath = 15,
    RunPath = 29,
}

#[repr(C)]
struct DynamicEntry {
    tag: i64,
    value: usize,
}

/// The public part of glibc's `struct link_map`. A reference is valid while no object is unloaded.
#[repr(C)]
pub struct LinkMap {
    pub load_address: usize,
    pub name: *mut c_char,
    dynamic_section: *const DynamicEntry,
    next: *const LinkMap,
    previous: *const LinkMap,
}

impl LinkMap {
    /// The name of the executable is empty.
    pub fn get_name(&self) -> &CStr {
        // SAFETY: the loader gives each object a name.
        unsafe { CStr::from_ptr(self.name) }
    }

    /// Yields this object and the later ones.
    pub fn iterate_forward(&self) -> impl Iterator<Item = &Self> {
        // SAFETY: the loader links only valid entries.
        iter::successors(Some(self), |object| unsafe { object.next.as_ref() })
    }

    /// Yields this object and the earlier ones.
    pub fn iterate_backward(&self) -> impl Iterator<Item = &Self> {
        // SAFETY: the loader links only valid entries.
        iter::successors(Some(self), |object| unsafe { object.previous.as_ref() })
    }

    fn list_values(&self, tag: i64) -> impl Iterator<Item = usize> {
        // SAFETY: the section is absent or ends with `DT_NULL`, after which nothing is read.
        let entries =
            (0..).map_while(|index| unsafe { self.dynamic_section.wrapping_add(index).as_ref() });
        entries
            .take_while(|entry| entry.tag != DT_NULL)
            .filter(move |entry| entry.tag == tag)
            .map(|entry| entry.value)
    }

    fn find_table<T>(&self, tag: i64) -> Option<*const T> {
        let table = self.list_values(tag).next()?;
        // The loader relocates the entry only in a writable segment.
        Some(if table < self.load_address { table + self.load_address } else { table } as _)
    }

    pub fn list_strings(&self, tag: StringTag) -> impl Iterator<Item = &CStr> {
        self.list_values(tag as i64).filter_map(|offset| {
            let table = self.find_table::<c_char>(DT_STRTAB)?;
            // SAFETY: the value of such an entry is an offset in the string table.
            Some(unsafe { CStr::from_ptr(table.add(offset)) })
        })
    }

    /// Finds the default version of the symbol `name`, in an object with versions and a GNU hash table.
    pub fn find_symbol(&self, name: &CStr) -> Option<*const libc::Elf64_Sym> {
        let header = self.find_table::<[u32; 4]>(DT_GNU_HASH)?;
        let symbols = self.find_table::<libc::Elf64_Sym>(DT_SYMTAB)?;
        let names = self.find_table::<c_char>(DT_STRTAB)?;
        let versions = self.find_table::<u16>(DT_VERSYM)?;
        let bytes = name.to_bytes().iter();
        let hash =
            bytes.fold(5381_u32, |hash, &byte| hash.wrapping_mul(33).wrapping_add(byte.into()));
        // SAFETY: the loader follows the same tables. A Bloom filter, the buckets and the chains follow
        // the header, and the last hash of a chain is odd.
        unsafe {
            let [bucket_count, first_index, filter_length, _] =
                (*header).map(|field| field as usize);
            let buckets = header.add(1).cast::<usize>().add(filter_length).cast::<u32>();
            let hashes = buckets.add(bucket_count);
            let start = Some(*buckets.add(hash as usize % bucket_count) as usize)
                .filter(|&index| index != 0);
            iter::successors(start, |index| {
                (*hashes.add(index - first_index) & 1 == 0).then_some(index + 1)
            })
            .filter(|&index| *versions.add(index) & HIDDEN_VERSION_FLAG == 0)
            .map(|index| symbols.add(index))
            .find(|&symbol| CStr::from_ptr(names.add((*symbol).st_name as usize)) == name)
        }
    }
}
