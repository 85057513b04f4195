//! Tests of the internals. The tests in `tests/` run whole jobs.

mod publishing;
mod rounds;
mod scenario;
