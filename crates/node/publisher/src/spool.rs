//! Holds stdout that cannot be printed yet: in memory up to a limit, and beyond it in a file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::fs::{FallocateFlags, fallocate};

const MAX_MEMORY_BYTES: usize = 64 << 20;
/// Text beyond the limit goes to the file in blocks of at least this size.
const BLOCK_BYTES: usize = 4 << 20;
/// [`SpoolReader::read_batch`] stops at this size.
const BATCH_BYTES: usize = 1 << 20;

struct Block {
    /// The block's content, until the file has it.
    bytes: Vec<u8>,
    length: usize,
    untaken_bytes: usize,
}

struct State {
    directory: PathBuf,
    memory_bytes: usize,
    /// An unlinked file in `directory`.
    file: Option<File>,
    /// By their offsets in the file.
    blocks: BTreeMap<u64, Block>,
    /// The offset of the block that is being filled.
    open_offset: u64,
}

/// Its clones share one limit.
#[derive(Clone)]
pub struct Spool(Arc<Mutex<State>>);

pub enum SpooledBytes {
    Memory(Vec<u8>),
    Block { block_offset: u64, start: usize, length: usize },
}

impl State {
    /// Moves the complete blocks from memory to the file. NFS reports a full disk only at the sync.
    fn write_blocks(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            empty => empty.insert(tempfile::tempfile_in(&self.directory)?),
        };
        for (&offset, block) in self.blocks.iter_mut().filter(|(_, block)| !block.bytes.is_empty())
        {
            file.write_all_at(&block.bytes, offset).and_then(|()| file.sync_data())?;
            block.bytes = Vec::new();
        }
        Ok(())
    }
}

impl Spool {
    /// `directory` gets the file.
    pub fn new(directory: &Path) -> Self {
        Self(Arc::new(Mutex::new(State {
            directory: directory.into(),
            memory_bytes: 0,
            file: None,
            blocks: BTreeMap::new(),
            open_offset: 0,
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no user of the spool panics")
    }

    /// While the file cannot be written, `bytes` stay in memory.
    pub fn store(&self, bytes: Vec<u8>) -> SpooledBytes {
        let state = &mut *self.lock_state();
        if state.memory_bytes + bytes.len() <= MAX_MEMORY_BYTES {
            state.memory_bytes += bytes.len();
            return SpooledBytes::Memory(bytes);
        }
        let (block_offset, length) = (state.open_offset, bytes.len());
        let empty_block = Block { bytes: Vec::new(), length: 0, untaken_bytes: 0 };
        let block = state.blocks.entry(block_offset).or_insert(empty_block);
        let start = block.length;
        block.bytes.extend(bytes);
        block.length += length;
        block.untaken_bytes += length;
        if block.length >= BLOCK_BYTES {
            state.open_offset += block.length as u64;
            state.write_blocks().unwrap_or_else(|error| tracing::debug!("stdout spool: {error}"));
        }
        SpooledBytes::Block { block_offset, start, length }
    }

    /// Returns a copy of the bytes that [`Self::store`] has taken.
    pub fn read(&self, spooled: &SpooledBytes) -> io::Result<Vec<u8>> {
        let state = self.lock_state();
        match *spooled {
            SpooledBytes::Memory(ref bytes) => Ok(bytes.clone()),
            SpooledBytes::Block { block_offset, start, length } => {
                match (&state.blocks[&block_offset].bytes[..], &state.file) {
                    ([], Some(file)) => {
                        let mut bytes = vec![0; length];
                        file.read_exact_at(&mut bytes, block_offset + start as u64).map(|()| bytes)
                    }
                    (bytes, _) => Ok(bytes[start..start + length].into()),
                }
            }
        }
    }

    /// Frees the space of `spooled`.
    pub fn release(&self, spooled: SpooledBytes) {
        let state = &mut *self.lock_state();
        match spooled {
            SpooledBytes::Memory(bytes) => state.memory_bytes -= bytes.len(),
            SpooledBytes::Block { block_offset, length, .. } => {
                let block = state.blocks.get_mut(&block_offset).expect("the block has these bytes");
                block.untaken_bytes -= length;
                if block.untaken_bytes == 0 {
                    // Not every file system can free a part of a file.
                    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                    if let Some(file) = state.file.as_ref().filter(|_| block.bytes.is_empty()) {
                        let _ = fallocate(file, flags, block_offset, block.length as u64);
                    }
                    state.blocks.remove(&block_offset);
                }
            }
        }
    }
}

/// The end of a pipe without a capacity, so a write never waits for the reader.
pub struct SpoolWriter(Spool, Sender<SpooledBytes>);

pub struct SpoolReader {
    spool: Spool,
    parts: Receiver<SpooledBytes>,
    /// The part whose read has failed.
    next_part: Option<SpooledBytes>,
}

/// `directory` gets the file of the spool.
pub fn create_spooled_pipe(directory: &Path) -> (SpoolReader, SpoolWriter) {
    let (spool, (sender, parts)) = (Spool::new(directory), mpsc::channel());
    (SpoolReader { spool: spool.clone(), parts, next_part: None }, SpoolWriter(spool, sender))
}

impl Write for SpoolWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.1.send(self.0.store(bytes.into()));
        result.map(|()| bytes.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpoolReader {
    /// Waits for text, and returns what has arrived, or `None` once the [`SpoolWriter`] is dropped.
    /// A call that has failed can be repeated.
    pub fn read_batch(&mut self) -> io::Result<Option<Vec<u8>>> {
        self.next_part = self.next_part.take().or_else(|| self.parts.recv().ok());
        let mut batch = None;
        while let Some(part) = &self.next_part {
            let bytes = match self.spool.read(part) {
                Err(_) if batch.is_some() => break,
                result => result?,
            };
            self.next_part.take().into_iter().for_each(|part| self.spool.release(part));
            let batch = batch.get_or_insert_with(Vec::new);
            batch.extend(bytes);
            if batch.len() < BATCH_BYTES {
                self.next_part = self.parts.try_recv().ok();
            }
        }
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes that were in memory before the reader began.
    fn check_paused_reader(directory: &Path) -> usize {
        let (mut reader, mut writer) = create_spooled_pipe(directory);
        let length = MAX_MEMORY_BYTES + 3 * BLOCK_BYTES;
        let expected = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
        expected.chunks(999_999).for_each(|bytes| writer.write_all(bytes).unwrap());
        let spool = writer.0.clone();
        let count_memory_bytes = || {
            let state = spool.lock_state();
            state.memory_bytes + state.blocks.values().map(|it| it.bytes.len()).sum::<usize>()
        };
        let memory_bytes = count_memory_bytes();
        drop(writer);
        let actual = Vec::from_iter(std::iter::from_fn(|| reader.read_batch().unwrap())).concat();
        assert!(actual == expected && count_memory_bytes() == 0);
        memory_bytes
    }

    #[test]
    fn paused_reader_gets_all_bytes_from_bounded_memory() {
        let memory_bytes = check_paused_reader(tempfile::tempdir().unwrap().path());
        assert!((1..=MAX_MEMORY_BYTES + BLOCK_BYTES).contains(&memory_bytes));
    }

    #[test]
    fn paused_reader_gets_all_bytes_without_a_file() {
        check_paused_reader(&tempfile::tempdir().unwrap().path().join("absent"));
    }
}
