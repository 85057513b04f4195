//! The listening and the dialing side of one incarnation.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use respare_types::{Incarnation, JobId, Peer};
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::AbortHandle;

use crate::handshake::{Introduction, authenticate_client, introduce_client};
use crate::{Accepted, ConnectError, Secret, Service};

/// Bounds a connection attempt together with its handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Beyond this many unauthenticated connections, the oldest one of the host with the most is closed.
/// All nodes of a job of 1,024 workers can dial a seed at once.
const MAX_PENDING_HANDSHAKES: usize = 2048;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// All nodes of a job can dial a new leader at once.
const LISTEN_BACKLOG: i32 = 4096;

/// Binds a listener for [`Endpoint::new`].
pub fn bind_listener(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    Ok(listener)
}

#[derive(Debug)]
struct Identity {
    secret: Secret,
    peer: Peer,
    job: OnceLock<JobId>,
}

/// Opens authenticated connections.
#[derive(Clone, Debug)]
pub struct Dialer(Arc<Identity>);

impl Dialer {
    /// Creates a dialer with a new incarnation that peers reach on `address`.
    pub fn new(secret: Secret, address: SocketAddr) -> Self {
        let incarnation = Incarnation(rand::random_range(1..u64::MAX));
        let peer = Peer { incarnation, address };
        Self(Arc::new(Identity { secret, peer, job: OnceLock::new() }))
    }

    pub fn get_local_peer(&self) -> Peer {
        self.0.peer
    }

    /// Records the job of this incarnation, which never changes.
    pub fn set_job(&self, job: JobId) {
        assert_eq!(*self.0.job.get_or_init(|| job), job, "an incarnation belongs to one job");
    }

    /// Connects to exactly the incarnation `peer`.
    pub async fn connect(&self, peer: Peer, service: Service) -> Result<TcpStream, ConnectError> {
        Ok(self.open_connection(peer.address, Some(peer.incarnation), service).await?.0)
    }

    /// Like [`Self::connect`], but retries for `RETRY_TIMEOUT` unless an authenticated reply shows that `peer`
    /// is gone. A faulty link can cause every other error, and the link probes find it only while the caller waits.
    pub async fn connect_with_retries(
        &self,
        peer: Peer,
        service: Service,
    ) -> Result<TcpStream, ConnectError> {
        let deadline = tokio::time::Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.connect(peer, service).await {
                Err(error @ (ConnectError::WrongJob | ConnectError::WrongIncarnation)) => {
                    return Err(error);
                }
                Err(_) if tokio::time::Instant::now() < deadline => {
                    tokio::time::sleep(CONNECT_RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// Connects to whichever agent listens on `address`, for `Control` or `Admin`.
    pub async fn connect_address(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> Result<(TcpStream, Incarnation), ConnectError> {
        self.open_connection(address, None, service).await
    }

    async fn open_connection(
        &self,
        address: SocketAddr,
        server: Option<Incarnation>,
        service: Service,
    ) -> Result<(TcpStream, Incarnation), ConnectError> {
        let Identity { secret, peer, job } = &*self.0;
        let introduction = Introduction { client: *peer, job: job.get().copied(), server, service };
        let attempt = async {
            let mut stream = create_socket(address, service)?.connect(address).await?;
            // Dialing a closed local port can connect the socket to itself.
            if stream.local_addr()? == stream.peer_addr()? {
                return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
            }
            stream.set_nodelay(true)?;
            let incarnation = introduce_client(&mut stream, secret, &introduction).await?;
            Ok((stream, incarnation))
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, attempt).await.map_err(io::Error::from)?
    }

    async fn authenticate(&self, mut stream: TcpStream) -> Result<Accepted, ConnectError> {
        let Identity { secret, peer, job } = &*self.0;
        stream.set_nodelay(true)?;
        let attempt =
            authenticate_client(&mut stream, secret, peer.incarnation, job.get().copied());
        let Introduction { client, service, .. } =
            tokio::time::timeout(HANDSHAKE_TIMEOUT, attempt).await.map_err(io::Error::from)??;
        Ok(Accepted { peer: client, service, stream: stream.into_std()? })
    }
}

/// BBR transmits from timers, between the data plane's slices, and a connection that has started
/// with it keeps them. Reno is the one other algorithm that every user may select.
fn create_socket(address: SocketAddr, service: Service) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if service == Service::Transfer
        && !address.ip().is_loopback()
        && sockopt::tcp_congestion(&socket)?.starts_with("bbr")
    {
        sockopt::set_tcp_congestion(&socket, "reno")?;
    }
    Ok(socket)
}

/// Accepts authenticated connections for one incarnation.
#[derive(Debug)]
pub struct Endpoint {
    listener: std::net::TcpListener,
    dialer: Dialer,
}

impl Endpoint {
    pub fn new(listener: std::net::TcpListener, dialer: Dialer) -> Self {
        Self { listener, dialer }
    }

    /// Creates an endpoint on a free loopback port.
    pub fn bind_loopback(secret: Secret) -> io::Result<Self> {
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
        let dialer = Dialer::new(secret, listener.local_addr()?);
        Ok(Self::new(listener, dialer))
    }

    pub fn get_dialer(&self) -> Dialer {
        self.dialer.clone()
    }

    /// Passes every authenticated connection to `on_accept`. Returns only if the listener cannot be
    /// registered with the runtime.
    pub async fn serve(
        self,
        on_accept: impl Fn(Accepted) + Clone + Send + 'static,
    ) -> io::Result<()> {
        self.listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(self.listener)?;
        // Unauthenticated connections must leave descriptors for the job.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_handshake_count = MAX_PENDING_HANDSHAKES.min((descriptor_limit / 2) as usize);
        let mut handshakes = HashMap::<IpAddr, VecDeque<AbortHandle>>::new();
        loop {
            let accepted = listener.accept().await;
            handshakes.retain(|_, queue| {
                queue.retain(|handshake| !handshake.is_finished());
                !queue.is_empty()
            });
            let handshake_count: usize = handshakes.values().map(VecDeque::len).sum();
            if (accepted.is_err() || handshake_count >= max_handshake_count)
                && let Some(queue) = handshakes.values_mut().max_by_key(|queue| queue.len())
                && let Some(oldest) = queue.pop_front()
            {
                oldest.abort();
                tokio::task::yield_now().await;
            }
            let Ok((stream, address)) = accepted else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (dialer, on_accept) = (self.dialer.clone(), on_accept.clone());
            let handshake = tokio::spawn(async move {
                match dialer.authenticate(stream).await {
                    Ok(accepted) => on_accept(accepted),
                    Err(error) => tracing::debug!("refused a connection from {address}: {error}"),
                }
            });
            handshakes.entry(address.ip()).or_default().push_back(handshake.abort_handle());
        }
    }
}
