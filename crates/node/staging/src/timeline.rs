//! One worker's output in one generation, from the epoch that it resumes to its last seal.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use respare_publisher::directory::find_metadata;
use respare_publisher::error::{OutputError, Result};
use respare_publisher::journal::Journal;
use respare_publisher::merger::StdoutPosition;
use respare_publisher::name::OutputName;
use respare_publisher::nfs;
use respare_publisher::record::{Batch, Change, OutputRecord, RankState, encode};
use respare_publisher::stdout_publisher::get_log_path;
use respare_types::ranks::GenerationPlan;
use respare_types::{Epoch, Generation, Rank};
use serde::de::DeserializeOwned;

use crate::client::{Client, ClientCut, get_position};
use crate::initialization::SavedProgress;
use crate::restored_files::RestoredFiles;
use crate::rounds::{
    Action, Confirmation, Contribution, Phase, Round, Rounds, Usage, Usages, add_usage,
};
use crate::sealer::Sealer;
use crate::service::OutputEvent;
use crate::spread_copies::{CopiedPart, CopiedParts, CopyShare, CopyTask, Receipts};
use crate::step_files::StepFiles;
use crate::workspace::{Access, Workspace, flush_writes};
use crate::write_log::ChangedBlocks;

pub type Clients = BTreeMap<Rank, Client>;

/// The cuts of a seal whose round has not ended.
struct PendingSeal {
    is_final: bool,
    cuts: HashMap<Rank, ClientCut>,
}

pub struct Timeline {
    pub generation: Generation,
    pub workspace: Workspace,
    pub rounds: Rounds,
    pub step_files: StepFiles,
    pub saved_progress: SavedProgress,
    /// Whether a round has shown that no rank uses the files of earlier generations.
    pub has_superseded_predecessors: bool,
    /// Whether any worker has sealed a change of a file since the last publication.
    pub has_unpublished_changes: bool,
    /// The last record; `None` until that of the resumed epoch is published.
    pub record: Option<OutputRecord>,
    pub resumed_epoch: Option<Epoch>,
    /// The last epoch that this node has published.
    published_epoch: Epoch,
    /// The number of workers in a round: 1 without a shared file system.
    participant_count: u32,
    ranks: Range<u32>,
    sealer: Sealer,
    pending_seals: BTreeMap<Epoch, PendingSeal>,
    /// The changes of the round in progress.
    changes: Vec<Change>,
    journal: Journal,
    /// The number of workers that have changes in the round that has just ended.
    plan_count: u32,
    /// The files that were open for writing at the start of the round in progress.
    open_accesses: BTreeMap<OutputName, Access>,
    /// What local ranks have changed since the last seal; `None` if that is not known.
    changed_blocks: Option<ChangedBlocks>,
    restored_files: RestoredFiles,
    /// This worker's part of the round's copies, until a thread takes it.
    copy_share: Option<CopyShare>,
    /// That thread stops when it is dropped.
    generation_token: Arc<()>,
    exchange_count: u64,
    /// The epoch whose record is complete, until the server takes it.
    pub sealed_epoch: Option<Epoch>,
    /// For the server to send.
    pub events: Vec<OutputEvent>,
}

/// Omits the empty `results` of an exchange.
fn decode_results<T: DeserializeOwned>(results: &[Vec<u8>]) -> Result<Vec<T>> {
    let values =
        results.iter().filter(|bytes| !bytes.is_empty()).map(|it| postcard::from_bytes(it));
    values
        .collect::<postcard::Result<_>>()
        .map_err(|error| OutputError::Other(format!("malformed output list of a worker: {error}")))
}

impl Timeline {
    pub fn new(plan: &GenerationPlan, ranks: Range<u32>, workspace: Workspace) -> Self {
        Self {
            generation: plan.generation,
            workspace,
            rounds: Rounds::new(plan.resume.is_some()),
            step_files: StepFiles::default(),
            saved_progress: SavedProgress::default(),
            has_superseded_predecessors: false,
            has_unpublished_changes: false,
            record: None,
            resumed_epoch: plan.resume.map(|resume| resume.epoch),
            published_epoch: Epoch(0),
            participant_count: if plan.shared_file_system { plan.workers.len() as u32 } else { 1 },
            ranks,
            sealer: Sealer::default(),
            pending_seals: BTreeMap::new(),
            changes: Vec::new(),
            journal: Journal::default(),
            plan_count: 0,
            open_accesses: BTreeMap::new(),
            changed_blocks: Some(ChangedBlocks::new()),
            restored_files: RestoredFiles::default(),
            copy_share: None,
            generation_token: Arc::default(),
            exchange_count: 0,
            sealed_epoch: None,
            events: Vec::new(),
        }
    }

