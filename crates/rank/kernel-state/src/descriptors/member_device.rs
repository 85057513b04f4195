//! A device that only members hold, such as the user's terminal or the GPU of a monitor. A restore opens
//! the new host's device of that name, without the state that its driver had for the first descriptor.

use std::io;
use std::os::fd::OwnedFd;

use rustix::fs::{OFlags, Stat};
use serde::{Deserialize, Serialize};

use super::file::SavedPath;
use super::{Description, OpenDescriptor};
use crate::ownership::open_directly;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberDevice {
    path: SavedPath,
    /// The time of change of a pseudoterminal, whose name can pass to another session.
    terminal_time: Option<(i64, i64)>,
    holder: String,
}

fn get_change_time(status: &Stat) -> (i64, i64) {
    (status.st_ctime, status.st_ctime_nsec as i64)
}

impl MemberDevice {
    /// Returns `None` if the rank is in `group`.
    pub fn capture(group: &[&OpenDescriptor]) -> Option<Self> {
        let first = group[0];
        group.iter().all(|it| it.is_of_member()).then(|| Self {
            path: SavedPath::new(&first.path),
            terminal_time: first
                .path
                .starts_with("/dev/pts")
                .then(|| get_change_time(&first.status)),
            holder: first.holder.clone().unwrap_or_default(),
        })
    }

    /// Returns what a restore loses, which completes "rank N ...".
    pub fn describe_loss(&self) -> String {
        let (holder, path) = (&self.holder, self.path.as_path().display());
        format!("{holder} ({path}), a device that is opened again, or else replaced by /dev/null")
    }

    fn open(&self, flags: OFlags) -> Option<OwnedFd> {
        let status = rustix::fs::stat(self.path.as_path()).ok()?;
        let is_same = self.terminal_time.is_none_or(|time| time == get_change_time(&status));
        is_same.then(|| self.path.open_directly(flags | OFlags::NOCTTY | OFlags::NONBLOCK).ok())?
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        descriptions.iter().try_for_each(|description| {
            let flags = description.get_flags();
            let open_null = || open_directly("/dev/null".as_ref(), flags);
            description.install(self.open(flags).map_or_else(open_null, Ok)?)
        })
    }
}
