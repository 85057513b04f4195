//! The initial assignment of nodes to stripes, which keeps failure domains apart.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use respare_types::Layout;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement<N> {
    /// For each stripe, its workers and then its parity nodes.
    pub stripes: Vec<Vec<N>>,
    /// Nodes that only vote. They count as members of stripe 0.
    pub extra_voters: Vec<N>,
}

/// Assigns `nodes`, given with their failure domains, to the stripes of `layout`.
///
/// The first node becomes the last member of stripe 0. No stripe has two nodes of one domain if
/// any placement avoids that: each stripe, widest first, draws from the domains with the most nodes
/// left (the construction of the Gale-Ryser theorem). Nodes without a domain are assumed
/// to fail with their neighbors in `nodes`, and go to the stripes in turn. Returns `None` if there
/// are too few nodes.
pub fn place_nodes<N: Copy>(layout: &Layout, nodes: &[(N, Option<&str>)]) -> Option<Placement<N>> {
    let mut domains: Vec<VecDeque<N>> = Vec::new();
    let mut domain_indexes = BTreeMap::new();
    for (node, label) in interleave_nodes(layout, nodes)? {
        let next_index = domains.len();
        let index =
            label.map_or(next_index, |label| *domain_indexes.entry(label).or_insert(next_index));
        domains.resize_with(next_index.max(index + 1), VecDeque::new);
        domains[index].push_back(node);
    }

    let mut placement = Placement { stripes: Vec::new(), extra_voters: Vec::new() };
    for stripe in 0..layout.get_stripe_count() {
        let (member_count, extra_count) = count_stripe_nodes(layout, stripe);
        let mut use_counts = vec![0; domains.len()];
        let mut members = Vec::new();
        while members.len() < member_count + extra_count {
            let index = match (stripe, members.is_empty()) {
                (0, true) => 0,
                _ => (0..domains.len())
                    .filter(|&index| !domains[index].is_empty())
                    .min_by_key(|&index| (use_counts[index], Reverse(domains[index].len())))?,
            };
            members.push(domains.get_mut(index)?.pop_front()?);
            use_counts[index] += 1;
        }
        if stripe == 0 {
            placement.extra_voters = members.split_off(member_count);
            members.rotate_left(1);
        }
        placement.stripes.push(members);
    }
    Some(placement)
}

/// Returns the numbers of shard holders and of extra voters in `stripe`.
fn count_stripe_nodes(layout: &Layout, stripe: u32) -> (usize, usize) {
    let extra_count = if stripe == 0 { layout.get_extra_voter_count() } else { 0 };
    (layout.get_stripe_workers(stripe).len() + layout.parity_count as usize, extra_count as usize)
}

/// Deals `nodes` to the stripes in turn, and returns them stripe by stripe, followed by the rest.
fn interleave_nodes<T: Copy>(layout: &Layout, nodes: &[T]) -> Option<Vec<T>> {
    let mut positions = Vec::new();
    for stripe in 0..layout.get_stripe_count() {
        let (member_count, extra_count) = count_stripe_nodes(layout, stripe);
        positions.extend((0..member_count + extra_count).map(|round| (round, stripe)));
    }
    positions.sort_unstable();
    let (placed, rest) = nodes.split_at_checked(positions.len())?;
    let mut placed = Vec::from_iter(positions.into_iter().zip(placed));
    placed.sort_by_key(|&((_, stripe), _)| stripe);
    Some(placed.into_iter().map(|(_, node)| node).chain(rest).copied().collect())
}

/// Returns the most nodes that share a failure domain.
pub(crate) fn get_max_domain_size<N>(nodes: &[(N, Option<&str>)]) -> u32 {
    let mut sizes = BTreeMap::new();
    for label in nodes.iter().filter_map(|&(_, label)| label) {
        *sizes.entry(label).or_insert(0) += 1;
    }
    sizes.into_values().max().unwrap_or(1)
}
