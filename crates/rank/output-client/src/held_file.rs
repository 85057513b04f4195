//! A staged file that the rank holds open for writing.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::RawFd;

use crate::fortran;
use crate::protocol::FilePosition;
use crate::streams::Stream;

/// NetCDF, HDF5 and HDF4, whose libraries cache a file's structure.
const DATASET_SIGNATURES: [&[u8; 4]; 5] =
    [b"CDF\x01", b"CDF\x02", b"CDF\x05", b"\x89HDF", b"\x0e\x03\x13\x01"];
/// A compressor's output is recognized by name, since it may all be buffered.
const COMPRESSED_SUFFIXES: [&[u8]; 4] = [b".gz", b".bz2", b".xz", b".zst"];

pub struct HeldFile {
    pub generation: u64,
    pub name: Vec<u8>,
    pub descriptor: RawFd,
}

impl HeldFile {
    pub fn format_name(&self) -> String {
        format!("\"{}\"", String::from_utf8_lossy(&self.name))
    }

    fn get_link(&self) -> String {
        format!("/proc/self/fd/{}", self.descriptor)
    }

    pub fn get_length(&self) -> io::Result<u64> {
        // Opening makes an NFS client drop the length that it has cached.
        let path = self.get_link();
        Ok(File::open(&path)
            .and_then(|file| file.metadata())
            .or_else(|_| fs::metadata(&path))?
            .len())
    }

    pub fn is_dataset(&self) -> bool {
        let mut header = [0; 4];
        File::open(self.get_link()).and_then(|mut file| file.read_exact(&mut header)).is_ok()
            && DATASET_SIGNATURES.contains(&&header)
    }

    pub fn is_compressed(&self) -> bool {
        COMPRESSED_SUFFIXES.iter().any(|suffix| self.name.ends_with(suffix))
    }

    pub fn record_position(self, stream: &Stream) -> io::Result<FilePosition> {
        if matches!(stream, Stream::Descriptor(_)) && fortran::is_library_static() {
            return Err(io::Error::other(format!(
                "{} is open at a checkpoint call, and the units of a static libgfortran cannot be \
                 repositioned after a restore; link without -static-libgfortran, or close the file \
                 before the call",
                self.format_name()
            )));
        }
        let unit = if let Stream::FortranUnit(unit) = stream { Some(unit) } else { None };
        let offset = stream.get_position()?;
        Ok(FilePosition {
            offset,
            is_unformatted: unit.is_some_and(|unit| unit.is_unformatted),
            is_sequential: offset > 0
                && stream.may_be_sequential()
                && offset == self.get_length()?,
            unit_number: unit.map(|unit| unit.number),
            next_record: unit.map_or(0, |unit| unit.next_record),
            is_recreated: false,
            is_renamed: false,
            name: self.name,
        })
    }
}
