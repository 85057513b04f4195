//! Recognizes the job's files in a copy of its directory that has lost the modification times. Only their
//! lengths and their bytes can be compared there, so the late publication may only extend a file.

use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};

use crate::attributes::open_for_reading;
use crate::directory::OutputDirectory;
use crate::error::{IoContext, IoTolerance, Result};
use crate::journal::Journal;
use crate::record::{Change, ChangeKind, Extent};
use crate::revision::Revision;
use crate::sealed_content::read_verified;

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
    let is_overlapping = |extent: &Extent| extent.offset < length;
    read_verified(directory, path, content, is_overlapping, |offset, bytes| {
        let mut actual = vec![0; (length - offset).min(bytes.len() as u64) as usize];
        reader.read_exact_at(&mut actual, offset).context("read", path)?;
        is_equal &= bytes.starts_with(&actual);
        Ok(())
    })?;
    Ok(is_equal)
}
