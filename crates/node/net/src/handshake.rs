//! Mutual proof of the job's secret. All messages have a fixed size, and nothing but the version
//! is interpreted before its MAC is verified.
//!
//! 1. Each side sends a greeting: magic, protocol version and a nonce. The nonce of a job's
//!    member ends with [`JobId::get_greeting_tag`].
//! 2. The client sends an [`Introduction`] and a MAC over it and both greetings.
//! 3. The server sends a [`Reply`] and a MAC over it and the client's MAC.

use std::{fmt, io};

use respare_types::{Incarnation, JobId, Peer};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::Service;

/// Agents connect only if their versions are equal.
pub const PROTOCOL_VERSION: u32 = 9;
const MAGIC: &[u8; 8] = b"respare\0";
const BODY_BYTES: usize = 96;

type Greeting = [u8; JobId::GREETING_BYTES];
type Body = [u8; BODY_BYTES];
type Mac = [u8; blake3::OUT_LEN];

/// The key that every participant of a job knows.
#[derive(Clone)]
pub struct Secret([u8; blake3::KEY_LEN]);

impl Secret {
    /// Derives the key from `bytes`, without leading and trailing ASCII white space.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(blake3::derive_key("respare connection secret 1", bytes.trim_ascii()))
    }

    /// Returns the content of a new secret file.
    pub fn generate_text() -> String {
        format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>())
    }

    /// Returns a datagram of `body` and its MAC.
    pub fn sign_datagram(&self, body: &[u8]) -> Vec<u8> {
        [body, self.compute_mac(&[b"datagram", body]).as_bytes()].concat()
    }

    /// Returns the body of `datagram` if its MAC is valid.
    pub fn verify_datagram<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (body, mac): (_, &Mac) = datagram.split_last_chunk()?;
        (self.compute_mac(&[b"datagram", body]) == *mac).then_some(body)
    }

    fn compute_mac(&self, fields: &[&[u8]]) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &fields.concat())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer is not a respare agent")]
    NotAnAgent,
    #[error("the peer speaks protocol version {0}, and this build version {PROTOCOL_VERSION}")]
    WrongVersion(u32),
    #[error("the peer has another secret")]
    WrongSecret,
    #[error("the peer belongs to another job")]
    WrongJob,
    #[error("another incarnation of the agent listens on the address")]
    WrongIncarnation,
}

impl ConnectError {
    /// Returns whether the peer's host answered and the dialed incarnation is not there.
    pub fn is_peer_gone(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            _ => true,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub client: Peer,
    pub job: Option<JobId>,
    /// `None` accepts any agent: a seed is known only by its address.
    pub server: Option<Incarnation>,
    pub service: Service,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Accepted(Incarnation),
    WrongJob,
    WrongIncarnation,
}

impl Reply {
    fn into_result(self) -> Result<Incarnation, ConnectError> {
        match self {
            Self::Accepted(incarnation) => Ok(incarnation),
            Self::WrongJob => Err(ConnectError::WrongJob),
            Self::WrongIncarnation => Err(ConnectError::WrongIncarnation),
        }
    }
}

fn create_greeting(job: Option<JobId>) -> Greeting {
    let tag = job.map_or_else(rand::random, JobId::get_greeting_tag);
    let fields: [&[u8]; 4] =
        [MAGIC, &PROTOCOL_VERSION.to_le_bytes(), &rand::random::<[u8; 12]>(), &tag];
    fields.concat().try_into().expect("the fields add up to GREETING_BYTES")
}

async fn read_array<const LENGTH: usize>(stream: &mut TcpStream) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn read_greeting(stream: &mut TcpStream) -> Result<Greeting, ConnectError> {
    let greeting: Greeting = read_array(stream).await?;
    let version = greeting.strip_prefix(MAGIC).and_then(|rest| rest.first_chunk());
    match version.copied().map(u32::from_le_bytes) {
        None => Err(ConnectError::NotAnAgent),
        Some(PROTOCOL_VERSION) => Ok(greeting),
        Some(version) => Err(ConnectError::WrongVersion(version)),
    }
}

fn encode_body(value: &impl Serialize) -> Body {
    let mut body = [0; BODY_BYTES];
    postcard::to_slice(value, &mut body).expect("a handshake body fits in BODY_BYTES");
    body
}

/// Performs the client's side and returns the server's incarnation.
pub(crate) async fn introduce_client(
    stream: &mut TcpStream,
    secret: &Secret,
    introduction: &Introduction,
) -> Result<Incarnation, ConnectError> {
    let (greeting, body) = (create_greeting(None), encode_body(introduction));
    // A listener that closes can discard a connection silently. Only data then causes a reset.
    stream.write_all(&greeting).await?;
    let server_greeting = read_greeting(stream).await?;
    let mac = secret.compute_mac(&[b"client", &server_greeting, &greeting, &body]);
    stream.write_all(&[&body[..], mac.as_bytes()].concat()).await?;

    let reply: Body = read_array(stream).await?;
    let server_mac: Mac = read_array(stream).await?;
    if secret.compute_mac(&[b"server", mac.as_bytes(), &reply]) != server_mac {
        return Err(ConnectError::WrongSecret);
    }
    postcard::from_bytes::<Reply>(&reply).map_err(|_| ConnectError::NotAnAgent)?.into_result()
}

/// Performs the server's side.
pub(crate) async fn authenticate_client(
    stream: &mut TcpStream,
    secret: &Secret,
    incarnation: Incarnation,
    job: Option<JobId>,
) -> Result<Introduction, ConnectError> {
    let greeting = create_greeting(job);
    stream.write_all(&greeting).await?;
    let client_greeting = read_greeting(stream).await?;
    let body: Body = read_array(stream).await?;
    let client_mac: Mac = read_array(stream).await?;
    if secret.compute_mac(&[b"client", &greeting, &client_greeting, &body]) != client_mac {
        // An invalid MAC lets the client name the cause, and reveals nothing.
        stream.write_all(&[0; BODY_BYTES + blake3::OUT_LEN]).await?;
        return Err(ConnectError::WrongSecret);
    }

    let introduction: Introduction =
        postcard::from_bytes(&body).map_err(|_| ConnectError::NotAnAgent)?;
    let is_other_job = introduction.job.zip(job).is_some_and(|(client, server)| client != server);
    let reply = match introduction.server {
        Some(expected) if expected != incarnation => Reply::WrongIncarnation,
        Some(_) if is_other_job => Reply::WrongJob,
        // Discovery crosses jobs, so that two groups that formed at once can merge. The state
        // machine checks the job of every message.
        None if !matches!(
            introduction.service,
            Service::Control | Service::Admin | Service::SignalClock
        ) =>
        {
            Reply::WrongIncarnation
        }
        _ => Reply::Accepted(incarnation),
    };
    let reply_body = encode_body(&reply);
    let mac = secret.compute_mac(&[b"server", &client_mac, &reply_body]);
    stream.write_all(&[&reply_body[..], mac.as_bytes()].concat()).await?;
    reply.into_result().map(|_| introduction)
}
