//! The MPI workload writes `incomplete-N` and renames it to `latest-N`. Another thread can take a
//! cut before the rename, and that epoch publishes the temporary name.

use std::path::{Path, PathBuf};

use super::{Promise, Violations};
use crate::history::{History, Reference, Sample};
use crate::workload::REWRITTEN_PREFIX;

pub(super) const TEMPORARY_PREFIX: &str = "incomplete-";
/// The MPI workload replaces its rewritten file at the multiples of this step.
const RENAME_INTERVAL_STEPS: u64 = 10;

pub(super) struct TemporaryFile<'a> {
    /// The name to which the file is renamed.
    target: PathBuf,
    /// The rank's correct stdout. Each version of the file is one of its lines.
    stdout: &'a [u8],
}

impl<'a> TemporaryFile<'a> {
    /// Returns `None` unless `path` is the temporary file of a rank that writes files.
    pub(super) fn find(path: &Path, reference: &'a Reference) -> Option<Self> {
        let rank = path.to_str()?.strip_prefix(TEMPORARY_PREFIX)?;
        let stdout = reference.files.get(Path::new(&format!("stdout/rank-{rank}.log")))?;
        let target = PathBuf::from(format!("{REWRITTEN_PREFIX}{rank}"));
        (reference.is_mpi_workload && reference.files.contains_key(&target))
            .then_some(Self { target, stdout })
    }

    /// Checks the sample at `index` in the concatenation of `samples` and `final_samples`.
    pub(super) fn check_sample(
        &self,
        history: &History,
        index: usize,
        violations: &mut Violations,
    ) {
        let samples = Vec::from_iter(history.samples.iter().chain(&history.final_samples));
        let (sample, earlier, later) = (samples[index], &samples[..index], &samples[index + 1..]);
        let mut require = |condition, defect: &str| {
            let description = format_args!("{sample:?} {defect} {:?}", self.target);
            violations.require(condition, Promise::Publication, description);
        };
        let is_target = |other: &&Sample| other.path == self.target;
        let is_temporary = |other: &&Sample| other.path == sample.path;
        let final_next_step = get_next_step(history.final_samples.iter().find(is_target));

        // The sampler can miss versions, so this is only a lower bound while the job runs.
        let earlier_temporaries = earlier.iter().copied().filter(is_temporary);
        let earlier_steps = earlier_temporaries.filter_map(|other| other.last_step);
        let minimum_step = earlier_steps
            .map(|step| if sample.length == 0 { get_step_after(step) } else { step })
            .fold(get_next_step(earlier.iter().copied().rfind(is_target)), u64::max);
        let is_final = index >= history.samples.len();
        let step =
            sample.last_step.unwrap_or(if is_final { final_next_step } else { minimum_step });
        let is_correct = |line| sample.length == 0 || sample.is_equal_to(line);
        require(self.find_version(step).is_some_and(is_correct), "is not a version of");
        require(step >= minimum_step, "is not newer than an earlier version of");

        let later_target = later.iter().copied().find(is_target);
        require(
            later_target.is_none() || get_next_step(later_target) >= step,
            "precedes an older version of",
        );
        let is_left = history.final_samples.iter().any(|other| is_temporary(&other));
        let is_pending = is_left && history.exit_status != Some(0) && step == final_next_step;
        require(is_pending || !is_final && step < final_next_step, "was not renamed to");
    }

    /// Returns the content that the workload writes in `step`, if it replaces the file in that step.
    fn find_version(&self, step: u64) -> Option<&'a [u8]> {
        let prefix = format!("step {step} ");
        let mut lines = self.stdout.split_inclusive(|&byte| byte == b'\n');
        let line = lines.find(|line| line.starts_with(prefix.as_bytes()));
        line.filter(|_| step.is_multiple_of(RENAME_INTERVAL_STEPS))
    }
}

/// Returns the step of the version that follows `target`.
fn get_next_step(target: Option<&Sample>) -> u64 {
    target.and_then(|sample| sample.last_step).map_or(0, get_step_after)
}

fn get_step_after(step: u64) -> u64 {
    step.saturating_add(RENAME_INTERVAL_STEPS)
}
