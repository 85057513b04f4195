//! Frames on a byte stream: a little-endian `u32` length, its complement, a `u64` checksum, then a postcard value.

use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use twox_hash::XxHash3_64;

/// The maximum length of a frame's value.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
const CHUNK_BYTES: usize = 1 << 20;
const LENGTH_BYTES: usize = 2 * size_of::<u32>();
const PREFIX_BYTES: usize = LENGTH_BYTES + size_of::<u64>();

fn check_length(length: usize) -> io::Result<()> {
    if length > MAX_FRAME_BYTES {
        let message = format!("a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(())
}

/// Returns `value` as one frame.
pub fn encode_frame<T: Serialize + ?Sized>(value: &T) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(value, vec![0; PREFIX_BYTES]).map_err(io::Error::other)?;
    let length = frame.len() - PREFIX_BYTES;
    check_length(length)?;
    let checksum = XxHash3_64::oneshot(&frame[PREFIX_BYTES..]);
    let length_words = [length as u32, !(length as u32)].map(u32::to_le_bytes);
    frame[..LENGTH_BYTES].copy_from_slice(length_words.as_flattened());
    frame[LENGTH_BYTES..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
    Ok(frame)
}

pub async fn write_frame<T: Serialize + ?Sized>(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &T,
) -> io::Result<()> {
    stream.write_all(&encode_frame(value)?).await
}

/// Reads one frame. Not cancel safe: a cancelled call leaves the stream inside a frame.
pub async fn read_frame<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = stream.read_u32_le().await?;
    check_length(length as usize)?;
    // With a corrupt length, the reader would wait for bytes that never come.
    if stream.read_u32_le().await? != !length {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame has a corrupt length"));
    }
    let checksum = stream.read_u64_le().await?;
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes).await?;
    if XxHash3_64::oneshot(&bytes) != checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame failed its checksum"));
    }
    decode_value(&bytes)
}

/// Returns `value`, which may have any size, as a sequence of frames that ends with an empty one.
pub fn encode_chunked<T: Serialize + ?Sized>(value: &T) -> io::Result<Vec<u8>> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let chunks = bytes.chunks(CHUNK_BYTES).chain([&[][..]]);
    let mut frames = Vec::with_capacity(bytes.len());
    for chunk in chunks {
        frames.extend(encode_frame(&Bytes::copy_from_slice(chunk))?);
    }
    Ok(frames)
}

pub async fn write_chunked<T: Serialize + ?Sized>(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &T,
) -> io::Result<()> {
    stream.write_all(&encode_chunked(value)?).await
}

/// Reads a value of [`encode_chunked`]. Not cancel safe.
pub async fn read_chunked<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let mut bytes = Vec::new();
    loop {
        let chunk: Bytes = read_frame(stream).await?;
        if chunk.is_empty() {
            return decode_value(&bytes);
        }
        bytes.extend_from_slice(&chunk);
    }
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => {
            let message = format!("a frame has {} bytes after its value", rest.len());
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
        Err(error) => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
    }
}
