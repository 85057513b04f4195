//! The label of a node's failure domain, from an option, a file or Slurm's topology.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use respare_scheduler::host_list::contains_host;

const SEPARATORS: [char; 6] = [',', ';', ':', '=', '|', '\t'];

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct DomainOptions {
    /// The label of the blade or rack with which this node can fail.
    #[arg(long, value_name = "LABEL")]
    failure_domain: Option<String>,
    /// A file with a host, or a range such as `node[01-16]`, and its label on each line.
    #[arg(long, value_name = "FILE")]
    failure_domain_file: Option<PathBuf>,
    /// Use this node's leaf switch or block in Slurm's topology as its label.
    #[arg(long)]
    failure_domain_from_slurm: bool,
}

impl DomainOptions {
    /// Returns the label of the node `host_name`.
    pub fn find_label(&self, host_name: &str) -> anyhow::Result<Option<String>> {
        if let Some(path) = &self.failure_domain_file {
            let find_label = || {
                let bytes = std::fs::read(path)?;
                find_host_label(&encoding_rs::UTF_8.decode(&bytes).0, host_name)
            };
            return find_label()
                .map(Some)
                .with_context(|| format!("--failure-domain-file {}", path.display()));
        }
        if self.failure_domain_from_slurm {
            let switch = respare_slurm::find_leaf_switch(host_name)
                .context("--failure-domain-from-slurm finds no label; use --failure-domain-file")?;
            return Ok(Some(normalize_label(&switch)));
        }
        // An unset shell variable must not put all nodes into one domain.
        let label = self.failure_domain.as_deref().map(normalize_label);
        ensure!(label.as_deref() != Some(""), "--failure-domain is empty");
        Ok(label)
    }
}

/// Makes labels equal that differ only in letter case or spacing.
fn normalize_label(label: &str) -> String {
    label.split_whitespace().collect::<Vec<_>>().join(" ").to_lowercase()
}

/// Returns whether `hosts` includes `name`. One of them can lack its DNS domain.
fn is_listed_host(hosts: &str, name: &str) -> bool {
    let remove_domain = |name| str::split(name, '.').next().unwrap_or(name);
    contains_host(hosts, name)
        || contains_host(hosts, remove_domain(name))
        || contains_host(remove_domain(hosts), name)
}

/// Returns the first word of `text`, in which a range can have delimiters, and the rest.
fn split_word(text: &str, is_delimiter: impl Fn(char) -> bool) -> (&str, &str) {
    let mut is_in_range = false;
    let end = text.find(|character| {
        is_in_range = character == '[' || is_in_range && character != ']';
        !is_in_range && is_delimiter(character)
    });
    text.split_at(end.unwrap_or(text.len()))
}

/// Returns the hosts and ranges of `line`, and its rest. A comma continues the list of hosts, as `sinfo`
/// prints it, if the next word has a digit, is not quoted, and is followed by a label.
fn split_hosts(
    line: &str,
    is_delimiter: impl Fn(char) -> bool,
    is_quoted: bool,
) -> (Vec<&str>, &str) {
    let (first_host, rest) = split_word(line, &is_delimiter);
    let (mut hosts, mut remainder) = (vec![first_host], rest);
    while let Some(text) = remainder.strip_prefix(',').filter(|_| !is_quoted) {
        let (word, next) = split_word(text, &is_delimiter);
        if !word.contains(|character: char| character.is_ascii_digit()) {
            break;
        }
        hosts.push(word);
        remainder = next;
    }
    // The other lines have a label after the comma, or too many columns.
    if remainder.is_empty() || remainder.starts_with(',') {
        (vec![first_host], rest)
    } else {
        (hosts, remainder)
    }
}

/// Lines that do not name `host_name`, such as a header, are not interpreted.
fn find_host_label(text: &str, host_name: &str) -> anyhow::Result<String> {
    let is_delimiter =
        |character: char| character.is_whitespace() || SEPARATORS.contains(&character);
    let mut first_match: Option<(usize, String)> = None;
    for (line_number, line) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r'])) {
        // `#` starts a comment unless it is part of a label, as in `rack #4`.
        let is_comment = |&(index, _): &(usize, &str)| {
            index == 0 || !line[index + 1..].starts_with(|next: char| next.is_ascii_digit())
        };
        let end = line.match_indices('#').find(is_comment).map_or(line.len(), |(index, _)| index);
        let is_quoted = line[..end].contains(['"', '\'']);
        let line = line[..end].replace(['"', '\''], "");
        let line = line.trim_matches(is_delimiter);
        let (hosts, label) = split_hosts(line, is_delimiter, is_quoted);
        if !hosts.iter().any(|hosts| is_listed_host(hosts, host_name)) {
            continue;
        }
        let label = label.trim_matches(is_delimiter);
        ensure!(
            !label.is_empty() && !label.contains(SEPARATORS),
            "line {line_number} is {line:?}; expected two columns: a host and its label"
        );
        let label = normalize_label(label);
        let (first_line, first_label) = first_match.get_or_insert((line_number, label.clone()));
        if *first_label != label {
            bail!(
                "{host_name} is in {first_label:?} on line {first_line} and in {label:?} on line {line_number}"
            );
        }
    }
    let (_, label) = first_match
        .with_context(|| format!("no line starts with this host; add `{host_name} LABEL`"))?;
    Ok(label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_lines_as_typed() {
        for text in [
            "node01 rack 1\nnode02 rack 2",
            "Our racks\r\n\r\nhost;label\r\nNODE02;Rack  2;\r\n",
            "# racks\r  node02.example.org:\track 2  # new\r",
            "\"node02\",\"rack 2\"\nnode02 = RACK 2",
            "node[02-99999999999] rack 2",
            "node[01,03],gpu1 rack 1\ngpu[2-4],node02,login1 rack 2",
            "node02,gpu[01-02]\track 2",
            "node02,rack 2",
            "node[01,03] rack 1\nnode[02,04-08] rack 2",
        ] {
            assert_eq!(find_host_label(text, "node02").unwrap(), "rack 2", "{text:?}");
        }
        assert_eq!(find_host_label("node02 rack #2", "node02.example.org").unwrap(), "rack #2");
    }

    #[test]
    fn refuses_missing_and_ambiguous_labels() {
        for (text, expected) in [
            ("node2 a\n#node02 a", "no line starts with this host"),
            ("\nnode02", "line 2"),
            ("node02,rack 2,blade 1", "expected two columns"),
            ("node02 a\r\nnode[01-04] b", "\"a\" on line 1 and in \"b\" on line 2"),
        ] {
            let error = find_host_label(text, "node02").unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
