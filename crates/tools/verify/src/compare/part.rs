//! The unit of comparison: a file, or a header or a variable of a NetCDF or HDF5 file.

pub enum Part {
    Text(String),
    Bytes(Vec<u8>),
    /// Elements of equal size, in row-major order.
    Array {
        shape: Vec<u64>,
        bytes: Vec<u8>,
    },
}

/// Precedes each byte of a text that is not UTF-8. Unicode reserves it for internal use.
const ESCAPE: char = '\u{ffff}';

/// Different `bytes` give different texts, also if one is the other in another encoding.
fn decode_losslessly(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        text += &chunk.valid().replace(ESCAPE, &String::from_iter([ESCAPE; 2]));
        text.extend(chunk.invalid().iter().flat_map(|&byte| [ESCAPE, byte.into()]));
    }
    text
}

impl Part {
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        let is_binary_code = |byte: &u8| matches!(byte, 0..=6 | 14..=26 | 28..=31);
        let is_text = match str::from_utf8(&bytes) {
            Ok(text) => !text.contains('\0'),
            Err(_) => bytes.contains(&b'\n') && !bytes.iter().any(is_binary_code),
        };
        if is_text { Self::Text(decode_losslessly(&bytes)) } else { Self::Bytes(bytes) }
    }

    pub fn get_text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            _ => None,
        }
    }

    pub fn get_bytes(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Bytes(bytes) | Self::Array { bytes, .. } => bytes,
        }
    }
}
