//! Chooses the remedy for a late cut. Every worker has the same reports, and so chooses the same.

use std::collections::BTreeMap;

use respare_rank_ipc::CollectiveId;
use respare_types::{Epoch, Rank};
use serde::{Deserialize, Serialize};

/// A program that deadlocks in its guards, and stalls without them, is rolled back this often.
pub(super) const MAX_RELEASE_COUNT: u8 = 3;

/// A collective that a rank has reported in all recent rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stall {
    pub collective: CollectiveId,
    pub rank: Rank,
    /// Whether `rank` is in the library's call. Otherwise it knows that only some members have begun.
    pub is_blocking: bool,
    /// Whether the worker has a guard for `collective`.
    pub is_guarded: bool,
}

/// What the job has learned from its late cuts. A spare adopts it from the other workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct History {
    /// A blocked rank has been suspected of a hang, so the next one is part of the program.
    pub has_cleared_suspect: bool,
    pub has_forced_cut: bool,
    /// The rollbacks for a stall that has followed a release of the guards.
    pub release_count: u8,
}

/// What one worker has observed since its previous report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) history: History,
    /// All ranks have made no progress for so long that they may wait for a guarded one.
    pub(super) is_idle: bool,
    pub(super) has_waited_in_guard: bool,
    /// Of the pending cut, which the remaining fields describe.
    pub(super) epoch: Option<Epoch>,
    /// The cut is late enough to force it.
    pub(super) allows_forcing: bool,
    /// The cut is a whole checkpoint interval late.
    pub(super) allows_rollback: bool,
    /// It is also late enough for a rollback while the ranks rarely communicate.
    pub(super) allows_quiet_rollback: bool,
    pub(super) stalls: Vec<Stall>,
    /// Whether the ranks have begun a send or a collective, for each of the recent rounds.
    pub(super) has_communicated: [bool; super::RECENT_ROUND_COUNT],
    /// A rank has run without an MPI call.
    pub(super) has_silent_rank: bool,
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
    /// Guards the `stalls`. `suspect` may hang, and a forced cut would save that for good.
    RollBack {
        stalls: Vec<Stall>,
        suspect: Option<Rank>,
    },
}

pub(super) fn merge_histories(reports: &[Report]) -> History {
    reports.iter().fold(History::default(), |merged, Report { history, .. }| History {
        has_cleared_suspect: merged.has_cleared_suspect || history.has_cleared_suspect,
        has_forced_cut: merged.has_forced_cut || history.has_forced_cut,
        release_count: merged.release_count.max(history.release_count),
    })
}

/// Leaves out the collectives that all members have entered, which are only long.
fn list_stalls(reports: &[Report]) -> Vec<Stall> {
    let mut stalls = BTreeMap::<CollectiveId, (Stall, u32)>::new();
    for stall in reports.iter().flat_map(|report| &report.stalls) {
        let (_, blocking_count) = stalls.entry(stall.collective).or_insert((*stall, 0));
        *blocking_count += u32::from(stall.is_blocking);
    }
    let is_partial = |(stall, count): &(Stall, u32)| *count < stall.collective.member_count;
    stalls.into_values().filter(is_partial).map(|(stall, _)| stall).collect()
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
    let suspect = reports.iter().find_map(|report| report.suspect);
    let is_any_rank_silent = suspect.is_some() || any(|report| report.has_silent_rank);
    let suspect = suspect.filter(|_| !history.has_cleared_suspect);
    if stalls.is_empty() && suspect.is_none() {
        return (is_any_rank_silent && all(|report| report.allows_forcing))
            .then_some(Remedy::ForceCut);
    }
    if !are_guards_released || history.release_count >= MAX_RELEASE_COUNT {
        stalls.retain(|stall| !stall.is_guarded);
    }
    let has_communicated: [bool; super::RECENT_ROUND_COUNT] =
        std::array::from_fn(|index| reports.iter().any(|report| report.has_communicated[index]));
    let allows_quiet_rollback = all(|report| report.allows_quiet_rollback);
    let suspect = suspect.filter(|_| allows_quiet_rollback);
    let is_due = all(|report| report.allows_rollback) && !has_communicated.contains(&false)
        || allows_quiet_rollback && (is_any_rank_silent || has_communicated.contains(&true));
    (is_due && (!stalls.is_empty() || suspect.is_some()))
        .then_some(Remedy::RollBack { stalls, suspect })
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALL: Stall = Stall {
        collective: CollectiveId { communicator_id: 7, count: 9, member_count: 2, guard_index: 1 },
        rank: Rank(1),
        is_blocking: true,
        is_guarded: false,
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
    fn stall_of_a_quiet_job_needs_the_longer_delay_and_a_running_rank() {
        let mut reports = create_reports(&[STALL]);
        (reports[0].has_communicated, reports[0].has_silent_rank) = ([false; _], true);
        assert_eq!(choose_remedy(&reports, false), None);
        reports.iter_mut().for_each(|report| report.allows_quiet_rollback = true);
        assert_eq!(choose_remedy(&reports, false), create_rollback(&[STALL], None));
        reports[0].has_silent_rank = false;
        assert_eq!(choose_remedy(&reports, false), None);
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
