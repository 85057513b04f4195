//! Tells a job that runs from one that was killed, so that the next job can use its directory.
//!
//! Every agent locks its own byte of `.respare/lock-JOB`, which the kernel releases when it dies. A
//! network file system may keep locks local to each host, so there the agents also touch that file.
//! Its length is the number of nodes that the job was started with.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use respare_types::JobId;
use respare_types::event::Outcome;

use crate::attributes::open_for_reading;
use crate::claim::{
    create_staging, get_claim_path, has_job_ended, is_retired, list_claiming_jobs,
    read_complete_outcome, remove_discarded_lock, remove_discarded_staging, retire_job,
};
use crate::directory::{OutputDirectory, find_metadata, is_absent, remove_file_if_present};
use crate::error::{IoContext, IoTolerance, OutputError, Result};
use crate::file_system::is_shareable;
use crate::nfs;
use crate::periodic::wait_for_period;
use crate::plans::PLANS_DIRECTORY;
use crate::plans::unconfirmed::commit_unconfirmed_epochs;
use crate::record_refresh::start_record_refresh;
use crate::voter_addresses::has_live_voters;

/// The time that the agents of a command get to exit after it was killed.
pub const AGENT_EXIT_TIMEOUT: Duration = Duration::from_secs(3);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(15);
/// Within this time, a file server with leases drops the locks of a crashed host. That of NFS 4 takes 90 s.
const LEASE_TIMEOUT: Duration = Duration::from_secs(120);
/// The offsets that agents lock.
const LOCK_RANGE: Range<i64> = 0..i32::MAX as i64;
const KILLED_REASON: &str = "it was killed";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Shows that a job has a live agent, until it is dropped.
pub struct JobLock {
    /// `None` if the file system has no locks.
    file: Option<Arc<File>>,
    /// The heartbeat thread ends with it.
    _sender: mpsc::Sender<()>,
    /// So does the thread that refreshes the job's records.
    _refresh_sender: mpsc::Sender<()>,
}

pub(crate) fn get_lock_path(path: &Path, job_id: JobId) -> PathBuf {
    OutputDirectory::new(path, job_id).get_hidden_path(format!("lock-{job_id}"))
}

/// Runs `command` for a lock of `range` in `file` with `lock_type`, and returns the resulting lock.
fn run_lock_command(
    file: &File,
    command: i32,
    lock_type: i32,
    range: &Range<i64>,
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: lock_type as _,
        l_whence: libc::SEEK_SET as _,
        l_start: range.start,
        l_len: range.end - range.start,
        l_pid: 0,
    };
    // SAFETY: the lock commands access only `lock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) } {
        0 => Ok(lock),
        _ => Err(io::Error::last_os_error()),
    }
}

fn get_key_range(key: u64) -> Range<i64> {
    let offset = (key % LOCK_RANGE.end as u64) as i64;
    offset..offset + 1
}

fn find_lock(file: &File, range: &Range<i64>) -> io::Result<Option<libc::flock>> {
    let lock = run_lock_command(file, libc::F_OFD_GETLK, libc::F_WRLCK, range)?;
    Ok((i32::from(lock.l_type) != libc::F_UNLCK).then_some(lock))
}

/// Returns whether more than half of the job's nodes hold their lock on `file`.
fn is_locked_by_majority(file: &File) -> io::Result<bool> {
    let (mut ranges, mut lock_count) = (vec![LOCK_RANGE], 0);
    while let Some(range) = ranges.pop() {
        // The agents of earlier releases lock the whole file.
        if !range.is_empty()
            && let Some(lock) = find_lock(file, &range)?
            && lock.l_len == 1
            && range.contains(&lock.l_start)
        {
            lock_count += 1;
            ranges.extend([range.start..lock.l_start, lock.l_start + 1..range.end]);
        }
    }
    Ok((1..2 * lock_count).contains(&file.metadata()?.len()))
}

/// Returns whether `job_id`, which sends no heartbeat, may only be suspended or cut off.
pub(crate) fn may_be_suspended(path: &Path, job_id: JobId) -> Result<bool> {
    let lock_path = get_lock_path(path, job_id);
    let file = open_for_reading(&lock_path).tolerate(ErrorKind::NotFound);
    // Without locks, the heartbeat decides.
    let is_locked = |file: File| is_locked_by_majority(&file).unwrap_or(false);
    Ok(file.context("open", &lock_path)?.is_some_and(is_locked) && !has_job_ended(path, job_id))
}

/// Fails if [`may_be_suspended`] holds for `timeout`.
fn check_not_suspended(path: &Path, job_id: JobId, timeout: Duration) -> Result<()> {
    let (lock_path, deadline) = (get_lock_path(path, job_id), Instant::now() + timeout);
    while may_be_suspended(path, job_id)? {
        if Instant::now() >= deadline {
            return Err(OutputError::Other(format!(
                "job {job_id} is silent, but most of its agents still hold their locks, so it may be \
                 suspended; end it first, or if its hosts have crashed, empty the file {}",
                lock_path.display()
            )));
        }
        thread::sleep(HEARTBEAT_INTERVAL);
    }
    Ok(())
}

