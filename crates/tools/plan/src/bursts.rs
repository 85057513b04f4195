//! The share of the failures that end a job if they come in bursts, like those of a public trace.
//!
//! The trace is InfiniteHBD's: 400 nodes over 348 days, with the faults that start within 60 s as one
//! burst. The job's nodes are a random part of that cluster. See journal/four-parity-rows.md.

use respare_types::Layout;
use statrs::distribution::{Discrete, DiscreteCDF, Hypergeometric};

const TRACE_NODE_COUNT: u64 = 400;
/// The nodes of a burst, and how often that size occurs.
const BURST_COUNTS: [(u64, f64); 8] =
    [(1, 468.0), (2, 24.0), (3, 6.0), (4, 4.0), (5, 1.0), (6, 1.0), (9, 1.0), (14, 1.0)];

/// Returns the share of the bursts that hit `layout` in which a stripe loses more members than it has
/// parity rows. The stripes count as independent.
pub fn compute_fatal_burst_fraction(layout: Layout) -> f64 {
    let member_count = u64::from(layout.get_member_count());
    let stripe_count = layout.get_stripe_count();
    let (mut hit_count, mut fatal_count) = (0.0, 0.0);
    for (size, count) in BURST_COUNTS {
        let get_losses = |node_count| {
            Hypergeometric::new(TRACE_NODE_COUNT.max(member_count), node_count, size)
                .expect("the cluster includes the job and the burst")
        };
        let stripe_losses = get_losses(member_count.div_ceil(stripe_count.into()));
        let survival = stripe_losses.cdf(layout.get_row_count().into()).min(1.0);
        fatal_count += count * (1.0 - survival.powf(stripe_count.into()));
        hit_count += count * (1.0 - get_losses(member_count).pmf(0));
    }
    (fatal_count / hit_count).min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentages are those of 2,000 replays of the trace on random nodes.
    #[test]
    fn the_fractions_match_a_replay_of_the_trace() {
        for (rank_count, stripe_width, parity_count, expected_percent) in [
            (128, 64, 2, 0.78),
            (128, 64, 3, 0.26),
            (128, 64, 4, 0.09),
            (128, 128, 4, 0.38),
            (384, 64, 2, 0.58),
            (372, 62, 4, 0.08),
        ] {
            let layout = Layout {
                rank_count,
                ranks_per_node: 1,
                rank_groups: Default::default(),
                stripe_width,
                parity_count,
                extra_row_count: 0,
                spare_count: 0,
            };
            let ratio = 100.0 * compute_fatal_burst_fraction(layout) / expected_percent;
            assert!((0.85..1.15).contains(&ratio), "{ratio} for {layout:?}");
        }
    }
}
