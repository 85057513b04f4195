//! The connection to the supervisor. A rank with images lives for one generation, so any error of
//! the connection ends the process.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use respare_image_abi::CONTROL_BLOCK_ADDRESS;
use respare_rank_ipc::process_tree::LaunchSettings;
use respare_rank_ipc::{
    AgentAddress, AgentConnection, ControlBlock, FrameReader, FrameWriter, Greeting, LINK_VERSION,
    RankMessage, ResumeState, SupervisorMessage,
};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::RecvFlags;

pub(crate) type Received = (SupervisorMessage, Option<OwnedFd>);

pub(crate) struct AgentLink {
    connection: AgentConnection,
    /// The likely size of the image from which the rank resumes.
    pub expected_bytes: usize,
}

/// Ends the job with status 2. `cause` completes "rank N ...".
pub(crate) fn fail_unsupported(cause: &str) -> ! {
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::Unsupported {
        identity,
        cause,
    })
}

/// Ends the process, and rolls the job back. `cause` completes "rank N ...".
pub(crate) fn fail_generation(cause: &str) -> ! {
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::Crashed { identity, cause })
}

/// Reports that the saved image does not fit this host.
pub(crate) fn fail_restore(cause: &str) -> ! {
    AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::CannotRestore {
        identity,
        cause,
    })
}

/// Ends the process if it cannot do `action`. Its agent has then ended the job or the generation,
/// or does so now.
pub(crate) fn require_success<T>(action: &str, result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        AgentAddress::exit_with_failure(
            &format!("cannot {action}: {error}"),
            |identity, message| Greeting::Abort { identity, exit_status: 1, message },
        )
    })
}

impl AgentLink {
    /// Joins the job, and starts the generation.
    pub fn join() -> (Self, Option<ResumeState>, LaunchSettings) {
        let address =
            AgentAddress::read_environment().unwrap_or_else(|error| fail_unsupported(&error));
        let address =
            address.unwrap_or_else(|| fail_unsupported("has removed its RESPARE_ variables"));
        let greeting =
            Greeting::JoinWithImage { identity: address.identity, version: LINK_VERSION };
        let connection = address.join(&greeting, CONTROL_BLOCK_ADDRESS);
        let mut link =
            Self { connection: require_success("join the agent", connection), expected_bytes: 0 };
        assert_eq!(&raw const *link.connection.control as usize, CONTROL_BLOCK_ADDRESS);
        let (SupervisorMessage::StartGeneration { generation, resume }, _) = link.receive() else {
            unreachable!("a connection starts with its generation");
        };
        link.send(&RankMessage::GenerationStarted(generation));
        link.expected_bytes = resume.map_or(0, |resume| resume.mean_snapshot_bytes as usize);
        let (SupervisorMessage::Settings(settings), _) = link.receive() else {
            unreachable!("the settings follow the generation");
        };
        (link, resume, settings)
    }

    /// Shows the agent that the rank waits for other ranks while `wait` runs.
    pub fn report_waiting<R>(&self, wait: impl FnOnce() -> R) -> R {
        let _wait = self.get_control().wait_state.enter_runtime_wait();
        wait()
    }

    pub fn get_control(&self) -> &ControlBlock {
        &self.connection.control
    }

    pub fn send(&self, message: &RankMessage) {
        let result = FrameWriter::new(message, Vec::new()).write_message(&self.connection.socket);
        require_success("write to the agent", result);
    }

    pub fn receive(&self) -> Received {
        let result =
            FrameReader::default().read_message(&self.connection.socket, RecvFlags::empty());
        let (message, mut descriptors) = require_success("read from the agent", result);
        (message, descriptors.pop())
    }

    /// Returns whether a message has arrived within `timeout`.
    pub fn wait_for_message(&self, timeout: Duration) -> bool {
        let descriptors = &mut [PollFd::new(&self.connection.socket, PollFlags::IN)];
        poll(descriptors, timeout.try_into().ok().as_ref()) == Ok(1)
    }

    pub fn receive_within(&self, timeout: Duration) -> Option<Received> {
        self.wait_for_message(timeout).then(|| self.receive())
    }
}
