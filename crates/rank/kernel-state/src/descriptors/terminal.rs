//! A pseudoterminal whose master a member holds, as `script` and `unbuffer` do to get unbuffered lines.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, Stat, major, minor};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::pipe::poll_events;
use super::{Description, OpenDescriptor, reopen_descriptor};
use crate::error::{Context, Obstacle, check_result};
use crate::ownership::open_directly;

const MASTER_DEVICE: (u32, u32) = (5, 2);
const SLAVE_MAJOR: u32 = 136;
/// The index of `c_oflag` in [`Settings`].
const OUTPUT_FLAGS_INDEX: usize = 1;

/// The line discipline holds this much. Further output is in buffers whose capacity depends on the lengths of the
/// writes, so it may not fit again.
const MAX_DISCIPLINE_BYTES: u64 = 4095;
/// Bounds the wait for the kernel's worker that moves output to the line discipline.
const WRITE_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// It has room for the kernel's `struct termios`, its `struct winsize`, or an `int`.
type Settings = [u32; 16];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terminal {
    /// One of the descriptors of the master, which has one description.
    master_number: i32,
    attributes: Settings,
    window_size: Settings,
    /// What the master has yet to read.
    #[serde(with = "serde_bytes")]
    output: Vec<u8>,
}

fn is_master_device(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode) == FileType::CharacterDevice
        && (major(status.st_rdev), minor(status.st_rdev)) == MASTER_DEVICE
}

fn is_master(descriptor: &OpenDescriptor) -> bool {
    is_master_device(&descriptor.status)
}

/// Returns whether `descriptor` is a master with more unread output than a cut can copy.
pub fn is_full_terminal(descriptor: impl AsFd) -> io::Result<bool> {
    if !is_master_device(&rustix::fs::fstat(&descriptor)?) {
        return Ok(false);
    }
    // If the line discipline is empty, this waits for the output that is on its way there.
    poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&Timespec::default()))?;
    Ok(rustix::io::ioctl_fionread(descriptor)? >= MAX_DISCIPLINE_BYTES)
}

/// Returns the N of `/dev/pts/N` for either end.
fn find_index(descriptor: &OpenDescriptor) -> Option<u64> {
    let device = descriptor.status.st_rdev;
    match descriptor.get_type() {
        _ if is_master(descriptor) => descriptor.details.get_number("tty-index", 10).ok(),
        FileType::CharacterDevice if major(device) == SLAVE_MAJOR => Some(minor(device).into()),
        _ => None,
    }
}

/// Returns the first descriptor of the master, if `descriptor` is an end of a member's terminal.
pub fn find_master<'a>(
    descriptor: &OpenDescriptor,
    descriptors: &'a [OpenDescriptor],
) -> Option<&'a OpenDescriptor> {
    let index = Some(find_index(descriptor)?);
    descriptors.iter().find(|it| it.is_of_member() && is_master(it) && find_index(it) == index)
}

/// Returns `settings` as `request` has left them.
fn transfer_settings(
    end: impl AsFd,
    request: libc::Ioctl,
    mut settings: Settings,
) -> io::Result<Settings> {
    // SAFETY: the callers' requests access only `settings`.
    let result = unsafe { libc::ioctl(end.as_fd().as_raw_fd(), request, &mut settings) };
    check_result(result).map(|_| settings)
}

fn read_settings(end: impl AsFd, request: libc::Ioctl) -> io::Result<Settings> {
    transfer_settings(end, request, Settings::default())
}

fn open_slave(master: impl AsFd) -> io::Result<OwnedFd> {
    let flags = libc::O_RDWR | libc::O_NOCTTY | libc::O_NONBLOCK | libc::O_CLOEXEC;
    // SAFETY: the call accesses no memory, and returns a new descriptor.
    unsafe {
        let result = libc::ioctl(master.as_fd().as_raw_fd(), libc::TIOCGPTPEER, flags);
        Ok(OwnedFd::from_raw_fd(check_result(result)?))
    }
}

