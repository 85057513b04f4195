//! Removes the links that a published file has in the staging directory, since `gzip` and other tools refuse a
//! file with several links.
//!
//! A closed file is published as a link of its sealed file, which is a link of its working copy. Both go once
//! the last step that needs them is recorded. The working copy belongs to whoever first creates the marker
//! `generation-G/markers/KEY.claim`: an agent whose rank uses the name, which then replaces or removes that
//! copy itself, or the publisher. `sealed_copies` of `respare-staging` is the agents' side.

use std::collections::HashMap;
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::FILES_DIRECTORY;
use respare_output_client::protocol::DirectoryTimes;

use crate::change_writer::{ChangeWriter, is_same_file};
use crate::directory::{find_metadata, list_generations, read_marker, remove_file_if_present};
use crate::error::{IoContext, Result};
use crate::name::OutputName;
use crate::publisher::reach_fault_point;
use crate::record::ChangeKind;

pub const CLAIM_SUFFIX: &str = "claim";
pub const PROGRAM_CLAIM: &str = "program";
pub const PUBLISHER_CLAIM: &str = "publisher";
pub const WHITEOUT_SUFFIX: &str = "removed";
pub const TIMES_SUFFIX: &str = "times";

/// Returns the path of a marker of `name` in the directory `generation`.
pub fn get_marker_path(generation: &Path, name: &OutputName, suffix: &str) -> PathBuf {
    generation.join("markers").join(format!("{}.{suffix}", name.compute_key()))
}

/// Returns the times and the size in `metadata`.
pub fn encode_directory_times(metadata: &Metadata) -> DirectoryTimes {
    let size = metadata.size() as i64;
    [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec(), size]
        .map(|number| number as u64)
}

/// Returns the value of the marker `KEY.times` for a directory with `metadata`.
pub fn format_directory_times(metadata: &Metadata) -> String {
    encode_directory_times(metadata).map(|number| number.to_string()).join(" ")
}

/// What the steps of an epoch release, by their indexes.
pub(crate) struct SealedLinks<'a> {
    /// The sealed whole files whose use a step ends, with their last names.
    files: HashMap<usize, Vec<(&'a OutputName, &'a Path)>>,
    /// The names that a step completes.
    names: HashMap<usize, Vec<&'a OutputName>>,
}

impl<'a> SealedLinks<'a> {
    /// `uses` are in the order of the steps, each with the index of the last step that belongs to it.
    pub fn new(uses: impl Iterator<Item = (usize, &'a OutputName, &'a ChangeKind)>) -> Self {
        let mut last_indexes = HashMap::new();
        let last_uses = HashMap::<_, _>::from_iter(uses.filter_map(|(index, name, kind)| {
            last_indexes.insert(name, index);
            let ChangeKind::Replace { content, .. } = kind else { return None };
            Some((content.get_file_name()?, (index, name)))
        }));
        let mut links = Self { files: HashMap::new(), names: HashMap::new() };
        for (file_name, (index, name)) in last_uses {
            links.files.entry(index).or_default().push((name, file_name));
        }
        for (name, index) in last_indexes {
            links.names.entry(index).or_default().push(name);
        }
        links
    }
}

fn get_copy_path(generation: &Path, name: &OutputName) -> PathBuf {
    generation.join(FILES_DIRECTORY).join(name.to_staged_path())
}

fn has_inode(path: &Path, file: &Metadata) -> Result<bool> {
    Ok(find_metadata(path)?.is_some_and(|entry| is_same_file(&entry, file)))
}

impl ChangeWriter<'_> {
    /// Call it once the step with `index` is recorded, also if a predecessor has applied it.
    pub(crate) fn release_links(&mut self, links: &SealedLinks, index: usize) -> Result<()> {
        for name in links.names.get(&index).into_iter().flatten() {
            self.deferred_locks.release_lock(self.directory, name)?;
        }
        for &(name, file_name) in links.files.get(&index).into_iter().flatten() {
            let sealed = self.directory.get_sealed_path().join(file_name);
            match self.release_file(name, &sealed) {
                // The job's end removes the links that another user owns. An earlier generation is being removed.
                Err(error)
                    if matches!(
                        error.get_io_kind(),
                        Some(ErrorKind::PermissionDenied | ErrorKind::NotFound)
                    ) =>
                {
                    tracing::debug!("{error}")
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn release_file(&mut self, name: &OutputName, sealed: &Path) -> Result<()> {
        let Some(mut file) = find_metadata(sealed)? else { return Ok(()) };
        if let Some(prepared) = self.prepared_paths.get(name)
            && has_inode(prepared, &file)?
        {
            remove_file_if_present(prepared)?;
            self.prepared_paths.remove(name);
            file = find_metadata(sealed)?.unwrap_or(file);
        }
        let generation = self.find_copy_generation(name, &file)?;
        // Without a further link, the file was written in place, or is the only copy of a skipped change.
        if file.nlink() <= 1 + u64::from(generation.is_some()) {
            return Ok(());
        }
        // Another file system could commit the removals before this one commits the record of the step.
        self.durability.sync_if_remote()?;
        reach_fault_point()?;
        generation.map_or(Ok(()), |generation| self.release_copy(&generation, name, &file))?;
        reach_fault_point()?;
        remove_file_if_present(sealed)
    }

    /// Returns the directory of the generation whose working copy of `name` is a link of `file`.
    fn find_copy_generation(&self, name: &OutputName, file: &Metadata) -> Result<Option<PathBuf>> {
        for (_, generation) in list_generations(&self.directory.staging)? {
            let path = get_copy_path(&generation, name);
            if has_inode(&path, file)? {
                // An ancestor can be a symbolic link that the program has made.
                let path = path.canonicalize().context("resolve", &path)?;
                return Ok(self.directory.split_staging_path(&path).map(|_| generation));
            }
        }
        Ok(None)
    }

    fn release_copy(&self, generation: &Path, name: &OutputName, file: &Metadata) -> Result<()> {
        let path = get_copy_path(generation, name);
        // The job has ended, so no rank uses the copy.
        if self.saved_at.is_some() {
            return remove_file_if_present(&path);
        }
        let claim = get_marker_path(generation, name, CLAIM_SUFFIX);
        self.directory.create_marker(PUBLISHER_CLAIM.as_ref(), &claim)?;
        if read_marker(&claim)?.as_deref() != Some(PUBLISHER_CLAIM.as_ref()) {
            return Ok(());
        }
        // A later seal can have cleared a rank's claim, and have sealed another copy.
        if !has_inode(&path, file)? {
            return remove_file_if_present(&claim);
        }
        let remove = || {
            if let Some(parent) = name.get_parent().filter(|parent| !parent.is_root()) {
                let directory = get_copy_path(generation, &parent);
                let metadata = directory.metadata().context("inspect", &directory)?;
                let marker = get_marker_path(generation, &parent, TIMES_SUFFIX);
                self.directory
                    .create_marker(format_directory_times(&metadata).as_ref(), &marker)?;
            }
            // It would hide the published file of a name that the program has removed and created again.
            remove_file_if_present(&get_marker_path(generation, name, WHITEOUT_SUFFIX))?;
            remove_file_if_present(&path)
        };
        match remove() {
            // The program has made the directory read-only. Its calls on the name wait for this claim.
            Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => {
                remove_file_if_present(&claim)
            }
            result => result,
        }
    }
}
