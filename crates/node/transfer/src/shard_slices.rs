//! Presents the slices of a worker's shard as shards of their own, and joins rebuilt slices again.
//!
//! The slices interleave, so a segment keeps its index in its slice when the shard grows. The last
//! part of slice 0 is the outline of the whole shard.

use std::sync::Arc;

use respare_shard::{Part, PartLabel, Shard};
use respare_types::pieces::Slice;
use respare_types::transfer::TransferError;
use tokio::task::JoinSet;

use crate::destination::Destination;
use crate::engine::Resources;
use crate::layout::IndexedShard;
use crate::session::join_tasks;
use crate::stream::Result;
use crate::wire::Outline;

/// Returns a slice of `shard` that shares its memory.
pub fn create_slice(shard: &Shard, Slice { index, count }: Slice) -> Arc<Shard> {
    let mut parts = Vec::new();
    let mut run_start = 0;
    for run in shard.get_segment_order() {
        let first_segment = run.segments.start + (index + count - run_start % count) % count;
        if first_segment < run.segments.end {
            let part = &shard.get_parts()[run.part_index];
            parts.push(part.select_segments(first_segment..run.segments.end, count));
        }
        run_start += run.segments.len();
    }
    if index == 0 {
        let outline = Outline::new(0, &shard.build_manifest(), shard.get_digest());
        let bytes = postcard::to_stdvec(&outline).expect("an outline is serializable");
        parts.push(Part::from_bytes(PartLabel::Slice, bytes));
    }
    Arc::new(Shard::new(shard.get_step(), parts))
}

/// The shard under construction and its segment count, from slice 0 on.
#[derive(Default)]
pub struct ShardAssembler(Option<(Arc<Destination>, usize)>);

impl ShardAssembler {
    /// Copies `symbol`, which is the verified `slice`, with a share of it on each thread.
    pub async fn add_slice(
        &mut self,
        resources: &Resources,
        slice: Slice,
        symbol: &Arc<Shard>,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<()> {
        if slice.index == 0 {
            let outline = read_outline(symbol).ok_or(TransferError::ResultMismatch)?;
            let layout = outline.build_layout();
            let segment_count = layout.get_segment_count();
            let allocation = resources.allocate(&resources.pool, move |pool| {
                Destination::allocate(pool, 0, &layout, Some(0), vec![(0, outline)])
            });
            self.0 = Some((Arc::new(allocation.await?), segment_count));
        }
        let (destination, segment_count) = self.0.as_ref().expect("slice 0 comes first");
        let symbol = IndexedShard::new(symbol);
        let slice_segment_count = (slice.index..*segment_count).step_by(slice.count).len();
        for (indexes, runtime) in resources.divide_segments(slice_segment_count) {
            let (destination, symbol) = (Arc::clone(destination), Arc::clone(&symbol));
            let copy = async move {
                let mut scratch = Vec::new();
                for index in indexes {
                    let segment = symbol.get_segment(index);
                    let bytes = segment.read_verified(&mut scratch);
                    destination.memory.write_segment(
                        slice.index + index * slice.count,
                        bytes.map_err(|_| TransferError::ResultMismatch)?,
                        segment.get_checksum(),
                    );
                    tokio::task::coop::consume_budget().await;
                }
                Ok(())
            };
            tasks.spawn_on(copy, runtime);
        }
        join_tasks(tasks).await
    }

    /// Returns the shard once all slices are added, and `None` if none was.
    pub fn finish(self) -> Result<Option<Arc<Shard>>> {
        let Some((destination, _)) = self.0 else { return Ok(None) };
        let destination = Arc::into_inner(destination).expect("all copies have ended");
        Ok(Some(Arc::new(destination.finish()?)))
    }
}

fn read_outline(first_slice: &Shard) -> Option<Outline> {
    postcard::from_bytes(&first_slice.get_parts().last()?.read_verified().ok()?).ok()
}
