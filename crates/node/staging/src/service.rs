//! The handle through which a supervisor controls its node's output.

use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use respare_output_client::protocol::{
    CLIENT_VARIABLE, LAUNCH_DIRECTORY_VARIABLE, OUTPUT_DIRECTORY_VARIABLE, OUTSIDE_FLAG_VARIABLE,
    REPLACED_CODE_VARIABLE, SOCKET_VARIABLE, UNPROTECTED_DIRECTORIES_VARIABLE,
};
use respare_preload::PreloadLibrary;
use respare_publisher::StdoutSink;
use respare_publisher::directory::{OutputDirectory, generate_unique_name, get_staging_path};
use respare_types::event::Outcome;
use respare_types::ranks::{GenerationPlan, RankFailureKind};
use respare_types::writes::{WriteProbe, WriteSample};
use respare_types::{Epoch, Generation, JobId, Rank};
use rustix::event::EventfdFlags;

use crate::client::Client;
use crate::code_files::CodeFiles;
use crate::server::{Command, Server};
use crate::spool_directory::find_spool_directory;

const PRELOAD_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
/// Its part that an image needs even if no path is staged.
const UNSTAGED_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/unstaged.so"));
const AUDIT_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/loader_audit.so"));

#[derive(Clone)]
pub struct OutputConfig {
    /// Claimed for `job_id` with [`respare_publisher::claim_output_directory`].
    pub output_directory: PathBuf,
    pub job_id: JobId,
    /// The current directory of the ranks. `None` leaves their relative paths unstaged.
    pub launch_directory: Option<PathBuf>,
    /// Absolute paths of directories in which the ranks may write without staging.
    pub unprotected_directories: Vec<PathBuf>,
    /// A directory on tmpfs, in which the service keeps the listings of staged directories.
    pub ram_directory: PathBuf,
    pub stdout_sink: Option<StdoutSink>,
}

#[derive(Debug)]
pub enum OutputEvent {
    /// `record` must become a part of this worker's shard for `epoch`. `stall` is the longest
    /// time for which a local rank waited for the seal.
    Sealed {
        epoch: Epoch,
        stall: Duration,
        record: Vec<u8>,
    },
    Published {
        epoch: Epoch,
    },
    /// An attempt to publish has failed with this error. Further attempts follow until `Published`.
    PublicationFailed(String),
    /// Another job waits until this one has published its files.
    EpochRequested,
    /// The answer to [`OutputService::probe_writes`], or a default sample once a local rank uses a file.
    WritesSampled {
        generation: Generation,
        sample: WriteSample,
    },
    /// Asks for an allgather among the workers, answered through [`OutputService::get_allgather_callback`].
    Allgather {
        generation: Generation,
        key: String,
        contribution: Vec<u8>,
        /// Each is only for the worker with its index.
        messages: Vec<(u32, Vec<u8>)>,
    },
    /// `generation` cannot seal any more. This ends the job only if the generation is still current:
    /// once other nodes have rolled back, their ranks change its files during a round.
    RoundFailed {
        generation: Generation,
        message: String,
        kind: RankFailureKind,
    },
    Fatal(Outcome),
    /// A thread of the service has panicked, so this node seals and publishes nothing more.
    Panicked,
}

#[derive(Clone)]
pub struct CommandSender {
    commands: mpsc::Sender<Command>,
    pub wakeup: Arc<OwnedFd>,
    /// The generation, the time and the error of the last preallocation that did not fit.
    pub failed_preallocation: Arc<Mutex<Option<(Generation, Instant, String)>>>,
}

impl CommandSender {
    pub fn send(&self, command: Command) {
        // After the server has stopped, commands have no meaning.
        if self.commands.send(command).is_ok() {
            let _ = rustix::io::write(&self.wakeup, &1u64.to_ne_bytes());
        }
    }
}

