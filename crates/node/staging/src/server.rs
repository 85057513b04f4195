//! The output thread: drains stdout, answers the ranks' requests and executes commands.

mod call_errors;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use respare_output_client::open_files::parse_path;
use respare_output_client::page::{DISCARD_LABEL, INITIALIZATION_LABEL};
use respare_output_client::protocol::{Operation, PathCall, Reply};
use respare_publisher::claim::save_unpublished_log;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::error::{IoContext, OutputError, Result, refuse};
use respare_publisher::name::OutputName;
use respare_publisher::stdout_publisher::get_chunks;
use respare_publisher::{StdoutSink, format_tail};
use respare_rank_ipc::Lease;
use respare_types::event::Outcome;
use respare_types::ranks::{GenerationPlan, RankFailureKind};
use respare_types::writes::WriteProbe;
use respare_types::{Epoch, Generation, Rank};
use rustix::event::{PollFd, PollFlags, Timespec};

use self::call_errors::{
    PREALLOCATION_FLAG, is_foreign_error, is_program_error, should_repeat_call,
};
use crate::append_log::{AppendLogs, Opener, is_append_open};
use crate::background::{Background, PublishResult};
use crate::client::{Client, list_written_names};
use crate::code_files::{CodeFiles, is_code_report};
use crate::file_locks::LockTable;
use crate::identities::IdentifiedTarget;
use crate::initialization::NameChange;
use crate::listener::{Call, Listener};
use crate::location::{Location, Policy, UnstagedDirectories};
use crate::lost_mount::{
    has_unreachable_base, is_working_directory_detached, was_working_directory_reattached,
};
use crate::new_names::NewNames;
use crate::other_jobs::OtherJobs;
use crate::path_calls::{is_write_open, reply_with_path};
use crate::service::{CommandSender, OutputEvent};
use crate::spread_copies::CopiedParts;
use crate::static_tools::trace_process;
use crate::temporary::find_temporary_path;
use crate::timeline::{Clients, Timeline};
use crate::undo_log::UndoLog;
use crate::workspace::Workspace;
use crate::write_monitor::WriteMonitor;

/// The most stdout that a node keeps in memory between two seals.
const MAX_UNSEALED_BYTES: usize = 8 << 30;
/// A lock is held for the copy of a file, which can take minutes while every node waits for it. A
/// waiter therefore tries again after an eighth of the time that it has waited, within these bounds.
const MIN_LOCK_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_LOCK_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A seal is deferred for this long while a wrapper script, such as a monitor, writes a file.
const WRAPPER_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// The arguments of a [`Command::Seal`].
#[derive(Clone, Copy)]
struct DeferredSeal {
    epoch: Epoch,
    is_final: bool,
    requested_at: Instant,
}

pub enum Command {
    StartGeneration { plan: GenerationPlan, ranks: Range<u32> },
    AddClient { client_id: u32, client: Box<Client> },
    AddSpoolDirectory(PathBuf),
    SetLease(Arc<Lease>),
    SetCodeFiles(Result<CodeFiles>),
    Seal { epoch: Epoch, is_final: bool },
    Discard { epoch: Epoch },
    Publish { epoch: Epoch, worker_index: u32, record: Vec<u8> },
    FinishPublishing(PublishResult),
    FinishSealing(Result<OutputEvent>),
    FinishCopies { generation: Generation, parts: Result<CopiedParts> },
    CompleteAllgather { generation: Generation, results: Vec<Vec<u8>> },
    ProbeWrites(WriteProbe),
    ForwardEvent(OutputEvent),
    RequestEpoch,
    ReportPublicationError(String),
    ReportPanic,
    Stop { keeps_logs: bool },
}

pub struct Server {
    directory: OutputDirectory,
    socket_name: String,
    launch_directory: Option<PathBuf>,
    unstaged_directories: Arc<UnstagedDirectories>,
    sender: CommandSender,
    on_event: Box<dyn Fn(OutputEvent) + Send>,
    listener: Listener,
    background: Background,
    clients: Clients,
    /// The current launch of each rank. Processes of earlier launches are refused.
    ranks_by_client_id: HashMap<u32, Rank>,
    timeline: Option<Timeline>,
    code_files: CodeFiles,
    file_locks: LockTable,
    other_jobs: OtherJobs,
    new_names: NewNames,
    write_monitor: WriteMonitor,
    lease: Arc<Lease>,
    /// The requests that are not answered yet; each blocks one thread of a rank.
    calls: Vec<Call>,
    /// Set while a call waits for a lock.
    lock_retry_delay: Option<Duration>,
    deferred_seal: Option<DeferredSeal>,
    /// The staging directories on other file systems, as of the last seal or rollback.
    remote_stagings: Vec<PathBuf>,
    has_failed: bool,
    /// Whether a round of `timeline` has failed.
    has_round_failed: bool,
}

impl Server {
    pub fn bind(
        socket_name: &str,
        directory: OutputDirectory,
        launch_directory: Option<PathBuf>,
        unprotected_directories: &[PathBuf],
        sink: Option<StdoutSink>,
        sender: CommandSender,
        on_event: Box<dyn Fn(OutputEvent) + Send>,
    ) -> io::Result<Self> {
        Ok(Self {
            background: Background::new(directory.clone(), sink, sender.clone()),
            directory,
            socket_name: socket_name.into(),
            launch_directory,
            unstaged_directories: Arc::new(UnstagedDirectories::new(unprotected_directories)),
            sender,
            on_event,
            listener: Listener::bind(socket_name)?,
            clients: Clients::new(),
            ranks_by_client_id: HashMap::new(),
            timeline: None,
            code_files: CodeFiles::default(),
            file_locks: LockTable::default(),
            other_jobs: OtherJobs::default(),
            new_names: NewNames::default(),
            write_monitor: WriteMonitor::default(),
            lease: Arc::default(),
            calls: Vec::new(),
            lock_retry_delay: None,
            deferred_seal: None,
            remote_stagings: Vec::new(),
            has_failed: false,
            has_round_failed: false,
        })
    }

