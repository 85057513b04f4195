//! Compares text field by field, so that a timing does not hide a result on its line.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use similar::{Algorithm, capture_diff_slices_deadline};

use super::filter::Filter;
use super::line::Line;
use super::result::Comparison;

/// A timing table ends after this many lines that do not vary.
const MAX_TABLE_GAP: usize = 8;
/// A timing table without a heading has at least this many rows below its total.
const MIN_BREAKDOWN_ROW_COUNT: usize = 4;
const MAX_QUOTED_CHARACTERS: usize = 160;
/// After this time the alignment is coarser, which can only add differences.
const ALIGNMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// How another text differs from the expected one. `index` is that of an expected line.
enum Change<'a> {
    Fields {
        index: usize,
        fields: Vec<usize>,
        line: &'a Line<'a>,
    },
    /// The line is missing, or is replaced by one with another pattern.
    Line {
        index: usize,
        line: Option<&'a Line<'a>>,
    },
    Insertion {
        index: usize,
        line: &'a Line<'a>,
    },
}

fn list_changes<'a>(expected: &[Line], other: &'a [Line]) -> Vec<Change<'a>> {
    let [old_patterns, new_patterns] = [expected, other]
        .map(|lines| Vec::from_iter(lines.iter().map(|line| line.pattern.as_str())));
    let deadline = Some(Instant::now() + ALIGNMENT_TIMEOUT);
    let mut changes = Vec::new();
    for operation in
        capture_diff_slices_deadline(Algorithm::Myers, &old_patterns, &new_patterns, deadline)
    {
        let (indexes, mut lines) = (operation.old_range(), other[operation.new_range()].iter());
        for index in indexes.clone() {
            let line = lines.next();
            match line.and_then(|line| Some((expected[index].list_differing_fields(line)?, line))) {
                Some((fields, _)) if fields.is_empty() => {}
                Some((fields, line)) => changes.push(Change::Fields { index, fields, line }),
                None => changes.push(Change::Line { index, line }),
            }
        }
        changes.extend(lines.map(|line| Change::Insertion { index: indexes.end, line }));
    }
    changes
}

/// What differs between the expected text and its repetitions.
#[derive(Default)]
struct Variation<'a> {
    /// The varying fields of each varying line; `None` if the whole line varies.
    lines: BTreeMap<usize, Option<BTreeSet<usize>>>,
    /// The lines that only a repetition has, with the index of the expected line that follows.
    insertions: Vec<(usize, &'a Line<'a>)>,
    /// Each varying field by the pattern of its line, if that has a label.
    labelled_fields: HashSet<(&'a str, usize)>,
    /// Whether each line lies under the heading of a timing table, with varying lines between,
    /// or in the breakdown of a total time.
    is_in_table: Vec<bool>,
}

impl<'a> Variation<'a> {
    fn new(expected: &'a [Line], repetitions: &'a [Vec<Line>]) -> Self {
        let mut variation = Self::default();
        for change in repetitions.iter().flat_map(|lines| list_changes(expected, lines)) {
            match change {
                Change::Fields { index, fields, line } => {
                    if line.pattern.contains(char::is_alphabetic) {
                        variation
                            .labelled_fields
                            .extend(fields.iter().map(|&field| (line.pattern.as_str(), field)));
                    }
                    let entry = variation.lines.entry(index).or_insert(Some(BTreeSet::new()));
                    entry.iter_mut().for_each(|known| known.extend(&fields));
                }
                Change::Line { index, .. } => _ = variation.lines.insert(index, None),
                Change::Insertion { index, line } => variation.insertions.push((index, line)),
            }
        }
        let (mut table_end, mut row_indices) = (0, Vec::new());
        for (index, line) in expected.iter().enumerate() {
            let is_varying = variation.lines.contains_key(&index);
            let is_row = index < table_end
                && (!is_varying || variation.can_continue_table(expected, &row_indices, index));
            variation.is_in_table.push(is_row);
            let is_heading = !is_varying && line.is_table_heading();
            if is_heading {
                row_indices.clear();
            }
            row_indices.extend((is_varying && is_row).then_some(index));
            if is_heading || is_varying && is_row {
                table_end = index + 1 + MAX_TABLE_GAP;
            }
        }
        variation.is_in_table.push(expected.len() < table_end);
        for &index in variation.lines.keys() {
            let row_count = variation.count_breakdown_rows(expected, index);
            if row_count >= MIN_BREAKDOWN_ROW_COUNT {
                variation.is_in_table[index..=index + row_count].fill(true);
            }
        }
        variation
    }

