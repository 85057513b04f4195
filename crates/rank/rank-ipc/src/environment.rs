//! The environment variables that an agent sets for its ranks.

/// The name of the supervisor's socket in the abstract namespace.
pub const SOCKET: &str = "RESPARE_SOCKET";
pub const RANK: &str = "RESPARE_RANK";
pub const RANK_COUNT: &str = "RESPARE_RANK_COUNT";
/// The generation in which the process was launched.
pub const GENERATION: &str = "RESPARE_GENERATION";
