//! Lets the next command publish an epoch whose job was killed before any process had committed its plans.
//!
//! An epoch whose plans all exist is a state of the program, which only a rollback can undo. The marker
//! `last-epoch-G` decides between the two: it has the last epoch of generation G that may be published.
//! Whoever creates it first decides, so a job that only seemed dead never rolls back behind its files.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;

use respare_types::{Epoch, Generation};

use super::stdout::find_unlogged_stdout;
use super::{PLANS_DIRECTORY, PREPARED_PREFIX, PlanFile, commit_plans, parse_plan_name};
use crate::directory::{OutputDirectory, list_directory, list_generations, read_number_marker};
use crate::error::{OutputError, Result};
use crate::publishing_lock::PublishingLock;

fn get_marker_path(directory: &OutputDirectory, generation: Generation) -> PathBuf {
    directory.staging.join(format!("last-epoch-{generation}"))
}

pub(crate) fn read_last_epoch(
    directory: &OutputDirectory,
    generation: Generation,
) -> Result<Option<Epoch>> {
    Ok(read_number_marker(&get_marker_path(directory, generation))?.map(Epoch))
}

/// Proposes `epoch` as the last one of `generation`, and returns the first proposal.
fn decide_last_epoch(
    directory: &OutputDirectory,
    generation: Generation,
    epoch: Epoch,
) -> Result<Epoch> {
    directory.create_marker(epoch.to_string().as_ref(), &get_marker_path(directory, generation))?;
    Ok(read_last_epoch(directory, generation)?.unwrap_or_default())
}

/// Keeps all commands from publishing the epochs after `saved_epoch` of the generations before
/// `next_generation`. Fails if one has begun to do so.
pub fn discard_unsaved_epochs(
    directory: &OutputDirectory,
    next_generation: Generation,
    saved_epoch: Epoch,
) -> Result<()> {
    for (generation, _) in list_generations(&directory.staging)? {
        if generation < next_generation
            && let last_epoch = decide_last_epoch(directory, generation, saved_epoch)?
            && last_epoch > saved_epoch
        {
            return Err(OutputError::Other(format!(
                "another command has taken this job for killed, since all of its agents were silent, and \
                 has published the files of epoch {last_epoch}; the job cannot roll back to epoch \
                 {saved_epoch}, so restart the program from those files"
            )));
        }
    }
    Ok(())
}

/// Returns `None` if the job is alive, and has committed or removed the file that `result` is from.
fn tolerate_commit<T>(result: Result<T>) -> Result<Option<T>> {
    match result.as_ref().err().and_then(OutputError::get_io_kind) {
        Some(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => Ok(None),
        _ => result.map(Some),
    }
}

/// Lists the unpublished epochs that no rollback has discarded, and whose plans are all prepared. An epoch
/// without plans counts if any worker has stored its stdout.
pub(crate) fn list_unconfirmed_epochs(
    directory: &OutputDirectory,
) -> Result<Vec<(Epoch, Generation)>> {
    let (mut plans, mut complete_epochs) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for path in list_directory(&directory.staging.join(PLANS_DIRECTORY))? {
        let name = path.file_name().and_then(|name| name.to_str()?.strip_prefix(PREPARED_PREFIX));
        if let Some((epoch, _)) = name.and_then(parse_plan_name) {
            plans.entry(epoch).or_default().push(PlanFile { path, is_verified: false });
        } else {
            complete_epochs
                .extend(tolerate_commit(find_unlogged_stdout(directory, &path))?.flatten());
        }
    }
    for (epoch, files) in plans {
        let plan = tolerate_commit(files[0].read())?;
        let plan = plan.filter(|plan| files.len() == plan.plan_count as usize);
        complete_epochs.extend(plan.and_then(|plan| Some((epoch, plan.generation?))));
    }
    let mut epochs = Vec::new();
    for (epoch, generation) in complete_epochs {
        if PublishingLock::peek_progress(directory)? < epoch
            && read_last_epoch(directory, generation)?.is_none_or(|last_epoch| epoch <= last_epoch)
        {
            epochs.push((epoch, generation));
        }
    }
    Ok(epochs)
}

/// Commits the plans of [`list_unconfirmed_epochs`]. Call it only if all agents of the job seem dead.
pub(crate) fn commit_unconfirmed_epochs(directory: &OutputDirectory) -> Result<()> {
    // The latest epoch of a generation is proposed first.
    for (epoch, generation) in list_unconfirmed_epochs(directory)?.into_iter().rev() {
        if epoch <= decide_last_epoch(directory, generation, epoch)? {
            commit_plans(directory, epoch)?;
        }
    }
    Ok(())
}