    /// Learns that this node has published `record`, the record of `epoch`. The stdout after
    /// `forwarded_epoch` has yet to reach its reader, so later records keep it.
    pub fn note_published(&mut self, epoch: Epoch, record: &OutputRecord, forwarded_epoch: Epoch) {
        self.has_unpublished_changes &= epoch == self.published_epoch;
        self.published_epoch = epoch;
        self.workspace.release_imports(epoch);
        if self.record.is_none() && self.resumed_epoch == Some(epoch) {
            self.record = Some(record.clone());
            self.step_files.labels = record.step_files.clone();
            self.saved_progress.load(&record.saved_progress);
        }
        if let Some(record) = self.record.as_mut().filter(|_| self.workspace.is_shared_file_system)
        {
            record.batches.retain(|batch| {
                batch.epoch > epoch || batch.epoch > forwarded_epoch && !batch.chunks.is_empty()
            });
            for batch in
                record.batches.iter_mut().filter(|it| it.epoch <= epoch && it.plan_count > 0)
            {
                let Batch { epoch, preceding_bytes, .. } = **batch;
                let chunks = batch.chunks.clone();
                *batch = Arc::new(Batch { epoch, preceding_bytes, chunks, ..Batch::default() });
            }
        }
    }

    /// Returns whether the record of the resumed epoch has yet to arrive.
    pub fn awaits_record(&self) -> bool {
        self.record.is_none() && self.resumed_epoch.is_some()
    }

    /// Fails if a seal would save a wrapper script's unfinished or repeated change.
    pub fn check_wrappers(&self, is_final: bool, clients: &mut Clients) -> Result<()> {
        for client in clients.values_mut() {
            if !is_final {
                client.check_background_files()?;
            }
            client.command.check_repeated_changes(&self.workspace)?;
        }
        Ok(())
    }

    pub fn request_seal(
        &mut self,
        epoch: Epoch,
        is_final: bool,
        clients: &mut Clients,
    ) -> Result<()> {
        if let Some(client) = clients.values().find(|client| client.is_reinitializing()) {
            return Err(OutputError::Other(format!(
                "rank {} was resumed but never called respare_checkpoint, so its output cannot be \
                 told from a repeated initialization; call it at the top of every step",
                client.rank
            )));
        }
        clients.values_mut().try_for_each(|client| client.check_cut(&self.workspace))?;
        self.step_files.check_accesses()?;
        self.workspace.adopt_segment_neighbors(is_final)?;
        if !is_final {
            self.workspace.save_initial_record(clients.values().all(Client::uses_images))?;
        }
        let cuts = clients.iter_mut().map(|(&rank, client)| (rank, client.read_cut(is_final)));
        self.pending_seals.insert(epoch, PendingSeal { is_final, cuts: cuts.collect() });
        self.rounds.add_seal(epoch);
        Ok(())
    }

    pub fn abort_seal(&mut self, epoch: Epoch) {
        self.pending_seals.retain(|&pending_epoch, _| pending_epoch > epoch);
        self.rounds.abort_seal(epoch);
    }

    /// Starts every round that is ready.
    pub fn advance_rounds(&mut self, clients: &mut Clients) -> Result<()> {
        while let Some(round) =
            self.rounds.get_next_round().filter(|&round| self.is_ready(round, clients))
        {
            let is_abstention = self.rounds.start_round();
            if round == Round::Reset {
                self.saved_progress.check_repetition(&self.workspace, clients)?;
                if let Some(record) = &self.record {
                    let paths = &self.saved_progress.step_paths;
                    self.step_files.create_placeholders(paths, record, &self.workspace)?;
                }
                self.workspace.record_changed_directories();
                self.record.iter().try_for_each(|it| self.workspace.copy_moved_files(it))?;
            }
            let usages = if is_abstention || round == Round::Start {
                Usages::new()
            } else {
                self.collect_usages(clients)?
            };
            let has_work = !usages.is_empty()
                || self.sealer.has_evictions(self.published_epoch)
                || round == Round::Reset && !self.get_restored_names().is_empty();
            let has_new_renames = matches!(round, Round::Seal(_))
                && std::mem::take(&mut self.workspace.journal_writer.has_new_renames)
                && self.participant_count > 1;
            let has_writers = !self.open_accesses.is_empty();
            let encode_usages = |usages| {
                encode(&Contribution {
                    round,
                    is_abstention,
                    has_work,
                    has_new_renames,
                    has_writers,
                    usages,
                })
            };
            let mut usages_by_owner = BTreeMap::<_, Usages>::new();
            for (name, usage) in
                usages.into_iter().filter(|(name, _)| !self.workspace.is_mpi_scratch_file(name))
            {
                let owner = name.compute_owner(self.participant_count);
                usages_by_owner.entry(owner).or_default().insert(name, usage);
            }
            let messages =
                usages_by_owner.into_iter().map(|(owner, usages)| (owner, encode_usages(usages)));
            self.start_exchange(encode_usages(Usages::new()), messages.collect(), clients)?;
        }
        Ok(())
    }

