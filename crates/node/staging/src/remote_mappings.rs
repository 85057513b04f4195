//! Detects a mapping that has missed an edit which another host has since given to its working copy.
//!
//! A host sees only its own mappings. So each refresh that overwrites bytes has an id, and the marker
//! `KEY.checked-HOST` has the last one after which that host had no mapping of the working copy.

use std::fs;
use std::path::Path;

use respare_coding::compute_checksum;
use respare_publisher::directory::read_number_marker;
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::file_system::read_boot_id;
use respare_publisher::name::OutputName;

use crate::workspace::Workspace;

/// Returns the suffix that is common to the workers which see the same processes.
fn compute_marker_suffix() -> Result<String> {
    let path = Path::new("/proc/self/ns/pid");
    let namespace = fs::read_link(path).context("read", path)?;
    let host = format!("{} {}", read_boot_id()?, namespace.display());
    Ok(format!("checked-{}", compute_checksum(host.as_bytes())))
}

impl Workspace {
    fn is_refresh_checked(&self, name: &OutputName, refresh_id: u64) -> Result<bool> {
        Ok(refresh_id == 0
            || read_number_marker(&self.get_marker_path(name, &compute_marker_suffix()?))?
                == Some(refresh_id))
    }

    /// Records that no mapping on this host is older than the refresh `refresh_id` of `name`.
    pub fn record_checked_refresh(&self, name: &OutputName, refresh_id: u64) -> Result<()> {
        self.write_text_marker(name, &compute_marker_suffix()?, &refresh_id.to_string())
    }

    /// Call it before a local process can map `name` anew. Fails if an older mapping has missed that refresh.
    pub fn check_remote_refresh(&self, name: &OutputName, refresh_id: u64) -> Result<()> {
        if self.is_refresh_checked(name, refresh_id)? {
            return Ok(());
        }
        self.check_host_mappings()?;
        self.record_checked_refresh(name, refresh_id)
    }

    /// Fails if a local mapping of `name` can be older than another host's refresh of that working copy.
    pub fn check_local_mapping(&self, name: &OutputName) -> Result<()> {
        match self.is_refresh_checked(name, self.read_refresh_id(name)?)? {
            true => Ok(()),
            false => Err(report_edited_mapping(name)),
        }
    }
}

pub fn report_edited_mapping(name: &OutputName) -> OutputError {
    OutputError::Outdated(format!(
        "another process has changed \"{name}\" while the program had it mapped"
    ))
}
