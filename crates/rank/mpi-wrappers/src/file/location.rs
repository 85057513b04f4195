//! The name under which a restore finds an open file.

mod fingerprint;

use std::ffi::{CStr, CString, OsStr};
use std::mem::MaybeUninit;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use respare_image::{fail_generation, fail_restore, report_input};
use respare_image_abi::system_call::{check_result, invoke};

use self::fingerprint::Fingerprint;
use crate::abi;
use crate::function::call_lower_symbol;

/// Open MPI writes the name, `.locktest.`, a rank and a null byte to a buffer of 256 bytes.
const MAX_OPEN_MPI_NAME_LENGTH: usize = 235;

/// As in `open_files.rs` of `respare-output-client`.
const STAGING_MARKER: &[u8] = b"/.respare/staging-";

pub struct Location {
    /// Selects a driver of the MPI library, as in `ufs:`.
    prefix: Vec<u8>,
    /// The path as the application gave it, the same path from the root, and that without symbolic links.
    paths: Vec<CString>,
    /// The working directory at the time of the open, if the application gave a relative path.
    directory: Option<CString>,
    /// The device and the inode in this generation.
    identity: Option<(u64, u64)>,
    /// The numbers that staging keeps for the name when it makes a working copy.
    staged_identity: Option<(u64, u64)>,
    /// The element of `paths` that named the file at the last cut.
    path_index: usize,
    /// The result of [`read_version`] at the last cut, if the file was an input.
    input_version: Option<[i64; 3]>,
    /// `None` once the file has changed, or a cut has found it to be no temporary input.
    fingerprint: Option<Fingerprint>,
    /// Whether the last cut has found the file open only for reading.
    is_read_only: bool,
    /// The kernel's path of the file at the last cut, if that was a working copy.
    working_copy: Option<CString>,
}

impl Location {
    /// Describes a file that has just been opened as `name` in `directory`.
    pub fn new(name: &CStr, directory: Option<PathBuf>, is_deleted_on_close: bool) -> Self {
        let bytes = name.to_bytes();
        let colon = bytes.iter().position(|&byte| byte == b':');
        let prefix_length = colon.filter(|_| read_identity(name).is_none());
        let (prefix, path) = bytes.split_at(prefix_length.map_or(0, |index| index + 1));
        let path = Path::new(OsStr::from_bytes(path));
        // ROMIO would take the text before a colon for a prefix.
        let directory = directory.filter(|path| !path.as_os_str().as_bytes().contains(&b':'));
        let base = directory.as_ref().filter(|_| path.is_relative());
        let base = base.and_then(|base| CString::new(base.as_os_str().as_bytes()).ok());
        let paths =
            [path.into()].into_iter().chain(directory.map(|directory| directory.join(path)));
        let paths = paths.filter_map(|path| CString::new(path.as_os_str().as_bytes()).ok());
        let mut location = Self {
            prefix: prefix.into(),
            paths: paths.collect(),
            directory: base,
            identity: None,
            staged_identity: None,
            path_index: 0,
            input_version: None,
            fingerprint: None,
            is_read_only: false,
            working_copy: None,
        };
        // `MPI_File_close` must remove a link itself, and not its target.
        let resolved_path = match is_deleted_on_close {
            true => path
                .file_name()
                .and_then(|name| Some(resolve_path(&path.with_file_name("."))?.join(name))),
            false => resolve_path(path),
        };
        let resolved_path =
            resolved_path.and_then(|it| CString::new(it.into_os_string().into_vec()).ok());
        location.paths.extend(resolved_path.filter(|path| {
            let length = prefix.len() + path.count_bytes();
            !path.as_bytes().contains(&b':')
                && (!abi::is_open_mpi() || length <= MAX_OPEN_MPI_NAME_LENGTH)
        }));
        location.fingerprint = location.paths.last().and_then(|path| Fingerprint::read(path));
        location.record_identity();
        location
    }

    pub fn record_identity(&mut self) {
        self.identity = read_identity(&self.paths[self.path_index]);
        self.staged_identity = read_staged_identity(&self.paths[self.path_index]);
        if let Some(fingerprint) = &mut self.fingerprint {
            fingerprint.record_version(&self.paths[self.path_index]);
        }
    }

    /// Returns whether the file is a device or a pipe, which rejects `fsync`.
    pub fn is_special_file(&self) -> bool {
        let statuses = self.paths.iter().filter_map(|path| read_status(path));
        statuses
            .filter(|status| self.identity == Some((status.st_dev, status.st_ino)))
            .any(|status| matches!(status.st_mode & libc::S_IFMT, libc::S_IFCHR | libc::S_IFIFO))
    }

