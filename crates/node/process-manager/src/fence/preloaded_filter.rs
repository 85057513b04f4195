//! The files through which `respare-markers-preload` gets the filter, and reports where it is attached.

use std::path::Path;
use std::{fs, io};

use socket2::SockFilter;

pub(crate) const FILTER_DIRECTORY_VARIABLE: &str = "RESPARE_LISTENER_FILTER_DIRECTORY";
const FILTER_NAME: &str = "listener-filter";
const POLICY_NAME: &str = "listener-policy";
const MARKER_PREFIX: &str = "filtered-listener-";

/// Call it before any rank proceeds in `MPI_Init`.
pub(super) fn publish_filter(
    directory: &Path,
    filter: &[SockFilter],
    policy: &[u32],
) -> io::Result<()> {
    let policy_bytes = policy.iter().flat_map(|word| word.to_ne_bytes());
    fs::write(directory.join(POLICY_NAME), Vec::from_iter(policy_bytes))?;
    // SAFETY: a `SockFilter` is a transparent `sock_filter`, whose 8 bytes have no padding.
    let bytes = unsafe { std::slice::from_raw_parts(filter.as_ptr().cast(), size_of_val(filter)) };
    let temporary_path = directory.join(FILTER_NAME).with_extension("new");
    fs::write(&temporary_path, bytes)?;
    fs::rename(temporary_path, directory.join(FILTER_NAME))
}

/// Leaves later listeners, which are the program's own, without a filter.
pub(super) fn withdraw_filter(directory: &Path) {
    let _ = fs::remove_file(directory.join(FILTER_NAME));
}

pub(super) fn has_filter(directory: &Path, socket_inode: u64) -> bool {
    directory.join(format!("{MARKER_PREFIX}{socket_inode}")).exists()
}

pub(super) fn is_published(directory: &Path) -> bool {
    directory.join(FILTER_NAME).exists()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::process::Command;

    use super::super::filter::{build_job_filter, encode_job_policy};
    use super::*;

    #[test]
    fn accept_drops_old_hosts_if_the_kernel_refuses_the_filter() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let program = directory.path().join("program");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/programs/test_listeners.c");
        assert!(Command::new("cc").args([source, "-o"]).arg(&program).status()?.success());
        let library = respare_preload::PreloadLibrary::create(crate::cleanup::MARKER_LIBRARY)?;
        // The larger jobs list the hosts that have left them, and the last list is too long for a filter.
        for (host_count, former_count) in [(1, 1), (1000, 1), (2048, 8000)] {
            let current = BTreeSet::from_iter((0..host_count).map(|index| 0x7f00_0003 + index));
            let former = BTreeSet::from_iter((0..former_count).map(|index| 0x7f00_0002 - index));
            let policy = encode_job_policy(&current, &former);
            publish_filter(directory.path(), &build_job_filter(&current, &former), &policy)?;
            let output = Command::new(&program)
                .env(FILTER_DIRECTORY_VARIABLE, directory.path())
                .env("LD_PRELOAD", library.get_path())
                .envs((former_count == 1).then_some(("DENIES_FILTERS", "1")))
                .output()?;
            assert_eq!(String::from_utf8_lossy(&output.stdout), "127.0.0.3\n");
        }
        Ok(())
    }
}
