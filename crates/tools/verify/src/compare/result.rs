//! The result of a comparison.

use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;

use super::filter::Filter;

static LOG_NAME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(?:^|[^a-z])(?:log|logfile|out|output|err|stdout|stderr|timings?)(?:[^a-z]|$)")
        .expect("the pattern is valid")
});

/// Returns whether a text file with the name `path` is a log. Any other file is a data file.
pub fn has_log_name(path: &Path) -> bool {
    path.file_name().is_some_and(|name| LOG_NAME.is_match(&name.to_string_lossy()))
}

/// Each entry names a file, and a line, a variable or an offset in it.
#[derive(Debug, Default)]
pub struct Comparison {
    /// What differs although all repetitions agree.
    pub differences: Vec<String>,
    /// Such differences in numbers that look like timings or resource usage, which a correct restore can change.
    pub resource_differences: Vec<String>,
    /// What differs between repetitions and can be a result.
    pub nondeterministic: Vec<String>,
    /// Timings and dates that differ between repetitions.
    pub varying: Vec<String>,
    /// The `resource_differences` that `--trust-labels` accepts.
    pub assumed: Vec<String>,
    /// What the user's patterns match.
    pub excluded: Vec<String>,
    /// The options, with their values, that would exclude `nondeterministic`.
    pub exclusions: Vec<(&'static str, String)>,
    pub compared_byte_count: usize,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// No byte was compared.
    #[default]
    Empty,
    Exact,
    /// The runs differ, but not provably because of a wrong restore.
    Inconclusive,
    Different,
}

impl Comparison {
    pub fn add_resource_difference(&mut self, entry: String, filter: &Filter) {
        match filter.trusts_labels {
            true => self.assumed.push(entry),
            false => self.resource_differences.push(entry),
        }
    }

    /// Runs `compare_part`. If that finds nondeterministic output and no option for it, `option` with the
    /// glob for `name` becomes that option.
    pub(super) fn add_part(
        &mut self,
        option: &'static str,
        name: &str,
        compare_part: impl FnOnce(&mut Self),
    ) {
        let (entry_count, exclusion_count) = (self.nondeterministic.len(), self.exclusions.len());
        compare_part(self);
        if self.nondeterministic.len() > entry_count && self.exclusions.len() == exclusion_count {
            self.exclusions.push((option, globset::escape(name)));
        }
    }

    pub fn get_verdict(&self) -> Verdict {
        if !self.differences.is_empty() {
            Verdict::Different
        } else if !self.nondeterministic.is_empty() || !self.resource_differences.is_empty() {
            Verdict::Inconclusive
        } else if self.compared_byte_count == 0 {
            Verdict::Empty
        } else {
            Verdict::Exact
        }
    }
}

/// The comparison of two output directories.
#[derive(Debug, Default)]
pub struct OutputComparison {
    pub data_files: Comparison,
    pub logs: Comparison,
}

impl OutputComparison {
    /// Lists the entries that `select` returns for the data files, and then those for the logs.
    pub fn list_entries(&self, select: fn(&Comparison) -> &Vec<String>) -> Vec<&String> {
        [&self.data_files, &self.logs].into_iter().flat_map(select).collect()
    }

    /// A nondeterministic program explains any difference, but a varying log does not explain one in data files
    /// on which the repetitions agree.
    pub fn may_differ_by_chance(&self) -> bool {
        !self.data_files.nondeterministic.is_empty()
            || self.data_files.differences.is_empty() && !self.logs.nondeterministic.is_empty()
    }

    /// Returns whether another repetition could explain a difference.
    pub fn has_differences(&self) -> bool {
        let mut parts = [&self.data_files, &self.logs].into_iter();
        parts.any(|part| !part.differences.is_empty() || !part.resource_differences.is_empty())
    }
}
