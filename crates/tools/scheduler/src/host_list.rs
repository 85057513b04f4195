//! Host lists with Slurm's ranges, such as `login1,rack[1-2]-node[01-16,20]`.

use anyhow::{Context, ensure};
use respare_types::Layout;

const MAX_HOST_COUNT: usize = Layout::MAX_NODE_COUNT as usize;

/// Splits `text` at the delimiters outside of ranges, and omits the empty words.
pub fn split_words(text: &str, is_delimiter: impl Fn(char) -> bool) -> Vec<&str> {
    let mut is_in_range = false;
    let words = text.split(|character| {
        is_in_range = character == '[' || is_in_range && character != ']';
        !is_in_range && is_delimiter(character)
    });
    words.filter(|word| !word.is_empty()).collect()
}

/// Returns the names in `list`, whose patterns are separated by commas or spaces.
pub fn expand_host_list(list: &str) -> anyhow::Result<Vec<String>> {
    let patterns = split_words(list, |character| character == ',' || character.is_whitespace());
    Ok(patterns.into_iter().map(expand_pattern).collect::<anyhow::Result<Vec<_>>>()?.concat())
}

/// Returns the names that `pattern` includes. The brackets of an IPv6 address, as in `[::1]:7000`, stay.
pub fn expand_pattern(pattern: &str) -> anyhow::Result<Vec<String>> {
    let is_ipv6 = pattern.starts_with('[') && pattern.matches(':').count() > 1;
    let Some((prefix, rest)) = pattern.split_once('[').filter(|_| !is_ipv6) else {
        return Ok(vec![pattern.to_owned()]);
    };
    let (ranges, suffix) =
        rest.split_once(']').with_context(|| format!("{pattern:?} lacks a ]"))?;
    let (suffixes, mut names) = (expand_pattern(suffix)?, Vec::new());
    for range in ranges.split(',') {
        let (numbers, width) =
            parse_range(range).filter(|(numbers, _)| !numbers.is_empty()).with_context(|| {
                format!("{pattern:?} has the range {range:?}; expected one such as 01-16")
            })?;
        for number in numbers {
            names.extend(suffixes.iter().map(|suffix| format!("{prefix}{number:0width$}{suffix}")));
            ensure!(names.len() <= MAX_HOST_COUNT, "{pattern:?} has over {MAX_HOST_COUNT} hosts");
        }
    }
    Ok(names)
}

/// Returns the numbers of `range` and their width. Slurm pads each to the width of the lower bound.
fn parse_range(range: &str) -> Option<(std::ops::RangeInclusive<u128>, usize)> {
    let (low, high) = range.split_once('-').unwrap_or((range, range));
    Some((low.trim().parse().ok()?..=high.trim().parse().ok()?, low.trim().len()))
}

/// Returns whether two names are equal apart from their letter case, and a DNS domain that one lacks.
pub fn is_same_host(first: &str, second: &str) -> bool {
    let is_prefix = |short: &str, long: &str| {
        long.split_once('.').is_some_and(|(name, _)| name.eq_ignore_ascii_case(short))
    };
    first.eq_ignore_ascii_case(second) || is_prefix(first, second) || is_prefix(second, first)
}

/// Returns whether `pattern` includes `name`, in any letter case. The ranges are not expanded, so
/// their size does not matter.
pub fn contains_host(pattern: &str, name: &str) -> bool {
    let Some((prefix, rest)) = pattern.split_once('[') else {
        return pattern.eq_ignore_ascii_case(name);
    };
    let (Some((ranges, suffix)), Some((start, name))) =
        (rest.split_once(']'), name.split_at_checked(prefix.len()))
    else {
        return false;
    };
    let digit_count = name.bytes().take_while(u8::is_ascii_digit).count();
    start.eq_ignore_ascii_case(prefix)
        && (1..=digit_count).any(|length| {
            ranges.split(',').any(|range| contains_number(range, &name[..length]) == Some(true))
                && contains_host(suffix, &name[length..])
        })
}

fn contains_number(range: &str, digits: &str) -> Option<bool> {
    let ((numbers, width), number) = (parse_range(range)?, digits.parse().ok()?);
    Some(numbers.contains(&number) && format!("{number:0width$}") == digits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_without_expanding() {
        for (pattern, name, expected) in [
            ("node[001-99999999999]", "NODE017", true),
            ("node[001-99999999999]", "node99999999999", true),
            ("node[001-99999999999]", "node17", false),
            ("node[1-20]", "node07", false),
            ("r[1-2]n[01-04, 09].ib", "r2n09.ib", true),
            ("r[1-2]n[01-04,09]", "r2n05", false),
            ("n[1-3]0", "n20", true),
            ("n[1-3", "n1", false),
        ] {
            assert_eq!(contains_host(pattern, name), expected, "{pattern} {name}");
        }
    }

    #[test]
    fn expands_ranges_and_keeps_ipv6_addresses() {
        for (list, expected) in [
            ("a, n[08-10, 3]:7000,", "a n08:7000 n09:7000 n10:7000 n3:7000"),
            ("r[1-2]n[1-2].ib", "r1n1.ib r1n2.ib r2n1.ib r2n2.ib"),
            ("[fd00::1]:7000 10.0.0.[1-2]", "[fd00::1]:7000 10.0.0.1 10.0.0.2"),
        ] {
            assert_eq!(expand_host_list(list).unwrap().join(" "), expected);
        }
        for (list, expected) in [
            ("n[1-3", "lacks a ]"),
            ("n[3-1]", "has the range \"3-1\""),
            ("n[a-c]", "has the range \"a-c\""),
            ("n[]", "has the range \"\""),
            ("n[1-99999999999]", "over 8192 hosts"),
        ] {
            let message = expand_host_list(list).unwrap_err().to_string();
            assert!(message.contains(expected), "{list}: {message}");
        }
    }
}
