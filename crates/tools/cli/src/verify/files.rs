//! Compares the published files of runs, apart from the words and bytes that vary by chance.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use respare_job_control::list_published_files;

use super::runner::Run;

/// Two timings can share some bytes, so a varying byte also excuses its neighbors.
const VARYING_BYTE_RADIUS: usize = 7;
const MAX_QUOTED_CHARACTERS: usize = 120;

fn read_file(run: &Run, name: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    match fs::read(run.output_directory.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?)),
    }
}

pub fn list_differing_files(pairs: &[(&Run, &Run)]) -> anyhow::Result<BTreeSet<PathBuf>> {
    let mut names = BTreeSet::new();
    for (first, second) in pairs {
        let first_names = list_published_files(&first.output_directory)?;
        for name in first_names.union(&list_published_files(&second.output_directory)?) {
            if read_file(first, name)? != read_file(second, name)? {
                names.insert(name.clone());
            }
        }
    }
    Ok(names)
}

/// Describes the first difference in each file that the `equivalent_pairs` do not show as well.
pub fn describe_differences(
    expected: &Run,
    actual: &Run,
    equivalent_pairs: &[(&Run, &Run)],
) -> anyhow::Result<Vec<String>> {
    let mut do_names_vary = false;
    for (first, second) in equivalent_pairs {
        do_names_vary |= list_published_files(&first.output_directory)?
            != list_published_files(&second.output_directory)?;
    }
    let mut names = Vec::from_iter(list_differing_files(&[(expected, actual)])?);
    names.sort_by_cached_key(|name| {
        fs::metadata(expected.output_directory.join(name)).and_then(|file| file.modified()).ok()
    });
    let mut descriptions = Vec::new();
    for name in names {
        let mut samples = Vec::new();
        for (first, second) in equivalent_pairs {
            samples.push([read_file(first, &name)?, read_file(second, &name)?]);
        }
        let is_always_written = samples.iter().flatten().all(Option::is_some);
        let samples: Vec<_> =
            samples.into_iter().map(|pair| pair.map(Option::unwrap_or_default)).collect();
        let description = match (read_file(expected, &name)?, read_file(actual, &name)?) {
            (Some(expected), Some(actual)) if is_text(&expected) => {
                compare_text(&expected, &actual, &samples)
            }
            (Some(expected), Some(actual)) => compare_bytes(&expected, &actual, &samples),
            _ if do_names_vary && !is_always_written => None,
            (Some(_), None) => Some(" is missing".into()),
            (None, _) => Some(" is unexpected".into()),
        };
        descriptions
            .extend(description.map(|description| format!("{}{description}", name.display())));
    }
    Ok(descriptions)
}

fn is_text(bytes: &[u8]) -> bool {
    !bytes.contains(&0) && str::from_utf8(bytes).is_ok()
}

/// Returns the indexes at which two sequences differ, or at which only one has an element.
fn list_mismatches<'a, T: PartialEq>(
    first: &'a [T],
    second: &'a [T],
) -> impl Iterator<Item = usize> {
    (0..first.len().max(second.len())).filter(|&index| first.get(index) != second.get(index))
}

/// Returns the index from which sequences are not comparable, because a sample's lengths differ.
fn find_misalignment<T: PartialEq>(samples: &[[Vec<T>; 2]]) -> usize {
    let misaligned = samples.iter().filter(|[first, second]| first.len() != second.len());
    misaligned
        .flat_map(|[first, second]| list_mismatches(first, second).next())
        .min()
        .unwrap_or(usize::MAX)
}

fn compare_bytes(expected: &[u8], actual: &[u8], samples: &[[Vec<u8>; 2]]) -> Option<String> {
    let is_varying = |index: usize| {
        let mut neighbors = index.saturating_sub(VARYING_BYTE_RADIUS)..=index + VARYING_BYTE_RADIUS;
        neighbors.any(|index| {
            samples.iter().any(|[first, second]| first.get(index) != second.get(index))
        })
    };
    let end = find_misalignment(samples);
    let mut indexes = list_mismatches(expected, actual).take_while(|&index| index < end);
    Some(format!(", from byte {}", indexes.find(|&index| !is_varying(index))?))
}

fn compare_text(expected: &[u8], actual: &[u8], samples: &[[Vec<u8>; 2]]) -> Option<String> {
    fn split_lines(text: &[u8]) -> Vec<&[u8]> {
        text.split_inclusive(|&byte| byte == b'\n').collect()
    }
    let (expected, actual) = (split_lines(expected), split_lines(actual));
    let samples: Vec<_> =
        samples.iter().map(|pair| pair.each_ref().map(|text| split_lines(text))).collect();
    let is_varying = |index: usize| {
        let samples =
            samples.iter().filter(|[first, second]| first.get(index) != second.get(index));
        let samples: Vec<_> =
            samples.map(|pair| pair.each_ref().map(|lines| split_words(lines, index))).collect();
        let (expected, actual) = (split_words(&expected, index), split_words(&actual, index));
        let end = find_misalignment(&samples);
        !samples.is_empty()
            && list_mismatches(&expected, &actual).all(|word| {
                word >= end
                    || samples.iter().any(|[first, second]| first.get(word) != second.get(word))
            })
    };
    let end = find_misalignment(&samples);
    let mut indexes = list_mismatches(&expected, &actual).take_while(|&index| index < end);
    let index = indexes.find(|&index| !is_varying(index))?;
    let quote_line = |lines: &[&[u8]]| match lines.get(index) {
        Some(line) => {
            let line = String::from_utf8_lossy(line);
            format!(
                "{:?}",
                String::from_iter(line.trim_end_matches('\n').chars().take(MAX_QUOTED_CHARACTERS))
            )
        }
        None => "the end of the file".to_owned(),
    };
    Some(format!(
        ", line {}: expected {}, got {}",
        index + 1,
        quote_line(&expected),
        quote_line(&actual)
    ))
}

/// Returns the words of line `index`; none if there is no such line.
fn split_words<'a>(lines: &[&'a [u8]], index: usize) -> Vec<&'a [u8]> {
    let line = lines.get(index).copied().unwrap_or_default();
    line.split(|&byte| byte.is_ascii_whitespace() || byte == b',')
        .filter(|word| !word.is_empty())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timing_does_not_hide_a_value_on_its_line() {
        let samples = [[b"a\nenergy 5 time 0.1\n".to_vec(), b"a\nenergy 5 time  12\n".to_vec()]];
        let compare = |actual: &[u8]| compare_text(&samples[0][0], actual, &samples);
        assert_eq!(compare(b"a\nenergy 5 time 0.3\n"), None);
        assert!(compare(b"a\nenergy 6 time 0.3\n").unwrap().starts_with(", line 2: expected"));
        assert!(compare(b"a\nenergy 5 time 0.1\nb\n").unwrap().contains("the end of the file"));
    }

    #[test]
    fn varying_byte_excuses_only_its_neighbors() {
        let change_byte =
            |index: usize| Vec::from_iter((0..32).map(|other| u8::from(other == index)));
        let samples = [[vec![0; 32], change_byte(0)]];
        assert_eq!(compare_bytes(&[0; 32], &change_byte(7), &samples), None);
        assert_eq!(compare_bytes(&[0; 32], &change_byte(8), &samples).unwrap(), ", from byte 8");
    }
}
