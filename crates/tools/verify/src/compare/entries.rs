//! Compares what runs have done to names that hold no content: their directories and their removed inputs.
//! `output_directories` are those of the expected run, the actual run and the repetitions.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use respare_publisher::directory::{HIDDEN_DIRECTORY, OutputDirectory, find_metadata};
use respare_publisher::name::OutputName;
use respare_types::JobId;
use walkdir::WalkDir;

use super::result::Comparison;
use super::{Filter, compare_modes, require_all};
use crate::outside_files::OUTSIDE_DIRECTORY_NAME;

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
        // The entries of a directory stand for its existence, and can be excluded.
        let is_implied = versions.iter().any(Option::is_none)
            && versions.iter().flatten().all(|directory| !directory.is_empty);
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

pub(super) fn compare_removals(
    output_directories: &[&Path],
    filter: &Filter,
    comparison: &mut Comparison,
) -> anyhow::Result<()> {
    let mut runs = Vec::new();
    for path in output_directories {
        // The records of jobs that have ended do not depend on the id.
        let names = OutputDirectory::new(path, JobId(0)).list_removed_inputs()?;
        runs.push((BTreeSet::from_iter(names), path));
    }
    for name in BTreeSet::from_iter(runs.iter().flat_map(|(names, _)| names)) {
        let path = match name.as_path().strip_prefix("/") {
            Ok(rest) => Path::new(OUTSIDE_DIRECTORY_NAME).join(rest),
            Err(_) => name.as_path().into(),
        };
        let label = format!("the removal of {}", path.display());
        if filter.excludes_file(&path) {
            comparison.excluded.push(label);
            continue;
        }
        // Which of these names have a tombstone depends on where the epochs fall.
        let ancestors = std::iter::successors(Some(name.clone()), OutputName::get_parent);
        let ancestors = Vec::from_iter(ancestors);
        let mut removals = Vec::new();
        for (names, directory) in &runs {
            let is_removed = ancestors.iter().any(|ancestor| names.contains(ancestor))
                && find_metadata(&directory.join(&path))?.is_none();
            removals.push(is_removed.then_some(()));
        }
        require_all(&label, removals, comparison);
    }
    Ok(())
}
