//! The file in the output directory through which operators and late spares find a running job.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

fn get_addresses_path(output_directory: &Path) -> PathBuf {
    output_directory.join(".respare/addresses")
}

/// Returns the addresses of the voters that a leader recorded last.
pub fn read_addresses(output_directory: &Path) -> io::Result<Vec<SocketAddr>> {
    read_address_file(&get_addresses_path(output_directory))
}

pub(crate) fn read_address_file(path: &Path) -> io::Result<Vec<SocketAddr>> {
    let text = std::fs::read_to_string(path)?;
    text.split_whitespace().map(|word| word.parse().map_err(io::Error::other)).collect()
}

pub(crate) fn write_addresses(output_directory: &Path, addresses: &[SocketAddr]) -> io::Result<()> {
    write_address_file(&get_addresses_path(output_directory), addresses)
}

pub(crate) fn write_address_file(path: &Path, addresses: &[SocketAddr]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("the path has a parent"))?;
    addresses.iter().try_for_each(|address| writeln!(file, "{address}"))?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}
