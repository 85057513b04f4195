//! Stages the lookups of a static executable, which cannot load the preloaded library. A thread of the agent traces it,
//! asks the output service about each path, and replaces the argument. The seccomp filter kills it at any change.

mod tracee;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::sync::mpsc;
use std::{fs, io, thread};

use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, c_int, user_regs_struct as Registers};
use respare_output_client::protocol::{
    MAX_MESSAGE_BYTES, Operation, PathCall, ProgramPath, Reply, Request,
};
use respare_publisher::error::{OutputError, Result};
use rustix::io::retry_on_intr;
use rustix::net::{
    self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

use self::tracee::{Stop, Tracee, wait_for_tracee};
use crate::client::read_status_field;
use crate::path_calls::is_write_open;

const BUFFER_BYTES: u64 = libc::PATH_MAX as u64;
const SYSCALL_INSTRUCTION_BYTES: u64 = 2;
/// The kernel skips a call with this number.
const NO_CALL: u64 = u64::MAX;

/// Call it before `process_id`, which waits for the reply, runs the static executable `path`.
pub fn trace_process(
    socket_name: &str,
    client_id: u32,
    process_id: u32,
    path: &Path,
) -> Result<()> {
    let read_id = |prefix| read_status_field(process_id, prefix)?.parse::<u32>().ok();
    let is_own_thread = |id| Path::new(&format!("/proc/self/task/{id}")).exists();
    if read_id("TracerPid:").is_some_and(is_own_thread) {
        return Ok(());
    }
    let tracer = Tracer { socket_name: socket_name.into(), client_id, threads: HashMap::new() };
    let (sender, receiver) = mpsc::channel();
    let run_tracer = move || {
        let _ = sender.send(Tracee(process_id as i32).seize());
        tracer.run();
    };
    let result = thread::Builder::new().name("tracer".into()).spawn(run_tracer);
    match result.and_then(|_| receiver.recv().map_err(io::Error::other)?) {
        Err(error) if error.raw_os_error() != Some(libc::ESRCH) => {
            Err(OutputError::Unprotected(format!(
                "the program runs the static executable {}, whose reads cannot be staged without ptrace: \
                 {error}; link it dynamically",
                path.display()
            )))
        }
        _ => Ok(()),
    }
}

/// What the end of a system call needs. The registers are those of its start.
enum Completion {
    None,
    /// The call was replaced by the `mmap` of the thread's buffer, and must be repeated.
    Repetition(Registers),
    /// Also sets the result, if the call was skipped.
    Restoration(Registers, Option<i64>),
}

#[derive(Default)]
struct TracedThread {
    /// Set during a system call.
    completion: Option<Completion>,
    /// For staged paths. The stack of a goroutine has no room for one.
    buffer_address: Option<u64>,
}

struct Tracer {
    socket_name: String,
    client_id: u32,
    /// The threads that run static code.
    threads: HashMap<Tracee, TracedThread>,
}

enum Lookup {
    Open(u64),
    Inspect(u64),
    ChangeDirectory,
}

/// Returns the kind of the call, and whether a descriptor precedes its path.
fn classify_call(registers: &Registers) -> Option<(Lookup, bool)> {
    let inspect = |flags: u64| Lookup::Inspect(flags & AT_SYMLINK_NOFOLLOW as u64);
    Some(match registers.orig_rax as i64 {
        libc::SYS_open => (Lookup::Open(registers.rsi), false),
        libc::SYS_openat => (Lookup::Open(registers.rdx), true),
        libc::SYS_chdir => (Lookup::ChangeDirectory, false),
        libc::SYS_stat | libc::SYS_access | libc::SYS_statfs | libc::SYS_execve => {
            (inspect(0), false)
        }
        libc::SYS_getxattr | libc::SYS_listxattr => (inspect(0), false),
        libc::SYS_lstat | libc::SYS_readlink | libc::SYS_lgetxattr | libc::SYS_llistxattr => {
            (inspect(u64::MAX), false)
        }
        libc::SYS_faccessat => (inspect(0), true),
        libc::SYS_readlinkat => (inspect(u64::MAX), true),
        libc::SYS_statx => (inspect(registers.rdx), true),
        libc::SYS_newfstatat | libc::SYS_faccessat2 => (inspect(registers.r10), true),
        libc::SYS_execveat => (inspect(registers.r8), true),
        libc::SYS_inotify_add_watch => {
            let follows_link = registers.rdx as u32 & libc::IN_DONT_FOLLOW == 0;
            (inspect(if follows_link { 0 } else { u64::MAX }), true)
        }
        libc::SYS_name_to_handle_at => {
            let follows_link = registers.r8 as c_int & libc::AT_SYMLINK_FOLLOW != 0;
            (inspect(if follows_link { 0 } else { u64::MAX }), true)
        }
        _ => return None,
    })
}

/// `directory` is a descriptor of `tracee`, or `AT_FDCWD`.
fn create_program_path(tracee: Tracee, directory: c_int, path: Vec<u8>) -> Option<ProgramPath> {
    let link = match directory {
        AT_FDCWD => format!("/proc/{}/cwd", tracee.0),
        _ => format!("/proc/{}/fd/{directory}", tracee.0),
    };
    let base = match path.first()? {
        b'/' => Vec::new(),
        _ => {
            fs::read_link(link).ok().filter(|base| base.is_absolute())?.into_os_string().into_vec()
        }
    };
    Some(ProgramPath { base, path, base_descriptor: directory.try_into().ok() })
}

impl Tracer {
    /// Returns once no thread is traced.
    fn run(mut self) {
        while let Some((tracee, stop)) = wait_for_tracee() {
            // A killed thread fails every request, and then reports its exit.
            if let Err(error) = self.handle_stop(tracee, stop)
                && error.raw_os_error() != Some(libc::ESRCH)
            {
                let cause =
                    format!("runs a static executable whose reads cannot be staged: {error}");
                let _ = self.call_service(tracee, Operation::ReportUnprotected { cause });
                tracee.kill();
            }
        }
    }

    fn handle_stop(&mut self, tracee: Tracee, stop: Stop) -> io::Result<()> {
        match stop {
            Stop::Exit => drop(self.threads.remove(&tracee)),
            Stop::Execution if tracee.has_loader()? => {
                self.threads.remove(&tracee);
                return tracee.detach();
            }
            Stop::Execution => {
                let thread =
                    TracedThread { completion: Some(Completion::None), buffer_address: None };
                self.threads.insert(tracee, thread);
            }
            // The first process runs dynamic code until its `execve` succeeds.
            Stop::Start if !tracee.has_loader()? => _ = self.threads.entry(tracee).or_default(),
            Stop::Call => {
                let mut thread = self.threads.remove(&tracee).unwrap_or_default();
                match thread.completion.take() {
                    None => thread.completion = Some(self.start_call(tracee, &thread)?),
                    Some(completion) => finish_call(tracee, &mut thread, completion)?,
                }
                self.threads.insert(tracee, thread);
            }
            Stop::Start | Stop::Signal(_) | Stop::Group | Stop::Creation => {}
        }
        tracee.resume(stop, self.threads.contains_key(&tracee))
    }

    fn start_call(&self, tracee: Tracee, thread: &TracedThread) -> io::Result<Completion> {
        let original = tracee.read_registers()?;
        let skip_call = |result| {
            tracee.write_registers(&Registers { orig_rax: NO_CALL, ..original })?;
            Ok(Completion::Restoration(original, Some(result)))
        };
        let is_directory_query = original.orig_rax == libc::SYS_getcwd as u64;
        let (call, has_directory) = match classify_call(&original) {
            None if is_directory_query => {
                let path = create_program_path(tracee, AT_FDCWD, b".".into());
                (path.map(|path| PathCall::Resolve { path }), false)
            }
            None => return Ok(Completion::None),
            Some((lookup, has_directory)) => {
                (read_call(tracee, &original, lookup, has_directory), has_directory)
            }
        };
        let Some(call) = call else { return Ok(Completion::None) };
        let mut reply = match self.call_service(tracee, Operation::Path(call))? {
            Reply::Error { errno, .. } => return skip_call(-i64::from(errno)),
            reply => reply,
        };
        while let Reply::Identified { reply: inner, .. } = reply {
            reply = *inner;
        }
        let (Reply::Path(mut path) | Reply::CopiedPath { mut path, .. }) = reply else {
            return Ok(Completion::None);
        };
        path.push(0);
        if is_directory_query {
            return skip_call(match path.len() as u64 <= original.rsi {
                true => tracee.write_memory(original.rdi, &path).map(|()| path.len() as i64)?,
                false => -i64::from(libc::ERANGE),
            });
        } else if path.len() as u64 > BUFFER_BYTES {
            return skip_call(-i64::from(libc::ENAMETOOLONG));
        }
        let Some(address) = thread.buffer_address else {
            tracee.write_registers(&Registers {
                orig_rax: libc::SYS_mmap as u64,
                rdi: 0,
                rsi: BUFFER_BYTES,
                rdx: (libc::PROT_READ | libc::PROT_WRITE) as u64,
                r10: (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64,
                r8: u64::MAX,
                r9: 0,
                ..original
            })?;
            return Ok(Completion::Repetition(original));
        };
        tracee.write_memory(address, &path)?;
        tracee.write_registers(&match has_directory {
            true => Registers { rsi: address, ..original },
            false => Registers { rdi: address, ..original },
        })?;
        Ok(Completion::Restoration(original, None))
    }

    /// `Listener` attributes the request to the process whose id follows it.
    fn call_service(&self, tracee: Tracee, operation: Operation) -> io::Result<Reply> {
        let process_id = read_status_field(tracee.0 as u32, "Tgid:").and_then(|it| it.parse().ok());
        let request = Request { client_id: self.client_id, operation };
        let message = postcard::to_stdvec(&(request, process_id.unwrap_or(tracee.0 as u32)));
        let message = message.map_err(io::Error::other)?;
        let socket = net::socket_with(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )?;
        let address = SocketAddrUnix::new_abstract_name(self.socket_name.as_bytes())?;
        retry_on_intr(|| net::connect(&socket, &address))?;
        retry_on_intr(|| net::send(&socket, &message, SendFlags::NOSIGNAL))?;
        let mut reply = vec![0; MAX_MESSAGE_BYTES];
        let (length, _) = retry_on_intr(|| net::recv(&socket, &mut reply[..], RecvFlags::empty()))?;
        postcard::from_bytes(&reply[..length]).map_err(io::Error::other)
    }
}

/// Returns `None` if the kernel needs no other path, or if the filter ends the process at the call.
fn read_call(
    tracee: Tracee,
    registers: &Registers,
    lookup: Lookup,
    has_directory: bool,
) -> Option<PathCall> {
    let (directory, address) = match has_directory {
        true if registers.orig_rax == libc::SYS_inotify_add_watch as u64 => {
            (AT_FDCWD, registers.rsi)
        }
        true => (registers.rdi as c_int, registers.rsi),
        false => (AT_FDCWD, registers.rdi),
    };
    let path = tracee
        .read_path(address)
        .filter(|it| !Path::new(OsStr::from_bytes(it)).starts_with("/proc"))?;
    let path = create_program_path(tracee, directory, path)?;
    match lookup {
        Lookup::Open(flags) if is_write_open(flags as i32) || flags as i32 & libc::O_CREAT != 0 => {
            None
        }
        Lookup::Open(flags) => Some(PathCall::Open { path, flags: flags as u32 }),
        Lookup::Inspect(flags) => Some(PathCall::Inspect { path, flags: flags as u32 }),
        Lookup::ChangeDirectory => Some(PathCall::ChangeDirectory { path }),
    }
}

fn finish_call(
    tracee: Tracee,
    thread: &mut TracedThread,
    completion: Completion,
) -> io::Result<()> {
    match completion {
        Completion::None => Ok(()),
        Completion::Repetition(original) => {
            let result = tracee.read_registers()?.rax as i64;
            if result < 0 {
                return Err(io::Error::from_raw_os_error(-result as i32));
            }
            thread.buffer_address = Some(result as u64);
            let rip = original.rip - SYSCALL_INSTRUCTION_BYTES;
            tracee.write_registers(&Registers { rax: original.orig_rax, rip, ..original })
        }
        Completion::Restoration(original, result) => {
            let rax = result
                .map_or_else(|| tracee.read_registers().map(|it| it.rax), |it| Ok(it as u64))?;
            tracee.write_registers(&Registers { rax, ..original })
        }
    }
}
