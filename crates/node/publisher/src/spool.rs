//! Holds stdout that cannot be printed yet: in memory up to a limit, and beyond it in a file.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

use rustix::fs::{FallocateFlags, fallocate};

const MAX_MEMORY_BYTES: usize = 64 << 20;

#[derive(Default)]
struct State {
    memory_bytes: usize,
    /// An unlinked file in the temporary directory, and its length.
    file: Option<(File, u64)>,
}

/// Its clones share one limit.
#[derive(Clone, Default)]
pub struct Spool(Arc<Mutex<State>>);

pub enum SpooledBytes {
    Memory(Vec<u8>),
    File(Range<u64>),
}

impl Spool {
    pub fn store(&self, bytes: Vec<u8>) -> io::Result<SpooledBytes> {
        let state = &mut *self.0.lock().expect("no user of the spool panics");
        if state.memory_bytes + bytes.len() <= MAX_MEMORY_BYTES {
            state.memory_bytes += bytes.len();
            return Ok(SpooledBytes::Memory(bytes));
        }
        let (file, length) = match &mut state.file {
            Some(file) => file,
            empty => empty.insert((tempfile::tempfile()?, 0)),
        };
        file.write_all_at(&bytes, *length)?;
        *length += bytes.len() as u64;
        Ok(SpooledBytes::File(*length - bytes.len() as u64..*length))
    }

    /// Returns the bytes that [`Self::store`] has taken, and frees their space.
    pub fn take(&self, spooled: SpooledBytes) -> io::Result<Vec<u8>> {
        let state = &mut *self.0.lock().expect("no user of the spool panics");
        match (spooled, &state.file) {
            (SpooledBytes::Memory(bytes), _) => {
                state.memory_bytes -= bytes.len();
                Ok(bytes)
            }
            (SpooledBytes::File(range), Some((file, _))) => {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut bytes, range.start)?;
                // Not every file system can free a part of a file.
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                let _ = fallocate(file, flags, range.start, bytes.len() as u64);
                Ok(bytes)
            }
            (SpooledBytes::File(_), None) => {
                Err(io::Error::other("the bytes are in another spool"))
            }
        }
    }
}

/// The end of a pipe without a capacity, so a write never waits for the reader.
pub struct SpoolWriter(Spool, Sender<SpooledBytes>);

pub struct SpoolReader(Spool, Receiver<SpooledBytes>);

pub fn create_spooled_pipe() -> (SpoolReader, SpoolWriter) {
    let (spool, (sender, receiver)) = (Spool::default(), mpsc::channel());
    (SpoolReader(spool.clone(), receiver), SpoolWriter(spool, sender))
}

impl Write for SpoolWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.1.send(self.0.store(bytes.into())?);
        result.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpoolReader {
    /// Writes and flushes each part as it arrives, until the [`SpoolWriter`] is dropped.
    pub fn copy_to(self, writer: &mut impl Write) -> io::Result<()> {
        self.1.iter().try_for_each(|spooled| {
            writer.write_all(&self.0.take(spooled)?).and_then(|()| writer.flush())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paused_reader_gets_all_bytes_from_bounded_memory() {
        let (reader, mut writer) = create_spooled_pipe();
        let expected =
            Vec::from_iter((0..MAX_MEMORY_BYTES + 5_000_000).map(|index| (index % 251) as u8));
        expected.chunks(999_999).for_each(|bytes| writer.write_all(bytes).unwrap());
        let spool = writer.0.clone();
        let count_memory_bytes = || spool.0.lock().unwrap().memory_bytes;
        assert!((1..=MAX_MEMORY_BYTES).contains(&count_memory_bytes()));
        drop(writer);
        let mut actual = Vec::new();
        reader.copy_to(&mut actual).unwrap();
        assert!(actual == expected && count_memory_bytes() == 0);
    }
}
