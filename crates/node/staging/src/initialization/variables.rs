//! Finds the values in a rank's environment that a wrapper script has set, and that name the job's files.
//!
//! Other values may differ in a repetition, since scripts also export times, hosts and devices.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use respare_publisher::error::Result;
use respare_publisher::name::OutputName;
use serde::{Deserialize, Serialize};

use super::divergence::report_divergence;

const SEPARATORS: &[u8] = b" \t\n/=:,;\"'";
/// The index of a device or a node is shorter, and so are the numbers of many outputs.
const MIN_WORD_BYTES: usize = 3;

/// A part of the value of a variable.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VariableWord {
    variable: OsString,
    word: OsString,
}

#[derive(Default)]
pub struct WrapperVariables {
    /// What the agent has added to its own environment, until the rank joins it.
    launch_values: BTreeMap<OsString, OsString>,
    environment: Vec<u8>,
    /// Each with whether it occurs in a name that the rank's command has created.
    words: BTreeMap<VariableWord, bool>,
}

fn iterate_variables(environment: &[u8]) -> impl Iterator<Item = (&OsStr, &OsStr)> {
    environment.split(|&byte| byte == 0).filter_map(|entry| {
        let index = entry.iter().position(|&byte| byte == b'=')?;
        Some((OsStr::from_bytes(&entry[..index]), OsStr::from_bytes(&entry[index + 1..])))
    })
}

fn split_value(value: &[u8]) -> impl Iterator<Item = &OsStr> {
    let parts = value.split(|byte| SEPARATORS.contains(byte)).filter_map(|part| {
        let start = part.iter().position(u8::is_ascii_alphanumeric)?;
        Some(&part[start..=part.iter().rposition(u8::is_ascii_alphanumeric)?])
    });
    parts.filter(|word| word.len() >= MIN_WORD_BYTES).map(OsStr::from_bytes)
}

/// Returns whether `name` has `word`, other than at the end of a longer word or inside a longer number.
fn contains_word(name: &[u8], word: &[u8]) -> bool {
    let is_number = word.iter().all(u8::is_ascii_digit);
    let continues_start = |byte: &u8| match word[0].is_ascii_digit() {
        true => byte.is_ascii_digit(),
        false => byte.is_ascii_alphabetic(),
    };
    name.windows(word.len()).enumerate().any(|(start, window)| {
        window == word
            && !name[..start].last().is_some_and(continues_start)
            && !(is_number && name.get(start + word.len()).is_some_and(u8::is_ascii_digit))
    })
}

impl WrapperVariables {
    pub fn new(command: &Command) -> Self {
        let values =
            command.get_envs().filter_map(|(name, value)| Some((name.into(), value?.into())));
        Self { launch_values: values.collect(), ..Self::default() }
    }

    /// `environment` is the rank's, in the format of `/proc`. Values for which `may_differ` holds are omitted.
    pub fn set_rank_environment(
        &mut self,
        environment: &[u8],
        may_differ: impl Fn(&OsStr) -> bool,
    ) {
        let launch_values = std::mem::take(&mut self.launch_values);
        self.environment = environment.into();
        for (variable, value) in iterate_variables(environment) {
            let launch_value =
                launch_values.get(variable).cloned().or_else(|| std::env::var_os(variable));
            if variable.as_bytes().starts_with(b"RESPARE_") || may_differ(value) {
                continue;
            }
            let launch_value = launch_value.unwrap_or_default();
            let launch_words = BTreeSet::from_iter(split_value(launch_value.as_bytes()));
            for word in split_value(value.as_bytes()).filter(|word| !launch_words.contains(word)) {
                let word = VariableWord { variable: variable.into(), word: word.into() };
                self.words.insert(word, false);
            }
        }
    }

    pub fn add_created_name(&mut self, name: &OutputName) {
        for (VariableWord { word, .. }, is_used) in &mut self.words {
            *is_used |= contains_word(name.as_path().as_os_str().as_bytes(), word.as_bytes());
        }
    }

    pub fn iterate_used_words(&self) -> impl Iterator<Item = &VariableWord> {
        self.words.iter().filter(|&(_, &is_used)| is_used).map(|(word, _)| word)
    }

    /// Fails unless the environment has all of `saved_words` again.
    pub fn check_words(&self, saved_words: &BTreeSet<VariableWord>) -> Result<()> {
        // A spare can inherit a value that the script has set on the first node.
        let has_word = |VariableWord { variable, word }: &VariableWord| {
            iterate_variables(&self.environment).any(|(name, value)| {
                name == variable && split_value(value.as_bytes()).any(|other| other == word)
            })
        };
        match saved_words.iter().find(|word| !has_word(word)) {
            None => Ok(()),
            Some(VariableWord { variable, word }) => Err(report_divergence(format!(
                "has given {} a value without {word:?}, after which the job has named a file",
                variable.display()
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn create_variables(environment: &str) -> WrapperVariables {
        let mut variables = WrapperVariables::new(Command::new("sh").env("LAUNCHER_ID", "4711"));
        variables
            .set_rank_environment(environment.as_bytes(), |it| it.as_bytes().starts_with(b"/tmp"));
        variables
    }

    #[test]
    fn only_a_changed_word_in_a_created_name_is_a_divergence() {
        for (first, repeated, name, is_divergence) in [
            ("OUT=out.123", "OUT=out.456", "out.123.nc", true),
            ("RUN=123", "RUN=456", "history123/a", true),
            ("SUFFIX=.a1B2c3", "SUFFIX=.d4E5f6", "log.a1B2c30", true),
            (
                "OPTIONS=-v --out=results/run.123",
                "OPTIONS=-v --out=results/run.4",
                "results/run.123",
                true,
            ),
            ("OUT=out.123\0START=1700", "OUT=out.123\0START=1800", "out.123", false),
            ("RUN=123", "RUN=456", "step-01230", false),
            ("HOST=n01", "HOST=n02", "run01.nc", false),
            ("DEVICE=1", "DEVICE=2", "out.1", false),
            ("SCRATCH=/tmp/123", "SCRATCH=/tmp/456", "out.123", false),
            ("LAUNCHER_ID=4712", "LAUNCHER_ID=4711", "out.4712", true),
            ("RUN=123", "RUN=/tmp/123", "out.123", false),
            ("LAUNCHER_ID=4711", "LAUNCHER_ID=4712", "out.4711", false),
        ] {
            let mut variables = create_variables(first);
            variables.add_created_name(&OutputName::from_path(Path::new(name)).unwrap());
            let saved_words = variables.iterate_used_words().cloned().collect();
            assert!(create_variables(first).check_words(&saved_words).is_ok(), "{first}");
            let result = create_variables(repeated).check_words(&saved_words);
            assert_eq!(result.is_err(), is_divergence, "{first} and {name}");
        }
    }
}
