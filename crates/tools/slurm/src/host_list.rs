//! Slurm's host ranges, such as `rack[1-2]-node[01-16,20]`.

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

/// Slurm pads each number of a range to the width of its lower bound.
fn contains_number(range: &str, digits: &str) -> Option<bool> {
    let (low, high) = range.split_once('-').unwrap_or((range, range));
    let (low, high, number) = (low.trim(), high.trim(), digits.parse::<u128>().ok()?);
    let is_in_range = (low.parse().ok()?..=high.parse().ok()?).contains(&number);
    Some(is_in_range && format!("{number:0width$}", width = low.len()) == digits)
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
}
