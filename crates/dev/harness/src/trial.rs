//! Injects faults into one job and records its history.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use respare_driver::{
    Cluster, Event, EventRecord, Job, JobCommand, JobResult, NodeId, Rank, Signal, poll_until,
};
use respare_types::Layout;
use tempfile::TempDir;

use crate::checker::{FailureLedger, check_history, check_protocol};
use crate::corruption::flip_buffer_bits;
use crate::history::{Fault, FaultKind, History, Reference, Sample, get_unix_seconds, read_output};
use crate::sampler::Sampler;
use crate::shared_memory::SharedMemory;
use crate::workload::ControlDirectory;

/// A job that has not reached an expected state after this long counts as hung.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the layout that the options of `command` describe.
pub(crate) fn get_layout(command: &JobCommand) -> Layout {
    let get_count = |name: &str, default| {
        command.options.get(name).and_then(|value| value.as_ref()?.parse().ok()).unwrap_or(default)
    };
    let layout = Layout {
        rank_count: get_count("--ranks", 1),
        ranks_per_node: get_count("--ranks-per-node", 1),
        rank_groups: Default::default(),
        stripe_width: get_count("--stripe-width", *Layout::AUTOMATIC_STRIPE_WIDTHS.end()),
        parity_count: get_count("--parity", Layout::DEFAULT_PARITY_COUNT),
        extra_row_count: 0,
        spare_count: get_count("--spares", 2),
    };
    if command.options.contains_key("--parity") { layout } else { layout.with_default_extra_rows() }
}

fn describe_process(pid: u32) -> String {
    let process = procfs::process::Process::new(pid as i32);
    let details = process
        .and_then(|it| Ok((it.stat()?.state, it.wchan()?, it.status()?.shdpnd, it.cmdline()?)));
    format!("process {pid} with state, wchan, pending signals and command {details:?}")
}

/// Returns the directories in `.respare`, which hold staged or unpublished output.
fn list_hidden_directories(output_directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(output_directory.join(".respare")).into_iter().flatten().flatten();
    let directories = entries.map(|entry| entry.path()).filter(|path| path.is_dir());
    // The records of inputs are for the next job.
    let directories = directories.filter(|path| !path.ends_with("inputs"));
    // The job directory of agents stays, with the ranks' logs.
    let expand_job_directory = |path: PathBuf| match path.join(".respare").is_dir() {
        true => list_hidden_directories(&path),
        false => vec![path],
    };
    directories.flat_map(expand_job_directory).collect()
}

/// A job under observation. Unless `finish` accepts it, its record stays in `get_directory`.
pub struct Trial {
    /// `None` once the job has exited.
    running: Option<(Job, Sampler)>,
    pub layout: Layout,
    history: History,
    shared_memory: SharedMemory,
    directory: TempDir,
    is_accepted: bool,
}

impl Trial {
    /// Returns a new directory for the record of a trial.
    pub fn create_directory() -> Result<TempDir> {
        Ok(tempfile::Builder::new().prefix("respare-trial-").tempdir()?)
    }

    pub fn start(command: &JobCommand, mut directory: TempDir) -> Result<Self> {
        let shared_memory = SharedMemory::create()?;
        let launcher = [shared_memory.get_command_prefix(), command.launcher.clone()].concat();
        let job = JobCommand { launcher, ..command.clone() }.start()?;
        directory.disable_cleanup(true);
        let sampler =
            Sampler::start(job.get_directory().join("stdout"), job.get_output_directory().into());
        let layout = get_layout(command);
        let parity_count = layout.get_row_count() as usize;
        let history =
            History { command: format!("{command:?}"), parity_count, ..History::default() };
        Ok(Self {
            running: Some((job, sampler)),
            layout,
            history,
            shared_memory,
            directory,
            is_accepted: false,
        })
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_job(&mut self) -> &mut Job {
        &mut self.running.as_mut().expect("the job is running").0
    }

    /// Returns the state after all events so far.
    pub fn read_cluster(&mut self) -> Result<Cluster> {
        self.get_job().read_events()?;
        Ok(self.get_job().get_cluster().clone())
    }

    pub fn read_ledger(&mut self) -> Result<FailureLedger> {
        let faults = self.history.faults.clone();
        Ok(FailureLedger::from_records(&faults, self.get_job().read_events()?))
    }

    pub fn has_exited(&mut self) -> Result<bool> {
        Ok(self.get_job().get_session().get_exit_status()?.is_some())
    }

    /// Returns how many events so far satisfy `predicate`.
    pub fn count_events(&mut self, predicate: impl Fn(&Event) -> bool) -> Result<usize> {
        Ok(self.get_job().read_events()?.iter().filter(|record| predicate(&record.event)).count())
    }

    /// Returns the next event that satisfies `predicate`; see `Job::wait_for_event`.
    #[track_caller]
    pub fn wait_for_event(&mut self, predicate: impl FnMut(&Event) -> bool) -> Result<EventRecord> {
        let caller = std::panic::Location::caller();
        self.get_job().wait_for_event(TIMEOUT, predicate).with_context(|| format!("at {caller}"))
    }

    /// Waits until `poll` returns a value. Fails if the job exits first.
    pub fn wait_until<T>(
        &mut self,
        description: &str,
        mut poll: impl FnMut(&mut Self) -> Result<Option<T>>,
    ) -> Result<T> {
        let value = poll_until(TIMEOUT, || match (self.has_exited()?, poll(self)?) {
            (true, None) => bail!("the job ended before {description}"),
            (_, value) => Ok(value),
        })?;
        value.ok_or_else(|| anyhow!("timeout while waiting until {description}"))
    }

    /// Records a fault that the caller injects next.
    pub fn record_fault(&mut self, kind: FaultKind, nodes: &[NodeId]) {
        self.history.faults.push(Fault { time: get_unix_seconds(), kind, nodes: nodes.to_vec() });
    }

    /// Notes the shared memory that the job uses now, which must be gone after its end.
    pub fn record_shared_memory(&mut self) {
        let pids = self.get_job().get_session().list_processes();
        self.shared_memory.sample_processes(pids);
    }

    pub fn kill_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.signal_nodes(FaultKind::Kill, nodes, Signal::KILL)
    }

