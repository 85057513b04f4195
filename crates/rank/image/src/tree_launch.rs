//! Creates the processes of a rank's tree in a generation that resumes from images.
//!
//! It runs in place of `main`, in processes that their images are about to replace. Each is forked by
//! its saved parent, so parenthood, `SIGCHLD` and exit statuses are the kernel's.

use std::convert::Infallible;
use std::ffi::{CStr, CString, c_int};
use std::fs::File;
use std::io;
use std::os::fd::{BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use respare_image_abi::signal_action::{SignalAction, replace_signal_mask};
use respare_image_abi::system_call::{
    check_result, get_process_id, invoke, read_file_version, wait_for_kill, write_limit,
};
use respare_image_abi::variables::{find_value, update_derived_value};
use respare_image_abi::vdso::VdsoMappings;
use respare_output_client::open_files::strip_deleted_suffix;
use respare_rank_ipc::environment::{MOVES_VDSO, RESTORE_ROLE};
use respare_rank_ipc::process_tree::{
    CreationRequest, ProcessLaunch, RestoreRole, TreeLaunch, receive_message, send_message,
};
use rustix::io::{FdFlags, fcntl_setfd};

use crate::environment::{apply_changes, list_variables};
use crate::process::{fail_generation, restore_member, restore_rank};
use crate::suspension::Suspension;

const TRACEE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const OWN_EXECUTABLE: &CStr = c"/proc/self/exe";

/// Does what `role` says.
pub(crate) fn assume_role(role: RestoreRole) -> ! {
    // Each process continues with its saved mask.
    replace_signal_mask(!(1 << (libc::SIGSYS - 1) | 1 << (libc::SIGCHLD - 1)));
    let Err(error) = try_assume_role(role, list_variables());
    fail_generation(&format!("cannot create its processes again: {error}"))
}

fn try_assume_role(role: RestoreRole, variables: Vec<CString>) -> io::Result<Infallible> {
    match role {
        RestoreRole::Outermost(number) => {
            // SAFETY: the supervisor has passed the descriptor for this alone.
            let launch = TreeLaunch::read_file(&unsafe { File::from_raw_fd(number) })?;
            create_lineage(&launch, variables)
        }
        RestoreRole::Rank(links) => {
            move_vdso(&variables)?;
            restore_rank(&links, variables)
        }
        RestoreRole::Member(link) => {
            // SAFETY: the parent has passed the descriptor for this alone.
            serve_creation_requests(unsafe { BorrowedFd::borrow_raw(link) }, &variables)?;
            move_vdso(&variables)?;
            restore_member(link, variables)
        }
        RestoreRole::Probe => exit_process(0),
    }
}

fn move_vdso(variables: &[CString]) -> io::Result<()> {
    if find_value(variables, MOVES_VDSO.as_bytes()).is_some() {
        // A constructor can have started threads.
        let _suspension = Suspension::begin();
        // The filter that guards staging traps some of the calls.
        replace_signal_mask(!(1 << (libc::SIGSYS - 1)));
        VdsoMappings::read()?.move_to_slot()?;
    }
    Ok(())
}

/// Turns this process into the outermost one of `launch`, and forks the others down to the rank.
fn create_lineage(launch: &TreeLaunch, mut variables: Vec<CString>) -> io::Result<Infallible> {
    if launch.vdso_checksum != Some(VdsoMappings::read()?.compute_checksum()) {
        variables.push(CString::new(format!("{MOVES_VDSO}=1"))?);
    }
    let mut links = Vec::new();
    for ancestor in &launch.ancestors {
        restore_leadership(ancestor)?;
        let (own_end, rank_end) = UnixStream::pair()?;
        if fork_process()? != 0 {
            drop((links, rank_end));
            let role = RestoreRole::Member(pass_descriptor(own_end.into())?);
            return continue_as(ancestor, role, variables);
        }
        links.push(rank_end);
    }
    if launch.program.is_some() {
        crate::tree_manager::start_restoring_manager(
            launch,
            std::mem::take(&mut links),
            &variables,
        )?;
    }
    restore_leadership(&launch.rank)?;
    if launch.has_members && launch.program.is_none() {
        links = add_creator(links, &variables)?;
    }
    for &(resource, limits) in &launch.limits {
        write_limit(resource, limits)?;
    }
    launch.rank_identity.apply()?;
    let mut changes = launch.environment_changes.clone();
    for value in changes.iter_mut().flat_map(|(_, value)| value) {
        update_derived_value(value, &launch.source_variables, &variables);
    }
    if let Some(program) = &launch.program {
        return crate::program_start::execute_again(program, launch, variables, &changes);
    }
    apply_changes(&mut variables, &changes);
    let links = links.into_iter().map(|link| pass_descriptor(link.into()));
    continue_as(&launch.rank, RestoreRole::Rank(links.collect::<io::Result<_>>()?), variables)
}

/// Adds the link to a child that creates the orphans. A rank cannot fork once it has started MPI. The child sends
/// its parent no signal.
pub(crate) fn add_creator(
    mut links: Vec<UnixStream>,
    variables: &[CString],
) -> io::Result<Vec<UnixStream>> {
    let (own_end, rank_end) = UnixStream::pair()?;
    if clone_process(0)? == 0 {
        drop((links, rank_end));
        exit_process(serve_creation_requests(own_end, variables).is_err().into());
    }
    links.push(rank_end);
    Ok(links)
}

/// Assumes `role` with the executable of `launch` if possible, and else with the present one.
fn continue_as(
    launch: &ProcessLaunch,
    role: RestoreRole,
    variables: Vec<CString>,
) -> io::Result<Infallible> {
    match find_executable(launch, &variables)? {
        Some(path) => Err(execute_program(path, &role, variables)),
        None => try_assume_role(role, variables),
    }
}

/// Returns the executable of `launch`, unless this process has it already or cannot load it yet. The
/// image holds all code, so the executable only gives `/proc/PID/exe` and the loader their old values.
fn find_executable<'a>(
    launch: &'a ProcessLaunch,
    variables: &[CString],
) -> io::Result<Option<&'a CStr>> {
    let (path, own_path) = (launch.executable.as_c_str(), std::env::current_exe()?);
    if strip_deleted_suffix(own_path.as_os_str().as_bytes()) == path.to_bytes()
        || read_file_version(path).is_none_or(|version| Some(version) != launch.version)
    {
        return Ok(None);
    }
    // A library can be among the files that only the restore brings back.
    let child_id = clone_process(libc::SIGCHLD)?;
    if child_id == 0 {
        // SAFETY: the child has no other use for the descriptor, on which the loader would complain.
        unsafe { invoke(libc::SYS_close, [libc::STDERR_FILENO as usize]) };
        execute_program(path, &RestoreRole::Probe, variables.into());
        exit_process(1);
    }
    let exit = wait_for_exit(child_id, 0)?;
    // SAFETY: the kernel has set the field.
    Ok((exit.si_code == libc::CLD_EXITED && unsafe { exit.si_status() } == 0).then_some(path))
}

