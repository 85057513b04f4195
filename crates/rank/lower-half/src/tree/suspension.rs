//! Finds the members of a rank's tree, and suspends each before it lists its children.
//!
//! That order leaves no process that could fork another, and suspends no child of `vfork` before its `exec`.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::{Duration, Instant};

use respare_image_abi::signal_action::SUSPENSION_SIGNAL;
use respare_image_abi::system_call::{get_process_id, invoke};
use respare_kernel_state::{
    Obstacle, ProcessStatus, find_tagged_processes, has_signal_handler, is_tracer, list_child_ids,
};
use respare_rank_ipc::process_tree::regions::is_program_process;
use respare_rank_ipc::process_tree::{
    CUT_REQUEST_CODE, SuspensionReply, get_cut_address, receive_message,
};
use rustix::event::{PollFd, PollFlags, poll};

pub(super) const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(5);
/// A member ignores a request that interrupts the runtime. The delay of the next doubles within these bounds.
const MIN_REQUEST_DELAY: Duration = Duration::from_millis(2);
const MAX_REQUEST_DELAY: Duration = Duration::from_millis(32);

pub(super) struct SuspendedMember {
    pub status: ProcessStatus,
    /// The member continues when it is closed. A tracer has none and runs on, since its tracees would stop with it.
    pub link: Option<UnixStream>,
}

/// The kernel's `siginfo_t` for `SI_QUEUE`.
#[repr(C)]
#[derive(Default)]
struct QueuedSignal {
    number: i32,
    error: i32,
    code: i32,
    padding: i32,
    sender_id: i32,
    user_id: u32,
    value: u64,
    unused: [u64; 12],
}

/// Makes an `obstacle` of the member `status` one of its rank.
pub(super) fn attribute_obstacle(status: &ProcessStatus, obstacle: Obstacle) -> Obstacle {
    Obstacle { description: describe_member(status, &obstacle.description), ..obstacle }
}

/// `predicate` completes "a process that ...", and the result "rank N ...".
pub(super) fn describe_member(status: &ProcessStatus, predicate: &str) -> String {
    format!("has a wrapper or background process ({}) that {predicate}", status.name)
}

pub(super) fn create_obstacle(error: io::Error) -> Obstacle {
    Obstacle::transient(format!("cannot take part in the cut: {error}"))
}

/// Returns the members, each after its parent, and their children that have exited. `placeholder_ids` are
/// the processes that have received `CreationRequest::ReplaceTracer`. With `is_managed`, the program and its
/// descendants are no members.
pub(super) fn suspend_members(
    launched_id: i32,
    placeholder_ids: &[i32],
    is_managed: bool,
) -> Result<(Vec<SuspendedMember>, Vec<ProcessStatus>), Obstacle> {
    let (own_id, token) = (get_process_id(), RandomState::new().hash_one(Instant::now()));
    let listener = get_cut_address(token).and_then(|address| UnixListener::bind_addr(&address));
    let listener = listener.map_err(create_obstacle)?;
    let (mut members, mut zombies) = (Vec::new(), Vec::new());
    let (mut pending_ids, mut examined_ids) = (VecDeque::from([launched_id]), HashSet::new());
    let mut visited_ids = HashSet::new();
    while !pending_ids.is_empty() {
        while let Some(id) = pending_ids.pop_front() {
            if !visited_ids.insert(id) {
                continue;
            }
            examined_ids.insert(id);
            let is_holder = || ProcessStatus::read(id).is_some_and(|it| it.is_holder());
            if is_managed && is_program_process(id) || is_holder() {
                continue;
            }
            if id != own_id
                && (placeholder_ids.contains(&id) || is_tracer(id))
                && let Some(status) = ProcessStatus::read(id).filter(|it| it.wait_status.is_none())
            {
                members.push(SuspendedMember { status, link: None });
            } else if id != own_id {
                match suspend_process(id, &listener, token)? {
                    Some(member) => members.push(member),
                    None => {
                        zombies.extend(ProcessStatus::read(id));
                        continue;
                    }
                }
            }
            pending_ids.extend(list_child_ids(id).map_err(create_obstacle)?);
        }
        let others = find_tagged_processes(&mut examined_ids).map_err(create_obstacle)?;
        let is_orphan = |status: &&ProcessStatus| others.iter().all(|it| it.id != status.parent_id);
        pending_ids.extend(others.iter().filter(is_orphan).map(|status| status.id));
    }
    Ok((members, zombies))
}

/// Returns `None` if the process has exited.
fn suspend_process(
    id: i32,
    listener: &UnixListener,
    token: u64,
) -> Result<Option<SuspendedMember>, Obstacle> {
    let (started_at, mut delay) = (Instant::now(), MIN_REQUEST_DELAY);
    loop {
        let answer = request_suspension(id, listener, token, delay);
        let Some(status) = ProcessStatus::read(id).filter(|it| it.wait_status.is_none()) else {
            return Ok(None);
        };
        let obstacle = match answer {
            Ok((SuspensionReply::Suspended, link)) => {
                return Ok(Some(SuspendedMember { status, link: Some(link) }));
            }
            Ok((SuspensionReply::Refused { obstacle, is_transient }, _)) => {
                Obstacle { description: obstacle, is_transient }
            }
            Err(_) if started_at.elapsed() > SUSPENSION_TIMEOUT => Obstacle::transient(format!(
                "did not stop within {SUSPENSION_TIMEOUT:?}: it is static or stopped, or waits in a call on a file name"
            )),
            Err(_) => {
                delay = MAX_REQUEST_DELAY.min(2 * delay);
                continue;
            }
        };
        return Err(attribute_obstacle(&status, obstacle));
    }
}

fn request_suspension(
    id: i32,
    listener: &UnixListener,
    token: u64,
    timeout: Duration,
) -> io::Result<(SuspensionReply, UnixStream)> {
    if has_signal_handler(id, SUSPENSION_SIGNAL)? {
        let signal = QueuedSignal {
            number: SUSPENSION_SIGNAL,
            error: CUT_REQUEST_CODE,
            code: libc::SI_QUEUE,
            sender_id: get_process_id(),
            value: token,
            ..Default::default()
        };
        let arguments =
            [id as usize, id as usize, SUSPENSION_SIGNAL as usize, &raw const signal as usize];
        // SAFETY: the kernel only reads `signal`.
        unsafe { invoke(libc::SYS_rt_tgsigqueueinfo, arguments) };
    }
    if poll(&mut [PollFd::new(listener, PollFlags::IN)], timeout.try_into().ok().as_ref())? == 0 {
        return Err(io::ErrorKind::TimedOut.into());
    }
    let (link, _) = listener.accept()?;
    if rustix::net::sockopt::socket_peercred(&link)?.pid.as_raw_pid() != id {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok((receive_message(&link)?.0, link))
}
