//! The probability that a stripe loses more nodes than it has parity rows, m, and the time that restarts
//! then cost.
//!
//! A spare takes the place of each failed node. Once none is left, the parity nodes do, and the
//! workers hold the parity. After those the job is lost, unless it can wait for requested nodes; it
//! is then lost once one stripe lacks more than m workers. If the workers cannot hold all parity,
//! they count as holding none, and the job is lost once one stripe lacks more than m members.
//!
//! With a replacement time R, the missing nodes are the failures of the last R. So the rate of losses
//! is the one that a job with reserved spares has at the time R.

use respare_types::Layout;

use crate::failure_count::{FailureStream, compute_mass, compute_tail};

/// The steps of the numerical integration over time.
const STEP_COUNT: usize = 128;

/// Times are in seconds.
#[derive(Clone, Copy, Debug)]
pub struct FailureModel {
    pub layout: Layout,
    /// The failures per second that start at any one node.
    pub node_failure_rate: f64,
    /// The share of the failures that take `multiple_failure_size` neighboring nodes.
    pub multiple_failure_fraction: f64,
    pub multiple_failure_size: u32,
    /// From a failure until a spare has rebuilt the shard.
    pub repair_time: f64,
    /// Without a spare, from a failure until the workers hold the parity; `None` if they lack the memory.
    pub parity_move_time: Option<f64>,
    /// The wait for a requested node; `None` if none is requested.
    pub replacement_time: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Risk {
    /// The probability that one run ends in an unrecoverable loss.
    pub loss_probability: f64,
    /// The expected time until a run completes, over the time of one run, if each loss starts it
    /// again from the beginning with all spares. It includes the waits for requested nodes.
    pub time_factor: f64,
}

impl FailureModel {
    pub fn estimate_risk(&self, run_seconds: f64) -> Risk {
        // A new run ends sooner than such a wait.
        let replacement_time = self.replacement_time.filter(|&time| time < run_seconds);
        let model = Self { replacement_time, ..*self };
        let wait_factor = 1.0 / (1.0 - model.compute_waiting_fraction()).max(1e-6);
        let risk = model.estimate_losses(run_seconds * wait_factor);
        Risk { time_factor: risk.time_factor * wait_factor, ..risk }
    }

    /// Returns `parity_move_time` if the workers alone can hold all parity and supply all voters.
    fn get_move_time(&self) -> Option<f64> {
        let Self { layout, .. } = self;
        let min_width = layout.get_worker_count() / layout.get_stripe_count();
        let is_large = min_width >= 2 * layout.get_row_count()
            && layout.get_stripe_workers(0).len() >= layout.get_voter_count() as usize;
        self.parity_move_time.filter(|_| is_large && layout.parity_count > 0)
    }

    fn count_extra_nodes(&self) -> u32 {
        self.layout.spare_count + self.layout.get_stripe_count() * self.layout.parity_count
    }

    /// Returns the share of the time in which more nodes are missing than the job has beyond its workers.
    fn compute_waiting_fraction(&self) -> f64 {
        let Some((seconds, _)) = self.replacement_time.zip(self.get_move_time()) else {
            return 0.0;
        };
        let streams = self.list_streams(self.get_member_count());
        compute_tail(&streams, seconds, u64::from(self.count_extra_nodes()) + 1)
    }

    /// Returns the rate at which more than m failures fall into one repair. The missing nodes are the
    /// failures of `window` seconds.
    fn compute_overlap_rate(&self, window: f64) -> f64 {
        let Layout { spare_count, parity_count, .. } = self.layout;
        let compute_rate = |time| {
            get_final_rate(&self.compute_hazards(0, self.layout.get_row_count(), time), time)
        };
        match self.get_move_time() {
            None if spare_count == 0 || parity_count == 0 => 0.0,
            None => compute_rate(self.repair_time),
            Some(move_time) => {
                let streams = self.list_streams(self.get_member_count());
                let move_share = compute_tail(&streams, window, spare_count.into());
                move_share * compute_rate(move_time)
                    + (1.0 - move_share) * compute_rate(self.repair_time)
            }
        }
    }