    fn is_ready(&self, round: Round, clients: &Clients) -> bool {
        match round {
            Round::Start => self.record.is_some(),
            Round::Reset => self.ranks.clone().all(|rank| {
                clients.get(&Rank(rank)).is_some_and(|client| {
                    client.get_generation() == self.generation && !client.is_reinitializing()
                })
            }),
            Round::Seal(_) => true,
        }
    }

    fn collect_usages(&mut self, clients: &mut Clients) -> Result<Usages> {
        let mut usages = Usages::new();
        for client in clients.values_mut() {
            match client
                .collect_usages(&self.workspace, &mut usages)?
                .zip(self.changed_blocks.as_mut())
            {
                Some((new_blocks, blocks)) => {
                    new_blocks
                        .into_iter()
                        .for_each(|(inode, new)| blocks.entry(inode).or_default().extend(new));
                }
                None => self.changed_blocks = None,
            }
        }
        for (name, _) in usages.iter().filter(|(_, usage)| usage.is_mapped) {
            self.workspace.check_local_mapping(name)?;
        }
        self.workspace.add_held_files(clients, &mut usages)?;
        if self.workspace.worker_index == 0 && !self.workspace.initialization.is_repeating {
            self.workspace.check_unstaged_links()?;
        }
        if self.resumed_epoch.is_some() {
            self.workspace.check_moved_files()?;
        }
        let process_ids = Vec::from_iter(clients.values().flat_map(Client::iterate_process_ids));
        self.workspace.update_changed_mirrors(&process_ids)?;
        self.workspace.check_removed_links(&process_ids)?;
        self.workspace.mark_held_orphans(&process_ids)?;
        let written = usages.iter().filter(|(_, usage)| usage.access != Access::Read);
        self.open_accesses = written.map(|(name, usage)| (name.clone(), usage.access)).collect();
        for (name, &access) in &self.workspace.accesses {
            let mut history =
                self.workspace.histories.by_name.get(name).copied().unwrap_or_default();
            if self.open_accesses.contains_key(name) {
                history.mark_open();
            }
            add_usage(&mut usages, name.clone(), Usage { access, history, ..Usage::default() });
        }
        self.workspace.check_held_directories()?;
        self.workspace.mark_unsealed_copies(&mut usages)?;
        // The round can be cancelled, and a mapping can end before the next one.
        self.workspace
            .accesses
            .extend(usages.iter().map(|(name, usage)| (name.clone(), usage.access)));
        nfs::run_in_snapshot(|| {
            usages.iter_mut().try_for_each(|(name, usage)| self.complete_usage(name, usage))?;
            match self.participant_count {
                1 => Ok(()),
                _ => self.workspace.sync_local_writes(&usages),
            }
        })?;
        Ok(usages)
    }

    /// Adds the changed blocks to `usage`, and sends this host's writes to the file server.
    fn complete_usage(&self, name: &OutputName, usage: &mut Usage) -> Result<()> {
        let must_flush = usage.access >= Access::Logged && (usage.is_open || nfs::is_used());
        if usage.access != Access::Logged && !must_flush {
            return Ok(());
        }
        let entry = self.workspace.find_staged(name)?.filter(|entry| entry.metadata.is_file());
        match entry.as_ref().zip(self.changed_blocks.as_ref()) {
            Some((entry, blocks)) if !self.workspace.unlogged_writers.contains_key(name) => {
                usage.blocks = blocks.get(&entry.metadata.ino()).cloned().unwrap_or_default();
            }
            _ => usage.access = Access::Write,
        }
        entry.filter(|_| must_flush).map_or(Ok(()), |entry| flush_writes(&entry.path))
    }

