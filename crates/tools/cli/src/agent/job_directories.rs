//! Provides the temporary directories of a job's first launch on a node that joins with others. Restored
//! ranks keep their paths.

use std::ffi::OsString;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use respare_publisher::directory::OutputDirectory;
use respare_publisher::launch_record::{JOB_CACHE_VARIABLE, JOB_TEMPORARY_VARIABLE};
use rustix::fs::Access;

use super::discovery::print_warning;

fn provide_directory(path: &Path) -> std::io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    Ok(rustix::fs::access(path, Access::WRITE_OK | Access::EXEC_OK)?)
}

/// `job_variables` are those of the first launch. Call it before any thread uses the environment.
pub(super) fn adopt_job_directories(
    directory: &OutputDirectory,
    job_variables: &[(OsString, OsString)],
) -> anyhow::Result<()> {
    let find_other_path = |name: &str| {
        let (_, value) = job_variables.iter().find(|(other, _)| other == name)?;
        (std::env::var_os(name).as_ref() != Some(value) && Path::new(value).is_absolute())
            .then(|| Path::new(value))
    };
    if let Some(path) = find_other_path("TMPDIR") {
        if let Err(error) = provide_directory(path) {
            let path = path.display();
            anyhow::ensure!(
                !directory.has_temporary_use()?,
                "cannot join the job, whose ranks keep the TMPDIR {path} of its first launch: {error}; start a \
                 job with a TMPDIR that its later nodes can create and write, such as /tmp"
            );
            print_warning(&format!(
                "this node cannot write the job's TMPDIR {path}, which the ranks have not used so far: {error}"
            ));
        }
        // SAFETY: the only other thread writes diagnostics.
        unsafe { std::env::set_var(JOB_TEMPORARY_VARIABLE, path) };
    }
    // A program creates its cache directory itself.
    if let Some(path) = find_other_path("XDG_CACHE_HOME") {
        // SAFETY: as above.
        unsafe { std::env::set_var(JOB_CACHE_VARIABLE, path) };
    }
    Ok(())
}

/// Returns a warning if the nodes of a later Slurm job will probably lack this job's `TMPDIR`.
pub(super) fn check_job_specific_directory(slurm_job_id: u32) -> Option<String> {
    let path = std::env::temp_dir();
    let job_id = slurm_job_id.to_string();
    let has_job_id = |path: &&Path| {
        path.to_string_lossy().split(|it: char| !it.is_ascii_digit()).any(|number| number == job_id)
    };
    let parent = path.ancestors().take_while(has_job_id).last()?.parent()?;
    rustix::fs::access(parent, Access::WRITE_OK).is_err().then(|| {
        format!(
            "TMPDIR {} belongs to this Slurm job, so if the program uses it, another job can neither take over \
             nor add spares; export TMPDIR=/tmp before `respare run` to allow that",
            path.display()
        )
    })
}
