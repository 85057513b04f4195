//! What a rank and the supervisor in its agent share: a control block in shared memory, messages on
//! a Unix socket, and the format of a snapshot.

mod abort_state;
mod connection;
mod control_block;
mod cpu_lender;
pub mod dumpable_flag;
pub mod environment;
mod file_digest;
pub mod file_time;
pub mod finalization;
mod image;
mod image_functions;
mod late_cut;
mod lease;
mod mapping_cache;
mod message;
pub mod process_identity;
pub mod process_tree;
mod referenced_file;
mod region_table;
mod shared_statuses;
mod signal_gate;
mod socket;
mod stop_signal;
pub mod tcp_interface;
mod wait_state;

pub use abort_state::AbortState;
pub use connection::{AgentAddress, AgentConnection};
pub use control_block::{ControlBlock, NO_LIMIT, SharedControlBlock};
pub use cpu_lender::{CpuLender, Grant};
pub use file_digest::FileDigest;
pub use image::{HostProperty, HostVariable, ImageTrailer, LaunchRecord, MpiContext, MpiLaunch};
pub use image_functions::ImageFunctions;
pub use late_cut::{CollectiveId, FORCED_CUT_MARKER, GUARD_COUNT, LateCutState};
pub use lease::Lease;
pub use mapping_cache::{MappingCache, choose_copy_thread_count, is_address_space_scarce};
pub use message::{
    CallArrival, Greeting, LINK_VERSION, LiveSnapshot, MonotonicTime, RankIdentity, RankMessage,
    ResumeState, SnapshotSize, SnapshotSource, SupervisorMessage,
};
pub use referenced_file::ReferencedFile;
pub use region_table::{RegionTable, encode_header};
pub use shared_statuses::{MpichStatus, SharedStatuses};
pub use signal_gate::SignalGate;
pub use socket::{FrameReader, FrameWriter};
pub use stop_signal::ignore_unhandled_stop_signal;
pub use wait_state::{OperationScope, RuntimeScope, WaitState};

/// The executable of a program contains these bytes if it uses the Rust API.
pub const RUST_API_MARKER: &[u8] = b"respare::run restores regions in place";
