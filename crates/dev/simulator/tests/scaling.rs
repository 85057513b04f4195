//! The load of the busiest node is at most linear in the job's size. `--nocapture` prints it.

use respare_simulator::{Load, measure_loads, replace_workers};

#[test]
fn the_busiest_node_is_at_most_linear_up_to_1024_workers_and_32768_ranks() {
    let measurements = [128, 256, 512, 1024].map(|worker_count| {
        let loads = measure_loads(worker_count);
        println!("{worker_count:>4} workers: start {:?}, epoch {:?}", loads[0], loads[1]);
        let get_counts = |load: Load| [load.message_count, load.byte_count, load.visit_count];
        let counts = loads.map(get_counts).concat().into_iter();
        Vec::from_iter(counts.map(|count| count as f64 / f64::from(worker_count)))
    });
    // A quadratic load per worker doubles with each size.
    let [smaller @ .., largest] = measurements;
    let get_maximum = |index: usize| smaller.iter().map(|loads| loads[index]).fold(0.0, f64::max);
    let ratios = Vec::from_iter((0..).zip(largest).map(|(index, load)| load / get_maximum(index)));
    assert!(ratios.iter().all(|&ratio| ratio <= 1.2), "{ratios:.2?}");
}

/// A frame holds 64 MiB.
const MAX_STATE_BYTES: usize = 1 << 20;

#[test]
fn a_job_continues_on_new_hosts_after_many_replacements() {
    assert!(replace_workers(128, 128, 10) < MAX_STATE_BYTES);
}