    fn start_exchange(
        &mut self,
        contribution: Vec<u8>,
        messages: Vec<(u32, Vec<u8>)>,
        clients: &mut Clients,
    ) -> Result<()> {
        if self.participant_count == 1 {
            let results =
                [contribution].into_iter().chain(messages.into_iter().map(|(_, data)| data));
            return self.complete_exchange(&Vec::from_iter(results), clients);
        }
        self.exchange_count += 1;
        let key = format!("output-{}", self.exchange_count);
        let generation = self.generation;
        self.events.push(OutputEvent::Allgather { generation, key, contribution, messages });
        Ok(())
    }

    pub fn complete_exchange(&mut self, results: &[Vec<u8>], clients: &mut Clients) -> Result<()> {
        let mut contributions = Vec::new();
        self.plan_count = 0;
        match self.rounds.get_phase() {
            Phase::Idle | Phase::Gathering { .. } => contributions = decode_results(results)?,
            Phase::Confirming => {
                let confirmations: Vec<Confirmation> = decode_results(results)?;
                self.plan_count = confirmations.iter().filter(|it| it.has_plan).count() as u32;
                self.has_unpublished_changes |= confirmations.iter().any(|it| it.has_changes);
                let tasks = Vec::from_iter(confirmations.into_iter().flat_map(|it| it.tasks));
                if !tasks.is_empty() {
                    self.rounds.start_copies();
                    let (index, count) = (self.workspace.worker_index, self.participant_count);
                    self.copy_share =
                        Some(CopyShare::new(&self.workspace, tasks, index % count, count));
                    return Ok(());
                }
            }
            Phase::Copying => return self.finish_copies(decode_results(results)?, clients),
        }
        match self.rounds.complete_exchange(contributions) {
            Action::Nothing | Action::Finish(Round::Start) => Ok(()),
            Action::Work(round, usages) => {
                self.workspace.follow_directory_renames(clients)?;
                // A process that has become a rank logs its writes from now on.
                self.workspace.unlogged_writers.retain(|name, ids| {
                    ids.retain(|&id| {
                        clients.values().all(|client| client.rank_process_id != Some(id))
                    });
                    !ids.is_empty() && self.open_accesses.contains_key(name)
                });
                nfs::run_in_snapshot(|| self.process_owned_names(round, usages))?;
                let mut tasks = self.sealer.list_tasks(&self.workspace, &self.changes);
                tasks.extend(self.restored_files.iterate_tasks().cloned());
                self.confirm_work(tasks, clients)
            }
            Action::Finish(round) => {
                self.workspace.release_directory_handles(clients)?;
                self.workspace.read_names.clear();
                self.has_superseded_predecessors = true;
                self.changed_blocks = Some(ChangedBlocks::new());
                if let Round::Seal(epoch) = round {
                    self.workspace.seal_imports(Some(epoch))?;
                    let seal = (self.generation, epoch);
                    let is_final = self.pending_seals.get(&epoch).is_some_and(|seal| seal.is_final);
                    self.workspace.seal_held_directories(
                        clients,
                        seal,
                        self.published_epoch,
                        is_final,
                    )?;
                    self.finish_seal(epoch, clients)
                } else {
                    self.workspace.seal_imports(None)?;
                    self.workspace.finish_repetition()
                }
            }
        }
    }

    fn confirm_work(&mut self, tasks: Vec<CopyTask>, clients: &mut Clients) -> Result<()> {
        let has_changes = !self.changes.is_empty();
        let has_plan = has_changes || !self.journal.is_empty();
        let is_empty = !has_plan && tasks.is_empty();
        let confirmation =
            (!is_empty).then(|| encode(&Confirmation { has_plan, has_changes, tasks }));
        self.start_exchange(confirmation.unwrap_or_default(), Vec::new(), clients)
    }

    /// Returns the work with which another thread copies this worker's share, for [`Self::report_parts`].
    pub fn take_copy_work(&mut self) -> Option<impl FnOnce() -> Result<CopiedParts> + use<>> {
        let (share, token) = (self.copy_share.take()?, Arc::downgrade(&self.generation_token));
        Some(move || share.copy_blocks(&token))
    }

    pub fn report_parts(&mut self, parts: CopiedParts, clients: &mut Clients) -> Result<()> {
        let messages = parts.into_iter().map(|(owner_index, parts)| (owner_index, encode(&parts)));
        self.start_exchange(Vec::new(), messages.collect(), clients)
    }

    /// `parts` are those of this worker's tasks, by sender.
    fn finish_copies(&mut self, parts: Vec<Vec<CopiedPart>>, clients: &mut Clients) -> Result<()> {
        self.rounds.finish_copies();
        let mut receipts = Receipts::new(parts.into_iter().flatten());
        self.sealer.finish_tasks(&self.workspace, &mut self.changes, &mut receipts)?;
        for name in std::mem::take(&mut self.restored_files)
            .finish_copies(&self.workspace, &mut receipts)?
        {
            self.sealer.add_unchanged_copy(name);
        }
        self.confirm_work(Vec::new(), clients)
    }

