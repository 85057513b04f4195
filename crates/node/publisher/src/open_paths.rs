//! The files that processes of this host hold open or mapped, as far as `/proc` shows them to this user.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};

/// A scan is reused for this multiple of its duration, which bounds its share of a publication's time.
const SCAN_REUSE_FACTOR: u32 = 10;

#[derive(Default)]
pub(crate) struct OpenPaths {
    /// The links in `/proc` by the file names of their targets.
    links: HashMap<OsString, Vec<PathBuf>>,
    expiry_time: Option<Instant>,
}

fn list_readable_entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().map_while(Result::ok).map(|entry| entry.path())
}

/// Returns whether `link`, in `/proc`, leads to `file`. It sends no request to a file server, which could block.
fn is_link_to(link: &Path, file: &fs::Metadata) -> bool {
    statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).is_ok_and(|target| {
        (makedev(target.stx_dev_major, target.stx_dev_minor), target.stx_ino)
            == (file.dev(), file.ino())
    })
}

/// Lists the processes that have a descriptor of `file`.
pub(crate) fn list_holders(file: &fs::Metadata) -> Vec<i32> {
    let mut processes = Vec::from_iter(list_readable_entries("/proc".into()));
    processes.retain(|process| {
        list_readable_entries(process.join("fd")).any(|link| is_link_to(&link, file))
    });
    processes.iter().filter_map(|process| process.file_name()?.to_str()?.parse().ok()).collect()
}

impl OpenPaths {
    /// Returns whether a process holds the file at `path` under that file name, through any mount point. It
    /// can miss one that has just opened it.
    pub fn contains_path(&mut self, path: &Path) -> bool {
        let Some((name, file)) = path.file_name().zip(path.symlink_metadata().ok()) else {
            return false;
        };
        if self.expiry_time.is_none_or(|time| time <= Instant::now()) {
            self.scan_processes();
        }
        let mut links = self.links.get(name).into_iter().flatten();
        let has_name =
            |link: &Path| fs::read_link(link).is_ok_and(|it| it.file_name() == Some(name));
        links.any(|link| has_name(link) && is_link_to(link, &file))
    }

    fn scan_processes(&mut self) {
        let start_time = Instant::now();
        self.links.clear();
        let directories = list_readable_entries("/proc".into())
            .flat_map(|process| ["fd", "map_files"].map(|name| process.join(name)));
        for link in directories.flat_map(list_readable_entries) {
            if let Some(name) = fs::read_link(&link).ok().as_deref().and_then(Path::file_name) {
                self.links.entry(name.into()).or_default().push(link);
            }
        }
        self.expiry_time = Some(Instant::now() + start_time.elapsed() * SCAN_REUSE_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn file_is_found_only_under_the_entry_that_was_opened() {
        let root = tempfile::tempdir().unwrap();
        let [path, hard_link, alias] = ["file", "link", "alias"].map(|name| root.path().join(name));
        let _file = fs::File::create(&path).unwrap();
        fs::hard_link(&path, &hard_link).and_then(|()| symlink(".", &alias)).unwrap();
        let mut open_paths = OpenPaths::default();
        assert!(open_paths.contains_path(&alias.join("file")));
        assert!(!open_paths.contains_path(&hard_link));
        fs::remove_file(&path).and_then(|()| fs::rename(&hard_link, &path)).unwrap();
        assert!(!open_paths.contains_path(&path));
    }
}
