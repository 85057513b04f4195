//! The codewords of a stripe whose workers hold parity rows that have no node.
//!
//! With d such rows, the first workers form groups of d. Group c holds those rows of codeword c,
//! and every other worker contributes one *slice* of its shard to it. A row of one codeword is a
//! *piece*. Each member of the stripe thus has exactly one symbol of each codeword, so any k - d
//! members determine all others. See journal/parity-on-workers.md.

use serde::{Deserialize, Serialize};

use crate::transfer::{Participant, TransferRequest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceLayout {
    pub worker_count: u32,
    /// The shard indexes of the parity rows that the workers hold; at least one.
    pub rows: Vec<u32>,
    /// From 2 to `worker_count / rows.len()`.
    pub codeword_count: u32,
}

/// Every `count`-th segment of a worker's shard, starting with segment `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    pub index: usize,
    pub count: usize,
}

/// What a member has of one codeword.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symbol {
    Slice(Slice),
    /// An index into the member's pieces.
    Piece(usize),
}

/// The part of a transfer that concerns one codeword. Its participants have symbol indexes in place
/// of shard indexes: the k - d slices, then the parity rows.
pub struct Codeword {
    pub sources: Vec<Participant>,
    pub destinations: Vec<Participant>,
}

impl PieceLayout {
    /// Returns the symbol of `codeword` on the holder of `shard_index`.
    pub fn get_symbol(&self, codeword: u32, shard_index: u32) -> Symbol {
        let group = shard_index / self.rows.len() as u32;
        if shard_index >= self.worker_count {
            Symbol::Piece(codeword as usize)
        } else if group == codeword {
            Symbol::Piece(0)
        } else {
            Symbol::Slice(Slice {
                index: (codeword - u32::from(group < codeword)) as usize,
                count: (self.codeword_count - u32::from(group < self.codeword_count)) as usize,
            })
        }
    }

    /// Returns the index of that symbol in `codeword`.
    pub fn get_symbol_index(&self, codeword: u32, shard_index: u32) -> u32 {
        let row_count = self.rows.len() as u32;
        match shard_index.checked_sub(codeword * row_count) {
            None => shard_index,
            Some(offset) => self.rows.get(offset as usize).unwrap_or(&shard_index) - row_count,
        }
    }

    /// Returns what `request` computes of `codeword`.
    pub fn plan_codeword<S>(&self, codeword: u32, request: &TransferRequest<S>) -> Codeword {
        let is_encoding = request.expected_digest.is_none();
        let (holders, sources): (Vec<_>, Vec<_>) = request.sources.iter().partition(|source| {
            is_encoding && matches!(self.get_symbol(codeword, source.shard_index), Symbol::Piece(_))
        });
        assert_eq!(sources.len() + self.rows.len(), self.worker_count as usize);
        let renumber_participant = |&Participant { shard_index, peer }| Participant {
            shard_index: self.get_symbol_index(codeword, shard_index),
            peer,
        };
        let destinations = holders.into_iter().chain(&request.destinations);
        Codeword {
            sources: sources.into_iter().map(renumber_participant).collect(),
            destinations: destinations.map(renumber_participant).collect(),
        }
    }
}
