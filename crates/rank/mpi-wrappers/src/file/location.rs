//! The name under which a restore finds an open file.

use std::ffi::{CStr, CString, OsStr, c_char};
use std::mem::{MaybeUninit, transmute};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_image::{call_lower, find_lower_symbol};

pub struct Location {
    /// Selects a driver of the MPI library, as in `ufs:`.
    prefix: Vec<u8>,
    /// The path as the application gave it, and the same path from the root.
    paths: Vec<CString>,
    /// The device and the inode in this generation.
    identity: Option<(u64, u64)>,
    /// The element of `paths` that named the file at the last cut.
    path_index: usize,
}

impl Location {
    /// Describes a file that has just been opened as `name` in `directory`.
    pub fn new(name: &CStr, directory: Option<PathBuf>) -> Self {
        let bytes = name.to_bytes();
        let colon = bytes.iter().position(|&byte| byte == b':');
        let prefix_length = colon.filter(|_| read_identity(name).is_none());
        let (prefix, path) = bytes.split_at(prefix_length.map_or(0, |index| index + 1));
        let path = Path::new(OsStr::from_bytes(path));
        // ROMIO would take the text before a colon for a prefix.
        let directory = directory.filter(|path| !path.as_os_str().as_bytes().contains(&b':'));
        let paths =
            [path.into()].into_iter().chain(directory.map(|directory| directory.join(path)));
        let paths = paths.filter_map(|path| CString::new(path.as_os_str().as_bytes()).ok());
        let mut location =
            Self { prefix: prefix.into(), paths: paths.collect(), identity: None, path_index: 0 };
        location.record_identity();
        location
    }

    pub fn record_identity(&mut self) {
        self.identity = read_identity(&self.paths[self.path_index]);
    }

    /// Returns whether the file is a device or a pipe, which rejects `fsync`.
    pub fn is_special_file(&self) -> bool {
        let statuses = self.paths.iter().filter_map(|path| read_status(path));
        statuses
            .filter(|status| self.identity == Some((status.st_dev, status.st_ino)))
            .any(|status| matches!(status.st_mode & libc::S_IFMT, libc::S_IFCHR | libc::S_IFIFO))
    }

    /// Chooses a path that still names the file. An error completes "rank N ...".
    pub fn select_path(&mut self) -> Result<(), String> {
        let is_same_file = |path: &CString| {
            read_identity(path).is_some_and(|found| self.identity.is_none_or(|own| own == found))
        };
        self.path_index = self.paths.iter().rposition(is_same_file).ok_or_else(|| {
            format!("has {:?} open with MPI-IO, which has been removed or renamed", self.paths[0])
        })?;
        Ok(())
    }

    /// Returns the argument for `MPI_File_open`.
    pub fn get_name(&self) -> CString {
        let name = [&self.prefix, self.paths[self.path_index].to_bytes()].concat();
        CString::new(name).expect("both parts come from C strings")
    }
}

fn read_identity(path: &CStr) -> Option<(u64, u64)> {
    read_status(path).map(|status| (status.st_dev, status.st_ino))
}

/// Uses the lower half's `stat`, which sees the staged files and can run while threads are suspended.
fn read_status(path: &CStr) -> Option<libc::stat> {
    type Stat = unsafe extern "C" fn(*const c_char, *mut libc::stat) -> i32;
    let (symbol, mut status) = (find_lower_symbol(c"stat")?, MaybeUninit::<libc::stat>::uninit());
    // SAFETY: `stat` has this type, and fills `status` if it succeeds.
    unsafe {
        let stat = transmute::<*mut libc::c_void, Stat>(symbol.as_ptr());
        (call_lower(|| stat(path.as_ptr(), status.as_mut_ptr())) == 0).then(|| status.assume_init())
    }
}
