//! Tells the coordinator whether this node can change the job's staging directory.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use respare_protocol::{Input, JobState, MountFault};
use respare_publisher::directory::{OutputDirectory, get_staging_path};
use respare_publisher::error::{
    OutputError, is_disk_full, is_file_system_refused, is_outage_error,
};
use respare_shard::run_in_background;
use respare_types::event::{OutageCause, Role};
use respare_types::{Epoch, Incarnation, JobId};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use rustix::io::Errno;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::task::spawn_blocking;
use tokio::time::timeout_at;

use crate::config::AgentConfig;
use crate::inbox::{Inbox, Received};
use crate::timers::{Timer, Timers};

/// The failure timeouts between two probes of a healthy node that is no voter. Any other waits for one.
const INTERVAL_FACTOR: u64 = 8;
/// The failure timeouts for which a fault that has caused an error stays reported. The coordinator needs 3.
const RETENTION_FACTOR: u32 = 5;
const TEST_FILE_BYTES: usize = 1 << 20;
/// The failure timeouts by which an epoch must be late for the probes to write a file too, and for which
/// that write must then block. A client can lose a storage server, and still reach that of the metadata.
const BLOCKED_WRITE_FACTOR: u32 = 10;
/// The failure timeouts for which a spare's write error stays reported. A worker's next attempt, which shows
/// the end of the same fault, can come much later.
const WRITE_RETENTION_FACTOR: u32 = 15;
const SMALL_FILE_BYTES: usize = 4096;

/// No client can answer a change from its cache.
fn touch_directory(directory: &Path) -> Result<(), Errno> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    utimensat(CWD, directory, &times, AtFlags::empty())
}

/// `statvfs` does not show a quota. The bytes are random, since a file system can compress them.
fn write_test_file(directory: &Path, byte_count: usize) -> io::Result<()> {
    let mut bytes = vec![0_u8; byte_count];
    rand::fill(&mut bytes[..]);
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&bytes).and_then(|()| file.sync_data())
}

/// Returns the new path of the agent's working directory, if the staging directory has moved with it.
fn find_new_launch_path(directory: &OutputDirectory) -> Option<PathBuf> {
    // It fails for a directory that was unmounted.
    let current = std::env::current_dir().ok()?;
    let rest = directory.staging.strip_prefix(&directory.root).ok()?;
    (current != directory.root && current.join(rest).is_dir()).then_some(current)
}

/// `error` is that of a change of the staging directory.
fn describe_fault(directory: &OutputDirectory, error: Errno) -> MountFault {
    match (error == Errno::NOENT).then(|| find_new_launch_path(directory)).flatten() {
        Some(path) => MountFault::Failed {
            error: format!(
                "the launch directory was moved to {}; move it back to {}",
                path.display(),
                directory.root.display()
            ),
            is_transient: true,
        },
        None => MountFault::Failed {
            error: error.to_string(),
            is_transient: is_outage_error(&error.into())
                || error == Errno::ACCESS && is_file_system_refused(&directory.staging),
        },
    }
}

/// Returns a fault if this host has unmounted another file system to which the job writes.
fn find_lost_mount(directory: &OutputDirectory) -> Option<MountFault> {
    let find_error = || {
        let stagings = directory.list_remote_stagings()?;
        let staging = directory.find_unmounted_staging(&stagings)?;
        Ok::<_, OutputError>(
            staging.map(|path| format!("the file system of {} is not mounted", path.display())),
        )
    };
    match find_error() {
        Ok(error) => error.map(|error| MountFault::Failed { error, is_transient: false }),
        // A seal or a publication reports an error itself.
        Err(_) => None,
    }
}

/// Returns this node's fault if the staging directory of `job` gives no answer within the timeout.
pub(crate) fn find_hung_mount(config: &AgentConfig, job: JobId) -> Option<String> {
    let (directory, (sender, result)) =
        (get_staging_path(&config.output_directory, job), mpsc::channel());
    run_in_background(move || _ = sender.send(touch_directory(&directory)));
    // Nothing is at stake any more, so this is not worth the wait for an outage.
    let timeout = config.job.start_timeout;
    result.recv_timeout(timeout).err().map(|_| {
        format!("the job has ended, but its staging directory has given no answer for {timeout:?}")
    })
}

#[derive(Default)]
struct ProbeState {
    /// The output directory and the job. `None` unless that runs on a shared file system.
    target: Option<(PathBuf, JobId)>,
    /// Whether this node is a voter, or the job has an outage.
    is_urgent: bool,
    fault: Option<MountFault>,
    has_lost_other_mount: bool,
    retained_until: Option<Instant>,
    /// The time of the last error, until a test write has found space.
    full_disk_suspected_at: Option<Instant>,
    /// Whether this node is a spare, while the job waits for errors of the file system.
    is_idle_in_outage: bool,
    /// The last error of such a spare's test write, with its time.
    write_error: Option<(Instant, String)>,
    saved_epoch: Option<Epoch>,
    /// When the epoch after `saved_epoch` should begin.
    epoch_due_at: Option<Instant>,
    /// The start of the test write that has yet to return.
    write_started_at: Option<Instant>,
}

