//! Watches the names of `copied_links` that the program has removed while it can still write them. No
//! other name gets such a write, so it ends the job at the next seal.

use std::fs::{self, File};
use std::io::Seek;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use respare_output_client::open_files::list_descriptors;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;
use respare_publisher::other_writers::{has_holder, has_writer};

use crate::copied_links::report_missed_write;
use crate::held_orphans::is_open_for_writing;
use crate::listings::list_paths_of_all_processes;
use crate::readers::tolerate_exit;
use crate::workspace::{Entry, Layer, Workspace};

pub struct RemovedLink {
    file: File,
    /// Of the content at the removal.
    digest: blake3::Hash,
    name: OutputName,
    remaining_name: OutputName,
}

fn compute_digest(mut file: &File, path: &Path) -> Result<blake3::Hash> {
    file.rewind().context("read", path)?;
    Ok(blake3::Hasher::new().update_reader(file).context("read", path)?.finalize())
}

impl Workspace {
    /// Returns whether the caller has `entry` open, or a local process its working copy.
    pub fn is_entry_open(&self, Entry { layer, path, .. }: &Entry) -> Result<bool> {
        let process_id = self.journal_writer.process_id;
        let descriptors = tolerate_exit(list_descriptors(process_id), process_id)?;
        if descriptors.iter().any(|descriptor| descriptor.path == *path) {
            return Ok(true);
        }
        Ok(*layer == Layer::Staged
            && (is_open_for_writing(path, &[process_id])?
                // The holder can be a publisher, which reads the sealed link of that inode.
                || has_holder(path) == Some(true)
                    && list_paths_of_all_processes()
                        .context("find the holders of", path)?
                        .contains(path)))
    }

    /// Call it before the program removes `name`, whose content is at `path`.
    pub fn watch_removed_link(
        &mut self,
        path: &Path,
        name: &OutputName,
        remaining_name: &OutputName,
    ) -> Result<()> {
        let file = open_for_reading(path).context("open", path)?;
        let digest = compute_digest(&file, path)?;
        let (name, remaining_name) = (name.clone(), remaining_name.clone());
        self.removed_links.push(RemovedLink { file, digest, name, remaining_name });
        Ok(())
    }

    /// Fails if a removed link has changed. `process_ids` are those of the local ranks.
    pub fn check_removed_links(&mut self, process_ids: &[u32]) -> Result<()> {
        for index in (0..self.removed_links.len()).rev() {
            let RemovedLink { file, digest, name, remaining_name } = &self.removed_links[index];
            let link = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
            let path = fs::read_link(&link).context("inspect", &link)?;
            let is_writable =
                is_open_for_writing(&path, process_ids)? || has_writer(&link) == Some(true);
            if compute_digest(file, &path)? != *digest {
                return Err(report_missed_write(name, remaining_name));
            } else if !is_writable {
                self.removed_links.swap_remove(index);
            }
        }
        Ok(())
    }
}
