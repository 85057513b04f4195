//! Runs fixed ranges of schedules. Each test proves by a mark that it reaches its scenario.

use respare_simulator::{Focus, Mark, Summary, run_schedule, run_schedules};

#[track_caller]
fn check_scenario(summary: Summary, mark: Mark) {
    assert_eq!(summary.violations, []);
    assert!(has_mark(&summary, mark), "{mark:?}");
}

fn has_mark(summary: &Summary, mark: Mark) -> bool {
    summary.coverage.get_counts().any(|(other, count)| other == mark && count > 0)
}

/// Checks the schedules from `first_seed` until one reaches `mark`. A single seed would lose its scenario
/// with any new message in the protocol.
#[track_caller]
fn search_scenario(first_seed: u64, focus: Focus, mark: Mark) {
    const BATCH_SIZE: u64 = 16;
    const MAX_BATCH_COUNT: u64 = 1500;
    let mut seeds = (0..MAX_BATCH_COUNT).map(|index| first_seed + index * BATCH_SIZE);
    let is_reached = seeds.any(|seed| {
        let summary = run_schedules(seed..seed + BATCH_SIZE, focus);
        assert_eq!(summary.violations, []);
        has_mark(&summary, mark)
    });
    assert!(is_reached, "{mark:?}");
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
    check_scenario(run_schedules(1..1500, Focus::Start), Mark::FormingGroupsMet);
}

#[test]
fn every_member_learns_the_outcome_if_the_leader_dies_at_the_end() {
    check_scenario(run_schedules(1..1500, Focus::End), Mark::EndLearnedFromDismissal);
}

#[test]
fn an_error_exit_that_a_dead_peer_causes_does_not_fail_the_job() {
    assert_eq!(run_schedules(1..4001, Focus::DeadPeer).violations, []);
}

#[test]
fn a_voter_is_replaced_after_the_log_is_compacted() {
    check_scenario(run_schedules(1..40, Focus::Compaction), Mark::VoterAddedAfterCompaction);
}

#[test]
fn a_late_report_of_a_corrupt_shard_spares_its_replacement() {
    assert_eq!(run_schedule(60_397_551, Focus::Everything, false).violations, []);
    search_scenario(600, Focus::NoSpares, Mark::RebuiltShardReportedLost);
}

#[test]
fn no_epoch_supersedes_one_whose_publication_has_failed() {
    for seed in [70_445_951, 70_839_905] {
        search_scenario(seed, Focus::Everything, Mark::ShardLostOnLiveNode);
    }
}

#[test]
fn a_group_without_a_quorum_of_the_seeds_does_not_run_the_job_again() {
    check_scenario(run_schedules(1..1500, Focus::SecondGroup), Mark::StartRefusedWithoutSeeds);
}

#[test]
fn a_large_job_starts_although_the_nodes_that_relay_its_updates_fail() {
    check_scenario(run_schedules(1..150, Focus::LargeStart), Mark::UpdateRelayed);
}

#[test]
fn a_broken_link_is_fenced_if_the_last_publisher_is_faulty() {
    search_scenario(92_573_529, Focus::Everything, Mark::FaultyNodeLeft);
}

#[test]
fn an_epoch_is_saved_although_uncoupled_ranks_are_far_apart() {
    assert_eq!(run_schedule(94_045_812, Focus::Everything, false).violations, []);
    check_scenario(run_schedules(1..30, Focus::LongCatchUp), Mark::SavedAfterLongCatchUp);
}

#[test]
fn a_job_at_its_tolerance_limit_outlasts_an_unreliable_network() {
    let summary = run_schedules(95_328_896..95_331_896, Focus::Everything);
    check_scenario(summary, Mark::DelaysAtToleranceLimit);
}

#[test]
fn a_signal_may_follow_the_cut_of_an_epoch_whose_commit_opens_the_next() {
    search_scenario(1, Focus::Signals, Mark::CommitAndOpeningAfterSignal);
}

#[test]
fn a_job_starts_although_constant_partitions_keep_its_agents_apart() {
    assert_eq!(run_schedule(8_588_708, Focus::Everything, false).violations, []);
    assert_eq!(run_schedules(8_588_708..8_589_208, Focus::PartitionedStart).violations, []);
}

#[test]
fn a_voter_may_crash_as_the_drained_leader_leaves() {
    for seed in [120_028_119, 120_047_748, 120_089_573, 120_093_229] {
        search_scenario(seed, Focus::Everything, Mark::NodeDrained);
    }
    check_scenario(run_schedules(1..1500, Focus::Drain), Mark::HandoverCancelled);
}

#[test]
fn a_take_over_survives_faults_on_both_sides_and_its_cancellation() {
    let summary = run_schedules(1..300, Focus::TakeOver);
    for mark in
        [Mark::JobTakenOver, Mark::TakenOverWithoutParityNode, Mark::LaunchWithLearnersCancelled]
    {
        check_scenario(summary.clone(), mark);
    }
}

#[test]
fn a_take_over_waits_for_at_most_two_epochs_of_a_program_with_long_steps() {
    check_scenario(run_schedules(1..60, Focus::LongStepTakeOver), Mark::JobTakenOver);
}

#[test]
fn a_job_without_spares_stays_protected_and_waits_for_requested_nodes() {
    check_scenario(run_schedules(1..300, Focus::NoSpares), Mark::ParityNodeChangedStripe);
    check_scenario(run_schedules(300..600, Focus::NoSpares), Mark::AwaitedReplacementJoined);
}

#[test]
fn a_member_moves_away_from_the_neighbors_that_replacements_have_added() {
    check_scenario(run_schedules(1..100, Focus::Neighbors), Mark::MemberRelocated);
}

#[test]
fn a_large_write_postpones_epochs_within_the_bound() {
    check_scenario(run_schedules(1..100, Focus::LargeWrites), Mark::EpochPostponed);
}

#[test]
fn transfers_of_hundreds_of_failure_timeouts_complete_and_do_not_delay_the_end() {
    let summary = run_schedules(1..41, Focus::LongTransfers);
    for mark in
        [Mark::LongTransferCompleted, Mark::MessageDelayedByPayload, Mark::SlowTransferNodeReplaced]
    {
        check_scenario(summary.clone(), mark);
    }
    search_scenario(41, Focus::LongTransfers, Mark::SaveAbandonedAtProgramEnd);
}

#[test]
fn a_faulty_host_is_replaced_and_an_outage_is_outlasted() {
    let summary = run_schedules(1..800, Focus::Outages);
    assert_eq!(summary.violations, []);
    let counts =
        summary.coverage.get_counts().skip_while(|&(mark, _)| mark != Mark::WaitedForNetwork);
    assert_eq!(Vec::from_iter(counts.filter(|&(_, count)| count == 0)), []);
}

/// An expected failure: journal/bugs/write-errors-of-site-fence-healthy-worker.md.
#[test]
#[should_panic(expected = "a healthy worker is fenced")]
fn write_errors_of_all_hosts_fence_no_worker() {
    let summary = run_schedules(1..300, Focus::Outages);
    assert!(!has_mark(&summary, Mark::HealthyWriterReplaced), "a healthy worker is fenced");
}
