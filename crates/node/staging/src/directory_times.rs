//! Keeps the times that the program sees for a directory while only working copies come and go in it.
//!
//! A change time cannot be set, so the marker `KEY.times` holds both times until the program itself
//! changes the directory. It also holds the directory's size, which working copies increase.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use respare_output_client::protocol::DirectoryTimes;
use respare_publisher::directory::{read_marker, remove_file_if_present};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;
pub use respare_publisher::working_copies::encode_directory_times;
use respare_publisher::working_copies::{TIMES_SUFFIX, format_directory_times};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT, utimensat};

use crate::workspace::Workspace;

pub fn set_modification_time(path: &Path, last_modification: Timespec) -> Result<()> {
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let times = Timestamps { last_access, last_modification };
    utimensat(CWD, path, &times, AtFlags::empty())
        .map_err(std::io::Error::from)
        .context("change", path)
}

impl Workspace {
    /// Returns the time that the program sees for the directory `path`, which has `name` if it is staged.
    pub fn read_modification_time(
        &self,
        name: Option<&OutputName>,
        path: &Path,
    ) -> Result<Timespec> {
        name.map_or(Ok(()), |name| self.refresh_directory_time(name))?;
        let metadata = path.metadata().context("inspect", path)?;
        Ok(match name.map_or(Ok(None), |name| self.read_directory_times(name))? {
            Some([seconds, nanoseconds, ..]) => {
                Timespec { tv_sec: seconds as _, tv_nsec: nanoseconds as _ }
            }
            None => Timespec { tv_sec: metadata.mtime(), tv_nsec: metadata.mtime_nsec() },
        })
    }

    /// Gives the working copy of the directory `name` the time of another process's later change of its entries.
    pub fn refresh_directory_time(&self, name: &OutputName) -> Result<()> {
        let copy = self.find_staged(name)?.filter(|copy| copy.metadata.is_dir() && !name.is_root());
        let Some(copy) = copy else { return Ok(()) };
        let times = self.read_directory_times(name)?;
        let [seconds, nanoseconds, change_seconds, change_nanoseconds, _] =
            times.unwrap_or(encode_directory_times(&copy.metadata)).map(|number| number as i64);
        let time @ (tv_sec, tv_nsec) = self.directory.find_outside_change_time(name)?;
        if time < (change_seconds, change_nanoseconds) || time == (seconds, nanoseconds) {
            return Ok(());
        }
        set_modification_time(&copy.path, Timespec { tv_sec, tv_nsec })?;
        // The copy's own change time would hide a change since the lookup.
        let size = copy.metadata.size() as i64;
        let value = [tv_sec, tv_nsec, tv_sec, tv_nsec, size].map(|number| number.to_string());
        self.write_text_marker(name, TIMES_SUFFIX, &value.join(" "))
    }

    /// Lets the directory `name` show the times of `metadata`, unless it has saved times.
    pub fn save_directory_times(&self, name: &OutputName, metadata: &Metadata) -> Result<()> {
        self.create_marker(
            &self.get_marker_path(name, TIMES_SUFFIX),
            format_directory_times(metadata),
        )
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
