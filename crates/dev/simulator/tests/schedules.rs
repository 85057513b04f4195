//! Runs a fixed set of schedules.

use respare_simulator::{run_schedule, run_schedules};

#[test]
fn fixed_schedules_keep_every_promise_and_reach_every_mark() {
    let summary = run_schedules(0..4000);
    assert_eq!(summary.violations, []);
    assert_eq!(summary.max_node_count, 1024);
    let missed = Vec::from_iter(summary.coverage.get_counts().filter(|&(_, count)| count == 0));
    assert_eq!(missed, []);
}

#[test]
fn a_seed_determines_its_schedule() {
    for seed in 1..100 {
        assert_eq!(run_schedule(seed, false), run_schedule(seed, false), "seed {seed}");
    }
}

#[test]
fn every_member_learns_the_outcome_if_the_leader_dies_at_the_end() {
    assert_eq!(run_schedule(430_173, false).violations, []);
}

#[test]
fn every_member_learns_the_outcome_if_a_deposed_leader_dismisses_its_successor() {
    assert_eq!(run_schedule(8_635_475, false).violations, []);
}

#[test]
fn a_spare_that_joins_as_the_leader_dies_leaves_its_own_group() {
    assert_eq!(run_schedule(8_002_582, false).violations, []);
}

#[test]
fn a_dismissed_node_need_not_retain_its_shard() {
    for seed in [8_006_050, 8_566_486] {
        assert_eq!(run_schedule(seed, false).violations, [], "seed {seed}");
    }
}
