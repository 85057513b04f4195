//! A wind-driven ocean basin: nonlinear shallow-water layers with tracers on a beta plane.
//!
//! This library holds the numerics and performs no communication. The `respare-ocean` binary moves
//! the halos and reduces the extrema. Results use only IEEE 754 addition, multiplication, division
//! and square root in a fixed order, so they depend on neither the CPU nor the decomposition.

#![forbid(unsafe_code)]

pub mod decomposition;
pub mod diagnostics;
pub mod grid;
mod initialization;
mod kernels;
pub mod patch;
pub mod physics;
pub mod picture;
pub mod serial;
mod subdomain;
mod sweep;

pub use subdomain::{HaloExchange, Subdomain};
