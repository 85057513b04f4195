//! Compares what runs have done to names that hold no content: their directories and their removed inputs.
//! `output_directories` are those of the expected run, the actual run and the repetitions.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use respare_publisher::directory::{HIDDEN_DIRECTORY, OutputDirectory, find_metadata};
use respare_types::JobId;
use walkdir::WalkDir;

use super::result::Comparison;
use super::{Filter, compare_modes, require_all};
use crate::launch_copy::{LAUNCH_DIRECTORY_NAME, list_removed_copies};
use crate::outside_files::{OUTSIDE_DIRECTORY_NAME, get_outside_name};

struct Directory {
    mode: u32,
    is_empty: bool,
}

fn list_directories(root: &Path) -> anyhow::Result<BTreeMap<PathBuf, Directory>> {
    let mut directories = BTreeMap::<PathBuf, Directory>::new();
    let entries = WalkDir::new(root).min_depth(1).into_iter();
    for entry in entries.filter_entry(|it| it.depth() > 1 || it.file_name() != HIDDEN_DIRECTORY) {
        let entry = entry?;
        let name = entry.path().strip_prefix(root)?;
        if let Some(parent) = name.parent().and_then(|parent| directories.get_mut(parent)) {
            parent.is_empty = false;
        }
        if entry.file_type().is_dir() {
            let mode = entry.metadata()?.permissions().mode();
            directories.insert(name.into(), Directory { mode, is_empty: true });
        }
    }
    Ok(directories)
}

/// Returns the path of the input that the output `name` hides. The runs start in the current directory.
fn get_input_path(name: &Path) -> PathBuf {
    match name.strip_prefix(OUTSIDE_DIRECTORY_NAME) {
        Ok(rest) => Path::new("/").join(rest),
        Err(_) => Path::new(".").join(name.strip_prefix(LAUNCH_DIRECTORY_NAME).unwrap_or(name)),
    }
}

pub(super) fn compare_directories(
    output_directories: &[&Path],
    filter: &Filter,
    comparison: &mut Comparison,
) -> anyhow::Result<()> {
    let runs = output_directories.iter().map(|root| list_directories(root));
    let runs = runs.collect::<anyhow::Result<Vec<_>>>()?;
    for name in BTreeSet::from_iter(runs.iter().flat_map(BTreeMap::keys)) {
        let label = format!("the directory {}", name.display());
        let versions = Vec::from_iter(runs.iter().map(|directories| directories.get(name)));
        // The entries of a directory stand for its existence, and can be excluded. An input directory is
        // published only if an epoch finds a change in it.
        let is_implied = versions.iter().any(Option::is_none)
            && (versions.iter().flatten().all(|directory| !directory.is_empty)
                || get_input_path(name).is_dir());
        if is_implied {
            continue;
        }
        if filter.excludes_file(name) {
            comparison.excluded.push(label);
        } else if let Some(versions) = require_all(&label, versions, comparison) {
            compare_modes(&label, versions[0].mode, versions[1].mode, comparison);
        }
    }
    Ok(())
}

/// Returns the output names of the inputs that a run has removed, and perhaps created again.
fn list_removals(output_directory: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    // The records of jobs that have ended do not depend on the id.
    let names = OutputDirectory::new(output_directory, JobId(0)).list_removed_inputs()?;
    let names = names.iter().map(|name| match name.is_outside() {
        true => get_outside_name(name.as_path()),
        false => name.as_path().into(),
    });
    Ok(names.chain(list_removed_copies(output_directory)?).collect())
}

pub(super) fn compare_removals(
    output_directories: &[&Path],
    filter: &Filter,
    comparison: &mut Comparison,
) -> anyhow::Result<()> {
    let runs = output_directories.iter().map(|directory| list_removals(directory));
    let runs = runs.collect::<anyhow::Result<Vec<_>>>()?;
    for name in BTreeSet::from_iter(runs.iter().flatten()) {
        let mut removals = Vec::new();
        for (names, directory) in runs.iter().zip(output_directories) {
            // Which of these names have a tombstone depends on where the epochs fall.
            let is_removed = name.ancestors().any(|ancestor| names.contains(ancestor))
                && find_metadata(&directory.join(name))?.is_none();
            removals.push(is_removed.then_some(()));
        }
        let label = format!("the removal of {}", name.display());
        if !filter.excludes_file(name) {
            require_all(&label, removals, comparison);
        } else if removals.iter().any(Option::is_some) {
            comparison.excluded.push(label);
        }
    }
    Ok(())
}