    /// Chooses a path that still names the file. For a reader, that can also be a working copy, whose changes
    /// the agent checks. An error completes "rank N ...".
    pub fn select_path(&mut self, is_read_only: bool) -> Result<(), String> {
        let is_same_file = |path: &CString| {
            read_identity(path).is_some_and(|found| self.identity.is_none_or(|own| own == found))
                || is_read_only
                    && self
                        .staged_identity
                        .is_some_and(|own| read_staged_identity(path) == Some(own))
        };
        self.path_index = self.paths.iter().rposition(is_same_file).ok_or_else(|| {
            format!("has {:?} open with MPI-IO, which has been removed or renamed", self.paths[0])
        })?;
        Ok(())
    }

    /// Records the version of a file that is open only for reading, unless a restore rolls that file back.
    /// An error completes "rank N ...".
    pub fn record_input(&mut self) -> Result<(), String> {
        let path = &self.paths[self.path_index];
        let describe_error = || format!("cannot examine {path:?}, which it has open with MPI-IO");
        let is_input = report_input(path).ok_or_else(describe_error)?;
        self.input_version =
            is_input.then(|| read_version(path).ok_or_else(describe_error)).transpose()?;
        self.fingerprint
            .take_if(|it| is_input || self.working_copy.is_some() || !it.is_current(path));
        self.is_read_only = true;
        Ok(())
    }

    /// Ends the restore unless the name still leads to the input of the cut.
    pub fn check_input(&self) {
        let path = &self.paths[self.path_index];
        if self.is_read_only && self.fingerprint.as_ref().is_some_and(|it| !it.matches(path)) {
            fail_restore(&format!(
                "the temporary input {path:?}, which it has open with MPI-IO, was removed or has other \
                 content than at the checkpoint"
            ));
        } else if self.input_version.is_some_and(|version| read_version(path) != Some(version)) {
            fail_restore(&format!(
                "the input {path:?}, which it has open with MPI-IO, was removed or has another size \
                 or modification time than at the checkpoint"
            ));
        }
    }

    /// Call it after [`Self::select_path`].
    pub fn record_working_copy(&mut self) {
        let is_staged = |path: &CString| {
            path.as_bytes().windows(STAGING_MARKER.len()).any(|it| it == STAGING_MARKER)
        };
        self.working_copy = read_kernel_path(&self.paths[self.path_index]).filter(is_staged);
    }

    /// Ends the restore unless the name still leads to the file of the cut. Staging maps the path of an earlier
    /// working copy to that file, even if another process has moved or replaced it.
    pub fn check_working_copy(&self) {
        let path = &self.paths[self.path_index];
        if self
            .working_copy
            .as_ref()
            .is_some_and(|copy| read_staged_identity(copy) != read_staged_identity(path))
        {
            fail_restore(&format!(
                "{path:?}, which it has open with MPI-IO, was moved, removed or replaced since the checkpoint"
            ));
        }
    }

    /// Tells the agent that another restore of the same image needs the input too.
    pub fn report_restored_input(&self) {
        if self.input_version.is_some() {
            report_input(&self.paths[self.path_index]);
        }
    }

    /// Returns the permissions of the file, if they keep this process from opening it.
    pub fn find_denying_permissions(&self, is_writable: bool) -> Option<u32> {
        let path = &self.paths[self.path_index];
        let access = if is_writable { libc::R_OK | libc::W_OK } else { libc::R_OK };
        // SAFETY: `path` is a C string.
        let result = unsafe {
            call_lower_symbol(c"access", [path.as_ptr() as usize, access as usize, 0, 0])
        }?;
        (result as i32 != 0).then(|| read_status(path))?.map(|status| status.st_mode & 0o7777)
    }

    /// If the file is another user's, `MPI_File_open` reports the lack of access.
    pub fn set_permissions(&self, permissions: u32) {
        let path = &self.paths[self.path_index];
        // SAFETY: `path` is a C string.
        unsafe {
            call_lower_symbol(c"chmod", [path.as_ptr() as usize, permissions as usize, 0, 0])
        };
    }

    fn get_name(&self, path_index: usize) -> CString {
        let name = [&self.prefix, self.paths[path_index].to_bytes()].concat();
        CString::new(name).expect("both parts come from C strings")
    }

