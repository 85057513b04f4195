//! Keeps the records of a running job from a purge by age, by updating their access and change times. The
//! modification times stay, since those of the claims and of the finished markers are compared with other files.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, utimensat};

use crate::directory::OutputDirectory;
use crate::periodic::wait_for_period;

const POLL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RECORD_AGE: Duration = Duration::from_secs(3600);

fn update_access_time(path: &Path) -> io::Result<()> {
    let [last_access, last_modification] =
        [UTIME_NOW, UTIME_OMIT].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
    let times = Timestamps { last_access, last_modification };
    Ok(utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)?)
}

fn refresh_records(directory: &OutputDirectory) {
    let parents = [
        directory.get_hidden_path(""),
        directory.get_hidden_path("slurm"),
        directory.staging.clone(),
        directory.staging.join("code"),
        directory.staging.join("code-copies"),
    ];
    for entry in parents.iter().flat_map(fs::read_dir).flatten().flatten() {
        // A file with another link can be a published one, whose change time is compared.
        if entry.metadata().is_ok_and(|it| it.is_file() && it.nlink() == 1) {
            // The record can be another user's, or be removed meanwhile.
            let _ = update_access_time(&entry.path());
        }
    }
}

/// Refreshes the records in `directory` until the result is dropped. No process reads `lock_path`, so its access
/// time tells all agents when one of them has done so.
pub(crate) fn start_record_refresh(
    directory: OutputDirectory,
    lock_path: PathBuf,
) -> io::Result<mpsc::Sender<()>> {
    let (sender, receiver) = mpsc::channel();
    let poll = move || {
        while wait_for_period(&receiver, POLL_INTERVAL) {
            let time = lock_path.metadata().and_then(|lock| lock.accessed());
            if time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MAX_RECORD_AGE))
                && update_access_time(&lock_path).is_ok()
            {
                refresh_records(&directory);
            }
        }
    };
    thread::Builder::new().name("record-refresh".into()).spawn(poll).map(|_| sender)
}