impl JobLock {
    /// Call it before `job_id`, which has `node_count` nodes, claims the output directory or job directory `path`.
    pub fn acquire(path: &Path, job_id: JobId, node_count: u32) -> Result<Self> {
        Self::acquire_with_key(path, job_id, node_count, rand::random())
    }

    /// Returns whether another agent holds a lock with `key`. `false` proves no exit, since locks can be
    /// local to a host. It blocks while the file system does.
    pub fn is_key_locked(&self, key: u64) -> io::Result<bool> {
        let Some(file) = &self.file else { return Ok(false) };
        Ok(find_lock(file, &get_key_range(key))?.is_some())
    }

    /// Like `acquire`. Other agents can test the lock by its `key`.
    pub fn acquire_with_key(path: &Path, job_id: JobId, node_count: u32, key: u64) -> Result<Self> {
        let lock_path = get_lock_path(path, job_id);
        let open = || {
            fs::create_dir_all(lock_path.parent().unwrap_or(path))?;
            let file = File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(&lock_path)?;
            file.set_len(node_count.into()).map(|()| file)
        };
        let file =
            Arc::new(nfs::use_current_entry(&lock_path, open).context("create", &lock_path)?);
        // Whoever tests the lock gets the same error, and then relies on the heartbeat.
        let is_locked =
            run_lock_command(&file, libc::F_OFD_SETLK, libc::F_RDLCK, &get_key_range(key)).is_ok();
        let (sender, receiver) = mpsc::channel();
        if !is_locked || is_shareable(path)? {
            let file = file.clone();
            let send_heartbeats = move || {
                while wait_for_period(&receiver, HEARTBEAT_INTERVAL) {
                    // A missed heartbeat is followed by others.
                    let _ = file.set_modified(SystemTime::now());
                }
            };
            let result = thread::Builder::new().name("heartbeat".into()).spawn(send_heartbeats);
            result.context("start the heartbeat of", &lock_path)?;
        }
        let refresh_sender = start_record_refresh(OutputDirectory::new(path, job_id), lock_path)
            .context("start the refresh of the records in", path)?;
        Ok(Self {
            file: is_locked.then_some(file),
            _sender: sender,
            _refresh_sender: refresh_sender,
        })
    }
}

/// What the lock file of a job shows of its agents.
#[derive(PartialEq)]
pub(crate) enum Liveness {
    Alive,
    Dead,
    /// No heartbeat arrives, and locks prove nothing on this file system.
    Silent,
}

/// Waits up to `exit_timeout` for the locks on `lock_path` in the directory `path` to end, and then for a
/// heartbeat, until `has_ended` holds. Returns `None` if that file is missing.
pub(crate) fn find_liveness(
    path: &Path,
    lock_path: &Path,
    exit_timeout: Duration,
    has_ended: impl Fn() -> bool,
) -> Result<Option<Liveness>> {
    let file = open_for_reading(lock_path).tolerate(ErrorKind::NotFound);
    let Some(file) = file.context("open", lock_path)? else { return Ok(None) };
    let is_locked = || find_lock(&file, &LOCK_RANGE).map(|lock| lock.is_some());
    let deadline = Instant::now() + exit_timeout;
    loop {
        match is_locked() {
            // A file server keeps the lock of a host that has crashed.
            Ok(true) if Instant::now() >= deadline && is_shareable(path)? => break,
            Ok(true) if Instant::now() >= deadline => return Ok(Some(Liveness::Alive)),
            Ok(true) => thread::sleep(POLL_INTERVAL),
            Ok(false) if !is_shareable(path)? => return Ok(Some(Liveness::Dead)),
            _ => break,
        }
    }
    let read_time =
        || find_metadata(lock_path).map(|file| file.map(|file| (file.mtime(), file.mtime_nsec())));
    let (first_time, interval) = (read_time()?, HEARTBEAT_INTERVAL / 4);
    // A poll that an outage of the file system blocks counts once, since it blocks the heartbeats too.
    for _ in 0..HEARTBEAT_TIMEOUT.div_duration_f32(interval) as u32 {
        if has_ended() {
            break;
        }
        thread::sleep(interval);
        if read_time()? != first_time {
            return Ok(Some(Liveness::Alive));
        }
    }
    Ok(Some(Liveness::Silent))
}

/// Returns whether all agents of `job_id` are dead, or die within `exit_timeout`.
fn is_job_dead(path: &Path, job_id: JobId, exit_timeout: Duration) -> Result<bool> {
    // Another agent of the next job may have waited for long enough.
    let has_ended = || has_job_ended(path, job_id);
    let liveness = find_liveness(path, &get_lock_path(path, job_id), exit_timeout, has_ended)?;
    // The agents of release 0.2.0 hold no lock.
    if liveness != Some(Liveness::Silent) {
        return Ok(liveness == Some(Liveness::Dead));
    }
    // The locks of a suspended job may be local to its hosts, and an outage can cost a running job its
    // locks and heartbeats. The next job's agents can have its addresses.
    Ok(!has_live_voters(path, job_id) || has_job_ended(path, job_id))
}

