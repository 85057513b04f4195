//! The text that a verification prints, and the advice for each cause of a failure.

use respare_types::Step;

use crate::compare::{OutputComparison, Verdict};

/// The most entries that a list of the report shows.
const MAX_LISTED_COUNT: usize = 40;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Problem {
    IncompleteState,
    WrongImageRestore,
    FailureAfterRestore,
    CheckpointChangesOutput,
    NondeterministicState,
    NondeterministicOutput,
    ResourceDifference,
    UnstagedWrites,
    NoSavedEpoch,
    NoRestore,
    NoRestoredWork,
    NoOutput,
}

impl Problem {
    fn get_advice(self) -> &'static str {
        match self {
            Self::IncompleteState => {
                "the program does not restore exactly. Save every variable that one step passes to \
                 the next, accumulators and random number generators included. If a listed \
                 difference is only a timing, exclude it with --ignore-lines."
            }
            Self::WrongImageRestore => {
                "the program does not restore exactly. If the listed values depend on the clock, a \
                 process id or a host name, exclude them with --ignore-lines, --ignore-variables \
                 or --ignore-files. Otherwise this is a defect of respare: run again with --keep \
                 DIR and report it."
            }
            Self::FailureAfterRestore => {
                "the program runs without restores, but fails after one. --keep DIR keeps its \
                 messages and its unpublished output."
            }
            Self::CheckpointChangesOutput => {
                "checkpoints change the output even without a restore. Check that writing restart \
                 files leaves the state unchanged, and that no result depends on timing."
            }
            Self::NondeterministicState => {
                "most of the saved state differs between plain runs, so exactness cannot be shown. \
                 Make the program deterministic, and keep dates out of its restart files."
            }
            Self::NondeterministicOutput => {
                "output differs between plain runs, so exactness cannot be shown. Fix the random \
                 seeds and turn off dynamic load balancing, or exclude what is not a result with \
                 --ignore-lines, --ignore-variables or --ignore-files."
            }
            Self::ResourceDifference => {
                "the restores change numbers that look like timings or resource usage, so \
                 exactness cannot be shown. If none of them is a result, pass --trust-labels, or \
                 exclude them with --ignore-lines."
            }
            Self::UnstagedWrites => {
                "the program writes outside staging. Use relative paths or respare_get_output_path."
            }
            Self::NoSavedEpoch => {
                "no epoch could be saved, so the program is not protected. Remove the cause above."
            }
            Self::NoRestore => {
                "the program ended before any epoch was restored. Use a configuration that runs \
                 for at least a few seconds."
            }
            Self::NoRestoredWork => {
                "only the first epoch was restored, which precedes all work. Use a configuration \
                 that runs for at least a few seconds."
            }
            Self::NoOutput => {
                "there is no output to compare. Make the program write its results to stdout or to a \
                 file, since stderr is not compared, and check the --ignore options."
            }
        }
    }
}

#[derive(Default)]
pub struct Report {
    text: String,
    has_ignored_parts: bool,
    /// The verdicts on the data files and on the logs.
    verdicts: [Verdict; 2],
    /// The first problem that was added.
    problem: Option<Problem>,
}

impl Report {
    pub(crate) fn new(restore_steps: &[Step]) -> Self {
        let mut report = Self::default();
        if !restore_steps.is_empty() {
            let steps: Vec<_> = restore_steps.iter().map(ToString::to_string).collect();
            report.add_line(&format!("Restored at steps {}.", steps.join(", ")));
        }
        report
    }

    pub(crate) fn add_line(&mut self, line: &str) {
        self.text += line;
        self.text.push('\n');
    }

    pub(crate) fn add_problem(&mut self, problem: Problem) {
        self.problem.get_or_insert(problem);
    }

    /// Appends `heading` and `entries`, unless there are none. Returns whether there are any.
    fn add_list(&mut self, heading: &str, entries: impl IntoIterator<Item: ToString>) -> bool {
        let mut entries: Vec<_> = entries.into_iter().map(|entry| entry.to_string()).collect();
        if entries.len() > MAX_LISTED_COUNT {
            let omitted_count = entries.drain(MAX_LISTED_COUNT - 1..).count();
            entries.push(format!("and {omitted_count} more"));
        }
        if !entries.is_empty() {
            self.add_line(&format!("{heading}:\n  {}", entries.join("\n  ")));
        }
        !entries.is_empty()
    }

