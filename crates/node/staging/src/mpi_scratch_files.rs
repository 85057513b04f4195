//! Recognizes the files in which MPI-IO keeps a shared file pointer. They are not published: a
//! relaunched job uses other names, so nothing would remove them. Nor is the empty file on which Open MPI
//! tests locks, whose name is the same in all jobs that open one file.
//!
//! The program can use such a name too, so the call that creates the file decides, and leaves the
//! marker `KEY.scratch`.

use std::path::Path;

use respare_publisher::directory::{is_present, remove_file_if_present};
use respare_publisher::error::Result;
use respare_publisher::name::OutputName;

use crate::workspace::{Entry, Layer, Workspace};

const SCRATCH_SUFFIX: &str = "scratch";

struct ScratchName {
    /// The file to which the pointer belongs.
    data_file: OutputName,
    /// The id of the process that creates the file, if the name tells.
    creator_id: Option<u32>,
}

/// Parses Open MPI's `FILE-JOB-PID.lock` and ROMIO's `.FILE.shfp.NUMBER[.PID]`.
fn parse_scratch_name(path: &Path) -> Option<ScratchName> {
    let file_name = path.file_name()?.to_str()?;
    let is_number = |text: &str| text.parse::<i64>().is_ok();
    let (data_file, creator_id) = match file_name.strip_suffix(".lock") {
        Some(stem) => {
            let (stem, process_id) = stem.rsplit_once('-')?;
            let (data_file, _) = stem.rsplit_once('-').filter(|(_, job_id)| is_number(job_id))?;
            (data_file, Some(process_id.parse().ok()?))
        }
        None => {
            let (data_file, numbers) = file_name.strip_prefix('.')?.rsplit_once(".shfp.")?;
            numbers.split('.').all(is_number).then_some((data_file, None))?
        }
    };
    Some(ScratchName {
        data_file: OutputName::from_path(&path.with_file_name(data_file))?,
        creator_id,
    })
}

/// Returns whether `path` has the name of Open MPI's lock probe, `FILE.locktest.RANK`.
fn is_lock_probe_name(path: &Path) -> bool {
    let parts = path.file_name().and_then(|name| name.to_str()?.rsplit_once(".locktest."));
    parts.is_some_and(|(_, rank)| rank.parse::<u32>().is_ok())
}

/// Returns whether `path` has the name of the pointer file of another file in its directory.
pub fn is_scratch_file_of_sibling(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| parse_scratch_name(Path::new(name)));
    name.is_some_and(|name| is_present(&path.with_file_name(name.data_file.as_path())))
}

fn is_empty_file(entry: &Entry) -> bool {
    entry.metadata.is_file() && entry.metadata.len() == 0
}

impl Workspace {
    /// Returns whether the current call, an `open` of `name` with `flags`, is one of MPI-IO.
    pub fn is_mpi_scratch_open(&self, name: &OutputName, flags: i32) -> Result<bool> {
        if is_lock_probe_name(name.as_path()) {
            return Ok(
                flags & !(libc::O_CLOEXEC | libc::O_LARGEFILE) == libc::O_RDWR | libc::O_CREAT
            );
        }
        let Some(ScratchName { data_file, creator_id }) = parse_scratch_name(name.as_path()) else {
            return Ok(false);
        };
        Ok(flags & (libc::O_ACCMODE | libc::O_TRUNC | libc::O_APPEND) == libc::O_RDWR
            && creator_id.is_none_or(|id| id == self.journal_writer.process_id)
            && self.find_entry(&data_file)?.is_some_and(|entry| !entry.metadata.is_dir()))
    }

    /// Call it before an `open` with `flags` creates `name`.
    pub fn mark_mpi_scratch_file(&self, name: &OutputName, flags: i32) -> Result<()> {
        if !self.is_mpi_scratch_open(name, flags)? {
            return Ok(());
        }
        self.create_marker(&self.get_marker_path(name, SCRATCH_SUFFIX), name.as_path())
    }

    /// Returns `entry`, unless an `open` of `name` with `flags` would take another job's lock probe for its own.
    pub fn hide_foreign_lock_probe(
        &self,
        name: &OutputName,
        entry: Option<Entry>,
        flags: i32,
    ) -> Result<Option<Entry>> {
        let is_foreign = is_lock_probe_name(name.as_path())
            && entry.as_ref().is_some_and(|it| it.layer != Layer::Staged && is_empty_file(it))
            && self.is_mpi_scratch_open(name, flags)?;
        Ok(entry.filter(|_| !is_foreign))
    }

    /// Returns `false` also if that cannot be told, so that the file is published.
    pub fn is_mpi_scratch_file(&self, name: &OutputName) -> bool {
        let marker = || self.get_marker_path(name, SCRATCH_SUFFIX);
        if !is_lock_probe_name(name.as_path()) {
            return parse_scratch_name(name.as_path()).is_some() && is_present(&marker());
        }
        match self.find_staged(name) {
            // The file is the program's own, so its later removal is published too.
            Ok(Some(entry)) if !is_empty_file(&entry) => {
                let _ = remove_file_if_present(&marker());
                false
            }
            result => result.is_ok() && is_present(&marker()),
        }
    }
}