    pub fn run(mut self, commands: &Receiver<Command>) {
        if catch_unwind(AssertUnwindSafe(|| self.serve_until_stopped(commands))).is_err() {
            (self.on_event)(OutputEvent::Panicked);
            // The ranks keep waiting, since a failed call could make them end the job.
            commands.iter().find(|command| matches!(command, Command::Stop { .. }));
        }
    }

    fn serve_until_stopped(&mut self, commands: &Receiver<Command>) {
        loop {
            let result = self.wait_for_input();
            self.report_failure(result);
            // Commands come second: one that precedes a request is then sure to be seen before it.
            for command in commands.try_iter() {
                if let Command::Stop { keeps_logs } = command {
                    if keeps_logs {
                        self.write_unpublished_logs();
                    }
                    return;
                }
                let result = self.execute_command(command);
                self.report_failure(result);
            }
            if let Some(DeferredSeal { epoch, is_final, .. }) = self.deferred_seal {
                let result = self.execute_command(Command::Seal { epoch, is_final });
                self.report_failure(result);
            }
            let result = self.advance_timeline();
            self.report_failure(result);
            self.timeline.iter().for_each(|it| self.other_jobs.remove_markers(&it.workspace));
            self.serve_calls();
            self.write_monitor
                .announce_file_use(&self.clients)
                .into_iter()
                .for_each(&self.on_event);
        }
    }

    fn report_failure(&mut self, result: Result<()>) {
        let Err(error) = result else { return };
        // The next generation writes everything again.
        if error.is_outage() && self.timeline.is_some() {
            return self.report_round_failure(Err(error));
        }
        if self.report_lost_mount(&error) {
            return;
        }
        if !std::mem::replace(&mut self.has_failed, true) {
            let is_misconfigured = matches!(
                error,
                OutputError::NoSharedFileSystem { .. }
                    | OutputError::UnsafeFileSystem { .. }
                    | OutputError::Unprotected(_)
            );
            let outcome = if is_misconfigured { Outcome::Misconfigured } else { Outcome::Failed };
            (self.on_event)(OutputEvent::Fatal(outcome(error.to_string())));
        }
    }

    fn report_round_failure(&mut self, result: Result<()>) {
        let Err(error) = result else { return };
        if self.report_lost_mount(&error) {
            return;
        }
        let kind = match error.may_be_transient() {
            true if error.is_outage() => RankFailureKind::OutputFailed,
            true => RankFailureKind::Crashed,
            false => RankFailureKind::Errored,
        };
        self.fail_round(error.to_string(), kind);
    }

