//! Flips bits in the shared memory of an agent, as faulty memory would.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::Result;

const BUFFER_PREFIX: &str = "/memfd:respare-buffer";

/// Flips one bit at `offset` in each buffer of the agent `pid` that holds data at twice that offset,
/// so that a first copy has passed it. Returns the number of buffers changed.
pub fn flip_buffer_bits(pid: u32, offset: u64) -> Result<usize> {
    let mut inodes = BTreeSet::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))?.flatten() {
        let is_buffer = |path| {
            fs::read_link(path)
                .is_ok_and(|target| target.to_string_lossy().starts_with(BUFFER_PREFIX))
        };
        if !is_buffer(entry.path()) {
            continue;
        }
        // The agent can reuse the descriptor's number at any time, so the opened file is checked too.
        let Ok(file) = File::options().read(true).write(true).open(entry.path()) else { continue };
        let own_path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let (mut word, mut byte) = ([0; 8], [0]);
        if is_buffer(own_path.into())
            && file.read_exact_at(&mut word, 2 * offset).is_ok()
            && word != [0; 8]
            && inodes.insert(file.metadata()?.ino())
        {
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ 0x10], offset)?;
        }
    }
    Ok(inodes.len())
}
