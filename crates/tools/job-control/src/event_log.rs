//! Reads an event log while it grows.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind};
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::EventRecord;

/// A reader of the file that `--events` names. The file need not exist yet.
pub struct EventLog {
    path: PathBuf,
    reader: Option<BufReader<File>>,
    partial_line: Vec<u8>,
}

impl EventLog {
    pub fn new(path: PathBuf) -> Self {
        Self { path, reader: None, partial_line: Vec::new() }
    }

    /// Returns the complete lines that were appended since the last call.
    pub fn read_new_records(&mut self) -> Result<Vec<EventRecord>> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => match File::open(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
                file => self.reader.insert(BufReader::new(file?)),
            },
        };
        let mut records = Vec::new();
        while reader.read_until(b'\n', &mut self.partial_line)? > 0 {
            if self.partial_line.ends_with(b"\n") {
                let line = std::mem::take(&mut self.partial_line);
                records.push(serde_json::from_slice(&line).with_context(|| {
                    let line = String::from_utf8_lossy(&line);
                    format!("{} has the invalid line {line}", self.path.display())
                })?);
            }
        }
        Ok(records)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn returns_a_line_only_when_it_is_complete() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("events");
        let mut log = EventLog::new(path.clone());
        assert_eq!(log.read_new_records().unwrap(), []);
        let mut file = File::create(path).unwrap();
        file.write_all(br#"{"event":"job_sta"#).unwrap();
        assert_eq!(log.read_new_records().unwrap(), []);
        file.write_all(b"rted\",\"time\":1.5}\n").unwrap();
        assert_eq!(log.read_new_records().unwrap()[0].time, 1.5);
    }
}
