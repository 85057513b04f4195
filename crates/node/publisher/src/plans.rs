//! The changes of saved epochs, in files from which any process can publish them.
//!
//! Each worker with changes writes `plans/prepared-EPOCH-WORKER` before the epoch can be saved. Any
//! process that knows of the commit may rename it to `EPOCH-WORKER.sealed`. The worker renames that to
//! `EPOCH-WORKER.verified` once it has checked the sealed content.

pub(crate) mod moved_files;
pub mod stdout;
pub mod unconfirmed;
pub(crate) mod unpublished;

use std::collections::BTreeMap;
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use respare_types::{Epoch, Generation};

use self::moved_files::{BaseInodes, read_base_inodes};
use crate::attributes::open_for_reading;
use crate::directory::{
    OutputDirectory, generate_unique_name, is_present, list_directory, remove_file_if_present,
    rename_path, report_damage, sync_path,
};
use crate::durability::sync_path_if_present;
use crate::error::{IoContext, Result};
use crate::journal::Journal;
use crate::launch_record::take_optional_field;
use crate::order::FileTime;
use crate::publisher::retry_transient;
use crate::record::{Batch, Change, encode};

/// A plan of release 0.3.0 has no prefix. It starts with its `plan_count`, which is never 0.
const FORMAT_PREFIX: &[u8] = &[0, 2];
pub const PLANS_DIRECTORY: &str = "plans";
const PREPARED_PREFIX: &str = "prepared-";
const SEALED_EXTENSION: &str = "sealed";
const VERIFIED_EXTENSION: &str = "verified";

/// One worker's plan in one epoch.
pub struct PlanFile {
    path: PathBuf,
    pub is_verified: bool,
}

pub struct Plan {
    /// The fields of [`Batch`] with these names.
    pub plan_count: u32,
    pub previous_epoch: Epoch,
    pub changes: Vec<Change>,
    pub journal: Journal,
    pub saved_at: FileTime,
    /// The generation that has prepared it. It follows the other fields, and earlier releases omit it.
    pub generation: Option<Generation>,
    /// They follow `generation`, and earlier releases omit them.
    pub base_inodes: BaseInodes,
    /// Whether release 0.3.0 has written it.
    pub is_legacy: bool,
}

fn get_plan_path(
    directory: &OutputDirectory,
    epoch: Epoch,
    worker_index: u32,
    extension: &str,
) -> PathBuf {
    directory.staging.join(PLANS_DIRECTORY).join(format!("{epoch}-{worker_index}.{extension}"))
}

fn get_prepared_path(directory: &OutputDirectory, epoch: Epoch, worker_index: u32) -> PathBuf {
    directory.staging.join(PLANS_DIRECTORY).join(format!("{PREPARED_PREFIX}{epoch}-{worker_index}"))
}

/// Returns the prefix of the marker whose name ends with the first aborted epoch that `epoch` includes.
fn format_inclusion_prefix(epoch: Epoch) -> String {
    format!("epoch-{epoch}-includes-")
}

/// Writes the plans of `batches`, which `epoch` is about to save, so that they outlive this worker.
pub fn prepare_plans(
    directory: &OutputDirectory,
    worker_index: u32,
    generation: Generation,
    epoch: Epoch,
    batches: &[Arc<Batch>],
) -> Result<()> {
    for batch in batches.iter().filter(|batch| batch.has_plan()) {
        let path = get_prepared_path(directory, batch.epoch, worker_index);
        if batch.epoch == epoch || !is_present(&path) {
            let base_inodes = read_base_inodes(directory, &batch.changes);
            retry_transient(|| {
                write_plan_file(directory, &path, batch, Some(generation), &base_inodes)
            })?;
        }
    }
    let Some(first) = batches.iter().find(|batch| batch.has_plan() && batch.epoch < epoch) else {
        return Ok(());
    };
    let name = format!("{}{}", format_inclusion_prefix(epoch), first.epoch);
    let marker = directory.staging.join(PLANS_DIRECTORY).join(name);
    retry_transient(|| fs::File::create(&marker).map(drop).context("create", &marker))
}

