//! Process topologies.

use crate::abi::{self, Kind, RealHandle};
use crate::call::{Call, Length};
use crate::state::State;
use crate::{communicator, predefined, require_real};

pub enum Topology {
    None,
    Cartesian {
        sizes: Vec<i32>,
        periods: Vec<i32>,
    },
    Graph {
        offsets: Vec<i32>,
        edges: Vec<i32>,
    },
    /// Each pair is for the sources and for the destinations.
    Distributed {
        ranks: [Vec<i32>; 2],
        weights: [Vec<i32>; 2],
        is_weighted: bool,
    },
}

fn read_kind(communicator: RealHandle) -> i32 {
    let mut kind = 0_i32;
    require_real!(Topo_test, communicator, &mut kind);
    kind
}

fn read_dimension_count(communicator: RealHandle) -> usize {
    let mut count = 0_i32;
    require_real!(Cartdim_get, communicator, &mut count);
    count as usize
}

fn read_degrees(communicator: RealHandle) -> ([usize; 2], bool) {
    let [mut sources, mut destinations, mut is_weighted] = [0_i32; 3];
    require_real!(
        Dist_graph_neighbors_count,
        communicator,
        &mut sources,
        &mut destinations,
        &mut is_weighted
    );
    ([sources as usize, destinations as usize], is_weighted != 0)
}

/// Returns the number of sources or destinations of an all-to-all call.
pub fn count_peers(state: &State, call: Call, direction: Length) -> usize {
    let Ok(handle) = communicator::resolve(state, call.get_handle(Kind::Communicator)) else {
        return 0;
    };
    let communicator = &state.communicators[handle];
    if !call.function.get_name().contains("eighbor_") {
        return communicator.get_peers().len();
    }
    match read_kind(communicator.real) {
        abi::UNDEFINED => 0,
        kind if kind == abi::get_cartesian_topology() => {
            2 * read_dimension_count(communicator.real)
        }
        kind if kind == abi::get_graph_topology() => {
            let mut count = 0_i32;
            require_real!(Graph_neighbors_count, communicator.real, communicator.rank, &mut count);
            count as usize
        }
        _ => read_degrees(communicator.real).0[usize::from(direction == Length::Destinations)],
    }
}

impl Topology {
    pub fn read(communicator: RealHandle) -> Self {
        match read_kind(communicator) {
            abi::UNDEFINED => Self::None,
            kind if kind == abi::get_cartesian_topology() => {
                let count = read_dimension_count(communicator);
                let [mut sizes, mut periods, mut coordinates] = [(); 3].map(|()| vec![0; count]);
                let arrays =
                    [&mut sizes, &mut periods, &mut coordinates].map(|array| array.as_mut_ptr());
                require_real!(Cart_get, communicator, count, arrays[0], arrays[1], arrays[2]);
                Self::Cartesian { sizes, periods }
            }
            kind if kind == abi::get_graph_topology() => {
                let [mut node_count, mut edge_count] = [0_i32; 2];
                require_real!(Graphdims_get, communicator, &mut node_count, &mut edge_count);
                let [mut offsets, mut edges] =
                    [node_count, edge_count].map(|count| vec![0; count as usize]);
                require_real!(
                    Graph_get,
                    communicator,
                    node_count,
                    edge_count,
                    offsets.as_mut_ptr(),
                    edges.as_mut_ptr()
                );
                Self::Graph { offsets, edges }
            }
            _ => {
                let (degrees, is_weighted) = read_degrees(communicator);
                let [mut ranks, mut weights] =
                    [(); 2].map(|()| degrees.map(|degree| vec![0; degree]));
                let [sources, destinations] = ranks.each_mut().map(|array| array.as_mut_ptr());
                let [source_weights, destination_weights] =
                    weights.each_mut().map(|array| array.as_mut_ptr());
                require_real!(
                    Dist_graph_neighbors,
                    communicator,
                    degrees[0],
                    sources,
                    source_weights,
                    degrees[1],
                    destinations,
                    destination_weights
                );
                Self::Distributed { ranks, weights, is_weighted }
            }
        }
    }

    /// Returns a communicator with the ranks of `base`, in their order, and with this topology.
    pub fn apply(&self, base: RealHandle, info: RealHandle) -> Option<RealHandle> {
        let (mut real, is_reordered): (RealHandle, _) = (0, false);
        match self {
            Self::None => return None,
            Self::Cartesian { sizes, periods } => {
                require_real!(
                    Cart_create,
                    base,
                    sizes.len(),
                    sizes.as_ptr(),
                    periods.as_ptr(),
                    is_reordered,
                    &mut real
                );
            }
            Self::Graph { offsets, edges } => {
                require_real!(
                    Graph_create,
                    base,
                    offsets.len(),
                    offsets.as_ptr(),
                    edges.as_ptr(),
                    is_reordered,
                    &mut real
                );
            }
            Self::Distributed { ranks: [sources, destinations], weights, is_weighted } => {
                let [source_weights, destination_weights] =
                    weights.each_ref().map(|weights| match is_weighted {
                        false => predefined::get_real_weights(0),
                        true if weights.is_empty() => predefined::get_real_weights(1),
                        true => weights.as_ptr() as usize,
                    });
                require_real!(
                    Dist_graph_create_adjacent,
                    base,
                    sources.len(),
                    sources.as_ptr(),
                    source_weights,
                    destinations.len(),
                    destinations.as_ptr(),
                    destination_weights,
                    info,
                    is_reordered,
                    &mut real
                );
            }
        }
        Some(real)
    }
}
