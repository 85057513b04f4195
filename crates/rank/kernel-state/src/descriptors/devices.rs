//! The device numbers of the mounted file systems. Each host chooses its own, also for a shared one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use respare_image_abi::InodeChange;
use serde::{Deserialize, Serialize};

use crate::proc_file::{ProcFile, parse_number};

/// By mount point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Devices(BTreeMap<String, u64>);

impl Devices {
    pub fn read() -> io::Result<Self> {
        Self::parse(ProcFile::read("/proc/self/mountinfo")?.get_text())
    }

    /// A later line hides an earlier one with the same mount point.
    fn parse(text: &str) -> io::Result<Self> {
        let parse_line = |line: &str| {
            let mut fields = line.split(' ').skip(2);
            let (major, minor) = fields.next().and_then(|field| field.split_once(':')).unzip();
            let (major, minor) = (parse_number(major, 10)?, parse_number(minor, 10)?);
            let device = rustix::fs::makedev(major as u32, minor as u32);
            Ok((fields.nth(1).unwrap_or_default().to_owned(), device))
        };
        text.lines().map(parse_line).collect::<io::Result<_>>().map(Self)
    }

    /// Pairs each device with at most one of `current`, by its mount point.
    pub fn list_changes(&self, current: &Self) -> Vec<InodeChange> {
        let (mut old_devices, mut new_devices) = (BTreeSet::new(), BTreeSet::new());
        let pairs = self.0.iter().filter_map(|(path, &old)| Some((old, *current.0.get(path)?)));
        let is_first_pair = |&(old, new): &(u64, u64)| {
            !old_devices.contains(&old) && new_devices.insert(new) && old_devices.insert(old)
        };
        let create_change = |(old, new)| InodeChange { old: [old, 0], new: [new, 0] };
        pairs.filter(is_first_pair).map(create_change).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_are_paired_once_by_mount_point() {
        let old = "1 0 0:40 / /a rw\n2 0 0:40 / /b rw\n3 0 0:41 / /c rw\n4 0 0:42 / /d rw";
        let new = "1 0 0:41 / /a rw\n2 0 0:50 / /b rw\n3 0 0:9 / /c rw\n4 3 0:40 / /c rw";
        let changes = Devices::parse(old).unwrap().list_changes(&Devices::parse(new).unwrap());
        let pairs = Vec::from_iter(changes.iter().map(|change| (change.old, change.new)));
        assert_eq!(pairs, [([40, 0], [41, 0]), ([41, 0], [40, 0])]);
    }
}
