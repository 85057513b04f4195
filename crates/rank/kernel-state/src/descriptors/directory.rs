//! Open directories. An offset is valid only in one instance of a directory, so only the start and
//! the end of a listing are saved. The upper half reads each stream to its end, into memory.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use rustix::fs::{OFlags, RawDir, SeekFrom};
use serde::{Deserialize, Serialize};

use super::file::{SavedPath, is_linked, translate_generated_path};
use super::locks::{self, Lock};
use super::{Description, OpenDescriptor};
use crate::error::{Context, Obstacle};
use crate::locations::{Location, Locations};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    path: SavedPath,
    is_node_local: bool,
}

/// Reads to the end, and returns whether there was an entry.
fn skip_entries(directory: impl AsFd) -> io::Result<bool> {
    let mut buffer = vec![MaybeUninit::uninit(); 32 << 10];
    let mut entries = RawDir::new(directory, &mut buffer);
    let mut has_entry = false;
    while entries.next().transpose()?.is_some() {
        has_entry = true;
    }
    Ok(has_entry)
}

fn has_unread_entries(descriptor: &OpenDescriptor) -> io::Result<bool> {
    let listing = super::reopen_descriptor(descriptor, OFlags::RDONLY)?;
    rustix::fs::seek(&listing, SeekFrom::Start(descriptor.offset))?;
    skip_entries(listing)
}

impl Directory {
    /// `group` has one inode.
    pub fn capture(
        group: &[&OpenDescriptor],
        locks: &[&Lock],
        locations: &Locations,
    ) -> Result<Self, Obstacle> {
        let first = group[0];
        if !is_linked(first) {
            return Err(first.refuse("a directory that has been removed"));
        }
        locks::check_shared(first, locks)?;
        for descriptor in group.iter().filter(|descriptor| descriptor.offset != 0) {
            let action = format_args!("list {}", descriptor.path.display());
            if has_unread_entries(descriptor).context(action)? {
                return Err(descriptor.refuse("a directory that it has partly read"));
            }
        }
        let location = locations.classify_path(&first.path);
        let path = match location {
            Location::Generated => translate_generated_path(first)?,
            _ => first.path.clone(),
        };
        Ok(Self { path: SavedPath::new(&path), is_node_local: location == Location::NodeLocal })
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let restore_description = |description: &Description| {
            if self.is_node_local {
                std::fs::create_dir_all(self.path.as_path())?;
            }
            let directory = self.path.open_staged(description.get_flags() | OFlags::DIRECTORY)?;
            if description.offset != 0 {
                skip_entries(&directory)?;
            }
            description.install(directory)
        };
        let result = descriptions.iter().try_for_each(restore_description);
        result.map_err(|error| self.path.add_to_error(error))
    }
}
