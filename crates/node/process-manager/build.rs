//! Builds the libraries that are preloaded into MPI ranks; the crate embeds them.

use respare_preload_build::Library;

fn main() {
    Library::new("respare-markers-preload").build("markers");
    Library::new("respare-peer-owner-preload").build("peer_owner");
    Library::new("respare-ucx-preload").build("yield");
}
