//! Starts the executables with which the job began, even after a build or an installation has put
//! other files at their paths.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::IntoRawFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use respare_agent::ChildCommand;
use respare_process_manager::Application;
use respare_process_manager::own_executable::find_own_executable;
use respare_types::Rank;
use serde::{Deserialize, Serialize};

/// Returns a command that runs the executable of this process.
pub fn create_own_command() -> io::Result<Command> {
    let path = std::env::current_exe()?;
    // The path names the process in `ps`. That of a replaced file ends with " (deleted)".
    let mut command =
        Command::new(if path.exists() { path.clone() } else { find_own_executable() });
    command.arg0(path);
    Ok(command)
}

/// Returns the file that the ranks of `application` execute. If only its own `PATH` finds that, its
/// `program` becomes the file's path.
pub fn resolve_program(application: &mut Application) -> anyhow::Result<PathBuf> {
    let mut directory = std::env::current_dir().context("cannot find the current directory")?;
    let mut location = "here".to_owned();
    if let Some(path) = &application.working_directory {
        std::fs::metadata(path)
            .and_then(|_| Path::new(path).join(".").metadata())
            .with_context(|| format!("cannot use -wdir {}", path.display()))?;
        directory.push(path);
        location = format!("in -wdir {}", path.display());
    }
    let own_search_path = application.variables.iter().rfind(|(name, _)| name == "PATH");
    let search_path = own_search_path.map(|(_, value)| value.clone()).or(std::env::var_os("PATH"));
    let name = &application.program;
    let path = which::which_in(name, search_path, directory).ok().with_context(|| {
        format!("the program {} is not an executable file, {location} or on PATH", name.display())
    })?;
    if own_search_path.is_some() && !name.as_encoded_bytes().contains(&b'/') {
        application.program = std::path::absolute(&path)?.into();
    }
    Ok(path)
}

/// A program that the process which has inspected it holds open until it exits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldProgram {
    rank_ranges: Vec<Range<u32>>,
    path: OsString,
    inode: u64,
    descriptor_path: PathBuf,
}

impl HeldProgram {
    pub fn new(rank_ranges: Vec<Range<u32>>, path: PathBuf, file: File) -> io::Result<Self> {
        let inode = file.metadata()?.ino();
        let descriptor_path = format!("/proc/{}/fd/{}", std::process::id(), file.into_raw_fd());
        let (path, descriptor_path) = (path.into(), descriptor_path.into());
        Ok(Self { rank_ranges, path, inode, descriptor_path })
    }

    /// Lets `child` execute the held file, if it runs this program and that has been replaced or removed.
    pub fn configure_rank(&self, rank: Rank, child: &mut ChildCommand) {
        if !self.rank_ranges.iter().any(|ranks| ranks.contains(&rank.0)) {
            return;
        }
        match std::fs::metadata(&self.path) {
            Ok(metadata) if metadata.ino() != self.inode => {}
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                child.is_program_removed = true;
            }
            _ => return,
        }
        child.executable = Some(self.descriptor_path.clone());
    }
}
