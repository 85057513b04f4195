//! Reed-Solomon coding over GF(2^8), segment checksums and snapshot copies. No I/O.

mod checksum;
mod copy;
mod matrix;
mod placement;
mod streaming;

pub use checksum::{
    ChecksumMismatch, SEGMENT_BYTES, SegmentHasher, compute_checksum, compute_segment_checksums,
};
pub use copy::{gather_in_parallel, gather_with_checksums, scatter_verified};
pub use matrix::{CodingMatrix, MAX_SHARD_COUNT, MatrixError, add_bytes};
pub use placement::update_placement;
pub use streaming::copy_streaming;