/// Creates children until the rank sends [`CreationRequest::Finish`].
fn serve_creation_requests(link: impl std::os::fd::AsFd, variables: &[CString]) -> io::Result<()> {
    fcntl_setfd(&link, FdFlags::CLOEXEC)?;
    loop {
        // The supervisor learns from the rank's own end why the connection has closed.
        let child_id = match receive_message(&link).unwrap_or_else(|_| wait_for_kill()) {
            (CreationRequest::Member { launch, is_sibling }, socket) => {
                let socket = socket.ok_or(io::ErrorKind::InvalidData)?;
                create_member(&launch, is_sibling, socket, variables)?
            }
            (CreationRequest::Zombie { wait_status }, _) => create_zombie(wait_status)?,
            (CreationRequest::RemoveChild { child_id }, _) => {
                // SAFETY: the call accesses no memory.
                unsafe { invoke(libc::SYS_kill, [child_id as usize, libc::SIGKILL as usize]) };
                wait_for_exit(child_id, 0).map(|_| child_id)?
            }
            (CreationRequest::ReplaceTracer { tracee_id }, _) => replace_tracer(tracee_id),
            (CreationRequest::Finish, _) => return Ok(()),
        };
        send_message(&link, &child_id, None).unwrap_or_else(|_| wait_for_kill());
    }
}

fn create_member(
    launch: &ProcessLaunch,
    is_sibling: bool,
    socket: OwnedFd,
    variables: &[CString],
) -> io::Result<i32> {
    let path = find_executable(launch, variables)?.unwrap_or(OWN_EXECUTABLE);
    let child_id = clone_process(libc::SIGCHLD | if is_sibling { libc::CLONE_PARENT } else { 0 })?;
    if child_id == 0 {
        if let Ok(link) = restore_leadership(launch).and_then(|()| pass_descriptor(socket)) {
            execute_program(path, &RestoreRole::Member(link), variables.into());
        }
        exit_process(1);
    }
    Ok(child_id)
}

fn create_zombie(wait_status: c_int) -> io::Result<i32> {
    let child_id = clone_process(libc::SIGCHLD)?;
    if child_id != 0 {
        return wait_for_exit(child_id, libc::WNOWAIT).map(|_| child_id);
    }
    exit_with_wait_status(wait_status)
}

