//! Recognizes the job's files in a copy of its directory that has lost the modification times. Only their
//! lengths and their bytes can be compared there, so the late publication may only extend a file.

use std::fs::Metadata;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::UNIX_EPOCH;

use crate::attributes::open_for_reading;
use crate::claim::{get_claim_path, read_stored_claim_times};
use crate::directory::{OutputDirectory, find_metadata};
use crate::error::{IoContext, IoTolerance, Result};
use crate::hidden_inputs::{get_change_time, get_modification_time};
use crate::journal::Journal;
use crate::order::FileTime;
use crate::record::{Change, ChangeKind};
use crate::revision::Revision;
use crate::sealed_content::read_verified;

/// Returns whether the last claim stores no time, as in release 0.3.0, and `get_time` of its file follows all calls behind
/// `changes`. A job claims its directory before the program starts, so only a copy has such a claim.
fn is_claim_later(
    directory: &OutputDirectory,
    changes: &[Change],
    get_time: impl Fn(&Metadata) -> FileTime,
) -> Result<bool> {
    let stored_times = read_stored_claim_times(&directory.state_root)?;
    let call_time = changes.iter().filter_map(|it| it.history.get_last_change_time()).max();
    let (Some(None), Some(call_time)) = (stored_times.last(), call_time) else { return Ok(false) };
    let claim = find_metadata(&get_claim_path(&directory.state_root, stored_times.len() - 1))?;
    Ok(claim.is_some_and(|claim| get_time(&claim) > call_time))
}

/// Returns whether the files have lost their modification times since the job has sealed `changes`.
pub(crate) fn has_lost_times(directory: &OutputDirectory, changes: &[Change]) -> Result<bool> {
    Ok(directory.find_time_reset()?.is_some_and(|reset| reset.next_claim_time.is_none())
        || is_claim_later(directory, changes, get_modification_time)?)
}

/// Marks the copy of a job of release 0.3.0, which has not recorded its path. `changes` are those of a pending epoch.
pub(crate) fn mark_legacy_copy(directory: &OutputDirectory, changes: &[Change]) -> Result<()> {
    // NFS 3 has no birth times. There, a `chmod -R` counts as a copy, which only keeps the epoch unpublished.
    let get_creation_time = |claim: &Metadata| {
        let time = claim.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        time.map_or(get_change_time(claim), |it| (it.as_secs() as i64, it.subsec_nanos().into()))
    };
    if is_claim_later(directory, changes, get_creation_time)? {
        directory.mark_copy()
    } else {
        Ok(())
    }
}

/// Gives the sealed files of an epoch their attributes again, since they are published with hard links.
pub(crate) fn restore_sealed_attributes(
    directory: &OutputDirectory,
    changes: &[Change],
    journal: &Journal,
) -> Result<()> {
    let superseded = journal.list_superseded().map(|(_, kind)| kind);
    for kind in changes.iter().map(|change| &change.kind).chain(superseded) {
        let ChangeKind::Replace { content, attributes } = kind else { continue };
        let Some(name) = content.get_file_name() else { continue };
        let path = directory.get_sealed_path().join(name);
        let restore = || {
            let file = open_for_reading(&path)?;
            // Another link is a published file, which the user may have edited.
            if file.metadata()?.nlink() == 1 { attributes.apply(&file) } else { Ok(()) }
        };
        // The sealed file of an applied step is gone.
        let result = restore().tolerate(ErrorKind::NotFound);
        result.tolerate(ErrorKind::PermissionDenied).context("set the attributes of", &path)?;
    }
    Ok(())
}

/// Returns whether the published `file` has the length of one of `revisions`, and `change` keeps all of its bytes.
pub(crate) fn is_extended_by_change(
    directory: &OutputDirectory,
    change: &Change,
    file: &Metadata,
    revisions: impl IntoIterator<Item = Revision>,
) -> Result<bool> {
    let length = file.len();
    let Some((content, status)) = change.kind.get_content().zip(change.kind.get_file_status())
    else {
        return Ok(false);
    };
    if !file.is_file()
        || status.length < length
        || revisions.into_iter().all(|it| it.length != length)
    {
        return Ok(false);
    }
    let path = &directory.get_published_path(&change.name);
    let (reader, mut is_equal) = (open_for_reading(path).context("open", path)?, true);
    let is_overlapping = |range: &Range<u64>| range.start < length;
    read_verified(directory, path, content, is_overlapping, |offset, bytes| {
        let mut actual = vec![0; (length - offset).min(bytes.len() as u64) as usize];
        reader.read_exact_at(&mut actual, offset).context("read", path)?;
        is_equal &= bytes.starts_with(&actual);
        Ok(())
    })?;
    Ok(is_equal)
}
