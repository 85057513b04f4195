//! The data plane: encoding, decoding and parity repair as one pipelined reduce-scatter.
//!
//! The segments of a stripe are grouped into chunks, and each chunk has one *reducer* among the k
//! sources. The other sources send it their bytes of the chunk; it applies the coding matrix and
//! sends one result to each destination. Chunks are dealt out to *lanes*. A lane has its own thread
//! and one TCP *stream* from each source to each other participant.
//!
//! Only the segments that affect a result are sent: no zeros, and in an encoding nothing that the
//! parity of the saved epoch already contains.
//!
//! Both ends of a stream derive its contents from the same plan, so data needs no framing. A stream
//! waits only for its own receiver, a reducer only for its streams, and a destination for nobody,
//! so there is no cycle and no deadlock. Socket buffers bound the bytes in flight.
//!
//! An encoding beside the running program has a lane on every CPU, and runs in `slices`, at the
//! rate that `rate_control` derives from the probes of `link_monitor`.

mod arrival_time;
mod clock;
mod commit_memory;
mod connections;
mod destination;
mod engine;
mod lane;
mod lane_thread;
mod layout;
mod lent_cpus;
mod link_monitor;
mod pacing;
mod pieces;
mod plan;
mod polled_socket;
mod rate_control;
mod reducer;
mod result_memory;
mod roles;
mod selection;
mod send_window;
mod sender;
mod session;
mod shard_slices;
mod slices;
mod slow_source;
mod stream;
mod survey;
mod traffic_meter;
mod verified_bytes;
mod wire;

pub use clock::JobClock;
pub use engine::{TransferConfig, TransferEngine};
pub use verified_bytes::VerifiedBytes;
