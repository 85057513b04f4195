//! What must be equal on all nodes of a job. The leader refuses an agent that differs from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// A digest of the job options and the program's arguments.
    pub options: u64,
    /// A digest of the program's binary.
    pub program: u64,
    /// The host's properties on which a snapshot depends, by name, such as its CPU features. A
    /// value may be a list of words. A superset is refused too, because snapshots move both ways.
    pub host: BTreeMap<String, String>,
}

impl Fingerprint {
    /// Returns how the agent with this fingerprint differs from `job`, if it does.
    pub(crate) fn describe_difference(&self, job: &Self) -> Option<String> {
        if self.program != job.program {
            return Some("its program binary differs from the job's".to_owned());
        }
        if self.options != job.options {
            return Some("its job options or program arguments differ from the job's".to_owned());
        }
        let names: BTreeSet<&String> = self.host.keys().chain(job.host.keys()).collect();
        let differences: Vec<String> = names
            .into_iter()
            .map(|name| (name, self.host.get(name), job.host.get(name)))
            .filter(|(_, own, expected)| own != expected)
            .map(|(name, own, expected)| {
                let (own, expected) =
                    (list_own_words(own, expected), list_own_words(expected, own));
                format!(
                    "{name}: only this host has {own:?}, only the job's hosts have {expected:?}"
                )
            })
            .collect();
        (!differences.is_empty())
            .then(|| format!("its host differs from the job's ({})", differences.join("; ")))
    }
}

/// Returns the words of `value` that `other` lacks, or all of `value` if the two have the same words.
fn list_own_words(value: Option<&String>, other: Option<&String>) -> String {
    fn split_words(value: Option<&String>) -> BTreeSet<&str> {
        value.into_iter().flat_map(|value| value.split_whitespace()).collect()
    }
    let (words, other_words) = (split_words(value), split_words(other));
    match words == other_words {
        true => value.cloned().unwrap_or_default(),
        false => Vec::from_iter(words.difference(&other_words).copied()).join(" "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fingerprint(properties: &[(&str, &str)]) -> Fingerprint {
        let host = properties.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        Fingerprint { host, ..Fingerprint::default() }
    }

    #[test]
    fn a_host_must_equal_the_job_in_every_property() {
        let job = create_fingerprint(&[("CPU features", "avx2 fma"), ("stack limit", "8192")]);
        assert_eq!(job.describe_difference(&job), None);
        let superset =
            create_fingerprint(&[("CPU features", "avx2 avx512f fma"), ("stack limit", "8192")]);
        assert_eq!(
            superset.describe_difference(&job).unwrap(),
            "its host differs from the job's (CPU features: only this host has \"avx512f\", only \
             the job's hosts have \"\")"
        );
        let incomplete = create_fingerprint(&[("CPU features", "avx2 fma")]);
        assert!(incomplete.describe_difference(&job).unwrap().contains("stack limit"));
    }
}
