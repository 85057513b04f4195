//! Finds what a program printed before it failed, which no epoch has published.

use std::fmt::Write;
use std::io::{self, Seek, SeekFrom};
use std::path::Path;

use crate::attributes::open_for_reading;
use crate::directory::list_directory;

const MAX_LINE_COUNT: usize = 20;
const MAX_TAIL_BYTES: u64 = 4096;
const MAX_RANK_COUNT: usize = 3;

fn read_tail(path: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (open_for_reading(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MAX_TAIL_BYTES)))?;
    io::copy(&mut file, &mut bytes)?;
    Ok(format_tail(&bytes))
}

/// Returns the last lines of `bytes`, without control characters.
pub fn format_tail(bytes: &[u8]) -> String {
    let text =
        String::from_utf8_lossy(&bytes[bytes.len().saturating_sub(MAX_TAIL_BYTES as usize)..]);
    let lines = Vec::from_iter(text.trim_end().lines());
    let tail = lines[lines.len().saturating_sub(MAX_LINE_COUNT)..].join("\n");
    tail.replace(|letter: char| letter.is_control() && !"\n\t".contains(letter), "?")
}

/// Formats the ends of a few different unpublished logs in `directory`: first that of the rank which
/// `reason` names, then those of the lowest ranks. Returns an empty string if there is none.
pub fn format_last_messages(directory: &Path, reason: &str) -> String {
    let failed_rank = reason.split_once("rank ").and_then(|(_, rest)| {
        rest.split(|letter: char| !letter.is_ascii_digit()).next()?.parse::<u32>().ok()
    });
    let logs = list_directory(directory).unwrap_or_default().into_iter().filter_map(|path| {
        let name = path.file_name()?.to_str()?.strip_prefix("rank-")?.strip_suffix(".log")?;
        let (rank, generation) = name.split_once(".generation-")?;
        Some((rank.parse::<u32>().ok()?, generation.parse::<u64>().ok()?, path))
    });
    let mut logs = Vec::from_iter(logs);
    let last_generation = logs.iter().map(|&(_, generation, _)| generation).max();
    logs.retain(|&(_, generation, _)| Some(generation) == last_generation);
    logs.sort_by_key(|&(rank, ..)| (Some(rank) != failed_rank, rank));
    let (mut text, mut tails) = (String::new(), Vec::new());
    for (rank, _, path) in logs.into_iter().take(MAX_RANK_COUNT) {
        let tail = read_tail(&path).unwrap_or_default();
        if !tail.is_empty() && !tails.contains(&tail) {
            let _ = writeln!(text, "the last stdout of rank {rank}, which was not published:");
            tail.lines().for_each(|line| text.extend(["    ", line, "\n"]));
            tails.push(tail);
        }
    }
    text
}
