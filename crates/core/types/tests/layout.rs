//! The mapping of ranks to workers and of workers to stripes.

use proptest::prelude::*;
use respare_types::{Layout, LayoutError, Rank, RankGroup};

fn create_layout(options: [u32; 5]) -> Layout {
    let [rank_count, ranks_per_node, stripe_width, parity_count, spare_count] = options;
    let rank_groups = Default::default();
    Layout {
        rank_count,
        ranks_per_node,
        rank_groups,
        stripe_width,
        parity_count,
        extra_row_count: 0,
        spare_count,
    }
}

fn generate_layout() -> impl Strategy<Value = Layout> {
    let group = (1..500u32, 1..40u32)
        .prop_map(|(rank_count, ranks_per_node)| RankGroup { rank_count, ranks_per_node });
    (prop::collection::vec(group, 1..4), 1..40u32, 0..5u32).prop_map(
        |(groups, stripe_width, parity_count)| {
            let RankGroup { rank_count, ranks_per_node } = groups[0];
            let layout = create_layout([rank_count, ranks_per_node, stripe_width, parity_count, 0]);
            if groups.len() == 1 { layout } else { layout.with_rank_groups(&groups) }
        },
    )
}

/// Generates small values, values near the limits and arbitrary ones.
fn generate_option() -> impl Strategy<Value = u32> {
    prop_oneof![0..300u32, 0..=Layout::MAX_RANK_COUNT + 1, any::<u32>(), Just(u32::MAX)]
}

proptest! {
    #[test]
    fn workers_partition_the_ranks(layout in generate_layout()) {
        let workers = Vec::from_iter((0..layout.get_worker_count()).map(|index| layout.get_worker_ranks(index)));
        prop_assert!(workers.iter().cloned().flatten().eq(0..layout.rank_count));
        let mut rank_counts = layout.list_worker_runs().into_iter().flat_map(|(workers, count)| workers.map(move |_| count));
        for group in layout.list_rank_groups() {
            for ranks in Vec::from_iter(0..group.rank_count).chunks(group.ranks_per_node as usize) {
                prop_assert_eq!(rank_counts.next(), Some(ranks.len() as u32));
            }
        }
        for (index, mut ranks) in (0..).zip(workers) {
            prop_assert!((1..=layout.ranks_per_node as usize).contains(&ranks.len()));
            prop_assert!(ranks.all(|rank| layout.get_worker_index(Rank(rank)) == index));
        }
    }

    #[test]
    fn stripes_partition_the_workers_evenly(layout in generate_layout()) {
        let stripes = Vec::from_iter((0..layout.get_stripe_count()).map(|stripe| layout.get_stripe_workers(stripe)));
        prop_assert!(stripes.iter().cloned().flatten().eq(0..layout.get_worker_count()));
        prop_assert!(stripes.is_sorted_by(|first, second| first.len() >= second.len()));
        let (widest, narrowest) = (stripes[0].len() as u32, stripes[stripes.len() - 1].len() as u32);
        prop_assert!(widest <= layout.stripe_width && widest - narrowest <= 1 && narrowest >= 1);
        let voter_candidate_count = widest + layout.parity_count + layout.get_extra_voter_count();
        prop_assert_eq!(voter_candidate_count, (widest + layout.parity_count).max(2 * layout.parity_count + 1));
    }

    #[test]
    fn validation_accepts_exactly_the_layouts_within_the_limits(options in prop::array::uniform5(generate_option())) {
        let layout = create_layout(options);
        let [ranks, per_node, width, parity, spares] = options.map(u64::from);
        let is_valid = ranks.min(per_node).min(width) > 0 && width + parity <= 256 && ranks <= 1 << 20 && {
            let workers = ranks.div_ceil(per_node);
            workers + workers.div_ceil(width) * parity + spares <= 8192
        };
        prop_assert_eq!(layout.validate().is_ok(), is_valid);
    }
}

#[test]
fn errors_name_the_option() {
    let valid = create_layout([64, 4, 16, 2, 4]);
    assert_eq!(valid.validate(), Ok(()));
    assert_eq!(Layout { rank_count: 0, ..valid }.validate(), Err(LayoutError::Zero("--ranks")));
    let expected = LayoutError::StripeTooWide { stripe_width: 255, parity_count: 2 };
    assert_eq!(Layout { stripe_width: 255, ..valid }.validate(), Err(expected));
    let expected = LayoutError::TooLarge { option: "--spares", value: 8193, limit: 8192 };
    assert_eq!(Layout { spare_count: 8193, ..valid }.validate(), Err(expected));
}

#[test]
fn automatic_stripes_are_as_wide_as_the_failure_domains_allow() {
    let layout = create_layout([128, 1, 64, 2, 4]);
    let count_stripes = |domain_size, node_count| {
        layout.choose_stripe_width(domain_size, node_count).get_stripe_count()
    };
    assert_eq!([1, 2, 3, 4, 8, 16, 17].map(|size| count_stripes(size, 200)), [2, 2, 3, 4, 8, 8, 2]);
    // 6 stripes would take the spares, so each of 3 stripes gets two nodes of a domain.
    assert_eq!(count_stripes(6, 140), 3);
}
