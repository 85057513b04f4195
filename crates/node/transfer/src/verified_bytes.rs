//! Counts the payload of each peer that has passed its checksums, which is a transfer's progress.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use respare_types::Incarnation;

#[derive(Clone, Default)]
pub struct VerifiedBytes(Arc<Mutex<BTreeMap<Incarnation, Arc<AtomicU64>>>>);

impl VerifiedBytes {
    /// Returns the counter to which a stream from `sender` adds.
    pub(crate) fn get_counter(&self, sender: Incarnation) -> Arc<AtomicU64> {
        Arc::clone(self.0.lock().expect("no holder panics").entry(sender).or_default())
    }

    /// Returns the bytes since the previous call, for each sender that has any.
    pub fn take_sample(&self) -> BTreeMap<Incarnation, u64> {
        let mut sample = BTreeMap::new();
        self.0.lock().expect("no holder panics").retain(|&sender, counter| {
            let has_stream = Arc::strong_count(counter) > 1;
            let bytes = counter.swap(0, Ordering::Relaxed);
            sample.extend((bytes > 0).then_some((sender, bytes)));
            has_stream
        });
        sample
    }
}
