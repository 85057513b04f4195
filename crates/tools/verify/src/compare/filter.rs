//! The parts of the output that the user excludes.

use std::path::Path;

use anyhow::Context;
use globset::{Glob, GlobSet};
use regex::RegexSet;

#[derive(Default)]
pub struct Filter {
    lines: RegexSet,
    files: GlobSet,
    variables: GlobSet,
    /// Whether timings and dates count as results, unless a pattern excludes them.
    pub is_strict: bool,
    /// Whether a label of a timing or of resource usage excuses a number that only the restores change.
    pub trusts_labels: bool,
}

fn compile_globs(patterns: &[String]) -> Result<GlobSet, globset::Error> {
    let globs = patterns
        .iter()
        .map(|pattern| Glob::new(pattern.trim_start_matches("./").trim_matches('/')));
    GlobSet::new(globs.collect::<Result<Vec<_>, _>>()?)
}

/// Returns whether a glob matches `path`, one of its directories, or the last name of either.
fn is_match(globs: &GlobSet, path: &Path) -> bool {
    path.ancestors().any(|path| {
        path.file_name().is_some_and(|name| globs.is_match(name) || globs.is_match(path))
    })
}

impl Filter {
    /// `lines` are regular expressions; `files` and `variables` are globs.
    pub fn new(
        lines: &[String],
        files: &[String],
        variables: &[String],
        is_strict: bool,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            lines: RegexSet::new(lines).context("--ignore-lines is not a regular expression")?,
            files: compile_globs(files).context("--ignore-files is not a glob")?,
            variables: compile_globs(variables).context("--ignore-variables is not a glob")?,
            is_strict,
            trusts_labels: false,
        })
    }

    pub(super) fn excludes_line(&self, line: &str) -> bool {
        self.lines.is_match(line.trim_end_matches(['\r', '\n']))
    }

    pub(super) fn excludes_file(&self, path: &Path) -> bool {
        is_match(&self.files, path)
    }

    pub(super) fn excludes_variable(&self, name: &str) -> bool {
        is_match(&self.variables, Path::new(name))
    }
}
