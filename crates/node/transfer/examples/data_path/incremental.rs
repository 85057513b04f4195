//! Epochs in which a fraction of the segments changes, beside full encodings of the same shards.

use std::hint::black_box;
use std::sync::Arc;

use respare_coding::{SEGMENT_BYTES, compute_segment_checksums, gather_into_slots};
use respare_shard::{Mapping, Part, Shard};
use respare_types::transfer::Pace;

use crate::common::Stripe;
use crate::measurement::{Samples, map_in_parallel};
use crate::{encode_stripes, rebuild_stripes};

/// A worker's live state, and its mapping of the store.
struct Worker {
    state: Vec<u8>,
    saved: Part,
    store: Mapping,
}

pub fn measure_incremental_epochs(stripe: &mut Stripe, repeat_count: usize) {
    let mut workers = map_in_parallel(&stripe.shards[..stripe.worker_count], |shard| {
        let saved = shard.get_parts()[0].clone();
        let (state, slots) = (saved.read_verified().unwrap(), saved.get_slot_list().unwrap());
        slots.resize_store(state.len()).unwrap();
        let (description, file) = slots.describe_store();
        let (length, allocated_bytes) = (description.length, description.allocated_bytes);
        // SAFETY: only lent slots are written through this mapping.
        let store = unsafe { Mapping::new_sparse(file, length, allocated_bytes) }.unwrap();
        Worker { state, saved, store }
    });
    let mut checksums = Samples::default();
    for _ in 0..repeat_count {
        checksums.measure(|| {
            map_in_parallel(&workers, |worker| black_box(compute_segment_checksums(&worker.state)))
        });
    }
    checksums.print("checksums only");
    // With a shift, each worker changes other segments, so that deltas replace the re-encoding.
    for (percentage, shift) in [(100, 0), (65, 0), (65, 7), (20, 0), (20, 7), (0, 0)] {
        let [mut copy, mut incremental, mut full] = [(); 3].map(|()| Samples::default());
        let mut sent_bytes = 0;
        for _ in 0..repeat_count {
            let loans = map_in_parallel(workers.iter_mut().enumerate(), |(index, worker)| {
                let segments = worker.state.chunks_mut(SEGMENT_BYTES).zip(index * shift..);
                let changed = segments.filter(|(_, position)| position % 100 < percentage);
                changed.for_each(|(segment, _)| segment[0] ^= 1);
                worker
                    .saved
                    .get_slot_list()
                    .unwrap()
                    .lend_slots(worker.state.len())
                    .unwrap()
                    .unwrap()
            });
            copy.measure(|| {
                map_in_parallel(
                    workers.iter_mut().zip(loans),
                    |(Worker { state, saved, store }, loan)| {
                        let table = gather_into_slots([&state[..]], store, &loan.create_offer(), 1);
                        *saved = Part::from_loan(
                            saved.get_manifest().label.clone(),
                            loan,
                            state.len(),
                            table,
                        );
                    },
                )
            });
            let step = stripe.shards[0].get_step();
            let shards =
                workers.iter().map(|worker| Arc::new(Shard::new(step, vec![worker.saved.clone()])));
            let bases = std::mem::replace(&mut stripe.shards, shards.collect());
            stripe.base_shards = bases.into_iter().map(Some).collect();
            let stripes = std::slice::from_mut(stripe);
            sent_bytes = encode_stripes(stripes, Pace::FullSpeed, &mut incremental);
            stripes[0].base_shards.clear();
            rebuild_stripes(stripes, 1, &mut Samples::default());
            encode_stripes(stripes, Pace::FullSpeed, &mut full);
        }
        let name = format!("{percentage}% changed, shift {shift}");
        let sent = sent_bytes as f64 / workers[0].state.len() as f64;
        copy.print(&format!("{name}: copy"));
        incremental.print(&format!("{name}: incremental, sent {sent:.3} S"));
        full.print(&format!("{name}: full"));
    }
}
