//! Hands the saved snapshots and restart files to the ranks.

use std::sync::Arc;

use respare_coding::SegmentTable;
use respare_rank_ipc::{SnapshotSource, SupervisorMessage};
use respare_shard::{Part, PartLabel, ReadError, RestoreTicket, Shard, drop_in_background};
use respare_types::Rank;
use respare_types::ranks::RankEvent;
use tempfile::TempDir;

use crate::buffers::share_store;
use crate::event_loop::TaskResult;
use crate::generation::Worker;
use crate::rank::{LocalRank, Stage};
use crate::restart_files;

pub(crate) enum RestoreProgress {
    Waiting,
    /// A helper thread copies the restart files of the shard with this snapshot.
    CopyingFiles(Part),
    FilesCopied(Part, TempDir),
    /// A helper thread moves the shared segments of this snapshot into its store.
    FillingSlots(Part),
    /// The rank has the snapshot, and reads the restart files from the directory.
    Offered {
        directory: Option<TempDir>,
        /// `None` unless a holder may replace slots of the snapshot.
        ticket: Option<RestoreTicket>,
    },
    Finished,
}

impl RestoreProgress {
    pub fn get_ticket(&self) -> Option<RestoreTicket> {
        if let Self::Offered { ticket, .. } = self { *ticket } else { None }
    }
}

impl LocalRank {
    /// Returns whether the rank saves regions or restart files through the C API.
    pub(crate) fn uses_raw_regions(&self) -> bool {
        let session = self.process.as_ref().and_then(|process| process.session.as_ref());
        !self.uses_images && session.is_some_and(|session| !session.can_roll_back_in_place)
    }

    /// Takes back what the rank needed until its first checkpoint call.
    pub(crate) fn finish_restore(&mut self) {
        let progress = std::mem::replace(&mut self.restore, RestoreProgress::Finished);
        if let RestoreProgress::Offered { directory: Some(directory), .. } = progress {
            drop_in_background(directory);
        }
        if let Some(process) = &mut self.process {
            process.lent_snapshot = None;
        }
    }
}

impl Worker {
    pub(crate) fn offer_saved_snapshots(&mut self) {
        if self.plan.resume.is_none() || self.has_reported_computing {
            self.saved_shard = None;
            return;
        }
        for index in 0..self.ranks.len() {
            let is_initializing = self.ranks[index].stage == Stage::Initializing;
            let rank = self.ranks[index].rank;
            let progress =
                std::mem::replace(&mut self.ranks[index].restore, RestoreProgress::Waiting);
            self.ranks[index].restore = match (progress, self.saved_shard.clone()) {
                (RestoreProgress::Waiting, Some(shard)) => {
                    let (snapshot, files) = find_rank_parts(&shard, rank);
                    // The directory tells a rank that it resumes, even one that has written no file.
                    if !files.is_empty() || is_initializing && self.ranks[index].uses_raw_regions()
                    {
                        self.copy_restart_files(rank, files);
                        RestoreProgress::CopyingFiles(snapshot)
                    } else if is_initializing && self.context.config.shares_pages {
                        self.fill_shared_slots(rank, &snapshot);
                        RestoreProgress::FillingSlots(snapshot)
                    } else if is_initializing {
                        self.offer_snapshot(index, snapshot, None, None)
                    } else {
                        RestoreProgress::Waiting
                    }
                }
                (RestoreProgress::FilesCopied(snapshot, directory), _) if is_initializing => {
                    self.offer_snapshot(index, snapshot, Some(directory), None)
                }
                (progress, _) => progress,
            };
        }
        // The buffers of a finished restore must be free for the epoch after the next.
        if self.ranks.iter().all(|rank| matches!(rank.restore, RestoreProgress::Finished)) {
            self.saved_shard = None;
        }
    }

    fn copy_restart_files(&mut self, rank: Rank, files: Vec<Part>) {
        let index = self.find_index(rank).expect("the rank is local");
        self.ranks[index].restart_file_bytes =
            files.iter().map(|file| file.get_manifest().length).sum();
        match restart_files::create_directory(&self.context.ram_directory) {
            Ok(directory) => self.spawn_blocking_task(move || {
                let result = restart_files::copy_verified(&files, directory.path());
                TaskResult::RestartFilesCopied(rank, result.map(|()| directory))
            }),
            Err(error) => self.context.emit_node_fault(error),
        }
    }

