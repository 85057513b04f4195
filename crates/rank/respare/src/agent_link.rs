//! The connection from a rank to the supervisor in its agent.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use respare_communicator::{Channel, ChannelProvider, ChannelSocket};
use respare_rank_ipc::{
    AgentAddress, AgentConnection, FrameReader, FrameWriter, Greeting, LINK_VERSION, RankMessage,
    ResumeState, SharedControlBlock, SnapshotSource, SupervisorMessage,
};
use respare_types::{Generation, Rank};
use rustix::net::RecvFlags;

use crate::{Error, Result, termination};

/// The messages that have been read and not yet consumed.
#[derive(Default)]
struct Mailbox {
    reader: FrameReader,
    generation_start: Option<(Generation, Option<ResumeState>)>,
    snapshot_source: Option<(SnapshotSource, OwnedFd)>,
    channels: Vec<Channel>,
    reply: Option<(SupervisorMessage, Option<OwnedFd>)>,
}

/// It lives until the process ends, because closing it means that the rank is gone.
pub(crate) struct AgentLink {
    socket: UnixStream,
    mailbox: Mutex<Mailbox>,
    pub control: SharedControlBlock,
    pub rank: Rank,
    pub rank_count: u32,
    /// Runs periodically while the rank waits for its agent.
    pub progress_hook: OnceLock<fn()>,
}

impl AgentLink {
    pub fn join(address: &AgentAddress, can_roll_back_in_place: bool) -> io::Result<&'static Self> {
        let identity = address.identity;
        respare_rank_ipc::ignore_unhandled_stop_signal();
        let greeting = Greeting::Join { identity, version: LINK_VERSION, can_roll_back_in_place };
        let AgentConnection { socket, control, rank_count } = address.join(&greeting, 0)?;
        let (mailbox, rank, progress_hook) = (Mutex::default(), identity.rank, OnceLock::new());
        let link =
            Box::leak(Box::new(Self { socket, mailbox, control, rank, rank_count, progress_hook }));
        termination::record_exit_in(&link.control);
        Ok(link)
    }

    pub fn send(&self, message: &RankMessage) -> Result<()> {
        let result = FrameWriter::new(message, Vec::new()).write_message(&self.socket);
        result.map_err(Error::wrap_io("write to the agent"))
    }

    /// Waits for the newest generation, and drops all messages of earlier ones.
    pub fn wait_for_generation(&self) -> Result<(Generation, Option<ResumeState>)> {
        loop {
            let mut mailbox = self.lock_mailbox();
            match mailbox.generation_start.take() {
                Some(start) if start.0 == self.control.get_generation() => return Ok(start),
                _ => self.read_blocking(&mut mailbox)?,
            }
        }
    }

    pub fn wait_for_snapshot_source(&self) -> Result<(SnapshotSource, OwnedFd)> {
        self.wait_for(|mailbox| mailbox.snapshot_source.take())
    }

    /// Waits for the answer to a request.
    pub fn wait_for_reply(&self) -> Result<(SupervisorMessage, Option<OwnedFd>)> {
        self.wait_for(|mailbox| mailbox.reply.take())
    }

    /// Waits until `take_item` has a result, or until the generation ends.
    fn wait_for<T>(&self, take_item: impl Fn(&mut Mailbox) -> Option<T>) -> Result<T> {
        let mut mailbox = self.lock_mailbox();
        while mailbox.generation_start.is_none() {
            if let Some(item) = take_item(&mut mailbox) {
                return Ok(item);
            }
            self.read_blocking(&mut mailbox)?;
        }
        Err(Error::Rollback)
    }

    fn read_blocking(&self, mailbox: &mut Mailbox) -> Result<()> {
        if let Some(&make_progress) = self.progress_hook.get() {
            respare_output_client::make_progress_until_readable(
                &self.socket,
                Duration::MAX,
                || {
                    if !self.control.is_progress_paused.load(Relaxed) {
                        make_progress()
                    }
                },
            );
        }
        self.read_message(mailbox, RecvFlags::empty())
            .map_err(Error::wrap_io("read from the agent"))
    }

    fn read_message(&self, mailbox: &mut Mailbox, flags: RecvFlags) -> io::Result<()> {
        let (message, mut descriptors) = mailbox.reader.read_message(&self.socket, flags)?;
        match (message, descriptors.pop()) {
            (SupervisorMessage::StartGeneration { generation, resume }, _) => {
                let generation_start = Some((generation, resume));
                *mailbox = Mailbox { generation_start, ..Mailbox::default() };
            }
            (SupervisorMessage::Restore(source), Some(buffer)) => {
                mailbox.snapshot_source = Some((source, buffer));
            }
            (SupervisorMessage::Channel { peer, is_local }, Some(descriptor)) => {
                let socket = match is_local {
                    true => ChannelSocket::Unix(descriptor.into()),
                    false => ChannelSocket::Tcp(descriptor.into()),
                };
                mailbox.channels.push(Channel { peer, socket });
            }
            reply => mailbox.reply = Some(reply),
        }
        Ok(())
    }

    fn lock_mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.mailbox.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Obtains the channels of one generation from the supervisor.
pub(crate) struct ChannelClient {
    pub link: &'static AgentLink,
    pub generation: Generation,
}

impl ChannelProvider for ChannelClient {
    fn request_channel(&mut self, peer: Rank) -> io::Result<()> {
        self.link.send(&RankMessage::RequestChannel { peer }).map_err(io::Error::other)
    }

    fn take_channels(&mut self) -> io::Result<Vec<Channel>> {
        let mut mailbox = self.link.lock_mailbox();
        // The supervisor sends no channel of a generation before the rank has started it.
        loop {
            match self.link.read_message(&mut mailbox, RecvFlags::DONTWAIT) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Ok(std::mem::take(&mut mailbox.channels));
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn get_poll_fd(&self) -> BorrowedFd<'_> {
        self.link.socket.as_fd()
    }

    #[inline]
    fn is_interrupted(&self) -> bool {
        self.link.control.get_generation() != self.generation
    }
}
