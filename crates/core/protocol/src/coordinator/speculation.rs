//! Decisions that start and cancel the speculative rebuild of a silent worker's shard.

use super::{Coordinator, View};
use crate::entry::Entry;

impl Coordinator {
    /// Keeps a speculation in each stripe whose only suspect is a worker.
    pub(super) fn decide_speculation(&mut self, view: View) -> Option<Entry> {
        let (state, suspects) = (view.state, self.detector.get_suspects());
        let can_start = !suspects.is_empty() && !self.detector.is_overloaded(&state.config);
        state.stripes.iter().enumerate().find_map(|(index, stripe)| {
            let mut silent_holders =
                stripe.get_holders().filter(|holder| suspects.contains(holder));
            let suspect = silent_holders.next().filter(|_| silent_holders.next().is_none());
            if let Some(speculation) = &stripe.speculation {
                let is_useful = suspect == stripe.slots[speculation.destination as usize].holder
                    && !suspects.contains(&speculation.spare);
                return (!is_useful).then_some(Entry::CancelSpeculation { stripe: index as u32 });
            }
            let suspect = suspect.filter(|&suspect| can_start && state.can_speculate(suspect))?;
            let spare = state.choose_spare(index, &Vec::from_iter(suspects.iter().copied()))?;
            (state.is_idle_spare(spare) && !suspects.contains(&spare))
                .then_some(Entry::StartSpeculation { suspect, spare })
        })
    }
}
