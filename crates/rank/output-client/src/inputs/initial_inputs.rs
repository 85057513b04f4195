//! Verifies that a repeated initialization has read the same files as the job's first one.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::InputError;
use super::monitor::LoggedOpen;
use super::version::{CHECKSUM_BUDGET_BYTES, InputName, Version};

/// Their files belong to the node or to respare, and differ between nodes and generations.
const SYSTEM_DIRECTORIES: [&str; 5] = ["/dev", "/etc", "/lib", "/run", "/usr"];

/// The files that the first initialization read and closed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct InitialInputs(Vec<(InputName, Version)>);

impl InitialInputs {
    /// `held_targets` are still open, and have their own records.
    pub fn collect(opens: Vec<LoggedOpen>, held_targets: &HashSet<&Path>) -> Self {
        let mut inputs = Vec::new();
        let (mut budget_bytes, mut opens) = (CHECKSUM_BUDGET_BYTES, select_opens(opens));
        opens.retain(|(open, _)| !held_targets.contains(&*open.target));
        opens.sort_by_key(|(_, version)| version.length);
        for (open, mut version) in opens {
            // A file that has changed since it was opened is an output or a temporary file.
            let current = fs::metadata(&open.target).map(|data| Version::from_metadata(&data));
            if current.is_ok_and(|current| current.has_same_metadata(&version))
                && let Ok(file) = File::open(&open.target)
            {
                version.add_checksum(&file, &mut budget_bytes);
                inputs.push((InputName::from_target(&open.target), version));
            }
        }
        Self(inputs)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check_opens(&self, opens: Vec<LoggedOpen>) -> Result<(), InputError> {
        let saved: HashMap<_, _> = self.0.iter().map(|(name, version)| (name, version)).collect();
        for (open, current) in select_opens(opens) {
            if let Some(version) = saved.get(&InputName::from_target(&open.target))
                && !version.has_same_metadata(&current)
            {
                let file = File::open(&open.target).ok();
                version.check_content(&current, &open.target, file.as_ref())?;
            }
        }
        Ok(())
    }
}

/// Returns the last open of each of the program's files.
fn select_opens(opens: Vec<LoggedOpen>) -> Vec<(LoggedOpen, Version)> {
    let mut targets = HashSet::new();
    let is_selected = |open: &LoggedOpen| {
        // Any Python process may rewrite a `.pyc` file.
        !SYSTEM_DIRECTORIES.iter().any(|directory| open.target.starts_with(directory))
            && open.target.extension().is_none_or(|extension| extension != "pyc")
            && targets.insert(open.target.clone())
    };
    let add_version = |open: LoggedOpen| {
        let version =
            Version { length: open.length, modified_at: open.modified_at, checksum: None };
        (open, version)
    };
    opens.into_iter().rev().filter(is_selected).map(add_version).collect()
}
