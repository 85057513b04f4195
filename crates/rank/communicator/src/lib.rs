//! Message passing between the ranks of one generation, without threads.
//!
//! Ranks of one node communicate through shared memory and other ranks through TCP. Channels are
//! opened on demand by a [`ChannelProvider`], which the rank library implements.
//!
//! ```
//! use respare_communicator::{Communicator, Incoming, Outgoing, Rank};
//!
//! let mut communicator = Communicator::create_single_rank();
//! let neighbor = Rank((communicator.get_rank().0 + 1) % communicator.get_rank_count());
//! let (edge, mut halo) = ([1.0, 2.0], [0.0; 2]);
//! communicator.exchange(
//!     &mut [Outgoing::new(neighbor, 7, &edge)],
//!     &mut [Incoming::new(neighbor, 7, &mut halo)],
//! )?;
//! communicator.all_reduce(&mut halo, f64::max)?;
//! assert_eq!(halo, edge);
//! # Ok::<(), respare_communicator::CommunicatorError>(())
//! ```

mod collective;
mod communicator;
mod error;
mod inbox;
mod message;
mod peer;
mod progress;
mod provider;
mod reduction;
mod spin;
pub mod testing;
mod transport;
mod tree;

pub use bytemuck::{Pod, Zeroable};
pub use communicator::Communicator;
pub use error::CommunicatorError;
pub use message::{Incoming, Outgoing, Tag};
pub use provider::{Channel, ChannelProvider, ChannelSocket};
pub use respare_types::Rank;