    fn estimate_losses(&self, run_seconds: f64) -> Risk {
        let Layout { spare_count, parity_count, .. } = self.layout;
        let window = self.replacement_time.map_or(run_seconds, |time| time + self.repair_time);
        let window = window.min(run_seconds);
        let (replacement_count, vacancy_count) = match (self.get_move_time(), self.replacement_time)
        {
            _ if parity_count == 0 => (0, 0),
            (None, _) => (spare_count, parity_count),
            (Some(_), None) => (self.count_extra_nodes(), 0),
            (Some(_), Some(_)) => (self.count_extra_nodes(), self.layout.get_row_count()),
        };
        let hazards = self.compute_hazards(replacement_count, vacancy_count, window);
        let constant_rate = self.get_fatal_failure_rate() + self.compute_overlap_rate(window);
        let step = window / STEP_COUNT as f64;
        let hazards = Vec::from_iter(
            hazards
                .iter()
                .enumerate()
                .map(|(index, sum)| sum + constant_rate * step * index as f64),
        );
        let window_seconds: f64 =
            hazards.windows(2).map(|pair| integrate_survival(pair[0], pair[1], step)).sum();
        let remaining = run_seconds - window;
        let total = hazards[STEP_COUNT] + get_final_rate(&hazards, window) * remaining;
        let mean_seconds =
            window_seconds + integrate_survival(hazards[STEP_COUNT], total, remaining);
        Risk {
            loss_probability: -(-total).exp_m1(),
            time_factor: mean_seconds / run_seconds * total.exp(),
        }
    }

    fn get_member_count(&self) -> f64 {
        f64::from(self.layout.get_member_count() + self.layout.get_extra_voter_count())
    }

    fn get_multiple_failure_size(&self) -> u64 {
        u64::from(self.multiple_failure_size).min(self.get_member_count() as u64)
    }

    /// Neighboring nodes go to the stripes in turn.
    fn is_multiple_failure_fatal(&self) -> bool {
        let Self { layout, .. } = self;
        self.get_multiple_failure_size().div_ceil(layout.get_stripe_count().into())
            > layout.get_row_count().into()
    }

    /// Returns the rate of the failures that end the job by themselves. No stream includes them.
    fn get_fatal_failure_rate(&self) -> f64 {
        let fraction = self.multiple_failure_fraction * f64::from(self.is_multiple_failure_fatal());
        fraction * self.node_failure_rate * self.get_member_count()
    }

    /// Returns the multiple and the single failures of `node_count` nodes.
    fn list_streams(&self, node_count: f64) -> [FailureStream; 2] {
        let (rate, fraction) =
            (self.node_failure_rate * node_count, self.multiple_failure_fraction);
        let multiple_rate = rate * fraction * f64::from(!self.is_multiple_failure_fatal());
        [
            FailureStream { rate: multiple_rate, size: self.get_multiple_failure_size() },
            FailureStream { rate: rate * (1.0 - fraction), size: 1 },
        ]
    }

    /// Returns the failures of one stripe that gets no spare.
    fn list_stripe_streams(&self) -> [FailureStream; 3] {
        let (stripe_count, m) = (self.layout.get_stripe_count(), self.layout.get_row_count());
        let member_count = self.get_member_count() / f64::from(stripe_count);
        // The stripe shrinks with each failure, and the geometric mean keeps the product of the rates.
        let logarithms = (0..=m).map(|lost_count| (member_count - f64::from(lost_count)).ln());
        let mean_count = (logarithms.sum::<f64>() / f64::from(m + 1)).exp();
        let [multiple, _] = self.list_streams(mean_count * f64::from(stripe_count));
        let (size, rest) =
            (multiple.size / u64::from(stripe_count), multiple.size % u64::from(stripe_count));
        let larger_share = rest as f64 / f64::from(stripe_count);
        [
            FailureStream { rate: multiple.rate * larger_share, size: size + 1 },
            FailureStream { rate: multiple.rate * (1.0 - larger_share), size },
            self.list_streams(mean_count)[1],
        ]
    }

