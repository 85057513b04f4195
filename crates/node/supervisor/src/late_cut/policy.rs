//! Chooses the remedy for a late cut or a hung rank. Every worker has the same reports, and so chooses the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use respare_rank_ipc::CollectiveId;
use respare_types::{Epoch, Rank};
use serde::{Deserialize, Serialize};

/// A program that deadlocks in its guards, and stalls without them, is rolled back this often.
pub(super) const MAX_RELEASE_COUNT: u8 = 3;
/// A rank may hang once the job has been silent for this many of its longest steps.
const STEP_FACTOR: u32 = 4;
/// A program that is rolled back reaches the same silence again within this many epochs.
pub(super) const TRUSTED_EPOCH_COUNT: u64 = 3;

/// A collective that a rank has reported in all recent rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stall {
    pub collective: CollectiveId,
    pub rank: Rank,
    /// Whether `rank` is in the library's call. Otherwise it knows that only some members have begun.
    pub is_blocking: bool,
    /// Whether the worker has a guard for `collective`.
    pub is_guarded: bool,
    /// Whether a release of that guard can have been useless: the library blocks `rank`, whose guard
    /// is not pinned. After [`list_stalls`], that holds for some member, and none has left the collective.
    pub is_pinnable: bool,
}

/// What the job has learned from its late cuts. A spare adopts it from the other workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct History {
    /// A blocked rank has been suspected of a hang, so the next one is part of the program.
    pub has_cleared_suspect: bool,
    pub has_forced_cut: bool,
    /// The rollbacks for a stall that has followed a release of the guards.
    pub release_count: u8,
    /// A silence is part of the program until this epoch is saved, since it has survived a rollback.
    pub trusted_until: u64,
    /// The longest time after which a job without any progress has continued.
    pub longest_step: Duration,
}

impl History {
    pub fn get_hang_timeout(&self, min_timeout: Duration) -> Duration {
        min_timeout.max(STEP_FACTOR * self.longest_step)
    }
}

/// A time in which the ranks of a worker have neither communicated, read nor written.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Silence {
    pub duration: Duration,
    /// Of the ranks that have spent it outside MPI.
    pub silent_rank_count: usize,
    pub first_rank: Option<Rank>,
}

/// What one worker has observed since its previous report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) history: History,
    /// All ranks have made no progress for so long that they may wait for a guarded one.
    pub(super) is_idle: bool,
    pub(super) has_waited_in_guard: bool,
    pub(super) rank_count: usize,
    /// The number of the latest saved epoch, or 0.
    pub(super) saved_epoch: u64,
    /// A file that the saved images refer to, and that has changed. It is set if a rollback is near.
    pub(super) changed_path: Option<String>,
    /// Its duration is that at the previous report.
    pub(super) silence: Option<Silence>,
    /// Of this worker, whose ranks can be idle while others work.
    pub(super) longest_step: Duration,
    /// Whether `longest_step` covers the whole job, which it does not on a former spare.
    pub(super) has_seen_start: bool,
    pub(super) min_hang_timeout: Duration,
    /// For how long no rank has begun a send or a collective. Unlike `silence`, it spans forced cuts.
    pub(super) time_without_work: Duration,
    /// Of the pending cut, which the remaining fields describe.
    pub(super) epoch: Option<Epoch>,
    /// The cut is late enough to force it.
    pub(super) allows_forcing: bool,
    /// The cut is a whole checkpoint interval late.
    pub(super) allows_rollback: bool,
    /// It is also late enough for a rollback while the ranks rarely communicate.
    pub(super) allows_quiet_rollback: bool,
    pub(super) stalls: Vec<Stall>,
    /// The collectives in which the library blocks a rank now.
    pub(super) blocking_collectives: BTreeSet<CollectiveId>,
    /// For those of all workers in the previous round, the ranks that have entered and left each.
    pub(super) departed_counts: BTreeMap<CollectiveId, u32>,
    /// Whether the ranks have begun a send or a collective, for each of the recent rounds.
    pub(super) has_communicated: [bool; super::RECENT_ROUND_COUNT],
    /// A rank has run without an MPI call.
    pub(super) has_silent_rank: bool,
    /// The first rank without an MPI call, whether it has run or not.
    pub(super) first_silent_rank: Option<Rank>,
    /// A rank that has neither run nor made an MPI call.
    pub(super) suspect: Option<Rank>,
    /// A rank is stopped, starved, in an uninterruptible system call or waiting for a child. Neither a
    /// signal nor a rollback would give it a cut.
    pub(super) has_stuck_rank: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    ReleaseGuards,
    ForceCut,
    /// `rank` has been silent for `duration`, and most ranks wait in MPI. Guards the `stalls`.
    RollBackHang {
        stalls: Vec<Stall>,
        rank: Rank,
        duration: Duration,
    },
    /// Guards the `stalls`. `suspect` may hang, and a forced cut would save that for good.
    RollBack {
        stalls: Vec<Stall>,
        suspect: Option<Rank>,
    },
}

