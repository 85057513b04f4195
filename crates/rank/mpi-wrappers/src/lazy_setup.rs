//! Repeats after a restore the setup that a library does in a communicator's first collectives.
//!
//! Open MPI 5 and Intel MPI create subcommunicators there, and MPICH allocates shared memory. That
//! waits for all members, also in a call whose sender otherwise never waits. A program that has run
//! correctly before the cut could deadlock in such a call on the recreated communicator.

use crate::abi::RealHandle;
use crate::communicator::Communicator;
use crate::function::Function;
use crate::predefined::Predefined;
use crate::require_real;

const BROADCAST: u8 = 1 << 0;
const REDUCTION: u8 = 1 << 1;
const GATHER: u8 = 1 << 2;
const SCATTER: u8 = 1 << 3;

/// The rooted collectives whose setup the library may have done for a communicator.
#[derive(Clone, Copy, Default)]
pub(crate) struct LazySetup(u8);

impl LazySetup {
    /// Precedes a blocking collective of the lower half.
    #[inline(always)]
    pub fn record_call(&mut self, function: Function) {
        use Function::*;
        self.0 |= match function {
            Bcast | Bcast_c | Scan | Scan_c | Exscan | Exscan_c => BROADCAST,
            Reduce | Reduce_c => REDUCTION,
            Allreduce | Allreduce_c => REDUCTION | BROADCAST,
            Gather | Gather_c | Gatherv | Gatherv_c => GATHER,
            Allgather | Allgather_c | Allgatherv | Allgatherv_c => GATHER | BROADCAST,
            Scatter | Scatter_c | Scatterv | Scatterv_c => SCATTER,
            Reduce_scatter | Reduce_scatter_c | Reduce_scatter_block | Reduce_scatter_block_c => {
                REDUCTION | SCATTER
            }
            _ => GATHER | SCATTER,
        };
    }
}

/// It is collective over `real`, the recreated form of `communicator`.
pub(crate) fn repeat_setup(communicator: &Communicator, real: RealHandle) {
    if communicator.remote_members.is_some() || communicator.members.len() == 1 {
        return;
    }
    let (integer, maximum) = (Predefined::Integer.get_real(), Predefined::Maximum.get_real());
    // A rank that is ahead of the cut has recorded more.
    let mut flags = [BROADCAST, REDUCTION, GATHER, SCATTER]
        .map(|flag| u64::from(communicator.lazy_setup.0 & flag));
    crate::guard::reduce_to_maxima(&mut flags, real);
    let [has_broadcast, has_reduction, has_gather, has_scatter] = flags.map(|flag| flag != 0);
    let (mut value, mut values) = (0_i32, vec![0_i32; communicator.members.len()]);
    if has_broadcast {
        require_real!(Bcast, &mut value, 1, integer, 0, real);
    }
    if has_reduction {
        require_real!(Reduce, &mut value, values.as_mut_ptr(), 1, integer, maximum, 0, real);
    }
    if has_gather {
        require_real!(Gather, &mut value, 1, integer, values.as_mut_ptr(), 1, integer, 0, real);
    }
    if has_scatter {
        require_real!(Scatter, values.as_ptr(), 1, integer, &mut value, 1, integer, 0, real);
    }
}
