//! Splits a line of text into *fields*, its numbers and dates, and its *pattern*, the rest.
//! Recognizes the fields that report time or resource usage, by the words beside them.

use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;

/// A calendar date, a part of one, a time with hours, minutes and seconds, or a UUID, as XIOS gives each file.
const DATE: &str = r"(?x)
    \b[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}\b
    | \d+:[0-5]\d:[0-5]\d(?:\.\d+|,\d{3}\b)?[A-Za-z_]*\b | \d\d?:[0-5\x20]?\d:[0-5\x20]?\d\b
    | \d{4}[-/][01]?\d[-/][0-3]?\d | [0-3]?\d/[0-3]?\d/(?:\d{4}|\d\d)\b | \b[AP]M\b
    | (?:\d\d?\x20?|\b)(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)
      (?:uary|ruary|ch|il|e|y|ust|tember|ober|ember)?(?:\x20*(?:20\d\d|[0-3]?\d))?\b(?:,\x20\d{4})?
    | \b(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)(?:(?:s|nes|rs|ur)?day)?\b";
/// Hours and minutes, or minutes and seconds. Without a date beside it, it can be an index and a result.
const SHORT_TIME: &str = r"\d+:[0-5]\d(?:\.\d+)?\b";
/// A number can follow hours and minutes, as in `1m 3.2s`, and have groups of thousands.
const NUMBER: &str =
    r"(?:\d+[hm]\x20?)*[-+]?(?:\d{1,3}(?:,\d{3})+\.\d+|\d+(?:\.\d*)?|\.\d+)(?:[eEdD][-+]?\d+)?";
/// Words that no result of a model has in its label.
const CERTAIN_RESOURCE_WORDS: &str = r"(?i:\bcpu|wall.?(?:time|clock)|<wall>|\bpid\b|process.id|\b(?:user|system|run).?time|load.imbalance|memory.*(?:\b[kmg]i?b\b|bytes|usage|used))|\bWALL\b|\b(?:Vm|Mem)[A-Z]|\bRSS\b";
/// Words that report resource usage more often than a result, such as "elapsed model days".
const RESOURCE_WORDS: &str = r"(?i:\bcpu|elapsed|clocks?\b|wall.?time|<wall>|\bpid\b|process.id|memory|\b(?:user|system|run).?time|timings?\b|\bperformance\b|load.imbalance)|\bWALL\b|\b(?:Vm|Mem)[A-Z]|\bRSS\b";
/// Whole words and units that the label of a timing can have, and that of a result too.
const TIME_WORDS: &str = r"(?x)
    (?i: (?:^|[^a-z/])
        (?: time[rs]?|timers|timestamp|date|secs?|seconds?|minutes?|hours?|[mun]?s|took|duration|overhead|speedup
          | host(?:name)?|dir(?:ectory)?|path|job(?:id)?|wall\W*$ )
        (?:[^a-z]|$)
      | (?: steps?|iterations?|cycles?|updates?|ops?|lups?|teps|bytes?|bits?|zones?|cells?|elements?|points?
          | dofs?|atoms?|messages?|msgs?|years?|\b(?:it|iter|z|tau|ns|[kmgt]?i?b) ) / (?:s|sec|second|day)\b )
    | [a-z]Time\b";
/// Phrases with one of `TIME_WORDS` that label a result.
const MODEL_TIME_WORDS: &str =
    r"(?i:time.?(?:step\b|mean|averag|series|scale)|(?:model|simulat(?:ed|ion)|physical).?time)";
/// The heading of a timing table has one of these.
const HEADING_WORDS: &str = r"(?i:\bcpu.?time|wall.?(?:time|clock)|\b(?:user|system|run|elapsed).?time|\btimings?\b|memory.*(?:\b[kmg]i?b\b|bytes|usage|used))";
/// A heading with a number also has one of these. Otherwise it reports a value, such as a limit.
const TABLE_WORDS: &str =
    r"(?i:\b(?:profile|breakdown|statistics|summary|table|report|usage.for)\b)";
/// The words among `CERTAIN_RESOURCE_WORDS` that label a measured duration.
const DURATION_WORDS: &str =
    r"(?i:\bcpu.?time|wall.?(?:time|clock)|<wall>|\b(?:user|system|run).?time)";
/// A duration of at least 1 s with this many significant digits resolves nanoseconds.
const MIN_PRECISE_DIGIT_COUNT: usize = 10;
/// The relative error of a difference between two clock readings in single precision.
const ROUNDING_TOLERANCE: f64 = 1e-6;
/// A mean of coarse timings also has many digits. This is the largest count of them that is tested.
const MAX_MEAN_COUNT: u32 = 1000;
/// Further digits can be the rounding error of a difference between two clock readings.
const MAX_EXACT_DIGIT_COUNT: usize = 12;
/// Runs can agree by chance on a timing with at most this many significant digits.
const MAX_CHANCE_DIGIT_COUNT: usize = 3;

