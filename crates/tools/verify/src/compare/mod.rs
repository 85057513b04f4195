//! Compares the published files of two runs. *Repetitions* of the expected run show what varies
//! without a restore. Whatever is not compared is listed.

mod bytes;
mod dataset;
mod entries;
mod filter;
mod line;
mod part;
mod result;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use respare_job_control::list_published_files;

pub use filter::Filter;
use part::Part;
use result::{Comparison, has_log_name};
pub use result::{OutputComparison, Verdict};

#[derive(PartialEq)]
struct OutputFile {
    /// The file type and the permissions.
    mode: u32,
    /// For a symbolic link, its target.
    content: Vec<u8>,
}

impl OutputFile {
    fn read(path: &Path) -> anyhow::Result<Option<Self>> {
        let read_file = || {
            let metadata = fs::symlink_metadata(path)?;
            let content = match metadata.is_symlink() {
                true => fs::read_link(path)?.into_os_string().into_vec(),
                false if metadata.is_file() => fs::read(path)?,
                // Opening a FIFO would block.
                false => Vec::new(),
            };
            std::io::Result::Ok(Self { mode: metadata.permissions().mode(), content })
        };
        match read_file() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
        }
    }
}

/// Compares the output directory `actual` with `expected`.
pub fn compare_outputs(
    expected: &Path,
    actual: &Path,
    repetitions: &[PathBuf],
    filter: &Filter,
) -> anyhow::Result<OutputComparison> {
    let directories: Vec<&Path> =
        [expected, actual].into_iter().chain(repetitions.iter().map(PathBuf::as_path)).collect();
    let mut names = BTreeSet::new();
    for directory in &directories {
        names.append(&mut list_published_files(directory)?);
    }
    let mut names = Vec::from_iter(names);
    names.sort_by_cached_key(|name| {
        fs::metadata(expected.join(name)).and_then(|file| file.modified()).ok()
    });
    let mut output = OutputComparison::default();
    entries::compare_directories(&directories, filter, &mut output.data_files)?;
    entries::compare_removals(&directories, filter, &mut output.data_files)?;
    for name in names {
        let label = name.display().to_string();
        if filter.excludes_file(&name) {
            output.data_files.excluded.push(label);
            continue;
        }
        let files = directories.iter().map(|directory| OutputFile::read(&directory.join(&name)));
        let files = files.collect::<anyhow::Result<Vec<_>>>()?;
        let is_log =
            has_log_name(&name) && files.iter().flatten().all(|it| !it.content.contains(&0));
        let comparison = if is_log { &mut output.logs } else { &mut output.data_files };
        comparison.add_part("--ignore-files", &label, |comparison| {
            let Some(files) = require_all(&label, files, comparison) else { return };
            compare_modes(&label, files[0].mode, files[1].mode, comparison);
            if files.iter().all(|file| file.content == files[0].content) {
                comparison.compared_byte_count += files[0].content.len();
            } else {
                compare_contents(label.clone(), files, filter, comparison);
            }
        });
    }
    Ok(output)
}

fn compare_modes(label: &str, expected: u32, actual: u32, comparison: &mut Comparison) {
    if actual != expected {
        comparison.differences.push(format!("{label} has mode {actual:o}, expected {expected:o}"));
    }
}

/// `versions` are those of the expected run, the actual run and the repetitions. Returns them if
/// every run has one, and otherwise records which lacks it.
fn require_all<T>(
    label: &str,
    versions: Vec<Option<T>>,
    comparison: &mut Comparison,
) -> Option<Vec<T>> {
    let is_expected = versions[0].is_some();
    if versions[2..].iter().any(|version| version.is_some() != is_expected) {
        comparison.nondeterministic.push(format!("{label} exists only in some runs"));
    } else if versions[1].is_some() != is_expected {
        let state = if is_expected { "missing" } else { "unexpected" };
        comparison.differences.push(format!("{label} is {state}"));
    }
    versions.into_iter().collect()
}

fn compare_contents(
    label: String,
    files: Vec<OutputFile>,
    filter: &Filter,
    comparison: &mut Comparison,
) {
    let datasets: anyhow::Result<Option<Vec<_>>> =
        files.iter().map(|file| dataset::decode_dataset(&file.content)).collect();
    match datasets {
        Ok(Some(datasets)) => compare_datasets(&label, datasets, filter, comparison),
        result => {
            // Bytes are compared at least as strictly as variables.
            let label = match result {
                Err(error) => format!("{label} (compared as bytes: {error})"),
                _ => label,
            };
            let parts = files.into_iter().map(|file| Part::from_bytes(file.content));
            compare_parts(&label, &Vec::from_iter(parts), filter, comparison);
        }
    }
}

fn compare_datasets(
    label: &str,
    mut datasets: Vec<BTreeMap<String, Part>>,
    filter: &Filter,
    comparison: &mut Comparison,
) {
    let names: BTreeSet<String> = datasets.iter().flat_map(BTreeMap::keys).cloned().collect();
    for name in names {
        let label = match name.as_str() {
            dataset::HEADER_NAME => format!("{label}, header"),
            _ => format!("{label}, variable {name}"),
        };
        if name != dataset::HEADER_NAME && filter.excludes_variable(&name) {
            comparison.excluded.push(label);
            continue;
        }
        let parts = datasets.iter_mut().map(|dataset| dataset.remove(&name)).collect();
        let compare_variable = |comparison: &mut Comparison| {
            if let Some(parts) = require_all(&label, parts, comparison) {
                compare_parts(&label, &parts, filter, comparison);
            }
        };
        match name.as_str() {
            dataset::HEADER_NAME => compare_variable(comparison),
            _ => comparison.add_part("--ignore-variables", &name, compare_variable),
        }
    }
}

/// `parts` are those of the expected run, the actual run and the repetitions.
fn compare_parts(label: &str, parts: &[Part], filter: &Filter, comparison: &mut Comparison) {
    if let Some(texts) = parts.iter().map(Part::get_text).collect::<Option<Vec<_>>>() {
        return text::compare_texts(label, &texts, filter, comparison);
    }
    let contents: Vec<_> = parts.iter().map(Part::get_bytes).collect();
    comparison.compared_byte_count += contents[0].len();
    match &parts[0] {
        Part::Array { shape, .. } => bytes::compare_arrays(label, shape, &contents, comparison),
        _ => bytes::compare_bytes(label, &contents, filter, comparison),
    }
}

#[cfg(test)]
mod tests;
