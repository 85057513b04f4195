//! Open directories. An offset is valid only in one instance of a directory, so only the start and
//! the end of a listing are saved. The upper half reads each stream to its end, into memory.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use respare_output_client::open_files::STAGING_MARKER;
use respare_output_client::private_directories::create_private_directories;
use rustix::fs::{Mode, OFlags, RawDir, SeekFrom};
use serde::{Deserialize, Serialize};

use super::file::{SavedPath, is_linked, translate_generated_path};
use super::locks::{self, Lock};
use super::{Description, OpenDescriptor};
use crate::directory_identity::{DirectoryIdentity, find_held_directory};
use crate::error::{Context, Obstacle};
use crate::locations::{Location, Locations};
use crate::ownership::open_directly;

/// How the name of a directory starts that stands for a removed one.
const REMOVED_PREFIX: &str = ".respare-removed-";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    /// `None` for a staged directory that the job has removed.
    path: Option<SavedPath>,
    is_node_local: bool,
    identity: Option<DirectoryIdentity>,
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

/// Gives `description` another directory that has no name.
fn restore_removed_directory(description: &Description) -> io::Result<()> {
    let process_id = rustix::process::getpid().as_raw_pid();
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    let path = std::env::temp_dir().join(format!("{REMOVED_PREFIX}{process_id}-{}", time.tv_nsec));
    rustix::fs::mkdir(&path, Mode::RWXU)?;
    let directory = open_directly(&path, description.get_flags() | OFlags::DIRECTORY);
    rustix::fs::rmdir(&path)?;
    description.install(directory?)
}

impl Directory {
    /// `group` has one inode.
    pub fn capture(
        group: &[&OpenDescriptor],
        locks: &[&Lock],
        locations: &Locations,
    ) -> Result<Self, Obstacle> {
        let first = group[0];
        let resolve_path = || std::fs::canonicalize(format!("/proc/self/fd/{}/.", first.number));
        // The rename of an unstaged directory to a staged name removes it.
        let is_staged = first.path.to_string_lossy().contains(STAGING_MARKER)
            || !is_linked(first) && resolve_path().is_ok();
        // The kernel's path of a listing outlasts a rename or a removal of its directory.
        let path = match is_staged.then(resolve_path) {
            Some(Err(error))
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
                ) =>
            {
                None
            }
            Some(result) => Some(result.context("resolve an open directory")?),
            None => Some(first.path.clone())
                .filter(|path| !path.to_string_lossy().contains(REMOVED_PREFIX)),
        };
        let Some(path) = path else {
            return Ok(Self { path: None, is_node_local: false, identity: None });
        };
        if !is_staged && !is_linked(first) {
            return Err(first.refuse("a directory that has been removed"));
        }
        locks::check_shared(group, locks)?;
        for descriptor in group.iter().filter(|descriptor| descriptor.offset != 0) {
            let action = format_args!("list {}", descriptor.path.display());
            if has_unread_entries(descriptor).context(action)? {
                return Err(descriptor.refuse("a directory that it has partly read"));
            }
        }
        let location = locations.classify_path(if is_linked(first) { &first.path } else { &path });
        let path = match location {
            Location::Generated => translate_generated_path(first)?,
            _ => path,
        };
        let link = format!("/proc/self/fd/{}", first.number);
        Ok(Self {
            identity: DirectoryIdentity::capture(link.as_ref(), &first.path, locations),
            path: Some(SavedPath::new(&path)),
            is_node_local: location == Location::NodeLocal,
        })
    }

    /// Returns the path at which a restore must find the directory.
    pub fn find_required_path(&self) -> Option<&std::path::Path> {
        self.path.as_ref().filter(|_| !self.is_node_local).map(SavedPath::as_path)
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let Some(path) = &self.path else {
            return descriptions.iter().try_for_each(restore_removed_directory);
        };
        let restore_description = |description: &Description| {
            if self.is_node_local {
                create_private_directories(path.as_path())?;
            }
            let path =
                SavedPath::new(&find_held_directory(path.as_path(), self.identity.as_ref())?);
            let directory = path.open_staged(description.get_flags() | OFlags::DIRECTORY)?;
            if description.offset != 0 {
                skip_entries(&directory)?;
            }
            description.install(directory)
        };
        let result = descriptions.iter().try_for_each(restore_description);
        result.map_err(|error| path.add_to_error(error))
    }
}