    /// Ends the generation and returns `true` if `error` is due to a directory that was moved or unmounted
    /// after the last [`Self::check_mount`].
    fn report_lost_mount(&mut self, error: &OutputError) -> bool {
        matches!(error, OutputError::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
            && self.timeline.is_some()
            && matches!(self.check_mount(), Err(OutputError::Locked))
    }

    fn fail_round(&mut self, message: String, kind: RankFailureKind) {
        let Some(Timeline { generation, .. }) = self.timeline else { return };
        self.has_round_failed = true;
        (self.on_event)(OutputEvent::RoundFailed { generation, message, kind });
    }

    fn wait_for_input(&mut self) -> Result<()> {
        let is_polled = |client: &Client| !client.is_closed && !self.has_failed;
        let clients = self.clients.values().filter(|client| is_polled(client));
        let descriptors = clients.map(|client| &client.pipe).chain([&*self.sender.wakeup]);
        let descriptors = descriptors.chain(self.listener.get_descriptors());
        let mut entries: Vec<_> =
            descriptors.map(|descriptor| PollFd::new(descriptor, PollFlags::IN)).collect();
        let timeout = self.deferred_seal.map(|_| MIN_LOCK_RETRY_DELAY).or(self.lock_retry_delay);
        let timeout = timeout.and_then(|delay| Timespec::try_from(delay).ok());
        let result =
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut entries, timeout.as_ref()));
        result.map_err(|error| OutputError::Other(format!("cannot wait for output: {error}")))?;
        let flags: Vec<_> = entries.iter().map(|entry| !entry.revents().is_empty()).collect();
        let mut flags = flags.into_iter();
        for client in self.clients.values_mut().filter(|client| is_polled(client)) {
            if flags.next() == Some(true) {
                client.drain_stdout();
            }
        }
        if flags.next() == Some(true) {
            let _ = rustix::io::read(&self.sender.wakeup, &mut [0; 8]);
        }
        if flags.any(|is_ready| is_ready) {
            self.listener.receive_calls(&mut self.calls)?;
        }
        let unsealed_bytes: usize =
            self.clients.values().map(|client| client.unsealed_bytes.len()).sum();
        if unsealed_bytes > MAX_UNSEALED_BYTES {
            return Err(OutputError::Other(format!(
                "the ranks of one node printed more than {MAX_UNSEALED_BYTES} bytes between two \
                 checkpoints; write such output to a file, or shorten --checkpoint-interval"
            )));
        }
        Ok(())
    }

    fn execute_command(&mut self, command: Command) -> Result<()> {
        let deferred_seal = self.deferred_seal.take_if(|seal| match command {
            Command::Discard { epoch } => seal.epoch <= epoch,
            _ => matches!(command, Command::Seal { .. } | Command::StartGeneration { .. }),
        });
        if matches!(command, Command::Seal { .. }) {
            self.remote_stagings = self.directory.list_remote_stagings()?;
            match self.check_mount() {
                Err(OutputError::Locked) => return Ok(()),
                result => result?,
            }
        }
        match (command, &mut self.timeline) {
            (Command::StartGeneration { plan, ranks }, old_timeline) => {
                // Whatever remains is removed at the job's end.
                if let Some(Err(error)) =
                    old_timeline.as_mut().map(|old| old.workspace.discard_journal())
                {
                    tracing::debug!("{error}");
                }
                let resumed_epoch = plan.resume.map_or(Epoch(0), |resume| resume.epoch);
                let workspace = self.create_workspace(
                    plan.generation,
                    plan.worker_index,
                    plan.shared_file_system,
                );
                let sender = self.sender.clone();
                self.file_locks.start_generation(
                    plan.resume.map_or(0..0, |_| ranks.clone()),
                    Arc::new(move || sender.send(Command::RequestEpoch)),
                );
                let timeline = self.timeline.insert(Timeline::new(&plan, ranks, workspace));
                self.has_round_failed = false;
                self.new_names = NewNames::default();
                self.write_monitor = WriteMonitor::new(plan.generation);
                self.remote_stagings = self.directory.list_remote_stagings()?;
                let sender = self.sender.clone();
                self.other_jobs = OtherJobs::start(&timeline.workspace, move || {
                    sender.send(Command::RequestEpoch)
                })?;
                if plan.worker_index == 0 && plan.shared_file_system {
                    respare_publisher::discard_unsaved_epochs(
                        &self.directory,
                        plan.generation,
                        resumed_epoch,
                    )?;
                }
                timeline.workspace.undo_earlier_imports(plan.generation, resumed_epoch)?;
                timeline.workspace.start_initialization(&plan)?;
            }
            (Command::AddClient { client_id, mut client }, _) => {
                let generation = client.get_generation();
                let mut undo_log =
                    UndoLog::new(&self.unstaged_directories, self.directory.job_id, generation);
                undo_log.resumed_epoch =
                    self.timeline.as_ref().and_then(|it| it.resumed_epoch).unwrap_or_default();
                undo_log.undo_earlier_generations()?;
                if let Some(timeline) = &mut self.timeline {
                    timeline.workspace.restore_wrapper_paths(&mut client, &undo_log);
                }
                client
                    .page
                    .uses_temporary_files
                    .store(!undo_log.list_kept_paths().is_empty(), Release);
                let paths = &mut client.unstaged_files.temporary_paths;
                paths.undo_log = Some(undo_log);
                paths.append_logs = AppendLogs::new(&self.socket_name, client_id);
                self.ranks_by_client_id.retain(|_, rank| *rank != client.rank);
                self.ranks_by_client_id.insert(client_id, client.rank);
                self.clients.insert(client.rank, *client);
            }
            (Command::Publish { epoch, worker_index, record }, _) => {
                self.background.add_record(epoch, worker_index, record)?;
            }
            (Command::FinishPublishing(result), timeline) => {
                // The next epoch tries again.
                if let Some(timeline) = timeline
                    && let Err(error) = self.file_locks.follow_publication(&timeline.workspace)
                {
                    tracing::warn!("{error}");
                }
                for epoch in self.background.finish_publishing(result)? {
                    self.file_locks.release_published_locks(epoch);
                    (self.on_event)(OutputEvent::Published { epoch });
                }
            }
            (Command::AddSpoolDirectory(path), _) => self.unstaged_directories.add_spool(path),
            (Command::SetLease(lease), _) => self.lease = lease,
            (Command::SetCodeFiles(code_files), _) => self.code_files = code_files?,
            (Command::ProbeWrites(probe), _) => {
                self.write_monitor.answer_probe(probe, &self.clients, &self.directory, &self.sender)
            }
            (Command::ForwardEvent(event), _) => (self.on_event)(event),
            (Command::RequestEpoch, _) => (self.on_event)(OutputEvent::EpochRequested),
            (Command::ReportPublicationError(error), _) => {
                (self.on_event)(OutputEvent::PublicationFailed(error))
            }
            (Command::ReportPanic, _) => (self.on_event)(OutputEvent::Panicked),
            (Command::FinishSealing(Err(error)), Some(_)) if error.may_be_transient() => {
                self.report_round_failure(Err(error))
            }
            (Command::FinishSealing(result), _) => (self.on_event)(result?),
            (Command::Seal { epoch, is_final }, Some(timeline)) => {
                // The writer reports its close to this thread, which must therefore not sleep.
                let seal = deferred_seal.filter(|seal| seal.epoch == epoch);
                let requested_at = seal.map_or_else(Instant::now, |seal| seal.requested_at);
                match timeline.check_wrappers(is_final, &mut self.clients) {
                    Err(OutputError::Unprotected(_))
                        if requested_at.elapsed() < WRAPPER_WRITE_TIMEOUT =>
                    {
                        self.deferred_seal = Some(DeferredSeal { epoch, is_final, requested_at });
                        return Ok(());
                    }
                    result => result?,
                }
                self.new_names.claim_locked_names(&mut timeline.workspace, &self.file_locks)?;
                if let Some(name) = self.new_names.find_collision(&timeline.workspace, is_final)? {
                    self.has_round_failed = true;
                    (self.on_event)(OutputEvent::RoundFailed {
                        generation: timeline.generation,
                        message: format!(
                            "another process has created \"{name}\" too, so the program repeats its call"
                        ),
                        kind: RankFailureKind::Interrupted,
                    });
                    return Ok(());
                }
                if !is_final {
                    if !timeline.workspace.is_shared_file_system {
                        timeline.saved_progress.add_code_files(self.code_files.iterate_recorded());
                    }
                    self.code_files.save_list(&self.directory)?;
                }
                self.file_locks.record_seal(epoch, is_final);
                self.write_monitor.record_seal();
                timeline.request_seal(epoch, is_final, &mut self.clients)?;
            }
            (Command::Discard { epoch }, Some(timeline)) => timeline.abort_seal(epoch),
            (Command::FinishCopies { generation, parts }, Some(timeline))
                if generation == timeline.generation && !self.has_failed =>
            {
                let result =
                    parts.and_then(|parts| timeline.report_parts(parts, &mut self.clients));
                self.report_round_failure(result);
            }
            (Command::CompleteAllgather { generation, results }, Some(timeline))
                if generation == timeline.generation && !self.has_failed =>
            {
                // A process that finds this epoch's files must be able to lock those that are closed.
                self.file_locks.update_entries();
                let result = timeline.complete_exchange(&results, &mut self.clients);
                self.report_round_failure(result);
            }
            _ => {}
        }
        if let Some((timeline, (epoch, record))) =
            self.timeline.as_mut().zip(self.background.get_published())
        {
            timeline.note_published(epoch, record, self.background.get_forwarded_epoch());
        }
        Ok(())
    }

    fn create_workspace(
        &self,
        generation: Generation,
        worker_index: u32,
        is_shared: bool,
    ) -> Workspace {
        let workspace = Workspace::new(
            self.directory.clone(),
            self.launch_directory.clone(),
            generation,
            worker_index,
            is_shared,
        );
        Workspace { unstaged_directories: self.unstaged_directories.clone(), ..workspace }
    }

    fn advance_timeline(&mut self) -> Result<()> {
        let Some(timeline) =
            self.timeline.as_mut().filter(|_| !self.has_failed && !self.has_round_failed)
        else {
            return Ok(());
        };
        if let result @ Err(_) = timeline.advance_rounds(&mut self.clients) {
            if matches!(result, Err(OutputError::Unprotected(_))) {
                return result;
            }
            self.report_round_failure(result);
            return Ok(());
        }
        timeline.events.drain(..).for_each(&self.on_event);
        if let Some(work) = timeline.take_copy_work() {
            self.background.start_copies(timeline.generation, work);
        }
        if let Some((epoch, record)) = timeline.sealed_epoch.take().zip(timeline.record.as_ref()) {
            if !timeline.has_unpublished_changes {
                self.file_locks.release_deferred_locks(epoch);
            }
            let waits = self.calls.iter().map(|call| call.arrival_time.elapsed());
            let stall = waits.max().unwrap_or_default();
            self.background.finish_sealing(
                timeline.generation,
                epoch,
                &timeline.workspace,
                record,
                stall,
            )?;
        }
        if timeline.has_superseded_predecessors {
            self.file_locks.release_retained_locks(&self.clients);
        }
        if timeline.has_superseded_predecessors && timeline.workspace.worker_index == 0 {
            self.background.remove_generations_before(timeline.generation);
        }
        Ok(())
    }

    fn serve_calls(&mut self) {
        self.lock_retry_delay = None;
        self.timeline
            .iter_mut()
            .for_each(|timeline| timeline.workspace.histories.current_stamp = None);
        for call in std::mem::take(&mut self.calls) {
            let mut result = self.attempt_call(&call);
            if should_repeat_call(&call.request.operation, &result) {
                result = self.attempt_call(&call);
            }
            let (errno, error) = match result {
                Ok(()) => continue,
                Err(error @ (OutputError::Frozen | OutputError::Locked)) => {
                    if matches!(error, OutputError::Locked) {
                        let limit = self.lock_retry_delay.unwrap_or(MAX_LOCK_RETRY_DELAY);
                        let delay = call.arrival_time.elapsed() / 8;
                        self.lock_retry_delay = Some(delay.clamp(MIN_LOCK_RETRY_DELAY, limit));
                    }
                    self.calls.push(call);
                    continue;
                }
                Err(error @ OutputError::Refused { errno, .. }) => (errno, error),
                Err(error @ OutputError::NoSharedFileSystem { .. }) => (libc::EROFS, error),
                Err(OutputError::Io { action, path, cause }) => (
                    cause.raw_os_error().unwrap_or(libc::EIO),
                    OutputError::Io { action, path, cause },
                ),
                Err(error) => (libc::EIO, error),
            };
            // For a forwarded call, the program itself reports an ordinary `errno`.
            let is_ordinary = matches!(
                (&call.request.operation, &error),
                (Operation::Path(_), OutputError::Io { .. })
            );
            let message = if is_ordinary { String::new() } else { error.to_string() };
            self.report_call_error(&call, error);
            call.reply(&Reply::Error { errno: errno as u32, message }, &[]);
        }
    }

    fn attempt_call(&mut self, call: &Call) -> Result<()> {
        let result = self.serve_call(call);
        self.timeline.iter_mut().for_each(|it| it.workspace.initialization.select_view(None));
        result
    }

    /// Ends the generation or the job, unless `error` is only the program's business.
    fn report_call_error(&mut self, call: &Call, error: OutputError) {
        let rank = self.ranks_by_client_id.get(&call.request.client_id);
        let generation = rank.and_then(|rank| self.clients.get(rank)).map(Client::get_generation);
        let is_current = generation == self.timeline.as_ref().map(|it| it.generation);
        match &error {
            OutputError::Refused { .. } => {}
            OutputError::Io { cause, .. }
                if is_program_error(&call.request.operation, cause, &self.directory.staging)
                    // The directory of an earlier generation is being removed.
                    || !is_current && cause.kind() == io::ErrorKind::StaleNetworkFileHandle => {}
            OutputError::Io { path, cause, .. }
                if self.directory.list_remote_stagings().is_ok_and(|stagings| {
                    let own_paths = stagings.iter().chain(&self.launch_directory);
                    let own_paths = own_paths.chain([&self.directory.staging]);
                    is_foreign_error(path, cause, own_paths.map(PathBuf::as_path))
                }) => {}
            OutputError::Io { .. } if !error.is_outage() => {
                self.fail_round(error.to_string(), RankFailureKind::Crashed)
            }
            OutputError::Outdated(_) if is_current => self.report_round_failure(Err(error)),
            OutputError::Outdated(_) => {}
            _ => self.report_failure(Err(error)),
        }
    }

    /// Without its mount, this node would tell the program that its files do not exist. An earlier call
    /// can have failed already, so the generation ends.
    fn check_mount(&mut self) -> Result<()> {
        let is_shared = self.timeline.as_ref().is_some_and(|it| it.workspace.is_shared_file_system);
        let message = if is_shared && crate::path_status::is_absent(&self.directory.staging)
            || self.launch_directory.is_some() && is_working_directory_detached()
        {
            let path = self.directory.staging.display();
            format!("{path} is missing, or the launch directory was unmounted")
        } else if let Some(path) = self.directory.find_unmounted_staging(&self.remote_stagings)? {
            format!("the file system of {} was unmounted", path.display())
        } else {
            return Ok(());
        };
        if !self.has_round_failed {
            self.fail_round(message, RankFailureKind::Crashed);
        }
        Err(OutputError::Locked)
    }

    /// Fails with [`OutputError::Frozen`] if `call` must wait for a round.
    fn serve_call(&mut self, call: &Call) -> Result<()> {
        self.check_mount()?;
        if matches!(&call.request.operation, Operation::Path(call) if has_unreachable_base(call)) {
            if was_working_directory_reattached() {
                return Err(refuse(libc::ESTALE));
            }
            call.reply(&Reply::Unchanged, &[]);
            return Ok(());
        }
        if let (Operation::Path(path_call), Some(timeline)) =
            (&call.request.operation, &mut self.timeline)
            && timeline.workspace.concerns_directory_handle(path_call)
        {
            timeline.workspace.follow_directory_renames(&self.clients)?;
        }
        let rank = self.ranks_by_client_id.get(&call.request.client_id);
        let client = rank.and_then(|rank| self.clients.get_mut(rank));
        let Some((client, timeline)) = client.zip(self.timeline.as_mut()) else {
            return Err(refuse(libc::ESTALE));
        };
        let (generation, is_reinitializing) = (client.get_generation(), client.is_reinitializing());
        let is_current = generation == timeline.generation;
        // A rank that has yet to notice a rollback continues in its old directory.
        let mut old_workspace = (!is_current).then(|| timeline.workspace.derive(generation));
        // A deferred seal waits for a wrapper's command, which must therefore not wait for the seal.
        let cut_epoch = match self.deferred_seal {
            Some(_) if client.is_call_of_running_command(call) => Epoch(0),
            _ => client.get_cut_epoch(),
        };
        let must_wait = is_current && !timeline.rounds.may_use_files(is_reinitializing, cut_epoch);
        if let Operation::AnnounceWriteLog { address, is_restored } = call.request.operation {
            client.add_write_log(call.process_id, address, is_restored);
            if is_restored && is_current {
                self.file_locks.extend_restored_locks(&timeline.workspace, client, call)?;
            }
            call.reply(&Reply::Done, &[]);
            return Ok(());
        }
        if let Operation::Path(path_call) = &call.request.operation
            && (is_code_report(path_call)
                || is_reinitializing && self.code_files.has_replaced_file())
        {
            let (workspace, id) = (&mut timeline.workspace, call.process_id);
            workspace.initialization.select_view(Some((client, id)));
            if is_code_report(path_call) {
                let reply = match is_current {
                    true => self
                        .code_files
                        .serve_report(workspace, path_call, id, client, !must_wait)?,
                    false => Reply::Done,
                };
                call.reply(&reply, &[]);
                return Ok(());
            } else if let Some(path) =
                self.code_files.find_replacement(workspace, path_call, !must_wait)?
            {
                call.reply(&Reply::Path(path.into()), &[]);
                return Ok(());
            }
        }
        client.add_process(call.process_id);
        let awaits_record = timeline.awaits_record();
        let resumed_seal = timeline.record.as_ref().map(|record| record.generation);
        let resumed_seal = resumed_seal.zip(timeline.resumed_epoch).filter(|_| is_current);
        let workspace = old_workspace.as_mut().unwrap_or(&mut timeline.workspace);
        workspace.journal_writer.process_id = call.process_id;
        workspace.initialization.select_view(Some((client, call.process_id)));
        // The holder of an old generation's lock may be dead.
        let refuse_old_lock = |error| match error {
            OutputError::Locked if !is_current => refuse(libc::ESTALE),
            error => error,
        };
        let paths = &mut client.unstaged_files.temporary_paths;
        paths.is_rank_call = client.rank_process_id == Some(call.process_id);
        paths.cut_epoch = Epoch(client.page.cut_epoch.load(Acquire));
        paths.published_epoch = self.background.get_published().map_or(Epoch(0), |it| it.0);
        let mut identified_target = None;
        let mut name_change = None;
        let mut split_links = Vec::new();
        let reply = match &call.request.operation {
            Operation::Attach => {
                client.set_rank_process(call.process_id);
                self.file_locks.add_rank(call.process_id, &client.iterate_process_ids().collect());
                call.reply(&Reply::Done, &[&client.page_file, &client.pipe]);
                return Ok(());
            }
            Operation::DrainMarks => {
                client.drain_stdout();
                Reply::Done
            }
            Operation::FinishInitialization
            | Operation::MpiPath(_)
            | Operation::AnnounceWriteLog { .. } => return Ok(()),
            Operation::ReportUnprotected { cause } => {
                return Err(OutputError::Unprotected(format!("rank {} {cause}", client.rank)));
            }
            Operation::ListTemporaryPaths { previous_path } => {
                let paths = &mut client.unstaged_files.temporary_paths;
                paths.record_held_cache_files(call.process_id)?;
                Reply::Path(paths.encode_paths_after(OsStr::from_bytes(previous_path).as_ref()))
            }
            Operation::FinishCut => {
                let process_ids = Vec::from_iter(client.iterate_process_ids());
                client.unstaged_files.temporary_paths.finish_cut(&process_ids)?;
                Reply::Done
            }
            Operation::ListKeptPaths { start_index } => {
                Reply::Path(client.unstaged_files.temporary_paths.encode_kept_paths(*start_index))
            }
            Operation::FindScratchFile { path } => {
                let undo_log = client.unstaged_files.temporary_paths.undo_log.as_ref();
                match undo_log.is_some_and(|log| log.has_entry(OsStr::from_bytes(path).as_ref())) {
                    true => Reply::Path(path.clone()),
                    false => Reply::Done,
                }
            }
            Operation::AnnounceMember => {
                for name in
                    list_written_names(call.process_id).flat_map(|it| OutputName::from_path(&it))
                {
                    workspace.unlogged_writers.entry(name).or_default().insert(call.process_id);
                }
                Reply::Done
            }
            Operation::AnnounceRegions { can_roll_back_in_place } => {
                let paths = &mut client.unstaged_files.temporary_paths;
                paths.switch_to_regions(call.process_id, *can_roll_back_in_place)?;
                client.command.set_rank_process(workspace, call.process_id);
                timeline.saved_progress.add_new_process(call.process_id);
                Reply::Done
            }
            Operation::ReportTreeCut { has_image } => {
                // It holds the members' files only until the seal.
                client.remove_process(call.process_id);
                let saved = timeline.saved_progress.get_command(client.rank);
                let obstacle = client.command.record_tree_cut(workspace, *has_image, saved);
                client
                    .page
                    .has_running_wrapper
                    .store(!has_image || obstacle.is_some(), std::sync::atomic::Ordering::Release);
                obstacle.map_or(Reply::Done, |text| Reply::Path(text.into()))
            }
            Operation::TakeWriterChange => {
                timeline.step_files.writer_changes.take_change(client.rank, workspace)
            }
            Operation::FindLostCreation => {
                let paths = &mut client.unstaged_files.temporary_paths;
                let epoch = timeline.resumed_epoch.unwrap_or_default();
                // Without such a path, the process enters the current generation.
                let (directories, job_id) = (&self.unstaged_directories, self.directory.job_id);
                let undo_log = UndoLog::new(directories, job_id, timeline.generation);
                paths.undo_log.insert(undo_log).resumed_epoch = epoch;
                paths.find_creation_since(epoch).cloned().map_or(Reply::Done, reply_with_path)
            }
            Operation::FindProtectedPath { paths } => {
                let path = paths.iter().find(|path| workspace.is_protected_path(path));
                path.cloned().map_or(Reply::Done, Reply::Path)
            }
            Operation::FindRenamedDirectory { .. } if is_current && awaits_record => {
                return Err(OutputError::Frozen);
            }
            Operation::FindRenamedDirectory { path } => {
                let path = OsStr::from_bytes(path).as_ref();
                let path = resumed_seal.map(|seal| workspace.find_renamed_directory(path, seal));
                path.transpose()?.flatten().map_or(Reply::Done, reply_with_path)
            }
            Operation::FindHeldPath { path, inode } => {
                Reply::Path(workspace.find_held_path(path, *inode)?)
            }
            Operation::Lock { .. } if !is_current => return Err(refuse(libc::ESTALE)),
            Operation::Lock { descriptor, call: lock_call } => {
                let (reply, name) =
                    self.file_locks.serve_call(workspace, client, call, *descriptor, lock_call)?;
                self.new_names.record_lock(call.process_id, *descriptor);
                if let Some(name) = name.filter(|_| !is_reinitializing) {
                    workspace.refresh_open_copy(&name, !must_wait)?;
                }
                reply
            }
            Operation::CheckMappings => {
                if is_current && workspace.has_copied_files() {
                    workspace.check_mappings(call.process_id, client.rank)?;
                }
                if is_current && !is_reinitializing {
                    workspace.check_mapped_copies(call.process_id)?;
                }
                Reply::Done
            }
            Operation::Path(PathCall::CloseReader { path }) => {
                if is_current && workspace.has_copied_files() {
                    let path = OsStr::from_bytes(&path.path).as_ref();
                    workspace.check_reader(path, call.process_id, client.rank)?;
                }
                Reply::Unchanged
            }
            // It does not wait: the rank is past its cut, so the file counts as open in this round.
            Operation::Path(PathCall::CloseWriter { path }) => {
                self.file_locks.shorten_poll_interval();
                if is_current && !must_wait {
                    workspace.record_close(OsStr::from_bytes(&path.path).as_ref())?;
                }
                Reply::Unchanged
            }
            Operation::Path(PathCall::ReportFailedWrite { .. }) if !is_current => Reply::Unchanged,
            Operation::Path(PathCall::ReportFailedWrite { path, errno }) => {
                let file = parse_path(&path.path, None, true);
                let action = if file.is_some() { "write" } else { "access" };
                let path = file.map_or(OsStr::from_bytes(&path.path).into(), |file| file.name);
                // The process has found that the whole file system refuses it.
                let cause = io::Error::from_raw_os_error(match errno & !PREALLOCATION_FLAG {
                    number if number == libc::EACCES as u32 => libc::EIO,
                    number => number as i32,
                });
                let error = OutputError::Io { action, path, cause };
                if errno & PREALLOCATION_FLAG == 0 {
                    return Err(error);
                }
                let failure = (generation, Instant::now(), error.to_string());
                *self.sender.failed_preallocation.lock().expect("no holder panics") = Some(failure);
                Reply::Unchanged
            }
            Operation::Path(PathCall::RefreshCopy { path }) => {
                let name = parse_path(&path.path, None, false)
                    .and_then(|file| OutputName::from_path(&file.name));
                if let Some(name) = name.filter(|_| is_current && !is_reinitializing) {
                    workspace.refresh_open_copy(&name, !must_wait)?;
                }
                Reply::Unchanged
            }
            Operation::ReportWrite(report) => {
                if is_current && !must_wait {
                    workspace.record_write(report)?;
                }
                Reply::Done
            }
            // A call that concerns no staged name does not wait for a round.
            Operation::Path(path_call) => {
                let temporary_paths = &client.unstaged_files.temporary_paths;
                let mut redirected_call = workspace
                    .redirect_output_path(path_call, must_wait)?
                    .or(workspace.redirect_orphan_path(path_call, must_wait)?);
                workspace.follow_outside_renames(path_call)?;
                if let Some(seal) = resumed_seal.filter(|_| is_reinitializing && !must_wait)
                    && redirected_call.is_none()
                {
                    redirected_call = workspace.redirect_repeated_call(path_call, seal)?;
                }
                let path_call = redirected_call.as_ref().unwrap_or(path_call);
                let mut located =
                    workspace.locate_call(path_call, !must_wait).map_err(refuse_old_lock)?;
                if !call.is_from_mpi
                    && let Location::Unstaged(path, _) = &located.target.location
                    && self.unstaged_directories.is_mpi_session_root(path)
                    && temporary_paths.is_program_call(path_call, call.process_id)
                    && temporary_paths.may_create_path(path_call, path)
                {
                    self.unstaged_directories.add_program_path(path.clone());
                    located =
                        workspace.locate_call(path_call, !must_wait).map_err(refuse_old_lock)?;
                }
                // A successor can share the temporary directory of a node that has been fenced.
                let directories = &self.unstaged_directories;
                if (located.source.iter().chain([&located.target]))
                    .any(|end| directories.find_saved_path(&end.location).is_some())
                    && self.lease.has_expired(Lease::read_clock)
                {
                    return Err(OutputError::Locked);
                }
                let _generation_locks = temporary_paths.lock_generation(
                    path_call,
                    &located,
                    directories,
                    timeline.generation,
                )?;
                located.target.is_redirected |= redirected_call.is_some();
                // The working copies of a repeated initialization need not match the published files.
                let may_refresh = is_current && !is_reinitializing;
                if may_refresh && workspace.refresh_entries(path_call, &located)? {
                    located = workspace.locate_call(path_call, true)?;
                }
                if may_refresh {
                    self.other_jobs.check_call(
                        workspace,
                        path_call,
                        &located,
                        call.arrival_time.elapsed(),
                    )?;
                    self.new_names.record_call(path_call, &located);
                }
                workspace.order_racing_call(path_call, &located, call.arrival_time.elapsed())?;
                if workspace.prepare_initial_call(path_call, &located)? {
                    located = workspace.locate_call(path_call, true)?;
                }
                workspace.observe_wrapper_call(client, call.process_id, path_call, &located)?;
                let is_repeatable =
                    is_reinitializing && workspace.is_creation_repeatable(&located)?;
                if let (PathCall::Open { flags, .. }, Location::Staged { name, .. }) =
                    (path_call, &located.target.location)
                    && is_write_open(*flags as i32)
                    && client.rank_process_id != Some(call.process_id)
                {
                    workspace
                        .unlogged_writers
                        .entry(name.clone())
                        .or_default()
                        .insert(call.process_id);
                }
                let implied_renames = workspace.list_implied_renames(path_call, &located)?;
                let label = client.page.label.load(Acquire);
                let is_step = is_current && ![INITIALIZATION_LABEL, DISCARD_LABEL].contains(&label);
                if is_current && label == DISCARD_LABEL && !is_reinitializing {
                    let changes = &mut timeline.step_files.writer_changes;
                    changes.record_call(client.rank, path_call, &located)?;
                }
                if is_step && !client.unstaged_files.temporary_paths.is_imaged {
                    if awaits_record && find_temporary_path(&located.target.location).is_some() {
                        return Err(OutputError::Frozen);
                    }
                    for located in [&located].into_iter().chain(&implied_renames) {
                        timeline.step_files.check_call(path_call, located, label)?;
                    }
                }
                for located in [&located].into_iter().chain(&implied_renames) {
                    if let Some(reply) =
                        workspace.check_split_links(path_call, located, !must_wait)?
                    {
                        client.note_file_use();
                        call.reply(&reply, &[]);
                        return Ok(());
                    }
                    split_links.extend(workspace.find_split_link(path_call, located));
                }
                let temporary_paths = &mut client.unstaged_files.temporary_paths;
                let mut logs_overwrites = false;
                for located in [&located].into_iter().chain(&implied_renames) {
                    logs_overwrites |= temporary_paths
                        .record_call(path_call, located, &self.unstaged_directories)
                        .map_err(refuse_old_lock)?;
                }
                crate::temporary_use::record_temporary_use(
                    &workspace.directory,
                    path_call,
                    &located,
                )?;
                self.code_files.forget_changed_files(path_call, &located);
                let verify_directory = workspace.save_originals(path_call, &located)?;
                if let Location::Unstaged(path, _) = &located.target.location
                    && is_append_open(path_call)
                {
                    if temporary_paths.undo_log.iter().any(|log| log.is_kept_by_successor(path)) {
                        call.reply(&reply_with_path("/dev/null".into()), &[]);
                        return Ok(());
                    }
                    temporary_paths
                        .start_append_log(
                            path,
                            Some(Opener::New(call.process_id)),
                            verify_directory,
                        )
                        .context("log the appends to", path)?;
                } else if let Location::Unstaged(path, _) = &located.target.location
                    && (logs_overwrites || verify_directory.is_some())
                {
                    let opener = verify_directory.is_none().then_some(Opener::New(call.process_id));
                    let result = temporary_paths.start_append_log(path, opener, verify_directory);
                    result.context("log the writes to", path)?;
                }
                if let (PathCall::RunStatic { .. }, Location::Unstaged(path, Policy::Unprotected)) =
                    (path_call, &located.target.location)
                {
                    trace_process(
                        &self.socket_name,
                        call.request.client_id,
                        call.process_id,
                        path,
                    )?;
                }
                workspace.record_unstaged_creation(path_call, &located)?;
                identified_target = IdentifiedTarget::find(path_call, &located);
                name_change = NameChange::find(path_call, &located);
                let published = workspace.bypass_outdated_copy(path_call, &located)?;
                let reply = published.map(|entry| reply_with_path(entry.path));
                match reply.or(client.unstaged_files.serve_call(path_call, &located, label)?) {
                    Some(reply) => reply,
                    None => workspace
                        .serve_path_call(path_call, located, is_repeatable, call.process_id)
                        .map_err(refuse_old_lock)?,
                }
            }
            _ if must_wait => return Err(OutputError::Frozen),
            Operation::WaitForFiles => Reply::Done,
            Operation::UpdateOpenFiles => {
                workspace.update_open_copies(call.process_id)?;
                Reply::Done
            }
            Operation::GetOutputPath { name, mode, is_shared, call } => {
                let writer = (!is_shared).then_some(client.rank);
                let name = OutputName::parse(name)?;
                workspace.observe_output_name(client, &name)?;
                let path = workspace.get_output_path(&name, *mode, writer, *call);
                reply_with_path(path.map_err(refuse_old_lock)?)
            }
        };
        if matches!(&reply, Reply::Path(path) | Reply::CopiedPath { path, .. } if self.directory.split_staging_path(OsStr::from_bytes(path).as_ref()).is_some())
        {
            client.note_file_use();
        }
        split_links.iter().try_for_each(|link| workspace.record_split_link(link))?;
        if let Some(change) = name_change.filter(|_| is_current && !client.uses_images()) {
            let saved = timeline.saved_progress.get_command(client.rank);
            client.command.add_change(change, call.process_id, is_reinitializing, saved)?;
        }
        if !client.unstaged_files.temporary_paths.is_empty() {
            client.page.uses_temporary_files.store(true, Release);
        }
        call.reply(&workspace.identify_reply(identified_target, reply)?, &[]);
        Ok(())
    }

    /// Keeps the stdout that was not published, since it holds the program's error message.
    fn write_unpublished_logs(&mut self) {
        let Some(timeline) = &self.timeline else { return };
        let published_epoch = self.background.get_published().map_or(Epoch(0), |(epoch, _)| epoch);
        let batches = timeline.record.iter().flat_map(|record| &record.batches);
        let batches = batches.filter(|batch| batch.epoch > published_epoch);
        for (&rank, client) in &mut self.clients {
            client.drain_stdout();
            let chunks = batches.clone().flat_map(|batch| get_chunks(batch, rank));
            let mut bytes: Vec<u8> = chunks.flat_map(|chunk| &chunk.bytes).copied().collect();
            bytes.append(&mut client.unsealed_bytes);
            if bytes.is_empty() {
                continue;
            }
            let name = format!("rank-{rank}.generation-{}.log", timeline.generation);
            if let Err(error) = save_unpublished_log(&self.directory, &name, &bytes) {
                tracing::warn!(
                    "{error}; the last stdout of rank {rank} is:\n{}",
                    format_tail(&bytes)
                );
            }
        }
    }
}
