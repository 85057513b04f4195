//! Compares the model of losses with a simulation of single nodes, which shares no code with it.

use std::collections::VecDeque;

use fastrand::Rng;
use respare_plan::FailureModel;
use respare_types::Layout;

const HOUR: f64 = 3600.0;
const RUN_SECONDS: f64 = 62.0 * HOUR;
/// The simulation stops at this many losses, so its standard error is at most 3.2%.
const LOSS_COUNT: u32 = 1000;

#[derive(Clone)]
struct Stripe {
    parity_node_count: u32,
    /// The parity rows that no node holds and that the workers cannot hold.
    missing_row_count: u32,
    missing_worker_count: u32,
}

struct Cluster<'a> {
    model: &'a FailureModel,
    idle_count: u32,
    stripes: Vec<Stripe>,
    /// When each lost shard is restored, with its stripe.
    repairs: Vec<(f64, usize)>,
    arrival_times: VecDeque<f64>,
    /// The stripes of the missing workers, oldest first.
    awaited_stripes: VecDeque<usize>,
    time: f64,
    waiting_seconds: f64,
}

impl Cluster<'_> {
    fn set_time(&mut self, time: f64) {
        self.waiting_seconds += (time - self.time) * f64::from(!self.awaited_stripes.is_empty());
        self.time = time;
        self.repairs.retain(|&(end_time, _)| end_time > time);
    }

    /// Lets the requested nodes join, as workers, as parity nodes of the weakest stripe, or as spares.
    fn advance_to(&mut self, time: f64) {
        while let Some(arrival_time) = self.arrival_times.pop_front_if(|it| *it <= time) {
            self.set_time(arrival_time);
            let repaired_at = arrival_time + self.model.repair_time;
            let stripes = self.stripes.iter_mut().enumerate();
            let (index, weakest) = stripes.min_by_key(|(_, it)| it.parity_node_count).unwrap();
            if let Some(index) = self.awaited_stripes.pop_front() {
                self.stripes[index].missing_worker_count -= 1;
                self.repairs.push((repaired_at, index));
            } else if weakest.parity_node_count < self.model.layout.parity_count {
                weakest.parity_node_count += 1;
                self.repairs
                    .extend((weakest.missing_row_count > 0).then_some((repaired_at, index)));
                weakest.missing_row_count = weakest.missing_row_count.saturating_sub(1);
            } else {
                self.idle_count += 1;
            }
        }
        self.set_time(time);
    }

    fn remove_parity_node(&mut self, index: usize) {
        self.stripes[index].parity_node_count -= 1;
        match self.model.parity_move_time {
            Some(seconds) => self.repairs.push((self.time + seconds, index)),
            None => self.stripes[index].missing_row_count += 1,
        }
    }

    /// Fails the node at `position`, if there is one. The members go to the stripes in turn.
    fn fail_node(&mut self, position: u32) {
        let layout = self.model.layout;
        let (index, member) =
            (position as usize % self.stripes.len(), position / layout.get_stripe_count());
        let width = layout.get_worker_count() / layout.get_stripe_count();
        let Stripe { parity_node_count, missing_worker_count, .. } = self.stripes[index];
        let spare = position.checked_sub(layout.get_member_count());
        let is_occupied = match spare {
            Some(spare) => spare < self.idle_count,
            None => (missing_worker_count..width + parity_node_count).contains(&member),
        };
        if !is_occupied {
            return;
        }
        self.arrival_times.extend(self.model.replacement_time.map(|wait| self.time + wait));
        if self.idle_count > 0 {
            self.idle_count -= 1;
            self.repairs
                .extend(spare.is_none().then_some((self.time + self.model.repair_time, index)));
        } else if parity_node_count > 0 {
            self.remove_parity_node(index);
        } else {
            self.stripes[index].missing_worker_count += 1;
            self.awaited_stripes.push_back(index);
        }
    }

    /// Gives the missing workers the parity nodes of the stripes with the fewest lost shards.
    fn promote_other_parity_nodes(&mut self) {
        while let Some(&index) = self.awaited_stripes.front() {
            let donors =
                (0..self.stripes.len()).filter(|&it| self.stripes[it].parity_node_count > 0);
            let count_losses =
                |&donor: &usize| self.repairs.iter().filter(|it| it.1 == donor).count();
            let Some(donor) = donors.min_by_key(count_losses) else { return };
            self.remove_parity_node(donor);
            self.awaited_stripes.pop_front();
            self.stripes[index].missing_worker_count -= 1;
            self.repairs.push((self.time + self.model.repair_time, index));
        }
    }

    fn is_lost(&self) -> bool {
        let count_lost_shards = |(index, stripe): (usize, &Stripe)| {
            let repair_count = self.repairs.iter().filter(|repair| repair.1 == index).count();
            stripe.missing_row_count + stripe.missing_worker_count + repair_count as u32
        };
        let mut lost_counts = self.stripes.iter().enumerate().map(count_lost_shards);
        lost_counts.any(|count| count > self.model.layout.get_row_count())
            || self.awaited_stripes.len() > self.arrival_times.len()
    }
}

