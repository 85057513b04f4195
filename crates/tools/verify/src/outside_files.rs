//! The files that the runs write outside the launch directory: staged ones are captured, and the
//! others are logged and restored.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use respare_publisher::claim::list_claiming_jobs;
use respare_publisher::directory::{
    STDOUT_DIRECTORY, find_metadata, get_capture_path, get_captured_logs_path,
};
use respare_publisher::error::IoTolerance;
use respare_staging::{Originals, remove_undo_log};

use crate::{Report, RunError, Settings};

/// The preloaded library appends the path of each unstaged write to this file.
pub const WRITE_LOG_VARIABLE: &str = "RESPARE_WRITE_LOG";
/// The directory in a run's output with the files that it wrote outside the launch directory.
pub const OUTSIDE_DIRECTORY_NAME: &str = "(outside)";

/// Replaces the log of [`WRITE_LOG_VARIABLE`] in the work directory if the runs have no preloaded library.
const INTERCEPTED_LOG_NAME: &str = "intercepted-writes";

/// Returns the name that the absolute `path` has in the output of a run.
pub(crate) fn get_outside_name(path: &Path) -> PathBuf {
    Path::new(OUTSIDE_DIRECTORY_NAME).iter().chain(path.iter().skip(1)).collect()
}

/// Lets a job publish all of its files in `output_directory`, wherever the program writes them. So every
/// run has the same inputs, and none changes the user's files.
pub fn start_capture(output_directory: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(get_capture_path(output_directory))
        .with_context(|| format!("cannot create {}", output_directory.display()))
}

/// Calls `verify`, whose runs have their output directories in `directory`, and leaves the user's
/// unstaged files as they were.
pub fn run_with_originals(
    directory: &Path,
    settings: &Settings,
    verify: impl FnOnce() -> Result<Report, RunError>,
) -> Result<Report, RunError> {
    let originals = Originals::create(directory)?;
    if let Some(copy) = &settings.launch_copy {
        let log = File::create(directory.join(INTERCEPTED_LOG_NAME));
        let result = log
            .and_then(|log| originals.intercept_changes(directory, log, settings.report_progress));
        if let Err(error) = result {
            (settings.report_progress)(&format!(
                "a file that the runs write outside {} is neither listed nor restored, since that needs the \
                 seccomp notifications of Linux 5.19: {error}",
                copy.get_path().display()
            ));
        }
    }
    let result = verify();
    finish_originals(directory, settings.report_progress)?;
    result
}

/// A run that was killed has left its undo log in the temporary directories.
fn remove_undo_logs(output_directory: &Path) {
    list_claiming_jobs(output_directory).into_iter().flatten().for_each(remove_undo_log);
}

/// Ends [`run_with_originals`] for `directory`, unless that has ended.
pub fn finish_originals(directory: &Path, report_progress: fn(&str)) -> anyhow::Result<()> {
    directory
        .read_dir()
        .into_iter()
        .flatten()
        .flatten()
        .for_each(|run| remove_undo_logs(&run.path()));
    if let Some(originals) = Originals::find(directory)?
        && originals.finish_restoring()?
    {
        report_progress(&format!(
            "the unstaged files that the runs changed are restored; their changed versions are in {}",
            originals.store.display()
        ));
    }
    Ok(())
}

/// Undoes what the run with `output_directory` has done to the user's unstaged files.
fn restore_originals(output_directory: &Path) -> anyhow::Result<()> {
    remove_undo_logs(output_directory);
    let originals = Originals::find(&output_directory.join(".."))?;
    Ok(originals.map_or(Ok(()), |originals| originals.restore_paths())?)
}

/// Moves the captured files to where the comparison finds them.
pub fn finish_capture(output_directory: &Path, settings: &Settings) -> anyhow::Result<()> {
    restore_originals(output_directory)?;
    let captured = get_capture_path(output_directory);
    if captured.read_dir()?.next().is_some() {
        fs::rename(captured, output_directory.join(OUTSIDE_DIRECTORY_NAME))?;
    }
    settings.launch_copy.iter().try_for_each(|copy| copy.finish_run(output_directory))?;
    let logs = get_captured_logs_path(output_directory);
    if find_metadata(&logs)?.is_some() {
        let is_taken = find_metadata(&output_directory.join(STDOUT_DIRECTORY))?.is_some();
        let name = if is_taken { "(stdout)" } else { STDOUT_DIRECTORY };
        fs::rename(logs, output_directory.join(name))?;
    }
    Ok(())
}

pub struct WriteLog {
    pub path: PathBuf,
    start_time: SystemTime,
}

impl WriteLog {
    pub fn create(directory: &Path) -> std::io::Result<Self> {
        let path = directory.join("unstaged-writes");
        // File times come from a coarser clock than `SystemTime::now`.
        Ok(Self { start_time: File::create(&path)?.metadata()?.modified()?, path })
    }

    /// Returns the regular files that the runs have changed outside staging and left behind. The
    /// output directories of the runs are in `directory`.
    pub fn list_changed_files(
        &self,
        directory: &Path,
        mut ignored_directories: Vec<PathBuf>,
    ) -> anyhow::Result<BTreeSet<PathBuf>> {
        let mut log = fs::read(&self.path)?;
        let intercepted_log = fs::read(directory.join(INTERCEPTED_LOG_NAME));
        log.extend(intercepted_log.tolerate(ErrorKind::NotFound)?.unwrap_or_default());
        let logged_paths: BTreeSet<_> =
            log.split(|&byte| byte == 0).map(OsStr::from_bytes).collect();
        ignored_directories.extend([directory.into(), "/proc".into(), "/sys".into()]);
        let temporary_directory = std::env::temp_dir().canonicalize().unwrap_or("/tmp".into());
        // `/dev/stdout` resolves to the stdout of this process.
        let paths = logged_paths.into_iter().map(Path::new).filter(|path| {
            !["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"]
                .iter()
                .any(|prefix| path.starts_with(prefix))
        });
        let originals = Originals::find(directory)?;
        let restored_paths = originals.map_or(Ok(Vec::new()), |it| it.list_replaced_paths())?;
        let paths = paths.flat_map(Path::canonicalize).filter(|path| {
            let is_changed = |file: fs::Metadata| {
                // A restore can kill a rank between `mkstemp` and `unlink`, as for Fortran's scratch files.
                let is_scratch = file.len() == 0 && path.starts_with(&temporary_directory);
                file.is_file()
                    && !is_scratch
                    && file.modified().is_ok_and(|time| time >= self.start_time)
            };
            !ignored_directories.iter().any(|directory| path.starts_with(directory))
                && (restored_paths.contains(path) || fs::metadata(path).is_ok_and(is_changed))
        });
        Ok(paths.collect())
    }
}
