//! Ends the processes that outlive their ranks, so that the final seal follows the last of them.
//!
//! Like `mpiexec`, the worker waits for those that hold a rank's stdout or stderr, such as the filter in
//! `./model > >(xz > log.xz)`. Unlike `mpiexec`, it gives up on idle ones, such as a forgotten monitor.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use procfs::process::{FDPermissions, FDTarget, Process};
use respare_output_client::open_files::parse_path;
use respare_rank_ipc::RankIdentity;
use respare_types::Rank;
use respare_types::ranks::RankEvent;
use rustix::process::Pid;

use crate::descendants::{kill_descendants, list_launch_processes};
use crate::event_loop::TaskResult;
use crate::generation::Worker;

/// The processes are killed once they have been mostly idle for this many failure timeouts.
const IDLE_TIMEOUT_FACTOR: u32 = 15;
/// After SIGTERM they get this many failure timeouts, since the final epoch must precede the sender's SIGKILL.
/// After that of a stop request, only idle time counts.
const TERMINATION_TIMEOUT_FACTOR: u32 = 2;
/// A process that reads and writes this much is busy, even if it mostly waits.
const MIN_BUSY_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// The delay of the next sample is a quarter of the time since the ranks' exit, within these bounds.
const MIN_SAMPLE_DELAY: Duration = Duration::from_millis(2);
const MAX_SAMPLE_DELAY: Duration = Duration::from_millis(100);

/// One observation of a process that has not exited.
pub(crate) struct ProcessSample {
    rank: Rank,
    name: String,
    /// It holds its rank's stdout or stderr, or its descriptors are unknown.
    may_hold_stream: bool,
    /// One of its threads runs, or waits for a CPU or a disk.
    is_runnable: bool,
    /// What it and its awaited children have read and written.
    io_bytes: u64,
    writable_paths: BTreeSet<PathBuf>,
}

/// The wait for the processes of a worker whose ranks have all exited. All times are run times.
pub(crate) struct ProcessWait {
    started_at: Duration,
    /// Grows while the processes are idle, and shrinks while they are busy.
    idle_time: Duration,
    sampled_at: Duration,
    io_bytes: u64,
    /// When the wait has first seen the job's SIGTERM.
    terminated_at: Option<Duration>,
    killed_at: Option<Duration>,
}

impl ProcessWait {
    fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            idle_time: Duration::ZERO,
            sampled_at: now,
            io_bytes: 0,
            terminated_at: None,
            killed_at: None,
        }
    }

    fn record_samples(&mut self, samples: &[ProcessSample], now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.sampled_at, now));
        let io_bytes = samples.iter().map(|sample| sample.io_bytes).sum();
        let new_bytes = io_bytes - std::mem::replace(&mut self.io_bytes, io_bytes).min(io_bytes);
        let is_busy = samples.iter().any(|sample| sample.is_runnable)
            || new_bytes as f64 > MIN_BUSY_BYTES_PER_SECOND * elapsed.as_secs_f64();
        self.idle_time =
            if is_busy { self.idle_time.saturating_sub(elapsed) } else { self.idle_time + elapsed };
    }
}

/// Returns `None` if the process has exited. `stream_inodes` are those of the pipes of `rank`.
fn sample_process(pid: Pid, rank: Rank, stream_inodes: [u64; 2]) -> Option<ProcessSample> {
    let process = Process::new(pid.as_raw_pid()).ok()?;
    // A process that exits meanwhile must not look like one that has closed its streams.
    let descriptors = process.fd().map(|descriptors| Vec::from_iter(descriptors.flatten()));
    let status = process.stat().ok().filter(|it| it.state != 'Z' || it.num_threads > 1)?;
    let mut sample = ProcessSample {
        rank,
        name: status.comm,
        may_hold_stream: descriptors.is_err() || status.flags & libc::PF_EXITING as u32 != 0,
        is_runnable: (process.tasks().into_iter().flatten().flatten())
            .flat_map(|thread| thread.stat())
            .any(|thread| matches!(thread.state, 'R' | 'D')),
        io_bytes: process.io().map_or(0, |io| io.rchar + io.wchar),
        writable_paths: BTreeSet::new(),
    };
    for descriptor in descriptors.unwrap_or_default() {
        let is_writable = descriptor.mode().contains(FDPermissions::WRITE);
        match descriptor.target {
            FDTarget::Pipe(inode) => sample.may_hold_stream |= stream_inodes.contains(&inode),
            FDTarget::Path(path) if is_writable && !path.starts_with("/dev") => {
                sample.writable_paths.insert(path);
            }
            _ => {}
        }
    }
    Some(sample)
}

fn sample_processes(
    socket_name: &str,
    launches: &[(RankIdentity, [u64; 2])],
) -> Vec<ProcessSample> {
    let identities = Vec::from_iter(launches.iter().map(|&(identity, _)| identity));
    let mut exited_pids = Vec::new();
    loop {
        let (mut samples, exited_count) = (Vec::new(), exited_pids.len());
        for (pid, index) in list_launch_processes(socket_name, &identities) {
            let (identity, stream_inodes) = launches[index];
            match sample_process(pid, identity.rank, stream_inodes) {
                Some(sample) => samples.push(sample),
                None if exited_pids.contains(&pid) => {}
                None => exited_pids.push(pid),
            }
        }
        // A process that has exited since the listing can have left a child that it lacks.
        if exited_pids.len() == exited_count || samples.iter().any(|it| it.may_hold_stream) {
            return samples;
        }
    }
}

