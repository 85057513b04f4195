//! Finds the processes that a rank has started. They are no members of its tree, and refuse a cut.

use std::collections::HashSet;
use std::io;
use std::sync::Mutex;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::signal_action::SignalAction;
use respare_image_abi::system_call::get_process_id;
use rustix::io::Errno;
use rustix::process::{Pid, WaitId, WaitIdOptions, WaitOptions};

use crate::error::{Context, Obstacle};
use crate::process_list::{ProcessStatus, find_tagged_processes, list_child_ids};

/// The page faults of all awaited children when the last search found no background process.
static SEARCHED_FAULT_COUNT: AtomicI64 = AtomicI64::new(0);

/// The children that the process had before its program started, as after `./model < <(command)`.
static INHERITED_CHILDREN: Mutex<Vec<Pid>> = Mutex::new(Vec::new());

pub fn set_inherited_children(process_ids: &[i32]) {
    *INHERITED_CHILDREN.lock().expect("no holder panics") =
        process_ids.iter().copied().filter_map(Pid::from_raw).collect();
}

/// Returns those that still run. The program does not know them, so it never waits for them.
fn reap_inherited_children() -> Vec<i32> {
    let mut children = INHERITED_CHILDREN.lock().expect("no holder panics");
    children
        .retain(|&id| matches!(rustix::process::waitpid(Some(id), WaitOptions::NOHANG), Ok(None)));
    children.iter().map(|id| id.as_raw_pid()).collect()
}

/// Waits for the one child that was created without an exit signal. After an `exec` of its parent it sends
/// `SIGCHLD` all the same, which is discarded.
pub fn reap_silent_child() -> io::Result<()> {
    let options = WaitIdOptions::EXITED | WaitIdOptions::from_bits_retain(libc::__WCLONE as u32);
    rustix::process::waitid(WaitId::All, options)?;
    crate::pending_signals::discard_signal(libc::SIGCHLD);
    Ok(())
}

/// Call it before any file is listed, since a process that ends meanwhile may have changed one. If the
/// rank `has_members`, a background process becomes one of them.
pub fn check_children(has_members: bool) -> Result<(), Obstacle> {
    let inherited_ids = reap_inherited_children();
    if !has_children()? {
        return if has_members { Ok(()) } else { check_background_processes() };
    }
    let child_ids = list_child_ids(get_process_id()).context("list its child processes")?;
    let own_ids = child_ids.into_iter().filter(|id| !inherited_ids.contains(id));
    let (holders, children): (Vec<_>, Vec<_>) =
        own_ids.filter_map(ProcessStatus::read).partition(ProcessStatus::is_holder);
    match children.into_iter().max_by_key(|status| status.wait_status) {
        None if has_members => Ok(()),
        None if !holders.is_empty() && inherited_ids.is_empty() => check_background_processes(),
        Some(ProcessStatus { name, wait_status: None, .. }) => {
            Err(Obstacle::transient(format!("has a running child process ({name})")))
        }
        _ => Err(Obstacle::transient("has not waited for a child process that has exited")),
    }
}

fn has_children() -> Result<bool, Obstacle> {
    let options = WaitIdOptions::EXITED
        | WaitIdOptions::NOHANG
        | WaitIdOptions::NOWAIT
        | WaitIdOptions::from_bits_retain(libc::__WALL as u32);
    match rustix::process::waitid(WaitId::All, options) {
        Err(Errno::CHILD) => Ok(false),
        result => Ok(result.context("list its child processes").map(|_| true)?),
    }
}

/// Returns the page faults of all awaited children, or `None` if the kernel does not count them.
fn read_child_fault_count() -> Option<i64> {
    // SAFETY: zeros are a valid value, and the call writes only to it.
    let fault_count = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage.ru_minflt
    };
    let action = SignalAction::read(libc::SIGCHLD);
    let is_counted =
        action.handler != libc::SIG_IGN && action.flags & libc::SA_NOCLDWAIT as u64 == 0;
    is_counted.then_some(fault_count)
}

/// Returns whether the process has inherited a child from before its `exec`, or has a background process.
pub fn has_started_processes() -> bool {
    !reap_inherited_children().is_empty() || check_background_processes().is_err()
}

/// Finds a process that has outlived a child, as after `system("gzip history &")`. The search reads
/// all of `/proc`, so it runs only after a child has ended.
fn check_background_processes() -> Result<(), Obstacle> {
    let fault_count = read_child_fault_count();
    if fault_count == Some(SEARCHED_FAULT_COUNT.load(Relaxed)) {
        return Ok(());
    }
    let others = find_tagged_processes(&mut HashSet::from([get_process_id()]));
    if let Some(ProcessStatus { name, .. }) = others.context("list the processes")?.first() {
        return Err(Obstacle::transient(format!("has left a background process ({name}) running")));
    }
    SEARCHED_FAULT_COUNT.store(fault_count.unwrap_or(-1), Relaxed);
    Ok(())
}
