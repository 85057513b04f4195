//! Tells the coordinator whether this node can change the job's staging directory.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use respare_protocol::{Input, MountFault};
use respare_publisher::directory::get_staging_path;
use respare_publisher::error::{is_disk_full, is_outage_error};
use respare_shard::run_in_background;
use respare_types::{Epoch, JobId};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};
use rustix::io::Errno;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::config::AgentConfig;
use crate::inbox::{Inbox, Received};

/// The failure timeouts between two probes of a healthy node that is no voter. Any other waits for one.
const INTERVAL_FACTOR: u64 = 8;
/// The failure timeouts for which a fault that has caused an error stays reported. The coordinator needs 3.
const RETENTION_FACTOR: u32 = 5;
const TEST_FILE_BYTES: usize = 1 << 20;

/// No client can answer a change from its cache.
fn touch_directory(directory: &Path) -> Result<(), Errno> {
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    let times = Timestamps { last_access: now, last_modification: now };
    utimensat(CWD, directory, &times, AtFlags::empty())
}

/// `statvfs` does not show a quota. The bytes are random, since a file system can compress them.
fn write_test_file(directory: &Path) -> io::Result<()> {
    let mut bytes = vec![0_u8; TEST_FILE_BYTES];
    rand::fill(&mut bytes[..]);
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&bytes).and_then(|()| file.sync_data())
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
    /// `None` unless a job runs on a shared file system.
    directory: Option<PathBuf>,
    /// Whether this node is a voter, or the job has an outage.
    is_urgent: bool,
    fault: Option<MountFault>,
    retained_until: Option<Instant>,
    /// The time of the last error, until a test write has found space.
    full_disk_suspected_at: Option<Instant>,
}

#[derive(Clone)]
pub(crate) struct MountProbe {
    state: Arc<Mutex<ProbeState>>,
    inbox: Inbox,
    failure_timeout: Duration,
}

impl MountProbe {
    /// Starts the periodic probes, which end with the current runtime.
    pub fn spawn(inbox: Inbox, failure_timeout: Duration) -> Self {
        let probe = Self { state: Arc::default(), inbox, failure_timeout };
        tokio::spawn(probe.clone().probe_periodically());
        probe
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, ProbeState> {
        self.state.lock().expect("no holder panics")
    }

    pub fn set_target(&self, directory: Option<PathBuf>, is_urgent: bool) {
        let mut state = self.lock_state();
        (state.directory, state.is_urgent) = (directory, is_urgent);
    }

    fn report_fault(&self, fault: Option<MountFault>) {
        let mut state = self.lock_state();
        if state.fault != fault && state.retained_until.is_none_or(|time| time < Instant::now()) {
            state.fault.clone_from(&fault);
            self.inbox.deliver_input(Received::Input(Input::MountProbed(fault)));
        }
    }

    /// Uses a thread that nobody joins, since the call can block for ever.
    fn start_probe(&self, on_end: impl FnOnce() + Send + 'static) {
        let Some(directory) = self.lock_state().directory.clone() else { return on_end() };
        let probe = self.clone();
        run_in_background(move || {
            probe.report_fault(match touch_directory(&directory) {
                Ok(()) | Err(Errno::NOSPC | Errno::DQUOT) => probe.find_full_disk(&directory),
                Err(error) => Some(MountFault::Failed {
                    error: error.to_string(),
                    is_transient: is_outage_error(&error.into()),
                }),
            });
            on_end();
        });
    }

    /// Makes the probes also test for free space, until they find it.
    pub fn suspect_full_disk(&self) {
        self.lock_state().full_disk_suspected_at = Some(Instant::now());
    }

    fn find_full_disk(&self, directory: &Path) -> Option<MountFault> {
        let suspected_at = self.lock_state().full_disk_suspected_at?;
        let error = write_test_file(directory).err().filter(|error| is_disk_full(error.kind()));
        self.lock_state()
            .full_disk_suspected_at
            .take_if(|time| error.is_none() && *time == suspected_at);
        error.map(|error| {
            MountFault::DiskFull(format!("{error}; the output disk is full: free some space"))
        })
    }

    /// Call it before an error is reported that a lost mount can cause. It blocks for a limited time.
    pub fn probe_before_error(&self) {
        let (sender, end) = mpsc::channel::<()>();
        self.start_probe(move || drop(sender));
        let _ = end.recv_timeout(self.failure_timeout / 2);
        let mut state = self.lock_state();
        if matches!(state.fault, Some(MountFault::Failed { .. })) {
            state.retained_until = Some(Instant::now() + RETENTION_FACTOR * self.failure_timeout);
        }
    }

    /// Executes `Action::CheckMount`.
    pub fn check_mount(&self, epoch: Epoch) {
        let probe = self.clone();
        tokio::spawn(async move {
            probe.wait_for_answer().await;
            probe.inbox.deliver_input(Received::Input(Input::MountChecked(epoch)));
        });
    }

    async fn wait_for_answer(&self) {
        let (sender, mut end) = oneshot::channel::<()>();
        self.start_probe(move || drop(sender));
        if timeout(self.failure_timeout, &mut end).await.is_err() {
            self.report_fault(Some(MountFault::Unresponsive));
            let _ = end.await;
        }
    }

    async fn probe_periodically(self) {
        for tick in 1_u64.. {
            sleep(self.failure_timeout).await;
            let is_urgent = {
                let state = self.lock_state();
                state.is_urgent || state.fault.is_some()
            };
            if is_urgent || tick.is_multiple_of(INTERVAL_FACTOR) {
                self.wait_for_answer().await;
            }
        }
    }
}
