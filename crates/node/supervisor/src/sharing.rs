//! Lets holders keep the unwritten pages of packed images, so that a worker has those only once.
//!
//! An epoch's holders start before its commit, and are verified before the shard is reported. In a
//! restore the shared segments first return to the store, and the new rank's holder then frees them again.

use std::io;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use respare_coding::PackingIndex;
use respare_rank_ipc::SupervisorMessage;
use respare_shard::{PageHolder, Part, RestoreTicket};
use respare_types::{Epoch, Rank};

use crate::event_loop::TaskResult;
use crate::generation::Worker;

/// From this release on, a fork copies every pinned page, and a pin first unshares its page. Before it, a
/// device could write to the holder's copy.
const MIN_KERNEL_VERSION: procfs::KernelVersion =
    procfs::KernelVersion { major: 5, minor: 19, patch: 0 };
const MEMORY_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The ranks of the previous generation free their memory within this many failure timeouts.
const MEMORY_TIMEOUT_FACTOR: u32 = 10;

pub(crate) enum SharingResult {
    HolderVerified(Epoch, Rank, io::Result<PageHolder>),
    SlotsFilled(Rank, RestoreTicket, io::Result<()>),
    SlotsReplaced(Rank, io::Result<()>),
}

/// The state of one generation.
#[derive(Default)]
pub(crate) struct PageSharing {
    /// The latest checkpoint interval. Without one, nothing is predicted.
    pub checkpoint_interval: Option<Duration>,
    has_holder_failed: bool,
    /// Whether the OOM killer has ended a rank since the saved step last advanced.
    pub follows_memory_kill: bool,
    /// The program may write the pages that were shared, and its state fits without a holder.
    is_suspended: bool,
}

/// The holder of one rank in an epoch.
#[derive(Default)]
pub(crate) enum HolderProgress {
    #[default]
    Absent,
    Offered(UnixStream),
    Verifying,
    Verified(PageHolder),
}

/// Fails if this host cannot share pages safely.
pub fn enable_page_sharing() -> io::Result<()> {
    if procfs::KernelVersion::current().map_err(io::Error::other)? < MIN_KERNEL_VERSION {
        let procfs::KernelVersion { major, minor, .. } = MIN_KERNEL_VERSION;
        return Err(io::Error::other(format!(
            "--share-unwritten-pages needs Linux {major}.{minor} or later"
        )));
    }
    respare_shard::enable_page_sharing();
    Ok(())
}

impl Worker {
    /// Returns for how long a page must have stayed unchanged, unless the next epoch shares none.
    pub(crate) fn find_min_unchanged_time(&self) -> Option<Duration> {
        let sharing = &self.checkpoints.sharing;
        let is_enabled = self.context.config.shares_pages
            && self.uses_images()
            && !sharing.has_holder_failed
            && !sharing.is_suspended;
        sharing.checkpoint_interval.filter(|_| is_enabled).map(|interval| interval / 2)
    }

    /// Asks the rank for a packed snapshot with shared pages. Returns `None` if it has not asked.
    pub(crate) fn request_shared_snapshot(
        &mut self,
        index: usize,
        epoch: Epoch,
    ) -> Option<UnixStream> {
        let min_unchanged_time = self.find_min_unchanged_time()?;
        let (socket, holder_socket) = UnixStream::pair().ok()?;
        let message = SupervisorMessage::DescribeSharedSnapshot { epoch, min_unchanged_time };
        self.ranks[index].send(&message, Some(holder_socket.into()));
        Some(socket)
    }

    pub(crate) fn handle_sharing_result(&mut self, result: SharingResult) {
        match result {
            SharingResult::HolderVerified(epoch, rank, result) => {
                self.store_holder(epoch, rank, result)
            }
            SharingResult::SlotsFilled(rank, ticket, result) => {
                self.finish_filling_slots(rank, ticket, result)
            }
            SharingResult::SlotsReplaced(rank, result) => self.continue_restore(rank, result),
        }
    }

    /// Call it when an epoch has lacked memory.
    pub(crate) fn resume_sharing(&mut self) {
        self.checkpoints.sharing.is_suspended = false;
    }

    /// Ends the sharing of this generation.
    pub(crate) fn record_holder_failure(&mut self, rank: Rank, error: &io::Error) {
        if !std::mem::replace(&mut self.checkpoints.sharing.has_holder_failed, true) {
            (self.context.config.stderr_sink)(format!(
                "respare: WARNING: node {} shares no more unwritten pages, because a fork of rank {rank} \
                 cannot hold them: {error}",
                self.context.config.node
            ));
        }
    }

    /// Moves the shared segments of the saved `snapshot` of `rank` into its store.
    pub(crate) fn fill_shared_slots(&mut self, rank: Rank, snapshot: &Part) {
        let slots = Arc::clone(snapshot.get_slot_list().expect("a saved snapshot is in slots"));
        let ticket = slots.begin_restore();
        let deadline = Instant::now() + MEMORY_TIMEOUT_FACTOR * self.context.config.failure_timeout;
        self.spawn_blocking_task(move || {
            loop {
                match slots.fill_shared_slots(ticket) {
                    Err(error)
                        if error.kind() == io::ErrorKind::OutOfMemory
                            && Instant::now() < deadline =>
                    {
                        std::thread::sleep(MEMORY_RETRY_INTERVAL)
                    }
                    result => {
                        return TaskResult::Sharing(SharingResult::SlotsFilled(
                            rank, ticket, result,
                        ));
                    }
                }
            }
        });
    }

    /// Answers `RankMessage::SharedPagesRestored`.
    pub(crate) fn start_restored_holder(
        &mut self,
        index: usize,
        ranges: Vec<Range<usize>>,
        packing: PackingIndex,
    ) {
        let local = &self.ranks[index];
        let snapshot = local.process.as_ref().and_then(|process| process.lent_snapshot.clone());
        let (rank, Some((snapshot, ticket))) =
            (local.rank, snapshot.zip(local.restore.get_ticket()))
        else {
            return self.continue_restore(local.rank, Ok(()));
        };
        if self.checkpoints.sharing.follows_memory_kill {
            self.measure_memory();
            let state_bytes = self.estimate_saved_state_bytes(
                snapshot.get_manifest().length,
                packing.get_unpacked_bytes(),
            );
            if self.can_keep_whole_snapshots(state_bytes) {
                self.checkpoints.sharing.is_suspended = true;
                return self.continue_restore(rank, Ok(()));
            }
        }
        let (socket, holder_socket) = match UnixStream::pair() {
            Ok(sockets) => sockets,
            Err(error) => return self.continue_restore(rank, Err(error)),
        };
        self.ranks[index].send(&SupervisorMessage::StartHolder, Some(holder_socket.into()));
        self.spawn_blocking_task(move || {
            let slots = snapshot.get_slot_list().expect("a saved snapshot is in slots");
            let holder =
                PageHolder::connect(socket, ranges, packing, &snapshot.get_manifest().checksums);
            let result = holder.and_then(|holder| slots.replace_shared_slots(ticket, holder));
            TaskResult::Sharing(SharingResult::SlotsReplaced(rank, result))
        });
    }

    fn continue_restore(&mut self, rank: Rank, result: io::Result<()>) {
        let index = self.find_index(rank).expect("the rank is local");
        // A rank that has died has closed the socket too.
        if let Err(error) = result
            && self.ranks[index].process.as_ref().is_some_and(|process| process.is_connected())
        {
            self.record_holder_failure(rank, &error);
        }
        self.ranks[index].send(&SupervisorMessage::Continue { is_stop_requested: false }, None);
    }
}
