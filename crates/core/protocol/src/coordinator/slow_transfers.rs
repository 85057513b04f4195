//! Replaces a node whose link holds a transfer far below the rate of its peers.
//!
//! A drain would have to wait for that transfer, and then copy a shard over the same link. All
//! participants of a pipeline have the same rate, so the speed probes say which one is the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::{Incarnation, TransferId};

use super::slow_nodes::get_median;
use super::{Coordinator, View};
use crate::entry::{Entry, FenceReason};
use crate::message::Speed;
use crate::state::Stripe;
use crate::{JobConfig, JobState};

/// A transfer is slow if the median link is this many times faster.
const RATE_FACTOR: f64 = 10.0;

/// The rate of one stripe's transfer, in windows of one probe interval.
struct RateWindow {
    transfer: TransferId,
    started_at: Duration,
    initial_bytes: u64,
    /// The consecutive windows with a slow rate.
    slow_count: u32,
}

#[derive(Default)]
pub(super) struct TransferRates(BTreeMap<usize, RateWindow>);

/// Returns the transfer that the log has planned in `stripe`, with its participants.
fn find_transfer(state: &JobState, stripe: &Stripe) -> Option<(TransferId, Vec<Incarnation>)> {
    if let Some(handover) = &state.handover {
        let pairs =
            stripe.get_holders().filter_map(|it| Some([it, *handover.successors.get(&it)?]));
        return Some((handover.id, pairs.flatten().collect()));
    }
    if let Some(repair) = &stripe.repair {
        let indexes = repair.sources.iter().chain(&repair.destinations);
        return Some((repair.id, indexes.filter_map(|&it| stripe.get_transfer_node(it)).collect()));
    }
    let open = state.open.filter(|open| open.cut.is_some())?;
    Some((open.transfer, stripe.get_holders().collect()))
}

impl Coordinator {
    pub(super) fn decide_slow_transfer(&mut self, view: View) -> Option<Entry> {
        let View { state, now, .. } = view;
        let interval = state.config.get_speed_probe_interval()?;
        // Until a window ends, this reads no report.
        let is_idle = state.open.is_none() && state.can_open_epoch() && !state.has_handover();
        if is_idle {
            self.transfer_rates.0.clear();
            return None;
        }
        (0..state.stripes.len()).find_map(|index| {
            let (transfer, participants) = find_transfer(state, &state.stripes[index])?;
            let new_window =
                RateWindow { transfer, started_at: now, initial_bytes: 0, slow_count: 0 };
            let window = self.transfer_rates.0.remove(&index).filter(|it| it.transfer == transfer);
            let mut window = window.unwrap_or(new_window);
            let mut entry = None;
            if now - window.started_at >= interval {
                entry = self.end_rate_window(view, &mut window, &participants);
            }
            self.transfer_rates.0.insert(index, window);
            entry
        })
    }

    fn end_rate_window(
        &self,
        View { state, now, .. }: View,
        window: &mut RateWindow,
        participants: &[Incarnation],
    ) -> Option<Entry> {
        let payloads = participants.iter().filter_map(|&it| self.get_report(it)?.payload.as_ref());
        let payloads = payloads.filter(|payload| payload.transfer == window.transfer);
        let bytes = payloads.map(|payload| payload.verified_bytes).max().unwrap_or(0);
        let rate = bytes.saturating_sub(std::mem::replace(&mut window.initial_bytes, bytes)) as f64
            / (now - std::mem::replace(&mut window.started_at, now)).as_secs_f64();
        let get_link_time = |node| self.get_report(node)?.speed.as_ref()?.1.link_time;
        let link_times =
            state.stripes.iter().flat_map(Stripe::get_holders).filter_map(get_link_time);
        let median_time = get_median(link_times.map(|time| time.as_secs_f64()));
        let median_rate = (2 * Speed::EXCHANGE_BYTES) as f64 / median_time;
        // Without any payload, the transfer may still wait for a cut or a seal.
        let is_slow = bytes > 0 && rate * RATE_FACTOR < median_rate;
        window.slow_count = if is_slow { window.slow_count + 1 } else { 0 };
        if window.slow_count < JobConfig::SLOW_PROBE_COUNT || !self.has_healthy_spare(state) {
            return None;
        }
        // A paced transfer is slow on purpose, so the node's own probe must be that slow too.
        let max_time = state.config.get_speed_probe_timeout()?.as_secs_f64();
        let min_time = max_time.min(RATE_FACTOR * median_time);
        participants.iter().find_map(|&node| {
            let finding = self.speed_monitor.find_lasting_fault(node)?;
            let is_first = state.members[&node].is_draining
                || !state.slow_slots.contains(&state.find_slot(node)?);
            (is_first && get_link_time(node)?.as_secs_f64() >= min_time).then_some(())?;
            let reason = format!(
                "{finding}, and holds a transfer at {:.1} MB/s where the median link has {:.1} MB/s",
                rate / 1e6,
                median_rate / 1e6
            );
            self.fence_live_worker(state, node, FenceReason::Slow(reason))
        })
    }
}
