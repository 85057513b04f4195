//! The anonymous objects of event loops.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;

use rustix::event::{EventfdFlags, PollFlags, Timespec, epoll};
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use super::pipe::poll_events;
use crate::error::{Context, Obstacle, check_result};
use crate::ownership::borrow_descriptor;
use crate::proc_file::parse_number;
use crate::timers::Schedule;

const PATH_PREFIX: &[u8] = b"anon_inode:";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpollTarget {
    number: RawFd,
    events: u32,
    data: u64,
    /// Whether the target is edge-triggered and ready, and its event has been delivered.
    has_consumed_edge: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EventObject {
    Counter { count: u64, is_semaphore: bool },
    Epoll(Vec<EpollTarget>),
    Signals { mask: u64 },
    Timer { clock: i32, schedule: Schedule },
}

pub fn is_event_object(descriptor: &OpenDescriptor) -> bool {
    descriptor.path.as_os_str().as_bytes().starts_with(PATH_PREFIX)
}

fn add_to_counter(counter: impl std::os::fd::AsFd, value: u64) -> io::Result<()> {
    Ok(rustix::io::write(counter, &value.to_ne_bytes()).map(drop)?)
}

/// Adds 2 and reads it back, because kernels before 6.5 do not list the semaphore flag.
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

/// Parses `5 events: 19 data: 5 pos:0 ino:2b1 sdev:e`, and also returns the inode.
fn parse_epoll_target(line: &str) -> io::Result<(EpollTarget, u64)> {
    let fields: Vec<_> = line.split([' ', ':']).filter(|field| !field.is_empty()).collect();
    let parse_field = |index: usize, radix| parse_number(fields.get(index).copied(), radix);
    let (number, events) = (parse_field(0, 10)? as RawFd, parse_field(2, 16)? as u32);
    Ok((
        EpollTarget { number, events, data: parse_field(4, 16)?, has_consumed_edge: false },
        parse_field(8, 16)?,
    ))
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
                let mut targets: Vec<EpollTarget> = Vec::new();
                let has_events =
                    !poll_events(descriptor, PollFlags::IN).context(action)?.is_empty();
                for line in descriptor.details.list_values("tfd") {
                    let (mut target, inode) = parse_epoll_target(line).context(action)?;
                    let open = all_descriptors
                        .iter()
                        .find(|open| open.number == target.number && open.status.st_ino == inode)
                        .filter(|_| targets.iter().all(|other| other.number != target.number))
                        .ok_or_else(|| descriptor.refuse("which watches a closed descriptor"))?;
                    if !has_events && target.events & epoll::EventFlags::ET.bits() != 0 {
                        let events = PollFlags::from_bits_truncate(target.events as _);
                        target.has_consumed_edge =
                            !poll_events(open, events).context(action)?.is_empty();
                    }
                    targets.push(target);
                }
                Ok(Self::Epoll(targets))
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

    /// An epoll set is empty until [`Self::restore_targets`].
    pub fn create(&self) -> io::Result<OwnedFd> {
        match *self {
            Self::Counter { count, is_semaphore } => {
                let flags =
                    if is_semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() };
                let counter = rustix::event::eventfd(0, flags)?;
                add_to_counter(&counter, count).map(|()| counter)
            }
            Self::Epoll(_) => Ok(epoll::create(epoll::CreateFlags::CLOEXEC)?),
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

    pub fn restore_targets(&self, set: BorrowedFd<'_>) -> io::Result<()> {
        let Self::Epoll(targets) = self else { return Ok(()) };
        let add_target = |target: &&EpollTarget| {
            let data = epoll::EventData::new_u64(target.data);
            let events = epoll::EventFlags::from_bits_retain(target.events);
            epoll::add(set, borrow_descriptor(target.number), data, events)
        };
        // Adding a ready target queues an event.
        let (consumed, others): (Vec<_>, Vec<_>) =
            targets.iter().partition(|target| target.has_consumed_edge);
        if !consumed.is_empty() {
            consumed.iter().try_for_each(add_target)?;
            let mut events = Vec::with_capacity(consumed.len());
            epoll::wait(
                set,
                rustix::buffer::spare_capacity(&mut events),
                Some(&Timespec::default()),
            )?;
        }
        Ok(others.iter().try_for_each(add_target)?)
    }
}
