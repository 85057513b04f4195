//! The entries that open, commit and abort an epoch.

use std::time::Duration;

use respare_types::event::{Event, OutageCause};
use respare_types::ranks::{CheckpointMode, Cut};
use respare_types::signal::SIGTERM;
use respare_types::transfer::Pace;

use super::{JobState, OpenEpoch, Phase, SavedEpoch};
use crate::entry::{Commit, EpochPurpose};

/// Returns whether the ranks compute while `open` is encoded.
fn runs_beside_program(open: &OpenEpoch) -> bool {
    matches!(open.cut, Some(Cut::AtCall { mode: CheckpointMode::Background, wait: false, .. }))
}

impl JobState {
    /// Returns the pace of the open epoch's encoding.
    pub(crate) fn get_encoding_pace(&self) -> Pace {
        match self.open.filter(runs_beside_program) {
            None => Pace::FullSpeed,
            Some(_) if self.saved.is_some() && self.is_awaiting_pieces() => Pace::Urgent,
            Some(open) => {
                let timeout =
                    self.find_wait_timeout(open).filter(|_| self.encoding_choice.uses_waits());
                timeout.map_or(Pace::Background, Pace::InWaits)
            }
        }
    }

    /// Returns for how long the encoding of `open` may wait for idle CPUs, unless anything waits for that epoch.
    fn find_wait_timeout(&self, open: OpenEpoch) -> Option<Duration> {
        let is_unhurried = open.purpose == EpochPurpose::Periodic
            && !self.stop_requested
            && !self.has_handover()
            && self.signals.iter().all(|(signal, _)| signal.number != SIGTERM)
            && self.members.values().all(|member| !member.is_draining);
        Some(self.get_checkpoint_interval(self.run_time).filter(|_| is_unhurried)? / 2)
    }

    /// Returns whether no transfer is planned, so that every node can encode.
    pub(crate) fn can_open_epoch(&self) -> bool {
        self.phase == Phase::Running
            && self.open.is_none()
            && !self.is_finished()
            // The program can have ignored an error.
            && self.get_outage_cause() != Some(OutageCause::FileSystemErrors)
            && self.stripes.iter().all(|stripe| stripe.repair.is_none())
    }

    pub(super) fn open_epoch(&mut self, purpose: EpochPurpose, events: &mut Vec<Event>) {
        self.postponement = None;
        self.counters.last_epoch.0 += 1;
        let epoch = self.counters.last_epoch;
        let cut = (purpose == EpochPurpose::Final).then_some(Cut::Final);
        self.open = Some(OpenEpoch { epoch, purpose, transfer: self.allocate_transfer(), cut });
        if cut.is_none() {
            events.push(Event::EpochStarted { epoch });
        } else {
            // The ranks have exited, and their memory is free.
            self.set_open_pieces(u64::MAX);
        }
    }

    pub(super) fn abort_epoch(&mut self, reason: &str, events: &mut Vec<Event>) {
        if let Some(open) = self.open.take().filter(|open| open.purpose != EpochPurpose::Final) {
            self.is_epoch_overdue |= open.purpose == EpochPurpose::Periodic;
            events.push(Event::EpochAborted { epoch: open.epoch, reason: reason.to_owned() });
        }
    }

    pub(super) fn commit_epoch(&mut self, commit: &Commit, events: &mut Vec<Event>) {
        let &Commit { epoch, step, statistics, run_time, .. } = commit;
        let used_waits = match self.get_encoding_pace() {
            Pace::FullSpeed | Pace::Urgent => None,
            pace => Some(pace != Pace::Background),
        };
        let Some(OpenEpoch { purpose, .. }) = self.open.take_if(|open| open.epoch == epoch) else {
            return;
        };
        self.encoding_choice.record_save(
            epoch,
            self.generation,
            used_waits,
            statistics.save_time,
            statistics.slowdown,
        );
        for (stripe, &digest) in self.stripes.iter_mut().zip(&commit.stripe_digests) {
            stripe.digest = digest;
            let held_slots = stripe.slots.iter_mut().filter(|slot| slot.holder.is_some());
            held_slots.for_each(|slot| slot.mark_intact(self.index));
        }
        self.commit_pieces(events);
        if self.saved.is_none_or(|saved| saved.step != step && !commit.has_idle_rank) {
            self.record_progress();
        }
        self.counters.abort_count = 0;
        self.counters.refusal_count = 0;
        self.counters.failed_encoding_count = 0;
        self.counters.deadline_count = commit.deadline_count;
        self.is_epoch_overdue = false;
        self.run_time = run_time;
        let is_final = purpose == EpochPurpose::Final;
        let stop_requested =
            purpose == EpochPurpose::Stop || self.saved.is_some_and(|saved| saved.stop_requested);
        self.saved = Some(SavedEpoch { epoch, step, is_final, stop_requested, statistics });
        if is_final {
            let wants_epochs = self.get_checkpoint_interval(run_time).is_some();
            events.extend(
                (wants_epochs && self.counters.saved_epoch_count < 2).then_some(Event::NoWorkSaved),
            );
            events.push(Event::RanksFinished);
            return;
        }

        self.counters.saved_epoch_count += 1;
        self.cost_history.record_epoch(statistics.cost, statistics.save_time);
        events.push(Event::EpochSaved {
            epoch,
            step,
            state_bytes: statistics.state_bytes,
            changed_bytes: statistics.changed_bytes,
            snapshot: statistics.snapshot,
            stall_seconds: statistics.stall.as_secs_f64(),
            save_seconds: statistics.save_time.as_secs_f64(),
            max_node_sent_bytes: statistics.max_node_sent_bytes,
            mode: statistics.mode,
            cost_seconds: statistics.cost.as_secs_f64(),
            commit_seconds: 0.0,
            max_shard_bytes: statistics.max_node_state_bytes,
        });
    }
}

#[cfg(test)]
mod tests {
    use respare_types::{Epoch, TransferId};

    use super::*;

    #[test]
    fn ranks_that_wait_or_have_exited_do_not_compute() {
        let is_computing = |cut| {
            let (epoch, purpose, transfer) = (Epoch(1), EpochPurpose::Periodic, TransferId(1));
            runs_beside_program(&OpenEpoch { epoch, purpose, transfer, cut: Some(cut) })
        };
        let create_cut = |mode, wait| Cut::AtCall { call: 1, mode, wait, requests_stop: false };
        assert!(is_computing(create_cut(CheckpointMode::Background, false)));
        assert!(!is_computing(create_cut(CheckpointMode::Background, true)));
        assert!(!is_computing(create_cut(CheckpointMode::Blocking, false)));
        assert!(!is_computing(Cut::Final));
    }
}
