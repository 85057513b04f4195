//! Reads and verifies the sealed content of changes, and makes files from it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use respare_coding::compute_checksum;

use crate::attributes::{Attributes, copy_file, open_for_reading};
use crate::copied_publication::has_lost_times;
use crate::directory::{OutputDirectory, find_metadata, report_damage};
use crate::error::{IoContext, IoTolerance, Result};
use crate::extended_attributes::{ExtendedAttributes, copy_extended_attributes};
use crate::file_copy::copy_content;
use crate::file_layout::create_file_like;
use crate::group_sources::GroupSources;
use crate::journal::Journal;
use crate::name::OutputName;
use crate::nfs;
use crate::parallel::{SYNCS_PER_THREAD, process_slices};
use crate::progress::is_partly_published;
use crate::record::{Change, ChangeKind, Content, Storage};
use crate::remote::find_real_directory;
use crate::revision::Revision;

/// Returns the extended attributes of the new entry `name`: those that are `sealed`, or else inherited ones.
pub(crate) fn find_extended_attributes(
    directory: &OutputDirectory,
    name: &OutputName,
    sealed: Option<&ExtendedAttributes>,
    is_directory: bool,
) -> io::Result<ExtendedAttributes> {
    let parent = directory.get_published_path(&name.get_parent().unwrap_or_default());
    let inherit = || ExtendedAttributes::read_inherited(find_real_directory(&parent), is_directory);
    sealed.cloned().map_or_else(inherit, Ok)
}

/// Creates the file `path` with the whole `content` of `change`. Returns that file if it has yet to be synced.
pub(crate) fn write_file(
    directory: &OutputDirectory,
    group_sources: &GroupSources,
    change: &Change,
    content: &Content,
    attributes: &Attributes,
    path: &Path,
) -> io::Result<Option<File>> {
    let apply_attributes = |file: File| {
        let attributes = group_sources.resolve_attributes(
            directory,
            &change.name,
            *attributes,
            &file.metadata()?,
        )?;
        attributes.apply(&file).map(|()| Some(file))
    };
    let name = match &content.storage {
        Storage::Inline(bytes) => {
            let sealed = change.extended_attributes.as_ref();
            let extended = find_extended_attributes(directory, &change.name, sealed, false)?;
            let mut file = extended.create_file(path)?;
            file.write_all(bytes)?;
            extended.apply(path)?;
            return apply_attributes(file);
        }
        Storage::File(name) | Storage::WholeFile { name, .. } => name,
    };
    // The sealer has given that file its attributes, and synced it.
    let sealed = directory.get_sealed_path().join(name.as_path());
    if directory.passes_foreign_group(path.parent().unwrap_or(path))? {
        let (reader, file) = (open_for_reading(&sealed)?, create_file_like(&sealed, path)?);
        copy_content(&reader, &file)?;
        copy_extended_attributes(&reader, &file)?;
        return apply_attributes(file);
    }
    match nfs::use_current_entry(&sealed, || fs::hard_link(&sealed, path)) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            copy_file(&sealed, path).map(Some)
        }
        result => result.map(|()| None),
    }
}

