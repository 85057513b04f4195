//! The changes of saved epochs, in files from which any process can publish them.
//!
//! Each worker with changes writes `plans/EPOCH-WORKER.sealed` as soon as it learns that the epoch is
//! saved, and renames it to `EPOCH-WORKER.verified` once it has checked the sealed content.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use respare_types::Epoch;

use crate::attributes::open_for_reading;
use crate::directory::{
    OutputDirectory, generate_unique_name, list_directory, remove_file_if_present, rename_path,
    report_damage, sync_path,
};
use crate::error::{IoContext, Result};
use crate::journal::Journal;
use crate::order::FileTime;
use crate::record::{Batch, Change, encode};

/// A plan of release 0.3.0 has no prefix. It starts with its `plan_count`, which is never 0.
const FORMAT_PREFIX: &[u8] = &[0, 2];
pub const PLANS_DIRECTORY: &str = "plans";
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

pub fn write_plan(directory: &OutputDirectory, worker_index: u32, batch: &Batch) -> Result<()> {
    let path = get_plan_path(directory, batch.epoch, worker_index, SEALED_EXTENSION);
    directory.create_staging_parents(&path)?;
    let temporary = path.with_file_name(generate_unique_name("plan"));
    let write = || {
        let mut file = fs::File::create_new(&temporary)?;
        file.write_all(FORMAT_PREFIX)?;
        file.write_all(&encode(&(
            batch.plan_count,
            batch.previous_epoch,
            &batch.changes,
            &batch.journal,
        )))?;
        file.sync_data()
    };
    write().context("write", &temporary)?;
    rename_path(&temporary, &path)?;
    // The results can be on a file system that commits sooner.
    sync_path(&directory.staging.join(PLANS_DIRECTORY))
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
        let numbers = path.file_stem().and_then(|stem| stem.to_str()?.split_once('-'));
        if let Some((Ok(epoch), Ok(worker_index))) =
            numbers.map(|(epoch, index)| (epoch.parse(), index.parse::<u32>()))
        {
            let is_verified = path.extension() == Some(VERIFIED_EXTENSION.as_ref());
            plans
                .entry(Epoch(epoch))
                .or_default()
                .insert(worker_index, PlanFile { path, is_verified });
        }
    }
    Ok(plans)
}

fn decode_plan(bytes: &[u8]) -> postcard::Result<(u32, Epoch, Vec<Change>, Journal)> {
    if let Some(bytes) = bytes.strip_prefix(FORMAT_PREFIX) {
        return postcard::from_bytes(bytes);
    }
    let (plan_count, previous_epoch, changes, journal): (NonZeroU32, _, Vec<_>, _) =
        postcard::from_bytes(bytes)?;
    let changes = changes
        .into_iter()
        .map(|(name, kind, history, identity)| Change::new(name, kind, history, identity));
    Ok((plan_count.get(), previous_epoch, changes.collect(), journal))
}

impl PlanFile {
    pub fn read(&self) -> Result<Plan> {
        let (path, mut bytes) = (&self.path, Vec::new());
        let mut file = open_for_reading(path).context("open", path)?;
        let metadata =
            file.read_to_end(&mut bytes).and_then(|_| file.metadata()).context("read", path)?;
        let (plan_count, previous_epoch, changes, journal) = decode_plan(&bytes)
            .map_err(|error| report_damage(path, format!("expected a plan: {error}")))?;
        Ok(Plan {
            plan_count,
            previous_epoch,
            changes,
            journal,
            is_legacy: !bytes.starts_with(FORMAT_PREFIX),
            saved_at: (metadata.mtime(), metadata.mtime_nsec()),
        })
    }
}
