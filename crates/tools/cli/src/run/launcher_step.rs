//! Runs `respare run` in a Slurm step if it cannot trace its batch script.
//!
//! Slurm kills the batch step as soon as the script's shell has died, but gives other steps `KillWait`. The
//! script's process becomes a proxy. It passes everything that it has inherited to the launcher through a Unix
//! socket, so that no stream goes through `srun`, and forwards its signals.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, bail, ensure};
use procfs::process::Process;
use respare_agent::signals::{USER_SIGNALS, list_termination_signals, watch_signals};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use rustix::process::{Pid, Signal, getgid, getpid, getuid, kill_process};
use serde::{Deserialize, Serialize};

use super::batch_script::wait_for_exit;
use super::signal_step::START_TIMEOUT;
use crate::executables::create_own_command;

pub const LAUNCHER_TASK_SUBCOMMAND: &str = "slurm-launcher-task";
const STEP_NAME: &str = "respare-run";
const PROXY_VARIABLE: &str = "RESPARE_PROXY_PID";
/// `SCM_MAX_FD`.
const MAX_DESCRIPTOR_COUNT: usize = 253;
/// `RLIM_NLIMITS`.
const LIMIT_COUNT: u32 = 16;

/// Present in a launcher that runs in a step. Force it before a thread uses the environment.
pub static PROXY_PID: LazyLock<Option<i32>> = LazyLock::new(|| {
    let value = std::env::var(PROXY_VARIABLE).ok()?;
    // SAFETY: no other thread uses the environment yet.
    unsafe { std::env::remove_var(PROXY_VARIABLE) };
    value.parse().ok()
});

/// What the launcher cannot read from the proxy's process.
#[derive(Serialize, Deserialize)]
struct Inheritance {
    arguments: Vec<OsString>,
    variables: Vec<(OsString, OsString)>,
    descriptor_numbers: Vec<RawFd>,
}

/// Returns the process at the other end of `stream`, which must belong to this user.
fn get_peer_pid(stream: &UnixStream) -> anyhow::Result<Pid> {
    let peer = rustix::net::sockopt::socket_peercred(stream)?;
    ensure!(peer.uid == getuid(), "process {:?} belongs to another user", peer.pid);
    Ok(peer.pid)
}

/// Returns the numbers of the descriptors that it has sent.
fn send_inheritance(mut stream: UnixStream) -> anyhow::Result<Vec<RawFd>> {
    // SAFETY: `F_GETFD` accepts any number.
    let is_inherited = |&number: &RawFd| unsafe { libc::fcntl(number, libc::F_GETFD) } == 0;
    let numbers = Process::myself()?.fd()?.flatten().map(|entry| entry.fd);
    let inheritance = Inheritance {
        arguments: std::env::args_os().skip(1).collect(),
        variables: std::env::vars_os().collect(),
        descriptor_numbers: numbers.filter(is_inherited).collect(),
    };
    // SAFETY: nothing in this process closes an inherited descriptor meanwhile.
    let borrow = |&number: &RawFd| unsafe { BorrowedFd::borrow_raw(number) };
    let descriptors = Vec::from_iter(inheritance.descriptor_numbers.iter().map(borrow));
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    ensure!(
        control.push(SendAncillaryMessage::ScmRights(&descriptors)),
        "the script has over {MAX_DESCRIPTOR_COUNT} open descriptors"
    );
    rustix::net::sendmsg(&stream, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    stream.write_all(&postcard::to_stdvec(&inheritance)?)?;
    stream.shutdown(std::net::Shutdown::Write)?;
    // The launcher's `exec` closes the socket.
    let mut error = String::new();
    stream.read_to_string(&mut error)?;
    ensure!(error.is_empty(), "{error}");
    Ok(inheritance.descriptor_numbers)
}

/// Runs this command in a step, and returns its exit status. After an error nothing has started.
pub fn run_in_step(script: &Process) -> anyhow::Result<ExitCode> {
    let name = format!("{STEP_NAME}-{:032x}", rand::random::<u128>());
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
    listener.set_nonblocking(true)?;
    let arguments = [
        LAUNCHER_TASK_SUBCOMMAND.into(),
        format!("--group-id={}", getgid().as_raw()).into(),
        name.into(),
    ];
    let srun = respare_slurm::create_local_step(STEP_NAME, &arguments)?;
    // Slurm refuses a step whose `srun` has another group than the job.
    let mut srun = tokio::process::Command::from(change_group(srun, script.status()?.rgid)?);
    srun.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = tokio::net::UnixListener::from_std(listener)?;
        let mut srun = srun.spawn().context("cannot run srun")?;
        let (stream, launcher) = loop {
            let stream = tokio::select! {
                connection = listener.accept() => connection?.0.into_std()?,
                () = tokio::time::sleep(START_TIMEOUT) => bail!("srun has not started the step {STEP_NAME} within {START_TIMEOUT:?}"),
                status = srun.wait() => bail!("srun cannot start the step {STEP_NAME} ({})", status?),
            };
            if let Ok(pid) = get_peer_pid(&stream) {
                break (stream, pid);
            }
        };
        stream.set_nonblocking(false)?;
        let null = File::open("/dev/null")?;
        // The reader of a pipe must see its end when the launcher closes it.
        for number in send_inheritance(stream)?.into_iter().filter(|&it| it != libc::STDERR_FILENO) {
            // SAFETY: nothing in this process owns or uses an inherited descriptor.
            unsafe { libc::dup2(null.as_raw_fd(), number) };
        }
        let forward_signal = move |number| {
            Signal::from_named_raw(number).inspect(|&signal| _ = kill_process(launcher, signal));
        };
        // Without the handlers, a signal ends this process and with it the launcher.
        let _ = watch_signals(list_termination_signals().chain(USER_SIGNALS), forward_signal);
        let code = srun.wait().await.ok().and_then(|status| status.code());
        Ok(ExitCode::from(code.unwrap_or(1) as u8))
    })
}

