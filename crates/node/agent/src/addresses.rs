//! The file in the output directory through which operators and late spares find a running job.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::Path;

use respare_publisher::directory::remove_file_if_present;
use respare_publisher::file_system::is_shareable;
pub use respare_publisher::voter_addresses::read_addresses;
use respare_publisher::voter_addresses::{get_addresses_path, get_probe_path, open_probe_port};

pub(crate) fn write_addresses(output_directory: &Path, addresses: &[SocketAddr]) -> io::Result<()> {
    let text = String::from_iter(addresses.iter().map(|address| format!("{address}\n")));
    replace_file(&get_addresses_path(output_directory), text.as_bytes())?;
    let probe_path = get_probe_path(output_directory);
    if addresses.iter().all(|address| address.ip().is_loopback())
        && is_shareable(output_directory).map_err(io::Error::other)?
    {
        return replace_file(&probe_path, open_probe_port()?.as_bytes());
    }
    remove_file_if_present(&probe_path).map_err(io::Error::other)
}

pub(crate) fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("the path has a parent"))?;
    file.write_all(content)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}