    /// Adds `problem` if there are `entries`.
    pub(crate) fn add_findings(
        &mut self,
        problem: Problem,
        heading: &str,
        entries: impl IntoIterator<Item: ToString>,
    ) {
        if self.add_list(heading, entries) {
            self.add_problem(problem);
        }
    }

    pub(crate) fn add_failure(&mut self, failure: &str) {
        self.add_line(&format!("After the last of these restores, {failure}"));
        self.add_problem(Problem::FailureAfterRestore);
    }

    pub(crate) fn add_ignored_parts(
        &mut self,
        heading: &str,
        entries: impl IntoIterator<Item: ToString>,
    ) {
        self.has_ignored_parts |= self.add_list(heading, entries);
    }

    pub(crate) fn add_differences(&mut self, problem: Problem, restored: &OutputComparison) {
        let heading = "Output that the restores change, data files and oldest first";
        self.add_findings(problem, heading, restored.list_entries(|it| &it.differences));
        self.add_verdicts([&restored.data_files, &restored.logs].map(|it| it.get_verdict()));
    }

    pub(crate) fn add_checkpoint_differences(&mut self, checkpointed: &OutputComparison) {
        let heading = "Output that checkpoints change even without a restore";
        let differences = checkpointed.list_entries(|it| &it.differences);
        self.add_findings(Problem::CheckpointChangesOutput, heading, differences);
        self.add_verdicts(
            [&checkpointed.data_files, &checkpointed.logs].map(|it| {
                if it.differences.is_empty() { Verdict::Empty } else { Verdict::Different }
            }),
        );
    }

    /// The worse of two verdicts counts.
    fn add_verdicts(&mut self, verdicts: [Verdict; 2]) {
        self.verdicts = [0, 1].map(|index| self.verdicts[index].max(verdicts[index]));
    }

    /// Lists the parts of the output that `comparison` could not check.
    pub(crate) fn add_unchecked_parts(&mut self, comparison: &OutputComparison) {
        for (problem, heading, entries) in [
            (
                Problem::NondeterministicOutput,
                "Output that differs between plain runs, and is not recognized as a timing or a date",
                comparison.list_entries(|it| &it.nondeterministic),
            ),
            (
                Problem::ResourceDifference,
                "Numbers that only the restores change, and that look like timings or resource usage",
                comparison.list_entries(|it| &it.resource_differences),
            ),
        ] {
            self.add_findings(problem, heading, entries);
        }
        let exclusions =
            [&comparison.data_files, &comparison.logs].into_iter().flat_map(|it| &it.exclusions);
        let options = exclusions
            .filter_map(|(name, value)| Some(format!("{name}={}", shlex::try_quote(value).ok()?)));
        self.add_list(
            "If none of the output that differs between plain runs is a result, these options exclude it",
            std::collections::BTreeSet::from_iter(options),
        );
        self.add_ignored_parts(
            "Ignored, because timings and dates differ here between plain runs too",
            comparison.list_entries(|it| &it.varying),
        );
        self.add_ignored_parts(
            "Accepted by --trust-labels, although only the restores change these numbers",
            comparison.list_entries(|it| &it.assumed),
        );
        let excluded = comparison.list_entries(|it| &it.excluded);
        self.add_ignored_parts("Excluded by the --ignore options", excluded);
        if comparison.data_files.compared_byte_count + comparison.logs.compared_byte_count == 0 {
            self.add_problem(Problem::NoOutput);
        }
    }

    pub fn has_passed(&self) -> bool {
        self.problem.is_none()
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.text)?;
        if self.verdicts != [Verdict::Empty; 2] {
            for (name, verdict) in ["Data files", "Logs"].into_iter().zip(self.verdicts) {
                let description = match verdict {
                    Verdict::Empty => "none",
                    Verdict::Exact => "equal",
                    Verdict::Inconclusive => "inconclusive",
                    Verdict::Different => "different",
                };
                writeln!(formatter, "{name}: {description}")?;
            }
        }
        match self.problem {
            Some(problem) => write!(formatter, "FAILED: {}", problem.get_advice()),
            None if self.has_ignored_parts => {
                write!(
                    formatter,
                    "OK: the program restores exactly, apart from what is listed above."
                )
            }
            None => write!(formatter, "OK: the program restores exactly."),
        }
    }
}
