//! The result of a comparison.

/// Each entry names a file, and a line, a variable or an offset in it.
#[derive(Debug, Default)]
pub struct Comparison {
    /// What differs although all repetitions agree.
    pub differences: Vec<String>,
    /// What differs between repetitions and can be a result.
    pub nondeterministic: Vec<String>,
    /// Timings and dates that differ between repetitions.
    pub varying: Vec<String>,
    /// Differences that their label or their column shows to be timings or resource usage.
    pub assumed: Vec<String>,
    /// What the user's patterns match.
    pub excluded: Vec<String>,
    pub compared_byte_count: usize,
}
