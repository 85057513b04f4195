//! Keeps the files of saved epochs that will never be published. Their working copies can be from a later
//! time, at which the program was about to write them again.

use std::io::ErrorKind;
use std::path::Path;

use super::list_plans;
use crate::claim::create_log_directory;
use crate::directory::{OutputDirectory, generate_unique_name, rename_path};
use crate::error::{IoContext, IoTolerance, Result};
use crate::group_sources::GroupSources;
use crate::publishing_lock::PublishingLock;
use crate::record::{Change, ChangeKind};
use crate::revision::Revision;
use crate::sealed_content::write_file;

/// Stores the whole files of the pending plans as `epoch-EPOCH/NAME` beside the staged logs, with which they
/// move to the `unpublished` directory. Any number of nodes may call it at the same time.
pub(crate) fn keep_unpublished_epochs(directory: &OutputDirectory) -> Result<()> {
    for (epoch, files) in list_plans(directory)? {
        if epoch <= PublishingLock::peek_progress(directory)? {
            continue;
        }
        let root = directory.get_staged_logs_path().join(format!("epoch-{epoch}"));
        for file in files.values() {
            for change in &file.read()?.changes {
                keep_file(directory, change, &root.join(change.name.to_staged_path()))?;
            }
        }
    }
    Ok(())
}

fn keep_file(directory: &OutputDirectory, change: &Change, path: &Path) -> Result<()> {
    let ChangeKind::Replace { content, attributes } = &change.kind else { return Ok(()) };
    // A file that the epoch has published must not get another link.
    let published = directory.find_published_metadata(&change.name).ok().flatten();
    if published.zip(Revision::from_change(&change.kind)).is_some_and(|(it, own)| own.matches(&it))
    {
        return Ok(());
    }
    create_log_directory(&directory.get_staged_logs_path()).context("create", path)?;
    directory.create_staging_parents(path)?;
    let temporary = directory.staging.join(generate_unique_name("saved"));
    let result =
        write_file(directory, &GroupSources::default(), change, content, attributes, &temporary)
            .and_then(|file| file.map_or(Ok(()), |file| file.sync_all()));
    // A sealed file can be missing, as after a copy without the job's other file systems.
    match result.tolerate(ErrorKind::NotFound).context("write", path)? {
        Some(()) => rename_path(&temporary, path),
        None => Ok(()),
    }
}
