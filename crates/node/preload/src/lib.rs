//! Preloads a shared library into child processes from a memfd, so that it needs no installation.

#![forbid(unsafe_code)]

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::process::{self, Command};

use rustix::fs::{MemfdFlags, memfd_create};

pub const PRELOAD_VARIABLE: &str = "LD_PRELOAD";

/// Returns the value that the variable `name` will have in `command`.
pub fn get_variable(command: &Command, name: &str) -> Option<OsString> {
    let configured = command.get_envs().find(|(other, _)| *other == name);
    configured.map_or_else(|| std::env::var_os(name), |(_, value)| value.map(Into::into))
}

/// Makes `command` preload `libraries` first, in place of the list `inherited`. A list that was set for the
/// command alone has precedence, as `-x` of one application has under `mpiexec`.
pub fn replace_inherited_libraries(command: &mut Command, inherited: &OsStr, libraries: &OsStr) {
    let list = get_variable(command, PRELOAD_VARIABLE).unwrap_or_default();
    if let Some(added) = list.as_bytes().strip_prefix(inherited.as_bytes())
        && added.first().is_none_or(|&byte| byte == b' ')
    {
        command.env(PRELOAD_VARIABLE, OsString::from_iter([libraries, OsStr::from_bytes(added)]));
    }
}

/// It must outlive every process that is to load it.
pub struct PreloadLibrary(File);

impl PreloadLibrary {
    /// Creates the library from the bytes of a shared object.
    pub fn create(bytes: &[u8]) -> io::Result<Self> {
        let mut file = File::from(memfd_create("respare-preload", MemfdFlags::CLOEXEC)?);
        file.write_all(bytes).map(|()| Self(file))
    }

    /// Returns the path by which other processes can open the library.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd())
    }

    /// Appends the library to those that `command` already preloads.
    pub fn add_to_command(&self, command: &mut Command) {
        let mut list = get_variable(command, PRELOAD_VARIABLE).unwrap_or_default();
        list.push(format!(" {}", self.get_path()));
        command.env(PRELOAD_VARIABLE, list);
    }
}
