//! The requests of `ptrace`. Only the thread that has seized a process may make them.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::process;
use std::time::Duration;

use libc::{c_int, c_uint, user_regs_struct as Registers};
use rustix::process::{Pid, Signal, kill_process};

use crate::client::read_status_field;

const REAPING_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The id of a traced thread.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Tracee(pub i32);

#[derive(Clone, Copy)]
pub enum Stop {
    Exit,
    /// The thread has a new executable, and is still in `execve`.
    Execution,
    /// The thread has created a thread or process, which then reports `Start`.
    Creation,
    /// Also the end of a `Group` stop.
    Start,
    /// The start or the end of a system call.
    Call,
    Signal(c_int),
    /// A signal has stopped the process.
    Group,
}

/// Returns the id, the `si_code` and the `si_status` of an event of the calling thread's tracees, or `None` if it has none.
fn wait_for_event(kind: libc::idtype_t, id: i32, options: c_int) -> Option<(i32, c_int, c_int)> {
    let options = options | libc::__WALL | libc::__WNOTHREAD;
    // SAFETY: zeros are a valid value, and the call writes only `event`.
    unsafe {
        let mut event: libc::siginfo_t = std::mem::zeroed();
        while libc::waitid(kind, id as u32, &mut event, options) < 0 {
            (io::Error::last_os_error().kind() == ErrorKind::Interrupted).then_some(())?;
        }
        Some((event.si_pid(), event.si_code, event.si_status()))
    }
}

/// Returns `None` once the calling thread has no tracee.
pub fn wait_for_tracee() -> Option<(Tracee, Stop)> {
    let (id, status) = loop {
        let (id, code, status) = wait_for_event(libc::P_ALL, 0, libc::WEXITED | libc::WNOWAIT)?;
        let is_own_child =
            || read_status_field(id as u32, "PPid:") == Some(process::id().to_string());
        let is_leader = || read_status_field(id as u32, "Tgid:") == Some(id.to_string());
        if code == libc::CLD_TRAPPED {
            // Without `WEXITED` the call cannot reap a thread that was killed meanwhile.
            let event = wait_for_event(libc::P_PID, id, libc::WSTOPPED | libc::WNOHANG);
            if event.is_some_and(|event| event == (id, code, status)) {
                break (id, status);
            }
        } else if is_own_child() && is_leader() {
            // The supervisor needs the exit status of a launched process, and reaps it.
            std::thread::sleep(REAPING_POLL_INTERVAL);
        } else {
            wait_for_event(libc::P_PID, id, libc::WEXITED | libc::WNOHANG);
            return Some((Tracee(id), Stop::Exit));
        }
    };
    let stop = match (status >> 8, status & 0xff) {
        (0, signal) if signal == libc::SIGTRAP | 0x80 => Stop::Call,
        (0, signal) => Stop::Signal(signal),
        (libc::PTRACE_EVENT_EXEC, _) => Stop::Execution,
        (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) => Stop::Start,
        (libc::PTRACE_EVENT_STOP, _) => Stop::Group,
        _ => Stop::Creation,
    };
    Some((Tracee(id), stop))
}

impl Tracee {
    /// # Safety
    /// If `request` takes an address, `data` is valid for it.
    unsafe fn make_request(self, request: c_uint, data: usize) -> io::Result<()> {
        // SAFETY: the caller's obligation is the same.
        match unsafe { libc::ptrace(request, self.0, 0usize, data) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    pub fn seize(self) -> io::Result<()> {
        let options = libc::PTRACE_O_EXITKILL
            | libc::PTRACE_O_TRACESYSGOOD
            | libc::PTRACE_O_TRACEEXEC
            | libc::PTRACE_O_TRACECLONE
            | libc::PTRACE_O_TRACEFORK
            | libc::PTRACE_O_TRACEVFORK;
        // SAFETY: the request takes a number.
        unsafe { self.make_request(libc::PTRACE_SEIZE, options as usize) }
    }

    pub fn detach(self) -> io::Result<()> {
        // SAFETY: the request takes a number.
        unsafe { self.make_request(libc::PTRACE_DETACH, 0) }
    }

    pub fn resume(self, stop: Stop, stops_at_calls: bool) -> io::Result<()> {
        let request = if stops_at_calls { libc::PTRACE_SYSCALL } else { libc::PTRACE_CONT };
        let (request, signal) = match stop {
            Stop::Exit => return Ok(()),
            Stop::Group => (libc::PTRACE_LISTEN, 0),
            Stop::Signal(signal) => (request, signal),
            _ => (request, 0),
        };
        // SAFETY: these requests take a number.
        unsafe { self.make_request(request, signal as usize) }
    }

    pub fn kill(self) {
        let _ = Pid::from_raw(self.0).map(|id| kill_process(id, Signal::KILL));
    }

    pub fn read_registers(self) -> io::Result<Registers> {
        let mut registers = MaybeUninit::<Registers>::uninit();
        // SAFETY: a successful request initializes `registers`.
        unsafe {
            self.make_request(libc::PTRACE_GETREGS, registers.as_mut_ptr() as usize)?;
            Ok(registers.assume_init())
        }
    }

    pub fn write_registers(self, registers: &Registers) -> io::Result<()> {
        // SAFETY: the request only reads `registers`.
        unsafe { self.make_request(libc::PTRACE_SETREGS, std::ptr::from_ref(registers) as usize) }
    }

    /// A thread that was killed meanwhile gives `ESRCH`.
    fn check_access<T>(self, result: io::Result<T>) -> io::Result<T> {
        result.or_else(|error| self.read_registers().and(Err(error)))
    }

    /// Returns whether the executable is linked dynamically.
    pub fn has_loader(self) -> io::Result<bool> {
        let vector = self.check_access(fs::read(format!("/proc/{}/auxv", self.0)))?;
        let words = Vec::from_iter(vector.as_chunks().0.iter().map(|&it| u64::from_ne_bytes(it)));
        Ok(words.as_chunks().0.iter().any(|&[key, value]| key == libc::AT_BASE && value != 0))
    }

    /// Returns `None` if the kernel rejects `address` as a path.
    pub fn read_path(self, address: u64) -> Option<Vec<u8>> {
        let mut bytes = vec![0; libc::PATH_MAX as usize];
        let length =
            File::open(format!("/proc/{}/mem", self.0)).ok()?.read_at(&mut bytes, address).ok()?;
        bytes.truncate(bytes[..length].iter().position(|&byte| byte == 0)?);
        Some(bytes)
    }

    pub fn write_memory(self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let memory = File::options().write(true).open(format!("/proc/{}/mem", self.0));
        self.check_access(memory.and_then(|memory| memory.write_all_at(bytes, address)))
    }
}
