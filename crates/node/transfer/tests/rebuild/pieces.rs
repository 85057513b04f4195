//! Stripes whose workers hold parity rows in pieces.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use respare_coding::SEGMENT_BYTES;
use respare_shard::{Part, PartLabel, Shard, Storage};
use respare_types::pieces::PieceLayout;
use respare_types::transfer::{PieceRequest, TransferError};

use crate::common::{Node, Request, TransferResult, create_request, create_shard, has_equal_bytes};
use crate::{MIB, generate_part_length};

#[derive(Clone, Default)]
struct Holding {
    shard: Option<Arc<Shard>>,
    pieces: Vec<Arc<Shard>>,
}

struct PieceStripe {
    layout: PieceLayout,
    /// By shard index; the rows of `layout` are absent.
    nodes: BTreeMap<usize, Node>,
    saved: BTreeMap<usize, Holding>,
    digest: u64,
}

impl PieceStripe {
    fn start(layout: PieceLayout, parity_count: u32) -> Self {
        let indexes =
            (0..layout.worker_count + parity_count).filter(|it| !layout.rows.contains(it));
        let nodes = indexes.map(|index| (index as usize, Node::start(2))).collect();
        Self { layout, nodes, saved: BTreeMap::new(), digest: 0 }
    }

    /// Returns the result of each participant. `inputs` has the sources.
    fn run_transfer(
        &self,
        inputs: BTreeMap<usize, Holding>,
        destinations: &[usize],
        expected_digest: Option<u64>,
    ) -> BTreeMap<usize, TransferResult> {
        let get_participant = |&index: &usize| (index, self.nodes[&index].peer);
        let sources = inputs.keys().map(get_participant);
        let request =
            create_request(sources, destinations.iter().map(get_participant), expected_digest);
        let indexes = inputs.keys().chain(destinations);
        for index in indexes.clone() {
            let input = inputs.get(index).cloned().unwrap_or_default();
            let base = self.saved.get(index).filter(|_| expected_digest.is_none());
            let base = base.cloned().unwrap_or_default();
            let pieces = Some(PieceRequest {
                layout: self.layout.clone(),
                local_pieces: input.pieces,
                base_pieces: base.pieces,
            });
            let base_shards = Vec::from_iter(base.shard.map(|shard| (*index as u32, shard)));
            let request = Request { pieces, base_shards, ..request.clone() };
            self.nodes[index].start_transfer(&request, input.shard.as_ref());
        }
        let wait_for_result = |&index: &usize| {
            let result = self.nodes[&index].wait_for_end(&request);
            if result.is_err() {
                self.nodes.values().for_each(|node| node.cancel_transfer(&request));
            }
            (index, result)
        };
        indexes.map(wait_for_result).collect()
    }

    /// Encodes `shards` on the basis of the saved ones, and returns the bytes sent.
    fn encode_shards(&mut self, shards: &[Arc<Shard>]) -> u64 {
        let create_input = |shard| Holding { shard: Some(Arc::clone(shard)), pieces: Vec::new() };
        let inputs = shards.iter().map(create_input).enumerate().collect();
        let destinations = Vec::from_iter(self.nodes.keys().copied().skip(shards.len()));
        let mut sent_bytes = 0;
        for (index, result) in self.run_transfer(inputs, &destinations, None) {
            let outcome = result.unwrap();
            let shard = shards.get(index).cloned();
            self.saved.insert(index, Holding { shard, pieces: outcome.pieces });
            self.digest = outcome.stripe_digest;
            sent_bytes += outcome.sent_bytes;
        }
        sent_bytes
    }

    fn run_rebuild(&self, lost: &[usize]) -> BTreeMap<usize, TransferResult> {
        let survivors = self.saved.clone().into_iter().filter(|(index, _)| !lost.contains(index));
        let source_count = self.layout.worker_count as usize - self.layout.rows.len();
        self.run_transfer(survivors.take(source_count).collect(), lost, Some(self.digest))
    }

    fn check_rebuild(&self, lost: &[usize]) {
        let results = self.run_rebuild(lost);
        for index in lost {
            let (actual, expected) = (results[index].as_ref().unwrap(), &self.saved[index]);
            let [actual_manifest, expected_manifest] =
                [&actual.shard, &expected.shard].map(|it| it.as_deref().map(Shard::build_manifest));
            assert_eq!(actual_manifest, expected_manifest);
            assert_eq!(actual.pieces.len(), expected.pieces.len());
            let actual = actual.shard.iter().chain(&actual.pieces);
            for (actual, expected) in actual.zip(expected.shard.iter().chain(&expected.pieces)) {
                assert!(has_equal_bytes(actual, expected), "member {index} of {lost:?} differs");
                assert_eq!(actual.get_worker_manifests(), expected.get_worker_manifests());
            }
        }
    }

