//! Proves from its `ctime` that a file or directory is unchanged.
//!
//! Equal times alone prove nothing, since a second change in the same tick of the file system's
//! clock leaves the time as it is. What was read after that tick had ended is current for as long
//! as the time stays. The end is measured on this host's clock, which the server's need not match.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::fs::Statx;

/// Ten times Linux's longest tick.
const FINE_TICK: Duration = Duration::from_millis(100);
/// For file systems that store whole seconds, as Lustre does.
const COARSE_TICK: Duration = Duration::from_millis(2100);

/// Create it before reading the content that it vouches for.
#[derive(Clone, Copy, Debug)]
pub struct ChangeTime {
    /// The inode number, and the seconds and nanoseconds of its `ctime`.
    value: (u64, i64, i64),
    /// The same of a second file, if the content of both is read.
    other_value: Option<(u64, i64, i64)>,
    first_seen: Instant,
    /// Whether the tick of `value` had ended when the content was read.
    is_settled: bool,
}

impl ChangeTime {
    fn new(value: (u64, i64, i64)) -> Self {
        Self { value, other_value: None, first_seen: Instant::now(), is_settled: false }
    }

    pub fn from_metadata(metadata: &Metadata) -> Self {
        Self::new((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }

    /// Vouches for the result of comparing two files.
    pub fn from_pair(left: &Metadata, right: &Metadata) -> Self {
        Self { other_value: Some(Self::from_metadata(right).value), ..Self::from_metadata(left) }
    }

    pub fn from_attributes(attributes: &Statx) -> Self {
        let time = attributes.stx_ctime;
        Self::new((attributes.stx_ino, time.tv_sec, time.tv_nsec.into()))
    }

    /// Makes this the successor of `previous`, and returns whether the content that was read with
    /// `previous` is certainly current. If not, the caller reads it again.
    pub fn follow(&mut self, previous: &Self) -> bool {
        if (self.value, self.other_value) != (previous.value, previous.other_value) {
            return false;
        }
        let is_coarse = self.other_value.iter().chain([&self.value]).any(|value| value.2 == 0);
        let tick = if is_coarse { COARSE_TICK } else { FINE_TICK };
        self.first_seen = previous.first_seen;
        self.is_settled = self.first_seen.elapsed() > tick;
        previous.is_settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_is_current_only_if_it_was_read_after_the_tick() {
        for (nanoseconds, is_expected) in [(5, true), (0, false)] {
            let mut times = [ChangeTime::new((1, 2, nanoseconds)); 3];
            times[0].first_seen -= 2 * FINE_TICK;
            let [first, mut second, mut third] = times;
            assert!(!second.follow(&first));
            assert_eq!(third.follow(&second), is_expected);
            assert!(!ChangeTime::new((1, 3, nanoseconds)).follow(&third));
        }
    }
}
