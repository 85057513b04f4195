//! How the first initialization has found its inputs outside the launch directory: through links such as
//! `latest`, and through listings. The user can change both while the job runs.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use respare_publisher::name::OutputName;
use serde::{Deserialize, Serialize};

use super::outside_statuses::OutsideStatuses;

#[derive(Default, Serialize, Deserialize)]
pub struct OutsideLookups {
    /// The file to which each absolute path with a link has led, or `None` if it has led to several.
    targets: BTreeMap<OsString, Option<OutputName>>,
    /// The file names in each directory.
    listings: BTreeMap<OutputName, BTreeSet<OsString>>,
    pub statuses: OutsideStatuses,
}

/// Returns `None` if the program's own listing fails.
fn read_listing(directory: &OutputName) -> Option<BTreeSet<OsString>> {
    directory.as_path().read_dir().ok()?.map(|entry| Some(entry.ok()?.file_name())).collect()
}

impl OutsideLookups {
    pub fn is_empty(&self) -> bool {
        self.targets.is_empty() && self.listings.is_empty() && self.statuses.is_empty()
    }

    pub fn add_target(&mut self, path: PathBuf, name: &OutputName) {
        if path != name.as_path() {
            let target = self.targets.entry(path.into()).or_insert_with(|| Some(name.clone()));
            target.take_if(|target| target != name);
        }
    }

    pub fn add_listing(&mut self, directory: &OutputName) {
        if !self.listings.contains_key(directory) {
            self.listings.extend(read_listing(directory).map(|names| (directory.clone(), names)));
        }
    }

    /// Returns the file to which `path` has led, if that is not `name`. A host can lack its mount point.
    pub fn find_first_target(&self, path: &Path, name: &OutputName) -> Option<&OutputName> {
        let target = self.targets.get(path.as_os_str())?.as_ref();
        target
            .filter(|&target| target != name && target.as_path().parent().is_some_and(Path::is_dir))
    }

    /// Returns the first entries of `directory` if it has gained others. It does so only once.
    pub fn take_changed_listing(&mut self, directory: &OutputName) -> Option<BTreeSet<OutputName>> {
        let names = self.listings.remove(directory)?;
        let get_name = |name| OutputName::from_path(&directory.as_path().join(name));
        (!read_listing(directory)?.is_subset(&names))
            .then(|| names.iter().filter_map(get_name).collect())
    }
}
