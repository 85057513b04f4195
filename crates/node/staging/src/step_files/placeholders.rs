//! Gives a restored job the names of the temporary files that its steps have written on a lost node.
//!
//! A copy of their directory then opens them, and is refused as it is without the failure. It would otherwise
//! succeed without them.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use respare_output_client::private_directories::create_private_directories;
use respare_publisher::error::{IoContext, Result};
use respare_publisher::record::OutputRecord;

use super::{StepFiles, compute_key};
use crate::workspace::Workspace;

/// Limits the size of an output record, and the lookups of a seal.
const MAX_SAVED_PATH_COUNT: usize = 4096;
/// The read of an empty file would cause no event of inotify. Any write replaces this byte, or would leave a hole there.
const PLACEHOLDER_CONTENT: &[u8] = &[0];

impl StepFiles {
    /// Returns the paths that a seal saves.
    pub fn list_paths(&mut self) -> Vec<OsString> {
        self.paths.retain(|key, _| self.labels.contains_key(key));
        // One placeholder suffices to refuse a copy of its directory, or of all files with its extension.
        let mut counts = HashMap::<_, usize>::new();
        let mut paths = Vec::from_iter(self.paths.values());
        paths.sort_by_cached_key(|&path| {
            *counts.entry((path.parent(), path.extension())).and_modify(|it| *it += 1).or_default()
        });
        let paths = paths.into_iter().take(MAX_SAVED_PATH_COUNT);
        let files = paths.filter(|path| path.symlink_metadata().is_ok_and(|it| it.is_file()));
        files.map(Into::into).collect()
    }

    /// Call it after the repeated initialization. `paths` and `record` are those of the resumed epoch.
    pub fn create_placeholders(
        &mut self,
        paths: &[OsString],
        record: &OutputRecord,
        workspace: &Workspace,
    ) -> Result<()> {
        let cut_label = record.ranks.iter().map(|rank| rank.step_label).min().unwrap_or_default();
        let roots = workspace.unstaged_directories.list_saved_directories();
        for path in paths.iter().map(Path::new) {
            self.paths.insert(compute_key(path), path.into());
            let parent = path.parent().unwrap_or(path);
            let is_root = |directory: &&Path| roots.iter().any(|root| root == directory);
            // A repeated `mktemp -d` has another result, and nothing would remove the first directory.
            let top_directory = parent.ancestors().take_while(|it| !is_root(it)).last();
            if self.is_from_earlier_step(path, cut_label) && top_directory.is_none_or(Path::is_dir)
            {
                let result = create_private_directories(parent).and_then(|()| {
                    let mut file =
                        File::options().write(true).create_new(true).mode(0o600).open(path)?;
                    file.write_all(PLACEHOLDER_CONTENT)
                });
                match result {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                    result => result.context("create a placeholder for", path)?,
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_directory_keeps_a_path_beyond_the_limit() {
        let (root, mut step_files) = (tempfile::tempdir().unwrap(), StepFiles::default());
        for index in 0..4 * MAX_SAVED_PATH_COUNT {
            step_files.set_label(&root.path().join(format!("blocks/{index}")), 0);
        }
        let results = Vec::from_iter((0..20).map(|it| root.path().join(format!("{it}/result"))));
        for path in &results {
            std::fs::create_dir(path.parent().unwrap()).and_then(|()| File::create(path)).unwrap();
            step_files.set_label(path, 0);
        }
        assert_eq!(step_files.list_paths().len(), results.len());
    }
}
