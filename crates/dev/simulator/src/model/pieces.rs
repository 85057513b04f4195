//! A transfer in a stripe whose workers hold parity. A segment is one byte here.

use respare_types::Peer;
use respare_types::pieces::{Codeword, PieceLayout, Slice, Symbol};
use respare_types::transfer::{Participant, TransferRequest, combine_manifest_digests};

use super::data_plane::{Outcomes, Requests, compute_results};
use super::shard::{Shard, ShardHandle};

pub fn select_slice(bytes: &[u8], Slice { index, count }: Slice) -> Vec<u8> {
    bytes.iter().copied().skip(index).step_by(count).collect()
}

fn join_slices(slices: &[Vec<u8>]) -> Vec<u8> {
    let length = slices.iter().map(Vec::len).sum();
    (0..length).map(|index| slices[index % slices.len()][index / slices.len()]).collect()
}

fn find_shard_index(participants: [&[Participant]; 2], peer: Peer) -> u32 {
    let own = participants.into_iter().flatten().find(|participant| participant.peer == peer);
    own.expect("contract: a transfer without a role").shard_index
}

/// Returns the request of `peer` for one codeword, unless its input is corrupt.
fn create_codeword_request(
    request: &TransferRequest<ShardHandle>,
    peer: Peer,
    codeword: u32,
) -> Option<TransferRequest<ShardHandle>> {
    let pieces = request.pieces.as_ref().expect("contract: a participant lacks the layout");
    let shard_index = find_shard_index([&request.sources, &request.destinations], peer);
    let get_symbol = |shard: Option<&ShardHandle>, held: &[ShardHandle]| match pieces
        .layout
        .get_symbol(codeword, shard_index)
    {
        Symbol::Slice(slice) => {
            Some(Shard::new(select_slice(&shard?.read_verified()?, slice), Vec::new()))
        }
        Symbol::Piece(index) => held.get(index).cloned(),
    };
    let Codeword { sources, destinations } = pieces.layout.plan_codeword(codeword, request);
    let local_shard = match sources.iter().any(|source| source.peer == peer) {
        true => Some(get_symbol(request.local_shard.as_ref(), &pieces.local_pieces)?),
        false => None,
    };
    let base = get_symbol(request.base_shards.first().map(|base| &base.1), &pieces.base_pieces);
    let symbol_index = pieces.layout.get_symbol_index(codeword, shard_index);
    Some(TransferRequest {
        sources,
        destinations,
        local_shard,
        base_shards: Vec::from_iter(base.map(|base| (symbol_index, base))),
        expected_digest: None,
        pieces: None,
        ..*request
    })
}

/// Like `compute_results`, for `own` with `layout`.
pub fn compute_codewords(
    layout: &PieceLayout,
    own: &TransferRequest<ShardHandle>,
    requests: &Requests,
) -> Option<Outcomes> {
    let mut codewords = Vec::new();
    for codeword in 0..layout.codeword_count {
        let requests = requests.iter().map(|(peer, request)| {
            Some((*peer, create_codeword_request(request, *peer, codeword)?))
        });
        let requests: Vec<_> = requests.collect::<Option<_>>()?;
        let requests = Vec::from_iter(requests.iter().map(|(peer, request)| (*peer, request)));
        codewords.push(compute_results(requests[0].1, &requests)?);
    }
    let digest = combine_manifest_digests(codewords.iter().map(|it| it[0].1.stripe_digest));
    let is_expected = own.expected_digest.is_none_or(|expected| expected == digest);
    assert!(is_expected, "P1: the sources of transfer {} are not the saved shards", own.id);

    let mut outcomes = codewords[0].clone();
    for (peer, outcome) in &mut outcomes {
        let shard_index = find_shard_index([&own.destinations, &own.sources], *peer);
        let mut slices = Vec::new();
        for (codeword, results) in (0..).zip(&codewords) {
            let results = results.iter().filter(|(other, _)| other == peer);
            for symbol in results.filter_map(|(_, result)| result.shard.clone()) {
                match layout.get_symbol(codeword, shard_index) {
                    Symbol::Slice(_) => slices.push(symbol.read_verified()?),
                    Symbol::Piece(_) => outcome.pieces.push(symbol),
                }
            }
        }
        outcome.shard = (!slices.is_empty()).then(|| Shard::new(join_slices(&slices), Vec::new()));
        outcome.stripe_digest = digest;
    }
    Some(outcomes)
}