/// Makes the prepared plans of all workers in `saved_epoch` available for publication. Those of a
/// generation that was rolled back precede every epoch that `saved_epoch` includes.
pub fn commit_plans(directory: &OutputDirectory, saved_epoch: Epoch) -> Result<()> {
    let paths = list_directory(&directory.staging.join(PLANS_DIRECTORY))?;
    let names = paths.iter().filter_map(|path| path.file_name()?.to_str());
    let prefix = format_inclusion_prefix(saved_epoch);
    let included_epochs = names.clone().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok());
    let epochs = included_epochs.min().map_or(saved_epoch, Epoch)..=saved_epoch;
    let plans = names.filter_map(|name| parse_plan_name(name.strip_prefix(PREPARED_PREFIX)?));
    let mut has_renamed = false;
    for (epoch, worker_index) in plans.filter(|(epoch, _)| epochs.contains(epoch)) {
        has_renamed |= rename_prepared_plan(directory, epoch, worker_index)?;
    }
    if has_renamed {
        sync_path_if_present(&directory.staging.join(PLANS_DIRECTORY))?;
    }
    stdout::commit_stdout(directory, saved_epoch, &paths)
}

fn parse_plan_name(name: &str) -> Option<(Epoch, u32)> {
    let (epoch, worker_index) = name.split_once('-')?;
    Some((Epoch(epoch.parse().ok()?), worker_index.parse().ok()?))
}

/// Returns `false` if another process has renamed it.
fn rename_prepared_plan(
    directory: &OutputDirectory,
    epoch: Epoch,
    worker_index: u32,
) -> Result<bool> {
    let path = get_plan_path(directory, epoch, worker_index, SEALED_EXTENSION);
    match rename_path(&get_prepared_path(directory, epoch, worker_index), &path) {
        Err(error) if error.get_io_kind() == Some(ErrorKind::NotFound) => Ok(false),
        result => result.map(|()| true),
    }
}

pub fn write_plan(directory: &OutputDirectory, worker_index: u32, batch: &Batch) -> Result<()> {
    if !rename_prepared_plan(directory, batch.epoch, worker_index)? {
        let path = get_plan_path(directory, batch.epoch, worker_index, SEALED_EXTENSION);
        // A file can have been moved since the earlier plan was written.
        let base_inodes = PlanFile { path: path.clone(), is_verified: false }
            .read()
            .map_or_else(|_| read_base_inodes(directory, &batch.changes), |plan| plan.base_inodes);
        write_plan_file(directory, &path, batch, None, &base_inodes)?;
    }
    // The results can be on a file system that commits sooner.
    sync_path(&directory.staging.join(PLANS_DIRECTORY))
}

fn write_plan_file(
    directory: &OutputDirectory,
    path: &Path,
    batch: &Batch,
    generation: Option<Generation>,
    base_inodes: &BaseInodes,
) -> Result<()> {
    let bytes = encode(&(
        batch.plan_count,
        batch.previous_epoch,
        &batch.changes,
        batch.journal.get_stored_fields(),
        generation,
        base_inodes,
        batch.journal.step_time,
    ));
    write_synced_file(directory, path, &bytes)
}

/// Atomically replaces `path` with [`FORMAT_PREFIX`] and `bytes`.
fn write_synced_file(directory: &OutputDirectory, path: &Path, bytes: &[u8]) -> Result<()> {
    directory.create_staging_parents(path)?;
    let temporary = path.with_file_name(generate_unique_name("plan"));
    let write = || {
        let mut file = fs::File::create_new(&temporary)?;
        file.write_all(FORMAT_PREFIX)?;
        file.write_all(bytes)?;
        file.sync_data()
    };
    write().context("write", &temporary)?;
    rename_path(&temporary, path)
}

pub fn mark_plan_verified(
    directory: &OutputDirectory,
    worker_index: u32,
    epoch: Epoch,
) -> Result<()> {
    let get_path = |extension| get_plan_path(directory, epoch, worker_index, extension);
    rename_path(&get_path(SEALED_EXTENSION), &get_path(VERIFIED_EXTENSION))
}

