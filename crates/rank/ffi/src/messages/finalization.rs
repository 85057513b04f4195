//! Applies [`rank_library::raw::finalization`] to the MPI library of a program with regions.
//!
//! The delete callbacks of `MPI_COMM_SELF` can still communicate in `MPI_Finalize`. MPICH calls those
//! of `MPI_COMM_WORLD` after them, so the barriers run in one of these.

use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;

use rank_library::raw::finalization::{skip_disconnection, stop_progress_together};

use super::imports::{Import, find_object_path, list_imports};
use super::scope::Scope;
use crate::world::{MPICH_COMM_WORLD, Probe};

pub(super) const DISCONNECTION_NAME: &str = "ucp_disconnect_nb";

type DeleteCallback = extern "C" fn(c_int, c_int, usize, &Finalization) -> c_int;
type CreateKeyval =
    unsafe extern "C" fn(usize, DeleteCallback, &mut c_int, &'static Finalization) -> c_int;
type SetAttribute = unsafe extern "C" fn(usize, c_int, usize) -> c_int;
type FreeKeyval = unsafe extern "C" fn(&mut c_int) -> c_int;

struct Finalization {
    probe: Probe,
    disconnections: Vec<Import>,
}

/// Call it directly before `MPI_Finalize` of MPICH, whose library contains `function_address`. It does
/// nothing without UCX, or a second time.
pub(super) fn prepare_finalization(function_address: usize) -> Option<()> {
    static FINALIZATION: OnceLock<Finalization> = OnceLock::new();
    let library_path = find_object_path(function_address)?;
    let mut disconnections = list_imports(|path| path == &*library_path);
    disconnections.retain(|import| import.name == DISCONNECTION_NAME);
    disconnections.first()?;
    let scope = Scope::new(&library_path);
    // SAFETY: the functions have these signatures, and MPI is active. A null copy callback is
    // `MPI_COMM_NULL_COPY_FN`. An attribute keeps its freed keyval.
    unsafe {
        let create_keyval =
            transmute::<usize, CreateKeyval>(scope.find_symbol("PMPI_Comm_create_keyval")?);
        let set_attribute =
            transmute::<usize, SetAttribute>(scope.find_symbol("PMPI_Comm_set_attr")?);
        let free_keyval =
            transmute::<usize, FreeKeyval>(scope.find_symbol("PMPI_Comm_free_keyval")?);
        let probe = transmute::<usize, Probe>(scope.find_symbol("PMPI_Iprobe")?);
        FINALIZATION.set(Finalization { probe, disconnections }).ok()?;
        let mut keyval = 0;
        create_keyval(0, skip_flush, &mut keyval, FINALIZATION.get()?);
        set_attribute(MPICH_COMM_WORLD, keyval, 0);
        free_keyval(&mut keyval);
    }
    Some(())
}

extern "C" fn skip_flush(_: c_int, _: c_int, _: usize, finalization: &Finalization) -> c_int {
    let make_progress = || {
        // SAFETY: MPI is still active. The call receives nothing, and a status has at most 64 bytes.
        unsafe { (finalization.probe)(0, 0, MPICH_COMM_WORLD, &mut 0, &mut [0; 8]) };
    };
    // An error means that the generation has ended, which `MPI_Finalize` finds out too.
    if stop_progress_together(make_progress).unwrap_or(false) {
        for import in &finalization.disconnections {
            // SAFETY: the library is running, and the signatures agree.
            let _ = unsafe { import.word.write(skip_disconnection as *const () as usize) };
        }
    }
    0
}
