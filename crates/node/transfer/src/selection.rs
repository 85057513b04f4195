//! Chooses how the result of each segment index is obtained, and so what each source sends.

use fixedbitset::FixedBitSet;

use crate::survey::{Change, Survey};

/// A delta costs its sender a second read and a copy, so it must save a quarter of the inputs.
const MAX_DELTA_INPUT_QUARTERS: u16 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Every source with a nonzero segment sends it.
    Encode,
    /// Every source whose segment has changed sends old XOR new. The code is linear, so the
    /// destination adds the result to its base segment.
    Delta,
    /// No segment has changed, and the destination keeps its base segment.
    Retain,
    /// All segments are zeros.
    Clear,
}

#[derive(Debug)]
pub struct Selection {
    /// By segment index.
    pub methods: Vec<Method>,
    /// For each source, the indexes at which it contributes.
    pub inputs: Vec<FixedBitSet>,
}

#[derive(Clone, Copy, Default)]
struct SourceCounts {
    nonzero: u16,
    changed: u16,
    resized: u16,
}

impl Selection {
    /// `is_incremental` states that the destinations hold the parity of the sources' base shards.
    pub fn new(surveys: &[Survey], segment_count: usize, is_incremental: bool) -> Self {
        let mut counts = vec![SourceCounts::default(); segment_count];
        for (state, indexes) in surveys.iter().flat_map(|survey| survey.iterate_runs(segment_count))
        {
            for count in &mut counts[indexes] {
                count.nonzero += u16::from(!state.is_zero);
                count.changed += u16::from(state.change != Change::None);
                count.resized += u16::from(state.change == Change::Length);
            }
        }
        let choose_method = |SourceCounts { nonzero, changed, resized }| {
            let has_base = is_incremental && resized == 0;
            match (nonzero, changed) {
                (0, _) => Method::Clear,
                (_, 0) if has_base => Method::Retain,
                _ if has_base && 4 * changed <= MAX_DELTA_INPUT_QUARTERS * nonzero => Method::Delta,
                _ => Method::Encode,
            }
        };
        let methods: Vec<_> = counts.into_iter().map(choose_method).collect();
        let select_inputs = |survey: &Survey| {
            let mut inputs = FixedBitSet::with_capacity(segment_count);
            for (state, indexes) in survey.iterate_runs(segment_count) {
                inputs.extend(indexes.filter(|&index| match methods[index] {
                    Method::Encode => !state.is_zero,
                    Method::Delta => state.change != Change::None,
                    Method::Retain | Method::Clear => false,
                }));
            }
            inputs
        };
        Self { inputs: surveys.iter().map(select_inputs).collect(), methods }
    }
}
