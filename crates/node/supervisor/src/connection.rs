//! The supervisor's side of the sockets to its ranks.

use std::io;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::time::Duration;

use respare_rank_ipc::{FrameReader, FrameWriter, RankIdentity};
use rustix::io::Errno;
use rustix::net::RecvFlags;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::sleep;

use crate::event_loop::{Input, InputSender, ProcessInput};

/// The delay after a lack of descriptors.
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub(crate) fn bind_listener(name: &str) -> io::Result<UnixListener> {
    let address = SocketAddr::from_abstract_name(name)?;
    let listener = std::os::unix::net::UnixListener::bind_addr(&address)?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

/// Reports the greeting of every process of this user that connects.
pub(crate) async fn accept_ranks(listener: UnixListener, inputs: InputSender) {
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        // The abstract namespace has no permissions.
        let user = rustix::process::geteuid().as_raw();
        let credentials = socket.peer_cred().ok().filter(|credentials| credentials.uid() == user);
        let Some(pid) = credentials.and_then(|credentials| credentials.pid()) else { continue };
        let inputs = inputs.clone();
        tokio::spawn(async move {
            if let Ok(greeting) = read_message(&socket).await {
                inputs.send(Input::Greeted(greeting, NewConnection { socket, pid: pid as u32 }));
            }
        });
    }
}

/// A connection whose greeting has been read. Dropping it closes it.
pub(crate) struct NewConnection {
    socket: UnixStream,
    pub pid: u32,
}

impl NewConnection {
    /// Passes the rank's messages to the loop, followed by `Disconnected`.
    pub fn serve(self, identity: RankIdentity, inputs: InputSender) -> MessageSender {
        self.serve_as(identity, inputs, |it| {
            it.map_or(ProcessInput::Disconnected, ProcessInput::Message)
        })
    }

    /// `create_input` gets each message, and then `None`.
    pub fn serve_as<M: DeserializeOwned + 'static>(
        self,
        identity: RankIdentity,
        inputs: InputSender,
        create_input: fn(Option<M>) -> ProcessInput,
    ) -> MessageSender {
        let (sender, frames) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let read_messages = async {
                while let Ok(message) = read_message(&self.socket).await {
                    inputs.send(Input::Process(identity, create_input(Some(message))));
                }
            };
            tokio::select! {
                biased;
                () = write_messages(&self.socket, frames) => {}
                () = read_messages => {}
            }
            inputs.send(Input::Process(identity, create_input(None)));
        });
        MessageSender(sender)
    }
}

/// The queue holds at most one request, and the channels that ranks have asked for.
pub(crate) struct MessageSender(UnboundedSender<FrameWriter>);

impl MessageSender {
    pub fn send(&self, message: &impl serde::Serialize, descriptors: Vec<OwnedFd>) {
        let _ = self.0.send(FrameWriter::new(message, descriptors));
    }
}

async fn read_message<M: DeserializeOwned>(socket: &UnixStream) -> io::Result<M> {
    let mut reader = FrameReader::default();
    let read = || reader.read_message(socket, RecvFlags::empty());
    Ok(socket.async_io(Interest::READABLE, read).await?.0)
}

/// Returns when the sender is dropped. After a write error the reader still drains the socket.
async fn write_messages(socket: &UnixStream, mut frames: UnboundedReceiver<FrameWriter>) {
    while let Some(mut frame) = frames.recv().await {
        // The descriptors in flight of all processes of a user count against one limit.
        while let Err(error) =
            socket.async_io(Interest::WRITABLE, || frame.write_message(socket)).await
            && Errno::from_io_error(&error) == Some(Errno::TOOMANYREFS)
        {
            sleep(RETRY_DELAY).await;
        }
    }
}
