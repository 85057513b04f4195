//! The library with which the process manager tracks the shared memory segments and the listening
//! sockets of an MPI rank.

#![no_std]

mod listeners;
mod ports;
mod segments;
mod socket_options;

respare_interpose::define_runtime!();
