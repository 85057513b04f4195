//! The command line.

use bytesize::ByteSize;
use clap::{Parser, value_parser};
use respare_ocean::decomposition::Decomposition;
use respare_ocean::grid::Grid;
use respare_ocean::physics::BYTES_PER_CELL;

const STATE_SIZES: std::ops::RangeInclusive<ByteSize> = ByteSize::kib(1)..=ByteSize::tib(1);

/// A wind-driven ocean basin: three nonlinear shallow-water layers with tracers.
///
/// Start it with `respare run --ranks N -- respare-ocean`. Alone, it runs as one unprotected rank.
/// The last line of stdout is a digest of the final state of all ranks.
#[derive(Parser)]
#[command(version)]
pub struct Options {
    /// Protected state per rank. More state gives a finer grid over the same basin.
    #[arg(long, value_name = "SIZE", default_value = "16MiB", value_parser = parse_state_size)]
    state_size: ByteSize,

    /// Number of time steps.
    #[arg(long = "steps", value_name = "N", default_value_t = 1000)]
    pub step_count: u64,

    /// Steps between progress lines and output files; 0 disables both.
    #[arg(long, value_name = "STEPS", default_value_t = 100)]
    pub output_interval: u64,

    /// Write only to stdout, for hosts that share no file system.
    #[arg(long, conflicts_with = "picture")]
    pub no_files: bool,

    /// Number of ranks that write a mooring's time series and profile, evenly spread.
    #[arg(long = "moorings", value_name = "N", default_value_t = 8)]
    pub mooring_count: u32,

    /// Write a PNG picture of the final flow to NAME in the output directory.
    #[arg(long, value_name = "NAME", num_args = 0..=1, default_missing_value = "flow.png")]
    pub picture: Option<String>,

    /// Start from the restart files in the output directory, if any. Write them at the end, or
    /// when the job is asked to stop.
    #[arg(long = "restart")]
    pub uses_restart: bool,

    /// Number of ranks that are larger, and therefore slower, than the rest, evenly spread.
    #[arg(long = "large-ranks", value_name = "N", default_value_t = 0)]
    large_rank_count: u32,

    /// State size of a large rank, as a multiple of --state-size.
    #[arg(long, value_name = "FACTOR", default_value_t = 8, value_parser = value_parser!(u64).range(1..=1024))]
    large_factor: u64,
}

fn parse_state_size(text: &str) -> Result<ByteSize, String> {
    let size = text.trim().parse().ok().filter(|size| STATE_SIZES.contains(size));
    let (min, max) = (STATE_SIZES.start(), STATE_SIZES.end());
    size.ok_or_else(|| format!("expected a size from {min} to {max}, such as 16MiB or 2GB"))
}

/// Returns whether `rank` is one of `selected_count` evenly spread ranks. They include rank 0.
pub fn is_selected(rank: u32, rank_count: u32, selected_count: u32) -> bool {
    u64::from(rank) * u64::from(selected_count) % u64::from(rank_count) < u64::from(selected_count)
}

impl Options {
    pub fn create_decomposition(&self, rank_count: u32) -> Decomposition {
        let weights: Vec<_> = (0..rank_count)
            .map(|rank| is_selected(rank, rank_count, self.large_rank_count))
            .map(|is_large| if is_large { self.large_factor } else { 1 })
            .collect();
        let state_bytes = self.state_size.as_u64().saturating_mul(weights.iter().sum());
        Decomposition::new(Grid::with_wet_cell_count(state_bytes / BYTES_PER_CELL), weights)
    }
}