/// Returns the duration of one run, as an error if the run is lost.
fn simulate_run(model: &FailureModel, random: &mut Rng) -> Result<f64, f64> {
    let layout = model.layout;
    let stripe = Stripe {
        parity_node_count: layout.parity_count,
        missing_row_count: 0,
        missing_worker_count: 0,
    };
    let mut cluster = Cluster {
        model,
        idle_count: layout.spare_count,
        stripes: vec![stripe; layout.get_stripe_count() as usize],
        repairs: Vec::new(),
        arrival_times: VecDeque::new(),
        awaited_stripes: VecDeque::new(),
        time: 0.0,
        waiting_seconds: 0.0,
    };
    let position_count = layout.get_member_count() + layout.spare_count;
    let failure_rate = model.node_failure_rate * f64::from(position_count);
    loop {
        cluster.advance_to(cluster.time - (1.0 - random.f64()).ln() / failure_rate);
        if cluster.time > RUN_SECONDS + cluster.waiting_seconds {
            return Ok(RUN_SECONDS + cluster.waiting_seconds);
        }
        let is_multiple = random.f64() < model.multiple_failure_fraction;
        let first = random.u32(..position_count);
        let size = if is_multiple { model.multiple_failure_size } else { 1 };
        let positions = (first..first + size).map(|position| position % position_count);
        // The idle spares and the parity nodes of a stripe vanish from the highest position down.
        positions.rev().for_each(|position| cluster.fail_node(position));
        cluster.promote_other_parity_nodes();
        if cluster.is_lost() {
            return Err(cluster.time);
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
            extra_row_count: 0,
            spare_count,
        },
        node_failure_rate: 1.0 / (128.0 * 3.0 * HOUR),
        multiple_failure_fraction: fraction,
        multiple_failure_size: 2,
        repair_time: 7.0,
        parity_move_time: Some(17.0),
        replacement_time,
    }
}

/// Requires that the model's probability of a loss, and its time for restarts and waits, are between 0.85 and
/// `max_ratio` times the simulated ones. Returns the simulated probability.
#[track_caller]
fn check_model(model: FailureModel, max_ratio: f64) -> f64 {
    let random = &mut Rng::with_seed(1);
    let (mut success_count, mut loss_count, mut lost_seconds) = (0, 0, 0.0);
    while loss_count < LOSS_COUNT {
        match simulate_run(&model, random) {
            Err(seconds) => {
                loss_count += 1;
                lost_seconds += seconds;
            }
            Ok(seconds) => {
                success_count += 1;
                lost_seconds += seconds - RUN_SECONDS;
            }
        }
    }
    let risk = model.estimate_risk(RUN_SECONDS);
    let probability = f64::from(loss_count) / f64::from(loss_count + success_count);
    let restart_share = lost_seconds / (f64::from(success_count) * RUN_SECONDS);
    let ratios = [risk.loss_probability / probability, (risk.time_factor - 1.0) / restart_share];
    println!("simulated {probability:.2e}, ratios {ratios:.2?}, {model:?}");
    assert!(ratios.iter().all(|ratio| (0.85..=max_ratio).contains(ratio)), "{ratios:?}");
    probability
}

/// The model overstates the losses of a job that waits for much of its time.
#[test]
fn the_job_waits_for_slow_replacements() {
    for spare_count in 0..=2 {
        check_model(create_model(spare_count, Some(6.0 * HOUR), 0.0), 1.4);
    }
}

#[test]
fn three_parity_nodes_of_one_stripe_lose_one_run_in_a_thousand() {
    let model = create_model(0, Some(HOUR), 0.05);
    let layout = Layout { stripe_width: 128, parity_count: 3, ..model.layout };
    let model = FailureModel { layout, ..model };
    assert!(check_model(model, 1.2) <= 1e-3);
    assert!(model.estimate_risk(RUN_SECONDS).loss_probability <= 1e-3);
}

#[test]
fn full_workers_hold_no_parity() {
    for spare_count in 0..=2 {
        let model = create_model(spare_count, Some(HOUR), 0.0);
        check_model(FailureModel { parity_move_time: None, ..model }, 1.2);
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
        check_model(
            FailureModel { multiple_failure_size: size, parity_move_time: None, ..model },
            max_ratio,
        );
    }
}

/// A stripe also loses the parity nodes that it gives to the other, like one more node of a failure.
#[test]
fn several_nodes_fail_at_once_without_spares() {
    for size in 2..=4 {
        let model = create_model(0, Some(HOUR), 0.05);
        check_model(FailureModel { multiple_failure_size: size, ..model }, 1.4);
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

#[test]
fn extra_rows_outlast_more_missing_workers_and_larger_failures() {
    for (replacement_time, size) in [(Some(8.0 * HOUR), 2), (Some(HOUR), 10)] {
        let model = create_model(0, replacement_time, 0.05);
        let layout = Layout { extra_row_count: 2, ..model.layout };
        check_model(FailureModel { layout, multiple_failure_size: size, ..model }, 1.6);
    }
}
