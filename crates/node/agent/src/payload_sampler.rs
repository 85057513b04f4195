//! Tells the state machine about the progress of the running transfer.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use respare_protocol::Input;
use respare_transfer::VerifiedBytes;
use tokio::task::AbortHandle;

use crate::inbox::{Inbox, Received};

const SAMPLES_PER_FAILURE_TIMEOUT: u32 = 4;

/// Has a timer only while a transfer runs.
#[derive(Clone, Default)]
pub(crate) struct PayloadSampler(Arc<Mutex<Option<AbortHandle>>>);

impl PayloadSampler {
    /// Call it before the transfer starts.
    pub fn start_sampling(&self, counters: VerifiedBytes, inbox: Inbox, failure_timeout: Duration) {
        // Discards the remainder of the previous transfer.
        counters.take_sample();
        let task = tokio::spawn(async move {
            while !inbox.has_incarnation_ended() {
                tokio::time::sleep(failure_timeout / SAMPLES_PER_FAILURE_TIMEOUT).await;
                let sample = counters.take_sample();
                if !sample.is_empty() {
                    inbox.deliver_input(Received::Input(Input::PayloadVerified(sample)));
                }
            }
        });
        let previous = self.0.lock().expect("no holder panics").replace(task.abort_handle());
        debug_assert!(previous.is_none(), "a node runs one transfer at a time");
    }

    /// Call it before the state machine learns of the transfer's end.
    pub fn stop_sampling(&self) {
        self.0.lock().expect("no holder panics").take().inspect(AbortHandle::abort);
    }
}
