//! The files through which agents report to a launcher that does not answer them.
//!
//! Each such agent appends to a file of its own in `.respare/undelivered-JOB`. A record is a length, a
//! checksum and a message. One without a message is a heartbeat.

use std::collections::HashMap;
use std::fs::{DirBuilder, File};
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self as blocking_mpsc, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Context;
use respare_publisher::attributes::open_for_reading;
use respare_publisher::directory::{generate_unique_name, list_directory};
use respare_publisher::error::IoTolerance;
use respare_types::JobId;
use tokio::sync::{mpsc, oneshot};

use crate::link::AgentMessage;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn get_spool_directory(output_directory: &Path, job: JobId) -> PathBuf {
    output_directory.join(format!(".respare/undelivered-{job}"))
}

pub fn encode_header(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), &blake3::hash(payload).as_bytes()[..8]].concat()
}

/// Returns `None` for a record that is incomplete. On NFS its end can appear before its middle.
pub fn read_record(reader: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let (mut header, mut payload) = ([0; 12], Vec::new());
    if reader.read_exact(&mut header).tolerate(ErrorKind::UnexpectedEof)?.is_none() {
        return Ok(None);
    }
    let length = u32::from_le_bytes(*header.first_chunk().expect("a header has a length"));
    reader.take(length.into()).read_to_end(&mut payload)?;
    Ok((encode_header(&payload) == header).then_some(payload))
}

pub struct SpoolWriter {
    path: PathBuf,
    length: u64,
}

impl SpoolWriter {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(generate_unique_name("agent")), length: 0 }
    }

    /// Returns once the record would survive the loss of this node. `None` is a heartbeat.
    pub fn append_record(&mut self, message: Option<&AgentMessage>) -> anyhow::Result<()> {
        let payload = message.map(postcard::to_stdvec).transpose()?.unwrap_or_default();
        let record = [encode_header(&payload), payload].concat();
        let write_record = || {
            let directory = self.path.parent().expect("the path has a parent");
            DirBuilder::new().mode(0o700).create(directory).tolerate(ErrorKind::AlreadyExists)?;
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            file.write_all_at(&record, self.length)?;
            file.sync_data()
        };
        // A launcher that needs nothing more removes the job directory.
        let result = write_record().tolerate(ErrorKind::NotFound);
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.length += record.len() as u64;
        Ok(())
    }
}

/// Reads the spool on a thread of its own, since the file system can block.
pub struct SpoolReader {
    /// Each request is answered after a scan, with whether an agent may still write.
    requests: blocking_mpsc::Sender<oneshot::Sender<bool>>,
}

impl SpoolReader {
    pub fn start(directory: PathBuf, messages: mpsc::WeakUnboundedSender<AgentMessage>) -> Self {
        let (requests, queue) = blocking_mpsc::channel::<oneshot::Sender<bool>>();
        std::thread::spawn(move || {
            let (mut offsets, mut active_at) = (HashMap::new(), None);
            let deliver = |message| _ = messages.upgrade().map(|messages| messages.send(message));
            while let request @ (Ok(_) | Err(RecvTimeoutError::Timeout)) =
                queue.recv_timeout(POLL_INTERVAL)
            {
                // A file system that this host cannot reach says nothing about the agents.
                if read_new_records(&directory, &mut offsets, deliver).unwrap_or(true) {
                    active_at = Some(Instant::now());
                }
                let is_active = active_at.is_some_and(|time| time.elapsed() < HEARTBEAT_TIMEOUT);
                let _ = request.map(|responder| responder.send(is_active));
            }
        });
        Self { requests }
    }

    /// Delivers all messages that were spooled before the call. Returns whether more may follow.
    pub async fn read_messages(&self) -> bool {
        let (responder, response) = oneshot::channel();
        self.requests.send(responder).is_ok() && response.await == Ok(true)
    }

    /// Returns once no agent writes to the spool.
    pub async fn wait_until_silent(&self) {
        while self.read_messages().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Passes every message of the spool in `directory` to `deliver`.
pub fn read_spool(directory: &Path, deliver: impl FnMut(AgentMessage)) -> anyhow::Result<()> {
    read_new_records(directory, &mut HashMap::new(), deliver).map(drop)
}

/// Returns whether there was any record after `offsets`, and advances those.
fn read_new_records(
    directory: &Path,
    offsets: &mut HashMap<PathBuf, u64>,
    mut deliver: impl FnMut(AgentMessage),
) -> anyhow::Result<bool> {
    let mut has_records = false;
    for path in list_directory(directory)? {
        let mut reader = BufReader::new(open_for_reading(&path)?);
        let offset = offsets.entry(path).or_default();
        reader.seek(SeekFrom::Start(*offset))?;
        while let Some(payload) = read_record(&mut reader)? {
            (*offset, has_records) = (reader.stream_position()?, true);
            if !payload.is_empty() {
                deliver(postcard::from_bytes(&payload)?);
            }
        }
    }
    Ok(has_records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_is_delivered_once_and_only_when_complete() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let (mut writer, mut offsets) = (SpoolWriter::new(directory.path()), HashMap::new());
        writer.append_record(Some(&AgentMessage::Claimed(JobId(7))))?;
        let content = std::fs::read(&writer.path)?;
        let prefix = &content[..content.len() - 1];
        for (bytes, expected_count) in
            [(prefix, 0), (&[prefix, &[0]].concat(), 0), (&content, 1), (&content, 0)]
        {
            std::fs::write(&writer.path, bytes)?;
            let mut count = 0;
            read_new_records(directory.path(), &mut offsets, |_| count += 1)?;
            assert_eq!(count, expected_count, "{bytes:?}");
        }
        Ok(())
    }
}