    fn create_shards(&self, part_lengths: &[Vec<usize>]) -> Vec<Arc<Shard>> {
        let workers = self.nodes.values().zip(part_lengths);
        workers.map(|(node, lengths)| create_shard(&node.pool, lengths)).collect()
    }
}

/// Generates a layout and its number of parity rows.
fn generate_layout() -> impl Strategy<Value = (PieceLayout, u32)> {
    (2..8u32, 1..4u32, 1..8u32, 2..8u32).prop_filter_map(
        "the workers must hold a row, and form two groups",
        |(worker_count, parity_count, row_mask, max_codeword_count)| {
            let rows = (0..parity_count).filter(|row| row_mask >> row & 1 == 1);
            let rows = Vec::from_iter(rows.map(|row| worker_count + row));
            let codeword_count =
                worker_count.checked_div(rows.len() as u32)?.min(max_codeword_count);
            let layout = PieceLayout { worker_count, rows, codeword_count };
            (codeword_count >= 2).then_some((layout, parity_count))
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(24) })]

    #[test]
    fn any_m_members_are_rebuilt(
        (layout, parity_count) in generate_layout(),
        epochs in vec(vec(vec(generate_part_length(), 0..4), 7), 2),
    ) {
        let worker_count = layout.worker_count as usize;
        let mut stripe = PieceStripe::start(layout, parity_count);
        let first_shards = stripe.create_shards(&epochs[0][..worker_count]);
        stripe.encode_shards(&first_shards);
        // A successor's segments are not in the order of its parts.
        let shards = stripe.create_shards(&epochs[1][..worker_count]).into_iter().zip(first_shards);
        stripe.encode_shards(&Vec::from_iter(shards.map(|(shard, first)| {
            let parts = shard.get_parts().to_vec();
            Arc::new(Shard::new_successor(shard.get_step(), parts, &first.build_manifest()))
        })));
        for mask in (1..1u32 << stripe.nodes.len()).filter(|it| it.count_ones() <= parity_count) {
            let lost = stripe.nodes.keys().zip(0..).filter(|(_, bit)| mask >> bit & 1 == 1);
            stripe.check_rebuild(&Vec::from_iter(lost.map(|(&index, _)| index)));
        }
    }
}

#[test]
fn pieces_are_small_and_only_changes_are_sent() {
    let layout = PieceLayout { worker_count: 8, rows: vec![9], codeword_count: 8 };
    let mut stripe = PieceStripe::start(layout, 2);
    let mut shards = stripe.create_shards(&vec![vec![7 * MIB]; 8]);
    let full_bytes = stripe.encode_shards(&shards);
    for index in 0..8 {
        let [piece] = &stripe.saved[&index].pieces[..] else { panic!("expected one piece") };
        assert!((MIB..MIB + SEGMENT_BYTES).contains(&piece.get_length()), "{piece:?}");
    }
    let mut parts = shards[3].get_parts().to_vec();
    parts.push(Part::from_bytes(PartLabel::Output, vec![1; 3 * SEGMENT_BYTES]));
    shards[3] = Arc::new(Shard::new(shards[3].get_step(), parts));
    let incremental_bytes = stripe.encode_shards(&shards);
    assert!(incremental_bytes < full_bytes / 50, "{incremental_bytes} of {full_bytes} bytes");
    stripe.check_rebuild(&[3, 4]);
}

#[test]
fn a_corrupt_piece_is_attributed_to_its_worker() {
    let layout = PieceLayout { worker_count: 4, rows: vec![4, 5], codeword_count: 2 };
    let mut stripe = PieceStripe::start(layout, 2);
    stripe.encode_shards(&stripe.create_shards(&vec![vec![MIB]; 4]));
    let piece = &mut stripe.saved.get_mut(&0).unwrap().pieces[0];
    let mut parts = piece.get_parts().to_vec();
    let mut bytes = parts[0].read_verified().unwrap();
    bytes[5] ^= 1;
    parts[0] = Part::new(parts[0].get_manifest().clone(), Storage::Heap(Arc::new(bytes)));
    let manifests = piece.get_worker_manifests().to_vec();
    *piece = Arc::new(Shard::new_parity(piece.get_step(), parts, manifests));
    let results = stripe.run_rebuild(&[2]);
    assert_eq!(results[&0].as_ref().unwrap_err(), &TransferError::LocalShardCorrupt);
    assert!(results[&2].is_err());
}
