//! What a reader of stdout and of the output directory saw, during the job and after it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use super::{Promise, Violations};
use crate::history::{History, Reference, STDOUT_NAME, Sample};
use crate::workload::REWRITTEN_PREFIX;

/// The MPI workload replaces its rewritten file at the multiples of this step.
const RENAME_INTERVAL_STEPS: u64 = 10;

pub(super) fn check_output(history: &History, reference: &Reference, violations: &mut Violations) {
    let final_samples: BTreeMap<_, _> =
        history.final_samples.iter().map(|sample| (&sample.path, sample)).collect();
    let is_success = history.exit_status == Some(0);
    let is_expected = |path: &Path| is_success && !(reference.lacks_stdout && path == STDOUT_NAME);
    for (path, content) in reference.files.iter().filter(|(path, _)| is_expected(path)) {
        let sample = final_samples.get(path);
        violations.require(
            sample.is_some_and(|sample| sample.is_equal_to(content)),
            Promise::IdenticalOutput,
            format_args!("{path:?} is {sample:?}; the reference has {} bytes", content.len()),
        );
    }

    let mut previous_samples = BTreeMap::new();
    for sample in history.samples.iter().chain(&history.final_samples) {
        if let Some((target, lines)) = find_rename_target(sample, reference) {
            let get_step = |samples: &BTreeMap<&PathBuf, &Sample>| samples.get(&target)?.last_step;
            let is_left = final_samples.contains_key(&sample.path);
            let replaced_step = get_step(if is_left { &final_samples } else { &previous_samples });
            let is_next_version = has_equal_line(lines, sample)
                && sample.last_step.is_some_and(|step| step % RENAME_INTERVAL_STEPS == 0)
                && sample.last_step > replaced_step;
            let is_renamed = get_step(&final_samples) >= sample.last_step.max(Some(0));
            violations.require(
                (sample.length == 0 || is_next_version)
                    && if is_left { !is_success } else { is_renamed },
                Promise::Publication,
                format_args!("{sample:?} is wrong, or was not renamed to {target:?}"),
            );
            continue;
        }
        violations.require(
            is_correct_version(sample, reference),
            Promise::Publication,
            format_args!("{sample:?} is not a version of the correct file"),
        );
        let previous = previous_samples.insert(&sample.path, sample).unwrap_or(sample);
        let is_retracted = match reference.is_rewritten(&sample.path) {
            true => reference.is_workload && sample.last_step < previous.last_step,
            false => sample.length < previous.length,
        };
        violations.require(
            !is_retracted && final_samples.contains_key(&sample.path),
            Promise::Publication,
            format_args!("{previous:?} was retracted"),
        );
    }
}

fn is_correct_version(sample: &Sample, reference: &Reference) -> bool {
    let Some(content) = reference.files.get(&sample.path) else { return false };
    // These are filled in place, so only their final version is known.
    if reference.is_mpi_workload && sample.path.to_string_lossy().starts_with("mapped-") {
        return [0, content.len()].contains(&sample.length);
    }
    if !reference.is_rewritten(&sample.path) {
        return sample.is_prefix_of(content);
    }
    !reference.is_workload || has_equal_line(&reference.files[Path::new(STDOUT_NAME)], sample)
}

/// Returns the final name of the MPI workload's temporary file, and the stdout of its rank. Another
/// thread can take a cut before the rename, and that epoch publishes the temporary name.
fn find_rename_target<'a>(
    sample: &Sample,
    reference: &'a Reference,
) -> Option<(PathBuf, &'a [u8])> {
    let rank = sample.path.to_str()?.strip_prefix("incomplete-")?;
    let lines = reference.files.get(Path::new(&format!("stdout/rank-{rank}.log")))?;
    reference.is_mpi_workload.then(|| (format!("{REWRITTEN_PREFIX}{rank}").into(), &lines[..]))
}

fn has_equal_line(text: &[u8], sample: &Sample) -> bool {
    text.split_inclusive(|&byte| byte == b'\n').any(|line| sample.is_equal_to(line))
}
