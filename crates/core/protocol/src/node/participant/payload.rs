//! The progress of this node's transfer, which is the payload that has passed its checksums.

use std::collections::BTreeMap;
use std::time::Duration;

use respare_types::Incarnation;

use super::Participant;
use crate::JobState;
use crate::message::PayloadReport;

pub(super) struct Payload {
    pub report: PayloadReport,
    pub verified_at: Duration,
}

impl<S> Participant<S> {
    pub fn record_payload(
        &mut self,
        state: &JobState,
        bytes_by_sender: &BTreeMap<Incarnation, u64>,
        now: Duration,
    ) {
        let Some((transfer, stripe_index)) = self.transfer.as_ref().zip(self.stripe_index) else {
            return;
        };
        let id = transfer.plan.id;
        let senders = (0..).zip(&state.stripes[stripe_index].slots).filter(|(_, slot)| {
            slot.holder.is_some_and(|holder| bytes_by_sender.contains_key(&holder))
        });
        let earlier_bytes = self.get_payload().map_or(0, |payload| payload.report.verified_bytes);
        let report = PayloadReport {
            transfer: id,
            verified_bytes: earlier_bytes + bytes_by_sender.values().sum::<u64>(),
            sender_indexes: senders.map(|(index, _)| index).collect(),
        };
        self.payload = Some(Payload { report, verified_at: now });
    }

    /// Returns the payload of the running transfer.
    pub(super) fn get_payload(&self) -> Option<&Payload> {
        let id = self.transfer.as_ref()?.plan.id;
        self.payload.as_ref().filter(|payload| payload.report.transfer == id)
    }
}
