//! Removes the files that killed ranks leave in shared memory.
//!
//! Most MPI files go to a directory that we choose. Segments in `/dev/shm` and System V segments get
//! a marker file in that directory, which outlives a killed agent. `MARKER_LIBRARY` writes the
//! markers in the rank. A static executable ignores that library, so the agent also records the
//! segments of MPICH that it learns of.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const MARKER_SUFFIX: &str = ".shared-memory-marker";
const SYSTEM_V_MARKER_SUFFIX: &str = ".system-v-marker";
/// The subdirectory in which ranks create markers, and its name once they no longer may.
pub(crate) const MARKER_DIRECTORY: &str = "segment-markers";
const CLOSED_MARKER_DIRECTORY: &str = "closed-segment-markers";
pub(crate) const MARKER_DIRECTORY_VARIABLE: &str = "RESPARE_SEGMENT_MARKER_DIRECTORY";
pub(crate) const MARKER_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/markers.so"));

/// The RAM directory of one node's MPI library in one generation. Dropping it removes it.
pub(crate) struct GenerationDirectory(PathBuf);

impl GenerationDirectory {
    pub fn create(path: PathBuf) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path.join(MARKER_DIRECTORY))?;
        Ok(Self(path))
    }
}

impl Drop for GenerationDirectory {
    fn drop(&mut self) {
        remove_generation_directory(&self.0);
    }
}

pub(crate) fn remove_generation_directory(directory: &Path) {
    remove_orphaned_segments(directory);
    let _ = fs::remove_dir_all(directory);
}

/// Records in `directory` that ranks may leave the segment `name` in `/dev/shm`.
pub(crate) fn record_segment(directory: &Path, name: &str) -> io::Result<()> {
    fs::write(directory.join(format!("{name}{MARKER_SUFFIX}")), [])
}

/// Returns the file name in `path` if it is a segment of MPICH.
pub(crate) fn get_segment_name(path: &str) -> Option<&str> {
    let name = path.strip_prefix(SHARED_MEMORY_DIRECTORY)?.strip_prefix('/')?;
    (name.starts_with("mpich_") && !name.contains('/')).then_some(name)
}

/// Records the segments among `mapped_files`. The site's launcher does not reveal their names.
pub(crate) fn record_mapped_segments(directory: &Path, mapped_files: &[PathBuf]) -> io::Result<()> {
    let mut names = mapped_files.iter().filter_map(|path| get_segment_name(path.to_str()?));
    names.try_for_each(|name| record_segment(directory, name))
}

/// Removes the segments that have a marker anywhere under `ram_directory`. Call it before removing
/// that directory. Ranks that are still running can create no further segment.
pub fn remove_orphaned_segments(ram_directory: &Path) {
    for entry in fs::read_dir(ram_directory).into_iter().flatten().flatten() {
        let file_name = entry.file_name();
        let file_name = file_name.to_string_lossy();
        if file_name == MARKER_DIRECTORY {
            // The rename fails if another process has made it.
            let closed_directory = ram_directory.join(CLOSED_MARKER_DIRECTORY);
            let _ = fs::rename(entry.path(), &closed_directory);
            remove_orphaned_segments(&closed_directory);
        } else if file_name == ".respare" {
            // The listings of staged directories have the names of the user's files.
        } else if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            remove_orphaned_segments(&entry.path());
        } else if let Some(name) = file_name.strip_suffix(MARKER_SUFFIX) {
            let _ = fs::remove_file(Path::new(SHARED_MEMORY_DIRECTORY).join(name));
        } else if let Some(name) = file_name.strip_suffix(SYSTEM_V_MARKER_SUFFIX)
            && let Some((key, creator_pid)) = name.split_once('_')
            && let (Ok(key), Ok(creator_pid)) = (key.parse(), creator_pid.parse())
        {
            remove_system_v_segment(key, creator_pid);
        }
    }
}

/// Removes the segment with `key`, if it exists and the process `creator_pid` created it.
fn remove_system_v_segment(key: libc::key_t, creator_pid: libc::pid_t) {
    // SAFETY: zeros are a valid `shmid_ds`, and `status` is the only memory that the calls access.
    // They reject the identifier -1, which `shmget` returns if there is no such segment.
    unsafe {
        let (identifier, mut status) = (libc::shmget(key, 0, 0), std::mem::zeroed());
        if libc::shmctl(identifier, libc::IPC_STAT, &mut status) == 0
            && status.shm_cpid == creator_pid
        {
            libc::shmctl(identifier, libc::IPC_RMID, &mut status);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn segment_whose_name_another_job_probes_gets_a_marker() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let program = directory.path().join("program");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/programs/test_segments.c");
        let arguments = [source, "-pthread", "-lrt", "-o"];
        assert!(Command::new("cc").args(arguments).arg(&program).status()?.success());
        let library = respare_preload::PreloadLibrary::create(MARKER_LIBRARY)?;
        let output = Command::new(&program)
            .arg(format!("respare-test-probe-{}", std::process::id()))
            .env(MARKER_DIRECTORY_VARIABLE, directory.path())
            .env("LD_PRELOAD", library.get_path())
            .output()?;
        assert_eq!(String::from_utf8_lossy(&output.stdout), "0 segments had no marker\n");
        Ok(())
    }

    #[test]
    fn recorded_segment_is_removed_after_its_agent_was_killed() {
        let segment = tempfile::NamedTempFile::new_in(SHARED_MEMORY_DIRECTORY).unwrap();
        let ram_directory = tempfile::tempdir().unwrap();
        let directory = GenerationDirectory::create(ram_directory.path().join("context")).unwrap();
        record_segment(&directory.0, segment.path().file_name().unwrap().to_str().unwrap())
            .unwrap();
        let listings = ram_directory.path().join(".respare");
        fs::rename(&directory.0, &listings).unwrap();
        remove_orphaned_segments(ram_directory.path());
        assert!(segment.path().exists());
        fs::rename(listings, &directory.0).unwrap();
        std::mem::forget(directory);
        remove_orphaned_segments(ram_directory.path());
        assert!(!segment.path().exists());
    }

    #[test]
    fn system_v_segment_of_another_creator_is_kept() {
        let pid = std::process::id() as i32;
        let key = 0x7200_0000 | pid;
        // SAFETY: the call takes no pointer.
        let has_segment = |flags| unsafe { libc::shmget(key, 1, flags) } >= 0;
        assert!(has_segment(libc::IPC_CREAT | libc::IPC_EXCL | 0o600));
        remove_system_v_segment(key, pid + 1);
        assert!(has_segment(0));
        remove_system_v_segment(key, pid);
        assert!(!has_segment(0));
    }
}
