//! The `respare run` of a site check.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use respare_types::event::{Event, EventRecord};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const QUOTED_LINE_COUNT: usize = 5;

/// Dropping it ends the job.
pub struct ProbeJob {
    launcher: Child,
    directory: PathBuf,
    /// For each stage of the job.
    timeout: Duration,
}

impl ProbeJob {
    /// The program waits for [`Self::finish_program`].
    pub fn start(
        directory: &Path,
        arguments: Vec<OsString>,
        start_timeout: Duration,
    ) -> anyhow::Result<Self> {
        fs::create_dir(directory.join("control"))?;
        File::create(directory.join("control/gate"))?;
        let log = File::create(directory.join("messages"))?;
        let mut command = crate::executables::create_own_command()?;
        command.arg("run").args(arguments);
        // SAFETY: the closure makes one system call.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::INT))?)) };
        let launcher = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        // The job's own error names the cause, so its timeout comes first.
        Ok(Self { launcher, directory: directory.into(), timeout: 2 * start_timeout })
    }

    fn read_messages(&self) -> Vec<String> {
        let bytes = fs::read(self.directory.join("messages")).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        text.lines().map(|line| line.trim_start_matches("respare: ").to_owned()).collect()
    }

    pub fn find_message(&self, prefix: &str) -> Option<String> {
        self.read_messages().into_iter().find(|line| line.starts_with(prefix))
    }

    /// Omits those about the job's progress, which follow from the kill.
    pub fn list_warnings(&self) -> Vec<String> {
        let messages = self.read_messages();
        messages
            .iter()
            .filter_map(|line| Some(line.strip_prefix("WARNING: ")?.to_owned()))
            .collect()
    }

    fn format_last_messages(&self) -> String {
        let mut lines = self.read_messages();
        lines.dedup();
        lines[lines.len().saturating_sub(QUOTED_LINE_COUNT)..].join("\n")
    }

    /// The last line can be incomplete.
    fn read_events(&self) -> Vec<Event> {
        let text = fs::read_to_string(self.directory.join("events.jsonl")).unwrap_or_default();
        text.lines()
            .filter_map(|line| Some(serde_json::from_str::<EventRecord>(line).ok()?.event))
            .collect()
    }

    /// Passes each event from the job's first on to `match_event`, until that returns a value.
    pub fn wait_for_event<T>(
        &mut self,
        mut match_event: impl FnMut(&Event) -> Option<T>,
    ) -> anyhow::Result<T> {
        let (deadline, mut event_count) = (Instant::now() + self.timeout, 0);
        loop {
            let (status, events) = (self.launcher.try_wait()?, self.read_events());
            if let Some(value) = events.iter().skip(event_count).find_map(&mut match_event) {
                return Ok(value);
            }
            event_count = event_count.max(events.len());
            if let Some(status) = status {
                bail!("`respare run` has ended with {status}:\n{}", self.format_last_messages());
            }
            ensure!(
                Instant::now() < deadline,
                "timeout after {:?}:\n{}",
                self.timeout,
                self.format_last_messages()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the host and the pid of the agent that has started the highest rank.
    pub fn find_last_worker(&self) -> anyhow::Result<(String, u32)> {
        let events = self.read_events();
        let starts = events.iter().filter_map(|event| match *event {
            Event::RankStarted { rank, node, .. } => Some((rank, node)),
            _ => None,
        });
        let (_, worker) = starts.max_by_key(|&(rank, _)| rank).context("no rank has started")?;
        let (mut worker_host, mut worker_pid) = (None, None);
        for event in events {
            match event {
                Event::HostIdentified { node, host } if node == worker => worker_host = Some(host),
                Event::NodeStarted { node, pid, .. } if node == worker => worker_pid = Some(pid),
                _ => {}
            }
        }
        worker_host
            .zip(worker_pid)
            .with_context(|| format!("the event log lacks the host of node {worker}"))
    }

    pub fn finish_program(&mut self) -> anyhow::Result<()> {
        fs::remove_file(self.directory.join("control/gate"))?;
        self.wait_for_event(|event| matches!(event, Event::JobFinished { .. }).then_some(()))?;
        let status = self.launcher.wait()?;
        ensure!(
            status.success(),
            "`respare run` has ended with {status}:\n{}",
            self.format_last_messages()
        );
        Ok(())
    }
}

impl Drop for ProbeJob {
    fn drop(&mut self) {
        if let Ok(None) = self.launcher.try_wait() {
            let _ = kill_process(Pid::from_child(&self.launcher), Signal::INT);
            let _ = self.launcher.wait();
        }
    }
}
