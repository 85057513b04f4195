//! Orders a changing set of items so that most of them keep their offsets from epoch to epoch.

use std::ops::Range;

/// Returns the items of `current` in an order without gaps that follows `previous`.
///
/// An item keeps its offset in the concatenation of `previous` if that offset still exists. The
/// other items fill the remaining offsets in ascending order. The ranges of each argument are
/// disjoint, and those of `current` are sorted.
pub fn update_placement(previous: &[Range<usize>], current: &[Range<usize>]) -> Vec<Range<usize>> {
    let item_count: usize = current.iter().map(Range::len).sum();
    // The items that keep their offsets, each range with its offset.
    let (mut retained, mut offset) = (Vec::new(), 0);
    for range in previous {
        let end = range.end.min(range.start + item_count.saturating_sub(offset));
        let overlaps = iterate_overlaps(current, range.start..end);
        retained.extend(overlaps.map(|overlap| (offset + overlap.start - range.start, overlap)));
        offset += range.len();
    }
    let mut sorted: Vec<_> = retained.iter().map(|(_, range)| range.clone()).collect();
    sorted.sort_unstable_by_key(|range| range.start);
    let mut unplaced = current.iter().flat_map(|range| subtract_ranges(range.clone(), &sorted));

    let (mut placement, mut placed_count, mut remainder) = (Vec::new(), 0, 0..0);
    for (offset, range) in retained.into_iter().chain([(item_count, 0..0)]) {
        while placed_count < offset {
            if remainder.is_empty() {
                remainder = unplaced.next().expect("there is an item for every offset");
            }
            let count = remainder.len().min(offset - placed_count);
            append_range(&mut placement, remainder.start..remainder.start + count);
            remainder.start += count;
            placed_count += count;
        }
        placed_count += range.len();
        append_range(&mut placement, range);
    }
    placement
}

/// Returns the nonempty intersections of `range` with the disjoint ranges of `sorted`.
fn iterate_overlaps(
    sorted: &[Range<usize>],
    Range { start, end }: Range<usize>,
) -> impl Iterator<Item = Range<usize>> {
    sorted[sorted.partition_point(|other| other.end <= start)..]
        .iter()
        .take_while(move |other| other.start < end)
        .map(move |other| other.start.max(start)..other.end.min(end))
        .filter(|overlap| !overlap.is_empty())
}

fn subtract_ranges(range: Range<usize>, sorted: &[Range<usize>]) -> Vec<Range<usize>> {
    let (mut parts, mut start) = (Vec::new(), range.start);
    for hole in iterate_overlaps(sorted, range.clone()).chain(std::iter::once(range.end..range.end))
    {
        append_range(&mut parts, start..hole.start);
        start = hole.end;
    }
    parts
}

fn append_range(ranges: &mut Vec<Range<usize>>, range: Range<usize>) {
    match ranges.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if last.end == range.start => last.end = range.end,
        _ => ranges.push(range),
    }
}
