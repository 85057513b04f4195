//! Diskless checkpointing for parallel programs: the library that a rank links.
//!
//! A program gives [`run`] a constructor for its [`State`] and a loop over steps. Started by
//! `respare run`, it survives the loss of nodes; started alone, it runs unprotected as one rank.
//!
//! ```
#![doc = include_str!("../examples/heat.rs")]
//! ```
//!
//! The C and Fortran interfaces are built on [`raw`].

mod agent_link;
mod append_siblings;
mod deferred_signals;
mod error;
mod image_rank;
mod mpi_waits;
mod output;
mod process;
mod protected;
pub mod raw;
mod shared_appends;
mod shared_creations;
mod shared_directory;
mod snapshot;
mod state;
mod termination;

pub use bytemuck::{Pod, Zeroable};
pub use error::{Error, Result};
pub use output::OutputMode;
pub use process::{Process, ProgramResult, RankInfo, run};
pub use respare_communicator as communicator;
pub use respare_output_client::regions::AppendFile;
pub use state::{Regions, State};

/// It precedes `main`, so that the image runtime learns what the program has inherited from its wrapper.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn announce_library() {
        raw::announce_library();
    }
    announce_library
};
