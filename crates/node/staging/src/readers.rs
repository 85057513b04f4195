//! Handles the read-only descriptors of a file that gets a working copy. They would keep its old
//! content.

use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::list_descriptors;
use respare_output_client::protocol::Reply;
use respare_types::Rank;

use crate::directory::read_marker;
use crate::error::{OutputError, Result};
use crate::name::OutputName;
use crate::unstaged::get_version;
use crate::workspace::{Entry, Workspace};

/// Holds a marker with the name of each copied file, under the inode number of the original.
const COPIED_DIRECTORY: &str = "copied";
/// The most descriptors that fit into a reply; those that remain fail [`Workspace::check_reader`].
const MAX_DESCRIPTOR_COUNT: usize = 512;

impl Workspace {
    fn get_copy_marker_path(&self, inode: u64) -> PathBuf {
        self.root.join(COPIED_DIRECTORY).join(inode.to_string())
    }

    /// Answers process `process_id`, whose open has copied `original` to `path`.
    pub fn reply_with_copy(
        &self,
        name: &OutputName,
        original: &Entry,
        path: PathBuf,
        process_id: u32,
    ) -> Result<Reply> {
        self.create_marker(&self.get_copy_marker_path(original.metadata.ino()), name.as_path())?;
        let original_path = original.path.canonicalize().ok();
        let descriptors = list_descriptors(process_id).into_iter().flatten();
        let readers = descriptors
            .filter(|entry| !entry.is_writable && Some(&entry.path) == original_path.as_ref());
        Ok(Reply::CopiedPath {
            descriptors: readers
                .map(|entry| entry.number as u32)
                .take(MAX_DESCRIPTOR_COUNT)
                .collect(),
            path: path.into_os_string().into_vec(),
        })
    }

    pub fn has_copied_files(&self) -> bool {
        self.root.join(COPIED_DIRECTORY).exists()
    }

    /// Fails if `path`, which `rank` holds open for reading, has a working copy that has changed.
    pub fn check_reader(&self, path: &Path, rank: Rank) -> Result<()> {
        let metadata = path.is_absolute().then(|| fs::metadata(path).ok()).flatten();
        let Some(metadata) = metadata.filter(fs::Metadata::is_file) else { return Ok(()) };
        let name = read_marker(&self.get_copy_marker_path(metadata.ino()))?;
        let Some(name) = name.as_deref().and_then(OutputName::from_path) else { return Ok(()) };
        let is_original =
            [self.find_published(&name)?, self.find_input(&name)?].iter().flatten().any(|entry| {
                (entry.metadata.dev(), entry.metadata.ino()) == (metadata.dev(), metadata.ino())
            });
        let copy = self.find_staged(&name)?.filter(|_| is_original);
        if copy.is_some_and(|copy| get_version(&copy.metadata) != get_version(&metadata)) {
            return Err(OutputError::Unprotected(format!(
                "rank {rank} holds {} open for reading, and would not see what another process has \
                 written to \"{name}\" since; open it after the first write, or for reading and \
                 writing, or close it before that write",
                path.display()
            )));
        }
        Ok(())
    }
}