struct PendingProbe {
    /// From then on, the mount counts as unresponsive.
    deadline: Instant,
    end: oneshot::Receiver<()>,
}

#[derive(Clone)]
pub(crate) struct MountProbe {
    state: Arc<Mutex<ProbeState>>,
    inbox: Inbox,
    failure_timeout: Duration,
}

impl MountProbe {
    /// Starts the periodic probes, which end with the current runtime.
    pub fn spawn(inbox: Inbox, failure_timeout: Duration, timers: Timers) -> Self {
        let probe = Self { state: Arc::default(), inbox, failure_timeout };
        tokio::spawn(probe.clone().probe_periodically(timers));
        probe
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, ProbeState> {
        self.state.lock().expect("no holder panics")
    }

    pub fn set_target(&self, target: Option<(PathBuf, JobId)>, is_urgent: bool) {
        let mut state = self.lock_state();
        (state.target, state.is_urgent) = (target, is_urgent);
    }

    /// Call it with each new state of the job. `own` is this node's incarnation.
    pub fn observe_state(&self, job: &JobState, own: Incarnation) {
        let mut state = self.lock_state();
        state.is_idle_in_outage = job.get_outage_cause() == Some(OutageCause::FileSystemErrors)
            && job.members.get(&own).is_some_and(|member| member.role == Role::Spare);
        if std::mem::replace(&mut state.saved_epoch, job.get_saved_epoch()) != state.saved_epoch {
            state.epoch_due_at = None;
        }
        let delay = match job.open.is_some() || job.recovery.is_some() || job.is_finished() {
            true => Some(Duration::ZERO),
            false => job.get_checkpoint_interval(Duration::ZERO),
        };
        let due_at = delay.and_then(|delay| Instant::now().checked_add(delay));
        state.epoch_due_at = state.epoch_due_at.into_iter().chain(due_at).min();
    }

    fn has_write_timeout_passed(&self, start: Option<Instant>) -> bool {
        start.is_some_and(|time| time.elapsed() >= BLOCKED_WRITE_FACTOR * self.failure_timeout)
    }

    /// Starts a test write if an epoch is late. All nodes do, so that the voters show a fault of the site.
    fn start_write_test(&self) {
        let mut state = self.lock_state();
        if state.write_started_at.is_none()
            && self.has_write_timeout_passed(state.epoch_due_at)
            && let Some((path, job)) = state.target.clone()
        {
            state.write_started_at = Some(Instant::now());
            drop(state);
            let probe = self.clone();
            run_in_background(move || {
                // A seal or a publication reports an error itself.
                let _ = write_test_file(&get_staging_path(&path, job), SMALL_FILE_BYTES);
                probe.lock_state().write_started_at = None;
            });
        }
    }

    fn report_fault(&self, fault: Option<MountFault>) {
        let mut state = self.lock_state();
        let is_write_blocked = self.has_write_timeout_passed(state.write_started_at);
        let fault = fault.or(is_write_blocked.then_some(MountFault::Unresponsive));
        if state.fault != fault && state.retained_until.is_none_or(|time| time < Instant::now()) {
            state.fault.clone_from(&fault);
            self.inbox.deliver_input(Received::Input(Input::MountProbed(fault)));
        }
    }

    /// Returns whether it has found a fault. It can block for ever, so nobody may join its thread. The job's other
    /// file systems are tested only `after_error`, and while a fault lasts, because only workers need them.
    fn run_probe(&self, after_error: bool) -> bool {
        let Some((path, job)) = self.lock_state().target.clone() else { return false };
        let tests_all_mounts = after_error || self.lock_state().has_lost_other_mount;
        let staging = get_staging_path(&path, job);
        let fault = match touch_directory(&staging) {
            Ok(()) | Err(Errno::NOSPC | Errno::DQUOT) => {
                let fault = tests_all_mounts
                    .then(|| find_lost_mount(&OutputDirectory::new(&path, job)))
                    .flatten();
                if tests_all_mounts {
                    self.lock_state().has_lost_other_mount = fault.is_some();
                }
                let fault = fault.or_else(|| self.find_full_disk(&staging));
                fault.or_else(|| self.find_write_error(&staging))
            }
            Err(error) => Some(describe_fault(&OutputDirectory::new(&path, job), error)),
        };
        let has_fault = fault.is_some();
        self.report_fault(fault);
        has_fault
    }

    /// Makes the probes also test for free space, until they find it.
    pub fn suspect_full_disk(&self) {
        self.lock_state().full_disk_suspected_at = Some(Instant::now());
    }

    fn find_full_disk(&self, directory: &Path) -> Option<MountFault> {
        let suspected_at = self.lock_state().full_disk_suspected_at?;
        let error = write_test_file(directory, TEST_FILE_BYTES)
            .err()
            .filter(|error| is_disk_full(error.kind()));
        self.lock_state()
            .full_disk_suspected_at
            .take_if(|time| error.is_none() && *time == suspected_at);
        error.map(|error| {
            MountFault::DiskFull(format!("{error}; the output disk is full: free some space"))
        })
    }

    /// Without this, a node that writes nothing would pass for one that can.
    fn find_write_error(&self, directory: &Path) -> Option<MountFault> {
        let is_due = {
            let state = self.lock_state();
            // Each restart ends the outage for a while.
            state.is_idle_in_outage || state.write_error.is_some()
        };
        let result = is_due.then(|| write_test_file(directory, SMALL_FILE_BYTES))?;
        let mut state = self.lock_state();
        if let Some(error) = result.err().filter(is_outage_error) {
            state.write_error = Some((Instant::now(), error.to_string()));
        }
        let retention = WRITE_RETENTION_FACTOR * self.failure_timeout;
        state.write_error.take_if(|(time, _)| time.elapsed() >= retention);
        state.write_error.clone().map(|(_, error)| MountFault::Failed { error, is_transient: true })
    }

    /// Call it before an error is reported that a lost mount can cause. It blocks for a limited time.
    pub fn probe_before_error(&self) {
        let (sender, result) = mpsc::channel();
        let probe = self.clone();
        run_in_background(move || _ = sender.send(probe.run_probe(true)));
        // A fault that is only retained must not renew itself.
        let may_have_fault = result.recv_timeout(self.failure_timeout / 2).unwrap_or(true);
        let mut state = self.lock_state();
        if may_have_fault && matches!(state.fault, Some(MountFault::Failed { .. })) {
            state.retained_until = Some(Instant::now() + RETENTION_FACTOR * self.failure_timeout);
        }
    }

    /// Returns the first result of `work` that an outage cannot explain. The coordinator learns of the
    /// outage from the probes, and decides whether to wait or to replace this node. It blocks.
    pub fn repeat_during_outage<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        // An outage can end between an attempt and its probe.
        let mut was_healthy = false;
        loop {
            let result = work();
            if result.is_ok() || self.inbox.has_incarnation_ended() {
                return result;
            }
            self.probe_before_error();
            let is_healthy = matches!(
                self.lock_state().fault,
                None | Some(MountFault::Failed { is_transient: false, .. })
            );
            if is_healthy && was_healthy {
                return result;
            }
            was_healthy = is_healthy;
            if !is_healthy {
                std::thread::sleep(self.failure_timeout / 2);
            }
        }
    }

