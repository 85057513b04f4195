//! An agent that `respare run` started. Its stdin is its listening socket, and its stdout a Unix
//! socket to the launcher.

use std::fs::File;
use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};

use respare_agent::{AgentExit, Reporter};
use respare_net::frame::{encode_frame, read_frame};
use respare_publisher::StdoutUpdate;
use respare_types::event::{EventRecord, Outcome};
use respare_types::{JobId, LaunchId};
use rustix::process::{Signal, getpid, kill_process, set_parent_process_death_signal};

use crate::link::AgentMessage;
use crate::options::{JobOptions, NodeSettings};
use crate::take_over::write_launcher_address;

pub const LOCAL_AGENT_SUBCOMMAND: &str = "local-agent";

/// The launcher's only message to an agent, with its address for agents that join.
pub type Assignment = (JobOptions, NodeSettings, SocketAddr);

struct LauncherSocket {
    socket: Mutex<UnixStream>,
    launch: LaunchId,
    address: SocketAddr,
    output_directory: PathBuf,
}

impl LauncherSocket {
    fn send_message(&self, message: &AgentMessage) {
        let frame = encode_frame(message).expect("a message fits in a frame");
        // The write fails only if the launcher has died, which kills this process.
        let _ = self.socket.lock().expect("no writer panics").write_all(&frame);
    }
}

impl Reporter for LauncherSocket {
    fn report_event(&self, record: EventRecord) {
        self.send_message(&AgentMessage::from_event(&record));
    }

    fn report_stdout(&self, update: StdoutUpdate) {
        self.send_message(&AgentMessage::Stdout(update));
    }

    fn report_final_outcome(&self, outcome: &Outcome) {
        self.send_message(&AgentMessage::FinalOutcome(outcome.clone()));
    }

    fn report_take_over(&self, job: JobId, launch_index: usize) {
        // The previous launcher must learn of the switch even if this one is paused.
        write_launcher_address(&self.output_directory, job, launch_index, self.address)
            .unwrap_or_else(|error| tracing::warn!("{error:#}"));
        self.send_message(&AgentMessage::TookOver(self.launch, launch_index));
    }

    fn report_claim(&self, job: JobId) {
        self.send_message(&AgentMessage::Claimed(job));
    }
}

pub fn run_local_agent() -> anyhow::Result<ExitCode> {
    // The launcher registers this group for its cleanup before it sends the assignment.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let socket = UnixStream::from(std::io::stdout().as_fd().try_clone_to_owned()?);
    let null = File::options().read(true).write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdin(&null)?;
    rustix::stdio::dup2_stdout(&null)?;

    socket.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (options, settings, address): Assignment = runtime.block_on(async {
        read_frame(&mut tokio::net::UnixStream::from_std(socket.try_clone()?)?).await
    })?;
    drop(runtime);
    socket.set_nonblocking(false)?;

    let (_, launch) = settings.take_over.unwrap_or_default();
    let launcher = Arc::new(LauncherSocket {
        socket: Mutex::new(socket),
        launch,
        address,
        output_directory: options.output_directory.clone(),
    });
    let mut config = options.create_agent_config(settings, launcher.clone())?;
    config.spare_provider = options.create_spare_commands()?.map(|commands| commands as _);
    let exit = respare_agent::run_agent(&config, &listener)?;
    if matches!(exit, AgentExit::Interrupted(_)) {
        // The launcher replaces only nodes that a signal has ended.
        kill_process(getpid(), Signal::KILL)?;
    }
    launcher.send_message(&AgentMessage::Exit(exit));
    Ok(ExitCode::SUCCESS)
}
