//! The simulated program: a ring of ranks, each of which mixes its value with its neighbors'.

use respare_coding::compute_checksum;
use respare_types::ranks::RankFailureKind;

use crate::Time;

#[derive(Clone, Copy, Debug)]
pub struct Program {
    pub rank_count: u32,
    pub step_count: u64,
    pub step_time: Time,
    /// Uncoupled ranks never wait for each other, so they can be any number of steps apart.
    pub is_coupled: bool,
    /// How a rank fails when its neighbor has died, as MPI ranks do. With `None` it waits.
    pub reaction_to_dead_peer: Option<RankFailureKind>,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug)]
pub enum Defect {
    /// `rank` fails whenever it computes `step`.
    Fails { rank: u32, step: u64, kind: RankFailureKind },
    /// From `step` on, a message of `rank` is in flight at every checkpoint call.
    LeavesMessageInFlight { rank: u32, step: u64 },
    /// From `step` on, all workers but the first pass a step number that is too high.
    MiscountsSteps { step: u64 },
    /// The output of `step` and later steps cannot be sealed.
    FillsDisk { step: u64 },
}

impl Program {
    pub fn get_initial_value(rank: u32) -> u64 {
        u64::from(rank)
    }

    pub fn compute_value(value: u64, [left, right]: [u64; 2]) -> u64 {
        compute_checksum([value, left, right].map(u64::to_le_bytes).as_flattened())
    }

    /// Returns the longest time between two turns of a rank. Their mean distance is `step_time`.
    pub fn get_max_step_time(&self) -> Time {
        self.step_time * 3 / 2
    }

    pub fn get_neighbors(&self, rank: u32) -> [u32; 2] {
        match self.is_coupled {
            true => [(rank + self.rank_count - 1) % self.rank_count, (rank + 1) % self.rank_count],
            false => [rank; 2],
        }
    }

    /// Returns the values of a run without failures, by rank and step.
    pub fn compute_reference(&self) -> Vec<Vec<u64>> {
        let mut values: Vec<_> =
            (0..self.rank_count).map(|rank| vec![Self::get_initial_value(rank)]).collect();
        for step in 0..self.step_count as usize {
            for rank in 0..self.rank_count {
                let neighbors = self.get_neighbors(rank).map(|peer| values[peer as usize][step]);
                let own_values = &mut values[rank as usize];
                own_values.push(Self::compute_value(own_values[step], neighbors));
            }
        }
        values
    }
}