/// Returns whether no agent of `job_id` holds its lock, and two heartbeats are missing. It answers sooner
/// than [`has_live_agents`], and is only good for a message.
pub(crate) fn is_probably_killed(path: &Path, job_id: JobId) -> Result<bool> {
    let lock_path = get_lock_path(path, job_id);
    let file = open_for_reading(&lock_path).tolerate(ErrorKind::NotFound);
    let Some(file) = file.context("open", &lock_path)? else { return Ok(false) };
    match find_lock(&file, &LOCK_RANGE) {
        Ok(Some(_)) => return Ok(false),
        Ok(None) if !is_shareable(path)? => return Ok(true),
        _ => {}
    }
    let read_time = || Ok(find_metadata(&lock_path)?.and_then(|file| file.modified().ok()));
    let last_time = read_time()?;
    let age = last_time.and_then(|time| time.elapsed().ok()).unwrap_or_default();
    thread::sleep((2 * HEARTBEAT_INTERVAL).saturating_sub(age));
    read_time().map(|time| time == last_time)
}

/// Returns whether an agent of `job_id` shows that it is alive, and stays so for `exit_timeout`.
pub fn has_live_agents(path: &Path, job_id: JobId, exit_timeout: Duration) -> Result<bool> {
    Ok(find_metadata(&get_lock_path(path, job_id))?.is_some()
        && !is_job_dead(path, job_id, exit_timeout)?)
}

/// Returns when the killed job with `claim_index` has last changed its plans, or else when it has started.
/// No file that it publishes was written later.
fn estimate_end_time(
    directory: &OutputDirectory,
    claim_index: usize,
) -> Result<Option<SystemTime>> {
    let read_time = |path: PathBuf| {
        find_metadata(&path).map(|metadata| metadata.and_then(|metadata| metadata.modified().ok()))
    };
    Ok(read_time(directory.staging.join(PLANS_DIRECTORY))?
        .max(read_time(get_claim_path(&directory.state_root, claim_index))?))
}

/// Ends the last job that has claimed `path`, if all of its agents are dead or die within
/// `exit_timeout`. That completes its publication, and fences a node that was only unreachable.
pub fn release_killed_job(path: &Path, exit_timeout: Duration) -> Result<()> {
    nfs::detect_mount(path);
    let mut job_ids = list_claiming_jobs(path)?;
    let Some(&job_id) = job_ids.last() else { return Ok(()) };
    let is_finished =
        has_job_ended(path, job_id) && is_retired(&OutputDirectory::new(path, job_id));
    if is_finished || !is_job_dead(path, job_id, exit_timeout)? {
        job_ids.pop();
    } else {
        check_not_suspended(path, job_id, LEASE_TIMEOUT)?;
        let (directory, outcome) =
            (OutputDirectory::new(path, job_id), read_complete_outcome(path, job_id));
        let end_time = estimate_end_time(&directory, job_ids.len() - 1)?;
        // The job's locks can have kept `complete_last_publication` from that. Only its owner may do it.
        match commit_unconfirmed_epochs(&directory) {
            Err(error) if error.is_outage() && !is_absent(&directory.staging) => return Err(error),
            result => result.unwrap_or_else(|error| tracing::debug!("{error}")),
        }
        retire_job(
            &directory,
            &outcome.unwrap_or(Outcome::Failed(KILLED_REASON.into())),
            end_time,
        )?;
        remove_discarded_lock(&directory);
    }
    // An earlier job can have ended before it had removed the files of its predecessor.
    let directories = Vec::from_iter(job_ids.iter().map(|&id| OutputDirectory::new(path, id)));
    nfs::run_removal(path, move || {
        directories.iter().rev().for_each(remove_discarded_staging);
        Ok(())
    })
}

/// Undoes [`release_killed_job`] for a job that proves to run on hosts that do not share `path`.
pub fn revive_released_job(path: &Path, job_id: JobId) -> Result<()> {
    let directory = OutputDirectory::new(path, job_id);
    let marker_path = directory.get_finished_path();
    let marker = fs::read_to_string(&marker_path).tolerate(ErrorKind::NotFound);
    if marker
        .context("read", &marker_path)?
        .is_some_and(|text| text.trim_end().ends_with(KILLED_REASON))
    {
        create_staging(&directory)?;
        remove_file_if_present(&marker_path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_job_counts_as_suspended_while_most_of_its_nodes_hold_locks() {
        let (root, job_id) = (tempfile::tempdir().unwrap(), JobId(1));
        let is_suspended = || check_not_suspended(root.path(), job_id, Duration::ZERO).is_err();
        let mut locks = Vec::new();
        for lock_count in 1..=6 {
            locks.push(JobLock::acquire(root.path(), job_id, 6).unwrap());
            assert_eq!(is_suspended(), lock_count > 3, "{lock_count} locks");
        }
        File::create(get_lock_path(root.path(), job_id)).unwrap();
        assert!(!is_suspended());
    }
}