/// Returns whether the file `path` has the bytes of `content` at their offsets.
pub(crate) fn starts_with_content(
    directory: &OutputDirectory,
    path: &Path,
    content: &Content,
) -> io::Result<bool> {
    let file = open_for_reading(path)?;
    let sealed = match &content.storage {
        Storage::WholeFile { name, .. } => {
            Some(open_for_reading(&directory.get_sealed_path().join(name.as_path()))?)
        }
        _ => None,
    };
    let read_range = |file: &File, range: &Range<u64>| {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let result = file.read_exact_at(&mut bytes, range.start);
        result.map(|()| bytes).tolerate(ErrorKind::UnexpectedEof)
    };
    for (range, checksum) in content.iterate_blocks() {
        let Some(bytes) = read_range(&file, &range)? else { return Ok(false) };
        let is_equal = match &sealed {
            Some(sealed) => read_range(sealed, &range)? == Some(bytes),
            None => Some(compute_checksum(&bytes)) == checksum,
        };
        if !is_equal {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns whether `content` has a sealed file that is gone.
pub(crate) fn is_sealed_file_missing(
    directory: &OutputDirectory,
    content: &Content,
) -> Result<bool> {
    let Some(name) = content.get_file_name() else { return Ok(false) };
    Ok(find_metadata(&directory.get_sealed_path().join(name))?.is_none())
}

/// Checks the sealed content of the whole files in `changes` and `journal`. A patch is checked as it is
/// applied.
pub fn verify_files(
    directory: &OutputDirectory,
    changes: &[Change],
    journal: &Journal,
) -> Result<()> {
    let files = changes.iter().map(|change| (&change.name, &change.kind));
    let files = Vec::from_iter(files.chain(journal.list_superseded()));
    let verify_file = |(name, kind): &(&OutputName, &ChangeKind)| {
        let ChangeKind::Replace { content, .. } = kind else {
            let has_checksums = kind.get_content().is_none_or(|it| it.get_extents().is_some());
            assert!(has_checksums, "the patch of {name} has no checksums");
            return Ok(());
        };
        let path = directory.get_published_path(name);
        let result = match &content.storage {
            Storage::WholeFile { name, .. } => {
                verify_revision(directory, changes, &path, name, kind)
            }
            _ => read_verified(directory, &path, content, |_| true, |_, _| Ok(())),
        };
        result.or_else(|error| {
            // Another process has verified the file, has published it, and has released its links.
            let is_released =
                is_sealed_file_missing(directory, content)? && is_partly_published(directory)?;
            if is_released { Ok(()) } else { Err(error) }
        })
    };
    process_slices(&files, SYNCS_PER_THREAD, |files| files.iter().try_for_each(verify_file))
        .map(drop)
}

/// Checks that the sealed file `name` has the length and the time of `kind`, which replaces `path`.
fn verify_revision(
    directory: &OutputDirectory,
    changes: &[Change],
    path: &Path,
    name: &OutputName,
    kind: &ChangeKind,
) -> Result<()> {
    let expected = Revision::from_change(kind).expect("a replacement has a revision");
    let sealed = find_metadata(&directory.get_sealed_path().join(name.as_path()))?;
    let sealed = sealed.ok_or_else(|| report_damage(path, "its sealed content is missing"))?;
    if expected.matches_exactly(&sealed)
        || expected.length == sealed.len() && has_lost_times(directory, changes)?
    {
        return Ok(());
    }
    let [expected, actual] = [expected, Revision::from_metadata(&sealed)]
        .map(|it| format!("{} bytes at time {}.{:09}", it.length, it.modified.0, it.modified.1));
    Err(report_damage(path, format!("its sealed content has changed from {expected} to {actual}")))
}

/// Passes the selected blocks of `content`, the new content of `path`, to `consume` after checking those that
/// have a checksum.
pub(crate) fn read_verified(
    directory: &OutputDirectory,
    path: &Path,
    content: &Content,
    is_selected: impl Fn(&Range<u64>) -> bool,
    mut consume: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<()> {
    let report = |reason| report_damage(path, format!("its sealed content {reason}"));
    let open_file = |name| {
        let sealed = directory.get_sealed_path().join(name);
        let file =
            open_for_reading(&sealed).tolerate(ErrorKind::NotFound).context("open", &sealed)?;
        file.ok_or_else(|| report("is missing"))
    };
    let file = content.get_file_name().map(open_file).transpose()?;
    let (mut buffer, mut end) = (Vec::new(), 0);
    for (range, checksum) in content.iterate_blocks() {
        let start = end;
        end = start + (range.end - range.start) as usize;
        let bytes = match (&content.storage, &file) {
            _ if !is_selected(&range) => continue,
            (_, Some(file)) => {
                buffer.resize(end - start, 0);
                let result = file
                    .read_exact_at(&mut buffer, start as u64)
                    .tolerate(ErrorKind::UnexpectedEof);
                result.context("read the sealed content of", path)?.map(|()| &buffer[..])
            }
            (Storage::Inline(bytes), None) => bytes.get(start..end),
            (_, None) => None,
        };
        let bytes = bytes.filter(|bytes| checksum.is_none_or(|it| it == compute_checksum(bytes)));
        let reason = if checksum.is_some() { "fails its checksum" } else { "is truncated" };
        consume(range.start, bytes.ok_or_else(|| report(reason))?)?;
    }
    Ok(())
}