    pub fn pause_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.signal_nodes(FaultKind::Pause, nodes, Signal::STOP)
    }

    pub fn resume_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.signal_nodes(FaultKind::Resume, nodes, Signal::CONT)
    }

    pub fn signal_rank(&mut self, rank: Rank, signal: Signal) -> Result<()> {
        let node = self.read_cluster()?.ranks.get(&rank).map(|process| process.node);
        self.record_fault(FaultKind::RankFailure, node.as_slice());
        self.get_job().signal_rank(rank, signal)
    }

    /// Returns the pid of the agent of `node`. Fails unless that process belongs to the job.
    pub fn get_agent_pid(&mut self, node: NodeId) -> Result<u32> {
        let job = self.get_job();
        let pid = job.get_cluster().nodes.get(&node).and_then(|node| node.pid);
        pid.filter(|pid| job.get_session().contains_process(*pid))
            .with_context(|| format!("node {node} is not running"))
    }

    /// Flips a bit at `offset` in each buffer of `node` that holds data. Returns whether any does.
    pub fn flip_bits(&mut self, node: NodeId, offset: u64) -> Result<bool> {
        self.record_fault(FaultKind::Corruption, &[node]);
        Ok(flip_buffer_bits(self.get_agent_pid(node)?, offset)? > 0)
    }

    fn signal_nodes(&mut self, kind: FaultKind, nodes: &[NodeId], signal: Signal) -> Result<()> {
        self.record_fault(kind, nodes);
        self.get_job().signal_nodes(nodes, signal)
    }

    /// Waits up to `TIMEOUT` for the job's exit. A slow job may take longer, but only while it
    /// saves a later step within each `TIMEOUT` and starts no further recovery.
    fn wait_for_job_exit(&mut self) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        let mut last_generation = self.read_cluster()?.generation;
        while !self.has_exited()? {
            let get_saved_step = |job: &Job| job.get_cluster().saved.map(|(_, step)| step);
            let previous_step = get_saved_step(self.get_job());
            self.wait_until("the job exits or saves a later step", |trial| {
                trial.get_job().read_events()?;
                let generation = trial.get_job().get_cluster().generation;
                ensure!(
                    generation == last_generation || Instant::now() < deadline,
                    "generation {generation} starts more than {TIMEOUT:?} after the last fault"
                );
                last_generation = generation;
                let has_advanced = get_saved_step(trial.get_job()) > previous_step;
                Ok((has_advanced || trial.has_exited()?).then_some(()))
            })?;
        }
        Ok(())
    }

    /// Waits for the job's end, checks its history, and requires one of `expected_statuses`.
    pub fn finish(mut self, reference: &Reference, expected_statuses: &[i32]) -> Result<JobResult> {
        self.record_shared_memory();
        self.wait_for_job_exit()?;
        let result = self.record_end()?;
        let violations = check_history(&self.history, reference);
        let mut errors: Vec<_> = violations.iter().take(10).map(ToString::to_string).collect();
        if !result.status.code().is_some_and(|status| expected_statuses.contains(&status)) {
            errors.push(format!("{}; expected one of {expected_statuses:?}", result.status));
        }
        self.conclude_trial(result, &errors)
    }

    /// Waits up to `TIMEOUT` for the job's end, and checks its history. `check` decides on the
    /// output and the exit status. `is_interrupted` says that a signal has ended respare itself.
    pub fn finish_with_check(
        mut self,
        is_interrupted: bool,
        check: impl FnOnce(&JobResult) -> Result<()>,
    ) -> Result<JobResult> {
        self.wait_until("the job exits", |trial| Ok(trial.has_exited()?.then_some(())))?;
        if is_interrupted {
            let session = self.get_job().get_session();
            poll_until(TIMEOUT, || Ok(session.list_processes().is_empty().then_some(())))?;
        }
        let result = self.record_end()?;
        let violations = check_protocol(&self.history, is_interrupted);
        let mut errors: Vec<_> = violations.iter().take(10).map(ToString::to_string).collect();
        errors.extend(check(&result).err().map(|error| format!("{error:#}")));
        self.conclude_trial(result, &errors)
    }

    fn record_end(&mut self) -> Result<JobResult> {
        let (job, sampler) = self.running.take().expect("the job is running");
        let pids = job.get_session().list_processes();
        self.history.leftovers.extend(pids.into_iter().map(describe_process));
        self.history.samples = sampler.finish();
        let result = job.wait(TIMEOUT)?;
        self.record_result(&result)?;
        Ok(result)
    }

    fn conclude_trial(&mut self, result: JobResult, errors: &[String]) -> Result<JobResult> {
        if !errors.is_empty() {
            fs::rename(result.directory.path(), self.get_directory().join("job"))?;
            bail!("{}", errors.join("\n"));
        }
        self.accept_record();
        Ok(result)
    }

    /// Waits until a job that was interrupted has left no process and no shared memory.
    pub fn wait_for_cleanup(&mut self) -> Result<()> {
        let mut leftovers = (Vec::new(), Vec::new());
        let is_clean = poll_until(TIMEOUT, || {
            let paths = self.shared_memory.list_entries()?;
            leftovers = (self.get_job().get_session().list_processes(), paths);
            Ok((leftovers.0.is_empty() && leftovers.1.is_empty()).then_some(()))
        })?;
        is_clean.with_context(|| format!("{leftovers:?} remain"))?;
        self.accept_record();
        Ok(())
    }

    fn accept_record(&mut self) {
        self.directory.disable_cleanup(false);
        self.is_accepted = true;
    }

    fn record_result(&mut self, result: &JobResult) -> Result<()> {
        let control = ControlDirectory(self.get_directory().into());
        let trace = control.read_trace();
        let first_steps = trace.iter().filter(|it| it.point == crate::workload::Point::FirstStep);
        let paths = self.shared_memory.list_entries()?;
        self.history.leftovers.extend(paths.iter().map(|path| path.display().to_string()));
        let (time, files) = (get_unix_seconds(), read_output(result)?);
        self.history = History {
            events: result.events.clone(),
            final_samples: files
                .iter()
                .map(|(path, bytes)| Sample::new(time, path, bytes))
                .collect(),
            first_steps: first_steps.map(|record| (record.pid, record.step)).collect(),
            progress: control.read_progress(),
            hidden_directories: list_hidden_directories(&result.output_directory),
            exit_status: result.status.code(),
            stderr: result.stderr.clone(),
            ..std::mem::take(&mut self.history)
        };
        Ok(())
    }

    /// Writes the history, and the faults and events as one list in time order.
    fn save_record(&mut self) -> Result<()> {
        if let Some((mut job, sampler)) = self.running.take() {
            self.history.samples = sampler.finish();
            self.history.events = job.read_events()?.to_vec();
            self.history.stderr = job.read_stderr();
        }
        let History { faults, events, stderr, .. } = &self.history;
        let mut lines: Vec<_> = (events
            .iter()
            .map(|it| format!("{:.3} {:?}\n", it.time, it.event)))
        .chain(
            faults.iter().map(|it| format!("{:.3} FAULT {:?} {:?}\n", it.time, it.kind, it.nodes)),
        )
        .collect();
        lines.sort_by(|left, right| left.split(' ').next().cmp(&right.split(' ').next()));
        fs::write(self.get_directory().join("timeline.txt"), lines.concat())?;
        fs::write(self.get_directory().join("stderr.txt"), stderr)?;
        Ok(fs::write(
            self.get_directory().join("history.json"),
            serde_json::to_vec(&self.history)?,
        )?)
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        if !self.is_accepted {
            match self.save_record() {
                Ok(()) => eprintln!("the record is in {}", self.get_directory().display()),
                Err(error) => eprintln!("cannot save the record: {error}"),
            }
        }
    }
}