pub(super) fn merge_histories(reports: &[Report]) -> History {
    let steps = reports.iter().map(|report| (!report.has_seen_start, report.longest_step));
    let (_, longest_step) = steps.min().unwrap_or_default();
    let initial = History { longest_step, ..History::default() };
    reports.iter().fold(initial, |merged, Report { history, .. }| History {
        has_cleared_suspect: merged.has_cleared_suspect || history.has_cleared_suspect,
        has_forced_cut: merged.has_forced_cut || history.has_forced_cut,
        release_count: merged.release_count.max(history.release_count),
        trusted_until: merged.trusted_until.max(history.trusted_until),
        longest_step: merged.longest_step.max(history.longest_step),
    })
}

/// Returns whether a silence has survived a rollback, or follows one that has.
pub(super) fn is_silence_trusted(reports: &[Report]) -> bool {
    let trusted_until = merge_histories(reports).trusted_until;
    reports.iter().all(|report| report.saved_epoch < trusted_until)
}

/// Returns a rank for which the job may wait, and for how long. If most ranks are outside MPI, they compute.
fn find_awaited_rank(reports: &[Report]) -> Option<(Rank, Duration)> {
    let silences: Vec<_> = reports.iter().map(|report| report.silence).collect::<Option<_>>()?;
    let silent_count: usize = silences.iter().map(|silence| silence.silent_rank_count).sum();
    let rank_count: usize = reports.iter().map(|report| report.rank_count).sum();
    let rank = silences.iter().find_map(|silence| silence.first_rank)?;
    let duration = silences.iter().map(|silence| silence.duration).min()?;
    (2 * silent_count <= rank_count).then_some((rank, duration))
}

/// Returns a rank whose silence has survived a rollback and has again lasted for the timeout of a hang, and
/// that duration.
pub(super) fn find_overdue_rank(reports: &[Report]) -> Option<(Rank, Duration)> {
    let history = merge_histories(reports);
    let duration = reports.iter().map(|report| report.time_without_work).min()?;
    let is_due = |report: &Report| duration >= history.get_hang_timeout(report.min_hang_timeout);
    let rank = reports.iter().find_map(|report| report.first_silent_rank)?;
    (is_silence_trusted(reports) && reports.iter().all(is_due)).then_some((rank, duration))
}

/// Leaves out the collectives that all members have entered, which are only long.
fn list_stalls(reports: &[Report]) -> Vec<Stall> {
    let mut stalls = BTreeMap::<CollectiveId, (Stall, u32)>::new();
    for stall in reports.iter().flat_map(|report| &report.stalls) {
        let (merged, blocking_count) = stalls.entry(stall.collective).or_insert((*stall, 0));
        merged.is_pinnable |= stall.is_pinnable;
        *blocking_count += u32::from(stall.is_blocking);
    }
    let partial_stalls = stalls.into_values().filter_map(|(stall, blocking_count)| {
        let departed_count: u32 =
            reports.iter().filter_map(|report| report.departed_counts.get(&stall.collective)).sum();
        (blocking_count + departed_count < stall.collective.member_count)
            .then_some(Stall { is_pinnable: stall.is_pinnable && departed_count == 0, ..stall })
    });
    partial_stalls.collect()
}

