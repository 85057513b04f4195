//! Tests of the internals. The tests in `tests/` run whole jobs.

pub mod faults;
mod publishing;
mod rounds;
mod scenario;
