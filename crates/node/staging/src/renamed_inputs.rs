//! Refuses writes that the holder of a renamed input would miss, where `readers` cannot compare the two
//! files: the holder has only a mapping, it was restored from an image, or the input is on NFS.
//!
//! A rank that holds such an input at a cut has the marker `held-inputs/KEY/GENERATION-RANK-KIND`, where
//! `KEY` stands for the new name. The marker outlives its generation, since a restored rank has a private
//! copy that no longer identifies the input.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::{
    list_descriptors, list_file_mappings, strip_deleted_suffix,
};
use respare_publisher::directory::{list_directory, remove_file_if_present};
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_types::Rank;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::readers::tolerate_exit;
use crate::workspace::Workspace;

const HELD_INPUTS_DIRECTORY: &str = "held-inputs";
/// The kind of a holder that `readers` checks for as long as its generation lasts.
const COMPARED_KIND: &str = "compared";
const OPAQUE_KIND: &str = "opaque";

/// The markers of one rank, by the inode number of the input and their kind.
#[derive(Default)]
pub struct HeldInputs(HashMap<(u64, &'static str), HeldInput>);

struct HeldInput {
    marker: PathBuf,
    /// A write can precede the release in one epoch, so the marker stays for one more cut.
    is_released: bool,
}

/// Lists the files that process `process_id` only reads: path, inode number and kind of holder.
pub fn list_held_files(process_id: u32) -> Result<Vec<(PathBuf, u64, &'static str)>> {
    let mappings = tolerate_exit(list_file_mappings(process_id), process_id)?.into_iter();
    let mut files = Vec::from_iter(mappings.map(|file| (file.path, file.inode, OPAQUE_KIND)));
    files.dedup();
    let kind = if nfs::is_used() { OPAQUE_KIND } else { COMPARED_KIND };
    for descriptor in tolerate_exit(list_descriptors(process_id), process_id)? {
        let link = format!("/proc/{process_id}/fd/{}", descriptor.number);
        // Another thread can close the descriptor at any time.
        if !descriptor.is_writable
            && let Ok(status) = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)
        {
            files.push((descriptor.path, status.stx_ino, kind));
        }
    }
    Ok(files)
}

impl HeldInputs {
    /// Call it at each cut of `rank`, whose processes are `process_ids`.
    pub fn update_markers(
        &mut self,
        workspace: &Workspace,
        rank: Rank,
        process_ids: impl Iterator<Item = u32>,
    ) -> Result<()> {
        if !workspace.has_renamed_inputs() {
            return Ok(());
        }
        let mut previous = std::mem::take(&mut self.0);
        for files in process_ids.map(list_held_files) {
            for (path, inode, kind) in files? {
                let marker = match previous.remove(&(inode, kind)) {
                    Some(input) => input.marker,
                    None => {
                        let path =
                            OsStr::from_bytes(strip_deleted_suffix(path.as_os_str().as_bytes()));
                        let Some(name) = workspace.read_new_name(Path::new(path), inode)? else {
                            continue;
                        };
                        workspace.check_renamed_reader(&name, rank)?;
                        let file_name = format!("{}{rank}-{kind}", workspace.get_holder_prefix());
                        let marker = workspace.get_holders_path(&name).join(file_name);
                        workspace.create_marker(&marker, name.as_path()).map(|()| marker)?
                    }
                };
                self.0.insert((inode, kind), HeldInput { marker, is_released: false });
            }
        }
        for (key, HeldInput { marker, is_released }) in previous {
            if !is_released {
                self.0.insert(key, HeldInput { marker, is_released: true });
            } else if self.0.values().all(|input| input.marker != marker) {
                remove_file_if_present(&marker)?;
            }
        }
        Ok(())
    }
}

impl Workspace {
    fn get_holders_path(&self, name: &OutputName) -> PathBuf {
        self.directory.staging.join(HELD_INPUTS_DIRECTORY).join(name.compute_key())
    }

    fn get_holder_prefix(&self) -> String {
        format!("{}-", self.root.file_name().unwrap_or_default().display())
    }

    /// Call it when the program writes or renames the file `name`.
    pub fn check_input_holders(&self, name: &OutputName) -> Result<()> {
        let is_compared = |marker: &PathBuf| {
            let file_name = marker.file_name().unwrap_or_default().to_string_lossy();
            file_name.starts_with(&self.get_holder_prefix()) && file_name.ends_with(COMPARED_KIND)
        };
        if list_directory(&self.get_holders_path(name))?.iter().all(is_compared) {
            return Ok(());
        }
        Err(self.report_missed_write(format!(
            "a rank has held or mapped an input that the job has renamed to \"{name}\", and would not \
             see how that file has changed since; unmap and close it before the rename"
        )))
    }
}
