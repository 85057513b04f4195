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

impl Part {
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        match String::from_utf8(bytes) {
            Ok(text) if !text.contains('\0') => Self::Text(text),
            Ok(text) => Self::Bytes(text.into_bytes()),
            Err(error) => Self::Bytes(error.into_bytes()),
        }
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
