//! Frames with any content that pass the checks of length and checksum, and so reach a decoder.

use serde::ser::{Serialize, SerializeTuple, Serializer};

/// Serializes as its bytes alone, because a tuple has no length prefix.
struct RawBytes<'a>(&'a [u8]);

impl Serialize for RawBytes<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

pub fn create_raw_frame(body: &[u8]) -> Vec<u8> {
    respare_net::frame::encode_frame(&RawBytes(body)).expect("the body fits in a frame")
}
