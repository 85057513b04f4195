//! Recognizes a file name that a repeated script has chosen anew, as with `$$` or `mktemp`.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// Names that differ in fewer bytes, all of them lowercase letters, look like two words.
const MIN_RANDOM_LETTER_COUNT: usize = 6;

/// How two names differ. An earlier variant is more likely the work of one template.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    Digits,
    /// The lengths are equal.
    RandomText,
    /// The lengths are equal.
    Words,
}

fn get_file_name(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_bytes()
}

fn classify_difference(first: &[u8], second: &[u8]) -> Option<Difference> {
    let [first_letters, second_letters] =
        [first, second].map(|name| name.iter().filter(|byte| !byte.is_ascii_digit()));
    if first_letters.eq(second_letters) {
        return Some(Difference::Digits);
    }
    let mut pairs = first.iter().zip(second).filter(|(left, right)| left != right);
    let is_random = pairs.clone().count() >= MIN_RANDOM_LETTER_COUNT
        || pairs.any(|(left, right)| !left.is_ascii_lowercase() || !right.is_ascii_lowercase());
    let difference = if is_random { Difference::RandomText } else { Difference::Words };
    (first.len() == second.len()).then_some(difference)
}

/// A field ends at a byte such as `.` or `-`.
fn count_different_fields(first: &[u8], second: &[u8]) -> usize {
    let [first, second] =
        [first, second].map(|name| name.split(|byte| !byte.is_ascii_alphanumeric()));
    first.zip(second).filter(|(left, right)| left != right).count()
}

/// Returns the index of the counterpart of `path` among `candidates`, the paths of another run of the
/// script in the order of their creation. It is the first of the closest ones in the same directory.
pub fn find_counterpart<'a>(
    path: &Path,
    candidates: impl IntoIterator<Item = &'a Path>,
    max_difference: Difference,
) -> Option<usize> {
    let distances = candidates.into_iter().enumerate().filter_map(|(index, candidate)| {
        let (name, other_name) = (get_file_name(path), get_file_name(candidate));
        let difference = classify_difference(name, other_name)?;
        (candidate.parent() == path.parent() && difference <= max_difference)
            .then(|| (difference, count_different_fields(name, other_name), index))
    });
    distances.min().map(|(.., index)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closest_name_is_the_counterpart() {
        let cases: [(&str, &[&str], _); 6] = [
            ("v.1000", &["u.999", "v.999"], Some(1)),
            ("f2.456", &["f1.123", "f2.123"], Some(1)),
            ("tmp.aX3k9Q", &["tmp.Zp01bc", "tmp.aX3k7z"], Some(0)),
            ("v.aX3k9Q", &["u.Zp01bc", "v.77abcD"], Some(1)),
            ("prep.3", &["logs.3"], None),
            ("a/run.1", &["b/run.2"], None),
        ];
        for (path, candidates, expected) in cases {
            let candidates = candidates.iter().map(Path::new);
            let actual = find_counterpart(path.as_ref(), candidates, Difference::RandomText);
            assert_eq!(actual, expected, "{path}");
        }
    }
}
