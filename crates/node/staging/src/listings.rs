//! The merged listings of staged directories. A descriptor of such a directory refers to its *view*, which
//! has an empty entry of the right type for each entry that the program sees.
//!
//! Views are in RAM, so they use no quota, and the user's tools never meet their entries.
//!
//! ```text
//! RAM/.respare/staging-JOB/generation-G/view-W/NAME/     for the ranks of worker W
//!                                       output-view-W/   the same without the inputs
//! ```

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, FileType};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use respare_output_client::private_directories::create_private_directories;
use respare_publisher::error::{IoContext, IoTolerance, Result};
use respare_publisher::name::OutputName;

use crate::location::{OUTPUT_VIEW_PREFIX, VIEW_PREFIX};
use crate::path_status::find_entry;
use crate::workspace::{Layer, Workspace};

/// A process opens a view some time after the reply, so a view keeps its entries at least this long.
const VIEW_RETENTION_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Listings {
    /// The time of the last update of each view that has entries.
    update_times: HashMap<PathBuf, Instant>,
}

fn list_view_entries(view: &Path) -> Result<HashMap<PathBuf, FileType>> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        entry.and_then(|entry| Ok((entry.path(), entry.file_type()?)))
    };
    let result = fs::read_dir(view).and_then(|entries| entries.map(describe).collect());
    // The update of an ancestor has removed or replaced it.
    let result = result.tolerate(ErrorKind::NotFound).tolerate(ErrorKind::NotADirectory);
    Ok(result.context("list", view)?.flatten().unwrap_or_default())
}

fn remove_view_entry(path: &Path, file_type: FileType) -> Result<()> {
    let result = if file_type.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    result.context("remove", path)
}

impl Listings {
    pub fn has_expired_view(&self) -> bool {
        self.update_times.values().any(|time| time.elapsed() >= VIEW_RETENTION_TIME)
    }

    /// Empties the expired views that are not among `held_paths`. Their directories stay, since a
    /// process that the agent does not know can have inherited a descriptor of one.
    pub fn release_views(&mut self, held_paths: &HashSet<PathBuf>) -> Result<()> {
        let is_released = |view: &PathBuf, time: &mut Instant| {
            time.elapsed() >= VIEW_RETENTION_TIME && !held_paths.contains(view)
        };
        for (view, _) in self.update_times.extract_if(is_released) {
            // The update of an ancestor can have replaced it with a link to the user's files.
            if !view.canonicalize().is_ok_and(|path| path == view) {
                continue;
            }
            for (path, file_type) in list_view_entries(&view)? {
                if !file_type.is_dir() {
                    remove_view_entry(&path, file_type)?;
                }
            }
        }
        Ok(())
    }
}

impl Workspace {
    /// Returns the directory with the views of this generation.
    pub fn get_views_path(&self) -> PathBuf {
        self.directory.local_staging.join(self.root.file_name().unwrap_or_default())
    }

    /// Returns the view of the directory `name`, for an `open` with `flags`.
    pub fn update_view(
        &mut self,
        name: &OutputName,
        hides_inputs: bool,
        flags: i32,
    ) -> Result<PathBuf> {
        let prefix = if hides_inputs { OUTPUT_VIEW_PREFIX } else { VIEW_PREFIX };
        // The listings of outside directories are no entries of the launch directory's listing.
        let suffix = if name.is_outside() { "-outside" } else { "" };
        let view_root =
            self.get_views_path().join(format!("{prefix}{}{suffix}", self.worker_index));
        let view = PathBuf::from_iter(view_root.join(name.to_staged_path()).components());
        // An earlier listing has an entry for a file or a link that has since become a directory.
        let ancestors = Vec::from_iter(view.ancestors().take_while(|path| *path != view_root));
        for path in ancestors.into_iter().rev() {
            if find_entry(path).context("inspect", path)?.is_some_and(|entry| !entry.is_dir()) {
                fs::remove_file(path).context("remove", path)?;
            }
        }
        create_private_directories(&view).context("create", &view)?;
        // The kernel lists nothing through such a descriptor.
        if flags & libc::O_PATH != 0 {
            return Ok(view);
        }
        let mut old_entries = list_view_entries(&view)?;
        for (child, entry) in self.list_entries(name)? {
            if hides_inputs && entry.layer == Layer::Input {
                continue;
            }
            let path = view_root.join(child.to_staged_path());
            let get_kind = |file_type: FileType| (file_type.is_dir(), file_type.is_symlink());
            match old_entries.remove(&path) {
                Some(old_type) if get_kind(old_type) == get_kind(entry.metadata.file_type()) => {
                    continue;
                }
                Some(old_type) => remove_view_entry(&path, old_type)?,
                None => {}
            }
            let result = if entry.metadata.is_dir() {
                create_private_directories(&path)
            } else if entry.metadata.is_symlink() {
                symlink(&entry.path, &path)
            } else {
                File::create(&path).map(drop)
            };
            result.context("create", &path)?;
        }
        old_entries.iter().try_for_each(|(path, file_type)| remove_view_entry(path, *file_type))?;
        self.listings.update_times.insert(view.clone(), Instant::now());
        Ok(view)
    }

    /// Call it once no rank of an earlier generation uses files.
    pub fn remove_earlier_views(&self) -> Result<()> {
        let mut generations = list_view_entries(&self.directory.local_staging)?;
        generations.remove(&self.get_views_path());
        generations.iter().try_for_each(|(path, file_type)| remove_view_entry(path, *file_type))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_expired_views_without_a_holder_lose_their_entries() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let root = temporary_directory.path().canonicalize().unwrap();
        let mut listings = Listings::default();
        let expiry_time = Instant::now() - VIEW_RETENTION_TIME;
        for name in ["expired", "held", "recent", "user"] {
            fs::create_dir(root.join(name)).unwrap();
            fs::write(root.join(name).join("entry"), []).unwrap();
        }
        symlink("user", root.join("replaced")).unwrap();
        listings
            .update_times
            .extend(["expired", "held", "replaced"].map(|it| (root.join(it), expiry_time)));
        listings.update_times.insert(root.join("recent"), Instant::now());
        listings.release_views(&[root.join("held")].into()).unwrap();
        let has_entry = |name| root.join(name).join("entry").exists();
        assert_eq!(["expired", "held", "recent", "user"].map(has_entry), [false, true, true, true]);
        assert!(root.join("expired").is_dir());
    }
}
