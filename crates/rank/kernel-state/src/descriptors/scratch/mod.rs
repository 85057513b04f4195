//! Files whose content is part of an image: those without a name, and those of one node.
//!
//! A rank lists each such inode once, with all its descriptors, mappings and names. Of the ranks
//! that hold one inode, one saves it, and a restore gives all of them the same new inode.

mod capture;
mod content;
mod foreign;
mod restore;
mod sharing;

use serde::{Deserialize, Serialize};

pub use self::capture::{ScratchTable, parse_memory_file_name};
pub use self::content::read_through_mapping;
pub use self::restore::RestoredFiles;
pub use self::sharing::exchange_nothing;
use super::file::{FileVersion, SavedPath};

/// Identifies an inode on one host: the device of its directory, and its number. The device that
/// `/proc/self/maps` shows differs from that of `stat` on some file systems.
type InodeKey = (u64, u64);

/// Where a file is created if it has no name.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Placement {
    Memory {
        name: SavedPath,
        seals: u32,
    },
    /// The former directory, if the file was in a temporary one.
    Directory(Option<SavedPath>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SparseBytes {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// The ranges of `bytes` that are holes in the file, in ascending order.
    holes: Vec<std::ops::Range<usize>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    Bytes(SparseBytes),
    /// The image of the rank with this index holds it.
    OtherRank(usize),
    /// Only private mappings refer to it, and the image holds their pages.
    Unneeded,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScratchFile {
    key: InodeKey,
    /// The device that `stat` has shown, unless only a mapping refers to the file.
    device: Option<u64>,
    names: Vec<SavedPath>,
    placement: Placement,
    mode: u32,
    version: FileVersion,
    /// Whether a descriptor or a mapping of this rank refers to it.
    is_held: bool,
    /// Whether other ranks take the restored file from this one.
    has_dependents: bool,
    /// Whether a paused rank of an earlier generation can still write or lock the inode.
    needs_new_inode: bool,
    /// Whether any rank has a lock on it.
    has_lock: bool,
    /// Whether the restore leaves the file's content as it is.
    is_kept: bool,
    /// Whether the ranks that hold it have not changed any of its names.
    is_unlisted: bool,
    content: Content,
}

impl ScratchFile {
    pub fn find_content(&mut self) -> Option<&mut Vec<u8>> {
        if let Content::Bytes(content) = &mut self.content {
            Some(&mut content.bytes)
        } else {
            None
        }
    }

    /// Makes a restore leave the file's content as it is, if all its names are among `paths`.
    pub fn keep_if_listed(&mut self, paths: &std::collections::HashSet<&std::path::Path>) {
        let is_listed =
            |name: &SavedPath| paths.contains(name.as_path()) && name.as_path().is_file();
        // A locked file can get a new inode under one name.
        let max_name_count = if self.has_lock { 1 } else { usize::MAX };
        if (1..=max_name_count).contains(&self.names.len()) && self.names.iter().all(is_listed) {
            self.is_kept = true;
        }
    }
}
