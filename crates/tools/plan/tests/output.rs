//! Compares the model of output with a simulation of epochs and failures, which shares no code with it.

use fastrand::Rng;
use respare_plan::{Estimate, OutputPattern, Scenario};
use respare_types::Layout;
use respare_types::ranks::CheckpointMode;

const GB: f64 = 1e9;
const HOUR: f64 = 3600.0;
const RUN_COUNT: u32 = 400;

fn create_scenario(restart_bytes: f64, writer_count: u32, history_bytes: f64) -> Scenario {
    let layout = Layout {
        rank_count: 4096,
        ranks_per_node: 32,
        rank_groups: Default::default(),
        stripe_width: 64,
        parity_count: 2,
        spare_count: 8,
    };
    let (restart_period, client_rate) = (3.0 * HOUR, 2.0 * GB);
    Scenario {
        layout,
        rank_state_bytes: 2.0 * GB,
        changed_fraction: 1.0,
        packed_fraction: 1.0,
        domain_size: 1,
        node_memory_bytes: None,
        node_cpu_count: 32.0,
        link_rate: 12.5 * GB,
        copy_rate: None,
        encoding_rate: None,
        checkpoint_cost: Some(3.0),
        steady_overhead: 0.0,
        run_length: 60.0 * HOUR,
        mean_time_between_failures: 3.0 * HOUR,
        multiple_failure_fraction: 0.0,
        multiple_failure_size: 2,
        detection_time: 2.0,
        initialization_time: 0.0,
        replacement_time: Some(HOUR),
        disk_rate: 7.0 * GB,
        disk_checkpoint_time: None,
        output: OutputPattern {
            restart_bytes,
            restart_period,
            writer_count,
            history_bytes,
            client_rate,
        },
    }
}

/// Returns the wall time of one run with blocking checkpoints.
fn simulate_run(scenario: &Scenario, job: &Estimate, random: &mut Rng) -> f64 {
    let OutputPattern {
        restart_bytes,
        restart_period: period,
        writer_count,
        history_bytes,
        client_rate,
    } = scenario.output;
    let write_rate = scenario.disk_rate.min(client_rate * f64::from(writer_count));
    let writing_phase = period - restart_bytes / write_rate;
    let history_rate = history_bytes / scenario.run_length;
    let mut draw_uptime = || -scenario.mean_time_between_failures * (1.0 - random.f64()).ln();
    let (mut time, mut saved, mut failure_time) = (0.0, 0.0_f64, draw_uptime());
    while saved < scenario.run_length {
        let mut cut = saved + job.interval_seconds;
        let get_open_seconds = |progress: f64| (progress % period - writing_phase).max(0.0);
        let max_wait = scenario.mean_time_between_failures / 4.0;
        if get_open_seconds(cut) > 0.0 && get_open_seconds(saved) == 0.0 {
            cut += (period - cut % period + 1e-6).min(max_wait);
        }
        let open_bytes = write_rate * (get_open_seconds(cut) - get_open_seconds(saved)).max(0.0);
        let copy_seconds = 2.0 * (history_rate * (cut - saved) + open_bytes) / scenario.disk_rate;
        let end_time = time + cut - saved + job.cost_seconds + copy_seconds;
        if end_time < failure_time {
            (time, saved) = (end_time, cut);
            continue;
        }
        let copied_bytes = history_rate * saved + write_rate * get_open_seconds(saved);
        loop {
            time = failure_time + job.recovery_seconds + 2.0 * copied_bytes / scenario.disk_rate;
            failure_time += draw_uptime();
            if time < failure_time {
                break;
            }
        }
    }
    time * scenario.run_length / saved
}

#[test]
fn loss_with_output_is_that_of_a_simulation() {
    for (restart_gb, writer_count, history_gb) in [
        (0.0, 128, 0.0),
        (820.0, 128, 200.0),
        (8200.0, 128, 200.0),
        (820.0, 1, 2000.0),
        (8200.0, 1, 200.0),
    ] {
        let scenario = create_scenario(restart_gb * GB, writer_count, history_gb * GB);
        let job = scenario.estimate_job(CheckpointMode::Blocking);
        let random = &mut Rng::with_seed(1);
        let seconds: f64 = (0..RUN_COUNT).map(|_| simulate_run(&scenario, &job, random)).sum();
        let simulated = scenario.run_length * f64::from(RUN_COUNT) / seconds;
        let ratio = (1.0 - job.goodput) / (1.0 - simulated);
        println!("{restart_gb} GB, {history_gb} GB: {} and {simulated}", job.goodput);
        assert!((0.9..1.1).contains(&ratio), "{restart_gb} GB: {} and {simulated}", job.goodput);
    }
}
