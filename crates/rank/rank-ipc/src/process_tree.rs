//! The processes that a rank's command has started, and how a restore creates them again.
//!
//! A *member* is any process of that tree other than the rank: a wrapper script, another stage of its
//! pipeline, or a background process. See journal/process-tree-images.md.

pub mod regions;

use std::ffi::CString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::SocketAddr;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::RecvFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::process_identity::ProcessIdentity;
use crate::{FrameReader, FrameWriter};

/// The `si_errno` of the signal with which a rank asks a member to take part in a cut. Its value is
/// the argument of [`get_cut_address`].
pub const CUT_REQUEST_CODE: i32 = 0x7265;
/// With a signal number in its lowest byte, the `si_errno` with which the agent asks a wrapper to raise that
/// signal if it has a trap for it.
pub const TRAP_REQUEST_CODE: i32 = 0x74_7200;

/// What the supervisor has given the outermost process of a rank, before any wrapper script ran.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchSettings {
    pub process_id: i32,
    pub agent_id: i32,
    /// As `NAME=VALUE`.
    pub variables: Vec<CString>,
    pub cpus: Vec<usize>,
    pub host_name: Vec<u8>,
    /// The device and the inode of each descriptor for MPI. A member inherits them, and never uses them.
    pub launcher_file_ids: Vec<[u64; 2]>,
}

/// What a process needs before its image replaces it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessLaunch {
    pub executable: CString,
    /// The length of `executable`, and the seconds and nanoseconds of its modification time.
    pub version: Option<[i64; 3]>,
    pub is_group_leader: bool,
    pub is_session_leader: bool,
}

/// The part of a rank's tree that is fixed once it has started MPI.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeLaunch {
    /// The outermost is first.
    pub ancestors: Vec<ProcessLaunch>,
    pub rank: ProcessLaunch,
    pub rank_identity: ProcessIdentity,
    /// Identifies the kernel of the first host. It is `None` once the tree has run under another one.
    pub vdso_checksum: Option<u64>,
    /// Whether the command has started any other process.
    pub has_members: bool,
    /// How the rank's variables differ from those in [`LaunchSettings`]. `None` removes one.
    pub environment_changes: Vec<(CString, Option<CString>)>,
    /// The variables of [`LaunchSettings`] whose values are paths that occur in `environment_changes`.
    pub source_variables: Vec<CString>,
    /// The soft and the hard limit of the resources that `exec` and `MPI_Init` depend on.
    pub limits: Vec<(u32, [u64; 2])>,
    /// Set for a rank with regions, whose `limits` are complete.
    pub program: Option<Box<regions::ProgramStart>>,
}

impl TreeLaunch {
    /// Returns the descriptor of [`RestoreRole::Outermost`].
    pub fn create_file(&self) -> io::Result<OwnedFd> {
        let mut file = File::from(memfd_create("respare-launch", MemfdFlags::CLOEXEC)?);
        file.write_all(&postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        Ok(file.into())
    }

    pub fn read_file(file: &File) -> io::Result<Self> {
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        file.read_exact_at(&mut bytes, 0)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    }
}

/// What a new process does in place of its `main`, in a generation that resumes from images.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RestoreRole {
    /// It creates the [`TreeLaunch`] in this file.
    Outermost(RawFd),
    /// It has a socket to each ancestor, and then one to the process that creates its other members.
    Rank(Vec<RawFd>),
    /// It has this socket to the rank.
    Member(RawFd),
    /// It exits with status 0, which shows that its executable can be loaded.
    Probe,
}

impl RestoreRole {
    /// Returns the value of [`crate::environment::RESTORE_ROLE`].
    pub fn encode(&self) -> String {
        let (name, descriptors) = match self {
            Self::Outermost(descriptor) => ("outermost", std::slice::from_ref(descriptor)),
            Self::Rank(descriptors) => ("rank", &descriptors[..]),
            Self::Member(descriptor) => ("member", std::slice::from_ref(descriptor)),
            Self::Probe => ("probe", &[][..]),
        };
        descriptors.iter().fold(name.into(), |text, number| format!("{text} {number}"))
    }

