//! Parses durations, sizes and rates as people type them.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use respare_protocol::CheckpointInterval;

/// Keeps every multiple of a duration representable.
const MAXIMUM_DURATION: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// Adds the units to Slurm's `M:S`, `H:M:S`, `D-H`, `D-H:M` and `D-H:M:S`.
fn convert_slurm_time(text: &str) -> Option<String> {
    let numbers: Vec<_> = text.splitn(2, '-').flat_map(|part| part.split(':')).collect();
    let has_days = text.split(':').next()?.contains('-');
    let units = match (has_days, numbers.len()) {
        (true, 2..=4) => "dhms",
        (false, 3) if !text.contains('-') => "hms",
        (false, 2) => "ms",
        _ => return None,
    };
    let is_number = |text: &&str| {
        text.starts_with(|first: char| first.is_ascii_digit()) && text.parse::<f64>().is_ok()
    };
    let terms = numbers.iter().zip(units.chars()).map(|(number, unit)| format!("{number}{unit} "));
    numbers.iter().all(is_number).then(|| terms.collect())
}

pub fn parse_duration_or_zero(text: &str) -> anyhow::Result<Duration> {
    let text = convert_slurm_time(text.trim()).unwrap_or_else(|| text.trim().to_lowercase());
    let duration = humantime::parse_duration(&text).map_err(|error| {
        anyhow::anyhow!("{error}; write a duration as `500ms`, `90m` or `01:30:00`")
    })?;
    ensure!(duration <= MAXIMUM_DURATION, "the duration must be at most 10 years");
    Ok(duration)
}

pub fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    Some(parse_duration_or_zero(text)?)
        .filter(|duration| !duration.is_zero())
        .context("the duration must be positive")
}

pub fn parse_interval(text: &str) -> anyhow::Result<CheckpointInterval> {
    match text.trim().to_lowercase().as_str() {
        "auto" => Ok(CheckpointInterval::Auto),
        "never" => Ok(CheckpointInterval::Never),
        _ => match parse_duration(text) {
            Ok(interval) => Ok(CheckpointInterval::Fixed(interval)),
            Err(error) => bail!("expected `auto`, `never` or a duration such as `500ms`: {error}"),
        },
    }
}

/// `None` is `auto` or `never`. The alias keeps clap from taking the option itself for optional.
pub type Setting<T> = Option<T>;

pub fn parse_duration_or_never(text: &str) -> anyhow::Result<Setting<Duration>> {
    (!text.trim().eq_ignore_ascii_case("never")).then(|| parse_duration(text)).transpose()
}

pub fn parse_count_or_auto(text: &str) -> anyhow::Result<Setting<u32>> {
    let count = (!text.trim().eq_ignore_ascii_case("auto")).then(|| text.trim().parse());
    count.transpose().context("expected `auto` or a number")
}

/// Accepts `0.4` and `40%`.
pub fn parse_fraction(text: &str) -> anyhow::Result<f64> {
    let (number, scale) =
        text.trim().strip_suffix('%').map_or((text, 1.0), |number| (number, 100.0));
    let fraction = number.trim().parse::<f64>().ok().map(|number| number / scale);
    fraction
        .filter(|fraction| (0.0..=1.0).contains(fraction))
        .context("expected 0 to 1, or 0% to 100%")
}

/// `K`, `M`, `G` and `T` alone are powers of 1,024, as in Slurm. `GB` is 10^9 bytes.
pub fn parse_size(text: &str) -> anyhow::Result<u64> {
    let is_prefix_only = text.trim_end().to_lowercase().ends_with(['k', 'm', 'g', 't', 'p']);
    parse_si_size(&format!("{}{}", text.trim_end(), if is_prefix_only { "iB" } else { "" }))
}

fn parse_si_size(text: &str) -> anyhow::Result<u64> {
    let size: ByteSize = text.trim().parse().map_err(anyhow::Error::msg)?;
    ensure!(size.as_u64() > 0, "the size must be positive");
    Ok(size.as_u64())
}

/// Returns bytes per second. `Gb`, `Gbit` and `Gbps` count bits; `GB` and `GiB` count bytes.
pub fn parse_rate(text: &str) -> anyhow::Result<u64> {
    let text = text.trim();
    let strip_suffix = |text: &'_ str, suffix| {
        text.to_ascii_lowercase().strip_suffix(suffix).map(|rest| text[..rest.len()].to_owned())
    };
    let amount = strip_suffix(text, "/s")
        .or_else(|| strip_suffix(text, "ps"))
        .unwrap_or_else(|| text.to_owned());
    let rate = match strip_suffix(&amount, "bit")
        .or_else(|| amount.strip_suffix('b').map(str::to_owned))
    {
        Some(bits) => parse_si_size(&bits)? / 8,
        None if amount.ends_with('B') => parse_size(&amount)?,
        None => bail!("write the unit in bits, as in `100Gb/s`, or in bytes, as in `12.5GB/s`"),
    };
    ensure!(rate >= 1000, "the rate must be at least 1 kB/s");
    Ok(rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_values_as_typed() {
        for text in ["100Gb/s", "100 Gbit/s", "100gbps", "100 GBit", "12.5GB/s", " 12500 MBps\r"] {
            assert_eq!(parse_rate(text).unwrap(), 12_500_000_000, "{text}");
        }
        assert!(parse_rate("100G").is_err(), "bits or bytes is ambiguous");
        assert_eq!(parse_size("16MB").unwrap(), 16_000_000);
        assert_eq!(parse_size(" 16 mib").unwrap(), 16 << 20);
        assert_eq!(parse_duration("1.5 S").unwrap(), Duration::from_millis(1500));
        assert_eq!(
            parse_interval("2M").unwrap(),
            CheckpointInterval::Fixed(Duration::from_secs(120))
        );
        assert_eq!(parse_interval("Never").unwrap(), CheckpointInterval::Never);
        assert_eq!(parse_duration("2-12:00:05").unwrap(), Duration::from_secs(60 * 3600 + 5));
        for (text, minutes) in [("2-12", 3600), ("2-12:30", 3630), ("90:00", 90), ("01:30:00", 90)]
        {
            assert_eq!(parse_duration(text).unwrap(), Duration::from_secs(60 * minutes), "{text}");
        }
        for text in ["-1:00:00", "1:2:3:4", "1:2-3", "2-", "1-2-3"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
        assert_eq!((parse_size("2G").unwrap(), parse_size("512 m").unwrap()), (2 << 30, 512 << 20));
        assert!(parse_duration("0s").is_err() && parse_duration("5").is_err());
    }
}
