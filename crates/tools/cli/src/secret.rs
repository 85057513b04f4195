//! Reads the file with a job's secret.

use anyhow::{Context, ensure};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const MINIMUM_SECRET_BYTES: usize = 16;

pub fn read_secret(path: &Path) -> anyhow::Result<Vec<u8>> {
    let describe_failure = || format!("cannot read the secret file {}", path.display());
    let mode = std::fs::metadata(path).with_context(describe_failure)?.mode() & 0o777;
    ensure!(
        mode & 0o007 == 0,
        "the secret file {} has mode {mode:03o}, so any user can access it; create a new secret, \
         with `chmod 600`",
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
