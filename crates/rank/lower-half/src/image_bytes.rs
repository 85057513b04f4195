//! The bytes of an image at a cut: its pages, which can be packed, and its trailer.

use std::ops::Range;

use respare_coding::{
    PackingIndex, PageList, SegmentHasher, SegmentTable, SlotOffer, gather_into_slots,
};
use respare_output_client::lazy_pages::discard_lazily_freed_pages;
use respare_rank_ipc::{ImageTrailer, LiveSnapshot, MonotonicTime, RankMessage};

use crate::memory::CapturedMemory;

pub(crate) struct ImageBytes<'a> {
    memory: &'a CapturedMemory,
    trailer: Vec<u8>,
    packing: Option<PackingIndex>,
}

impl<'a> ImageBytes<'a> {
    pub fn new(memory: &'a CapturedMemory, trailer: Vec<u8>) -> Self {
        Self { memory, trailer, packing: None }
    }

    fn iterate_pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.memory.iterate_pieces().chain([&self.trailer[..]])
    }

    /// Returns the message from which the agent reads the image, for as long as `self` exists. If the
    /// image is packed, `share_pages` can add shared pages to its index.
    pub fn describe_live_memory(
        &mut self,
        may_pack: bool,
        share_pages: impl FnOnce(&mut PackingIndex),
        started_at: MonotonicTime,
    ) -> RankMessage {
        discard_lazily_freed_pages();
        let (pages, mut hasher) =
            (PageList::new(self.memory.iterate_pieces()), SegmentHasher::default());
        if may_pack && pages.is_packable() {
            let index = self.packing.insert(pages.build_index(&mut hasher));
            share_pages(index);
            ImageTrailer::append_packing(&mut self.trailer, index);
            hasher.update(&self.trailer);
        } else {
            self.iterate_pieces().for_each(|piece| hasher.update(piece));
        }
        let ranges = self.iterate_pieces().map(<[u8]>::as_ptr_range);
        let snapshot = LiveSnapshot {
            header: Vec::new(),
            ranges: ranges.map(|Range { start, end }| start as usize..end as usize).collect(),
            checksums: hasher.finish(),
            started_at,
        };
        match self.packing.clone() {
            Some(index) => RankMessage::PackedSnapshotDescribed(snapshot, index.into()),
            None => RankMessage::SnapshotDescribed(snapshot),
        }
    }

    /// Stores the image in the form that `describe_live_memory` has chosen, or else unpacked.
    pub fn copy_to_slots(
        &self,
        store: &mut [u8],
        offer: &SlotOffer,
        thread_count: usize,
    ) -> SegmentTable {
        let Some(index) = &self.packing else {
            return gather_into_slots(self.iterate_pieces(), store, offer, thread_count);
        };
        let pages = PageList::new(self.memory.iterate_pieces());
        pages.pack_into_slots(index, &self.trailer, store, offer, thread_count)
    }
}
