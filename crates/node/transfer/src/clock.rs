//! The time base of the slices: the calendar time of one reference node.
//!
//! An error of this clock, or a jump, misaligns the slices and costs run time. Nothing else uses it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use respare_net::{Dialer, Service};
use respare_types::Peer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The fastest message in each direction bounds the offset.
const EXCHANGE_COUNT: usize = 8;

/// Clones share their offset.
#[derive(Clone, Debug, Default)]
pub struct JobClock {
    offset_nanoseconds: Arc<AtomicI64>,
}

impl JobClock {
    pub(crate) fn read_nanoseconds(&self) -> u128 {
        let offset = self.offset_nanoseconds.load(Ordering::Relaxed);
        read_local_nanoseconds().saturating_add(offset).max(0) as u128
    }

    /// Measures the offset from `reference`, which must answer with [`Self::serve_time`].
    pub async fn synchronize_with(&self, dialer: &Dialer, reference: Peer) -> io::Result<()> {
        let stream = dialer.connect(reference, Service::Clock).await.map_err(io::Error::other)?;
        self.offset_nanoseconds.store(measure_offset(stream).await?, Ordering::Relaxed);
        Ok(())
    }

    /// Takes a connection for `Service::Clock`.
    pub async fn serve_time(stream: std::net::TcpStream) -> io::Result<()> {
        answer_requests(TcpStream::from_std(stream)?, read_local_nanoseconds).await
    }
}

fn read_local_nanoseconds() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as i64
}

async fn answer_requests(mut stream: TcpStream, read_time: impl Fn() -> i64) -> io::Result<()> {
    for _ in 0..EXCHANGE_COUNT {
        stream.read_u8().await?;
        stream.write_i64(read_time()).await?;
    }
    Ok(())
}

/// Returns 0 if the exchanges allow it, because the site may synchronize its clocks more exactly.
async fn measure_offset(mut stream: TcpStream) -> io::Result<i64> {
    let (mut lower_bound, mut upper_bound) = (i64::MIN, i64::MAX);
    for _ in 0..EXCHANGE_COUNT {
        let sent_at = read_local_nanoseconds();
        stream.write_u8(0).await?;
        let remote_time = stream.read_i64().await?;
        lower_bound = lower_bound.max(remote_time.saturating_sub(read_local_nanoseconds()));
        upper_bound = upper_bound.min(remote_time.saturating_sub(sent_at));
    }
    Ok(if (lower_bound..=upper_bound).contains(&0) { 0 } else { lower_bound.midpoint(upper_bound) })
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Returns the measured offset of a clock that is `offset` nanoseconds ahead, and the
    /// nanoseconds that the measurement took.
    async fn measure_skewed_clock(offset: i64) -> (i64, i64) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        let started_at = read_local_nanoseconds();
        let answers = answer_requests(server, || read_local_nanoseconds() + offset);
        let ((), measured) = tokio::try_join!(answers, measure_offset(client)).unwrap();
        (measured, read_local_nanoseconds() - started_at)
    }

    #[tokio::test]
    async fn finds_the_offset_within_half_a_round_trip() {
        assert_eq!(measure_skewed_clock(0).await.0, 0);
        for offset in [-3_600_000_000_000, 100_000_000_000] {
            let (measured, duration) = measure_skewed_clock(offset).await;
            let max_error = duration / EXCHANGE_COUNT as i64 / 2 + 1;
            assert!((measured - offset).abs() <= max_error, "{measured}, expected {offset}");
        }
    }
}
