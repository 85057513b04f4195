//! Reed-Solomon coding over GF(2^8), segment checksums and snapshot copies. No I/O.

mod checksum;
mod copy;
mod matrix;
mod packing;
mod parallel;
mod placement;
mod slots;
mod streaming;
mod view;

pub use checksum::{
    ChecksumMismatch, SEGMENT_BYTES, SegmentHasher, compute_checksum, compute_segment_checksums,
};
pub use copy::gather_with_checksums;
pub use matrix::{CodingMatrix, MAX_SHARD_COUNT, MatrixError, add_bytes};
pub use packing::{
    PAGE_BYTES, PackingIndex, Page, PageList, PageSelection, RangePacker, unpack_records,
};
pub use placement::update_placement;
pub use slots::{SegmentTable, SlotOffer, ZERO_SEGMENT, ZERO_SLOT, gather_into_slots};
pub use streaming::copy_streaming;
pub use view::SnapshotView;
