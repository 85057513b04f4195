//! The rank's side of the connection to the supervisor in its agent.

use std::env;
use std::io::{self, Read};
use std::os::fd::{IntoRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::str::FromStr;

use respare_types::{Generation, Rank};
use rustix::net::RecvFlags;

use crate::{
    FrameReader, FrameWriter, Greeting, RankIdentity, SharedControlBlock, SupervisorMessage,
    environment,
};

/// From `asm-generic/fcntl.h`; the `libc` crate does not define it for glibc targets.
const F_SETSIG: libc::c_int = 10;

/// Where this process finds its agent.
pub struct AgentAddress {
    socket_name: String,
    pub identity: RankIdentity,
}

/// It lives until the process ends, because closing it means that the rank is gone.
pub struct AgentConnection {
    pub socket: UnixStream,
    pub control: SharedControlBlock,
    pub rank_count: u32,
}

impl AgentAddress {
    /// Returns `None` if no agent started this process.
    pub fn read_environment() -> Result<Option<Self>, String> {
        let Ok(socket_name) = env::var(environment::SOCKET) else { return Ok(None) };
        let identity = RankIdentity {
            rank: Rank(parse_variable(environment::RANK)?),
            launch_generation: Generation(parse_variable(environment::GENERATION)?),
        };
        Ok(Some(Self { socket_name, identity }))
    }

    pub fn connect(&self, greeting: &Greeting) -> io::Result<UnixStream> {
        let socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(&self.socket_name)?)?;
        FrameWriter::new(greeting, Vec::new()).write_message(&socket)?;
        Ok(socket)
    }

    /// Sends a greeting that joins the job. The control block is mapped at `control_address` if
    /// that is not 0. From now on the process dies when its agent replaces it.
    pub fn join(&self, greeting: &Greeting, control_address: usize) -> io::Result<AgentConnection> {
        let socket = self.connect(greeting)?;
        let (message, descriptors) =
            FrameReader::default().read_message(&socket, RecvFlags::empty())?;
        let (SupervisorMessage::Welcome { rank_count }, Ok([control_file, death_pipe])) =
            (message, <[_; 2]>::try_from(descriptors))
        else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        die_when_closed(death_pipe)?;
        let control = SharedControlBlock::map_near(control_file, control_address)?;
        Ok(AgentConnection { socket, control, rank_count })
    }

    /// Sends a greeting that reports a failure. Returns once the supervisor has recorded it, so
    /// that it precedes the exit status.
    pub fn report_failure(&self, greeting: &Greeting) -> io::Result<()> {
        self.connect(greeting)?.read_to_end(&mut Vec::new()).map(drop)
    }

    /// Reports the failure that `create_greeting` describes, or else prints `cause`, and ends the
    /// process without running its exit handlers.
    pub fn exit_with_failure(
        cause: &str,
        create_greeting: impl FnOnce(RankIdentity, String) -> Greeting,
    ) -> ! {
        let address = Self::read_environment().ok().flatten();
        let report = |address: Self| {
            address.report_failure(&create_greeting(address.identity, cause.to_owned()))
        };
        if address.map(report).is_none_or(|result| result.is_err()) {
            eprintln!("respare: {cause}");
        }
        // SAFETY: the call has no precondition.
        unsafe { libc::_exit(2) }
    }
}

fn parse_variable<T: FromStr>(name: &str) -> Result<T, String> {
    env::var(name).ok().and_then(|value| value.parse().ok()).ok_or_else(|| {
        format!(
            "{} is set, but {name} is not a number; a wrapper script must pass on all RESPARE_ \
             variables",
            environment::SOCKET
        )
    })
}

/// Makes the kernel send SIGKILL to this process when the write end of `pipe` closes. Unlike
/// `PR_SET_PDEATHSIG` it works through any number of wrapper scripts, and it needs no thread.
fn die_when_closed(pipe: OwnedFd) -> io::Result<()> {
    let descriptor = pipe.into_raw_fd();
    let pid = std::process::id() as libc::c_int;
    for (command, argument) in
        [(libc::F_SETOWN, pid), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)]
    {
        // SAFETY: each command takes an integer, and `descriptor` is never closed.
        if unsafe { libc::fcntl(descriptor, command, argument) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
