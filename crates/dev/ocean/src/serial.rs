//! Runs every subdomain of a decomposition in one thread, for tests and experiments.

use std::collections::HashMap;

use crate::Subdomain;
use crate::decomposition::Decomposition;
use crate::diagnostics::{add_totals, hash_fields, hash_globals, integrate_fields};
use crate::grid::Grid;
use crate::physics::{Extrema, Forcing, Globals, combine_extrema};

pub struct SerialModel {
    pub grid: Grid,
    pub globals: Globals,
    pub subdomains: Vec<Subdomain>,
    /// The fields of each subdomain.
    pub fields: Vec<Vec<f64>>,
}

impl SerialModel {
    /// Creates one subdomain for each entry of `weights`.
    pub fn new(grid: Grid, weights: &[u64], forcing: Forcing) -> Self {
        let decomposition = Decomposition::new(grid, weights.to_vec());
        let subdomains: Vec<_> =
            (0..weights.len()).map(|rank| Subdomain::new(&decomposition, rank, forcing)).collect();
        let create_fields = |subdomain: &Subdomain| {
            let mut fields = vec![0.0; subdomain.tile.value_count];
            subdomain.initialize_fields(&mut fields);
            fields
        };
        let fields = subdomains.iter().map(create_fields).collect();
        Self { grid, globals: Globals::INITIAL, subdomains, fields }
    }

    pub fn run_steps(&mut self, step_count: u64) -> anyhow::Result<()> {
        (0..step_count).try_for_each(|_| self.run_step_with(Subdomain::advance_step))
    }

    pub fn run_step_with(
        &mut self,
        advance: fn(&mut Subdomain, &Globals, &mut [f64]) -> Extrema,
    ) -> anyhow::Result<()> {
        self.exchange_halos();
        let extrema = std::iter::zip(&mut self.subdomains, &mut self.fields)
            .map(|(subdomain, fields)| advance(subdomain, &self.globals, fields))
            .fold(Extrema::default(), combine_extrema);
        self.globals.advance_step(&self.grid, extrema)
    }

    fn exchange_halos(&mut self) {
        let (mut messages, mut receives) = (HashMap::new(), Vec::new());
        for (rank, subdomain) in self.subdomains.iter_mut().enumerate() {
            for exchange in subdomain.prepare_exchanges(&self.fields[rank]) {
                messages.insert((rank, exchange.rank), exchange.outgoing);
                receives.push(((exchange.rank, rank), exchange.incoming));
            }
        }
        for (ranks, buffer) in receives {
            buffer.copy_from_slice(messages[&ranks]);
        }
    }

    pub fn iterate_subdomains(&self) -> impl Iterator<Item = (&Subdomain, &[f64])> {
        self.subdomains.iter().zip(self.fields.iter().map(Vec::as_slice))
    }

    /// Returns the value of `field` in a cell, or `None` on land.
    pub fn get_value(&self, field: usize, column: i64, row: i64) -> Option<f64> {
        self.iterate_subdomains().find_map(|(subdomain, fields)| {
            Some(fields[subdomain.tile.find_span(column, row)?.get_index(field, column)])
        })
    }

    /// Returns the sum of [`integrate_fields`] over the ocean.
    pub fn integrate_fields(&self) -> [f64; 4] {
        self.iterate_subdomains()
            .map(|(subdomain, fields)| integrate_fields(subdomain, fields))
            .fold([0.0; 4], add_totals)
    }

    /// Returns the digest that `respare-ocean` prints.
    pub fn compute_digest(&self) -> u64 {
        self.iterate_subdomains()
            .map(|(subdomain, fields)| hash_fields(subdomain, fields))
            .fold(hash_globals(&self.globals), u64::wrapping_add)
    }
}
