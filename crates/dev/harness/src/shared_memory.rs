//! Finds the shared memory that a job leaves behind.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use anyhow::Result;
use procfs::process::{FDTarget, MMapPath, Process};
use tempfile::TempDir;

use crate::network::run_command;

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";

/// The entries of /dev/shm that belong to one job.
pub enum SharedMemory {
    /// The job sees this directory as /dev/shm, so no entry is missed.
    Private(TempDir),
    /// Without the privilege to mount: the entries that its processes used when they were sampled.
    Sampled(BTreeSet<PathBuf>),
}

/// Returns the words that run a command, under the same pid, with `directory` as its /dev/shm.
fn create_mount_prefix(directory: &Path) -> Vec<OsString> {
    let script = format!(r#"mount --bind "$0" {SHARED_MEMORY_DIRECTORY} && exec "$@""#);
    let words = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", &script];
    words.into_iter().map(Into::into).chain([directory.into()]).collect()
}

impl SharedMemory {
    pub fn create() -> Result<Self> {
        static CAN_MOUNT: LazyLock<bool> = LazyLock::new(|| {
            let prefix = create_mount_prefix(Path::new(SHARED_MEMORY_DIRECTORY));
            run_command(Command::new(&prefix[0]).args(&prefix[1..]).arg("true")).is_ok()
        });
        Ok(match *CAN_MOUNT {
            true => Self::Private(TempDir::with_prefix_in("trial-", SHARED_MEMORY_DIRECTORY)?),
            false => Self::Sampled(BTreeSet::new()),
        })
    }

    /// Returns the words that must precede the job's command.
    pub fn get_command_prefix(&self) -> Vec<OsString> {
        match self {
            Self::Private(directory) => create_mount_prefix(directory.path()),
            Self::Sampled(_) => Vec::new(),
        }
    }

    pub fn sample_processes(&mut self, pids: Vec<u32>) {
        if let Self::Sampled(paths) = self {
            paths.extend(pids.into_iter().flat_map(list_used_entries));
        }
    }

    /// Returns the job's entries that exist now.
    pub fn list_entries(&self) -> Result<Vec<PathBuf>> {
        match self {
            Self::Private(directory) => fs::read_dir(directory)?.map(|it| Ok(it?.path())).collect(),
            Self::Sampled(paths) => Ok(paths.iter().filter(|it| it.exists()).cloned().collect()),
        }
    }
}

/// Returns the entries of /dev/shm that the process `pid` has open, has mapped, works in or
/// has as an argument.
fn list_used_entries(pid: u32) -> BTreeSet<PathBuf> {
    let Ok(process) = Process::new(pid as i32) else { return BTreeSet::new() };
    let directory = Path::new(SHARED_MEMORY_DIRECTORY);
    // The MPI fence lists the RAM directory of every job on the host. A job's own RAM directory is
    // an argument of its `respare cleanup` process.
    let is_listed_directory = |path: &Path| path.parent() == Some(directory) && !path.is_file();
    let mut paths = Vec::from_iter(process.cwd());
    paths.extend(process.cmdline().into_iter().flatten().map(PathBuf::from));
    for descriptor in process.fd().into_iter().flatten().flatten() {
        if let FDTarget::Path(path) = descriptor.target
            && !is_listed_directory(&path)
        {
            paths.push(path);
        }
    }
    for mapping in process.maps().into_iter().flatten() {
        if let MMapPath::Path(path) = mapping.pathname {
            paths.push(path);
        }
    }
    let names = paths.iter().filter_map(|path| path.strip_prefix(directory).ok()?.iter().next());
    names.map(|name| directory.join(name)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn privileged_private_directory_shows_an_entry_of_an_exited_process() {
        let shared_memory = SharedMemory::create().unwrap();
        assert!(shared_memory.list_entries().unwrap().is_empty());
        let prefix = shared_memory.get_command_prefix();
        let (program, arguments) = prefix.split_first().expect("mounting needs root");
        let mut command = Command::new(program);
        run_command(command.args(arguments).args(["touch", "/dev/shm/leaked"])).unwrap();
        let entries = shared_memory.list_entries().unwrap();
        assert!(matches!(&entries[..], [path] if path.ends_with("leaked")), "{entries:?}");
    }
}