/// Returns the name under which the program knows the file at `path`.
fn get_program_path(path: &Path) -> PathBuf {
    let file = parse_path(path.as_os_str().as_encoded_bytes(), None, true);
    file.map_or(path.into(), |file| file.name)
}

impl Worker {
    /// Call it whenever the state has changed. `RankEvent::Exited` follows once no process is left.
    pub(crate) fn start_process_wait(&mut self) {
        if self.process_wait.is_none() && self.have_ranks_exited() {
            self.process_wait = Some(ProcessWait::new(self.get_run_time()));
            // A manager holds the streams, and exits at the end of its connection.
            for process in self.ranks.iter_mut().flat_map(|rank| &mut rank.process) {
                process.tree_manager = None;
            }
            self.request_samples(Duration::ZERO, false);
        }
    }

    fn request_samples(&mut self, delay: Duration, must_kill: bool) {
        let processes = self.ranks.iter().flat_map(|rank| &rank.process);
        let launches = Vec::from_iter(processes.map(|it| (it.identity, it.stream_inodes)));
        let socket_name = self.context.socket_name.clone();
        self.spawn_blocking_task(move || {
            if must_kill {
                kill_descendants(&socket_name, launches.iter().map(|it| it.0).collect());
            }
            std::thread::sleep(delay);
            TaskResult::ProcessesSampled(sample_processes(&socket_name, &launches))
        });
    }

    pub(crate) fn advance_process_wait(&mut self, samples: &[ProcessSample]) {
        let (now, failure_timeout) = (self.get_run_time(), self.context.config.failure_timeout);
        let is_terminated = self.signals.logged_counts.contains_key(&libc::SIGTERM);
        let wait = self.process_wait.as_mut().expect("the wait has requested the samples");
        // A killed process can be stuck in the kernel.
        if samples.is_empty() || wait.killed_at.is_some_and(|time| now >= time + failure_timeout) {
            self.replace_all_processes();
            return self.context.emit_event(RankEvent::Exited { generation: self.plan.generation });
        }
        wait.record_samples(samples, now);
        wait.terminated_at = wait.terminated_at.or(is_terminated.then_some(now));
        let termination_timeout = TERMINATION_TIMEOUT_FACTOR * failure_timeout;
        let termination_deadline = (wait.terminated_at.map(|time| time + termination_timeout))
            .filter(|_| self.signals.may_precede_kill() || wait.idle_time >= termination_timeout);
        let has_timed_out = wait.idle_time >= IDLE_TIMEOUT_FACTOR * failure_timeout;
        let must_kill = wait.killed_at.is_some()
            || has_timed_out
            || samples.iter().all(|sample| !sample.may_hold_stream)
            || termination_deadline.into_iter().chain(self.kill_deadline).any(|time| now >= time);
        let delay = (now.saturating_sub(wait.killed_at.unwrap_or(wait.started_at)) / 4)
            .clamp(MIN_SAMPLE_DELAY, MAX_SAMPLE_DELAY);
        if must_kill && wait.killed_at.is_none() {
            wait.killed_at = Some(now);
            // `mpiexec` also kills the processes of a program that has failed.
            if self.kill_deadline.is_none() {
                self.warn_about_killed_processes(samples);
            }
        }
        self.request_samples(if must_kill { MIN_SAMPLE_DELAY } else { delay }, must_kill);
    }

    /// Names the processes whose output can be incomplete.
    fn warn_about_killed_processes(&self, samples: &[ProcessSample]) {
        for sample in
            samples.iter().filter(|it| it.may_hold_stream || !it.writable_paths.is_empty())
        {
            let paths =
                sample.writable_paths.iter().map(|it| format!("{:?}", get_program_path(it)));
            let streams = sample.may_hold_stream.then(|| "the rank's stdout or stderr".to_owned());
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: rank {} has exited, and its background process {:?} is killed with {} \
                 open; let the rank's command wait for that process, or end it",
                sample.rank,
                sample.name,
                Vec::from_iter(paths.chain(streams)).join(", "),
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the idle time after one sample per second.
    fn measure_idle_time(observations: &[(bool, u64)]) -> u64 {
        let mut wait = ProcessWait::new(Duration::ZERO);
        for (second, &(is_runnable, io_bytes)) in (1..).zip(observations) {
            let sample = ProcessSample {
                rank: Rank(0),
                name: String::new(),
                may_hold_stream: true,
                is_runnable,
                io_bytes,
                writable_paths: BTreeSet::new(),
            };
            wait.record_samples(&[sample], Duration::from_secs(second));
        }
        wait.idle_time.as_secs()
    }

    #[test]
    fn only_mostly_idle_processes_accumulate_idle_time() {
        assert_eq!(measure_idle_time(&[(true, 0); 4]), 0);
        assert_eq!(measure_idle_time(&[(false, 2 << 20), (false, 4 << 20), (false, 6 << 20)]), 0);
        assert_eq!(measure_idle_time(&[(false, 100), (false, 200), (true, 300), (false, 0)]), 2);
    }
}
