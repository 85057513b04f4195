//! Handles the read-only descriptors of a file that gets a working copy. They would keep its old
//! content.

use std::fs;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use procfs::process::{MMapPath, Process};
use respare_output_client::open_files::list_descriptors;
use respare_output_client::protocol::Reply;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::change_time::ChangeTime;
use respare_publisher::directory::{is_absent, read_marker};
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_types::Rank;

use crate::path_calls::reply_with_path;
use crate::workspace::{Entry, Layer, Workspace, forget_cached_content};

/// Holds a marker with the name of each copied file, under the inode number of the original.
const COPIED_DIRECTORY: &str = "copied";
/// The most descriptors that fit into a reply; those that remain fail [`Workspace::check_reader`].
const MAX_DESCRIPTOR_COUNT: usize = 512;
const COMPARISON_BYTES: usize = 1 << 20;

impl Workspace {
    fn get_copy_marker_path(&self, inode: u64) -> PathBuf {
        self.root.join(COPIED_DIRECTORY).join(inode.to_string())
    }

    /// Answers process `process_id` with the working copy of `original`, which this makes if needed.
    pub fn reply_with_copy(
        &self,
        name: &OutputName,
        original: &Entry,
        keeps_content: bool,
        process_id: u32,
    ) -> Result<Reply> {
        let path = self.copy_up(name, original, keeps_content)?;
        if original.metadata.is_symlink() {
            return Ok(reply_with_path(path));
        }
        forget_cached_content(&path)?;
        if original.layer == Layer::Staged {
            return Ok(reply_with_path(path));
        }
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
        !is_absent(&self.root.join(COPIED_DIRECTORY))
    }

    /// Fails if `path`, which `rank` holds open for reading, has a working copy that has changed.
    pub fn check_reader(&self, path: &Path, rank: Rank) -> Result<()> {
        let metadata = path.is_absolute().then(|| fs::metadata(path).ok()).flatten();
        let Some(metadata) = metadata.filter(fs::Metadata::is_file) else { return Ok(()) };
        let name = read_marker(&self.get_copy_marker_path(metadata.ino()))?;
        let Some(name) = name.as_deref().and_then(OutputName::from_path) else { return Ok(()) };
        let layers = [self.find_published(&name)?, self.find_input(&name)?];
        let original = layers.into_iter().flatten().find(|entry| {
            (entry.metadata.dev(), entry.metadata.ino()) == (metadata.dev(), metadata.ino())
        });
        if let Some((copy, original)) = self.find_staged(&name)?.zip(original)
            && copy.metadata.is_file()
            && !self.has_same_content(&name, &copy, &original)?
        {
            return Err(OutputError::Unprotected(format!(
                "rank {rank} holds {} open for reading, and would not see what another process has \
                 written to \"{name}\" since; open it after the first write, or for reading and \
                 writing, or close it before that write",
                path.display()
            )));
        }
        Ok(())
    }

    /// Compares the working copy of `name` with `original`. Times cannot tell, since some file
    /// systems round them and programs can set them.
    pub fn has_same_content(
        &self,
        name: &OutputName,
        copy: &Entry,
        original: &Entry,
    ) -> Result<bool> {
        let mut change_time = ChangeTime::from_metadata(&copy.metadata);
        let mut copies = self.unchanged_copies.lock().expect("only the output thread locks it");
        let previous = copies.remove(name);
        let is_same = copy.metadata.len() == original.metadata.len()
            && (previous.is_some_and(|previous| change_time.follow(&previous))
                || compare_files(&copy.path, &original.path).context("read", &copy.path)?);
        if is_same {
            copies.insert(name.clone(), change_time);
        }
        Ok(is_same)
    }
}

/// Fails if process `process_id` maps `original`, whose working copy it opens for writing.
pub fn check_unmapped(original: &Entry, process_id: u32) -> Result<()> {
    if original.layer == Layer::Staged {
        return Ok(());
    }
    let path = original.path.canonicalize().context("resolve", &original.path)?;
    let mappings = Process::new(process_id as i32).and_then(|process| process.maps());
    let is_original = |mapped: MMapPath| matches!(mapped, MMapPath::Path(mapped) if mapped == path);
    if mappings.into_iter().flatten().map(|mapping| mapping.pathname).any(is_original) {
        return Err(OutputError::Unprotected(format!(
            "a rank has mapped {} through a read-only descriptor and now opens it for writing, so \
             the mapping would keep the old content; map it through a descriptor that is open for \
             reading and writing",
            path.display()
        )));
    }
    Ok(())
}

/// Returns whether two files of equal length have the same bytes.
fn compare_files(left: &Path, right: &Path) -> io::Result<bool> {
    let mut left = BufReader::with_capacity(COMPARISON_BYTES, open_for_reading(left)?);
    let (mut right, mut buffer) = (open_for_reading(right)?, Vec::new());
    loop {
        let bytes = left.fill_buf()?;
        buffer.clear();
        (&mut right).take(bytes.len() as u64).read_to_end(&mut buffer)?;
        if bytes.is_empty() || bytes != buffer {
            return Ok(bytes.is_empty());
        }
        left.consume(buffer.len());
    }
}
