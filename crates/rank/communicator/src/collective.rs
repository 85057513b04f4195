//! Barrier, broadcast and gather. Each uses a logarithmic number of channels per rank.

use bytemuck::Pod;
use respare_types::Rank;

use crate::communicator::Communicator;
use crate::error::Result;
use crate::message::{Incoming, Outgoing, WireTag};
use crate::tree::BinomialTree;

/// Every rank calls the same collective operations, in the same order and with the same `root`.
impl Communicator {
    /// Returns when every rank has called `barrier`.
    pub fn barrier(&mut self) -> Result {
        self.all_reduce::<u8>(&mut [], |left, _| left)
    }

    /// Replaces `data` on every rank with that of `root`.
    pub fn broadcast<T: Pod>(&mut self, root: Rank, data: &mut [T]) -> Result {
        self.validate_rank(root)?;
        let (rank, rank_count) = (self.get_rank().0, self.get_rank_count());
        let tree = BinomialTree::new((rank + rank_count - root.0) % rank_count, rank_count);
        self.broadcast_in_tree(tree, |index| Rank((index + root.0) % rank_count), data)
    }

    /// Returns, at `root`, the `data` of all ranks concatenated in rank order, and `None` at the
    /// other ranks. The lengths may differ.
    pub fn gather<T: Pod>(&mut self, root: Rank, data: &[T]) -> Result<Option<Vec<T>>> {
        self.validate_rank(root)?;
        let rank = self.get_rank();
        let tree = BinomialTree::new(rank.0, self.get_rank_count());
        let mut values = data.to_vec();
        for child in tree.get_children() {
            self.append_from_rank(Rank(child), &mut values)?;
        }
        let destination = tree.get_parent().map_or(root, Rank);
        if destination != rank {
            self.send_collective(destination, &[size_of_val(&*values) as u64])?;
            self.send_collective(destination, &values)?;
            values.clear();
        }
        if rank == root && root.0 != 0 {
            self.append_from_rank(Rank(0), &mut values)?;
        }
        Ok((rank == root).then_some(values))
    }

    /// Returns, at every rank, the `data` of all ranks concatenated in rank order.
    pub fn all_gather<T: Pod>(&mut self, data: &[T]) -> Result<Vec<T>> {
        let mut values = self.gather(Rank(0), data)?.unwrap_or_default();
        let mut length = [values.len() as u64];
        self.broadcast(Rank(0), &mut length)?;
        values.resize(length[0] as usize, T::zeroed());
        self.broadcast(Rank(0), &mut values)?;
        Ok(values)
    }

    fn append_from_rank<T: Pod>(&mut self, source: Rank, values: &mut Vec<T>) -> Result {
        let mut byte_count = [0_u64];
        self.receive_collective(source, &mut byte_count)?;
        let start = values.len();
        values.resize(start + byte_count[0] as usize / size_of::<T>().max(1), T::zeroed());
        self.receive_collective(source, &mut values[start..])
    }

    pub(crate) fn broadcast_in_tree<T: Pod>(
        &mut self,
        tree: BinomialTree,
        get_member_rank: impl Fn(u32) -> Rank,
        data: &mut [T],
    ) -> Result {
        if let Some(parent) = tree.get_parent() {
            self.receive_collective(get_member_rank(parent), data)?;
        }
        let mut children = tree.get_children().rev();
        children.try_for_each(|child| self.send_collective(get_member_rank(child), data))
    }

    pub(crate) fn send_collective<T: Pod>(&mut self, destination: Rank, data: &[T]) -> Result {
        let send = Outgoing::with_wire_tag(destination, WireTag::COLLECTIVE, data);
        self.exchange(&mut [send], &mut [])
    }

    pub(crate) fn receive_collective<T: Pod>(&mut self, source: Rank, buffer: &mut [T]) -> Result {
        self.exchange(&mut [], &mut [Incoming::with_wire_tag(source, WireTag::COLLECTIVE, buffer)])
    }

    pub(crate) fn swap_collective<T: Pod>(
        &mut self,
        partner: Rank,
        data: &[T],
        buffer: &mut [T],
    ) -> Result {
        self.exchange(
            &mut [Outgoing::with_wire_tag(partner, WireTag::COLLECTIVE, data)],
            &mut [Incoming::with_wire_tag(partner, WireTag::COLLECTIVE, buffer)],
        )
    }
}
