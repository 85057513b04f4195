//! Compares the placement with an exhaustive search.

use std::collections::BTreeSet;

use proptest::prelude::*;
use respare_protocol::placement::{Placement, place_nodes};
use respare_types::Layout;

const LABELS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];

fn create_layout(worker_count: u32, stripe_width: u32, parity_count: u32) -> Layout {
    Layout {
        rank_count: worker_count,
        ranks_per_node: 1,
        rank_groups: Default::default(),
        stripe_width,
        parity_count,
        extra_row_count: 0,
        spare_count: 0,
    }
}

/// Returns the members of each stripe, with the extra voters in stripe 0.
fn get_groups(mut placement: Placement<usize>) -> Vec<Vec<usize>> {
    placement.stripes[0].append(&mut placement.extra_voters);
    placement.stripes
}

fn get_group_sizes(layout: &Layout) -> Vec<u32> {
    let stripes = 0..layout.get_stripe_count();
    let mut sizes = Vec::from_iter(
        stripes.map(|stripe| layout.get_stripe_workers(stripe).len() as u32 + layout.parity_count),
    );
    sizes[0] += layout.get_extra_voter_count();
    sizes
}

/// Returns whether groups of `group_sizes` can each be drawn from different domains.
fn can_separate(group_sizes: &[u32], domain_sizes: [u32; LABELS.len()]) -> bool {
    let Some((&size, other_sizes)) = group_sizes.split_first() else { return true };
    (0..1u32 << LABELS.len()).filter(|subset| subset.count_ones() == size).any(|subset| {
        let is_chosen = |domain: usize| subset >> domain & 1;
        (0..LABELS.len()).all(|domain| domain_sizes[domain] >= is_chosen(domain))
            && can_separate(
                other_sizes,
                std::array::from_fn(|domain| domain_sizes[domain] - is_chosen(domain)),
            )
    })
}

/// Generates a layout and the domain indexes of enough nodes for it.
fn generate_cluster() -> impl Strategy<Value = (Layout, Vec<usize>)> {
    (1..=3u32, 1..=3u32, 0..=2u32, 0..=3usize, 1..=LABELS.len()).prop_flat_map(
        |(stripe_count, stripe_width, parity_count, spare_count, domain_count)| {
            (1..=stripe_count * stripe_width).prop_flat_map(move |worker_count| {
                let layout = create_layout(worker_count, stripe_width, parity_count);
                let node_count =
                    get_group_sizes(&layout).iter().sum::<u32>() as usize + spare_count;
                (Just(layout), prop::collection::vec(0..domain_count, node_count))
            })
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn separates_domains_whenever_any_placement_does((layout, domains) in generate_cluster()) {
        let nodes = Vec::from_iter(domains.iter().map(|&domain| Some(LABELS[domain])).enumerate());
        let placement = place_nodes(&layout, &nodes).unwrap();
        prop_assert_eq!(placement.stripes[0].last(), Some(&0));
        let (groups, sizes) = (get_groups(placement), get_group_sizes(&layout));
        prop_assert!(groups.iter().map(|group| group.len() as u32).eq(sizes.iter().copied()));
        let placed = BTreeSet::from_iter(groups.iter().flatten());
        prop_assert_eq!(placed.len() as u32, sizes.iter().sum::<u32>());

        let count_domains = |group: &[usize]| BTreeSet::from_iter(group.iter().map(|&node| domains[node])).len();
        let is_separated = groups.iter().all(|group| count_domains(group) == group.len());
        let count_nodes = |domain| domains.iter().filter(|&&other| other == domain).count() as u32;
        prop_assert_eq!(is_separated, can_separate(&sizes, std::array::from_fn(count_nodes)));
    }
}

#[test]
fn spreads_neighboring_unlabelled_nodes_over_the_stripes() {
    let nodes = Vec::from_iter((0..8).map(|node| (node, None)));
    let placement = place_nodes(&create_layout(5, 4, 1), &nodes).unwrap();
    assert_eq!(get_groups(placement), [vec![2, 4, 6, 0], vec![1, 3, 5]]);
}

#[test]
fn spreads_a_stripe_evenly_over_too_few_domains() {
    let nodes = Vec::from_iter((0..12).map(|node| (node, Some(LABELS[node / 4]))));
    for group in get_groups(place_nodes(&create_layout(8, 4, 2), &nodes).unwrap()) {
        let count_members = |domain| group.iter().filter(|&&node| node / 4 == domain).count();
        assert_eq!([0, 1, 2].map(count_members), [2, 2, 2]);
    }
}

#[test]
fn refuses_too_few_nodes() {
    for node_count in 0..5 {
        let nodes = Vec::from_iter((0..node_count).map(|node| (node, None)));
        assert_eq!(place_nodes(&create_layout(1, 1, 2), &nodes), None);
    }
}
