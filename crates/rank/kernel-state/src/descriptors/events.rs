//! The anonymous objects of event loops.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;

use rustix::event::{EventfdFlags, PollFlags, epoll};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use super::epoll_set::{self, EpollTarget};
use super::inotify::{self, Watch};
use super::pipe::poll_events;
use crate::error::{Context, Obstacle, check_result};
use crate::proc_file::ProcFile;
use crate::timers::Schedule;

const PATH_PREFIX: &[u8] = b"anon_inode:";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EventObject {
    Counter { count: u64, is_semaphore: bool },
    Epoll(Vec<EpollTarget>),
    Inotify(Vec<Watch>),
    Signals { mask: u64 },
    Timer { clock: i32, schedule: Schedule },
}

pub fn is_event_object(descriptor: &OpenDescriptor) -> bool {
    descriptor.path.as_os_str().as_bytes().starts_with(PATH_PREFIX)
}

fn add_to_counter(counter: impl std::os::fd::AsFd, value: u64) -> io::Result<()> {
    Ok(rustix::io::write(counter, &value.to_ne_bytes()).map(drop)?)
}

/// Returns whether `details` are those of an eventfd without the semaphore flag, which Linux 6.5 has added.
pub fn is_tested_counter(details: &ProcFile) -> bool {
    let has_key = |key| details.list_values(key).next().is_some();
    has_key("eventfd-count") && !has_key("eventfd-semaphore")
}

/// Adds 2 and reads it back. That is a new edge for each epoll set; see [`EventObject::discard_repeated_events`].
fn test_semaphore(counter: &OpenDescriptor, count: u64) -> io::Result<bool> {
    let mut value = [0; 8];
    add_to_counter(counter, 2)?;
    rustix::io::read(counter, &mut value)?;
    let is_semaphore = u64::from_ne_bytes(value) == 1;
    if is_semaphore {
        rustix::io::read(counter, &mut value)?;
    } else {
        add_to_counter(counter, count)?;
    }
    Ok(is_semaphore)
}

impl EventObject {
    pub fn capture(
        descriptor: &OpenDescriptor,
        all_descriptors: &[OpenDescriptor],
    ) -> Result<Self, Obstacle> {
        let action = format_args!("inspect descriptor {}", descriptor.number);
        let get_number = |key, radix| descriptor.details.get_number(key, radix).context(action);
        match &descriptor.path.as_os_str().as_bytes()[PATH_PREFIX.len()..] {
            b"[eventfd]" => match get_number("eventfd-count", 16)? {
                count if count > u64::MAX - 3 => Err(descriptor.refuse("whose counter is full")),
                count => {
                    let is_semaphore = match get_number("eventfd-semaphore", 10) {
                        Ok(flag) => flag != 0,
                        Err(_) => test_semaphore(descriptor, count).context(action)?,
                    };
                    Ok(Self::Counter { count, is_semaphore })
                }
            },
            b"[eventpoll]" => {
                epoll_set::capture_targets(descriptor, all_descriptors).map(Self::Epoll)
            }
            b"[signalfd]" => Ok(Self::Signals { mask: get_number("sigmask", 16)? }),
            b"[timerfd]" => {
                let mut specification = Schedule::default().to_specification();
                // SAFETY: the call writes only to `specification`.
                let result =
                    unsafe { libc::timerfd_gettime(descriptor.number, &mut specification) };
                check_result(result).context(action)?;
                let events = poll_events(descriptor, PollFlags::IN);
                if !events.context(action)?.is_empty() {
                    return Err(descriptor.refuse("a timer whose expiration it has not read"));
                }
                let schedule = Schedule::from_specification(specification);
                Ok(Self::Timer { clock: get_number("clockid", 10)? as i32, schedule })
            }
            _ => Err(descriptor.refuse("whose kind cannot be saved")),
        }
    }

    /// An epoll set or an inotify instance is empty until [`Self::restore_targets`].
    pub fn create(&self) -> io::Result<OwnedFd> {
        match *self {
            Self::Counter { count, is_semaphore } => {
                let flags =
                    if is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() };
                let counter = rustix::event::eventfd(0, flags)?;
                add_to_counter(&counter, count).map(|()| counter)
            }
            Self::Epoll(_) => Ok(epoll::create(epoll::CreateFlags::CLOEXEC)?),
            Self::Inotify(_) => {
                Ok(rustix::fs::inotify::init(rustix::fs::inotify::CreateFlags::CLOEXEC)?)
            }
            // SAFETY: the call reads the 8 bytes of `mask`, and returns a new descriptor.
            Self::Signals { mask } => unsafe {
                let result = libc::syscall(libc::SYS_signalfd4, -1, &raw const mask, 8usize, 0);
                Ok(OwnedFd::from_raw_fd(check_result(result)? as RawFd))
            },
            // SAFETY: the first call returns a new descriptor, and the second only reads `new`.
            Self::Timer { clock, schedule } => unsafe {
                let timer = OwnedFd::from_raw_fd(check_result(libc::timerfd_create(clock, 0))?);
                let (new, old) = (schedule.to_specification(), std::ptr::null_mut());
                check_result(libc::timerfd_settime(timer.as_raw_fd(), 0, &new, old))?;
                Ok(timer)
            },
        }
    }

    /// Call it for each epoll set, which must have been captured before any eventfd, once all are captured.
    pub fn discard_repeated_events(&self, set: BorrowedFd<'_>) -> io::Result<()> {
        match self {
            Self::Epoll(targets) => epoll_set::discard_repeated_events(set, targets),
            _ => Ok(()),
        }
    }

    pub fn restore_targets(&self, set: BorrowedFd<'_>) -> io::Result<()> {
        match self {
            Self::Epoll(targets) => epoll_set::restore_targets(set, targets),
            Self::Inotify(watches) => inotify::restore_watches(set, watches),
            _ => Ok(()),
        }
    }
}
