//! The parts of an image that the supervisor knows.
//!
//! An image is the saved pages, the bytes of scratch files, an [`ImageTrailer`], and the length of that trailer
//! as 8 bytes. The pages come first, so that their offsets do not depend on the trailer's length.

use std::ffi::{CString, OsString};

use respare_coding::{ChecksumMismatch, PackingIndex, SnapshotView};
use serde::{Deserialize, Serialize};

use crate::process_tree::TreeLaunch;

const LENGTH_BYTES: usize = size_of::<u64>();

/// What a new process needs before it has the image: it starts MPI while the shard is rebuilt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaunchRecord {
    pub tree: Box<TreeLaunch>,
    /// `None` unless MPI is initialized.
    pub mpi: Option<MpiLaunch>,
    pub mpi_context: Box<MpiContext>,
}

/// What the first `MPI_Init` had besides its [`MpiLaunch`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MpiContext {
    pub working_directory: OsString,
    pub host_variables: Vec<HostVariable>,
    /// Whether it needs temporary files that the image holds, and so has to wait for that.
    pub has_inputs: bool,
}

/// A variable that holds `first_value`, the `property` of the rank's first host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostVariable {
    pub name: String,
    pub property: HostProperty,
    pub first_value: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostProperty {
    Name,
    /// The name without its domain.
    ShortName,
    Address {
        interface: String,
        is_ipv6: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MpiLaunch {
    /// The paths of the MPI library's dependencies in load order, and then its own.
    pub libraries: Vec<CString>,
    /// The required level, or `None` for the default of `MPI_Init`, which each library reads from its own variable.
    pub thread_level: Option<i32>,
    /// The variables to set, or with `None` to remove, before MPI starts.
    pub environment_changes: Vec<(CString, Option<CString>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ImageTrailer {
    pub launch: LaunchRecord,
    /// The lower half's description of the process.
    pub process: Vec<u8>,
}

impl ImageTrailer {
    /// Returns the bytes that follow the pages.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a trailer is serializable");
        bytes.extend((bytes.len() as u64).to_le_bytes());
        bytes
    }

    /// Adds the index of the packed pages to `bytes`, which end with the result of `encode`.
    pub fn append_packing(bytes: &mut Vec<u8>, index: &PackingIndex) {
        let length =
            u64::from_le_bytes(*bytes.last_chunk().expect("a trailer ends with its length"));
        let index = postcard::to_stdvec(index).expect("an index is serializable");
        bytes.truncate(bytes.len() - LENGTH_BYTES);
        bytes.reserve_exact(index.len() + LENGTH_BYTES);
        bytes.extend(&index);
        bytes.extend((length + index.len() as u64).to_le_bytes());
    }

    /// Returns the offset of the trailer in `image`.
    pub fn find_start(image: &SnapshotView) -> Result<usize, ChecksumMismatch> {
        let end = image.get_length() - LENGTH_BYTES;
        let length = image.read_verified(end..end + LENGTH_BYTES)?;
        Ok(end - u64::from_le_bytes(length.try_into().expect("the range has 8 bytes")) as usize)
    }

    /// Verifies and decodes the trailer of `image`.
    pub fn read(image: &SnapshotView) -> Result<Self, ChecksumMismatch> {
        Self::read_with_packing(image).map(|(trailer, _)| trailer)
    }

    /// Like `read`, and also returns the index of the pages if they are packed.
    pub fn read_with_packing(
        image: &SnapshotView,
    ) -> Result<(Self, Option<PackingIndex>), ChecksumMismatch> {
        const WELL_FORMED: &str = "a verified trailer is well formed";
        let bytes =
            image.read_verified(Self::find_start(image)?..image.get_length() - LENGTH_BYTES)?;
        let (trailer, index) = postcard::take_from_bytes(&bytes).expect(WELL_FORMED);
        Ok((trailer, (!index.is_empty()).then(|| postcard::from_bytes(index).expect(WELL_FORMED))))
    }
}

#[cfg(test)]
mod tests {
    use respare_coding::{SEGMENT_BYTES, compute_segment_checksums};

    use super::*;

    #[test]
    fn trailer_is_read_only_if_its_segments_are_intact() {
        let process = vec![7; SEGMENT_BYTES];
        let tree = TreeLaunch { has_members: true, ..Default::default() };
        let launch = LaunchRecord { tree: tree.into(), ..Default::default() };
        let mut image = vec![1; SEGMENT_BYTES + 100];
        image.extend(ImageTrailer { launch: launch.clone(), process: process.clone() }.encode());
        let checksums = compute_segment_checksums(&image);
        let trailer = ImageTrailer::read(&SnapshotView::from_bytes(&image, &checksums)).unwrap();
        assert!(trailer.launch == launch && trailer.process == process);
        image[SEGMENT_BYTES + 200] ^= 1;
        assert_eq!(
            ImageTrailer::read(&SnapshotView::from_bytes(&image, &checksums))
                .unwrap_err()
                .segment_index,
            1
        );
    }
}
