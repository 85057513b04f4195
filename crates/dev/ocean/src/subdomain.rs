//! One rank's part of the ocean: its tile, its halos and its row buffers.

use crate::decomposition::Decomposition;
use crate::grid::Grid;
use crate::initialization::initialize_fields;
use crate::patch::Patch;
use crate::physics::{Extrema, Forcing, Globals};
use crate::sweep::{HALO_WIDTH, Sweep};

/// The cells that are exchanged with one adjacent rank. A patch that is all land has no values.
struct Neighbor {
    rank: usize,
    outgoing: Patch,
    incoming: Patch,
    send_buffer: Vec<f64>,
    halo: Vec<f64>,
}

/// One step's messages to and from an adjacent rank.
pub struct HaloExchange<'a> {
    pub rank: usize,
    pub outgoing: &'a [f64],
    /// The buffer for that rank's `outgoing` values.
    pub incoming: &'a mut [f64],
}

/// Holds nothing that lasts from one step to the next, so it needs no protection. The fields are
/// the caller's array of `tile.value_count` values.
pub struct Subdomain {
    pub grid: Grid,
    pub tile: Patch,
    neighbors: Vec<Neighbor>,
    sweep: Sweep,
}

impl Subdomain {
    pub fn new(decomposition: &Decomposition, rank: usize, forcing: Forcing) -> Self {
        let grid = decomposition.grid;
        let tile = Patch::new(&grid, decomposition.get_tile(rank));
        let extent = tile.rectangle.expand(HALO_WIDTH);
        let mut neighbors = Vec::new();
        for (other_rank, other) in decomposition.find_tiles(&extent.rows) {
            let incoming = extent.intersect(&other);
            let outgoing = other.expand(HALO_WIDTH).intersect(&tile.rectangle);
            if other_rank != rank && !incoming.is_empty() && !outgoing.is_empty() {
                let [incoming, outgoing] = [incoming, outgoing].map(|part| Patch::new(&grid, part));
                let [halo, send_buffer] =
                    [&incoming, &outgoing].map(|part| vec![0.0; part.value_count]);
                neighbors.push(Neighbor {
                    rank: other_rank,
                    outgoing,
                    incoming,
                    send_buffer,
                    halo,
                });
            }
        }
        let sweep = Sweep::new(grid, forcing, &tile);
        Self { grid, tile, neighbors, sweep }
    }

    pub fn initialize_fields(&self, fields: &mut [f64]) {
        initialize_fields(&self.grid, &self.tile, fields);
    }

    /// Packs the edges of `fields`. The caller performs the exchanges before it calls `advance`.
    pub fn prepare_exchanges(&mut self, fields: &[f64]) -> impl Iterator<Item = HaloExchange<'_>> {
        self.neighbors.iter_mut().map(|neighbor| {
            self.tile.extract_values(fields, &neighbor.outgoing, &mut neighbor.send_buffer);
            let Neighbor { rank, send_buffer, halo, .. } = neighbor;
            HaloExchange { rank: *rank, outgoing: send_buffer, incoming: halo }
        })
    }

    /// Advances `fields` by one step, with the CPU's widest vectors.
    pub fn advance_step(&mut self, globals: &Globals, fields: &mut [f64]) -> Extrema {
        advance_vectorized(self, globals, fields)
    }

    /// Like `advance`, with only the instructions that the caller is compiled for.
    #[inline(always)]
    pub fn advance_without_dispatch(&mut self, globals: &Globals, fields: &mut [f64]) -> Extrema {
        let halos: Vec<_> =
            self.neighbors.iter().map(|neighbor| (&neighbor.incoming, &*neighbor.halo)).collect();
        self.sweep.advance_step(globals, &self.tile, &halos, fields)
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn advance_vectorized(subdomain: &mut Subdomain, globals: &Globals, fields: &mut [f64]) -> Extrema {
    subdomain.advance_without_dispatch(globals, fields)
}
