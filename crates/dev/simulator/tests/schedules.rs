//! Runs fixed ranges of schedules. Each test proves by a mark that it reaches its scenario.

use std::sync::LazyLock;

use respare_simulator::{Focus, Mark, Summary, run_schedule, run_schedules};

static START_SUMMARY: LazyLock<Summary> = LazyLock::new(|| run_schedules(1..2000, Focus::Start));
static END_SUMMARY: LazyLock<Summary> = LazyLock::new(|| run_schedules(1..2000, Focus::End));

#[track_caller]
fn check_scenario(summary: &Summary, mark: Mark) {
    assert_eq!(summary.violations, []);
    assert!(
        summary.coverage.get_counts().any(|(other, count)| other == mark && count > 0),
        "{mark:?}"
    );
}

#[test]
fn fixed_schedules_keep_every_promise_and_reach_every_mark() {
    let summary = run_schedules(0..4000, Focus::Everything);
    assert_eq!(summary.violations, []);
    assert_eq!(summary.max_node_count, 1024);
    let counts =
        summary.coverage.get_counts().take_while(|&(mark, _)| mark != Mark::FormingGroupsMet);
    assert_eq!(Vec::from_iter(counts.filter(|&(_, count)| count == 0)), []);
}

#[test]
fn a_seed_determines_its_schedule() {
    for seed in 1..100 {
        let run = || run_schedule(seed, Focus::Everything, false);
        assert_eq!(run(), run(), "seed {seed}");
    }
}

#[test]
fn the_group_of_a_restarted_seed_merges_with_the_first_one() {
    check_scenario(&START_SUMMARY, Mark::FormingGroupsMet);
}

#[test]
fn a_spare_that_joins_as_the_leader_dies_leaves_its_own_group() {
    check_scenario(&START_SUMMARY, Mark::FounderAdmittedElsewhere);
}

#[test]
fn every_member_learns_the_outcome_if_the_leader_dies_at_the_end() {
    check_scenario(&END_SUMMARY, Mark::EndLearnedFromDismissal);
}

#[test]
fn every_member_learns_the_outcome_if_a_deposed_leader_dismisses_its_successor() {
    check_scenario(&END_SUMMARY, Mark::LeaderDismissed);
}

#[test]
fn a_dismissed_node_need_not_retain_its_shard() {
    check_scenario(&END_SUMMARY, Mark::ShardMissingAfterEnd);
}
