//! Keeps the times that the program sees for a directory while only working copies come and go in it.
//!
//! A change time cannot be set, so the marker `KEY.times` holds both times until the program itself
//! changes the directory.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

use respare_output_client::protocol::DirectoryTimes;
use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;

use crate::workspace::Workspace;

const TIMES_SUFFIX: &str = "times";

impl Workspace {
    /// Lets the directory `name` show the times of `metadata`, unless it has saved times.
    pub fn save_directory_times(&self, name: &OutputName, metadata: &Metadata) -> Result<()> {
        let times =
            [metadata.mtime(), metadata.mtime_nsec(), metadata.ctime(), metadata.ctime_nsec()];
        let value = times.map(|number| (number as u64).to_string()).join(" ");
        self.create_marker(&self.get_marker_path(name, TIMES_SUFFIX), value)
    }

    /// Call it before the working copy of the existing `name` is made, replaced or evicted.
    pub fn save_parent_times(&self, name: &OutputName) -> Result<()> {
        let Some(parent) = name.get_parent().filter(|parent| !parent.is_root()) else {
            return Ok(());
        };
        if self.read_directory_times(&parent)?.is_some() {
            return Ok(());
        }
        self.find_staged(&parent)?
            .map_or(Ok(()), |entry| self.save_directory_times(&parent, &entry.metadata))
    }

    /// Call it when the program changes the entries or the attributes of the directory `name`.
    pub fn remove_directory_times(&self, name: &OutputName) -> Result<()> {
        if name.is_root() {
            Ok(())
        } else {
            remove_file_if_present(&self.get_marker_path(name, TIMES_SUFFIX))
        }
    }

    pub fn read_directory_times(&self, name: &OutputName) -> Result<Option<DirectoryTimes>> {
        let value = read_marker(&self.get_marker_path(name, TIMES_SUFFIX))?.unwrap_or_default();
        let numbers =
            Vec::from_iter(value.to_string_lossy().split(' ').flat_map(str::parse::<u64>));
        Ok(numbers.try_into().ok())
    }
}
