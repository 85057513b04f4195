//! What a cut and a restore do with windows. Each step is collective for the window's ranks.

use super::Memory;
use crate::abi::{Handle, Kind, RealHandle};
use crate::call::require_recreated;
use crate::cut::Extension;
use crate::function::Function;
use crate::reentry::get_communicator_id;
use crate::require_real;
use crate::state::State;

pub(crate) struct Windows;

/// Returns each window with its real communicator, in an order on which all ranks agree.
fn list_windows(state: &State) -> Vec<(Handle, RealHandle)> {
    let handles =
        state.windows.sort_handles(|window| Some(get_communicator_id(state, window.communicator)));
    let get_communicator =
        |handle| state.get_real(Kind::Communicator, state.windows[handle].communicator);
    handles.into_iter().map(|handle| (handle, get_communicator(handle))).collect()
}

impl Extension for Windows {
    fn save_state(&self, state: &mut State) -> Result<(), String> {
        for (handle, communicator) in list_windows(state) {
            let window = &mut state.windows[handle];
            if std::mem::take(&mut window.has_pending_operations) {
                require_real!(Win_flush_all, window.real);
            }
            // After this, no operation is pending, and no thread of any member stores to the window.
            require_real!(Barrier, communicator);
            require_real!(Win_sync, window.real);
            window.locks.save_counters();
            let rank = window.rank;
            if let Memory::Shared(memory) = &mut window.memory {
                memory.save_share(rank);
            }
        }
        Ok(())
    }

    fn resume(&self, state: &mut State, is_restored: bool) {
        for (handle, communicator) in list_windows(state) {
            let window = &mut state.windows[handle];
            if is_restored {
                window.real =
                    require_recreated(Function::Win_create, window.create_real(communicator));
                if let Memory::Shared(memory) = &window.memory {
                    memory.restore_share(window.rank);
                }
            }
            // No rank may access the memory of one that is still saving or restoring it.
            require_real!(Barrier, communicator);
        }
    }
}
