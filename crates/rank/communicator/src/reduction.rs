//! Reductions whose order of operations depends on the rank count alone.
//!
//! The ranks form a power-of-two number of contiguous groups. Each group reduces to its first rank,
//! the leader, along a binomial tree. The leaders then combine along a perfect binary tree. The
//! operand of the lower ranks is always on the left. All algorithms here evaluate that expression.

use bytemuck::Pod;
use respare_types::Rank;

use crate::communicator::Communicator;
use crate::error::Result;
use crate::tree::BinomialTree;

/// Recursive doubling halves the latency of a tree but sends `n log n` messages, so it is limited
/// to this many leaders. Changing the value changes the bits of floating-point sums.
const MAX_GROUP_COUNT: u32 = 32;
/// From this length on, partners each combine half of the elements.
const MIN_SPLIT_BYTES: usize = 8 << 10;

/// One rank's position among the groups.
#[derive(Clone, Copy)]
struct Grouping {
    rank_count: u32,
    group_count: u32,
    group_index: u32,
}

impl Grouping {
    fn new(rank: Rank, rank_count: u32) -> Self {
        let group_count = MAX_GROUP_COUNT.min(1 << rank_count.ilog2());
        let scaled_rank = (u64::from(rank.0) + 1) * u64::from(group_count) - 1;
        Self { rank_count, group_count, group_index: (scaled_rank / u64::from(rank_count)) as u32 }
    }

    fn get_leader(self, group_index: u32) -> Rank {
        Rank(
            ((u64::from(group_index) * u64::from(self.rank_count)) >> self.group_count.ilog2())
                as u32,
        )
    }

    fn get_member(self, member_index: u32) -> Rank {
        Rank(self.get_leader(self.group_index).0 + member_index)
    }

    fn get_member_tree(self, rank: Rank) -> BinomialTree {
        let (first, end) = (self.get_member(0), self.get_leader(self.group_index + 1));
        BinomialTree::new(rank.0 - first.0, end.0 - first.0)
    }
}

/// One running reduction.
struct Reduction<'a, T, F> {
    communicator: &'a mut Communicator,
    grouping: Grouping,
    /// As long as the reduced slice.
    operand: &'a mut [T],
    combine: F,
}

impl Communicator {
    /// Replaces each element of `values`, on every rank, with its combination over all ranks. The
    /// result has the same bits on every rank and for every placement of ranks on nodes.
    pub fn all_reduce<T: Pod>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result {
        let rank = self.get_rank();
        self.run_reduction(values.len(), combine, |reduction| {
            let grouping = reduction.grouping;
            let tree = grouping.get_member_tree(rank);
            reduction.reduce_in_tree(tree, |index| grouping.get_member(index), values)?;
            if tree.get_parent().is_none() {
                reduction.combine_leaders(1, values)?;
            }
            reduction.communicator.broadcast_in_tree(
                tree,
                |index| grouping.get_member(index),
                values,
            )
        })
    }

    /// Returns the combination of `value` over all ranks, as `all_reduce` computes it.
    pub fn all_reduce_value<T: Pod>(&mut self, value: T, combine: impl Fn(T, T) -> T) -> Result<T> {
        let mut values = [value];
        self.all_reduce(&mut values, combine)?;
        Ok(values[0])
    }

    /// Returns the result of `all_reduce`, bit for bit, at `root`, and `None` at the other ranks.
    pub fn reduce<T: Pod>(
        &mut self,
        root: Rank,
        values: &[T],
        combine: impl Fn(T, T) -> T,
    ) -> Result<Option<Vec<T>>> {
        self.validate_rank(root)?;
        let (rank, mut values) = (self.get_rank(), values.to_vec());
        self.run_reduction(values.len(), combine, |reduction| {
            let grouping = reduction.grouping;
            let tree = grouping.get_member_tree(rank);
            reduction.reduce_in_tree(tree, |index| grouping.get_member(index), &mut values)?;
            if tree.get_parent().is_some() {
                return Ok(());
            }
            let tree = BinomialTree::new(grouping.group_index, grouping.group_count);
            reduction.reduce_in_tree(tree, |index| grouping.get_leader(index), &mut values)
        })?;
        if rank.0 == 0 && rank != root {
            self.send_collective(root, &values)?;
        } else if rank.0 != 0 && rank == root {
            self.receive_collective(Rank(0), &mut values)?;
        }
        Ok((rank == root).then_some(values))
    }

    fn run_reduction<T: Pod, F>(
        &mut self,
        length: usize,
        combine: F,
        run: impl FnOnce(&mut Reduction<'_, T, F>) -> Result,
    ) -> Result {
        // Reports an earlier error or a rollback even where the reduction sends no message.
        self.exchange(&mut [], &mut [])?;
        let mut buffer = std::mem::take(&mut self.operand_buffer);
        buffer.resize(buffer.len().max((length + 1) * size_of::<T>()), 0);
        let operand = &mut bytemuck::pod_align_to_mut::<u8, T>(&mut buffer).1[..length];
        let grouping = Grouping::new(self.get_rank(), self.get_rank_count());
        let result = run(&mut Reduction { communicator: self, grouping, operand, combine });
        self.operand_buffer = buffer;
        result
    }
}

impl<T: Pod, F: Fn(T, T) -> T> Reduction<'_, T, F> {
    fn reduce_in_tree(
        &mut self,
        tree: BinomialTree,
        get_member_rank: impl Fn(u32) -> Rank,
        values: &mut [T],
    ) -> Result {
        for child in tree.get_children() {
            self.communicator.receive_collective(get_member_rank(child), self.operand)?;
            self.combine_operand(values, true);
        }
        let Some(parent) = tree.get_parent() else { return Ok(()) };
        self.communicator.send_collective(get_member_rank(parent), values)
    }

    /// Combines `values` with the leader whose group index differs in bit `distance`, and then at
    /// all higher bits.
    fn combine_leaders(&mut self, distance: u32, values: &mut [T]) -> Result {
        if distance == self.grouping.group_count {
            return Ok(());
        }
        let partner = self.grouping.get_leader(self.grouping.group_index ^ distance);
        let is_left = self.grouping.group_index & distance == 0;
        if size_of_val(values) < MIN_SPLIT_BYTES {
            self.communicator.swap_collective(
                partner,
                values,
                &mut self.operand[..values.len()],
            )?;
            self.combine_operand(values, is_left);
            return self.combine_leaders(distance * 2, values);
        }
        let (lower, upper) = values.split_at_mut(values.len() / 2);
        let (kept, given) = if is_left { (lower, upper) } else { (upper, lower) };
        self.communicator.swap_collective(partner, given, &mut self.operand[..kept.len()])?;
        self.combine_operand(kept, is_left);
        self.combine_leaders(distance * 2, kept)?;
        self.communicator.swap_collective(partner, kept, given)
    }

    fn combine_operand(&mut self, values: &mut [T], are_values_left: bool) {
        let pairs = values.iter_mut().zip(&*self.operand);
        if are_values_left {
            pairs.for_each(|(value, operand)| *value = (self.combine)(*value, *operand));
        } else {
            pairs.for_each(|(value, operand)| *value = (self.combine)(*operand, *value));
        }
    }
}
