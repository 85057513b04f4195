//! The number of nodes that fail in a given time, when one failure can take several of them.

use statrs::distribution::{Discrete, DiscreteCDF, Poisson};

/// A Poisson process of failures, each of which takes `size` nodes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FailureStream {
    /// Failures per second.
    pub rate: f64,
    pub size: u64,
}

/// Returns the probability that `streams` take at least `count` nodes in `seconds`.
pub(crate) fn compute_tail(streams: &[FailureStream], seconds: f64, count: u64) -> f64 {
    let [stream, others @ ..] = streams else { return f64::from(count == 0) };
    let failures = Poisson::new(stream.rate * seconds).ok().filter(|_| stream.size * count > 0);
    let Some(failures) = failures else { return compute_tail(others, seconds, count) };
    let sufficient_count = count.div_ceil(stream.size);
    let lesser_counts = (0..sufficient_count).filter(|_| !others.is_empty());
    let get_share = |failure_count| match failures.pmf(failure_count) {
        ..NEGLIGIBLE_PROBABILITY => 0.0,
        share => share * compute_tail(others, seconds, count - failure_count * stream.size),
    };
    (failures.sf(sufficient_count - 1) + lesser_counts.map(get_share).sum::<f64>()).min(1.0)
}

/// Returns the probability that `streams` take exactly `count` nodes in `seconds`.
pub(crate) fn compute_mass(streams: &[FailureStream], seconds: f64, count: u64) -> f64 {
    (compute_tail(streams, seconds, count) - compute_tail(streams, seconds, count + 1)).max(0.0)
}

const NEGLIGIBLE_PROBABILITY: f64 = 1e-20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_nodes_fail_by_two_single_failures_or_by_one_pair() {
        let streams = [FailureStream { rate: 0.1, size: 2 }, FailureStream { rate: 0.5, size: 1 }];
        let expected = (-1.2f64).exp() * (1.0 / 2.0 + 0.2);
        assert!((compute_mass(&streams, 2.0, 2) - expected).abs() < 1e-9);
        assert_eq!(compute_tail(&streams, 2.0, 0), 1.0);
        assert_eq!(compute_tail(&streams, 0.0, 1), 0.0);
    }
}
