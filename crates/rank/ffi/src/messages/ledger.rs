//! The messages that this process has sent and received, and the handles that will add to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use rank_library::raw::{MessageCount, Rank, refuse_program};
use twox_hash::XxHash3_64;

/// The ranks are those in the message's communicator, which both sides know without a lookup.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Transfer {
    Send {
        source: u32,
        destination: u32,
        tag: u32,
        communicator_id: u64,
    },
    /// `source` and `tag` are `None` for a wildcard.
    Receive {
        source: Option<u32>,
        destination: u32,
        tag: Option<u32>,
        communicator_id: u64,
    },
    /// A collective, partitioned or one-sided operation, whose request must be complete at a cut.
    Uncounted,
}

/// One-sided operations that no synchronization has completed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WindowAccess {
    pub window: usize,
    pub target: u32,
    /// Whether they return data, so that local completion suffices.
    pub is_fetch: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Communicator {
    /// The same on all members. It is 0 unless a hooked function has created the communicator.
    id: u64,
    child_count: u64,
}

/// The result does not depend on the build, since ranks can run different programs.
pub(super) fn hash_pair(first: u64, second: u64) -> u64 {
    XxHash3_64::oneshot([first.to_le_bytes(), second.to_le_bytes()].as_flattened())
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Request {
    pub transfer: Transfer,
    pub is_persistent: bool,
    /// Whether an operation other than a send has started and not completed.
    pub is_active: bool,
    /// Distinguishes the requests that get one handle in turn, in different threads.
    pub serial_number: u64,
}

pub(super) struct Ledger {
    balances: BTreeMap<(u32, u32), i64>,
    pub requests: BTreeMap<usize, Request>,
    /// By the handle that `MPI_Mprobe` has returned.
    pub matched_messages: BTreeMap<usize, Transfer>,
    pub window_accesses: BTreeSet<WindowAccess>,
    pub communicators: BTreeMap<usize, Communicator>,
    /// The peers, as world ranks, by the window and by whether the epoch is one of exposure.
    pub window_epochs: BTreeMap<(usize, bool), Vec<u32>>,
    /// By the handle. It is empty unless a static MPI lacks the functions that translate a group.
    pub group_sizes: BTreeMap<usize, usize>,
    /// By the `key` of [`Self::add_communicator_of_members`].
    creation_counts: BTreeMap<u64, u64>,
    request_count: u64,
}

pub(super) fn lock_ledger() -> MutexGuard<'static, Ledger> {
    static LEDGER: Mutex<Ledger> = Mutex::new(Ledger {
        balances: BTreeMap::new(),
        requests: BTreeMap::new(),
        matched_messages: BTreeMap::new(),
        window_accesses: BTreeSet::new(),
        communicators: BTreeMap::new(),
        window_epochs: BTreeMap::new(),
        group_sizes: BTreeMap::new(),
        creation_counts: BTreeMap::new(),
        request_count: 0,
    });
    LEDGER.lock().expect("no holder panics")
}

impl Ledger {
    /// Counts a send that has started, or a receive with a known source that has completed.
    ///
    /// Each tag and communicator has its own weight, so that a late message cancels no early one.
    /// Messages with the same weight are received in order.
    pub fn count_transfer(&mut self, transfer: Transfer) {
        let (pair, tag, communicator_id, sign) = match transfer {
            Transfer::Send { source, destination, tag, communicator_id } => {
                ((source, destination), tag, communicator_id, 1)
            }
            Transfer::Receive {
                source: Some(source),
                destination,
                tag: Some(tag),
                communicator_id,
            } => ((source, destination), tag, communicator_id, -1),
            Transfer::Receive { .. } | Transfer::Uncounted => return,
        };
        let weight = hash_pair(communicator_id, tag.into()) as i64 | 1;
        let balance = self.balances.entry(pair).or_default();
        *balance = balance.wrapping_add(sign * weight);
    }

    pub fn get_communicator_id(&self, handle: usize) -> u64 {
        self.communicators.get(&handle).map_or(0, |communicator| communicator.id)
    }

    /// Records a call that is collective over `parent`, so that all members derive the same id.
    pub fn add_communicator(&mut self, parent: usize, handle: usize) {
        let parent = self.communicators.entry(parent).or_default();
        parent.child_count += 1;
        let id = hash_pair(parent.id, parent.child_count);
        self.communicators.insert(handle, Communicator { id, child_count: 0 });
    }

    /// `key` is derived from the members, so that all of them count the same creations.
    pub fn add_communicator_of_members(&mut self, key: u64, handle: usize) {
        let count = self.creation_counts.entry(key).or_default();
        *count += 1;
        self.communicators
            .insert(handle, Communicator { id: hash_pair(key, *count), child_count: 0 });
    }

    /// Counts the end of an access epoch as a message to each target, which ends its exposure epoch.
    pub fn close_window_epoch(&mut self, window: usize, is_exposure: bool, rank: u32) {
        let communicator_id = u64::MAX;
        for peer in self.window_epochs.remove(&(window, is_exposure)).unwrap_or_default() {
            self.count_transfer(match is_exposure {
                true => Transfer::Receive {
                    source: Some(peer),
                    destination: rank,
                    tag: Some(0),
                    communicator_id,
                },
                false => {
                    Transfer::Send { source: rank, destination: peer, tag: 0, communicator_id }
                }
            });
        }
        self.window_accesses.retain(|access| is_exposure || access.window != window);
    }

    fn find_incomplete_operation(&self) -> Option<&'static str> {
        let mut requests = self.requests.values();
        if requests.any(|request| request.is_active && request.transfer == Transfer::Uncounted) {
            return Some("request of a collective, partitioned or one-sided MPI operation");
        }
        (!self.window_accesses.is_empty()).then_some("one-sided MPI operation")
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

/// Over all ranks, the balances of each pair cancel unless a message crosses the cut. It ends the
/// job if another operation does.
pub(crate) fn list_message_counts() -> Vec<MessageCount> {
    let ledger = lock_ledger();
    if let Some(operation) = ledger.find_incomplete_operation() {
        refuse_program(&format!(
            "has an incomplete {operation} at a checkpoint call, which a snapshot of regions cannot \
             restore; complete it before each call, or use --snapshot image"
        ));
    }
    let counts = ledger.balances.iter().map(|(&(source, destination), &balance)| MessageCount {
        source: Rank(source),
        destination: Rank(destination),
        balance,
    });
    counts.filter(|count| count.balance != 0).collect()
}
