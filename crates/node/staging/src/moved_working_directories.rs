//! Lets a working directory that the job has created follow another process's rename of it.
//!
//! The kernel knows only its working copy, which keeps the old name. A call that starts there gets the name
//! that now has the inode in [`respare_publisher::working_directories`].

use std::ffi::OsStr;
use std::fs::Metadata;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_output_client::open_files::{DELETED_SUFFIX, HIDDEN_DIRECTORY};
use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_publisher::directory::{find_metadata, read_marker, report_damage};
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use respare_publisher::working_directories::{UNPUBLISHED_VALUE, compute_entry_id};
use walkdir::WalkDir;

use crate::workspace::Workspace;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Searches the neighbors of `path` and of its ancestors, and then all of `root`, for the directory with `id`.
fn search_directory(path: &Path, root: &Path, id: u64) -> Option<PathBuf> {
    let deadline = Instant::now() + SEARCH_TIMEOUT;
    let has_id = |path: &PathBuf| {
        path.symlink_metadata().is_ok_and(|it| it.is_dir() && compute_entry_id(&it) == id)
    };
    let neighbors = path.ancestors().zip(path.ancestors().skip(1)).flat_map(|(child, parent)| {
        let rest = path.strip_prefix(child).unwrap_or(path);
        let entries = parent.read_dir().into_iter().flatten().flatten();
        entries.map(move |entry| PathBuf::from_iter(entry.path().iter().chain(rest)))
    });
    let tree = WalkDir::new(root).same_file_system(true).into_iter();
    let tree =
        tree.filter_entry(|it| !it.file_name().as_bytes().starts_with(HIDDEN_DIRECTORY.as_bytes()));
    let candidates = neighbors.chain(tree.flatten().map(walkdir::DirEntry::into_path));
    candidates.take_while(|_| Instant::now() < deadline).find(has_id)?.canonicalize().ok()
}

impl Workspace {
    /// Call it before a rank makes the working copy of the directory `name` its working directory.
    pub fn record_working_directory(&self, name: &OutputName) -> Result<()> {
        // In a separate output directory, a rename moves only the results.
        if self.directory.get_published_path(name)
            != self.get_launch_directory().join(name.as_path())
        {
            return Ok(());
        }
        let marker = self.directory.get_working_directory_marker_path(name);
        self.swap_marker(&marker, UNPUBLISHED_VALUE.as_ref())
    }

    /// Returns the call that replaces `call`, if that starts in a working directory which has been renamed.
    pub fn redirect_working_directory(&mut self, call: &PathCall) -> Result<Option<PathCall>> {
        let (mut new_call, mut is_redirected) = (call.clone(), false);
        for path in new_call.iterate_paths_mut() {
            if let Some(base) = self.find_renamed_base(path)? {
                (path.base, is_redirected) = (base.into_os_string().into_vec(), true);
            }
        }
        Ok(is_redirected.then_some(new_call))
    }

    fn find_renamed_base(&mut self, path: &ProgramPath) -> Result<Option<PathBuf>> {
        if path.base_descriptor.is_some()
            || !self.is_staged_directory(&path.base)
            || self.find_moved_base(path).is_some()
        {
            return Ok(None);
        }
        // A lookup of the old name has evicted the working copy.
        let evicted_base = path.base.strip_suffix(DELETED_SUFFIX);
        let base = OsStr::from_bytes(evicted_base.unwrap_or(&path.base));
        let Some(name) = self.find_kernel_path_name(base.as_ref()) else { return Ok(None) };
        let marker = self.directory.get_working_directory_marker_path(&name);
        let id = read_marker(&marker)?.and_then(|value| value.to_str()?.parse::<u64>().ok());
        let Some(id) = id else { return Ok(None) };
        let has_id = |entry: &Metadata| entry.is_dir() && compute_entry_id(entry) == id;
        let twin = self.directory.find_published_metadata(&name)?;
        if twin.as_ref().is_some_and(has_id) {
            return Ok(None);
        }
        let old_path = self.directory.get_published_path(&name);
        let new_path = match self.renamed_working_directories.get(&id) {
            Some(Some(path)) if find_metadata(path)?.as_ref().is_some_and(has_id) => {
                Some(path.clone())
            }
            Some(None) => None,
            _ => search_directory(&old_path, self.get_launch_directory(), id),
        };
        self.renamed_working_directories.insert(id, new_path.clone());
        if new_path.is_none() && twin.is_some_and(|it| it.is_dir()) && evicted_base.is_none() {
            let reason = "it is a rank's working directory, and another directory has taken its name; \
                          move it only within the launch directory";
            return Err(report_damage(&old_path, reason));
        }
        Ok(new_path)
    }
}
