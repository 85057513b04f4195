//! The pipes to the agent, and pipes that only the rank's tree uses.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size};
use serde::{Deserialize, Serialize};

use super::file::SavedPath;
use super::{CaptureContext, Description, InheritedDescriptors, OpenDescriptor, reopen_descriptor};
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

/// Gives the empty `pipe` the size `capacity_bytes`. Once the user's pipes exceed `fs.pipe-user-pages-soft`, the kernel
/// makes new ones small and enlarges none. The pipe then keeps its size, if `content_bytes` fit.
fn resize_pipe(pipe: impl AsFd, capacity_bytes: usize, content_bytes: usize) -> io::Result<()> {
    let current_bytes = fcntl_getpipe_size(&pipe)?;
    if current_bytes == capacity_bytes {
        return Ok(());
    }
    match fcntl_setpipe_size(&pipe, capacity_bytes) {
        Err(Errno::PERM) if content_bytes <= current_bytes => Ok(()),
        Err(Errno::PERM) => Err(describe_size_limit(content_bytes)),
        result => Ok(result.map(drop)?),
    }
}

fn describe_size_limit(content_bytes: usize) -> io::Error {
    io::Error::other(format!(
        "fs.pipe-user-pages-soft or fs.pipe-max-size allows no new pipe for {content_bytes} unread bytes"
    ))
}

fn create_pipe(capacity_bytes: usize, content_bytes: usize) -> io::Result<(OwnedFd, OwnedFd)> {
    let (reader, writer) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    resize_pipe(&writer, capacity_bytes, content_bytes)?;
    Ok((reader, writer))
}

/// Returns the unread bytes, and leaves them in the pipe.
fn peek_content(source: impl AsFd, capacity_bytes: usize) -> io::Result<Vec<u8>> {
    let mut content = vec![0; rustix::io::ioctl_fionread(&source)? as usize];
    if !content.is_empty() {
        let (reader, writer) = create_pipe(capacity_bytes, content.len())?;
        // The bytes can occupy more pages than a smaller pipe has.
        if rustix::pipe::tee(source, &writer, content.len(), SpliceFlags::NONBLOCK)? < content.len()
        {
            return Err(describe_size_limit(content.len()));
        }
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
        let (_reader, writer) = create_pipe(self.capacity_bytes, self.content.len())?;
        self.install(writer, descriptions)
    }

    /// `writer` is of an empty pipe that has a reader.
    fn install(&self, writer: OwnedFd, descriptions: &[Description]) -> io::Result<()> {
        let mut writer = File::from(writer);
        writer.write_all(&self.content)?;
        descriptions.iter().try_for_each(|description| {
            description
                .install(reopen_descriptor(&writer, description.get_flags() & OFlags::ACCMODE)?)
        })
    }
}

/// A FIFO that has a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedPipe {
    path: SavedPath,
    /// `None` if the FIFO leads to a process outside the tree. A restore only opens it then.
    pipe: Option<Pipe>,
}

impl NamedPipe {
    /// `group` has one inode.
    pub fn capture(
        group: &[&OpenDescriptor],
        context: &CaptureContext<'_>,
    ) -> Result<Self, Obstacle> {
        let first = group[0];
        let has_end = |is_readable: bool| {
            group
                .iter()
                .any(|end| (end.is_readable(), end.is_writable()) == (is_readable, !is_readable))
        };
        let has_lost_end =
            !poll_events(first, PollFlags::empty()).context("inspect a pipe")?.is_empty();
        let is_private = context.temporary_paths.contains(&first.path)
            || has_end(true) && has_end(false)
            || has_lost_end;
        let is_rank_end = group.iter().any(|end| !end.is_of_member());
        let pipe = match is_private.then(|| Pipe::capture(group)) {
            Some(Ok(pipe)) => Some(pipe),
            Some(Err(obstacle)) if is_rank_end => return Err(obstacle),
            _ if is_rank_end => return Err(first.refuse("a named pipe to another process")),
            _ if group
                .iter()
                .any(|end| end.is_readable() && rustix::io::ioctl_fionread(end) != Ok(0)) =>
            {
                return Err(first.refuse("a named pipe with unread bytes of another process"));
            }
            _ if context.is_rank_fed_by_member() && has_end(true) => {
                return Err(first.refuse("a named pipe that can be the source of the rank's pipe"));
            }
            _ => None,
        };
        Ok(Self { path: SavedPath::new(&first.path), pipe })
    }

    /// Returns whether a restore replaces the bytes in the FIFO.
    pub fn has_content(&self) -> bool {
        self.pipe.is_some()
    }

    pub fn restore(&self, descriptions: &[Description]) -> io::Result<()> {
        let both_ends = match self.path.open_staged(OFlags::RDWR | OFlags::NONBLOCK) {
            // It was on the first host, or a lost step has removed it.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let empty_pipe = Pipe { capacity_bytes: 1 << 16, content: Vec::new() };
                return self.pipe.as_ref().unwrap_or(&empty_pipe).restore(descriptions);
            }
            result => result.map_err(|error| self.path.add_to_error(error))?,
        };
        if FileType::from_raw_mode(rustix::fs::fstat(&both_ends)?.st_mode) != FileType::Fifo {
            return Err(self.path.add_to_error(io::Error::other("it is no longer a named pipe")));
        }
        let Some(pipe) = &self.pipe else {
            return Pipe { capacity_bytes: 0, content: Vec::new() }
                .install(both_ends, descriptions);
        };
        // A paused process of the previous generation keeps the bytes in the pipe.
        while rustix::io::read(&both_ends, &mut [0; 4096]).is_ok() {}
        resize_pipe(&both_ends, pipe.capacity_bytes, pipe.content.len())?;
        pipe.install(both_ends, descriptions)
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
