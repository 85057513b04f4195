//! Remembers from which version of a file a working copy was made.
//!
//! The user may edit a file of which the program has only read a copy, as it does when Fortran opens a
//! control file. Such a copy must neither be published over the edit, nor hide it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;

use crate::workspace::{Entry, Workspace};

const ORIGIN_SUFFIX: &str = "origin";

fn format_version(metadata: &Metadata) -> String {
    format!("{}-{}-{}-{}", metadata.len(), metadata.mtime(), metadata.mtime_nsec(), metadata.mode())
}

impl Workspace {
    /// Call it before `original` gets a working copy. The marker's value is `INODE/VERSION`.
    pub fn record_origin(&self, name: &OutputName, Entry { metadata, .. }: &Entry) -> Result<()> {
        let value = format!("{}/{}", metadata.ino(), format_version(metadata));
        self.create_marker(&self.get_marker_path(name, ORIGIN_SUFFIX), value)
    }

    /// Returns whether the working copy `entry` is as it was made, and its original no longer is.
    pub fn is_outdated_copy(&self, name: &OutputName, entry: &Entry) -> Result<bool> {
        let origin = read_marker(&self.get_marker_path(name, ORIGIN_SUFFIX))?;
        let version = format_version(&entry.metadata);
        Ok(origin.is_some_and(|origin| origin.ends_with(&version))
            && self
                .find_lower(name)?
                .is_none_or(|lower| format_version(&lower.metadata) != version))
    }

    pub fn read_origin_length(&self, name: &OutputName) -> Result<Option<u64>> {
        let origin = read_marker(&self.get_marker_path(name, ORIGIN_SUFFIX))?;
        Ok(origin.and_then(|origin| origin.file_name()?.to_str()?.split('-').next()?.parse().ok()))
    }

    pub fn remove_origin(&self, name: &OutputName) -> Result<()> {
        let marker = self.get_marker_path(name, ORIGIN_SUFFIX);
        let Some(origin) = read_marker(&marker)? else { return Ok(()) };
        if let Some(inode) =
            origin.parent().and_then(Path::to_str).and_then(|text| text.parse().ok())
        {
            self.remove_copy_markers(name, inode)?;
        }
        remove_file_if_present(&marker)
    }
}
