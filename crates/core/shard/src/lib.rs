//! The memory that holds checkpoints: pooled shared-memory buffers, manifests and shards.

mod available_memory;
mod background;
mod holder;
mod live_memory;
mod manifest;
mod mapping;
mod part;
mod pool;
mod readers;
mod resource_limits;
mod shard;
mod store;

pub use available_memory::{
    read_available_memory_bytes, read_cgroup_kill_count, read_max_buffer_bytes,
    read_max_mapped_bytes,
};
pub use background::{
    drop_in_background, run_in_background, run_on_new_thread, start_background_dispatcher,
    wait_for_background_drops,
};
pub use holder::{PageHolder, enable_page_sharing};
pub use live_memory::LiveMemory;
pub use manifest::{Manifest, PartLabel, PartManifest, SegmentRun};
pub use mapping::Mapping;
pub use part::{Part, ReadError, Storage};
pub use pool::{AllocationError, Buffer, BufferDescription, BufferId, BufferPool};
pub use readers::{borrow_shard, wait_for_superseded_shards};
pub use resource_limits::{
    AddressUsage, get_original_limits, is_address_space_scarce, is_within_limits,
    raise_resource_limits,
};
pub use shard::{MAX_FILE_DESCRIPTORS_PER_RANK, Shard};
pub use store::{RestoreTicket, SlotList, SlotLoan};
