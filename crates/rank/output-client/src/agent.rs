//! Sends requests to the agent's output service, each on a connection of its own.

use std::env;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use rustix::io::retry_on_intr;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags,
    SocketAddrUnix, SocketFlags, SocketType,
};

use crate::protocol::{
    CLIENT_VARIABLE, MAX_MESSAGE_BYTES, Operation, Reply, Request, SOCKET_VARIABLE,
};

pub struct Agent {
    address: SocketAddrUnix,
    client_id: u32,
}

impl Agent {
    pub fn from_environment() -> io::Result<Self> {
        let read_variable = |name| {
            env::var(name).map_err(|error| io::Error::other(format!("cannot read {name}: {error}")))
        };
        let address =
            SocketAddrUnix::new_abstract_name(read_variable(SOCKET_VARIABLE)?.as_bytes())?;
        Ok(Self {
            address,
            client_id: read_variable(CLIENT_VARIABLE)?.parse().map_err(io::Error::other)?,
        })
    }

    pub fn send(&self, operation: Operation) -> io::Result<OwnedFd> {
        let request = Request { client_id: self.client_id, operation };
        let message = postcard::to_stdvec(&request).map_err(io::Error::other)?;
        let socket = net::socket_with(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )?;
        retry_on_intr(|| net::connect(&socket, &self.address))?;
        retry_on_intr(|| net::send(&socket, &message, SendFlags::NOSIGNAL))?;
        Ok(socket)
    }

    /// Ends the job with `cause`, which completes "rank N ...", and returns that error.
    pub fn report_unprotected(&self, cause: &str) -> io::Result<()> {
        self.call(Operation::ReportUnprotected { cause: cause.into() }).map(drop)
    }

    pub fn call(&self, operation: Operation) -> io::Result<Reply> {
        Ok(receive_reply(&self.send(operation)?)?.0)
    }
}

pub fn receive_reply(socket: &OwnedFd) -> io::Result<(Reply, Vec<OwnedFd>)> {
    let mut message = vec![0; MAX_MESSAGE_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let mut receive = || {
        let buffers = &mut [IoSliceMut::new(&mut message)];
        net::recvmsg(socket, buffers, &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    };
    let mut received = retry_on_intr(&mut receive)?;
    // Linux can report the agent's close before the reply that has preceded it.
    if received.bytes == 0 {
        received = retry_on_intr(&mut receive)?;
    }
    let mut descriptors = Vec::new();
    for item in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = item {
            descriptors.extend(rights);
        }
    }
    match postcard::from_bytes(&message[..received.bytes]) {
        Err(_) => Err(io::Error::other("the agent's output service closed the connection")),
        Ok(Reply::Error { errno, message }) => {
            let error = io::Error::from_raw_os_error(errno as i32);
            Err(if message.is_empty() { error } else { io::Error::new(error.kind(), message) })
        }
        Ok(reply) => Ok((reply, descriptors)),
    }
}
