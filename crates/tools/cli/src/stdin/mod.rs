//! Gives rank 0 the command's stdin from its first byte, in every generation and on every node.

mod failure;
mod feeder;
mod spool;

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use respare_output_client::stdin::{IDENTITY_VARIABLE, SOCKET_VARIABLE, format_identity};
use respare_supervisor::{ChildCommand, RankConfigurator};
use respare_types::Rank;

use self::failure::exit_after_error;
use self::feeder::Feeder;
pub use self::spool::{Scope, Spool};

/// Returns the function that sets the stdin of rank 0. `ram_directory` gets a socket.
///
/// As under `mpiexec`, stdin is a pipe, since an open of `/dev/stdin` would start a file at its first byte.
/// With `has_regions`, only a file shows that descriptor 0 itself was never read, which a snapshot needs. The
/// preloaded library then makes such an open continue at its position.
///
/// With `is_broadcast`, the other ranks get stdin too, as under `srun`: as a file, if it had ended at the job's start.
pub fn create_configurator(
    spool: Spool,
    ram_directory: &Path,
    has_regions: bool,
    is_broadcast: bool,
) -> io::Result<RankConfigurator> {
    let broadcast_path =
        (is_broadcast && spool.has_initial_content()).then(|| spool.get_data_path());
    let needs_pipe = move |spool: &Spool| {
        !spool.is_final() || !has_regions && !matches!(spool.get_length(), Ok(0))
    };
    let feeder = needs_pipe(&spool).then(|| Feeder::spawn(&spool, ram_directory)).transpose()?;
    let set_stdin = move |child: &mut ChildCommand| -> io::Result<()> {
        let descriptor = match feeder.as_ref().filter(|_| needs_pipe(&spool)) {
            Some(feeder) => {
                child.command.env(SOCKET_VARIABLE, &feeder.socket_path);
                if !spool.is_equal_on_all_nodes {
                    let feeder = feeder.clone();
                    child.refusal = Some(Box::new(move || feeder.find_refusal()));
                }
                feeder.create_pipe()?
            }
            None if spool.get_length()? == 0 => return Ok(()),
            None => File::open(spool.get_data_path())?.into(),
        };
        attach_stdin(child, descriptor)
    };
    Ok(Arc::new(move |rank, child| {
        let result = match &broadcast_path {
            _ if rank == Rank(0) => set_stdin(child),
            Some(path) => File::open(path).and_then(|file| attach_stdin(child, file.into())),
            None => Ok(()),
        };
        result.unwrap_or_else(|error| exit_after_error(&error));
    }))
}

fn attach_stdin(child: &mut ChildCommand, descriptor: OwnedFd) -> io::Result<()> {
    child.command.env(IDENTITY_VARIABLE, format_identity(&descriptor)?);
    child.stdin = Some(descriptor);
    Ok(())
}
