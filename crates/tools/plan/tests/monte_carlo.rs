//! Compares the model of losses with a simulation of single nodes, which shares no code with it.

use std::collections::VecDeque;

use fastrand::Rng;
use respare_plan::FailureModel;
use respare_types::Layout;

const HOUR: f64 = 3600.0;
const RUN_SECONDS: f64 = 62.0 * HOUR;
/// The simulation stops at this many losses, so its standard error is at most 3.2%.
const LOSS_COUNT: u32 = 1000;

struct Cluster<'a> {
    model: &'a FailureModel,
    idle_count: u32,
    vacancy_counts: Vec<u32>,
    /// The ends of the rebuilds, with their stripes.
    repairs: VecDeque<(f64, usize)>,
    arrival_times: VecDeque<f64>,
}

impl Cluster<'_> {
    /// Lets the requested nodes join; each goes to the stripe with the most vacancies.
    fn advance_to(&mut self, time: f64) {
        while let Some(arrival_time) = self.arrival_times.pop_front_if(|it| *it <= time) {
            let counts = self.vacancy_counts.iter_mut().enumerate();
            match counts.max_by_key(|(_, count)| **count).filter(|(_, count)| **count > 0) {
                Some((stripe, count)) => {
                    *count -= 1;
                    self.repairs.push_back((arrival_time + self.model.repair_time, stripe));
                }
                None => self.idle_count += 1,
            }
        }
        self.repairs.retain(|&(end_time, _)| end_time > time);
    }

    /// Returns whether the job survives the failure of a member of `stripe`, or of an idle spare.
    fn fail_node(&mut self, stripe: Option<usize>, time: f64) -> bool {
        self.arrival_times.extend(self.model.replacement_time.map(|wait| time + wait));
        let has_spare = self.idle_count > 0;
        self.idle_count -= u32::from(has_spare);
        let Some(stripe) = stripe else { return true };
        match has_spare {
            true => self.repairs.push_back((time + self.model.repair_time, stripe)),
            false => self.vacancy_counts[stripe] += 1,
        }
        let repair_count = self.repairs.iter().filter(|repair| repair.1 == stripe).count() as u32;
        self.vacancy_counts[stripe] + repair_count <= self.model.layout.parity_count
    }
}

/// Returns the time of the loss, if the run has one.
fn simulate_run(model: &FailureModel, random: &mut Rng) -> Option<f64> {
    let layout = model.layout;
    let (stripe_count, member_count) = (layout.get_stripe_count(), layout.get_member_count());
    let mut cluster = Cluster {
        model,
        idle_count: layout.spare_count,
        vacancy_counts: vec![0; stripe_count as usize],
        repairs: VecDeque::new(),
        arrival_times: VecDeque::new(),
    };
    let (position_count, mut time) = (member_count + layout.spare_count, 0.0);
    loop {
        // A failure strikes any position, and has no effect on one that is vacant.
        time -= (1.0 - random.f64()).ln() / (model.node_failure_rate * f64::from(position_count));
        if time > RUN_SECONDS {
            return None;
        }
        cluster.advance_to(time);
        let is_multiple = random.f64() < model.multiple_failure_fraction;
        let first = random.u32(..position_count);
        for offset in 0..if is_multiple { model.multiple_failure_size } else { 1 } {
            let position = (first + offset) % position_count;
            let stripe = (position < member_count).then_some((position % stripe_count) as usize);
            let is_occupied = match stripe {
                Some(stripe) => {
                    random.u32(..member_count / stripe_count) >= cluster.vacancy_counts[stripe]
                }
                None => position - member_count < cluster.idle_count,
            };
            if is_occupied && !cluster.fail_node(stripe, time) {
                return Some(time);
            }
        }
    }
}

/// Returns 128 workers in 2 stripes with 2 parity nodes each, and a failure every 3 hours.
fn create_model(spare_count: u32, replacement_time: Option<f64>, fraction: f64) -> FailureModel {
    FailureModel {
        layout: Layout {
            rank_count: 128,
            ranks_per_node: 1,
            rank_groups: Default::default(),
            stripe_width: 64,
            parity_count: 2,
            spare_count,
        },
        node_failure_rate: 1.0 / (128.0 * 3.0 * HOUR),
        multiple_failure_fraction: fraction,
        multiple_failure_size: 2,
        repair_time: 7.0,
        replacement_time,
    }
}

/// Requires that the model's probability of a loss, and its time for restarts, are between 0.85 and
/// `max_ratio` times the simulated ones.
#[track_caller]
fn check_model(model: FailureModel, max_ratio: f64) {
    let random = &mut Rng::with_seed(1);
    let (mut success_count, mut loss_count, mut lost_seconds) = (0, 0, 0.0);
    while loss_count < LOSS_COUNT {
        match simulate_run(&model, random) {
            Some(time) => (loss_count, lost_seconds) = (loss_count + 1, lost_seconds + time),
            None => success_count += 1,
        }
    }
    let risk = model.estimate_risk(RUN_SECONDS);
    let probability = f64::from(loss_count) / f64::from(loss_count + success_count);
    let restart_share = lost_seconds / (f64::from(success_count) * RUN_SECONDS);
    let ratios = [risk.loss_probability / probability, (risk.time_factor - 1.0) / restart_share];
    println!("simulated {probability:.2e}, ratios {ratios:.2?}, {model:?}");
    assert!(ratios.iter().all(|ratio| (0.85..=max_ratio).contains(ratio)), "{ratios:?}");
}

#[test]
fn parity_nodes_stand_in_for_requested_spares() {
    for spare_count in 0..=2 {
        check_model(create_model(spare_count, Some(HOUR), 0.0), 1.2);
    }
}

#[test]
fn reserved_spares_run_out() {
    for (spare_count, fraction) in [(20, 0.0), (28, 0.0), (28, 0.05)] {
        check_model(create_model(spare_count, None, fraction), 1.2);
    }
}

#[test]
fn several_nodes_fail_at_once() {
    for (spare_count, size, max_ratio) in [(1, 2, 1.2), (3, 2, 1.2), (3, 3, 1.4), (3, 4, 1.4)] {
        let model = create_model(spare_count, Some(HOUR), 0.05);
        check_model(FailureModel { multiple_failure_size: size, ..model }, max_ratio);
    }
}

#[test]
fn a_multiple_failure_exceeds_the_parity_by_itself() {
    let model = create_model(8, Some(HOUR), 0.01);
    check_model(FailureModel { multiple_failure_size: 6, ..model }, 1.2);
}

#[test]
fn failures_overlap_in_a_slow_rebuild() {
    check_model(FailureModel { repair_time: 600.0, ..create_model(8, Some(HOUR), 0.0) }, 1.2);
}

#[test]
fn narrow_stripes_with_one_parity_node() {
    let model = create_model(1, Some(HOUR), 0.05);
    let layout = Layout { stripe_width: 8, parity_count: 1, ..model.layout };
    check_model(FailureModel { layout, ..model }, 1.2);
}
