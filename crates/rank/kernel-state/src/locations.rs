//! Decides by its directory what a restore finds at a path.

use std::env;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use respare_output_client::open_files::STAGING_MARKER;
use respare_output_client::protocol::{
    LAUNCH_DIRECTORY_VARIABLE, OUTPUT_DIRECTORY_VARIABLE, UNPROTECTED_DIRECTORIES_VARIABLE,
};
use respare_rank_ipc::environment;

/// The kernel takes the times of files from a coarse clock.
const MAX_TIMESTAMP_LAG: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    /// In the output directory, which a restore rolls back. `is_published` is `false` for the
    /// working copies and directory listings of a generation.
    Output { is_published: bool },
    /// The job does not change it, and every node has it.
    Input,
    /// Another node does not have it.
    NodeLocal,
    /// The user has accepted that a restore does not roll it back.
    Unprotected,
    /// The kernel generates its content.
    Generated,
}

pub struct Locations {
    /// The innermost directory that contains a path decides; among equal ones, the last.
    directories: Vec<(PathBuf, Location)>,
    is_staged: bool,
    /// Those that [`Self::treat_local_files_as_inputs`] has changed.
    local_directories: Vec<PathBuf>,
    /// The inodes of the pipes to the agent.
    pub stream_inodes: [Option<u64>; 2],
    /// When the rank's first process started. An older file is not its work.
    pub first_start_time: SystemTime,
}

impl Locations {
    pub fn from_environment(first_start_time: SystemTime) -> Self {
        let mut directories = Vec::new();
        let mut add_directory = |path: PathBuf, location| directories.push((path, location));
        let unprotected_list = env::var_os(UNPROTECTED_DIRECTORIES_VARIABLE).unwrap_or_default();
        for path in env::split_paths(&unprotected_list).filter(|path| path.is_absolute()) {
            add_directory(path, Location::Unprotected);
        }
        let temporary_directory = env::temp_dir().canonicalize().ok();
        let local_directories = ["/tmp", "/var/tmp", "/dev", "/run"].map(PathBuf::from);
        for path in local_directories.into_iter().chain(temporary_directory) {
            add_directory(path, Location::NodeLocal);
        }
        for path in ["/proc", "/sys"] {
            add_directory(path.into(), Location::Generated);
        }
        if let Some(path) = env::var_os(LAUNCH_DIRECTORY_VARIABLE) {
            add_directory(path.into(), Location::Input);
        }
        if let Some(path) = env::var_os(OUTPUT_DIRECTORY_VARIABLE).map(PathBuf::from) {
            add_directory(path.join(".respare"), Location::Output { is_published: false });
            add_directory(path, Location::Output { is_published: true });
        }
        let stream_inodes = [environment::STDOUT_INODE, environment::STDERR_INODE]
            .map(|name| env::var(name).ok()?.parse().ok());
        let is_staged = env::var_os(LAUNCH_DIRECTORY_VARIABLE).is_some();
        Self {
            directories,
            is_staged,
            local_directories: Vec::new(),
            stream_inodes,
            first_start_time,
        }
    }

    pub fn treat_local_files_as_inputs(&mut self) {
        for (path, location) in self.directories.iter_mut().filter(|it| it.1 == Location::NodeLocal)
        {
            *location = Location::Input;
            self.local_directories.push(path.clone());
        }
    }

    pub fn is_older_than_job(&self, modification_time: SystemTime) -> bool {
        modification_time + MAX_TIMESTAMP_LAG < self.first_start_time
    }

    /// Returns whether publication can replace the input at `path`, which is then outside the
    /// launch directory.
    pub fn is_published_in_place(&self, path: &Path) -> bool {
        self.directories.iter().all(|(directory, _)| !path.starts_with(directory))
    }

    /// Returns whether no lost step can have replaced the entry at `path`, since staging covers it. A hidden
    /// directory outside the launch directory can be a cache, which it does not.
    pub fn is_kept_by_rollback(&self, path: &Path) -> bool {
        let is_hidden = path.iter().any(|name| name.as_encoded_bytes().starts_with(b"."));
        self.is_staged
            && matches!(
                self.classify_path(path),
                Location::Input | Location::Output { is_published: true }
            )
            && !(is_hidden && self.is_published_in_place(path))
            && self.find_directory(path).is_none_or(|(it, _)| !self.local_directories.contains(it))
    }

    pub fn classify_path(&self, path: &Path) -> Location {
        // A staging directory can be on any file system.
        if path.to_string_lossy().contains(STAGING_MARKER) {
            return Location::Output { is_published: false };
        }
        self.find_directory(path).map_or(Location::Input, |&(_, location)| location)
    }

    fn find_directory(&self, path: &Path) -> Option<&(PathBuf, Location)> {
        let matches = self.directories.iter().filter(|(directory, _)| path.starts_with(directory));
        matches.max_by_key(|(directory, _)| directory.as_os_str().len())
    }
}
