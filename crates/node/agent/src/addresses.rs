//! The file in the output directory through which operators and late spares find a running job.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

fn get_addresses_path(output_directory: &Path) -> PathBuf {
    output_directory.join(".respare/addresses")
}

/// Returns the addresses of the voters that a leader recorded last.
pub fn read_addresses(output_directory: &Path) -> io::Result<Vec<SocketAddr>> {
    let text = std::fs::read_to_string(get_addresses_path(output_directory))?;
    text.split_whitespace().map(|word| word.parse().map_err(io::Error::other)).collect()
}

pub(crate) fn write_addresses(output_directory: &Path, addresses: &[SocketAddr]) -> io::Result<()> {
    let path = get_addresses_path(output_directory);
    let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("the path has a parent"))?;
    addresses.iter().try_for_each(|address| writeln!(file, "{address}"))?;
    file.persist(path)?;
    Ok(())
}
