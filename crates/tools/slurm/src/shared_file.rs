//! Small files in the output directory that several hosts create and read.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;

pub fn get_slurm_directory(output_directory: &Path) -> PathBuf {
    output_directory.join(".respare/slurm")
}

/// Like `NamedTempFile::new_in`, whose errors lack the `errno` that identifies an outage.
pub fn create_temporary_file(directory: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::Builder::new().make_in(directory, |path| {
        File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
    })
}

/// Creates `path` with `value` unless it exists, and returns its content. Only the owner can read it.
pub fn propose_value(path: &Path, value: &str) -> anyhow::Result<String> {
    let propose = || -> io::Result<String> {
        let directory = path.parent().expect("the path has a parent");
        std::fs::create_dir_all(directory)?;
        let mut file = create_temporary_file(directory)?;
        file.write_all(value.as_bytes())?;
        file.as_file().sync_all()?;
        // NFS can report the failure of a link that it made, so the content decides.
        let link_result = std::fs::hard_link(file.path(), path);
        std::fs::read_to_string(path).map_err(|error| link_result.err().unwrap_or(error))
    };
    propose().with_context(|| format!("cannot create {}", path.display()))
}

pub fn read_value(path: &Path) -> io::Result<String> {
    // Opening the directory makes NFS drop its cached negative lookups.
    let _ = path.parent().map(std::fs::read_dir);
    std::fs::read_to_string(path)
}

/// Like [`read_value`], for a file that can be absent.
pub fn find_value(path: &Path) -> anyhow::Result<Option<String>> {
    match read_value(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}
