//! The order of the ranks' entries in a directory on tmpfs, which lists them by their age.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use respare_output_client::protocol::REORDERED_ENTRY_PREFIX;
use serde::{Deserialize, Serialize};

use super::file::SavedPath;
use super::temporary::AncestorLinks;
use crate::ranks::{RankGroup, get_host_id};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListingOrder {
    directory: SavedPath,
    /// The entries of one rank, with their indexes in the listing of the whole directory.
    entries: Vec<(usize, SavedPath)>,
}

/// Returns the entries of `directory` that are among `selected_paths`, with their indexes among all.
fn list_entries(
    directory: &Path,
    selected_paths: &HashSet<&Path>,
) -> io::Result<Vec<(usize, PathBuf)>> {
    let mut entries = Vec::new();
    for (index, entry) in fs::read_dir(directory)?.enumerate() {
        let path = entry?.path();
        entries.extend(selected_paths.contains(path.as_path()).then_some((index, path)));
    }
    Ok(entries)
}

impl ListingOrder {
    pub fn capture_all(temporary_paths: &[PathBuf]) -> Vec<Self> {
        let mut directories = BTreeMap::<&Path, HashSet<&Path>>::new();
        let mut links = AncestorLinks::default();
        for path in temporary_paths.iter().filter(|path| links.find_link(path).is_none()) {
            directories.entry(path.parent().unwrap_or(path)).or_default().insert(path);
        }
        directories.retain(|directory, _| {
            rustix::fs::statfs(*directory).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC)
        });
        let orders = directories.into_iter().filter_map(|(directory, paths)| {
            // The program cannot list such a directory either.
            let entries = list_entries(directory, &paths).ok()?;
            let entries =
                entries.iter().map(|(index, path)| (*index, SavedPath::new(path))).collect();
            Some(Self { directory: SavedPath::new(directory), entries })
        });
        orders.collect()
    }

    /// All ranks call it, each with its own `orders`, once they have created their entries.
    pub fn restore_all(orders: &[Self], ranks: RankGroup<'_>) -> io::Result<()> {
        let mut all_orders = ranks.gather_values((get_host_id(), orders.to_vec()));
        all_orders.retain(|(host_id, _)| *host_id == get_host_id());
        let mut entries_by_directory = BTreeMap::<_, Vec<_>>::new();
        for Self { directory, entries } in all_orders.iter().flat_map(|(_, orders)| orders) {
            entries_by_directory.entry(directory.as_path()).or_default().extend(entries);
        }
        for directory in orders.iter().map(|order| order.directory.as_path()) {
            let mut entries = entries_by_directory.remove(directory).unwrap_or_default();
            entries.sort_by_key(|(index, _)| *index);
            if entries.len() > 1 {
                restore_order(directory, entries.iter().map(|(_, path)| path.as_path()).collect())?;
            }
        }
        Ok(())
    }
}

/// Renames each of `expected` away and back, which makes it the newest entry of `directory`. Kernels differ
/// in whether they list that one first.
fn restore_order(directory: &Path, mut expected: Vec<&Path>) -> io::Result<()> {
    // Each rank with an entry there does the same.
    let lock = File::open(directory)?;
    lock.lock()?;
    // Ranks can share an entry, or have different directories at one path.
    let mut paths = HashSet::new();
    expected.retain(|path| path.symlink_metadata().is_ok() && paths.insert(*path));
    let temporary = directory.join(format!("{REORDERED_ENTRY_PREFIX}{}", std::process::id()));
    for order in [expected.iter().rev().copied().collect(), expected.clone()] {
        if list_entries(directory, &paths)?.iter().map(|(_, path)| path).eq(&expected) {
            break;
        }
        for path in order {
            match rustix::fs::rename(path, &temporary) {
                // The entry is another user's.
                Err(rustix::io::Errno::PERM | rustix::io::Errno::ACCESS) => {}
                result => result.and_then(|()| rustix::fs::rename(&temporary, path))?,
            }
        }
    }
    Ok(())
}