    /// Returns whether the varying line `index` is a timing by its label, or has the layout of a row of its table,
    /// whose varying rows so far are `row_indices`.
    fn can_continue_table(&self, expected: &[Line], row_indices: &[usize], index: usize) -> bool {
        let (line, Some(Some(fields))) = (&expected[index], self.lines.get(&index)) else {
            return true;
        };
        let has_same_layout = |&row: &usize| {
            let other_fields = self.lines[&row].iter().flatten();
            other_fields.clone().any(|&other| {
                fields.iter().any(|&field| line.shares_column(field, &expected[row], other))
            }) || row + 1 == index && line.has_number_formats_of(&expected[row])
        };
        row_indices.is_empty()
            || fields.iter().all(|&field| line.can_be_timing_field(field))
            || row_indices.iter().rev().take(MAX_TABLE_GAP).any(has_same_layout)
            // A further part of the table can have other columns.
            || self.lines.contains_key(&(index + 1))
                && line.fields.len() > 1
                && has_same_layout(&(index + 1))
                && self.lines.contains_key(&(index + 2))
                && has_same_layout(&(index + 2))
    }

    /// Counts the lines directly below line `total_index` that can be parts of the time that it
    /// reports, and in which nothing else varies.
    fn count_breakdown_rows(&self, expected: &[Line], total_index: usize) -> usize {
        let total = &expected[total_index];
        if !total.fields.len().checked_sub(1).is_some_and(|last| total.is_resource_field(last)) {
            return 0;
        }
        let rows = expected.iter().enumerate().skip(total_index + 1);
        let rows = rows.take_while(|&(index, line)| {
            line.can_be_part_of(total)
                && (0..line.fields.len() - 1).all(|field| !self.is_varying_field(index, field))
                && self.lines.get(&index) != Some(&None)
        });
        rows.count()
    }

    /// Returns each varying line, and whether it is recognized as a timing or a date.
    fn classify_lines(&self, expected: &'a [Line]) -> impl Iterator<Item = (&'a Line<'a>, bool)> {
        let lines = self.lines.iter().map(|(&index, fields)| {
            let line = &expected[index];
            let is_timing = match fields {
                Some(fields) => fields.iter().all(|&field| {
                    // One label can stand before several timings, such as a minimum and a maximum.
                    let follows_timing = line.find_label_index(field).is_some_and(|first| {
                        line.has_time_label(first) && (first..field).all(|it| fields.contains(&it))
                    });
                    follows_timing || line.can_be_timing_field(field)
                }),
                None => line.mentions_time(),
            };
            (line, is_timing || self.is_in_table[index])
        });
        let insertions = self.insertions.iter();
        lines.chain(
            insertions
                .map(|&(index, line)| (line, line.mentions_time() || self.is_in_table[index])),
        )
    }

    fn is_varying_field(&self, index: usize, field: usize) -> bool {
        self.lines
            .get(&index)
            .is_some_and(|fields| fields.as_ref().is_none_or(|fields| fields.contains(&field)))
    }

    /// Returns whether `field` of `line` is a timing that differs between the repetitions on a line with the
    /// same pattern.
    fn is_varying_elsewhere(&self, line: &Line, field: usize) -> bool {
        line.can_be_timing_field(field)
            && self.labelled_fields.contains(&(line.pattern.as_str(), field))
    }

    /// Returns whether the label or the column of a field suggests a timing or resource usage.
    fn has_resource_label(&self, expected: &[Line], index: usize, field: usize) -> bool {
        let line = &expected[index];
        let is_in_varying_column = || {
            let range = &line.fields[field];
            let mut rows =
                self.lines.range(index.saturating_sub(MAX_TABLE_GAP)..=index + MAX_TABLE_GAP);
            rows.any(|(&row, fields)| {
                let mut ranges = fields.iter().flatten().map(|&field| &expected[row].fields[field]);
                ranges.any(|other| other.start == range.start || other.end == range.end)
            })
        };
        line.is_resource_field(field) && line.has_few_digits(field) && line.has_time_label(field)
            || line.is_certain_resource_field(field) && !line.is_precise_duration(field)
            || self.is_in_table[index] && line.is_coarse_fraction(field) && is_in_varying_column()
    }
}

fn quote_line(line: Option<&Line>) -> String {
    line.map_or("no such line".to_owned(), |line| {
        let text = line
            .text
            .strip_suffix('\n')
            .map_or(format!("{}<end of file>", line.text), str::to_owned);
        format!("{:?}", String::from_iter(text.chars().take(MAX_QUOTED_CHARACTERS)))
    })
}

