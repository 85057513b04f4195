//! Receives the requests of rank processes, one per connection.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use respare_output_client::protocol::{MAX_MESSAGE_BYTES, Operation, Reply, Request};
use respare_publisher::error::{IoContext, Result};
use respare_publisher::record::encode;
use respare_rank_ipc::process_tree::repeat_at_reference_limit;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{
    self, AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    SocketAddrUnix, SocketFlags, SocketType,
};

const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);
const BACKLOG: i32 = 4096;
const SHORTAGE_RETRY_DELAY: Duration = Duration::from_millis(10);
/// A lack of descriptors that lasts longer ends the generation.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Listener {
    socket: OwnedFd,
    /// Connections whose request has not arrived, with the process that made each.
    connections: Vec<(OwnedFd, u32)>,
    buffer: Vec<u8>,
    /// Since when this process has had no descriptor for a new connection.
    shortage_start: Option<Instant>,
}

pub struct Call {
    connection: OwnedFd,
    pub process_id: u32,
    pub request: Request,
    /// Whether it has arrived as [`Operation::MpiPath`].
    pub is_from_mpi: bool,
    pub arrival_time: Instant,
}

impl Listener {
    pub fn bind(abstract_name: &str) -> io::Result<Self> {
        let socket =
            net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SOCKET_FLAGS, None)?;
        net::bind(&socket, &SocketAddrUnix::new_abstract_name(abstract_name.as_bytes())?)?;
        net::listen(&socket, BACKLOG)?;
        Ok(Self {
            socket,
            connections: Vec::new(),
            buffer: Vec::with_capacity(MAX_MESSAGE_BYTES),
            shortage_start: None,
        })
    }

    pub fn get_descriptors(&self) -> impl Iterator<Item = &OwnedFd> {
        self.connections.iter().map(|(connection, _)| connection).chain([&self.socket])
    }

    fn is_shortage_permanent(&mut self) -> bool {
        self.shortage_start.get_or_insert_with(Instant::now).elapsed() >= SHORTAGE_TIMEOUT
    }

    /// Adds the requests that have arrived to `calls`. Drops malformed ones and other users'.
    pub fn receive_calls(&mut self, calls: &mut Vec<Call>) -> Result<()> {
        for _ in 0..BACKLOG {
            let connection = match net::accept_with(&self.socket, SOCKET_FLAGS) {
                Ok(connection) => connection,
                Err(Errno::AGAIN | Errno::INTR | Errno::CONNABORTED) => break,
                // The socket stays readable, and the replies to other requests free descriptors.
                Err(Errno::MFILE | Errno::NFILE) if !self.is_shortage_permanent() => {
                    std::thread::sleep(SHORTAGE_RETRY_DELAY);
                    break;
                }
                Err(error) => {
                    self.shortage_start = None;
                    return Err(io::Error::from(error))
                        .context("accept", "a rank's request".as_ref());
                }
            };
            self.shortage_start = None;
            let credentials = net::sockopt::socket_peercred(&connection).ok();
            if let Some(peer) = credentials.filter(|peer| peer.uid == rustix::process::geteuid()) {
                self.connections.push((connection, peer.pid.as_raw_nonzero().get() as u32));
            }
        }
        for (connection, process_id) in std::mem::take(&mut self.connections) {
            self.buffer.clear();
            let result =
                net::recv(&connection, spare_capacity(&mut self.buffer), RecvFlags::empty());
            if matches!(result, Err(Errno::AGAIN | Errno::INTR)) {
                self.connections.push((connection, process_id));
            } else if let Ok((Request { client_id, operation }, rest)) =
                postcard::take_from_bytes(&self.buffer)
            {
                // `static_tools` makes the requests of other processes.
                let traced_id = postcard::from_bytes(rest).ok();
                let process_id =
                    traced_id.filter(|_| process_id == std::process::id()).unwrap_or(process_id);
                let (operation, is_from_mpi) = match operation {
                    Operation::MpiPath(call) => (Operation::Path(call), true),
                    operation => (operation, false),
                };
                let request = Request { client_id, operation };
                calls.push(Call {
                    connection,
                    process_id,
                    request,
                    is_from_mpi,
                    arrival_time: Instant::now(),
                });
            }
        }
        Ok(())
    }
}

impl Call {
    /// Sends `reply` with at most 2 `descriptors`. The process may have died meanwhile.
    pub fn reply(&self, reply: &Reply, descriptors: &[&dyn AsFd]) {
        let descriptors: Vec<_> = descriptors.iter().map(|descriptor| descriptor.as_fd()).collect();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        }
        let message = encode(reply);
        let slices = [IoSlice::new(&message)];
        let _ = repeat_at_reference_limit(|| {
            Ok(net::sendmsg(&self.connection, &slices, &mut ancillary, SendFlags::NOSIGNAL)?)
        });
    }
}
