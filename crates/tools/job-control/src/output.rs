//! Lists and compares published output.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use walkdir::WalkDir;

/// Returns the relative paths of all files under `directory`, except those in `.respare/`.
pub fn list_published_files(directory: &Path) -> Result<BTreeSet<PathBuf>> {
    let mut paths = BTreeSet::new();
    let entries = WalkDir::new(directory).min_depth(1).into_iter();
    for entry in entries.filter_entry(|entry| entry.depth() > 1 || entry.file_name() != ".respare")
    {
        let entry = entry?;
        if !entry.file_type().is_dir() {
            paths.insert(entry.path().strip_prefix(directory)?.to_owned());
        }
    }
    Ok(paths)
}

/// Returns one description for each published file that differs between two output directories.
pub fn compare_directories(expected: &Path, actual: &Path) -> Result<Vec<String>> {
    let expected_paths = list_published_files(expected)?;
    let actual_paths = list_published_files(actual)?;
    let mut differences = Vec::new();
    for path in expected_paths.union(&actual_paths) {
        let difference = match (expected_paths.contains(path), actual_paths.contains(path)) {
            (true, false) => Some("is missing".to_owned()),
            (false, _) => Some("is unexpected".to_owned()),
            _ => compare_bytes(&fs::read(expected.join(path))?, &fs::read(actual.join(path))?),
        };
        differences.extend(difference.map(|text| format!("{} {text}", path.display())));
    }
    Ok(differences)
}

pub(crate) fn compare_bytes(expected: &[u8], actual: &[u8]) -> Option<String> {
    (expected != actual).then(|| {
        let offset = expected.iter().zip(actual).take_while(|(left, right)| left == right).count();
        format!("differs at byte {offset} ({} bytes, expected {})", actual.len(), expected.len())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_every_difference_outside_the_hidden_directory() {
        let [expected, actual] = [
            [("a/same", "1"), ("changed", "12"), ("missing", ""), (".respare/job", "1")],
            [("a/same", "1"), ("changed", "13"), ("extra", ""), (".respare/job", "2")],
        ]
        .map(|files| {
            let directory = tempfile::tempdir().unwrap();
            for (name, content) in files {
                let path = directory.path().join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, content).unwrap();
            }
            directory
        });
        assert_eq!(
            compare_directories(expected.path(), actual.path()).unwrap(),
            [
                "changed differs at byte 1 (2 bytes, expected 2)",
                "extra is unexpected",
                "missing is missing"
            ]
        );
    }
}