/// Returns one entry for each run of `lines` that have one pattern or are close to each other.
fn summarize_lines(label: &str, lines: &[&Line]) -> Vec<String> {
    let mut patterns = HashSet::new();
    let mut groups: Vec<(&Line, usize)> = Vec::new();
    let mut previous_number = 0;
    for line in lines {
        let is_repeated = !patterns.insert(&line.pattern);
        match groups.last_mut() {
            Some((_, count))
                if is_repeated || line.number.abs_diff(previous_number) <= MAX_TABLE_GAP =>
            {
                *count += 1
            }
            _ => groups.push((line, 0)),
        }
        previous_number = line.number;
    }
    let describe_group = |(line, count): (&Line, usize)| {
        let rest = if count == 0 { String::new() } else { format!(" and {count} more") };
        format!("{label}, line {}{rest}: {}", line.number, quote_line(Some(line)))
    };
    groups.into_iter().map(describe_group).collect()
}

/// `texts` are those of the expected run, the actual run and the repetitions.
pub fn compare_texts(label: &str, texts: &[&str], filter: &Filter, comparison: &mut Comparison) {
    let parse_text = |text| -> Vec<Line> {
        let lines = (1..).zip(str::split_inclusive(text, '\n'));
        lines
            .filter(|(_, text)| !filter.excludes_line(text))
            .map(|(number, text)| Line::parse(number, text))
            .collect()
    };
    let versions: Vec<_> = texts.iter().copied().map(parse_text).collect();
    let (expected, actual, repetitions) = (&versions[0], &versions[1], &versions[2..]);
    let line_count = texts[0].split_inclusive('\n').count();
    if expected.len() < line_count {
        comparison
            .excluded
            .push(format!("{label}, {} of {line_count} lines", line_count - expected.len()));
    }
    comparison.compared_byte_count += expected.iter().map(|line| line.text.len()).sum::<usize>();

    let variation = Variation::new(expected, repetitions);
    let (mut timings, mut results) = (Vec::new(), Vec::new());
    for (line, is_timing) in variation.classify_lines(expected) {
        if is_timing && !filter.is_strict { &mut timings } else { &mut results }.push(line);
    }
    comparison.varying.extend(summarize_lines(label, &timings));
    comparison.nondeterministic.extend(summarize_lines(label, &results));
    let patterns = results.iter().map(|line| line.format_label_pattern());
    let patterns = patterns.collect::<Option<BTreeSet<_>>>().into_iter().flatten();
    comparison.exclusions.extend(patterns.map(|pattern| ("--ignore-lines", pattern)));

    let describe_change = |old: Option<&Line>, new: Option<&Line>| {
        let number = old.or(new).map_or(0, |line| line.number);
        format!("{label}, line {number}: expected {}, got {}", quote_line(old), quote_line(new))
    };
    let optional_patterns: HashSet<_> =
        variation.insertions.iter().map(|(_, line)| &line.pattern).collect();
    let mut listed_patterns = HashSet::new();
    let difference = list_changes(expected, actual).into_iter().find_map(|change| match change {
        Change::Fields { index, mut fields, line } => {
            fields.retain(|&field| !variation.is_varying_field(index, field));
            let old = &expected[index];
            if fields.is_empty() {
                return None;
            }
            // Plain runs do not agree on a long timing by chance, so it can be a result with the same words.
            fields.retain(|&field| {
                !(old.has_few_digits(field) && variation.is_varying_elsewhere(old, field))
            });
            let has_label = |&field: &usize| {
                variation.is_varying_elsewhere(old, field)
                    || variation.has_resource_label(expected, index, field)
            };
            // Without a repetition nothing is assumed, so that the caller makes one.
            if filter.is_strict || repetitions.is_empty() || !fields.iter().all(has_label) {
                return Some(describe_change(Some(old), Some(line)));
            }
            if listed_patterns.insert((&line.pattern, fields.is_empty())) {
                let entry = describe_change(Some(old), Some(line));
                match fields.is_empty() {
                    true => comparison.varying.push(entry),
                    false => comparison.add_resource_difference(entry, filter),
                }
            }
            None
        }
        Change::Line { index, line } => (variation.lines.get(&index) != Some(&None))
            .then(|| describe_change(Some(&expected[index]), line)),
        Change::Insertion { line, .. } => {
            (!optional_patterns.contains(&line.pattern)).then(|| describe_change(None, Some(line)))
        }
    });
    comparison.differences.extend(difference);
}
