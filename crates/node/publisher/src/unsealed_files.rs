//! Names the files that a killed job has written after its last stored epoch. No command publishes them,
//! since their ranks may have been in the middle of a write.

use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use respare_output_client::open_files::{FILES_DIRECTORY, parse_path};
use walkdir::WalkDir;

use crate::claim::{has_job_ended, list_claiming_jobs};
use crate::directory::{OutputDirectory, is_present, list_generations};
use crate::error::Result;
use crate::liveness::is_probably_killed;
use crate::name::OutputName;
use crate::revision::Revision;

const MAX_SHOWN_NAME_COUNT: usize = 8;
const REPORTED_MARKER: &str = "unsealed-files-reported";

/// Lists the regular files below `files_directory` that differ from their published versions.
fn list_unsealed_names(directory: &OutputDirectory, files_directory: &Path) -> Vec<OutputName> {
    let entries = WalkDir::new(files_directory).sort_by_file_name().into_iter().flatten();
    let names = entries.filter(|entry| entry.file_type().is_file()).filter_map(|entry| {
        let file = parse_path(entry.path().as_os_str().as_bytes(), None, false)?;
        let name = OutputName::from_path(&file.name)?;
        let revision = Revision::from_metadata(&entry.metadata().ok()?);
        let published = directory.find_published_metadata(&name).ok()?;
        published.is_none_or(|published| !revision.matches(&published)).then_some(name)
    });
    names.collect()
}

/// Returns a warning if the last job in `path`, an output directory or a job directory, was killed with
/// unsealed files. Only the first caller gets it. Complete that job's publication first.
pub fn describe_unsealed_files(path: &Path) -> Result<Option<String>> {
    let Some(job_id) = list_claiming_jobs(path)?.pop() else { return Ok(None) };
    let directory = OutputDirectory::new(path, job_id);
    let marker = directory.staging.join(REPORTED_MARKER);
    if has_job_ended(path, job_id) || is_present(&marker) {
        return Ok(None);
    }
    let Some((_, generation)) = list_generations(&directory.staging)?.into_iter().max() else {
        return Ok(None);
    };
    if !is_probably_killed(path, job_id)? {
        return Ok(None);
    }
    let (mut names, mut locations) = (Vec::new(), Vec::new());
    for staging in [directory.staging.clone()].into_iter().chain(directory.list_remote_stagings()?)
    {
        let files = staging.join(generation.file_name().unwrap_or_default()).join(FILES_DIRECTORY);
        let new_names = list_unsealed_names(&directory, &files);
        locations.extend((!new_names.is_empty()).then(|| files.display().to_string()));
        names.extend(new_names);
    }
    if names.is_empty() {
        return Ok(None);
    }
    // A full disk must not suppress the warning.
    if File::create_new(&marker).is_err() && is_present(&marker) {
        return Ok(None);
    }
    let shown = names.iter().take(MAX_SHOWN_NAME_COUNT).map(|name| format!("{:?}", name.as_path()));
    let hidden_count = names.len().saturating_sub(MAX_SHOWN_NAME_COUNT);
    let rest = (hidden_count > 0).then(|| format!("and {hidden_count} more"));
    Ok(Some(format!(
        "job {job_id} was killed before it had saved its last changes of these files: {}. Its versions, \
         which can be incomplete, are in {}; a job that continues in {} moves them to {}",
        Vec::from_iter(shown.chain(rest)).join(", "),
        locations.join(" and "),
        path.display(),
        directory.get_unpublished_path().join(FILES_DIRECTORY).display()
    )))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use respare_types::JobId;

    use super::*;
    use crate::liveness::JobLock;

    #[test]
    fn changed_files_of_a_killed_job_are_named_once() {
        let (root, job_id) = (tempfile::tempdir().unwrap(), JobId(1));
        let lock = JobLock::acquire(root.path(), job_id, 1).unwrap();
        crate::claim_output_directory(root.path(), job_id, false).unwrap();
        let staging = OutputDirectory::new(root.path(), job_id).staging;
        for path in ["0/files/old", "1/files/run/restart", "1/files/published", "1/files/log"] {
            let path = staging.join(format!("generation-{path}"));
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "new").unwrap();
        }
        fs::hard_link(staging.join("generation-1/files/published"), root.path().join("published"))
            .unwrap();
        fs::write(root.path().join("log"), "n").unwrap();
        assert_eq!(describe_unsealed_files(root.path()).unwrap(), None);
        drop(lock);
        // The thread that refreshes the records can still hold the lock's file.
        assert!(
            !crate::liveness::has_live_agents(
                root.path(),
                job_id,
                crate::liveness::AGENT_EXIT_TIMEOUT
            )
            .unwrap()
        );
        let warning = describe_unsealed_files(root.path()).unwrap().unwrap();
        assert!(warning.contains("files: \"log\", \"run/restart\". "), "{warning}");
        assert_eq!(describe_unsealed_files(root.path()).unwrap(), None);
    }
}
