//! The process that a remote-start command runs on each host.

use std::ffi::OsString;
use std::fs::File;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};

use anyhow::Context;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use respare_net::frame::{read_frame, write_frame};
use respare_net::{Dialer, Secret, Service};
use respare_slurm::variables::matches_any;
use rustix::fs::Mode;
use rustix::process::{Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};

use super::{Assignment, ConnectionRequest, INHERITED_LIMITS};

pub const TASK_SUBCOMMAND: &str = "remote-task";
/// A host's own values of these replace the script's.
const SESSION_VARIABLES: &str = "HOST HOSTNAME DISPLAY KRB5CCNAME SSH_* XDG_RUNTIME_DIR XDG_SESSION_* \
    DBUS_* PBS_NODENUM PBS_TASKNUM PBS_VNODENUM PBS_MOMPORT CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES";

#[derive(clap::Args)]
pub struct TaskArguments {
    host_index: usize,
    launcher_ip: std::net::IpAddr,
    launcher_port: u16,
    encoded_secret_path: String,
}

impl TaskArguments {
    /// Returns the arguments of `respare`. They are the same with and without a shell on the way.
    pub fn format_words(
        host_index: usize,
        launcher: SocketAddr,
        secret_path: &Path,
    ) -> [String; 5] {
        let path = percent_encode(secret_path.as_os_str().as_bytes(), NON_ALPHANUMERIC);
        let (ip, port) = (launcher.ip().to_string(), launcher.port().to_string());
        [TASK_SUBCOMMAND.into(), host_index.to_string(), ip, port, path.to_string()]
    }

    fn fetch_assignment(&self) -> anyhow::Result<(Assignment, TcpStream)> {
        let path = OsString::from_vec(percent_decode_str(&self.encoded_secret_path).collect());
        let secret = crate::secret::read_secret(&PathBuf::from(path))
            .context("all hosts must share the launch directory, or the --output-directory")?;
        let launcher = SocketAddr::new(self.launcher_ip, self.launcher_port);
        let dialer = Dialer::new(Secret::from_bytes(&secret), launcher);
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (mut stream, _) = dialer
                .connect_address(launcher, Service::Admin)
                .await
                .with_context(|| format!("cannot connect to `respare run` on {launcher}"))?;
            write_frame(&mut stream, &ConnectionRequest::Assignment(self.host_index)).await?;
            let assignment = read_frame(&mut stream).await;
            Ok((assignment.context("`respare run` has omitted this host")?, stream.into_std()?))
        })
    }
}

pub fn execute_agent(arguments: &TaskArguments) -> anyhow::Result<ExitCode> {
    let execute = || {
        let (assignment, stream) = arguments.fetch_assignment()?;
        stream.set_nonblocking(false)?;
        // Unsent text must outlast an outage of the network.
        rustix::net::sockopt::set_tcp_user_timeout(&stream, i32::MAX as u32)?;
        rustix::stdio::dup2_stderr(OwnedFd::from(stream))?;
        become_agent(assignment)
    };
    execute().with_context(|| format!("on {}", crate::host::get_host_name()))
}

fn become_agent(assignment: Assignment) -> anyhow::Result<ExitCode> {
    let directory = &assignment.launch_directory;
    std::env::set_current_dir(directory)
        .with_context(|| format!("cannot enter the launch directory {}", directory.display()))?;
    assignment.umask.map(Mode::from_raw_mode).map(rustix::process::umask);
    for (resource, soft_limit) in INHERITED_LIMITS.into_iter().zip(assignment.soft_limits) {
        let maximum = getrlimit(resource).maximum;
        let current = soft_limit.into_iter().chain(maximum).min();
        setrlimit(resource, Rlimit { current, maximum })?;
    }
    let stdin = match &assignment.stdin_file {
        Some(path) => {
            File::open(path).with_context(|| format!("cannot open {}", path.display()))?
        }
        None => open_endless_pipe()?,
    };
    let own_variables =
        std::env::vars_os().filter(|(name, _)| matches_any(name, SESSION_VARIABLES));
    let mut command = crate::executables::create_own_command()?;
    command.args(assignment.agent_arguments).stdin(stdin).stdout(Stdio::null());
    command.env_clear().envs(assignment.variables).envs(own_variables);
    Err(command.exec()).context("cannot start the agent")
}

/// Returns a pipe whose reader is its own writer, and so never reaches its end.
fn open_endless_pipe() -> std::io::Result<File> {
    let (reader, _writer) = std::io::pipe()?;
    File::options().read(true).write(true).open(format!("/proc/self/fd/{}", reader.as_raw_fd()))
}

/// Kills this agent once `respare run` writes to the connection that is its stderr.
pub fn watch_kill_request() {
    std::thread::spawn(|| {
        let read_byte = || rustix::io::read(rustix::stdio::stderr(), &mut [0_u8]);
        if rustix::io::retry_on_intr(read_byte) == Ok(1) {
            let _ = kill_process(getpid(), Signal::KILL);
        }
    });
}
