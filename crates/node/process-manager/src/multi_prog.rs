//! The configuration file of `srun --multi-prog`, which assigns a command to each rank.

use std::ffi::OsString;
use std::ops::RangeInclusive;

use crate::Application;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MultiProgError {
    #[error("line {line_number}: {cause}")]
    InvalidLine { line_number: usize, cause: String },
    #[error("no line has a program for rank {0}; add one, or lower --ranks")]
    MissingRank(u32),
}

/// Parses `N` or `FIRST-LAST`.
fn parse_rank_range(text: &str) -> Result<RangeInclusive<u32>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err(format!("{text:?} is no rank, no ascending range such as 0-4, and no *")),
    }
}

/// Splits `text` into words, removes single quotes and backslashes, and replaces `%t` and `%o`.
fn expand_words(text: &str, rank: u32, offset: u32) -> Result<Vec<OsString>, String> {
    let (mut words, mut word) = (Vec::new(), None::<String>);
    let mut characters = text.chars();
    while let Some(character) = characters.next() {
        if character.is_ascii_whitespace() {
            words.extend(word.take());
            continue;
        }
        let (word, rest) = (word.get_or_insert_default(), characters.as_str());
        match character {
            '\\' => word.extend(characters.next()),
            '\'' => {
                let (quoted, rest) = rest.split_once('\'').ok_or("a single quote is not closed")?;
                word.push_str(quoted);
                characters = rest.chars();
            }
            '%' if rest.starts_with(['t', 'o']) => {
                let value = if characters.next() == Some('t') { rank } else { offset };
                word.push_str(&value.to_string());
            }
            _ => word.push(character),
        }
    }
    Ok(words.into_iter().chain(word).map(Into::into).collect())
}

/// Stores the command of each rank that `line` names in `commands`, which is indexed by rank.
fn assign_commands(line: &str, commands: &mut [Vec<OsString>]) -> Result<(), String> {
    let (rank_list, text) =
        line.split_once(|c: char| c.is_ascii_whitespace()).unwrap_or((line, ""));
    if expand_words(text, 0, 0)?.is_empty() {
        return Err(format!("no program follows {rank_list:?}"));
    }
    if rank_list == "*" {
        for (rank, command) in (0..).zip(commands).filter(|(_, command)| command.is_empty()) {
            *command = expand_words(text, rank, rank)?;
        }
        return Ok(());
    }
    let ranges = rank_list.split_terminator(',').map(parse_rank_range);
    let rank_count = commands.len();
    for (offset, rank) in (0..).zip(ranges.collect::<Result<Vec<_>, _>>()?.into_iter().flatten()) {
        match commands.get_mut(rank as usize) {
            Some(command) if command.is_empty() => *command = expand_words(text, rank, offset)?,
            Some(_) => return Err(format!("rank {rank} already has a program")),
            None => return Err(format!("rank {rank} does not exist with --ranks {rank_count}")),
        }
    }
    Ok(())
}

/// Returns the programs of the file with the content `text`, in rank order. Each gets
/// `extra_arguments` after its own.
pub fn parse_multi_prog(
    text: &str,
    extra_arguments: &[OsString],
    rank_count: u32,
) -> Result<Vec<Application>, MultiProgError> {
    let mut commands = vec![Vec::new(); rank_count as usize];
    let mut lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
    while let Some((line_number, line)) = lines.next() {
        let mut line = line.trim_start().to_owned();
        // An odd number of final backslashes continues the line.
        while (line.len() - line.trim_end_matches('\\').len()) % 2 == 1 {
            line.pop();
            line.extend(lines.next().map(|(_, continuation)| continuation));
        }
        if !line.is_empty() && !line.starts_with('#') {
            assign_commands(&line, &mut commands)
                .map_err(|cause| MultiProgError::InvalidLine { line_number, cause })?;
        }
    }
    let mut first_rank = 0;
    let create_application = |equal_commands: &[Vec<OsString>]| {
        let (program, arguments) =
            equal_commands[0].split_first().ok_or(MultiProgError::MissingRank(first_rank))?;
        let ranks = first_rank..first_rank + equal_commands.len() as u32;
        first_rank = ranks.end;
        let arguments = [arguments, extra_arguments].concat();
        Ok(Application { ranks, program: program.clone(), arguments, ..Application::default() })
    };
    commands.chunk_by(PartialEq::eq).map(create_application).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Vec<String>, MultiProgError> {
        let format_application = |Application { ranks, program, arguments, .. }| {
            format!("{ranks:?} {}|{}", program.display(), arguments.join("|".as_ref()).display())
        };
        Ok(parse_multi_prog(text, &["%t".into()], 6)?.into_iter().map(format_application).collect())
    }

    #[test]
    fn ranks_get_the_commands_that_srun_gives() {
        let text = "# ocean\r\n\r\n1-2 a '%t  x'y : \\\r\n 5% \\%o ''\r\n 4,0\tb%o %t\r\n* c %o";
        let expected = [
            "0..1 b1|0|%t",
            "1..3 a|%t  xy|:|5%|%o||%t",
            "3..4 c|3|%t",
            "4..5 b0|4|%t",
            "5..6 c|5|%t",
        ];
        assert_eq!(parse_text(text).unwrap(), expected);
    }

    #[test]
    fn refusals_name_their_cause() {
        for (text, expected) in [
            ("", "for rank 0"),
            ("0-3 a\n5 b", "for rank 4"),
            ("0-5 a\n\n2 b", "line 3: rank 2 already has"),
            ("0-4294967295 a", "line 1: rank 6 does not exist"),
            ("5-0 a", "\"5-0\" is no rank"),
            ("a b", "\"a\" is no rank"),
            ("0-5 ", "no program follows"),
            ("* a 'b", "quote is not closed"),
        ] {
            let message = parse_text(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
