//! The colon form of `mpiexec`, which starts several programs in one `MPI_COMM_WORLD`.

use std::ffi::OsString;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// One program and its ranks. Its index is their `MPI_APPNUM`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub ranks: Range<u32>,
    pub program: OsString,
    pub arguments: Vec<OsString>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplicationError {
    #[error("-n needs a positive number of ranks and then a program, but {0:?} follows it")]
    InvalidSection(Vec<OsString>),
    #[error(
        "the -n options add up to {sum} and --ranks is {rank_count}; --ranks is the total over \
         all programs, and a first program without -n gets the remaining ranks"
    )]
    WrongRankCount { sum: u64, rank_count: u32 },
}

fn is_count_option(word: &OsString) -> bool {
    word == "-n" || word == "-np"
}

/// Returns the rank count, if given, and the remaining words, of which there is at least one.
fn parse_section(words: &[OsString]) -> Result<(Option<u32>, &[OsString]), ApplicationError> {
    let create_error = || ApplicationError::InvalidSection(words.iter().skip(1).cloned().collect());
    match words {
        [option, count, command @ ..] if is_count_option(option) && !command.is_empty() => {
            let count =
                count.to_str().and_then(|count| count.parse().ok()).filter(|&count| count > 0);
            Ok((Some(count.ok_or_else(create_error)?), command))
        }
        [program, ..] if !is_count_option(program) => Ok((None, words)),
        _ => Err(create_error()),
    }
}

/// Parses `[-n N] PROGRAM ARGS : -n N PROGRAM ARGS ...`. A colon before any other word is an argument.
pub fn parse_applications(
    mut words: &[OsString],
    rank_count: u32,
) -> Result<Vec<Application>, ApplicationError> {
    let mut sections = Vec::new();
    while let Some(index) =
        words.windows(2).position(|pair| pair[0] == ":" && is_count_option(&pair[1]))
    {
        sections.push(parse_section(&words[..index])?);
        words = &words[index + 1..];
    }
    sections.push(parse_section(words)?);
    let sum = sections.iter().flat_map(|(count, _)| count.map(u64::from)).sum();
    let remainder = u64::from(rank_count).checked_sub(sum);
    let remainder = remainder.filter(|&remainder| (remainder > 0) == sections[0].0.is_none());
    let remainder = remainder.ok_or(ApplicationError::WrongRankCount { sum, rank_count })? as u32;
    let mut ranks = 0..0;
    let create_application = |(count, command): (Option<u32>, &[OsString])| {
        ranks = ranks.end..ranks.end + count.unwrap_or(remainder);
        Application {
            ranks: ranks.clone(),
            program: command[0].clone(),
            arguments: command[1..].to_vec(),
        }
    };
    Ok(sections.into_iter().map(create_application).collect())
}

/// Returns the `MPI_APPNUM` of `rank`, given the end of each application's range of ranks.
pub(crate) fn find_application_index(rank_ends: &[u32], rank: u32) -> usize {
    rank_ends.partition_point(|&end| end <= rank)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Vec<String>, ApplicationError> {
        let words: Vec<OsString> = text.split(' ').map(Into::into).collect();
        let format_application = |Application { ranks, program, arguments }| {
            format!("{ranks:?} {} {}", program.display(), arguments.join(" ".as_ref()).display())
        };
        Ok(parse_applications(&words, 5)?.into_iter().map(format_application).collect())
    }

    #[test]
    fn splits_only_at_a_colon_before_a_count() {
        assert_eq!(parse_text("a -n 2 : b").unwrap(), ["0..5 a -n 2 : b"]);
        assert_eq!(parse_text("-n 2 a x : -np 3 b y").unwrap(), ["0..2 a x", "2..5 b y"]);
        assert_eq!(parse_text("a x : -n 1 b y").unwrap(), ["0..4 a x", "4..5 b y"]);
    }

    #[test]
    fn refuses_wrong_counts_and_missing_programs() {
        for (text, sum) in [("-n 2 a : -n 2 b", 4), ("a : -n 5 b", 5), ("-n 6 a", 6)] {
            assert_eq!(
                parse_text(text),
                Err(ApplicationError::WrongRankCount { sum, rank_count: 5 })
            );
        }
        for text in ["-n", "-n 5", "-n 0 a", "-n x a", ": -n 5 a", "a : -n 2"] {
            assert!(matches!(parse_text(text), Err(ApplicationError::InvalidSection(_))), "{text}");
        }
    }
}