fn compile_regex(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

static FIELD: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(&format!("(?:{DATE})|{SHORT_TIME}|{NUMBER}")));
static WHOLE_SHORT_TIME: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(&format!("^{SHORT_TIME}$")));
static MODEL_TIME_WORD: LazyLock<Regex> = LazyLock::new(|| compile_regex(MODEL_TIME_WORDS));
static HEADING_WORD: LazyLock<Regex> = LazyLock::new(|| compile_regex(HEADING_WORDS));
static TABLE_WORD: LazyLock<Regex> = LazyLock::new(|| compile_regex(TABLE_WORDS));
static WHOLE_DATE: LazyLock<Regex> = LazyLock::new(|| compile_regex(&format!("^(?:{DATE})$")));
static RESOURCE_WORD: LazyLock<Regex> = LazyLock::new(|| compile_regex(RESOURCE_WORDS));
static CERTAIN_RESOURCE_WORD: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(CERTAIN_RESOURCE_WORDS));
static DURATION_WORD: LazyLock<Regex> = LazyLock::new(|| compile_regex(DURATION_WORDS));
static SECONDS_SUFFIX: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(r"^\s*(?i:s|secs?|seconds)?\s*$"));
static SIZE_UNIT: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(r"^\s*(?i:[kmg]i?b(?:ytes)?\b)"));
static TIME_WORD: LazyLock<Regex> = LazyLock::new(|| compile_regex(TIME_WORDS));
static UNIT: LazyLock<Regex> = LazyLock::new(|| compile_regex(r"^\s*(?:%|[mun]?s\b|sec)"));

fn has_time_word(text: &str) -> bool {
    TIME_WORD.is_match(&MODEL_TIME_WORD.replace_all(text, "_"))
}

pub struct Line<'a> {
    /// Counts from 1, excluded lines included.
    pub number: usize,
    pub text: &'a str,
    pub fields: Vec<Range<usize>>,
    /// The text without blanks, and with a NUL for each field.
    pub pattern: String,
}

impl<'a> Line<'a> {
    pub fn parse(number: usize, text: &'a str) -> Self {
        let fields = FIELD.find_iter(text).map(|field| field.range()).collect();
        let pattern = FIELD.replace_all(text, "\0").replace([' ', '\t'], "");
        Self { number, text, fields, pattern }
    }

    /// Returns a regular expression for the lines that assign the same name, or else have the same words.
    pub fn format_label_pattern(&self) -> Option<String> {
        let words = match self.get_gap(0).split_once('=') {
            Some((name, _)) => vec![self.text[..=name.len()].trim()],
            // Without a field, the varying part is unknown.
            None if self.fields.is_empty() => return None,
            None => Vec::from_iter((0..=self.fields.len()).map(|index| self.get_gap(index).trim())),
        };
        let pattern = Vec::from_iter(words.iter().map(|word| regex::escape(word))).join(".*");
        words.concat().contains(char::is_alphabetic).then(|| format!(r"^\s*{pattern}"))
    }

    fn get_field(&self, index: usize) -> &str {
        &self.text[self.fields[index].clone()]
    }

    /// Returns the indexes of the differing fields, or `None` if anything else differs.
    pub fn list_differing_fields(&self, other: &Line) -> Option<Vec<usize>> {
        if self.pattern != other.pattern {
            return None;
        }
        let indexes = 0..self.fields.len();
        let indexes = Vec::from_iter(
            indexes.filter(|&index| self.get_field(index) != other.get_field(index)),
        );
        (!indexes.is_empty() || self.text == other.text).then_some(indexes)
    }

