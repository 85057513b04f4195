//! Removes the logged writes of the job from a file that another process has written too.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use crate::append_log::{Overwrite, Writes};
use crate::readers::compare_content;

#[derive(Clone, Copy, PartialEq)]
pub enum Reversal {
    /// The file has only the other process's writes now.
    Done,
    /// No other process has written the file.
    OnlyOwnWrites,
    /// The job's bytes cannot be told from those of another process.
    Ambiguous,
}

/// Returns whether each byte that `overwrites` cover has a logged value or the one of `original`, which a
/// write that was killed or rolled back leaves.
fn verify_overwrites(
    overwrites: &mut [Overwrite<'_>],
    original: &File,
    file: &File,
) -> io::Result<bool> {
    overwrites.sort_unstable_by_key(|write| write.offset);
    let mut end = 0;
    let overlaps = |previous: &Overwrite<'_>, next: &Overwrite<'_>| {
        end = end.max(previous.offset + previous.bytes.len() as u64);
        next.offset < end
    };
    for group in overwrites.chunk_by(overlaps) {
        let start = group[0].offset;
        let get_index = |write: &Overwrite<'_>| (write.offset - start) as usize;
        let length =
            group.iter().map(|write| get_index(write) + write.bytes.len()).fold(0, usize::max);
        let (old_bytes, bytes) =
            (read_range(original, start, length)?, read_range(file, start, length)?);
        let mut matches =
            Vec::from_iter((0..length).map(|index| bytes.get(index) == old_bytes.get(index)));
        for write in group {
            for (index, byte) in (get_index(write)..).zip(write.bytes) {
                matches[index] |= bytes.get(index) == Some(byte);
            }
        }
        if matches.contains(&false) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns fewer than `length` bytes at the end of `file`, and moves its offset.
fn read_range(mut file: &File, start: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(start))?;
    file.take(length as u64).read_to_end(&mut bytes).map(|_| bytes)
}

/// Returns where the contiguous `overwrites` that extend a file of `length` bytes end, or `None` if they leave
/// a gap, which another process can have filled. `overwrites` is sorted by offset.
fn find_extended_length(overwrites: &[Overwrite<'_>], length: u64) -> Option<u64> {
    overwrites.iter().try_fold(length, |end, write| {
        (write.offset <= end).then(|| end.max(write.offset + write.bytes.len() as u64))
    })
}

/// Undoes `writes` in `file`, which was equal to `original` before them and which `writer` writes.
///
/// Unless it returns [`Reversal::Done`], the caller must restore all of `original`.
pub fn revert_writes(
    mut writes: Writes<'_>,
    mut original: &File,
    mut file: &File,
    writer: &File,
) -> io::Result<Reversal> {
    let (length, mut overwrites) =
        (original.metadata()?.len(), std::mem::take(&mut writes.overwrites));
    if file.metadata()?.len() < length || !verify_overwrites(&mut overwrites, original, file)? {
        return Ok(Reversal::Ambiguous);
    }
    let Some(tail_start) = find_extended_length(&overwrites, length) else {
        return Ok(Reversal::Ambiguous);
    };
    for write in &overwrites {
        writer
            .write_all_at(&read_range(original, write.offset, write.bytes.len())?, write.offset)?;
    }
    original.rewind().and_then(|()| file.rewind())?;
    let is_overwritten = !compare_content(original, file.take(length))?;
    let tail = read_range(file, tail_start, usize::MAX)?;
    let Some(mut bytes) = writes.subtract_appends(&tail, tail_start, is_overwritten) else {
        return Ok(Reversal::Ambiguous);
    };
    // An editor that has inserted bytes has also moved those of `overwrites`.
    let may_be_shifted = is_overwritten && !bytes.is_empty() && !overwrites.is_empty();
    if may_be_shifted {
        return Ok(Reversal::Ambiguous);
    } else if !is_overwritten && bytes.is_empty() {
        return Ok(Reversal::OnlyOwnWrites);
    }
    writer.write_all_at(&bytes, length)?;
    // The other process can still append.
    while file.read_to_end(&mut bytes)? > 0 {
        writer.write_all_at(&bytes, length)?;
    }
    writer.set_len(length + bytes.len() as u64)?;
    writer.sync_all().map(|()| Reversal::Done)
}