/// Only [`Self::shut_down`] blocks, and only [`Self::start_generation`] reads files. Commands take
/// effect in order.
pub struct OutputService {
    sender: CommandSender,
    thread: Option<JoinHandle<()>>,
    socket_name: String,
    /// The library that forwards paths, and the variables with the directories that it must know.
    preload: (PreloadLibrary, Vec<(&'static str, OsString)>),
    /// The value of `UNPROTECTED_DIRECTORIES_VARIABLE`.
    unprotected_list: OsString,
    /// The output directory, and the launch directory if that is staged.
    staged_directories: Vec<PathBuf>,
    directory: OutputDirectory,
    /// The entry of the RAM directory that holds `directory.local_staging`.
    local_root: PathBuf,
    launch_directory: Option<PathBuf>,
    audit_library: PreloadLibrary,
    /// The variables that lead this generation to the first versions of replaced code files.
    code_variables: Vec<(&'static str, OsString)>,
    generation: Generation,
    is_resumed: bool,
    client_count: u32,
}

impl OutputService {
    /// Returns the error of a preallocation that did not fit, if `generation` has had one within `max_age`.
    pub fn find_failed_preallocation(
        &self,
        generation: Generation,
        max_age: Duration,
    ) -> Option<String> {
        let failure = self.sender.failed_preallocation.lock().expect("no holder panics").clone();
        let (failed_generation, time, error) = failure?;
        (failed_generation == generation && time.elapsed() <= max_age).then_some(error)
    }

    /// Starts the service's thread, from which it calls `on_event`.
    pub fn spawn(
        config: OutputConfig,
        on_event: impl Fn(OutputEvent) + Send + 'static,
    ) -> io::Result<Self> {
        let socket_name = generate_unique_name("respare-output");
        let mut directory =
            OutputDirectory::new(&canonicalize(&config.output_directory)?, config.job_id);
        // The first listing reports an unusable directory.
        let ram_directory = config.ram_directory.canonicalize().unwrap_or(config.ram_directory);
        let local_root = ram_directory.join(&socket_name);
        directory.local_staging = get_staging_path(&local_root, config.job_id);
        let launch_directory = config.launch_directory.as_deref().map(canonicalize).transpose()?;
        let unprotected_list =
            config.unprotected_directories.iter().flat_map(|path| path.canonicalize());
        // The agent checks the paths in a directory whose name has the separator.
        let unprotected_list = std::env::join_paths(unprotected_list).unwrap_or_default();
        let staged_directories =
            launch_directory.iter().chain([&directory.root]).cloned().collect();
        let preload = match launch_directory.clone() {
            Some(launch_directory) => (
                PreloadLibrary::create(PRELOAD_LIBRARY)?,
                vec![
                    (LAUNCH_DIRECTORY_VARIABLE, launch_directory.into()),
                    (OUTPUT_DIRECTORY_VARIABLE, directory.root.clone().into()),
                    (OUTSIDE_FLAG_VARIABLE, directory.get_outside_flag_path().into()),
                    (
                        "RESPARE_TEMPORARY_DIRECTORY",
                        std::env::temp_dir().canonicalize().unwrap_or_default().into(),
                    ),
                ],
            ),
            None => (PreloadLibrary::create(UNSTAGED_LIBRARY)?, Vec::new()),
        };
        let (commands, receiver) = mpsc::channel();
        let wakeup =
            Arc::new(rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let sender = CommandSender { commands, wakeup, failed_preallocation: Arc::default() };
        let server = Server::bind(
            &socket_name,
            directory.clone(),
            launch_directory.clone(),
            &config.unprotected_directories,
            config.stdout_sink,
            sender.clone(),
            Box::new(on_event),
        )?;
        let thread =
            thread::Builder::new().name("output".into()).spawn(move || server.run(&receiver))?;
        Ok(Self {
            sender,
            thread: Some(thread),
            socket_name,
            preload,
            unprotected_list,
            staged_directories,
            directory,
            local_root,
            launch_directory,
            audit_library: PreloadLibrary::create(AUDIT_LIBRARY)?,
            code_variables: Vec::new(),
            generation: Generation(0),
            is_resumed: false,
            client_count: 0,
        })
    }

    /// Returns the abstract address through which the ranks reach this service.
    pub fn get_socket_name(&self) -> &str {
        &self.socket_name
    }

    /// Makes the calls on temporary paths wait while `lease` has expired.
    pub fn set_lease(&self, lease: Arc<respare_rank_ipc::Lease>) {
        self.sender.send(Command::SetLease(lease));
    }

    /// Discards unsaved output. Call it before any of `ranks` is launched or rolls back.
    pub fn start_generation(&mut self, plan: &GenerationPlan, ranks: Range<u32>) {
        (self.generation, self.is_resumed) = (plan.generation, plan.resume.is_some());
        if let Some(launch_directory) = &self.launch_directory {
            crate::lost_mount::reattach_working_directory(
                launch_directory,
                &self.directory.staging,
            );
        }
        self.sender.send(Command::StartGeneration { plan: plan.clone(), ranks });
        let code_files = CodeFiles::start_generation(&self.directory, plan);
        self.code_variables.clear();
        if let Ok(code_files) = &code_files {
            let replacements = code_files.encode_replacements();
            if !replacements.is_empty() {
                self.code_variables.push((REPLACED_CODE_VARIABLE, replacements));
            }
            if code_files.has_replaced_library() {
                let mut list = std::env::var_os("LD_AUDIT").unwrap_or_default();
                list.push(format!(":{}", self.audit_library.get_path()));
                self.code_variables.push(("LD_AUDIT", list));
            }
        }
        self.sender.send(Command::SetCodeFiles(code_files));
    }

    /// Sets the environment of a new process for `rank`, fences the previous one, and returns the
    /// stdout of the new one.
    pub fn configure_rank(
        &mut self,
        rank: Rank,
        command: &mut process::Command,
    ) -> io::Result<std::os::fd::OwnedFd> {
        let (mut client, stdout) = Client::create(rank, self.generation, self.is_resumed)?;
        client.unstaged_files.temporary_paths.may_use_images =
            command.get_envs().any(|(name, value)| {
                name == respare_rank_ipc::environment::SNAPSHOT && value.is_some()
            });
        self.client_count += 1;
        let stdout_inode = rustix::fs::fstat(&stdout)?.st_ino;
        command.env(respare_rank_ipc::environment::STDOUT_INODE, stdout_inode.to_string());
        command.env(SOCKET_VARIABLE, &self.socket_name);
        command.env(CLIENT_VARIABLE, self.client_count.to_string());
        let mut unprotected_list = self.unprotected_list.clone();
        if let Some(spool) = find_spool_directory(command, &self.staged_directories) {
            unprotected_list.push(if unprotected_list.is_empty() { "" } else { ":" });
            unprotected_list.push(&spool);
            self.sender.send(Command::AddSpoolDirectory(spool));
        }
        command.env(UNPROTECTED_DIRECTORIES_VARIABLE, unprotected_list);
        let (library, variables) = &self.preload;
        library.add_to_command(command);
        command.envs(variables.clone()).envs(self.code_variables.clone());
        client.command = crate::initialization::CommandObserver::new(command);
        self.sender
            .send(Command::AddClient { client_id: self.client_count, client: client.into() });
        Ok(stdout.into())
    }

    pub fn probe_writes(&self, probe: WriteProbe) {
        self.sender.send(Command::ProbeWrites(probe));
    }

    /// Seals `epoch`, once every local rank has marked its cut or, if `is_final`, has exited.
    pub fn seal(&self, epoch: Epoch, is_final: bool) {
        self.sender.send(Command::Seal { epoch, is_final });
    }

    /// Reports that the log aborted `epoch`, whether or not [`Self::seal`] was called.
    pub fn discard(&self, epoch: Epoch) {
        self.sender.send(Command::Discard { epoch });
    }

    /// Publishes `record`, which some node sealed for `worker_index` in the saved `epoch`.
    pub fn publish(&self, epoch: Epoch, worker_index: u32, record: Vec<u8>) {
        self.sender.send(Command::Publish { epoch, worker_index, record });
    }

    /// Returns the function that delivers the result of an [`OutputEvent::Allgather`].
    pub fn get_allgather_callback(
        &self,
        generation: Generation,
    ) -> impl FnOnce(Vec<Vec<u8>>) + Send + use<> {
        let sender = self.sender.clone();
        move |results| sender.send(Command::CompleteAllgather { generation, results })
    }

    /// Stops the service. Unless the job `succeeded`, it first saves the unpublished stdout.
    pub fn shut_down(mut self, succeeded: bool) {
        self.stop_thread(!succeeded);
    }

    fn stop_thread(&mut self, keeps_logs: bool) {
        self.sender.send(Command::Stop { keeps_logs });
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the output thread panicked");
        }
    }
}

impl Drop for OutputService {
    fn drop(&mut self) {
        self.stop_thread(false);
        let _ = std::fs::remove_dir_all(&self.local_root);
    }
}

fn canonicalize(path: &Path) -> io::Result<PathBuf> {
    path.canonicalize().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot resolve {}: {error}", path.display()))
    })
}
