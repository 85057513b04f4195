//! A node's copy of the job state, with what it needs to pass entries and events on as a leader.

use std::collections::VecDeque;
use std::sync::Arc;

use respare_types::Incarnation;
use respare_types::event::Event;

use crate::JobState;
use crate::entry::Entry;
use crate::message::{Queries, Update};

/// A member that lags by more entries receives the whole state.
const RETAINED_ENTRY_COUNT: usize = 256;

pub(super) struct Replica {
    pub state: Arc<JobState>,
    own_incarnation: Incarnation,
    /// The entries up to `state.index`.
    recent_entries: VecDeque<Arc<Entry>>,
    /// On a voter, the numbered events that no leader is known to have emitted.
    pending_events: VecDeque<(u64, Event)>,
    pub emitted_event_count: u64,
}

impl Replica {
    pub fn new(state: JobState, own_incarnation: Incarnation) -> Self {
        Self {
            state: Arc::new(state),
            own_incarnation,
            recent_entries: VecDeque::new(),
            pending_events: VecDeque::new(),
            emitted_event_count: 0,
        }
    }

    pub fn install_state(&mut self, state: Arc<JobState>) {
        if state.index > self.state.index {
            self.state = state;
            self.recent_entries.clear();
        }
    }

    /// Applies the committed entry of `index` if it is the next one. A voter receives entries both
    /// through Raft and through updates.
    pub fn apply_entry(&mut self, index: u64, entry: Arc<Entry>) {
        if index != self.state.index + 1 {
            return;
        }
        let state = Arc::make_mut(&mut self.state);
        let first_sequence = state.counters.event_count;
        let was_voter = state.voters.contains(&self.own_incarnation);
        let events = state.apply_entry(&entry);
        if was_voter
            || state.voters.contains(&self.own_incarnation)
            || state.learners.contains(&self.own_incarnation)
        {
            self.pending_events.extend((first_sequence..).zip(events));
        }
        if self.recent_entries.len() == RETAINED_ENTRY_COUNT {
            self.recent_entries.pop_front();
        }
        self.recent_entries.push_back(entry);
    }

    pub fn record_emitted(&mut self, event_count: u64) {
        self.emitted_event_count = self.emitted_event_count.max(event_count);
        self.pending_events.retain(|&(sequence, _)| sequence >= self.emitted_event_count);
    }

    /// Returns the events that this node, as the leader, must emit.
    pub fn take_pending_events(&mut self) -> VecDeque<(u64, Event)> {
        self.record_emitted(0);
        self.emitted_event_count = self.state.counters.event_count;
        std::mem::take(&mut self.pending_events)
    }

    /// Returns the update for a member that has applied `applied_index`, or nothing if that is 0.
    pub fn create_update(&self, term: u64, applied_index: u64, queries: Queries) -> Update {
        let missing_count = self.state.index.saturating_sub(applied_index) as usize;
        let (state, entries) = match self.recent_entries.len().checked_sub(missing_count) {
            Some(start) => (None, self.recent_entries.range(start..).cloned().collect()),
            None => (Some(self.state.clone()), Vec::new()),
        };
        Update {
            term,
            state,
            first_index: self.state.index + 1 - entries.len() as u64,
            entries,
            queries,
            lease: Default::default(),
        }
    }
}
