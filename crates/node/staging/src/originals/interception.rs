//! Saves originals for the runs of `respare verify --no-stage-relative-paths`, which have no preloaded library.
//!
//! A seccomp filter, which all descendants of `verify` inherit, suspends each call that can change a path until a
//! thread of `verify` has saved that path.

use std::collections::HashSet;
use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, c_long, sock_filter};
use respare_publisher::directory::HIDDEN_DIRECTORY;
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};

use super::Originals;
use crate::disk_space::get_available_bytes;

const WRITE_FLAGS: u32 = (libc::O_WRONLY | libc::O_RDWR | libc::O_CREAT | libc::O_TRUNC) as u32;
/// The offset of the first argument in `seccomp_data`.
const ARGUMENTS_OFFSET: u32 = 16;
const SYS_FCHMODAT2: c_long = 452;

/// The indices of the arguments with a directory descriptor, if the call has one, and with a path.
type PathArgument = (Option<usize>, usize);

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    /// The argument with this index has the flags.
    Open(usize),
    /// It changes the file to which the path leads.
    File,
    /// It changes nothing that exists.
    Creation,
    /// It adds or removes the name.
    Name,
    /// The same with all that is below the name.
    Tree,
}

const CALLS: &[(c_long, Effect, &[PathArgument])] = &[
    (libc::SYS_openat, Effect::Open(2), &[(Some(0), 1)]),
    (libc::SYS_openat2, Effect::File, &[(Some(0), 1)]),
    (libc::SYS_truncate, Effect::File, &[(None, 0)]),
    (libc::SYS_fchmodat, Effect::File, &[(Some(0), 1)]),
    (SYS_FCHMODAT2, Effect::File, &[(Some(0), 1)]),
    (libc::SYS_utimensat, Effect::File, &[(Some(0), 1)]),
    (libc::SYS_mkdirat, Effect::Creation, &[(Some(0), 1)]),
    (libc::SYS_unlinkat, Effect::Name, &[(Some(0), 1)]),
    (libc::SYS_linkat, Effect::Name, &[(Some(0), 1), (Some(2), 3)]),
    (libc::SYS_renameat2, Effect::Tree, &[(Some(0), 1), (Some(2), 3)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_open, Effect::Open(1), &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_creat, Effect::File, &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chmod, Effect::File, &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_unlink, Effect::Name, &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_mkdir, Effect::Creation, &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rmdir, Effect::Name, &[(None, 0)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_link, Effect::Name, &[(None, 0), (None, 1)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_rename, Effect::Tree, &[(None, 0), (None, 1)]),
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_renameat, Effect::Tree, &[(Some(0), 1), (Some(2), 3)]),
];

fn create_filter() -> Vec<sock_filter> {
    let create = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let notify = create(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0);
    let allow = create(BPF_RET, libc::SECCOMP_RET_ALLOW, 0);
    let mut instructions = vec![create(BPF_LD | BPF_W | BPF_ABS, 0, 0)];
    for &(number, effect, _) in CALLS {
        let body = match effect {
            Effect::Open(index) => vec![
                create(BPF_LD | BPF_W | BPF_ABS, ARGUMENTS_OFFSET + 8 * index as u32, 0),
                create(BPF_JMP | BPF_JSET, WRITE_FLAGS, 1),
                notify,
                allow,
            ],
            _ => vec![notify],
        };
        instructions.push(create(BPF_JMP | BPF_JEQ, number as u32, body.len() as u8));
        instructions.extend(body);
    }
    instructions.push(allow);
    instructions
}

/// Filters the calling thread and all that it starts. Returns the descriptor of the notifications.
fn install_filter() -> io::Result<OwnedFd> {
    let mut instructions = create_filter();
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // With the second flag, which needs Linux 5.19, a signal does not interrupt a call during the copy.
    let flags =
        libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: the kernel only reads `program`, and a successful call returns a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// Returns the canonical path for `argument` of `call`, or `None` if the call fails or leads to a descriptor.
fn resolve_argument(
    call: &libc::seccomp_notif,
    (directory_index, path_index): PathArgument,
    follows_link: bool,
) -> Option<PathBuf> {
    let (process, mut bytes) = (format!("/proc/{}", call.pid), [0; libc::PATH_MAX as usize]);
    let memory = File::open(format!("{process}/mem")).ok()?;
    let length = memory.read_at(&mut bytes, call.data.args[path_index]).ok()?;
    let path = CStr::from_bytes_until_nul(&bytes[..length]).ok()?;
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    let base = match directory_index.map(|index| call.data.args[index] as i32) {
        Some(descriptor @ 0..) if path.is_relative() => format!("{process}/fd/{descriptor}"),
        _ => format!("{process}/cwd"),
    };
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let base = rustix::fs::open(base, flags, Mode::empty()).ok()?;
    // A path such as `/dev/stdout` would lead to a descriptor of this process.
    let canonicalize = |path: &Path| {
        let file = openat2(&base, path, flags, Mode::empty(), ResolveFlags::NO_MAGICLINKS).ok()?;
        fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()
    };
    follows_link.then(|| canonicalize(path)).flatten().or_else(|| {
        let name = canonicalize(&path.with_file_name("."))?.join(path.file_name()?);
        (!follows_link || !name.is_symlink()).then_some(name)
    })
}

struct Interceptor {
    originals: Originals,
    work_directory: PathBuf,
    log: File,
    logged_paths: HashSet<PathBuf>,
    report_warning: fn(&str),
}

impl Interceptor {
    fn save_changed_path(&mut self, path: &Path, effect: Effect) -> io::Result<()> {
        let entry = path.symlink_metadata().ok();
        let is_name_change = matches!(effect, Effect::Name | Effect::Tree);
        if [&*self.work_directory, "/proc".as_ref(), "/sys".as_ref()]
            .iter()
            .any(|it| path.starts_with(it))
            || path.iter().any(|name| name == HIDDEN_DIRECTORY)
            || !is_name_change && entry.as_ref().is_some_and(|it| !it.is_file() && !it.is_dir())
        {
            return Ok(());
        }
        self.originals.record_creation(path)?;
        if effect == Effect::Creation {
            return Ok(());
        }
        let is_first_call = self.logged_paths.insert(path.into());
        if is_first_call {
            self.log.write_all(&[path.as_os_str().as_bytes(), b"\0"].concat())?;
        }
        // Fortran opens even its largest inputs for writing.
        if entry.is_some_and(|it| it.len() > get_available_bytes(&std::env::temp_dir()) / 2)
            && !self.originals.get_entry_path(path).exists()
        {
            if is_first_call {
                (self.report_warning)(&format!(
                    "{} exceeds half of the free space of $TMPDIR, so a change of it is not restored",
                    path.display()
                ));
            }
            return Ok(());
        }
        self.originals.save_with_parent(path, effect == Effect::Tree, false)?;
        if is_name_change { self.originals.keep_linked_inode(path) } else { Ok(()) }
    }

    /// Returns the error number with which `call` must fail, if its original cannot be saved.
    fn serve_call(&mut self, call: &libc::seccomp_notif) -> Option<i32> {
        let &(_, effect, arguments) = CALLS.iter().find(|it| it.0 == c_long::from(call.data.nr))?;
        if Path::new(&format!("/proc/self/task/{}", call.pid)).exists() {
            return None;
        }
        let follows_link = matches!(effect, Effect::Open(_) | Effect::File);
        for path in arguments.iter().filter_map(|&it| resolve_argument(call, it, follows_link)) {
            match self.save_changed_path(&path, effect) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    let path = path.display();
                    (self.report_warning)(&format!("cannot keep the original of {path}: {error}"));
                    return Some(error.raw_os_error().unwrap_or(libc::EIO));
                }
                _ => {}
            }
        }
        None
    }

    fn serve_calls(mut self, calls: mpsc::Receiver<(Arc<OwnedFd>, libc::seccomp_notif)>) {
        for (listener, call) in calls {
            let (error, flags) = match self.serve_call(&call) {
                Some(errno) => (-errno, 0),
                None => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            };
            let reply = libc::seccomp_notif_resp { id: call.id, val: 0, error, flags };
            // SAFETY: the kernel only reads `reply`. The call fails if the caller was killed.
            let send_reply = || unsafe {
                libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &reply)
            };
            while send_reply() != 0
                && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
            {}
        }
    }
}

