//! Lists an MPI library and its dependencies as the application's loader has resolved them.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::os::unix::ffi::{OsStrExt, OsStringExt};

const DT_NEEDED: usize = 1;
const DT_STRTAB: usize = 5;

/// The public part of glibc's `struct link_map`.
#[repr(C)]
struct LinkMap {
    base: usize,
    path: *const c_char,
    /// Pairs of a tag and a value, up to tag 0.
    dynamic_section: *const [usize; 2],
}

/// Returns the absolute paths of the loaded `library` and all that it needs, each after its own
/// dependencies.
pub(crate) fn list_in_load_order(library: &CStr) -> Vec<CString> {
    let mut paths = Vec::new();
    visit_library(library, &mut Vec::new(), &mut paths);
    paths
}

pub(crate) fn is_loaded(name: &CStr) -> bool {
    find_link_map(name).is_some()
}

fn find_link_map(name: &CStr) -> Option<&'static LinkMap> {
    let mut map: *const LinkMap = std::ptr::null();
    // SAFETY: the handle is never closed, so the object and its link map stay.
    unsafe {
        let handle = libc::dlopen(name.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        if !handle.is_null() {
            libc::dlinfo(handle, libc::RTLD_DI_LINKMAP, (&raw mut map).cast());
        }
        map.as_ref()
    }
}

fn visit_library(name: &CStr, visited_bases: &mut Vec<usize>, paths: &mut Vec<CString>) {
    let Some(map) = find_link_map(name).filter(|map| !visited_bases.contains(&map.base)) else {
        return;
    };
    visited_bases.push(map.base);
    // SAFETY: the section ends with tag 0. The loader has made the address of the string table
    // absolute, and the entries are offsets of strings in it.
    let path = unsafe {
        let entries = (0..).map(|index| *map.dynamic_section.add(index));
        let entries = entries.take_while(|[tag, _]| *tag != 0);
        let strings = entries.clone().find(|[tag, _]| *tag == DT_STRTAB).unwrap_or_default()[1];
        for [_, offset] in entries.filter(|[tag, _]| *tag == DT_NEEDED) {
            visit_library(CStr::from_ptr((strings + offset) as _), visited_bases, paths);
        }
        OsStr::from_bytes(CStr::from_ptr(map.path).to_bytes())
    };
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    paths.extend(CString::new(path.into_os_string().into_vec()));
}
