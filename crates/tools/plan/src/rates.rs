//! The measured rates of a checkpoint. They come from the scale model of docs/performance.md: a rank
//! on every CPU, an allreduce every millisecond, and links of 390 MB/s per CPU.
//!
//! Each is per GB of state per CPU, so a node's CPUs work in parallel.

/// The run time that a background checkpoint loses per GB of state, whether it has changed or not.
/// With the next rate it gives the cost that was measured with 4 ranks per node and 15% imbalance.
pub const SECONDS_PER_COMPARED_GB: f64 = 0.90;
/// The further run time that it loses per GB that has changed.
pub const SECONDS_PER_CHANGED_GB: f64 = 2.06;
/// The least time that the slices of a background encoding take per GB that is sent.
pub const SECONDS_PER_SENT_GB: f64 = 4.3;
/// The stall of a background checkpoint, and the copy of a restore.
pub const SECONDS_PER_COPIED_GB: f64 = 0.5;
/// The CPU time of the data plane per GB that it encodes or decodes, the network stack included.
pub const CPU_SECONDS_PER_ENCODED_GB: f64 = 0.6;
/// Three passes of the packing code, at the 3.7 GB/s of journal/packed-images.md.
pub const SECONDS_PER_PACKED_GB: f64 = 0.8;
/// The cost of a blocking checkpoint over the sum of its link time and its copy time.
pub const BLOCKING_FACTOR: f64 = 1.25;
/// The further run time between checkpoints, as a share of that under `mpiexec`. It is ROMS's.
pub const STEADY_OVERHEAD: f64 = 0.015;