    pub(crate) fn finish_copying_files(&mut self, rank: Rank, result: Result<TempDir, ReadError>) {
        let index = self.find_index(rank).expect("the rank is local");
        let RestoreProgress::CopyingFiles(snapshot) = &self.ranks[index].restore else { return };
        let snapshot = snapshot.clone();
        match result {
            Ok(directory) => {
                self.ranks[index].restore = RestoreProgress::FilesCopied(snapshot, directory);
            }
            Err(ReadError::Io { label, source })
                if source.kind() != std::io::ErrorKind::UnexpectedEof =>
            {
                let directory = self.context.ram_directory.display();
                self.context
                    .emit_node_fault(format!("cannot copy {label} to {directory}: {source}"));
            }
            Err(_) => self.reject_snapshot(index, &snapshot),
        }
    }

    pub(crate) fn finish_filling_slots(
        &mut self,
        rank: Rank,
        ticket: RestoreTicket,
        result: std::io::Result<()>,
    ) {
        let index = self.find_index(rank).expect("the rank is local");
        let RestoreProgress::FillingSlots(snapshot) = &self.ranks[index].restore else { return };
        let snapshot = snapshot.clone();
        match result {
            Ok(()) if self.ranks[index].stage == Stage::Initializing => {
                self.ranks[index].restore =
                    self.offer_snapshot(index, snapshot, None, Some(ticket));
            }
            Ok(()) => self.ranks[index].restore = RestoreProgress::Waiting,
            Err(error) if error.kind() == std::io::ErrorKind::OutOfMemory => self
                .context
                .emit_node_fault(format!("not enough memory to restore rank {rank}: {error}")),
            Err(_) => self.reject_snapshot(index, &snapshot),
        }
    }

    fn offer_snapshot(
        &mut self,
        index: usize,
        snapshot: Part,
        directory: Option<TempDir>,
        ticket: Option<RestoreTicket>,
    ) -> RestoreProgress {
        if self.has_memory_kill() && index == 0 {
            self.free_unused_buffers();
        }
        let rank = &mut self.ranks[index];
        // An image reports no size before its next cut.
        if rank.uses_images {
            rank.size.total_bytes = snapshot.get_manifest().length;
        }
        let slots = snapshot.get_slot_list().expect("a saved snapshot is in slots");
        match share_store(slots.describe_store()) {
            Ok((buffer, file)) => {
                let source = SnapshotSource {
                    buffer,
                    snapshot_bytes: snapshot.get_manifest().length,
                    table: SegmentTable {
                        slots: slots.get_slots().to_vec(),
                        checksums: snapshot.get_manifest().checksums.clone(),
                    },
                    thread_count: self.context.config.copy_thread_count,
                    restart_directory: directory.as_ref().map(|directory| directory.path().into()),
                };
                tracing::debug!(rank = rank.rank.0, "restoring");
                rank.send(&SupervisorMessage::Restore(source), Some(file));
                rank.process.as_mut().expect("the rank runs").lent_snapshot = Some(snapshot);
            }
            Err(error) => self.context.emit_node_fault(format!("cannot share a buffer: {error}")),
        }
        RestoreProgress::Offered { directory, ticket }
    }

    pub(crate) fn reject_lent_snapshot(&mut self, index: usize) {
        let process = self.ranks[index].process.as_mut().expect("the rank runs");
        if let Some(snapshot) = process.lent_snapshot.take() {
            self.reject_snapshot(index, &snapshot);
        }
    }

    /// Lets the rank wait for another shard. The one with `snapshot` is reported lost, once.
    fn reject_snapshot(&mut self, index: usize, snapshot: &Part) {
        self.ranks[index].restore = RestoreProgress::Waiting;
        let get_identity = |part: &Part| part.get_slot_list().map(Arc::as_ptr);
        let lost_shard = self.saved_shard.take_if(|shard| {
            let current = shard.find_part(&snapshot.get_manifest().label);
            current.and_then(get_identity) == get_identity(snapshot)
        });
        if let (Some(_), Some(resume)) = (lost_shard, self.plan.resume) {
            self.context.emit_event(RankEvent::ShardLost { epoch: resume.epoch });
        }
    }
}

/// Returns the snapshot and the restart files of `rank`.
fn find_rank_parts(shard: &Shard, rank: Rank) -> (Part, Vec<Part>) {
    let snapshot = shard.find_part(&PartLabel::Snapshot(rank)).expect("a snapshot per local rank");
    let files = shard.get_parts().iter().filter(|part| {
        matches!(part.get_manifest().label, PartLabel::RestartFile { rank: owner, .. } if owner == rank)
    });
    (snapshot.clone(), files.cloned().collect())
}
