//! The colon form of `mpiexec`, which starts several programs in one `MPI_COMM_WORLD`.

use std::ffi::{OsStr, OsString};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use respare_types::{Layout, RankGroup};
use serde::{Deserialize, Serialize};

/// One program and its ranks. Its index is their `MPI_APPNUM`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub ranks: Range<u32>,
    /// The value of its own `--ranks-per-node`, with which it shares no node with other programs.
    pub ranks_per_node: Option<u32>,
    pub program: OsString,
    pub arguments: Vec<OsString>,
    /// The value of `-wdir`. A relative `program` is found from there.
    pub working_directory: Option<OsString>,
    /// The assignments of `-x` and `-env`.
    pub variables: Vec<(OsString, OsString)>,
    /// The names that `-x` has without a value.
    pub exported_names: Vec<OsString>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplicationError {
    #[error(
        "the option {0} is not supported before a program; the colon form takes -n, \
         --ranks-per-node, -wdir, -x and -env. If a colon is the program's own argument, pass it in \
         a script or with `sh -c`"
    )]
    UnknownOption(String),
    #[error("{option} needs {expected}, but {value:?} follows it")]
    InvalidValue { option: String, expected: &'static str, value: OsString },
    #[error("a section of the colon form has no program: {0:?}")]
    MissingProgram(Vec<OsString>),
    #[error("{0} programs lack -n, and only one can get the remaining ranks")]
    MissingCounts(usize),
    #[error(
        "the -n options add up to {sum} and --ranks is {rank_count}; --ranks is the total over \
         all programs, and a program without -n gets the remaining ranks"
    )]
    WrongRankCount { sum: u64, rank_count: u32 },
    #[error(
        "the --ranks-per-node options divide the nodes into {0} groups; the limit is {limit}",
        limit = Layout::MAX_RANK_GROUP_COUNT
    )]
    TooManyRankGroups(usize),
}

/// A negative number is no option, nor is `-` itself.
fn is_option(word: &OsStr) -> bool {
    matches!(word.as_bytes(), [b'-', b'-', first, ..] | [b'-', first, ..] if first.is_ascii_alphabetic())
}

/// Splits `NAME=VALUE` or `NAME`.
fn split_assignment(word: &OsStr) -> (OsString, Option<OsString>) {
    let mut parts = word.as_bytes().splitn(2, |&byte| byte == b'=');
    let mut take_part = || parts.next().map(|part| OsStr::from_bytes(part).to_owned());
    (take_part().unwrap_or_default(), take_part())
}

/// Parses the options and the command between two colons. The ranks are `0..N` for `-n N`, or else empty.
fn parse_section(section: &[OsString]) -> Result<Application, ApplicationError> {
    let mut words = section.iter().cloned();
    let mut take_word =
        || words.next().ok_or_else(|| ApplicationError::MissingProgram(section.into()));
    let mut application = Application::default();
    let program = loop {
        let word = take_word()?;
        if !is_option(&word) {
            break word;
        }
        let option = word.to_string_lossy().into_owned();
        match option.trim_start_matches('-') {
            kind @ ("n" | "np" | "ranks-per-node" | "ntasks-per-node" | "ppn") => {
                let (value, expected) = (take_word()?, "a positive number of ranks");
                match value.to_string_lossy().parse() {
                    Ok(count @ 1..) if matches!(kind, "n" | "np") => application.ranks = 0..count,
                    Ok(count @ 1..) => application.ranks_per_node = Some(count),
                    _ => return Err(ApplicationError::InvalidValue { option, expected, value }),
                }
            }
            "wdir" | "wd" => application.working_directory = Some(take_word()?),
            kind @ ("x" | "env") => {
                let (value, expected) = (take_word()?, "the name of a variable");
                match split_assignment(&value) {
                    (name, _) if name.is_empty() || is_option(&name) => {
                        return Err(ApplicationError::InvalidValue { option, expected, value });
                    }
                    (name, Some(value)) => application.variables.push((name, value)),
                    (name, None) if kind == "env" => {
                        application.variables.push((name, take_word()?))
                    }
                    (name, None) => application.exported_names.push(name),
                }
            }
            _ => return Err(ApplicationError::UnknownOption(option)),
        }
    };
    Ok(Application { program, arguments: words.collect(), ..application })
}

/// The colons are arguments of one program, unless an option begins `words` or follows a colon.
fn parse_sections(words: &[OsString]) -> Result<Vec<Application>, ApplicationError> {
    let sections = words.split(|word| word == ":");
    if sections.clone().any(|section| section.first().is_some_and(|word| is_option(word))) {
        sections.map(parse_section).collect()
    } else {
        Ok(vec![parse_section(words)?])
    }
}

/// Returns the program of each section of `words`.
pub fn list_programs(words: &[OsString]) -> Result<Vec<OsString>, ApplicationError> {
    Ok(parse_sections(words)?.into_iter().map(|application| application.program).collect())
}

/// Returns the sum of the `-n` options of `words`, if each program has one.
pub fn sum_rank_counts(words: &[OsString]) -> Option<u32> {
    let mut counts = parse_sections(words).ok()?.into_iter().map(|it| it.ranks.end);
    counts.try_fold(0_u32, |sum, count| sum.checked_add(count).filter(|_| count > 0))
}

