//! The targets of an epoll set, and which of their edge-triggered events are pending.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, RawFd};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFlags, Timespec};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::OpenDescriptor;
use super::events::is_tested_counter;
use super::pipe::poll_events;
use crate::error::{Context, Obstacle};
use crate::ownership::borrow_descriptor;
use crate::proc_file::{ProcFile, parse_number};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpollTarget {
    number: RawFd,
    events: u32,
    data: u64,
    /// Whether the target is edge-triggered and ready, and its event has been delivered.
    has_consumed_edge: bool,
}

impl EpollTarget {
    fn get_flags(&self) -> EventFlags {
        EventFlags::from_bits_retain(self.events)
    }

    /// The kernel adds `EPOLLERR` to each target, and removes it when it delivers a one-shot event.
    fn is_enabled(&self) -> bool {
        self.get_flags().contains(EventFlags::ERR)
    }

    fn add_to_set(&self, set: BorrowedFd<'_>) -> Result<(), Errno> {
        epoll::add(
            set,
            borrow_descriptor(self.number),
            EventData::new_u64(self.data),
            self.get_flags(),
        )
    }

    fn remove_from_set(&self, set: BorrowedFd<'_>) -> Result<(), Errno> {
        epoll::delete(set, borrow_descriptor(self.number))
    }

    /// Returns whether `number` still refers to the watched object. All event objects share one inode.
    fn is_in_set(&self, set: BorrowedFd<'_>) -> Result<bool, Errno> {
        match self.add_to_set(set) {
            Err(Errno::EXIST) => Ok(true),
            result => result.and_then(|()| self.remove_from_set(set)).map(|()| false),
        }
    }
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

pub fn capture_targets(
    set: &OpenDescriptor,
    all_descriptors: &[OpenDescriptor],
) -> Result<Vec<EpollTarget>, Obstacle> {
    let action = format_args!("inspect descriptor {}", set.number);
    let refuse_closed_target = || Err(set.refuse("which watches a closed descriptor"));
    let (mut targets, mut ready_data) = (Vec::<EpollTarget>::new(), Vec::new());
    for line in set.details.list_values("tfd") {
        let (mut target, inode) = parse_epoll_target(line).context(action)?;
        if !all_descriptors
            .iter()
            .any(|open| open.number == target.number && open.status.st_ino == inode)
            || targets.iter().any(|other| other.number == target.number)
        {
            return refuse_closed_target();
        }
        let events = PollFlags::from_bits_truncate(target.events as _);
        if !poll_events(borrow_descriptor(target.number), events).context(action)?.is_empty() {
            target.has_consumed_edge =
                target.get_flags().contains(EventFlags::ET) || !target.is_enabled();
            ready_data.extend(target.is_enabled().then_some(target.data));
        }
        targets.push(target);
    }
    let mut edges =
        targets.iter().filter(|target| target.has_consumed_edge && target.is_enabled()).peekable();
    if edges.peek().is_none() || poll_events(set, PollFlags::IN).context(action)?.is_empty() {
        return Ok(targets);
    } else if edges.any(|edge| ready_data.iter().filter(|&&data| data == edge.data).count() > 1) {
        return Err(
            set.refuse("which has a pending event, and ready targets with equal epoll_data")
        );
    } else if is_edge_triggered_target(set, all_descriptors).context(action)? {
        return Err(
            set.refuse("which has a pending event, and is in another epoll set with EPOLLET")
        );
    }
    for target in &targets {
        if !target.is_in_set(set.as_fd()).context(action)? {
            return refuse_closed_target();
        }
    }
    requeue_pending_events(set.as_fd(), &mut targets).context(action)?;
    Ok(targets)
}

/// Returns whether requeuing an event of `set` would be a new edge for another set.
fn is_edge_triggered_target(
    set: &OpenDescriptor,
    all_descriptors: &[OpenDescriptor],
) -> io::Result<bool> {
    let mut numbers = Vec::new();
    for open in all_descriptors {
        if open.path == set.path && open.shares_description(set)? {
            numbers.push(open.number);
        }
    }
    for line in all_descriptors.iter().flat_map(|open| open.details.list_values("tfd")) {
        let (target, _) = parse_epoll_target(line)?;
        if numbers.contains(&target.number) && target.get_flags().contains(EventFlags::ET) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The kernel shows a pending event only by delivering it. Adding its target again queues it again.
/// Those targets move to the end of `targets`, so that a restore queues them in the same order.
fn requeue_pending_events(set: BorrowedFd<'_>, targets: &mut Vec<EpollTarget>) -> io::Result<()> {
    for event in consume_events(set, targets.len())? {
        let data = event.data.u64();
        let pending = Vec::from_iter(
            targets.extract_if(.., |target| target.data == data && target.is_enabled()),
        );
        for target in pending {
            target.remove_from_set(set)?;
            target.add_to_set(set)?;
            targets.push(EpollTarget { has_consumed_edge: false, ..target });
        }
    }
    Ok(())
}

/// Removes the events that the tests of eventfds have caused since [`capture_targets`], and keeps the others.
pub fn discard_repeated_events(set: BorrowedFd<'_>, targets: &[EpollTarget]) -> io::Result<()> {
    let enabled_targets = targets.iter().filter(|target| target.is_enabled());
    let repeated_targets = enabled_targets.clone().filter(|target| {
        target.has_consumed_edge
            && ProcFile::read(format!("/proc/self/fdinfo/{}", target.number))
                .is_ok_and(|it| is_tested_counter(&it))
    });
    let repeated_data = Vec::from_iter(repeated_targets.map(|target| target.data));
    if repeated_data.is_empty() {
        return Ok(());
    }
    let events = consume_events(set, targets.len())?.into_iter().map(|event| event.data.u64());
    for data in events.filter(|data| !repeated_data.contains(data)) {
        for target in enabled_targets.clone().filter(|target| target.data == data) {
            target.remove_from_set(set)?;
            target.add_to_set(set)?;
        }
    }
    Ok(())
}

fn consume_events(set: BorrowedFd<'_>, target_count: usize) -> io::Result<Vec<epoll::Event>> {
    let mut events = Vec::with_capacity(target_count.max(1));
    epoll::wait(set, spare_capacity(&mut events), Some(&Timespec::default()))?;
    Ok(events)
}

pub fn restore_targets(set: BorrowedFd<'_>, targets: &[EpollTarget]) -> io::Result<()> {
    // Adding a ready target queues an event.
    let (consumed, others): (Vec<_>, Vec<_>) =
        targets.iter().partition(|target| target.has_consumed_edge);
    consumed.iter().try_for_each(|target| target.add_to_set(set))?;
    consume_events(set, consumed.len())?;
    Ok(others.iter().try_for_each(|target| target.add_to_set(set))?)
}
