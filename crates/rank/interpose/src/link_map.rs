//! The dynamic loader's list of objects.

use core::ffi::{CStr, c_char};
use core::iter;

const DT_NULL: i64 = 0;
const DT_STRTAB: i64 = 5;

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
    load_address: usize,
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

    pub fn list_strings(&self, tag: StringTag) -> impl Iterator<Item = &CStr> {
        self.list_values(tag as i64).filter_map(|offset| {
            let table = self.list_values(DT_STRTAB).next()?;
            // The loader relocates the entry only in a writable segment.
            let table = if table < self.load_address { table + self.load_address } else { table };
            // SAFETY: the value of such an entry is an offset in the string table.
            Some(unsafe { CStr::from_ptr((table + offset) as *const c_char) })
        })
    }
}
