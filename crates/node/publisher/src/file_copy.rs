//! Copies files, with their holes and attributes.

use std::fs::{File, Metadata};
use std::io::{self, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use crate::attributes::{Attributes, open_for_reading, open_handle, reopen_handle};
use crate::error::IoTolerance;
use crate::extended_attributes::{copy_extended_attributes, get_descriptor_path};
use crate::file_layout::create_file_like;
use crate::file_system::is_on_shareable_file_system;
use crate::nfs;

/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;

/// Each running copy holds a clone.
static COPY_TOKEN: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// Returns whether a thread of this process copies a file. A rank may be waiting for that copy.
pub fn is_copying_file() -> bool {
    Arc::strong_count(&COPY_TOKEN) > 1
}

pub fn is_sparse(metadata: &Metadata) -> bool {
    metadata.blocks() * SECTOR_BYTES < metadata.len()
}

/// Makes [`is_copying_file`] true for as long as the result exists.
pub fn announce_copy() -> impl Drop {
    Arc::clone(&COPY_TOKEN)
}

/// Gives the empty file `writer` the content of `reader`, without filling its holes.
pub fn copy_content(mut reader: &File, mut writer: &File) -> io::Result<()> {
    let _token = announce_copy();
    if is_sparse(&reader.metadata()?) {
        copy_range(reader, writer, 0..u64::MAX, true)?;
        writer.set_len(reader.metadata()?.len())?;
    } else {
        io::copy(&mut reader, &mut writer)?;
    }
    finish_copy(writer)
}

/// Copies the bytes of `reader` in `range` to the same offsets of `writer`, but no holes if it `is_sparse`.
pub fn copy_range(
    mut reader: &File,
    mut writer: &File,
    range: Range<u64>,
    is_sparse: bool,
) -> io::Result<()> {
    let mut offset = range.start;
    while offset < range.end {
        let data = match is_sparse.then(|| seek(reader, SeekFrom::Data(offset))) {
            None => range.clone(),
            Some(Err(Errno::NXIO)) => break,
            Some(start) => start?..seek(reader, SeekFrom::Hole(start?))?.min(range.end),
        };
        reader.seek(io::SeekFrom::Start(data.start))?;
        writer.seek(io::SeekFrom::Start(data.start))?;
        io::copy(&mut reader.take(data.end.saturating_sub(data.start)), &mut writer)?;
        offset = data.end;
    }
    Ok(())
}

/// Returns the errors of the writes to `file`, which the client of a network file system defers.
pub fn finish_copy(file: &File) -> io::Result<()> {
    if is_on_shareable_file_system(file)? {
        file.sync_data()?;
    }
    nfs::flush_writes(file)
}

/// Gives the file `target` the content and attributes of `source`, keeping its inode if it exists.
pub fn copy_file(source: &Path, target: &Path) -> io::Result<File> {
    let reader = open_for_reading(source)?;
    let writer = create_file_like(&get_descriptor_path(&reader), target)
        .tolerate(io::ErrorKind::AlreadyExists)?
        .map_or_else(|| File::create(target), Ok)?;
    copy_content(&reader, &writer)?;
    copy_extended_attributes(&reader, &writer)?;
    // A rank may hold `source` open for writing.
    nfs::drop_cached_data(&reader)?;
    Attributes::from_metadata(&reader.metadata()?).apply(&writer).map(|()| writer)
}

/// Creates the empty file `target` with the attributes of `source`, which has had `metadata`.
pub fn create_empty_copy(source: &Path, metadata: &Metadata, target: &Path) -> io::Result<()> {
    let file = match open_handle(source).tolerate(io::ErrorKind::NotFound)? {
        Some(handle) => {
            let file = create_file_like(&get_descriptor_path(&handle), target)?;
            copy_extended_attributes(&handle, &file).map(|()| file)?
        }
        None => File::create_new(target)?,
    };
    Attributes::from_metadata(metadata).apply(&file)
}

/// Like [`copy_file`] for an existing `target`, whatever its mode. Its readers never find it empty, and
/// its time is not newer than its content. Returns its new metadata.
pub fn overwrite_file(source: &Path, target: &Path) -> io::Result<Metadata> {
    let mut reader = open_for_reading(source)?;
    let attributes = Attributes::from_metadata(&reader.metadata()?);
    let mut writer = reopen_handle(&open_handle(target)?, true)?;
    let length = io::copy(&mut reader, &mut writer)?;
    writer.set_len(length)?;
    finish_copy(&writer)?;
    attributes.apply(&writer).and_then(|()| writer.metadata())
}
