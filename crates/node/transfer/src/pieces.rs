//! A transfer in a stripe whose workers hold parity: one ordinary transfer for each codeword.

use std::sync::Arc;
use std::time::Duration;

use respare_shard::{BufferPool, Shard};
use respare_types::TransferId;
use respare_types::pieces::{Codeword, Symbol};
use respare_types::transfer::{
    Pace, Participant, PieceRequest, TransferError, TransferRequest, combine_manifest_digests,
};
use tokio::task::JoinSet;

use crate::engine::Resources;
use crate::session::{Completion, check_stripe_digest, run_transfer};
use crate::shard_slices::{ShardAssembler, create_slice};
use crate::stream::Result;

/// The bits of a `TransferId` from this one on number the codeword, whose streams are its own.
const CODEWORD_ID_SHIFT: u32 = 48;

/// Runs `request` like `run_transfer`.
pub async fn run_codewords(
    resources: &Resources,
    request: &TransferRequest<Arc<Shard>>,
    PieceRequest { layout, local_pieces, base_pieces }: &PieceRequest<Arc<Shard>>,
    lanes: &mut JoinSet<Result<()>>,
) -> Result<Completion> {
    let local_peer = resources.connections.get_local_peer();
    let find_local = |participants: &[Participant]| {
        participants.iter().find(|entry| entry.peer == local_peer).map(|entry| entry.shard_index)
    };
    let (source, destination) = (find_local(&request.sources), find_local(&request.destinations));
    // A worker receives its piece of an encoding, and a parity node reads its base pieces.
    let (input_index, output_index) =
        source.or(destination).zip(destination.or(source)).ok_or_else(|| {
            TransferError::Interrupted(format!("this node has no role in transfer {}", request.id))
        })?;
    let base_shard = request.base_shards.first().map(|(_, shard)| shard);
    if !request.local_shard.iter().chain(local_pieces).all(|it| it.verify_manifests().is_ok()) {
        return Err(TransferError::LocalShardCorrupt);
    }
    if base_shard.is_some_and(|shard| shard.verify_manifests().is_err()) {
        return Err(TransferError::BaseShardCorrupt(input_index));
    }
    let inputs = [(request.local_shard.as_ref(), local_pieces), (base_shard, base_pieces)];
    let max_rate = resources.config.max_encoding_rate.filter(|_| request.expected_digest.is_none());
    let slice_pool = BufferPool::new();

    let mut assembler = ShardAssembler::default();
    let (mut pieces, mut digests) = (Vec::new(), Vec::new());
    let mut changed_bytes = 0;
    let mut duration = Duration::ZERO;
    for codeword in 0..layout.codeword_count {
        let Codeword { sources, destinations } = layout.plan_codeword(codeword, request);
        let [local_symbol, base_symbol] =
            inputs.map(|(shard, pieces)| match layout.get_symbol(codeword, input_index) {
                Symbol::Slice(slice) => shard.map(|shard| create_slice(shard, slice)),
                Symbol::Piece(index) => pieces.get(index).cloned(),
            });
        let symbol_index = layout.get_symbol_index(codeword, input_index);
        let codeword_request = TransferRequest {
            id: TransferId(request.id.0 | u64::from(codeword) << CODEWORD_ID_SHIFT),
            epoch: request.epoch,
            sources,
            destinations,
            local_shard: local_symbol,
            base_shards: Vec::from_iter(base_symbol.map(|symbol| (symbol_index, symbol))),
            expected_digest: None,
            pace: match request.pace {
                Pace::InWaits(timeout) => Pace::InWaits(timeout / layout.codeword_count),
                pace => pace,
            },
            // A later restart would also lose the finished codewords.
            can_replace_source: request.can_replace_source && codeword <= layout.codeword_count / 4,
            pieces: None,
        };
        let output = layout.get_symbol(codeword, output_index);
        let pool = match output {
            Symbol::Slice(_) => &slice_pool,
            Symbol::Piece(_) if output_index < layout.worker_count => {
                resources.pool.get_piece_pool()
            }
            Symbol::Piece(_) => &resources.pool,
        };
        let result = run_transfer(resources, pool, max_rate, &codeword_request, lanes).await;
        let completion = result.map_err(|error| match error {
            TransferError::BaseShardCorrupt(_) => TransferError::BaseShardCorrupt(input_index),
            error => error,
        })?;
        digests.push(completion.stripe_digest);
        changed_bytes += completion.changed_bytes;
        duration += completion.duration;
        match (output, completion.shard) {
            (Symbol::Slice(slice), Some(symbol)) => {
                assembler.add_slice(resources, slice, &symbol, lanes).await?
            }
            (_, piece) => pieces.extend(piece),
        }
    }
    let stripe_digest = combine_manifest_digests(digests);
    check_stripe_digest(request, stripe_digest)?;
    Ok(Completion { shard: assembler.finish()?, pieces, stripe_digest, changed_bytes, duration })
}
