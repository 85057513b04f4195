//! Passes the first version of a replaced code file to a node that joins later, through the staging directory.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use respare_coding::compute_checksum;
use respare_publisher::directory::{
    OutputDirectory, generate_unique_name, is_present, list_directory, replace_shared_path,
    sync_path,
};
use respare_publisher::error::{IoContext, Result};

use super::held::{CodeFile, FileVersion, HeldFile, open_version};

const COPIES_DIRECTORY: &str = "code-copies";
const UNFINISHED_PREFIX: &str = "copy";

fn get_copy_path(directory: &OutputDirectory, version: FileVersion) -> PathBuf {
    let bytes = postcard::to_stdvec(&version).expect("numbers can be encoded");
    directory.staging.join(COPIES_DIRECTORY).join(format!("{:016x}", compute_checksum(&bytes)))
}

/// Returns `None` until an agent has stored `version`.
pub fn open_copy(directory: &OutputDirectory, version: FileVersion) -> Option<File> {
    let (file, actual_version) = open_version(&get_copy_path(directory, version))?;
    (actual_version == version).then_some(file)
}

/// Returns the paths and lengths of the copies that agents are writing, or have abandoned.
pub fn list_unfinished_copies(directory: &OutputDirectory) -> Result<Vec<(PathBuf, u64)>> {
    let mut paths = list_directory(&directory.staging.join(COPIES_DIRECTORY))?;
    paths.retain(|path| {
        path.file_name()
            .is_some_and(|it| it.as_encoded_bytes().starts_with(UNFINISHED_PREFIX.as_bytes()))
    });
    paths.sort();
    // Only an `open` makes NFS ask the server for the length.
    let read_length = |path: &Path| File::open(path).and_then(|file| file.metadata()).ok();
    Ok(paths.into_iter().filter_map(|path| read_length(&path).map(|it| (path, it.len()))).collect())
}

/// If `copy` is an executable that uses `$ORIGIN`, returns an unnamed copy in its first directory. The loader
/// searches the libraries of that as it does for a removed executable.
pub fn copy_to_origin(copy: &File, description: &CodeFile) -> io::Result<Option<File>> {
    if description.is_library {
        return Ok(None);
    }
    let metadata = copy.metadata()?;
    let mut bytes = vec![0; metadata.len() as usize];
    copy.read_exact_at(&mut bytes, 0)?;
    if !bytes.starts_with(b"\x7fELF") || memchr::memmem::find(&bytes, b"ORIGIN").is_none() {
        return Ok(None);
    }
    let mut file =
        tempfile::tempfile_in(Path::new(&description.canonical_path).with_file_name(""))?;
    file.write_all(&bytes)?;
    file.set_permissions(metadata.permissions())?;
    file.set_modified(metadata.modified()?)?;
    // No process can execute a file that is open for writing.
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).map(Some)
}

/// Does nothing unless this agent holds the file, and the user has replaced it. Other agents can do the same meanwhile.
pub fn store_copy(directory: &OutputDirectory, held: &HeldFile) -> Result<()> {
    let path = get_copy_path(directory, held.description.version);
    let Some(source_path) =
        held.get_descriptor_path().filter(|_| held.is_replaced() && !is_present(&path))
    else {
        return Ok(());
    };
    directory.create_staging_directory(&directory.staging.join(COPIES_DIRECTORY))?;
    let temporary_path = path.with_file_name(generate_unique_name(UNFINISHED_PREFIX));
    let copy_file = || {
        let source = File::open(&source_path)?;
        let metadata = source.metadata()?;
        let mut copy =
            File::options().write(true).create_new(true).mode(0o700).open(&temporary_path)?;
        io::copy(&mut source.take(metadata.len()), &mut copy)?;
        copy.set_modified(metadata.modified()?)
    };
    copy_file()
        .inspect_err(|_| _ = fs::remove_file(&temporary_path))
        .context("write", &temporary_path)?;
    sync_path(&temporary_path)?;
    replace_shared_path(&temporary_path, &path)
}