    /// Returns, by the vacancies at time 0 and then by half step, the probability of a loss in a job
    /// without spares. The stripes count as independent, which overstates the risk of multiple failures.
    fn compute_losses_without_spares(&self, tolerated_count: u32, step: f64) -> Vec<Vec<f64>> {
        let (streams, size) = (self.list_stripe_streams(), self.get_multiple_failure_size());
        let stripe_count = u64::from(self.layout.get_stripe_count());
        let vacancy_limit = if self.is_multiple_failure_fatal() { 1 } else { size };
        let fatal_count = u64::from(tolerated_count) + 1;
        let list_stripe_hazards = |vacancy_count: u64| {
            Vec::from_iter((0..=2 * STEP_COUNT).map(|index| {
                let count = fatal_count.saturating_sub(vacancy_count);
                to_hazard(compute_tail(&streams, index as f64 * step / 2.0, count))
            }))
        };
        let stripe_hazards =
            Vec::from_iter((0..=vacancy_limit / stripe_count + 1).map(list_stripe_hazards));
        Vec::from_iter((0..vacancy_limit).map(|vacancy_count| {
            let (each, rest) = (vacancy_count / stripe_count, vacancy_count % stripe_count);
            let pairs =
                stripe_hazards[each as usize].iter().zip(&stripe_hazards[each as usize + 1]);
            let hazards = pairs
                .map(|(fewer, more)| fewer * (stripe_count - rest) as f64 + more * rest as f64);
            hazards.map(|hazard| -(-hazard).exp_m1()).collect()
        }))
    }

    /// Returns the cumulative hazard, -ln(survival), of a job that can replace `spare_count` nodes and
    /// then lack `tolerated_count` in each stripe, at each step from 0 to `seconds`.
    fn compute_hazards(&self, spare_count: u32, tolerated_count: u32, seconds: f64) -> Vec<f64> {
        let step = seconds / STEP_COUNT as f64;
        let later_losses = self.compute_losses_without_spares(tolerated_count, step);
        if spare_count == 0 {
            return later_losses[0].iter().step_by(2).copied().map(to_hazard).collect();
        }
        // Idle spares fail too, and the harmonic mean keeps the mean time until the last one is gone.
        let node_count = self.get_member_count() + f64::from(self.layout.spare_count);
        let inverses =
            (0..spare_count).map(|lost_count| 1.0 / (node_count - f64::from(lost_count)));
        let streams = self.list_streams(f64::from(spare_count) / inverses.sum::<f64>());
        let exhausted = Vec::from_iter(
            (0..=STEP_COUNT)
                .map(|end| compute_tail(&streams, end as f64 * step, spare_count.into())),
        );
        let mut losses = vec![0.0; STEP_COUNT + 1];
        for (index, pair) in exhausted.windows(2).enumerate().filter(|(_, it)| it[1] > it[0]) {
            let time = (index as f64 + 0.5) * step;
            let shares = list_vacancy_shares(streams, time, spare_count.into(), later_losses.len());
            for (share, later_losses) in shares.into_iter().zip(&later_losses) {
                let pairs = losses[index + 1..].iter_mut().zip(later_losses[1..].iter().step_by(2));
                pairs.for_each(|(loss, later)| *loss += (pair[1] - pair[0]) * share * later);
            }
        }
        losses.into_iter().map(to_hazard).collect()
    }
}

/// Returns, by the vacancies that it leaves, the distribution of the failure that takes the last of
/// `spare_count` spares at `time`.
fn list_vacancy_shares(
    streams: [FailureStream; 2],
    time: f64,
    spare_count: u64,
    vacancy_limit: usize,
) -> Vec<f64> {
    let mut rates = vec![0.0; vacancy_limit];
    rates[0] = f64::MIN_POSITIVE;
    for stream in streams.iter().filter(|stream| stream.rate > 0.0) {
        for idle_count in 1..=stream.size.min(spare_count) {
            rates[(stream.size - idle_count) as usize] +=
                stream.rate * compute_mass(&streams, time, spare_count - idle_count);
        }
    }
    let total: f64 = rates.iter().sum();
    rates.into_iter().map(|rate| rate / total).collect()
}

/// A certain loss has a finite hazard, so that differences of hazards are defined.
fn to_hazard(probability: f64) -> f64 {
    -(-probability.min(1.0 - 1e-12)).ln_1p()
}

/// Returns the slope of `hazards` at their end, which is at `seconds`.
fn get_final_rate(hazards: &[f64], seconds: f64) -> f64 {
    let [.., third, second, last] = *hazards else { unreachable!("STEP_COUNT is at least 2") };
    // The mean is a lower bound that also holds where `to_hazard` has saturated.
    let slope = (1.5 * last - 2.0 * second + 0.5 * third) * STEP_COUNT as f64;
    slope.max(last) / seconds
}

/// Returns the integral of the survival over `seconds`, in which the hazard grows linearly.
fn integrate_survival(first_hazard: f64, last_hazard: f64, seconds: f64) -> f64 {
    let growth = (last_hazard - first_hazard).max(f64::MIN_POSITIVE);
    seconds * (-first_hazard).exp() * (-(-growth).exp_m1() / growth)
}
