//! Serializes the time of a file, as `#[serde(with = "file_time")]`. serde's own encoding of a `SystemTime` is the
//! same from 1970 on, and fails for an earlier one.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Converts the two fields of a `timespec`.
pub fn convert_timespec(seconds: i64, nanoseconds: u32) -> SystemTime {
    let distance = Duration::from_secs(seconds.unsigned_abs());
    let origin = SystemTime::UNIX_EPOCH;
    (if seconds < 0 { origin - distance } else { origin + distance })
        + Duration::from_nanos(nanoseconds.into())
}

/// Writes the seconds in two's complement, and the nanoseconds.
pub fn serialize<S: Serializer>(time: &SystemTime, serializer: S) -> Result<S::Ok, S::Error> {
    const SECOND: i128 = 1_000_000_000;
    let nanoseconds = match time.duration_since(SystemTime::UNIX_EPOCH) {
        Ok(distance) => distance.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    };
    (nanoseconds.div_euclid(SECOND) as u64, nanoseconds.rem_euclid(SECOND) as u32)
        .serialize(serializer)
}

/// Reverses [`serialize`].
pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<SystemTime, D::Error> {
    let (seconds, nanoseconds) = <(u64, u32)>::deserialize(deserializer)?;
    Ok(convert_timespec(seconds as i64, nanoseconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Record(#[serde(with = "super")] SystemTime);

    #[test]
    fn encoding_extends_that_of_serde() {
        for (seconds, nanoseconds) in [(-3600, 0), (-1, 999_999_999), (0, 0), (1_800_000_000, 7)] {
            let time = convert_timespec(seconds, nanoseconds);
            let bytes = postcard::to_stdvec(&Record(time)).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(Record(time)));
            assert_eq!(postcard::to_stdvec(&time).ok(), (seconds >= 0).then_some(bytes));
        }
    }
}