pub(super) fn choose_remedy(reports: &[Report], are_guards_released: bool) -> Option<Remedy> {
    let any = |predicate: fn(&Report) -> bool| reports.iter().any(predicate);
    let all = |predicate: fn(&Report) -> bool| reports.iter().all(predicate);
    if !are_guards_released
        && all(|report| report.is_idle)
        && any(|report| report.has_waited_in_guard)
    {
        return Some(Remedy::ReleaseGuards);
    }
    if any(|report| report.has_stuck_rank) {
        return None;
    }
    let (history, mut stalls) = (merge_histories(reports), list_stalls(reports));
    let is_trusted = is_silence_trusted(reports);
    if let Some((rank, duration)) = find_awaited_rank(reports).filter(|_| !is_trusted) {
        let is_due =
            |report: &Report| duration >= history.get_hang_timeout(report.min_hang_timeout);
        stalls.retain(|stall| !stall.is_guarded);
        let remedy = Remedy::RollBackHang { stalls, rank, duration };
        return reports.iter().all(is_due).then_some(remedy);
    }
    let suspect = reports.iter().find_map(|report| report.suspect);
    let is_any_rank_silent = suspect.is_some() || any(|report| report.has_silent_rank);
    let has_communicated: [bool; super::RECENT_ROUND_COUNT] =
        std::array::from_fn(|index| reports.iter().any(|report| report.has_communicated[index]));
    // Without communication, `find_awaited_rank` has decided.
    let suspect = suspect.filter(|_| {
        !history.has_cleared_suspect && !is_trusted && has_communicated.contains(&true)
    });
    if stalls.is_empty() && suspect.is_none() {
        return (is_any_rank_silent && all(|report| report.allows_forcing))
            .then_some(Remedy::ForceCut);
    }
    let may_count_release = history.release_count < MAX_RELEASE_COUNT;
    stalls.retain(|stall| {
        !stall.is_guarded || are_guards_released && (stall.is_pinnable || may_count_release)
    });
    let allows_quiet_rollback = all(|report| report.allows_quiet_rollback);
    let suspect = suspect.filter(|_| allows_quiet_rollback);
    let is_due = all(|report| report.allows_rollback) && !has_communicated.contains(&false)
        || allows_quiet_rollback;
    (is_due && (!stalls.is_empty() || suspect.is_some()))
        .then_some(Remedy::RollBack { stalls, suspect })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const STALL: Stall = Stall {
        collective: CollectiveId { communicator_id: 7, count: 9, member_count: 2, guard_index: 1 },
        rank: Rank(1),
        is_blocking: true,
        is_guarded: false,
        is_pinnable: false,
    };

    /// Worker 0 communicates, and the cut is one interval late.
    fn create_reports(stalls: &[Stall]) -> [Report; 2] {
        let late = Report { allows_forcing: true, allows_rollback: true, ..Report::default() };
        [
            Report { has_communicated: [true; _], ..late.clone() },
            Report { stalls: stalls.into(), ..late },
        ]
    }

    fn create_rollback(stalls: &[Stall], suspect: Option<Rank>) -> Option<Remedy> {
        Some(Remedy::RollBack { stalls: stalls.into(), suspect })
    }

    #[test]
    fn stall_is_rolled_back_once_all_workers_are_an_interval_late() {
        let mut reports = create_reports(&[STALL]);
        assert_eq!(choose_remedy(&reports, false), create_rollback(&[STALL], None));
        reports[0].allows_rollback = false;
        assert_eq!(choose_remedy(&reports, false), None);
    }

    #[test]
    fn collective_that_all_members_have_entered_is_no_stall() {
        let mut reports = create_reports(&[STALL]);
        reports[0].stalls.push(Stall { rank: Rank(0), ..STALL });
        assert_eq!(choose_remedy(&reports, false), None);
    }

    #[test]
    fn stall_beside_a_stuck_rank_is_left_to_other_detectors() {
        let mut reports = create_reports(&[STALL]);
        reports[0].has_stuck_rank = true;
        assert_eq!(choose_remedy(&reports, false), None);
    }

    #[test]
    fn stall_of_a_quiet_job_needs_the_longer_delay_whatever_the_other_ranks_do() {
        let mut reports = create_reports(&[STALL]);
        (reports[0].has_communicated, reports[0].has_silent_rank) = ([false; _], true);
        assert_eq!(choose_remedy(&reports, false), None);
        reports.iter_mut().for_each(|report| report.allows_quiet_rollback = true);
        assert_eq!(choose_remedy(&reports, false), create_rollback(&[STALL], None));
        reports[0].has_silent_rank = false;
        assert_eq!(choose_remedy(&reports, false), create_rollback(&[STALL], None));
    }

    #[test]
    fn collective_that_the_other_members_have_left_is_no_stall() {
        let mut reports = create_reports(&[STALL]);
        reports[0].departed_counts.insert(STALL.collective, 1);
        assert_eq!(choose_remedy(&reports, false), None);
    }

    #[test]
    fn useless_release_is_pinned_unless_a_member_has_left() {
        let collective = CollectiveId { member_count: 3, ..STALL.collective };
        let stalls = [Stall { collective, is_guarded: true, is_pinnable: true, ..STALL }];
        let mut reports = create_reports(&stalls);
        reports[1].history.release_count = MAX_RELEASE_COUNT;
        assert_eq!(choose_remedy(&reports, true), create_rollback(&stalls, None));
        reports[0].departed_counts.insert(collective, 1);
        assert_eq!(choose_remedy(&reports, true), None);
    }

    #[test]
    fn former_spare_does_not_shorten_the_longest_step() {
        let mut reports = create_reports(&[]);
        (reports[1].has_seen_start, reports[1].longest_step) = (true, MINUTE);
        assert_eq!(merge_histories(&reports).longest_step, MINUTE);
    }

    #[test]
    fn guarded_stall_is_rolled_back_only_after_a_bounded_number_of_releases() {
        let stalls = [Stall { is_guarded: true, ..STALL }];
        let mut reports = create_reports(&stalls);
        assert_eq!(choose_remedy(&reports, false), None);
        assert_eq!(choose_remedy(&reports, true), create_rollback(&stalls, None));
        reports[1].history.release_count = MAX_RELEASE_COUNT;
        assert_eq!(choose_remedy(&reports, true), None);
    }

    #[test]
    fn suspect_is_rolled_back_once_before_it_is_forced() {
        let mut reports = create_reports(&[]);
        reports[1].suspect = Some(Rank(1));
        assert_eq!(choose_remedy(&reports, false), None);
        reports.iter_mut().for_each(|report| report.allows_quiet_rollback = true);
        assert_eq!(choose_remedy(&reports, false), create_rollback(&[], Some(Rank(1))));
        reports[0].history.has_cleared_suspect = true;
        assert_eq!(choose_remedy(&reports, false), Some(Remedy::ForceCut));
    }

    /// Rank 1 of 4 has been silent for `duration`, and the others wait for it.
    fn create_silent_reports(duration: Duration) -> [Report; 2] {
        let mut reports = create_reports(&[]).map(|report| Report {
            rank_count: 2,
            saved_epoch: 5,
            silence: Some(Silence { duration, ..Silence::default() }),
            min_hang_timeout: MINUTE,
            has_communicated: [false; _],
            ..report
        });
        reports[0].silence =
            Some(Silence { duration, silent_rank_count: 1, first_rank: Some(Rank(1)) });
        reports[0].has_silent_rank = true;
        reports
    }

    #[test]
    fn awaited_rank_is_neither_forced_nor_guarded_before_its_rollback() {
        assert_eq!(choose_remedy(&create_silent_reports(MINUTE / 2), false), None);
        let mut reports = create_silent_reports(MINUTE);
        reports[1].stalls.push(STALL);
        let expected =
            Remedy::RollBackHang { stalls: vec![STALL], rank: Rank(1), duration: MINUTE };
        assert_eq!(choose_remedy(&reports, false), Some(expected));
    }

    #[test]
    fn hang_timeout_follows_the_steps_of_the_job_and_not_an_idle_worker() {
        let mut reports = create_silent_reports(3 * MINUTE);
        reports[1].longest_step = 60 * MINUTE;
        assert!(matches!(choose_remedy(&reports, false), Some(Remedy::RollBackHang { .. })));
        reports[0].longest_step = MINUTE;
        assert_eq!(choose_remedy(&reports, false), None);
    }

    #[test]
    fn silence_that_survives_a_rollback_is_forced_until_later_epochs_are_saved() {
        let mut reports = create_silent_reports(600 * MINUTE);
        reports[1].history.trusted_until = 6;
        assert_eq!(choose_remedy(&reports, false), Some(Remedy::ForceCut));
        reports[0].saved_epoch = 6;
        assert!(matches!(choose_remedy(&reports, false), Some(Remedy::RollBackHang { .. })));
    }

    #[test]
    fn long_step_of_most_ranks_is_no_hang() {
        let mut reports = create_silent_reports(600 * MINUTE);
        reports[1].silence.as_mut().unwrap().silent_rank_count = 2;
        assert_eq!(choose_remedy(&reports, false), Some(Remedy::ForceCut));
    }

    #[test]
    fn cut_is_forced_only_for_a_silent_rank() {
        let mut reports = create_reports(&[]);
        assert_eq!(choose_remedy(&reports, false), None);
        reports[1].has_silent_rank = true;
        assert_eq!(choose_remedy(&reports, false), Some(Remedy::ForceCut));
    }

    #[test]
    fn guards_are_released_only_if_all_workers_are_idle() {
        let mut reports = create_reports(&[]);
        (reports[1].is_idle, reports[1].has_waited_in_guard) = (true, true);
        assert_eq!(choose_remedy(&reports, false), None);
        reports[0].is_idle = true;
        assert_eq!(choose_remedy(&reports, false), Some(Remedy::ReleaseGuards));
    }
}