/// Returns what must be equal in the proxy and the launcher.
fn read_identity(process: &Process) -> anyhow::Result<impl PartialEq + use<>> {
    let (status, namespaces) = (process.status()?, process.namespaces()?.0);
    let namespaces = ["mnt", "user", "pid", "net"]
        .map(|name| Some(namespaces.get(OsStr::new(name))?.identifier));
    Ok((status.egid, status.groups, namespaces))
}

/// Gives this process the settings of `proxy` that `exec` keeps.
fn copy_process_settings(proxy: Pid) -> anyhow::Result<()> {
    let pid = proxy.as_raw_pid();
    ensure!(
        read_identity(&Process::new(pid)?)? == read_identity(&Process::myself()?)?,
        "a step has other groups or namespaces than this command"
    );
    std::env::set_current_dir(format!("/proc/{pid}/cwd"))?;
    let status = Process::new(pid)?.status()?;
    status.umask.map(|mask| rustix::process::umask(rustix::fs::Mode::from_raw_mode(mask)));
    if status.sigign >> (libc::SIGHUP - 1) & 1 == 1 {
        crate::signals::ignore_signal(libc::SIGHUP);
    }
    // The step's own CPU set and hard limits can be lower, as they would be for the ranks of `srun`.
    let _ =
        rustix::thread::sched_setaffinity(None, &rustix::thread::sched_getaffinity(Some(proxy))?);
    for resource in 0..LIMIT_COUNT {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the pointers are null or to a local.
        unsafe {
            if libc::prlimit(pid, resource as _, std::ptr::null(), &mut limit) == 0 {
                libc::setrlimit(resource as _, &limit);
            }
        }
    }
    Ok(())
}

/// Returns only if it cannot become the launcher of the proxy at the other end of `stream`.
fn execute_launcher(mut stream: &UnixStream) -> anyhow::Result<ExitCode> {
    let proxy = get_peer_pid(stream)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    rustix::net::recvmsg(
        stream,
        &mut [IoSliceMut::new(&mut [0])],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    )?;
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes)?;
    let Inheritance { arguments, variables, descriptor_numbers } = postcard::from_bytes(&bytes)?;
    let Some(RecvAncillaryMessage::ScmRights(descriptors)) = control.drain().next() else {
        bail!("the step has received no descriptors");
    };
    copy_process_settings(proxy)?;
    let free_number = descriptor_numbers.iter().max().map_or(0, |number| number + 1);
    let descriptors = descriptors.map(|it| rustix::io::fcntl_dupfd_cloexec(it, free_number));
    let descriptors = descriptors.collect::<Result<Vec<OwnedFd>, _>>()?;
    ensure!(
        descriptors.len() == descriptor_numbers.len(),
        "the step has not received all descriptors"
    );
    let mut command = create_own_command()?;
    command
        .args(arguments)
        .env_clear()
        .envs(variables)
        .env(PROXY_VARIABLE, proxy.as_raw_pid().to_string());
    // `dup2` can replace the original.
    let mut stream = UnixStream::from(rustix::io::fcntl_dupfd_cloexec(stream, free_number)?);
    for (descriptor, &number) in descriptors.iter().zip(&descriptor_numbers) {
        // SAFETY: this process uses no descriptor below `free_number` from here on.
        unsafe { libc::dup2(descriptor.as_raw_fd(), number) };
    }
    let _ = write!(stream, "cannot execute respare: {}", command.exec());
    std::process::exit(1)
}

/// Returns a command that runs `command` with the real group `group_id`.
fn change_group(command: Command, group_id: u32) -> anyhow::Result<Command> {
    if group_id == getgid().as_raw() {
        return Ok(command);
    }
    let entry = Command::new("getent").args(["group", &group_id.to_string()]).output()?.stdout;
    let name = entry.split(|&byte| byte == b':').next().unwrap_or_default();
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = shlex::bytes::try_join(words.map(OsStr::as_bytes))?;
    let mut group_command = Command::new("sg");
    group_command.args([name, b"-c", &[b"exec ", &*line].concat()].map(OsStr::from_bytes));
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => group_command.env(name, value),
            None => group_command.env_remove(name),
        };
    }
    Ok(group_command)
}

/// The task of the step. It runs the launcher as an orphan, since Slurm's signals to a step are for the ranks.
/// `group_id` is that of the proxy, which can run under `sg`.
pub fn run_launcher_task(
    socket_name: &str,
    is_detached: bool,
    group_id: Option<u32>,
) -> anyhow::Result<ExitCode> {
    if !is_detached {
        let mut command = create_own_command()?;
        command.args([LAUNCHER_TASK_SUBCOMMAND, "--detached", socket_name]);
        let command = change_group(command, group_id.context("the task needs --group-id")?)?;
        return Ok(crate::detached::run_detached(
            command,
            Signal::KILL,
            crate::signals::ignore_forwarded_signals,
        )?);
    }
    let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(socket_name)?)?;
    execute_launcher(&stream).inspect_err(|error| _ = write!(&stream, "{error:#}"))
}

/// Kills this launcher if its proxy is killed, unless Slurm does that because `script` has ended.
pub fn follow_proxy(proxy_pid: i32, script: Process) -> io::Result<()> {
    let proxy = Process::new(proxy_pid).map_err(io::Error::other)?;
    std::thread::spawn(move || {
        wait_for_exit(&proxy);
        if script.is_alive() {
            let _ = kill_process(getpid(), Signal::KILL);
        }
    });
    Ok(())
}
