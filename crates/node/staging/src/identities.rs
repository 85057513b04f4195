//! Gives each staged name an inode number that lasts as long as its file does in a plain run.
//!
//! A name has the first of these numbers that exists:
//!
//! 1. That of its marker in this generation, which a creation, a removal or a rename makes.
//! 2. That with which this job has published it; see [`respare_publisher::identity`].
//! 3. The kernel's number of the input or of the published file.
//!
//! A rollback discards the first kind, and so restores the numbers together with the files.

use std::os::unix::fs::MetadataExt;

use respare_output_client::protocol::{PathCall, Reply};
use respare_publisher::directory::{
    find_metadata, generate_unique_name, read_marker, remove_file_if_present, replace_shared_path,
};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::identity::Identity;
use respare_publisher::name::OutputName;

use crate::location::{LocatedCall, Location};
use crate::path_calls::is_write_open;
use crate::workspace::{Entry, Layer, Workspace};

const IDENTITY_SUFFIX: &str = "identity";
/// As in `identity/translation.rs` of the preloaded library.
const COLLISION_STEP: u64 = 1 << 56;

/// The target of a call whose reply has an identity, as it was before the call.
pub struct IdentifiedTarget {
    name: OutputName,
    entry: Option<Entry>,
    is_write: bool,
}

impl IdentifiedTarget {
    pub fn find(call: &PathCall, LocatedCall { target, .. }: &LocatedCall) -> Option<Self> {
        let is_write = match call {
            PathCall::Open { flags, .. } => {
                is_write_open(*flags as i32) || *flags as i32 & libc::O_CREAT != 0
            }
            PathCall::Inspect { .. } => false,
            _ => return None,
        };
        match &target.location {
            Location::Staged { name, .. } if !name.is_root() => {
                Some(Self { name: name.clone(), entry: target.entry.clone(), is_write })
            }
            _ => None,
        }
    }
}

impl Workspace {
    /// Adds the numbers of `target` to `reply`, unless the kernel's are right.
    pub fn identify_reply(&self, target: Option<IdentifiedTarget>, reply: Reply) -> Result<Reply> {
        let Some(IdentifiedTarget { name, entry, is_write }) = target else { return Ok(reply) };
        let (Reply::Path(path) | Reply::CopiedPath { path, .. }) = &reply else { return Ok(reply) };
        let identity = match &entry {
            Some(entry) if entry.is_special_file() => return Ok(reply),
            Some(entry) if entry.layer != Layer::Staged && !is_write => {
                // A file that was updated in place has its own reserved inode. Without an identity in
                // the reply, the preloaded library would add `COLLISION_STEP` to it.
                let published = self.directory.read_published_identity(&name)?;
                let identity = published.map_or_else(|| self.derive_identity(&name, entry), Ok)?;
                if published.is_none()
                    && identity.inode == entry.metadata.ino()
                    && path == entry.path.as_os_str().as_encoded_bytes()
                    && !self.is_link_member(&name, identity.inode)?
                {
                    return Ok(reply);
                }
                identity
            }
            _ => self.assign_identity(&name)?,
        };
        let is_staged_directory = entry.as_ref().is_some_and(|entry| entry.metadata.is_dir())
            && self.is_staged_directory(path);
        let times = if is_staged_directory { self.read_directory_times(&name)? } else { None };
        let is_shared = entry.as_ref().map_or(Ok(false), |it| self.is_shared_copy(&name, it))?;
        let link_count = u64::from(is_shared);
        let device = if !identity.is_input {
            entry.map(|entry| entry.metadata.dev())
        } else if let Some(input) = self.find_input(&name)? {
            Some(input.metadata.dev())
        } else {
            let directory = self.get_launch_directory();
            Some(directory.metadata().context("inspect", directory)?.dev())
        };
        let (device, inode) = (device.unwrap_or(0), identity.inode);
        Ok(Reply::Identified { device, inode, link_count, times, reply: Box::new(reply) })
    }

    /// Returns the identity of `name`, which exists or is about to. A new file gets one.
    pub fn assign_identity(&self, name: &OutputName) -> Result<Identity> {
        let marker = self.get_marker_path(name, IDENTITY_SUFFIX);
        loop {
            if let Some(identity) = Identity::read_marker(&marker)? {
                return Ok(identity);
            } else if let Some(lower) = self.find_lower(name)? {
                let published = self.directory.read_published_identity(name)?;
                return published.map_or_else(|| self.derive_identity(name, &lower), Ok);
            }
            // If several nodes create the file at once, the first marker stays.
            self.create_marker(&marker, Identity::generate().format_marker())?;
        }
    }

    /// Returns whether this generation has given `name` another file, which is not evicted yet.
    pub fn has_new_identity(&self, name: &OutputName) -> Result<bool> {
        Ok(read_marker(&self.get_marker_path(name, IDENTITY_SUFFIX))?.is_some())
    }

    /// Returns the identity of `name`, which the job has not published, from the kernel's numbers.
    fn derive_identity(&self, name: &OutputName, lower: &Entry) -> Result<Identity> {
        // A directory of inputs gets a twin in the output directory.
        let input = if lower.metadata.is_dir() { self.find_input(name)? } else { None };
        let entry = input.as_ref().filter(|input| input.metadata.is_dir()).unwrap_or(lower);
        // A link that the program has made of this file shows its number too.
        let is_collision =
            self.has_reserved_inode(entry)? && !self.is_link_member(name, entry.metadata.ino())?;
        let step = if is_collision { COLLISION_STEP } else { 0 };
        let inode = entry.metadata.ino().wrapping_add(step);
        Ok(Identity { inode, is_input: entry.layer == Layer::Input })
    }

    /// Returns whether the kernel has given `entry` an inode number that another name shows.
    fn has_reserved_inode(&self, Entry { metadata, .. }: &Entry) -> Result<bool> {
        let marker = self.directory.get_inode_marker_path(metadata.ino());
        let Some(path) = read_marker(&marker)? else { return Ok(false) };
        for ancestor in path.ancestors() {
            if let Some(owner) = find_metadata(ancestor)? {
                return Ok(owner.dev() == metadata.dev());
            }
        }
        Ok(false)
    }

    /// Gives `name` the identity of the renamed `source`, or without one a new identity. A removed name
    /// keeps the new one for its next file.
    pub fn replace_identity(&self, name: &OutputName, source: Option<&OutputName>) -> Result<()> {
        let identity = source.map(|source| self.assign_identity(source)).transpose()?;
        self.write_identity(name, identity.unwrap_or_else(Identity::generate))
    }

    /// Lets a file keep its number if `call` has renamed it from an unstaged directory.
    pub fn adopt_inode(&self, call: &PathCall, source: &Location, target: &Location) -> Result<()> {
        match (call, source.get_name(), target.get_name()) {
            (&PathCall::Rename { source_inode: inode @ 1.., .. }, None, Some(name)) => {
                self.write_identity(name, Identity { inode, is_input: false })
            }
            _ => Ok(()),
        }
    }

    fn write_identity(&self, name: &OutputName, identity: Identity) -> Result<()> {
        let marker = self.get_marker_path(name, IDENTITY_SUFFIX);
        let temporary = marker.with_file_name(generate_unique_name(IDENTITY_SUFFIX));
        self.create_marker(&temporary, identity.format_marker())?;
        replace_shared_path(&temporary, &marker)
    }

    /// Gives `name` the identity with which it is published.
    pub fn remove_identity(&self, name: &OutputName) -> Result<()> {
        remove_file_if_present(&self.get_marker_path(name, IDENTITY_SUFFIX))
    }
}