fn write_all_bytes(slave: &OwnedFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match rustix::io::write(slave, bytes) {
            Err(Errno::AGAIN)
                if poll(&mut [PollFd::new(slave, PollFlags::OUT)], Some(&WRITE_TIMEOUT))? > 0 => {}
            result => bytes = &bytes[result?..],
        }
    }
    Ok(())
}

/// Makes `output` readable at the master, without processing it a second time.
fn write_output(slave: OwnedFd, output: &[u8]) -> io::Result<()> {
    let attributes = read_settings(&slave, libc::TCGETS)?;
    let mut raw_attributes = attributes;
    raw_attributes[OUTPUT_FLAGS_INDEX] &= !libc::OPOST;
    transfer_settings(&slave, libc::TCSETS, raw_attributes)?;
    let result = write_all_bytes(&slave, output);
    transfer_settings(&slave, libc::TCSETS, attributes).and(result)
}

/// The kernel cannot peek at a terminal, so this reads the bytes and writes them again.
fn copy_output(master: &OpenDescriptor) -> io::Result<Vec<u8>> {
    let (mut output, mut buffer) = (Vec::new(), [0; 4096]);
    if poll_events(master, PollFlags::IN)?.contains(PollFlags::IN) {
        let slave = open_slave(master)?;
        while poll_events(master, PollFlags::IN)?.contains(PollFlags::IN) {
            let length = rustix::io::read(master, &mut buffer)?;
            output.extend(&buffer[..length]);
        }
        let result = write_output(slave, &output);
        if result.is_err() {
            // The terminal can be stderr, and its reader is suspended.
            // SAFETY: the call accesses no memory.
            unsafe { libc::ioctl(master.number, libc::TCFLSH, libc::TCIFLUSH) };
        }
        result.expect("a terminal takes the bytes that it has just held");
    }
    Ok(output)
}

impl Terminal {
    /// `group` has the descriptors of both ends.
    pub fn capture(master: &OpenDescriptor, group: &[&OpenDescriptor]) -> Result<Self, Obstacle> {
        let action = "inspect a terminal";
        if read_settings(master, libc::TIOCGPKT).context(action)?[0] != 0 {
            return Err(master.refuse("a terminal in packet mode"));
        }
        if is_full_terminal(master).context(action)? {
            let obstacle = master.refuse("a terminal whose reader does not keep up");
            return Err(Obstacle::transient(obstacle.description));
        }
        for slave in group.iter().filter(|end| !is_master(end)) {
            poll_events(slave, PollFlags::IN).context(action)?;
            if rustix::io::ioctl_fionread(slave).context(action)? > 0 {
                return Err(slave.refuse("a terminal with unread input"));
            }
        }
        let attributes = read_settings(master, libc::TCGETS).context(action)?;
        let window_size = read_settings(master, libc::TIOCGWINSZ).context(action)?;
        let output = copy_output(master).context(action)?;
        Ok(Self { master_number: master.number, attributes, window_size, output })
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let master = open_directly("/dev/ptmx".as_ref(), OFlags::RDWR | OFlags::NOCTTY)?;
        transfer_settings(&master, libc::TIOCSPTLCK, Settings::default())?;
        transfer_settings(&master, libc::TCSETS, self.attributes)?;
        transfer_settings(&master, libc::TIOCSWINSZ, self.window_size)?;
        let slave = open_slave(&master)?;
        write_output(slave.try_clone()?, &self.output)?;
        descriptions.iter().try_for_each(|description| {
            if description.numbers.iter().any(|&(number, _)| number == self.master_number) {
                return description.install(&master);
            }
            let flags = description.get_flags() & OFlags::ACCMODE | OFlags::NOCTTY;
            description.install(reopen_descriptor(&slave, flags)?)
        })
    }
}
