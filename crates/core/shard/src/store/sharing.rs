//! Moves the shared segments of a snapshot between its slots and a holder.
//!
//! Such a snapshot has segment i in slot i. While it has a holder, the slots of the shared segments are
//! holes. A restore fills them, and the restored rank's new holder replaces them again.

use std::io;
use std::sync::atomic::Ordering;

use respare_coding::SEGMENT_BYTES;
use rustix::fs::{FallocateFlags, fallocate};

use super::{POISONED, SlotList};
use crate::available_memory::check_available_memory;
use crate::{PageHolder, wait_for_background_drops};

/// Identifies one restore of a snapshot. The tasks of an earlier one change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreTicket(u64);

impl SlotList {
    /// Returns the bytes that a holder has in place of slots.
    pub fn count_shared_bytes(&self) -> usize {
        let holder = self.store.holder.read().expect(POISONED);
        holder.as_ref().map_or(0, |holder| holder.get_packing().count_shared_bytes())
    }

    /// Appends the whole slot of segment `index`, or what the holder has in its place, to `output`.
    pub(crate) fn append_slot(&self, index: usize, output: &mut Vec<u8>) -> io::Result<()> {
        match &*self.store.holder.read().expect(POISONED) {
            Some(holder) if holder.get_packing().is_segment_shared(index) => {
                let start = output.len();
                output.resize(start + SEGMENT_BYTES, 0);
                holder.read_segment(index, &mut output[start..])
            }
            _ => {
                output.extend(self.read_slot(index));
                Ok(())
            }
        }
    }

    /// Gives `holder` to a snapshot whose shared segments have no pages.
    pub fn attach_holder(&self, holder: PageHolder) {
        assert!(self.get_contiguous_buffer().is_some(), "a snapshot with a holder is contiguous");
        self.store.get_buffer().mark_sparse();
        let mut usage = self.store.lock_usage();
        (usage.allocated_count, usage.is_retired) = (0, true);
        drop(usage);
        *self.store.holder.write().expect(POISONED) = Some(holder);
    }

    /// Invalidates all earlier tickets.
    pub fn begin_restore(&self) -> RestoreTicket {
        RestoreTicket(self.store.restore_count.fetch_add(1, Ordering::SeqCst) + 1)
    }

    fn is_current(&self, ticket: RestoreTicket) -> bool {
        self.store.restore_count.load(Ordering::SeqCst) == ticket.0
    }

    /// Copies the shared segments to their slots, and ends the holder, if any. An error has the kind
    /// `OutOfMemory` unless the holder is unreadable. Blocks.
    pub fn fill_shared_slots(&self, ticket: RestoreTicket) -> io::Result<()> {
        let _guard = self.store.resize_lock.lock().expect(POISONED);
        let guard = self.store.holder.read().expect(POISONED);
        let Some(holder) = guard.as_ref().filter(|_| self.is_current(ticket)) else {
            return Ok(());
        };
        check_available_memory(holder.get_packing().count_shared_bytes())?;
        let mut segment = vec![0; SEGMENT_BYTES];
        for index in holder.get_packing().iterate_shared_segments() {
            holder.read_segment(index, &mut segment)?;
            let result = self.store.get_buffer().write_all_at(&segment, index * SEGMENT_BYTES);
            result.map_err(|error| io::Error::new(io::ErrorKind::OutOfMemory, error))?;
        }
        drop(guard);
        *self.store.holder.write().expect(POISONED) = None;
        wait_for_background_drops();
        Ok(())
    }

    /// Frees the slots of the segments that `holder` has. The rank must no longer read them. Blocks.
    pub fn replace_shared_slots(
        &self,
        ticket: RestoreTicket,
        holder: PageHolder,
    ) -> io::Result<()> {
        let _guard = self.store.resize_lock.lock().expect(POISONED);
        if !self.is_current(ticket) {
            return Ok(());
        }
        if self.get_contiguous_buffer().is_none() {
            return Err(io::Error::other("the snapshot's store has been extended"));
        }
        let ranges = holder.get_packing().list_byte_ranges(self.slots.len(), true);
        self.attach_holder(holder);
        ranges.into_iter().try_for_each(|range| {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            Ok(fallocate(self.store.get_buffer(), flags, range.start as u64, range.len() as u64)?)
        })
    }
}
