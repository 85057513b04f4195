//! The command line of `respare run`.

use respare_types::Layout;

use crate::options::JobOptions;

#[derive(clap::Args)]
pub struct RunArguments {
    /// Start a new spare for each dead node, as a repair would.
    #[arg(long)]
    pub(super) replace_nodes: bool,
    /// Put every N consecutive nodes into one failure domain. A replacement takes the dead node's.
    #[arg(long, value_name = "N")]
    pub(super) nodes_per_domain: Option<std::num::NonZeroU32>,
    #[command(flatten)]
    pub(super) job: JobOptions,
}

impl RunArguments {
    /// The coordinator chooses the same stripes, given exactly the nodes of this layout.
    pub(super) fn get_layout(&self) -> Layout {
        self.job.layout.choose_layout(self.job.spares, self.nodes_per_domain)
    }
}