    /// Calls `open_file` with the argument for `MPI_File_open`. If the absolute name is too long for
    /// the library, that is the application's name, in the directory in which it was opened.
    pub fn open_with(&self, open_file: impl FnOnce(&CStr)) {
        let name = self.get_name(self.path_index);
        let is_too_long = abi::is_open_mpi() && name.count_bytes() > MAX_OPEN_MPI_NAME_LENGTH;
        let Some(directory) =
            self.directory.as_ref().filter(|_| is_too_long && self.path_index > 0)
        else {
            return open_file(&name);
        };
        run_in_directory(directory, || open_file(&self.get_name(0))).unwrap_or_else(|| {
            fail_generation(&format!("cannot change to and from {directory:?} to open {name:?}"))
        });
    }
}

/// Changes the working directory during `run`, with the lower half's functions like [`read_status`].
fn run_in_directory(directory: &CStr, run: impl FnOnce()) -> Option<()> {
    let mut buffer = vec![0_u8; libc::PATH_MAX as usize];
    let arguments = [buffer.as_mut_ptr() as usize, buffer.len(), 0, 0];
    // SAFETY: `getcwd` writes at most `buffer.len()` bytes.
    unsafe { call_lower_symbol(c"getcwd", arguments) }.filter(|&address| address != 0)?;
    let change_directory = |path: &CStr| {
        // SAFETY: `path` is a C string.
        let result = unsafe { call_lower_symbol(c"chdir", [path.as_ptr() as usize, 0, 0, 0]) }?;
        (result as i32 == 0).then_some(())
    };
    change_directory(directory)?;
    run();
    change_directory(CStr::from_bytes_until_nul(&buffer).ok()?)
}

/// Uses the lower half's `realpath`, which sees the staged links.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = CString::new(path.as_os_str().as_bytes()).ok()?;
    let mut buffer = vec![0_u8; libc::PATH_MAX as usize];
    let arguments = [path.as_ptr() as usize, buffer.as_mut_ptr() as usize, 0, 0];
    // SAFETY: `realpath` writes at most `PATH_MAX` bytes.
    unsafe { call_lower_symbol(c"realpath", arguments) }.filter(|&address| address != 0)?;
    Some(OsStr::from_bytes(CStr::from_bytes_until_nul(&buffer).ok()?.to_bytes()).into())
}

/// Returns the path of the file that staging opens for `path`.
fn read_kernel_path(path: &CStr) -> Option<CString> {
    // Closing another kind of descriptor would release the POSIX locks on the file.
    let flags = (libc::O_PATH | libc::O_CLOEXEC) as usize;
    let mut buffer = vec![0_u8; libc::PATH_MAX as usize];
    // SAFETY: the calls get C strings, and `readlink` writes at most `buffer.len()` bytes.
    unsafe {
        let descriptor = call_lower_symbol(c"open", [path.as_ptr() as usize, flags, 0, 0])? as i32;
        let link = (descriptor >= 0).then(|| format!("/proc/self/fd/{descriptor}\0"))?;
        let arguments = [link.as_ptr() as usize, buffer.as_mut_ptr() as usize, buffer.len()];
        let length = check_result(invoke(libc::SYS_readlink, arguments));
        call_lower_symbol(c"close", [descriptor as usize, 0, 0, 0]);
        CString::new(&buffer[..length.ok()?]).ok()
    }
}

/// Returns the size, and the seconds and nanoseconds of the modification time.
fn read_version(path: &CStr) -> Option<[i64; 3]> {
    read_status(path).map(|status| [status.st_size, status.st_mtime, status.st_mtime_nsec])
}

fn read_identity(path: &CStr) -> Option<(u64, u64)> {
    read_status(path).map(|status| (status.st_dev, status.st_ino))
}

fn read_staged_identity(path: &CStr) -> Option<(u64, u64)> {
    read_status_with(c"respare_read_staged_status", path).map(|it| (it.st_dev, it.st_ino))
}

/// Uses the lower half's `stat`, which sees the staged files and can run while threads are suspended.
fn read_status(path: &CStr) -> Option<libc::stat> {
    read_status_with(c"stat", path)
}

/// `function` has the signature of `stat`.
fn read_status_with(function: &CStr, path: &CStr) -> Option<libc::stat> {
    let mut status = MaybeUninit::<libc::stat>::uninit();
    let arguments = [path.as_ptr() as usize, status.as_mut_ptr() as usize, 0, 0];
    // SAFETY: `stat` fills `status` if it succeeds.
    unsafe { (call_lower_symbol(function, arguments)? as i32 == 0).then(|| status.assume_init()) }
}
