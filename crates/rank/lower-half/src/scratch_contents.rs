//! Moves the bytes of scratch files between the kernel state and an image, where they precede the trailer.
//!
//! The budget counts one copy of them beside the files. Each serialization would add another.

use std::cmp::Reverse;

use respare_coding::{ChecksumMismatch, SnapshotView};
use respare_kernel_state::KernelState;

/// Returns the lengths of the contents of `state`, and their concatenation. The longest comes first, so it stays in place.
pub(crate) fn take_contents(state: &mut KernelState) -> (Vec<usize>, Vec<u8>) {
    let mut contents = Vec::from_iter(state.iterate_contents().map(std::mem::take));
    let lengths = contents.iter().map(Vec::len).collect();
    contents.sort_by_key(|content| Reverse(content.len()));
    let bytes = contents.into_iter().reduce(|mut bytes, content| {
        bytes.extend(content);
        bytes
    });
    (lengths, bytes.unwrap_or_default())
}

/// Reverses [`take_contents`], whose bytes end at the offset `end` of `image`.
pub(crate) fn read_contents(
    state: &mut KernelState,
    lengths: &[usize],
    image: &SnapshotView,
    end: usize,
) -> Result<(), ChecksumMismatch> {
    let mut contents = Vec::from_iter(state.iterate_contents().zip(lengths));
    contents.sort_by_key(|&(_, length)| Reverse(length));
    let mut start = end - lengths.iter().sum::<usize>();
    for (content, length) in contents {
        *content = image.read_verified(start..start + length)?;
        start += length;
    }
    Ok(())
}
