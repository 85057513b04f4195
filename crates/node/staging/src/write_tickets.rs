//! Lets a worker find out whether the ranks of another have written since a ticket.
//!
//! The length of `generation-G/writes/WORKER` is one more than the last ticket after which that worker has had a
//! write. Only that worker changes the file, once per ticket, so no lock moves between the hosts.

use std::fs::File;
use std::path::{Path, PathBuf};

use respare_publisher::directory::{
    OutputDirectory, find_metadata, list_directory, remove_file_if_present,
};
use respare_publisher::error::{IoContext, Result};

const DIRECTORY_NAME: &str = "writes";

/// One worker's file, from its first write in an epoch until the seal.
#[derive(Default)]
pub struct WriteTickets {
    /// With its path and length.
    file: Option<(File, PathBuf, u64)>,
}

impl WriteTickets {
    /// Call it before a local process writes after `ticket`. `root` is the generation's directory.
    pub fn record_write(
        &mut self,
        directory: &OutputDirectory,
        root: &Path,
        worker_index: u32,
        ticket: u64,
    ) -> Result<()> {
        let (file, path, length) = match &mut self.file {
            Some(file) => file,
            empty => {
                let path = root.join(DIRECTORY_NAME).join(worker_index.to_string());
                directory.create_staging_parents(&path)?;
                empty.insert((File::create(&path).context("create", &path)?, path, 0))
            }
        };
        if ticket >= *length {
            file.set_len(ticket + 1).context("write", path)?;
            *length = ticket + 1;
        }
        Ok(())
    }

    /// Returns whether another worker has recorded a write after `ticket` or a later one.
    pub fn has_foreign_write(&self, root: &Path, ticket: u64) -> Result<bool> {
        let own_path = self.file.as_ref().map(|(_, path, _)| path);
        for path in list_directory(&root.join(DIRECTORY_NAME))? {
            if Some(&path) != own_path && find_metadata(&path)?.is_some_and(|it| it.len() > ticket)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A worker without a file costs [`Self::has_foreign_write`] no request.
    pub fn remove_file(&mut self) -> Result<()> {
        let path = self.file.take().map(|(_, path, _)| path);
        path.map_or(Ok(()), |path| remove_file_if_present(&path))
    }
}

#[cfg(test)]
mod tests {
    use respare_types::JobId;

    use super::*;

    #[test]
    fn only_later_writes_of_other_workers_count() {
        let root = tempfile::tempdir().unwrap();
        respare_publisher::claim_output_directory(root.path(), JobId(1), false).unwrap();
        let directory = OutputDirectory::new(root.path(), JobId(1));
        let root = directory.staging.join("generation-0");
        let [mut own, mut other] = [(); 2].map(|()| WriteTickets::default());
        own.record_write(&directory, &root, 0, 9).unwrap();
        for ticket in [5, 3] {
            other.record_write(&directory, &root, 1, ticket).unwrap();
        }
        let results = [5, 6].map(|ticket| own.has_foreign_write(&root, ticket).unwrap());
        assert_eq!(results, [true, false]);
        other.remove_file().unwrap();
        assert!(!own.has_foreign_write(&root, 0).unwrap());
    }
}