/// A signal interrupts a call until it is received, so this does not wait for the copy of an earlier one.
fn receive_calls(listener: OwnedFd, sender: mpsc::Sender<(Arc<OwnedFd>, libc::seccomp_notif)>) {
    let listener = Arc::new(listener);
    loop {
        // SAFETY: zeros are valid for this structure, which the kernel requires and then fills.
        let (call, status) = unsafe {
            let mut call: libc::seccomp_notif = std::mem::zeroed();
            let status =
                libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call);
            (call, status)
        };
        // The call fails if a signal has interrupted this thread or the caller.
        if status == 0 && sender.send((listener.clone(), call)).is_err() {
            return;
        }
    }
}

impl Originals {
    /// From now on, saves each path outside `work_directory` before a descendant of the calling thread changes it,
    /// and appends it to `log` with a zero byte.
    pub fn intercept_changes(
        self,
        work_directory: &Path,
        log: File,
        report_warning: fn(&str),
    ) -> io::Result<()> {
        let interceptor = Interceptor {
            originals: self,
            work_directory: work_directory.into(),
            log,
            logged_paths: HashSet::new(),
            report_warning,
        };
        let (sender, receiver) = mpsc::channel();
        let (call_sender, call_receiver) = mpsc::channel();
        // The threads must not inherit the filter.
        let receive = move || receiver.recv().map(|listener| receive_calls(listener, call_sender));
        std::thread::Builder::new().name("notifications".into()).spawn(receive)?;
        let serve = move || interceptor.serve_calls(call_receiver);
        std::thread::Builder::new().name("originals".into()).spawn(serve)?;
        sender.send(install_filter()?).map_err(io::Error::other)
    }
}