/// Keeps the position of a tracer in the tree, so that its parent gets the exit status of `tracee_id`.
fn replace_tracer(tracee_id: i32) -> ! {
    let name = std::env::current_exe().unwrap_or_default();
    let warning = format!(
        "respare: warning: a restore cannot continue the tracer {name:?}, so its output ends here\n"
    );
    let _ = rustix::io::write(rustix::stdio::stderr(), warning.as_bytes());
    let mut wait_status = 0;
    // SAFETY: the calls write only to `wait_status`.
    unsafe {
        if invoke(libc::SYS_wait4, [tracee_id as usize, &raw mut wait_status as usize, 0, 0]) < 0 {
            // It has attached itself to the tracee, and its script can end it with a signal.
            replace_signal_mask(0);
            while invoke(libc::SYS_kill, [tracee_id as usize, 0]) == 0 {
                std::thread::sleep(TRACEE_POLL_INTERVAL);
            }
        }
    }
    exit_with_wait_status(wait_status)
}

fn exit_with_wait_status(wait_status: c_int) -> ! {
    if libc::WIFSIGNALED(wait_status) {
        let signal = libc::WTERMSIG(wait_status);
        replace_signal_mask(0);
        // SAFETY: the calls access no memory of the process, which they end.
        unsafe {
            SignalAction { handler: libc::SIG_DFL, flags: 0, restorer: 0, mask: 0 }.install(signal);
            invoke(libc::SYS_prctl, [libc::PR_SET_DUMPABLE as usize, 0]);
            invoke(libc::SYS_kill, [get_process_id() as usize, signal as usize]);
        }
    }
    exit_process(libc::WEXITSTATUS(wait_status))
}

/// Children inherit the group and the session, so it precedes their creation.
fn restore_leadership(launch: &ProcessLaunch) -> io::Result<()> {
    if launch.is_session_leader {
        rustix::process::setsid()?;
    } else if launch.is_group_leader {
        rustix::process::setpgid(None, None)?;
    }
    Ok(())
}

/// Returns the number of `descriptor`, which now survives `exec`.
pub(crate) fn pass_descriptor(descriptor: OwnedFd) -> io::Result<RawFd> {
    fcntl_setfd(&descriptor, FdFlags::empty())?;
    Ok(descriptor.into_raw_fd())
}

/// Returns an array for `execve`.
pub(crate) fn list_pointers(strings: &[CString]) -> Vec<*const std::ffi::c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect()
}

/// It bypasses staging, whose files are not restored yet.
fn execute_program(path: &CStr, role: &RestoreRole, mut variables: Vec<CString>) -> io::Error {
    let convert = |text: &str| CString::new(text).expect("the text has no zero byte");
    apply_changes(&mut variables, &[(convert(RESTORE_ROLE), Some(convert(&role.encode())))]);
    let pointers = list_pointers(&variables);
    let words = [path.as_ptr(), std::ptr::null()];
    let arguments = [path.as_ptr() as usize, words.as_ptr() as usize, pointers.as_ptr() as usize];
    // SAFETY: both arrays hold strings, and end with a null pointer.
    io::Error::from_raw_os_error(-unsafe { invoke(libc::SYS_execve, arguments) } as i32)
}

fn fork_process() -> io::Result<i32> {
    // SAFETY: no other thread uses the runtime before `main`.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        child_id => Ok(child_id),
    }
}

/// Forks without libc, so the child must end with `exec` or [`exit_process`].
pub(crate) fn clone_process(flags: c_int) -> io::Result<i32> {
    // SAFETY: without `CLONE_VM`, the child has a copy of this stack.
    check_result(unsafe { invoke(libc::SYS_clone, [flags as usize, 0, 0, 0, 0]) })
        .map(|id| id as i32)
}

pub(crate) fn wait_for_exit(child_id: i32, options: c_int) -> io::Result<libc::siginfo_t> {
    // SAFETY: zeros are a valid value, and the call writes only to it.
    unsafe {
        let mut information: libc::siginfo_t = std::mem::zeroed();
        let (address, options) =
            (&raw mut information as usize, (libc::WEXITED | options) as usize);
        let arguments = [libc::P_PID as usize, child_id as usize, address, options, 0];
        check_result(invoke(libc::SYS_waitid, arguments)).map(|_| information)
    }
}

pub(crate) fn exit_process(status: c_int) -> ! {
    // SAFETY: the call has no precondition.
    unsafe { libc::_exit(status) }
}
