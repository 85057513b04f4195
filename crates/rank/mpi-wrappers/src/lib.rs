//! The MPI functions of a rank with process images.
//!
//! `MPI_Init` redirects every function of the application's MPI library to a wrapper, which calls
//! a second copy of the library in the lower half. The application holds only virtual handles, and
//! everything that is needed to create the real objects again is kept in [`state::State`], which is
//! part of the image.

#![cfg(target_arch = "x86_64")]

pub mod abi;
mod abort;
mod arrival;
mod arrival_messages;
pub mod attribute;
pub mod call;
mod call_history;
mod checkpoint_wait;
mod clock;
pub mod collective;
pub mod communicator;
pub mod completion;
pub mod conversion;
pub mod cut;
pub mod datatype;
mod drain;
mod early_calls;
pub mod error_handler;
mod file;
mod fortran;
pub mod function;
mod generalized;
pub mod group;
mod group_constructor;
mod guard;
pub mod handle_table;
mod history_probe;
pub mod info;
mod initialization_hooks;
mod lazy_setup;
pub mod library;
mod lifecycle;
mod lookup;
mod merge_order;
pub mod negotiation;
pub mod operation;
mod packing;
mod pending_collective;
mod point_to_point;
pub mod predefined;
mod probe;
pub mod properties;
mod rare_calls;
mod recreation;
mod reentry;
mod replay;
pub mod request;
mod required_variables;
mod retirement;
pub mod state;
mod tool_interface;
mod topology;
mod wait_budget;
mod window;
