//! A restore gives each communicator a new call history. That changes the bits of a run if the
//! library chooses its order of summation by the number of earlier calls, or by a resource that
//! only the first communicators get.

use respare_image::fail_unsupported;

use crate::abi::RealHandle;
use crate::negotiation::compute_hash;
use crate::predefined::Predefined;
use crate::require_real;
use crate::state::State;

const REPETITION_COUNT: usize = 8;
/// It exceeds the 8 cells that Cray MPICH has per node.
const COMMUNICATOR_COUNT: usize = 24;
/// It fits Cray MPICH's cells of 256 bytes.
const CELL_ELEMENT_COUNT: usize = 24;
/// The ranks probe the cells in groups of this size, so the cost does not grow with the job.
const GROUP_RANK_COUNT: i32 = 256;

/// Libraries choose their algorithm by the size, so one count is small and one large. With fewer
/// elements than ranks, Open MPI sends every large buffer to rank 0, over a connection of its own.
fn choose_element_counts(rank_count: usize) -> [usize; 2] {
    [64, rank_count.max(8192)]
}

/// Returns a number whose sums round differently in each order.
fn create_summand(rank: i32, index: usize) -> f64 {
    let hash = compute_hash((rank, index));
    (hash as i64 as f64) * f64::from(1 << (hash % 8)) / 3.0
}

/// Returns whether repeated reductions on a new communicator give this rank different results.
fn has_history(state: &State, element_count: usize) -> bool {
    let summands =
        Vec::from_iter((0..element_count).map(|index| create_summand(state.control.rank, index)));
    let (input, datatype, sum) =
        (summands.as_ptr(), Predefined::Double.get_real(), Predefined::Sum.get_real());
    let mut communicator: RealHandle = 0;
    require_real!(Comm_dup, Predefined::World.get_real(), &mut communicator);
    let results = [(); REPETITION_COUNT].map(|()| {
        let [mut reduced, mut all_reduced] = [(); 2].map(|()| vec![0_u64; element_count]);
        require_real!(
            Reduce,
            input,
            reduced.as_mut_ptr(),
            element_count,
            datatype,
            sum,
            0,
            communicator
        );
        require_real!(
            Allreduce,
            input,
            all_reduced.as_mut_ptr(),
            element_count,
            datatype,
            sum,
            communicator
        );
        compute_hash((all_reduced, Some(reduced).filter(|_| state.control.rank == 0)))
    });
    require_real!(Comm_free, &mut communicator);
    results.iter().any(|result| *result != results[0])
}

/// Returns whether one reduction gives this rank different results on equal communicators that
/// exist at the same time.
fn has_communicator_pool(state: &State) -> bool {
    let rank = state.control.rank;
    let summands: [_; CELL_ELEMENT_COUNT] =
        std::array::from_fn(|index| create_summand(rank, index));
    let (datatype, sum) = (Predefined::Double.get_real(), Predefined::Sum.get_real());
    let mut group: RealHandle = 0;
    require_real!(Comm_split, Predefined::World.get_real(), rank / GROUP_RANK_COUNT, 0, &mut group);
    let mut communicators: [RealHandle; COMMUNICATOR_COUNT] = [0; _];
    let results = communicators.each_mut().map(|communicator| {
        let mut sums = [0_u64; CELL_ELEMENT_COUNT];
        require_real!(Comm_dup, group, &mut *communicator);
        let (input, output) = (summands.as_ptr(), sums.as_mut_ptr());
        require_real!(Allreduce, input, output, sums.len(), datatype, sum, *communicator);
        sums
    });
    for communicator in communicators.iter_mut().chain([&mut group]) {
        require_real!(Comm_free, communicator);
    }
    results.iter().any(|result| *result != results[0])
}

/// Runs on all ranks.
pub fn check_reductions(state: &State) {
    // A sum of two numbers has only one order.
    if state.control.rank_count < 3 {
        return;
    }
    let element_counts = choose_element_counts(state.control.rank_count as usize);
    let [has_small_history, has_large_history] = element_counts.map(|it| has_history(state, it));
    let findings = [has_small_history, has_large_history, has_communicator_pool(state)];
    let [counts @ .., pool_count] = state.control.sum_over_ranks(findings.map(u64::from));
    if let Some(index) = counts.iter().position(|&count| count != 0) {
        fail_unsupported(&format!(
            "gets different bits from repeated MPI sums of the same {} doubles, so a restored run \
             would differ from an uninterrupted one; turn off the MPI library's run-time tuning of \
             collectives, or select fixed algorithms",
            element_counts[index]
        ));
    }
    if pool_count != 0 {
        fail_unsupported(&format!(
            "gets different bits from one MPI sum on {COMMUNICATOR_COUNT} equal communicators, so a \
             restored run would differ from an uninterrupted one; turn off the MPI library's \
             shared-memory or offloaded collectives"
        ));
    }
}
