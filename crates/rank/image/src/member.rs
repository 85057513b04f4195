//! The part of a member, such as a wrapper script, in the cuts of its rank.
//!
//! The rank interrupts it with the suspension signal. The handler loads a lower half that sends the
//! image, and unloads it afterwards. Between cuts a member is an ordinary process, which can fork.

use std::ffi::{CStr, c_void};
use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::system_call::{invoke, wait_for_kill};
use respare_image_abi::{Task, WINDOW};
use respare_output_client::open_files::STAGING_MARKER;
use respare_rank_ipc::process_tree::{SuspensionReply, get_cut_address, send_message};

use crate::loader::PreparedLowerHalf;
use crate::lower::{find_lower_half, get_restoration};
use crate::runtime_stack::{CUT_STACK_BYTES, run_on_runtime_stack};
use crate::signals::SignalActions;
use crate::suspension::{Suspension, adopt_signal_frame, resume_process};
use crate::thread_state::ThreadState;
use crate::thread_storage::get_thread_storage;
use crate::{environment, interpose, staging, tile_registers};

/// Answers the request in `information`. `context` is that of the signal handler, which blocks all signals.
pub(crate) fn serve_cut_request(information: &libc::siginfo_t, context: *mut c_void) {
    // SAFETY: a signal with `SI_QUEUE` has these fields.
    let (rank_id, token) = unsafe { (information.si_pid(), information.si_value().sival_ptr) };
    // The rank repeats a request that gets no answer.
    if get_thread_storage().critical_depth.load(Relaxed) > 0 {
        return;
    }
    let saved_errno = errno::errno();
    run_on_runtime_stack(CUT_STACK_BYTES, || {
        if find_lower_half().is_some() {
            let obstacle = "is a fork of a rank".into();
            let reply = SuspensionReply::Refused { obstacle, is_transient: true };
            let _ = connect_to_rank(rank_id, token as u64).map(|it| send_message(it, &reply, None));
            return;
        }
        let suspension = Suspension::begin();
        // SAFETY: `context` is that of the handler.
        let is_busy = staging::count_calls()
            > unsafe { is_opening_named_pipe(context.cast()) }.into()
            || interpose::is_in_locale_call()
            || interpose::is_loader_locked();
        // An error means that the cut has ended.
        if !is_busy && let Ok(link) = connect_to_rank(rank_id, token as u64) {
            take_cut(&suspension, link, context);
        }
    });
    errno::set_errno(saved_errno);
}

/// Returns whether the signal has interrupted the opening of a FIFO whose path is valid in every generation.
/// The kernel repeats that call, which can wait for the other end for the whole job.
///
/// # Safety
/// `context` is that of the calling signal handler.
unsafe fn is_opening_named_pipe(context: *const libc::ucontext_t) -> bool {
    const SYSTEM_CALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
    // SAFETY: the thread is about to execute that instruction, and then passes a string to the kernel.
    unsafe {
        let get_register = |index: i32| (*context).uc_mcontext.gregs[index as usize];
        let (directory, path) = match get_register(libc::REG_RAX) {
            libc::SYS_open => (libc::AT_FDCWD.into(), get_register(libc::REG_RDI)),
            libc::SYS_openat => (get_register(libc::REG_RDI), get_register(libc::REG_RSI)),
            _ => return false,
        };
        let mut status: libc::stat = std::mem::zeroed();
        let arguments = [directory as usize, path as usize, &raw mut status as usize, 0];
        // The instruction has stored the address of its successor in `rcx`.
        get_register(libc::REG_RCX) == get_register(libc::REG_RIP) + 2
            && *(get_register(libc::REG_RIP) as *const [u8; 2]) == SYSTEM_CALL_INSTRUCTION
            && invoke(libc::SYS_newfstatat, arguments) == 0
            && status.st_mode & libc::S_IFMT == libc::S_IFIFO
            && !(CStr::from_ptr(path as _).to_bytes().windows(STAGING_MARKER.len()))
                .any(|window| window == STAGING_MARKER.as_bytes())
    }
}

fn connect_to_rank(rank_id: i32, token: u64) -> io::Result<UnixStream> {
    let link = UnixStream::connect_addr(&get_cut_address(token)?)?;
    match rustix::net::sockopt::socket_peercred(&link)?.pid.as_raw_pid() == rank_id {
        true => Ok(link),
        false => Err(io::ErrorKind::PermissionDenied.into()),
    }
}

fn take_cut(suspension: &Suspension, link: UnixStream, context: *mut c_void) {
    // A restored process has another descriptor.
    let link = ManuallyDrop::new(link);
    let actions = SignalActions::read();
    // SAFETY: `context` is that of the handler, and a `sigset_t` starts with the kernel's mask.
    let blocked_signals = unsafe {
        (&raw const (*context.cast::<libc::ucontext_t>()).uc_sigmask).cast::<u64>().read()
    };
    let obstacle = (suspension.obstacle.as_deref().zip(Some(true)))
        .or(staging::find_obstacle().zip(Some(false)))
        .or(interpose::prepare_cut())
        .or(tile_registers::capture_tiles().err());
    let is_restored = suspension.run_as_suspended(|thread, thread_obstacle| {
        let refusal = match obstacle.or(thread_obstacle.zip(Some(false))) {
            Some((obstacle, is_transient)) => Some((obstacle.to_owned(), is_transient)),
            None => send_image(&link, thread, blocked_signals)
                .err()
                .map(|error| (format!("cannot be split for images: {error}"), true)),
        };
        if let Some((obstacle, is_transient)) = refusal {
            let _ =
                send_message(&*link, &SuspensionReply::Refused { obstacle, is_transient }, None);
        }
    });
    actions.install();
    if is_restored {
        adopt_new_process(context);
    } else {
        drop(ManuallyDrop::into_inner(link));
    }
    unload_lower_half();
}

/// Returns once the rank has closed `link`.
fn send_image(link: &UnixStream, thread: &ThreadState, blocked_signals: u64) -> io::Result<()> {
    let watched_paths = &interpose::list_watched_paths();
    let task = Task::SaveMember {
        link: link.as_raw_fd(),
        resume: resume_process,
        watched_paths,
        blocked_signals,
    };
    let mut prepared = PreparedLowerHalf::prepare(task, environment::list_start_variables())?;
    send_message(link, &SuspensionReply::Suspended, None)?;
    // The second libc must find the thread's rseq registration taken.
    thread.resume();
    // SAFETY: the suspension blocks all signals.
    unsafe { prepared.start() };
    thread.register_control_block();
    Ok(())
}

/// Returns once the rank has restored its whole tree.
fn adopt_new_process(context: *mut c_void) {
    let restoration = get_restoration();
    // SAFETY: the lower half has given up the descriptor.
    let mut link = unsafe { UnixStream::from_raw_fd(restoration.link.expect("it is a member")) };
    environment::update_after_restore(&restoration.generation_variables);
    // SAFETY: `context` is that of the handler, which blocks all signals.
    unsafe { adopt_signal_frame(context) };
    interpose::resume(true);
    if link.write_all(&[0]).and_then(|()| link.read_exact(&mut [0])).is_err() {
        wait_for_kill();
    }
}

fn unload_lower_half() {
    // SAFETY: the first call only queries the personality. With fixed addresses, the window holds nothing
    // but the lower half, which has no thread of its own.
    unsafe {
        if libc::personality(u32::MAX.into()) & libc::ADDR_NO_RANDOMIZE != 0 {
            invoke(libc::SYS_munmap, [WINDOW.start, WINDOW.len()]);
        }
    }
}
