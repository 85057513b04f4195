//! Compares binary files and numeric variables. `contents` are those of the expected run, the actual
//! run and the repetitions.

use std::collections::BTreeSet;

use super::filter::Filter;
use super::result::Comparison;

/// Two timings can share some bytes, so a difference this close to a varying byte is inconclusive.
const VARYING_BYTE_RADIUS: usize = 7;
/// More varying bytes than this, or than one in `MIN_BYTES_PER_VARYING_BYTE`, are not a time stamp.
const MAX_VARYING_BYTE_COUNT: usize = 64;
const MIN_BYTES_PER_VARYING_BYTE: usize = 100;

/// Returns the offsets at which two contents differ, or at which only one has a byte.
fn list_mismatches<'a>(first: &'a [u8], second: &'a [u8]) -> impl Iterator<Item = usize> {
    (0..first.len().max(second.len())).filter(|&offset| first.get(offset) != second.get(offset))
}

pub fn compare_bytes(
    label: &str,
    contents: &[&[u8]],
    filter: &Filter,
    comparison: &mut Comparison,
) {
    let (expected, actual, repetitions) = (contents[0], contents[1], &contents[2..]);
    let max_count = MAX_VARYING_BYTE_COUNT.min(expected.len() / MIN_BYTES_PER_VARYING_BYTE);
    let varying: BTreeSet<usize> = repetitions
        .iter()
        .flat_map(|content| list_mismatches(expected, content).take(max_count + 1))
        .collect();
    if let (Some(first), Some(last)) = (varying.first(), varying.last()) {
        let do_lengths_vary = repetitions.iter().any(|content| content.len() != expected.len());
        if filter.is_strict || do_lengths_vary || varying.len() > max_count {
            return comparison.nondeterministic.push(format!("{label}, from byte {first}"));
        }
        comparison
            .varying
            .push(format!("{label}, {} bytes at offsets {first} to {last}", varying.len()));
    }
    let has_varying_neighbor = |offset: usize| {
        let neighbors = offset.saturating_sub(VARYING_BYTE_RADIUS)..=offset + VARYING_BYTE_RADIUS;
        offset < expected.len().min(actual.len()) && varying.range(neighbors).next().is_some()
    };
    let is_compared = |offset: &usize| !varying.contains(offset) || *offset >= actual.len();
    let list_offsets = || list_mismatches(expected, actual).filter(is_compared);
    if let Some(offset) = list_offsets().find(|&offset| !has_varying_neighbor(offset)) {
        comparison.differences.push(format!("{label}, from byte {offset}"));
    } else if let Some(offset) = list_offsets().next() {
        let entry = format!("{label}, byte {offset}, beside bytes that differ between plain runs");
        comparison.add_resource_difference(entry, filter);
    }
}

/// Every element is a result, so none is ignored.
pub fn compare_arrays(label: &str, shape: &[u64], contents: &[&[u8]], comparison: &mut Comparison) {
    let expected = contents[0];
    let element_count: u64 = shape.iter().product();
    let describe_mismatch = |content: &&[u8]| {
        if content.len() != expected.len() {
            return Some(format!(
                "{label} has {} bytes, expected {}",
                content.len(),
                expected.len()
            ));
        }
        let offset = list_mismatches(expected, content).next()? as u64;
        let mut element = offset / (expected.len() as u64 / element_count);
        let mut index = vec![0; shape.len()];
        for (coordinate, size) in index.iter_mut().zip(shape).rev() {
            (*coordinate, element) = (element % size, element / size);
        }
        Some(format!("{label}, from index {index:?}"))
    };
    match contents[2..].iter().find_map(describe_mismatch) {
        Some(description) => comparison.nondeterministic.push(description),
        None => comparison.differences.extend(describe_mismatch(&contents[1])),
    }
}