    /// Returns the names that this worker owns, and that the images of the resumed epoch hold open.
    fn get_restored_names(&self) -> &[OutputName] {
        let record = self.record.as_ref().filter(|_| self.workspace.initialization.resumes_images);
        record.map_or(&[], |record| &record.held_names)
    }

    fn process_owned_names(&mut self, round: Round, usages: Usages) -> Result<()> {
        // A file that is open now can change and be closed before the next seal.
        self.workspace.accesses = std::mem::take(&mut self.open_accesses);
        self.workspace.segment_states.clear();
        if round == Round::Reset {
            self.workspace.discard_journal()?;
            self.workspace.reset_hard_links(&usages)?;
            self.workspace.reset_launch_attributes(&usages)?;
        }
        self.journal = self.workspace.finish_histories()?;
        let Round::Seal(epoch) = round else {
            self.workspace.reset_initialization(usages)?;
            self.restored_files =
                RestoredFiles::plan_copies(&self.workspace, self.get_restored_names())?;
            return Ok(());
        };
        self.sealer.evict_files(&self.workspace, &usages, self.published_epoch)?;
        let is_final = self.pending_seals.get(&epoch).is_some_and(|seal| seal.is_final);
        self.sealer.is_final = is_final;
        self.changes = self.sealer.seal_names(&self.workspace, &usages, epoch)?;
        self.workspace.seal_hard_links(&usages, &mut self.changes, epoch)?;
        if !is_final {
            self.workspace.preserve_initial_entries(&self.changes, epoch, self.published_epoch)?;
        }
        Ok(())
    }

    /// Adds a batch to the record. That of an aborted epoch is saved with the next epoch.
    fn finish_seal(&mut self, epoch: Epoch, clients: &mut Clients) -> Result<()> {
        let mut record = self.record.take().map_or_else(|| self.create_first_record(), Ok)?;
        record.step_files.clone_from(&self.step_files.labels);
        record.held_names = Vec::from_iter(self.sealer.held_names.iter().cloned());
        record.generation = self.generation;
        self.saved_progress.step_paths = self.step_files.list_paths();
        record.saved_progress = self.saved_progress.encode_update(&self.workspace, clients)?;
        let preceding_bytes = record.ranks.iter().map(|state| state.stdout_length).sum();
        let changes = std::mem::take(&mut self.changes);
        let (plan_count, previous_epoch) = (self.plan_count, record.last_changed_epoch);
        if plan_count > 0 {
            record.last_changed_epoch = epoch;
        }
        let mut batch = Batch {
            epoch,
            preceding_bytes,
            chunks: Vec::new(),
            changes,
            journal: std::mem::take(&mut self.journal),
            plan_count,
            previous_epoch,
        };

        let mut seal = self.pending_seals.remove(&epoch);
        for state in &mut record.ranks {
            let cut = seal.as_mut().and_then(|seal| seal.cuts.remove(&state.rank));
            if let Some((client, cut)) = clients.get_mut(&state.rank).zip(cut) {
                client.seal_stdout(cut, self.generation, state, &mut batch.chunks);
            }
        }
        if !batch.chunks.is_empty() || plan_count > 0 {
            record.batches.push(Arc::new(batch));
        }
        if let Some(seal) = seal {
            let label =
                record.ranks.iter().map(|state| state.step_label).min().filter(|_| !seal.is_final);
            record.watermark = label.map_or(StdoutPosition::End, get_position);
            self.sealed_epoch = Some(epoch);
        }
        self.record = Some(record);
        Ok(())
    }

    /// With no epoch saved, this job has published nothing, so the logs hold only earlier jobs.
    fn create_first_record(&self) -> Result<OutputRecord> {
        let ranks = self.ranks.clone().map(Rank).map(|rank| {
            let log = find_metadata(&get_log_path(&self.workspace.directory, rank))?;
            let log_start = match self.workspace.is_shared_file_system {
                true => log.map_or(0, |metadata| metadata.len()),
                false => respare_publisher::stdout_publisher::HOST_LOG_START,
            };
            Ok(RankState { rank, log_start, ..RankState::default() })
        });
        Ok(OutputRecord { ranks: ranks.collect::<Result<_>>()?, ..OutputRecord::default() })
    }
}