    /// Returns the text between field `index` and its predecessor, or the start or end of the line.
    fn get_gap(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |previous| self.fields[previous].end);
        &self.text[start..self.fields.get(index).map_or(self.text.len(), |field| field.start)]
    }

    /// Returns whether `words` occur in the label of field `index`: the last words before it, and
    /// those after it unless they label the next field.
    fn has_label(&self, index: usize, words: &Regex) -> bool {
        let before = self.find_label_index(index).map(|index| self.get_gap(index));
        before.is_some_and(|gap| words.is_match(gap)) || words.is_match(self.get_suffix(index))
    }

    /// Returns the text after field `index`, unless that labels the next field.
    fn get_suffix(&self, index: usize) -> &str {
        let after = self.get_gap(index + 1);
        let has_no_prefix = self.find_label_index(index).is_none();
        let is_own = has_no_prefix || index + 1 == self.fields.len() || UNIT.is_match(after);
        if is_own { after } else { "" }
    }

    /// Returns the index of the last field up to `index` that directly follows a word.
    pub fn find_label_index(&self, index: usize) -> Option<usize> {
        (0..=index).rfind(|&index| self.get_gap(index).contains(char::is_alphabetic))
    }

    pub fn is_resource_field(&self, index: usize) -> bool {
        self.has_label(index, &RESOURCE_WORD)
    }

    pub fn is_certain_resource_field(&self, index: usize) -> bool {
        self.has_label(index, &CERTAIN_RESOURCE_WORD)
            || self.is_resource_field(index) && SIZE_UNIT.is_match(self.get_gap(index + 1))
    }

    /// Returns whether field `index` is labelled as a duration, but is too precise for runs to agree on
    /// by chance. A timer with a resolution of milliseconds, or a short one, also prints many digits.
    pub fn is_precise_duration(&self, index: usize) -> bool {
        let field = self.get_field(index);
        let Ok(seconds) = field.replace(['d', 'D'], "e").parse::<f64>() else { return false };
        let mantissa = field.split(char::is_alphabetic).next().unwrap_or(field).replace('.', "");
        let (milliseconds, digit_count) = (seconds * 1e3, mantissa.trim_matches('0').len());
        let is_mean_of_hundredths = |count: u32| {
            let sum = seconds * 100.0 * f64::from(count);
            let exponent =
                seconds.log10().floor() + 3.0 - digit_count.min(MAX_EXACT_DIGIT_COUNT) as f64;
            (sum - sum.round()).abs() <= f64::from(count) * 10f64.powf(exponent)
        };
        self.has_label(index, &DURATION_WORD)
            && SECONDS_SUFFIX.is_match(self.get_gap(index + 1))
            && seconds >= 1.0
            && digit_count >= MIN_PRECISE_DIGIT_COUNT
            && (milliseconds - milliseconds.round()).abs() > milliseconds * ROUNDING_TOLERANCE
            && !(1..=MAX_MEAN_COUNT).any(is_mean_of_hundredths)
    }

    fn is_date(&self, index: usize) -> bool {
        let is_whole_date = |index| WHOLE_DATE.is_match(self.get_field(index));
        let mut neighbors = index.saturating_sub(1)..self.fields.len().min(index + 2);
        is_whole_date(index)
            || WHOLE_SHORT_TIME.is_match(self.get_field(index)) && neighbors.any(is_whole_date)
    }

    pub fn can_be_timing_field(&self, index: usize) -> bool {
        self.is_date(index) || self.is_resource_field(index) || self.has_time_label(index)
    }

    /// Only the adjacent words count, since a result often follows a model's time, as in "time 5: 0.2".
    pub fn has_time_label(&self, index: usize) -> bool {
        has_time_word(self.get_gap(index)) || has_time_word(self.get_suffix(index))
    }

    pub fn is_table_heading(&self) -> bool {
        HEADING_WORD.is_match(self.text)
            && (self.fields.is_empty() || TABLE_WORD.is_match(self.text))
    }

    pub fn mentions_time(&self) -> bool {
        RESOURCE_WORD.is_match(self.text) || has_time_word(self.text)
    }

    /// Returns the columns of the decimal point and of the end, and the value, of a fixed-point
    /// number that ends the line.
    fn parse_last_number(&self) -> Option<((usize, usize), f64)> {
        let range = self.fields.last().filter(|range| self.text[range.end..].trim().is_empty())?;
        let field = &self.text[range.clone()];
        let point_offset = field.find('.').filter(|_| !field.contains(char::is_alphabetic))?;
        Some(((range.start + point_offset, range.end), field.parse().ok()?))
    }

    /// Returns whether both lines end with a number in the same column and format, and this
    /// line's number lies between zero and that of `total`.
    pub fn can_be_part_of(&self, total: &Line) -> bool {
        let numbers = self.parse_last_number().zip(total.parse_last_number());
        numbers.is_some_and(|((columns, value), (total_columns, total_value))| {
            columns == total_columns && (0.0..=total_value).contains(&value)
        })
    }

    /// Returns whether field `index` starts or ends in the same column as field `other_index` of `other`, or has its
    /// decimal point there.
    pub fn shares_column(&self, index: usize, other: &Line, other_index: usize) -> bool {
        let list_columns = |line: &Line, index: usize| {
            let Range { start, end } = line.fields[index];
            [start, end, start + line.get_field(index).find('.').unwrap_or(end - start)]
        };
        let mut pairs = list_columns(self, index).into_iter().zip(list_columns(other, other_index));
        pairs.any(|(column, other_column)| column == other_column)
    }

    /// Returns whether both lines have as many numbers, and each has as many characters after its decimal point.
    pub fn has_number_formats_of(&self, other: &Line) -> bool {
        let count_decimals = |line: &Line| {
            let fields = (0..line.fields.len()).map(|index| line.get_field(index));
            Vec::from_iter(fields.map(|field| field.split_once('.').map(|it| it.1.len())))
        };
        count_decimals(self) == count_decimals(other)
    }

    /// Trailing zeros count, since they show the resolution.
    fn count_significant_digits(&self, index: usize) -> usize {
        self.get_field(index).replace(['.', ':'], "").trim_start_matches('0').len()
    }

    /// Returns whether field `index` is so short that runs can agree on it by chance.
    pub fn has_few_digits(&self, index: usize) -> bool {
        self.count_significant_digits(index) <= MAX_CHANCE_DIGIT_COUNT
    }

    /// Returns whether field `index` is zero or a fraction with few significant digits.
    pub fn is_coarse_fraction(&self, index: usize) -> bool {
        self.count_significant_digits(index) == 0
            || self.get_field(index).contains('.') && self.has_few_digits(index)
    }
}
