//! The host files of Open MPI (`node01 slots=4`), MPICH (`node01:4`) and PBS (a line per slot), with ranges.

use std::collections::HashMap;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, bail, ensure};

use crate::host_list::{expand_pattern, split_words};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    /// The sum over its entries, of which one without a count has one slot. `None` if that is its only entry.
    pub slot_count: Option<u32>,
}

/// Returns the slots of the smallest host, unless `hosts` is a plain list of names.
pub fn count_slots_per_host(hosts: &[Host]) -> Option<u32> {
    let smallest_count = hosts.iter().map(|host| host.slot_count.unwrap_or(1)).min();
    smallest_count.filter(|_| hosts.iter().any(|host| host.slot_count.is_some()))
}

pub fn read_host_file(path: &Path) -> anyhow::Result<Vec<Host>> {
    parse_hosts(&encoding_rs::UTF_8.decode(&std::fs::read(path)?).0)
}

/// Returns each host of `text` once, in the order of their first entries.
pub fn parse_hosts(text: &str) -> anyhow::Result<Vec<Host>> {
    let (mut hosts, mut indices) = (Vec::<Host>::new(), HashMap::new());
    for (line_number, line) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r'])) {
        let entries =
            parse_line(line).with_context(|| format!("line {line_number} is {line:?}"))?;
        for Host { name, slot_count } in entries {
            let index = *indices.entry(name.to_lowercase()).or_insert(hosts.len());
            match hosts.get_mut(index) {
                Some(Host { slot_count: sum, .. }) => {
                    *sum = Some(sum.unwrap_or(1).saturating_add(slot_count.unwrap_or(1)))
                }
                None => hosts.push(Host { name, slot_count }),
            }
        }
    }
    ensure!(!hosts.is_empty(), "it names no host");
    Ok(hosts)
}

/// A count applies to the hosts of the pattern before it.
fn parse_line(line: &str) -> anyhow::Result<Vec<Host>> {
    let line = line.split('#').next().unwrap_or_default().replace(['"', '\''], "");
    let is_delimiter = |character: char| character.is_whitespace() || ",;=".contains(character);
    let mut words = split_words(&line, is_delimiter).into_iter();
    let (mut hosts, mut uncounted_index) = (Vec::new(), None);
    while let Some(word) = words.next() {
        let count_text = match word.to_lowercase().replace('-', "_").as_str() {
            "slots" | "cpu" | "count" => Some(words.next().unwrap_or_default()),
            "max_slots" => {
                parse_slot_count(words.next().unwrap_or_default())?;
                None
            }
            _ if word.parse::<f64>().is_ok() => Some(word),
            _ => {
                let split = word.split_once(':').filter(|_| word.parse::<IpAddr>().is_err());
                let (pattern, count_text) = split.map_or((word, None), |it| (it.0, Some(it.1)));
                uncounted_index = Some(hosts.len());
                for name in expand_pattern(pattern)? {
                    check_host_name(&name)?;
                    hosts.push(Host { name, slot_count: None });
                }
                count_text.filter(|text| !text.is_empty())
            }
        };
        if let Some(text) = count_text {
            let slot_count = parse_slot_count(text)?;
            let Some(index) = uncounted_index.take() else {
                bail!("no host precedes the slot count {slot_count}");
            };
            hosts[index..].iter_mut().for_each(|host| host.slot_count = Some(slot_count));
        }
    }
    Ok(hosts)
}

fn parse_slot_count(text: &str) -> anyhow::Result<u32> {
    let count = text.parse().ok().filter(|&count| count > 0);
    count.with_context(|| format!("expected a positive number of slots, and found {text:?}"))
}

/// The name becomes an argument of the remote-start command, so it must not look like an option.
fn check_host_name(name: &str) -> anyhow::Result<()> {
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
    ensure!(
        name.parse::<IpAddr>().is_ok()
            || name.starts_with(char::is_alphanumeric) && name.chars().all(is_allowed),
        "{name:?} is no host name; expected HOST, HOST:SLOTS or HOST slots=SLOTS"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_formats_of_all_launchers() {
        for text in [
            "n01 slots=2\nn02 slots = 2 max-slots=8\n",
            "n01:2\r\n\r\n# rack 2\r\nn02: 2  # new\r\n",
            "n01\nn02\nN01\nn02",
            "n[01-02]:2",
            "n[01,02] SLOTS=2",
            "\"n01\";2\r\"n02\",\t2",
            "n01:2,n02:2",
        ] {
            let expected =
                ["n01", "n02"].map(|name| Host { name: name.into(), slot_count: Some(2) });
            assert_eq!(parse_hosts(text).unwrap(), expected, "{text:?}");
        }
        let names = parse_hosts("10.0.0.1 fd00::1").unwrap().into_iter().map(|host| host.name);
        assert_eq!(Vec::from_iter(names), ["10.0.0.1", "fd00::1"]);
    }

    #[test]
    fn smallest_host_limits_the_slots() {
        for (text, expected) in
            [("a b", None), ("a:1 b:1", Some(1)), ("a:4 b", Some(1)), ("a:4 b b", Some(2))]
        {
            assert_eq!(count_slots_per_host(&parse_hosts(text).unwrap()), expected, "{text}");
        }
    }

    #[test]
    fn errors_name_the_line_and_the_value() {
        for (text, expected) in [
            ("# none\n", "names no host"),
            ("n1\nn2 slots=0", "line 2 is \"n2 slots=0\": expected a positive number"),
            ("n1:two", "found \"two\""),
            ("n1 slots=", "found \"\""),
            ("n1 4 8", "no host precedes the slot count 8"),
            ("-oProxyCommand=x", "\"-oProxyCommand\" is no host name"),
            ("user@n1", "\"user@n1\" is no host name"),
            ("n[1-", "lacks a ]"),
        ] {
            let message = format!("{:#}", parse_hosts(text).unwrap_err());
            assert!(message.contains(expected), "{text:?}: {message}");
        }
    }
}
