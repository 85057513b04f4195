//! What a reader of stdout and of the output directory saw, during the job and after it.

use std::collections::BTreeMap;
use std::path::Path;

use super::temporary_files::TemporaryFile;
use super::{Promise, Violations};
use crate::history::{History, Reference, STDOUT_NAME, Sample};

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
    for (index, sample) in history.samples.iter().chain(&history.final_samples).enumerate() {
        if let Some(file) = TemporaryFile::find(&sample.path, reference) {
            file.check_sample(history, index, violations);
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

fn has_equal_line(text: &[u8], sample: &Sample) -> bool {
    text.split_inclusive(|&byte| byte == b'\n').any(|line| sample.is_equal_to(line))
}
