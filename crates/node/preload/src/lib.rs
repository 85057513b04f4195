//! Preloads a shared library into child processes from a memfd, so that it needs no installation.

#![forbid(unsafe_code)]

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::process::{self, Command};

use rustix::fs::{MemfdFlags, memfd_create};

const PRELOAD_VARIABLE: &str = "LD_PRELOAD";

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
        let configured = command.get_envs().find(|(name, _)| *name == PRELOAD_VARIABLE);
        let mut list = configured
            .map_or_else(|| std::env::var_os(PRELOAD_VARIABLE), |(_, value)| value.map(Into::into))
            .unwrap_or_default();
        list.push(format!(" {}", self.get_path()));
        command.env(PRELOAD_VARIABLE, list);
    }
}