pub fn remove_plan(directory: &OutputDirectory, worker_index: u32, epoch: Epoch) -> Result<()> {
    [SEALED_EXTENSION, VERIFIED_EXTENSION].into_iter().try_for_each(|extension| {
        remove_file_if_present(&get_plan_path(directory, epoch, worker_index, extension))
    })
}

/// Lists the plans by epoch and by worker index.
pub fn list_plans(directory: &OutputDirectory) -> Result<BTreeMap<Epoch, BTreeMap<u32, PlanFile>>> {
    let mut plans = BTreeMap::<_, BTreeMap<_, _>>::new();
    // A verified plan is listed after a sealed one of the same worker, and replaces it.
    for path in list_directory(&directory.staging.join(PLANS_DIRECTORY))? {
        if let Some((epoch, worker_index)) =
            path.file_stem().and_then(|stem| parse_plan_name(stem.to_str()?))
        {
            let is_verified = path.extension() == Some(VERIFIED_EXTENSION.as_ref());
            plans.entry(epoch).or_default().insert(worker_index, PlanFile { path, is_verified });
        }
    }
    Ok(plans)
}

fn decode_plan(bytes: &[u8], saved_at: FileTime) -> postcard::Result<Plan> {
    if let Some(bytes) = bytes.strip_prefix(FORMAT_PREFIX) {
        let ((plan_count, previous_epoch, changes, journal), mut rest) =
            postcard::take_from_bytes(bytes)?;
        let generation = take_optional_field(&mut rest)?;
        let base_inodes = take_optional_field(&mut rest)?;
        let journal = Journal::from_stored_fields(journal, take_optional_field(&mut rest)?);
        return Ok(Plan {
            plan_count,
            previous_epoch,
            changes,
            journal,
            saved_at,
            generation,
            base_inodes,
            is_legacy: false,
        });
    }
    let (plan_count, previous_epoch, changes, journal): (NonZeroU32, _, Vec<_>, _) =
        postcard::from_bytes(bytes)?;
    let changes = changes
        .into_iter()
        .map(|(name, kind, history, identity)| Change::new(name, kind, history, identity));
    Ok(Plan {
        plan_count: plan_count.get(),
        previous_epoch,
        changes: changes.collect(),
        journal: Journal::from_stored_fields(journal, None),
        saved_at,
        generation: None,
        base_inodes: Vec::new(),
        is_legacy: true,
    })
}

impl PlanFile {
    pub fn read(&self) -> Result<Plan> {
        let (path, mut bytes) = (&self.path, Vec::new());
        let mut file = open_for_reading(path).context("open", path)?;
        let metadata =
            file.read_to_end(&mut bytes).and_then(|_| file.metadata()).context("read", path)?;
        decode_plan(&bytes, (metadata.mtime(), metadata.mtime_nsec()))
            .map_err(|error| report_damage(path, format!("expected a plan: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use respare_types::JobId;

    use super::*;
    use crate::record::ChangeKind;

    #[test]
    fn commit_includes_aborted_epochs_and_excludes_rolled_back_and_later_ones() {
        let root = tempfile::tempdir().unwrap();
        crate::claim_output_directory(root.path(), JobId(1), false).unwrap();
        let directory = OutputDirectory::new(root.path(), JobId(1));
        let create_batch = |&number: &u64| {
            let kind = ChangeKind::Remove { needs_tombstone: false };
            let changes = vec![Change::new(Default::default(), kind, Default::default(), None)];
            Arc::new(Batch { epoch: Epoch(number), changes, plan_count: 1, ..Batch::default() })
        };
        // Epoch 1 is rolled back, 2 and 3 are aborted, 4 has no changes, and 5 is open.
        for (epoch, numbers) in [(1, &[1][..]), (2, &[2]), (4, &[2, 3]), (5, &[5])] {
            let batches = Vec::from_iter(numbers.iter().map(create_batch));
            prepare_plans(&directory, 0, Generation(0), Epoch(epoch), &batches).unwrap();
        }
        assert!(list_plans(&directory).unwrap().is_empty());
        commit_plans(&directory, Epoch(4)).unwrap();
        let epochs = Vec::from_iter(list_plans(&directory).unwrap().into_keys());
        assert_eq!(epochs, [Epoch(2), Epoch(3)]);
    }
}
