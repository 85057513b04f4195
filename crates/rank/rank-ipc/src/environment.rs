//! The environment variables that an agent sets for its ranks.

/// The name of the supervisor's socket in the abstract namespace.
pub const SOCKET: &str = "RESPARE_SOCKET";
pub const RANK: &str = "RESPARE_RANK";
pub const RANK_COUNT: &str = "RESPARE_RANK_COUNT";
/// The generation in which the process was launched.
pub const GENERATION: &str = "RESPARE_GENERATION";
/// Set if the preloaded image runtime may take the rank's snapshots: `image` if it must, or `auto`.
pub const SNAPSHOT: &str = "RESPARE_SNAPSHOT";
/// The path of the lower half's program.
pub const LOWER_HALF: &str = "RESPARE_LOWER_HALF";
/// In a generation that resumes from images, the `process_digest` of the rank's launch record.
pub const RESTORED_PROCESS: &str = "RESPARE_RESTORED_PROCESS";
/// The inodes of the pipes from which the agent reads the rank's stdout and stderr.
pub const STDOUT_INODE: &str = "RESPARE_STDOUT_INODE";
pub const STDERR_INODE: &str = "RESPARE_STDERR_INODE";
