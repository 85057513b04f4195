//! The messages that this process has sent and received, and the handles that will add to them.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use rank_library::raw::{MessageCount, Rank};

/// The ranks are those in the message's communicator, which both sides know without a lookup.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Transfer {
    Send {
        source: u32,
        destination: u32,
    },
    /// `source` is `None` for `MPI_ANY_SOURCE`.
    Receive {
        source: Option<u32>,
        destination: u32,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Request {
    pub transfer: Transfer,
    pub is_persistent: bool,
    /// Whether a receive has started and not completed.
    pub is_active: bool,
    /// Distinguishes the requests that get one handle in turn, in different threads.
    pub serial_number: u64,
}

pub(super) struct Ledger {
    balances: BTreeMap<(u32, u32), i64>,
    pub requests: BTreeMap<usize, Request>,
    /// By the handle that `MPI_Mprobe` has returned.
    pub matched_messages: BTreeMap<usize, Transfer>,
    request_count: u64,
}

pub(super) fn lock_ledger() -> MutexGuard<'static, Ledger> {
    static LEDGER: Mutex<Ledger> = Mutex::new(Ledger {
        balances: BTreeMap::new(),
        requests: BTreeMap::new(),
        matched_messages: BTreeMap::new(),
        request_count: 0,
    });
    LEDGER.lock().expect("no holder panics")
}

impl Ledger {
    /// Counts a send that has started, or a receive with a known source that has completed.
    pub fn count_transfer(&mut self, transfer: Transfer) {
        let (pair, change) = match transfer {
            Transfer::Send { source, destination } => ((source, destination), 1),
            Transfer::Receive { source: Some(source), destination } => ((source, destination), -1),
            Transfer::Receive { source: None, .. } => return,
        };
        *self.balances.entry(pair).or_default() += change;
    }

    pub fn add_request(&mut self, handle: usize, transfer: Transfer, is_persistent: bool) {
        self.request_count += 1;
        let (is_active, serial_number) = (!is_persistent, self.request_count);
        self.requests.insert(handle, Request { transfer, is_persistent, is_active, serial_number });
    }

    pub fn start_request(&mut self, handle: usize) {
        match self.requests.get_mut(&handle) {
            Some(&mut Request { transfer: transfer @ Transfer::Send { .. }, .. }) => {
                self.count_transfer(transfer);
            }
            Some(request) => request.is_active = true,
            None => {}
        }
    }

    /// `request` is what `handle` meant before the call that has completed it.
    pub fn finish_request(&mut self, handle: usize, request: Request) {
        if request.is_persistent {
            self.requests.insert(handle, Request { is_active: false, ..request });
        } else if self.requests.get(&handle) == Some(&request) {
            self.requests.remove(&handle);
        }
    }
}

/// Over all ranks, the balances of each pair cancel unless a message crosses the cut.
pub(crate) fn list_message_counts() -> Vec<MessageCount> {
    let ledger = lock_ledger();
    let counts = ledger.balances.iter().map(|(&(source, destination), &balance)| MessageCount {
        source: Rank(source),
        destination: Rank(destination),
        balance,
    });
    counts.filter(|count| count.balance != 0).collect()
}
