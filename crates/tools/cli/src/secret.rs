//! Reads and writes the file with a job's secret.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

const MINIMUM_SECRET_BYTES: usize = 16;

pub fn read_secret(path: &Path) -> anyhow::Result<Vec<u8>> {
    let describe_failure = || format!("cannot read the secret file {}", path.display());
    let mode = std::fs::metadata(path).with_context(describe_failure)?.mode() & 0o777;
    ensure!(
        mode & 0o007 == 0,
        "the secret file {} has mode {mode:03o}, so any user can access it; create a new secret, \
         with `chmod 600`, or for a running job set that mode",
        path.display()
    );
    let secret = std::fs::read(path).with_context(describe_failure)?;
    let length = secret.trim_ascii().len();
    ensure!(
        length >= MINIMUM_SECRET_BYTES,
        "the secret file {} has {length} bytes and needs {MINIMUM_SECRET_BYTES}; fill it with \
         `head -c 32 /dev/urandom | base64`",
        path.display()
    );
    Ok(secret)
}

/// Returns where a job that generates its own secret keeps it.
pub fn get_secret_path(output_directory: &Path) -> PathBuf {
    output_directory.join(".respare/secret")
}

/// Atomically replaces `path` with a file that only its owner can read, unless it has this `content`.
pub fn write_private_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    let write_file = || -> std::io::Result<()> {
        if !std::fs::read(path).is_ok_and(|existing| existing == content) {
            let directory = path.parent().expect("the path has a parent");
            let mut file = respare_slurm::shared_file::create_temporary_file(directory)?;
            file.write_all(content)?;
            file.persist(path)?;
        }
        Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