    /// Executes `Action::CheckMount`.
    pub fn check_mount(&self, epoch: Epoch) {
        let (probe, pending) = (self.clone(), self.start_probe(false));
        tokio::spawn(async move {
            probe.wait_for_answer(pending).await;
            probe.inbox.deliver_input(Received::Input(Input::MountChecked(epoch)));
        });
    }

    fn start_probe(&self, may_test_write: bool) -> PendingProbe {
        let (probe, (sender, end)) = (self.clone(), oneshot::channel());
        spawn_blocking(move || {
            probe.run_probe(false);
            drop(sender);
            if may_test_write {
                probe.start_write_test();
            }
        });
        PendingProbe { deadline: Instant::now() + self.failure_timeout, end }
    }

    async fn wait_for_answer(&self, PendingProbe { deadline, mut end }: PendingProbe) {
        if end.try_recv() == Err(TryRecvError::Empty)
            && timeout_at(deadline.into(), &mut end).await.is_err()
        {
            self.report_fault(Some(MountFault::Unresponsive));
            let _ = end.await;
        }
    }

    /// The end of a probe does not wake this thread, unless it has lasted for the whole period.
    async fn probe_periodically(self, timers: Timers) {
        let mut pending = None;
        for tick in 1_u64.. {
            timers.wait_for_period(Timer::MountProbe).await;
            if let Some(pending) = pending.take() {
                self.wait_for_answer(pending).await;
            }
            let is_urgent = {
                let state = self.lock_state();
                state.is_urgent || state.fault.is_some() || state.write_started_at.is_some()
            };
            if is_urgent || tick.is_multiple_of(INTERVAL_FACTOR) {
                pending = Some(self.start_probe(true));
            }
        }
    }
}