    pub fn decode(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let name = words.next()?;
        let descriptors: Vec<RawFd> = words.map(|word| word.parse().ok()).collect::<Option<_>>()?;
        match (name, &descriptors[..]) {
            ("outermost", &[descriptor]) => Some(Self::Outermost(descriptor)),
            ("rank", _) => Some(Self::Rank(descriptors)),
            ("member", &[descriptor]) => Some(Self::Member(descriptor)),
            ("probe", []) => Some(Self::Probe),
            _ => None,
        }
    }
}

/// A member's answer to the signal with [`CUT_REQUEST_CODE`].
#[derive(Debug, Serialize, Deserialize)]
pub enum SuspensionReply {
    /// It stays suspended until the rank closes the connection.
    Suspended,
    /// `obstacle` completes "a process that ...".
    Refused { obstacle: String, is_transient: bool },
}

/// What a restored rank asks of a process that its image has yet to replace. A request for a new
/// process gets its id as the answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum CreationRequest {
    /// It comes with the member's socket. With `is_sibling`, the member gets the creator's parent.
    Member {
        launch: ProcessLaunch,
        is_sibling: bool,
    },
    /// A child that has exited with this result of `wait`.
    Zombie {
        wait_status: i32,
    },
    /// The child is an ancestor of the rank that had exited at the cut. The answer repeats its id.
    RemoveChild {
        child_id: i32,
    },
    /// The process has no image. It waits for `tracee_id`, and exits like it.
    ReplaceTracer {
        tracee_id: i32,
    },
    Finish,
}

/// Returns the address at which a rank listens for its members during one cut.
pub fn get_cut_address(token: u64) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("respare-cut-{token:x}"))
}

/// Sends `message` on a blocking socket between a rank and a member.
pub fn send_message(
    socket: impl AsFd,
    message: &impl Serialize,
    descriptor: Option<BorrowedFd<'_>>,
) -> io::Result<()> {
    let mut frame = FrameWriter::with_descriptors(message, Vec::from_iter(descriptor));
    repeat_at_reference_limit(|| frame.write_message(&socket))
}

/// Repeats `send`, which passes descriptors, while the user's processes have more of them in flight than
/// this one's `RLIMIT_NOFILE`. Their receivers can wait for the caller, so it gives up after 30 s.
pub fn repeat_at_reference_limit<T>(mut send: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    const RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(5);
    const MAX_RETRY_COUNT: u32 = 6000;
    for _ in 0..MAX_RETRY_COUNT {
        match send() {
            Err(error) if error.raw_os_error() == Some(libc::ETOOMANYREFS) => {
                std::thread::sleep(RETRY_DELAY)
            }
            result => return result,
        }
    }
    send()
}

/// Receives an empty message without its descriptor, which therefore is never closed in this process.
pub fn discard_descriptor(mut socket: &std::os::unix::net::UnixStream) -> io::Result<()> {
    io::Read::read_exact(&mut socket, &mut [0; crate::socket::PREFIX_BYTES])
}

pub fn receive_message<M: DeserializeOwned>(socket: impl AsFd) -> io::Result<(M, Option<OwnedFd>)> {
    let (message, mut descriptors) =
        FrameReader::default().read_message(socket, RecvFlags::empty())?;
    Ok((message, descriptors.pop()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roles_survive_their_encoding_and_other_texts_are_rejected() {
        use RestoreRole::*;
        for role in [Outermost(7), Rank(vec![]), Rank(vec![3, 12]), Member(4), Probe] {
            assert_eq!(RestoreRole::decode(&role.encode()), Some(role));
        }
        for text in ["", "member", "member 3 4", "rank x", "probe 1", "1234"] {
            assert_eq!(RestoreRole::decode(text), None, "{text:?}");
        }
    }
}
