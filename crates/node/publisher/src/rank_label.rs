//! Puts its rank before each line of the merged stdout, as `srun --label` does.

use std::str::FromStr;

use respare_types::Rank;

/// A format such as `[%t] ` or `%4t: `. The number is the rank's minimum width.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankLabel {
    prefix: String,
    width: u8,
    suffix: String,
}

impl FromStr for RankLabel {
    type Err = &'static str;

    fn from_str(format: &str) -> Result<Self, Self::Err> {
        let parse_format = || {
            let (prefix, rest) = format.split_once('%')?;
            let (width, suffix) = rest.split_once('t')?;
            let width = if width.is_empty() { 0 } else { width.parse().ok()? };
            Some(Self { prefix: prefix.into(), width, suffix: suffix.into() })
        };
        parse_format().ok_or("expected %t for the rank, as in '[%t] ' or '%4t: '")
    }
}

impl RankLabel {
    /// Returns `text` with labels. `open_line_rank` is the rank whose last line has not ended; the text of
    /// another rank ends that line.
    pub(crate) fn label_lines(
        &self,
        rank: Rank,
        text: &[u8],
        open_line_rank: &mut Option<Rank>,
    ) -> Vec<u8> {
        let Self { prefix, width, suffix } = self;
        let label = format!("{prefix}{:width$}{suffix}", rank.0, width = usize::from(*width));
        let mut labelled_text = Vec::with_capacity(text.len());
        for line in text.split_inclusive(|&byte| byte == b'\n') {
            if *open_line_rank != Some(rank) {
                labelled_text.extend(open_line_rank.map(|_| b'\n'));
                labelled_text.extend(label.as_bytes());
            }
            labelled_text.extend(line);
            *open_line_rank = (!line.ends_with(b"\n")).then_some(rank);
        }
        labelled_text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_has_the_label_of_one_rank() {
        let (label, mut open_line_rank) = ("%2t: ".parse::<RankLabel>().unwrap(), None);
        let texts = [(0, "a\n\nb"), (0, "c\nd"), (1, ""), (10, "e\n")].map(|(rank, text)| {
            label.label_lines(Rank(rank), text.as_bytes(), &mut open_line_rank)
        });
        assert_eq!(texts.concat(), b" 0: a\n 0: \n 0: bc\n 0: d\n10: e\n");
        assert!(["rank", "%xt", "%"].iter().all(|format| format.parse::<RankLabel>().is_err()));
    }
}
