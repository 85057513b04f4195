//! One rank's state and time step.

use memmap2::{Advice, MmapMut};
use respare::communicator::{Communicator, Incoming, Outgoing, Rank};
use respare::{ProgramResult, RankInfo, Regions, State};
use respare_ocean::Subdomain;
use respare_ocean::physics::{Forcing, Globals, combine_extrema};

use crate::options::Options;

const HALO_TAG: u32 = 0;

pub struct Model {
    pub subdomain: Subdomain,
    pub globals: Globals,
    pub field_memory: MmapMut,
}

impl State for Model {
    fn list_regions<'a>(&'a mut self, regions: &mut Regions<'a>) {
        regions.protect_value("globals", &mut self.globals);
        regions.protect_slice("fields", &mut self.field_memory);
    }
}

impl Model {
    /// Allocates the state. Either `initialize` or a restore fills it.
    pub fn allocate(options: &Options, info: RankInfo) -> ProgramResult<Self> {
        let decomposition = options.create_decomposition(info.rank_count);
        let subdomain = Subdomain::new(&decomposition, info.rank as usize, Forcing::default());
        let byte_count = subdomain.tile.value_count * size_of::<f64>();
        let field_memory = MmapMut::map_anon(byte_count).map_err(|error| {
            format!("cannot allocate {byte_count} bytes of state: {error}; lower --state-size")
        })?;
        // Both are hints. A replacement rank takes its page faults while its state is rebuilt.
        for advice in [Advice::HugePage, Advice::PopulateWrite] {
            field_memory.advise(advice).ok();
        }
        Ok(Self { subdomain, globals: Globals::INITIAL, field_memory })
    }

    pub fn initialize(&mut self) {
        self.globals = Globals::INITIAL;
        self.subdomain.initialize_fields(bytemuck::cast_slice_mut(&mut self.field_memory));
    }

    pub fn get_fields(&self) -> &[f64] {
        bytemuck::cast_slice(&self.field_memory)
    }

    /// Exchanges halos, updates the fields, and reduces the extrema that set the next time step.
    pub fn run_step(&mut self, communicator: &mut Communicator) -> ProgramResult {
        let fields = bytemuck::cast_slice_mut(&mut self.field_memory);
        let (mut sends, mut receives): (Vec<_>, Vec<_>) = self
            .subdomain
            .prepare_exchanges(fields)
            .map(|halo| {
                let rank = Rank(halo.rank as u32);
                (
                    Outgoing::new(rank, HALO_TAG, halo.outgoing),
                    Incoming::new(rank, HALO_TAG, halo.incoming),
                )
            })
            .unzip();
        communicator.exchange(&mut sends, &mut receives)?;
        let extrema = self.subdomain.advance_step(&self.globals, fields);
        let extrema = communicator.all_reduce_value(extrema, combine_extrema)?;
        Ok(self.globals.advance_step(&self.subdomain.grid, extrema)?)
    }
}