/// Parses `[OPTIONS] PROGRAM ARGS : OPTIONS PROGRAM ARGS ...`.
pub fn parse_applications(
    words: &[OsString],
    rank_count: u32,
) -> Result<Vec<Application>, ApplicationError> {
    let mut applications = parse_sections(words)?;
    let counts = applications.iter().map(|application| u64::from(application.ranks.end));
    let missing_count = counts.clone().filter(|&count| count == 0).count();
    if missing_count > 1 {
        return Err(ApplicationError::MissingCounts(missing_count));
    }
    let sum = counts.sum();
    let remainder = u64::from(rank_count).checked_sub(sum);
    let remainder = remainder.filter(|&remainder| (remainder > 0) == (missing_count > 0));
    let remainder = remainder.ok_or(ApplicationError::WrongRankCount { sum, rank_count })? as u32;
    let mut first_rank = 0;
    for Application { ranks, .. } in &mut applications {
        let count = if ranks.end == 0 { remainder } else { ranks.end };
        *ranks = first_rank..first_rank + count;
        first_rank += count;
    }
    match list_rank_groups(&applications, 1).len() {
        ..=Layout::MAX_RANK_GROUP_COUNT => Ok(applications),
        group_count => Err(ApplicationError::TooManyRankGroups(group_count)),
    }
}

/// Returns a group for each program with its own `--ranks-per-node`, and one with
/// `default_ranks_per_node` for each run of other programs.
pub fn list_rank_groups(
    applications: &[Application],
    default_ranks_per_node: u32,
) -> Vec<RankGroup> {
    let runs = applications
        .chunk_by(|first, second| first.ranks_per_node.or(second.ranks_per_node).is_none());
    Vec::from_iter(runs.map(|run| RankGroup {
        rank_count: run.iter().map(|application| application.ranks.len() as u32).sum(),
        ranks_per_node: run[0].ranks_per_node.unwrap_or(default_ranks_per_node),
    }))
}

/// Returns the `MPI_APPNUM` of `rank`, given the end of each application's range of ranks.
pub(crate) fn find_application_index(rank_ends: &[u32], rank: u32) -> usize {
    rank_ends.partition_point(|&end| end <= rank)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_words(text: &str) -> Result<Vec<Application>, ApplicationError> {
        parse_applications(&Vec::from_iter(text.split(' ').map(Into::into)), 5)
    }

    fn parse_text(text: &str) -> Result<Vec<String>, ApplicationError> {
        let format_application = |Application { ranks, program, arguments, .. }| {
            format!("{ranks:?} {} {}", program.display(), arguments.join(" ".as_ref()).display())
        };
        Ok(parse_words(text)?.into_iter().map(format_application).collect())
    }

    #[test]
    fn splits_only_if_a_section_has_an_option() {
        assert_eq!(parse_text("a -n 2 : b : -1 : -").unwrap(), ["0..5 a -n 2 : b : -1 : -"]);
        assert_eq!(parse_text("-n 2 a x : -np 3 b y").unwrap(), ["0..2 a x", "2..5 b y"]);
        assert_eq!(parse_text("a x : -n 1 b y").unwrap(), ["0..4 a x", "4..5 b y"]);
        assert_eq!(parse_text("--np 1 a x : b -y").unwrap(), ["0..1 a x", "1..5 b -y"]);
    }

    #[test]
    fn rank_count_follows_only_from_complete_counts() {
        let sum_counts =
            |text: &str| sum_rank_counts(&Vec::from_iter(text.split(' ').map(Into::into)));
        assert_eq!(
            ["-n 2 a : -np 3 b", "-n 2 a : b", "a -n 2"].map(sum_counts),
            [Some(5), None, None]
        );
    }

    #[test]
    fn options_belong_to_their_section() {
        let applications =
            parse_words("a : -x A=1=2 -n 2 -wdir ice -env B -3 -x C b -x D").unwrap();
        let first = Application { ranks: 0..3, program: "a".into(), ..Application::default() };
        let second = Application {
            ranks: 3..5,
            ranks_per_node: None,
            program: "b".into(),
            arguments: vec!["-x".into(), "D".into()],
            working_directory: Some("ice".into()),
            variables: vec![("A".into(), "1=2".into()), ("B".into(), "-3".into())],
            exported_names: vec!["C".into()],
        };
        assert_eq!(applications, [first, second]);
    }

    #[test]
    fn only_programs_without_their_own_density_share_nodes() {
        let applications = parse_words("-n 1 a : b : -n 1 --ranks-per-node 3 c : -n 1 d").unwrap();
        let groups = list_rank_groups(&applications, 4).into_iter();
        let groups = Vec::from_iter(groups.map(|group| (group.rank_count, group.ranks_per_node)));
        assert_eq!(groups, [(3, 4), (1, 3), (1, 4)]);

        let words = Vec::from_iter(["-n 1 -ppn 1 a"; 9].join(" : ").split(' ').map(Into::into));
        assert_eq!(parse_applications(&words, 9), Err(ApplicationError::TooManyRankGroups(9)));
    }

    #[test]
    fn refusals_name_their_cause() {
        for (text, expected) in [
            ("-n 2 a : -n 2 b", "add up to 4 and --ranks is 5"),
            ("a : -n 5 b", "add up to 5 and --ranks is 5"),
            ("-n 6 a", "add up to 6 and --ranks is 5"),
            ("a : b : -n 1 c", "2 programs lack -n"),
            ("-n", "has no program"),
            ("-n 5", "has no program"),
            (": -n 5 a", "has no program"),
            ("a : -n 2", "has no program"),
            ("-n 0 a", "-n needs a positive number"),
            ("--ranks-per-node 0 a", "--ranks-per-node needs a positive number"),
            ("-n x a", "-n needs a positive number"),
            ("-x -n 5 a", "-x needs the name"),
            ("-env =1 a", "-env needs the name"),
            ("a : -n1 b", "option -n1 is not supported"),
            ("a : --ntasks=1 b", "option --ntasks=1 is not supported"),
            ("a : -n 1 --map-by node b", "option --map-by is not supported"),
        ] {
            let message = parse_text(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
