//! The time that a worker on a network file system waits between taking a ticket and answering the call.
//!
//! A reading of the ticket counter is valid for as long, so the preloaded library need not ask the
//! server at each write. The delay must exceed the duration of a reading, and thus depends on the
//! server's latency. The counter's execute bits store its level L: 2^(L - 1) ms, or no delay for 0.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use respare_publisher::directory::{find_metadata, generate_unique_name, remove_file_if_present};
use respare_publisher::error::{IoContext, IoTolerance, Result};

/// The mode of a counter without a delay.
pub const COUNTER_MODE: u32 = 0o600;
/// The mode bits of a level, from its least significant bit.
const LEVEL_BITS: [u32; 3] = [libc::S_IXUSR, libc::S_IXGRP, libc::S_IXOTH];
const MAX_LEVEL: u32 = 7;
/// The least ratio of the delay to the duration of a lookup.
const LATENCY_FACTOR: u32 = 8;
const SAMPLE_COUNT: usize = 3;

/// Returns the delay of a counter with `mode`.
pub fn decode_delay(mode: u32) -> Duration {
    let level = LEVEL_BITS.iter().rfold(0, |level, bit| 2 * level + u32::from(mode & bit != 0));
    Duration::from_millis((1 << level) / 2)
}

fn encode_level(level: u32) -> u32 {
    let bits = (0..).zip(LEVEL_BITS).filter(|(index, _)| level >> index & 1 == 1);
    bits.fold(COUNTER_MODE, |mode, (_, bit)| mode | bit)
}

/// Returns the mode of a counter whose lookup takes `latency`.
fn choose_mode(latency: Duration) -> u32 {
    let mut modes = (1..MAX_LEVEL).map(encode_level);
    let mode = modes.find(|&mode| decode_delay(mode) >= LATENCY_FACTOR * latency);
    mode.unwrap_or(encode_level(MAX_LEVEL))
}

/// Returns the median duration of an uncached lookup of `path`.
fn measure_latency(path: &Path) -> Result<Duration> {
    let mut durations = [Duration::ZERO; SAMPLE_COUNT];
    for duration in &mut durations {
        let start_time = Instant::now();
        find_metadata(path)?;
        *duration = start_time.elapsed();
    }
    durations.sort();
    Ok(durations[SAMPLE_COUNT / 2])
}

/// Creates the counter `path` unless it exists. Its mode never changes, so all hosts use one delay.
pub fn create_delayed_counter(path: &Path) -> Result<()> {
    let temporary = path.with_file_name(generate_unique_name("counter"));
    File::create_new(&temporary).context("create", &temporary)?;
    let permissions = Permissions::from_mode(choose_mode(measure_latency(&temporary)?));
    fs::set_permissions(&temporary, permissions).context("change", &temporary)?;
    fs::hard_link(&temporary, path).tolerate(ErrorKind::AlreadyExists).context("create", path)?;
    remove_file_if_present(&temporary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_grows_with_latency_within_its_bounds() {
        assert_eq!(decode_delay(COUNTER_MODE), Duration::ZERO);
        for (latency_microseconds, expected_mode, expected_milliseconds) in [
            (0, 0o700, 1),
            (200, 0o610, 2),
            (1000, 0o601, 8),
            (2100, 0o611, 32),
            (50_000, 0o711, 64),
        ] {
            let mode = choose_mode(Duration::from_micros(latency_microseconds));
            assert_eq!(mode, expected_mode);
            assert_eq!(decode_delay(mode), Duration::from_millis(expected_milliseconds));
        }
    }

    #[test]
    fn existing_counter_keeps_its_value() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tickets");
        create_delayed_counter(&path).unwrap();
        assert!(decode_delay(path.metadata().unwrap().permissions().mode()) > Duration::ZERO);
        fs::write(&path, [0; 2]).unwrap();
        create_delayed_counter(&path).unwrap();
        assert_eq!(path.metadata().unwrap().len(), 2);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
