//! The pipes to the agent, and pipes that only the rank's tree uses.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size};
use serde::{Deserialize, Serialize};

use super::{Description, InheritedDescriptors, OpenDescriptor, reopen_descriptor};
use crate::error::{Context, Obstacle};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pipe {
    capacity_bytes: usize,
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
}

/// Returns which of `events` are ready now, with errors and hang-ups.
pub fn poll_events(descriptor: impl AsFd, events: PollFlags) -> io::Result<PollFlags> {
    let mut requests = [PollFd::new(&descriptor, events)];
    rustix::event::poll(&mut requests, Some(&Timespec::default()))?;
    Ok(requests[0].revents())
}

fn create_pipe(capacity_bytes: usize) -> io::Result<(OwnedFd, OwnedFd)> {
    let (reader, writer) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    if fcntl_getpipe_size(&writer)? != capacity_bytes {
        fcntl_setpipe_size(&writer, capacity_bytes)?;
    }
    Ok((reader, writer))
}

/// Returns the unread bytes, and leaves them in the pipe.
fn peek_content(source: impl AsFd, capacity_bytes: usize) -> io::Result<Vec<u8>> {
    let mut content = vec![0; rustix::io::ioctl_fionread(&source)? as usize];
    if !content.is_empty() {
        let (reader, writer) = create_pipe(capacity_bytes)?;
        rustix::pipe::tee(source, &writer, content.len(), SpliceFlags::NONBLOCK)?;
        File::from(reader).read_exact(&mut content)?;
    }
    Ok(content)
}

impl Pipe {
    /// `group` has one inode.
    pub fn capture(group: &[&OpenDescriptor]) -> Result<Self, Obstacle> {
        let (first, action) = (group[0], "inspect a pipe");
        let reader = group.iter().find(|descriptor| descriptor.is_readable());
        let has_both_ends = reader.is_some() && group.iter().any(|end| end.is_writable());
        if !has_both_ends && poll_events(first, PollFlags::empty()).context(action)?.is_empty() {
            return Err(first.refuse("a pipe to another process; redirect to a file instead"));
        }
        let capacity_bytes = fcntl_getpipe_size(first).context(action)?;
        let content = reader.map(|reader| peek_content(reader, capacity_bytes));
        let content = content.transpose().context(action)?.unwrap_or_default();
        if !content.is_empty() && group.iter().any(|end| end.flags.contains(OFlags::DIRECT)) {
            return Err(first.refuse("a pipe with unread packets"));
        }
        Ok(Self { capacity_bytes, content })
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let (_reader, writer) = create_pipe(self.capacity_bytes)?;
        let mut writer = File::from(writer);
        writer.write_all(&self.content)?;
        descriptions.iter().try_for_each(|description| {
            description
                .install(reopen_descriptor(&writer, description.get_flags() & OFlags::ACCMODE)?)
        })
    }
}

/// Connects `descriptions` to this generation's pipe to the agent, which has `inode`.
pub fn restore_stream(
    inode: Option<u64>,
    descriptions: &[Description],
    inherited: &InheritedDescriptors,
) -> io::Result<()> {
    let stream = inherited.values().find(|(_, status)| {
        FileType::from_raw_mode(status.st_mode) == FileType::Fifo && Some(status.st_ino) == inode
    });
    let (stream, _) =
        stream.ok_or_else(|| io::Error::other("the process has not inherited stdout or stderr"))?;
    descriptions[0].install(stream)?;
    descriptions[1..].iter().try_for_each(|description| {
        description.install(reopen_descriptor(stream, description.get_flags() & OFlags::ACCMODE)?)
    })
}
