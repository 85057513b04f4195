//! The bindings of Open MPI's `libmpi_mpifh` that use a field of an object or a private function.
//!
//! Each compiler's spelling of a name is an alias of `ompi_NAME_f`, and `mpi_f08` calls that too.

use super::arguments::{forward_call, write_error_code};
use super::callbacks::{self, create_error_handler, create_operation};
use super::{Replacements, define_replacements, info, refuse_call};
use crate::abi::Kind::{self, Communicator, Datatype, Window};
use crate::abi::Language::{self, Fortran, LegacyFortran};
use crate::call::Argument;
use crate::conversion::convert_from_fortran;
use crate::function::Function::*;
use crate::{attribute, generalized};

fn read_value(argument: Argument, language: Language) -> usize {
    // SAFETY: `argument` points to a value of this type.
    unsafe {
        if language == LegacyFortran { argument.read::<i32>() as usize } else { argument.read() }
    }
}

fn create_keyval(language: Language, arguments: &[Argument]) {
    let &[copy, delete, result, extra_state, code, ..] = arguments else { unreachable!() };
    let extra_state = read_value(extra_state, language);
    // SAFETY: `result` is an output argument of this type.
    unsafe {
        result.write(attribute::create_keyval(
            copy.get_word(),
            delete.get_word(),
            extra_state,
            language,
        ))
    };
    write_error_code(code, 0);
}

fn set_attribute(kind: Kind, language: Language, arguments: &[Argument]) {
    let &[handle, keyval, value, code, ..] = arguments else { unreachable!() };
    // SAFETY: `handle` points to a value of this type.
    let (handle, value) =
        (convert_from_fortran(kind, unsafe { handle.read() }), read_value(value, language));
    // SAFETY: `keyval` points to a value of this type.
    write_error_code(
        code,
        callbacks::set_attribute(kind, handle, unsafe { keyval.read() }, value, language),
    );
}

fn get_attribute(kind: Kind, language: Language, arguments: &[Argument]) {
    let &[handle, keyval, result, flag, code, ..] = arguments else { unreachable!() };
    // SAFETY: `handle` points to a value of this type.
    let object = (kind, convert_from_fortran(kind, unsafe { handle.read() }));
    let write_value = |value| match language {
        // SAFETY: `result` is an output argument of this type.
        LegacyFortran => unsafe { result.write(value as i32) },
        // SAFETY: `result` is an output argument of this type.
        _ => unsafe { result.write(value) },
    };
    write_error_code(
        code,
        // SAFETY: `keyval` points to a value of this type.
        callbacks::get_attribute(object, unsafe { keyval.read() }, language, flag, write_value),
    );
}

fn start_generalized_request(arguments: &[Argument]) {
    forward_call(Grequest_start, arguments);
    // SAFETY: argument 4 points to a value of this type.
    generalized::use_fortran_callbacks(unsafe { arguments[4].read::<u32>() as usize });
}

pub(super) fn list_replacements() -> Replacements {
    define_replacements! { |arguments|
        "ompi_comm_create_keyval_f" | "ompi_type_create_keyval_f" | "ompi_win_create_keyval_f" =>
            create_keyval(Fortran, arguments),
        "ompi_keyval_create_f" => create_keyval(LegacyFortran, arguments),
        "ompi_attr_put_f" => set_attribute(Communicator, LegacyFortran, arguments),
        "ompi_comm_set_attr_f" => set_attribute(Communicator, Fortran, arguments),
        "ompi_type_set_attr_f" => set_attribute(Datatype, Fortran, arguments),
        "ompi_win_set_attr_f" => set_attribute(Window, Fortran, arguments),
        "ompi_attr_get_f" => get_attribute(Communicator, LegacyFortran, arguments),
        "ompi_comm_get_attr_f" => get_attribute(Communicator, Fortran, arguments),
        "ompi_type_get_attr_f" => get_attribute(Datatype, Fortran, arguments),
        "ompi_win_get_attr_f" => get_attribute(Window, Fortran, arguments),
        "ompi_comm_create_errhandler_f" | "ompi_file_create_errhandler_f" | "ompi_win_create_errhandler_f" =>
            create_error_handler(arguments),
        "ompi_op_create_f" => create_operation(Fortran, arguments),
        "ompi_grequest_start_f" => start_generalized_request(arguments),
        "ompi_info_get_f" => info::get_value(arguments),
        "ompi_info_get_string_f" => info::get_value_and_length(arguments),
        "ompi_info_get_nthkey_f" => info::get_key(arguments),

        "ompi_wait_f" => forward_call(Wait, arguments),
        "ompi_test_f" => forward_call(Test, arguments),
        "ompi_waitall_f" => forward_call(Waitall, arguments),
        "ompi_testall_f" => forward_call(Testall, arguments),
        "ompi_waitany_f" => forward_call(Waitany, arguments),
        "ompi_testany_f" => forward_call(Testany, arguments),
        "ompi_waitsome_f" => forward_call(Waitsome, arguments),
        "ompi_testsome_f" => forward_call(Testsome, arguments),
        "ompi_request_free_f" => forward_call(Request_free, arguments),
        "ompi_group_difference_f" => forward_call(Group_difference, arguments),
        "ompi_group_excl_f" => forward_call(Group_excl, arguments),
        "ompi_group_incl_f" => forward_call(Group_incl, arguments),
        "ompi_group_intersection_f" => forward_call(Group_intersection, arguments),
        "ompi_group_range_excl_f" => forward_call(Group_range_excl, arguments),
        "ompi_group_range_incl_f" => forward_call(Group_range_incl, arguments),
        "ompi_group_union_f" => forward_call(Group_union, arguments),
        "ompi_type_match_size_f" => forward_call(Type_match_size, arguments),
        "ompi_alltoallw_f" => forward_call(Alltoallw, arguments),
        "ompi_iallgatherv_f" => forward_call(Iallgatherv, arguments),
        "ompi_ialltoallv_f" => forward_call(Ialltoallv, arguments),
        "ompi_ialltoallw_f" => forward_call(Ialltoallw, arguments),
        "ompi_igatherv_f" => forward_call(Igatherv, arguments),
        "ompi_ireduce_scatter_f" => forward_call(Ireduce_scatter, arguments),
        "ompi_iscatterv_f" => forward_call(Iscatterv, arguments),
        "ompi_ineighbor_allgatherv_f" => forward_call(Ineighbor_allgatherv, arguments),
        "ompi_ineighbor_alltoallv_f" => forward_call(Ineighbor_alltoallv, arguments),
        "ompi_ineighbor_alltoallw_f" => forward_call(Ineighbor_alltoallw, arguments),
        "ompi_allgatherv_init_f" => forward_call(Allgatherv_init, arguments),
        "ompi_alltoallv_init_f" => forward_call(Alltoallv_init, arguments),
        "ompi_alltoallw_init_f" | "ompix_alltoallw_init_f" => forward_call(Alltoallw_init, arguments),
        "ompi_gatherv_init_f" => forward_call(Gatherv_init, arguments),
        "ompi_reduce_scatter_init_f" => forward_call(Reduce_scatter_init, arguments),
        "ompi_scatterv_init_f" => forward_call(Scatterv_init, arguments),
        "ompi_neighbor_allgatherv_init_f" => forward_call(Neighbor_allgatherv_init, arguments),
        "ompi_neighbor_alltoallv_init_f" => forward_call(Neighbor_alltoallv_init, arguments),
        "ompi_neighbor_alltoallw_init_f" | "ompix_neighbor_alltoallw_init_f" => forward_call(Neighbor_alltoallw_init, arguments),

        "ompi_register_datarep_f" => refuse_call("MPI_Register_datarep"),
        "ompi_comm_create_from_group_f" => refuse_call("MPI_Comm_create_from_group"),
        "ompi_intercomm_create_from_groups_f" => refuse_call("MPI_Intercomm_create_from_groups"),
        "ompi_session_create_errhandler_f" => refuse_call("MPI_Session_create_errhandler"),
        // These are private functions of `libmpi`, which only a binding that is not listed can reach.
        "ompi_attr_create_keyval" | "ompi_attr_create_keyval_aint" | "ompi_attr_create_keyval_fint"
            | "ompi_attr_get_aint" | "ompi_attr_get_fint" | "ompi_attr_set_aint" | "ompi_attr_set_fint" =>
            refuse_call("an attribute function of Open MPI's Fortran or C++ bindings"),
        "ompi_errhandler_create" | "ompi_errhandler_invoke" =>
            refuse_call("an error handler function of Open MPI's Fortran or C++ bindings"),
        "ompi_op_set_cxx_callback" => refuse_call("MPI::Op::Init of the C++ bindings"),
        "ompi_datatype_match_size" => refuse_call("MPI_Type_match_size of an unknown Fortran library"),
        "ompi_info_get" | "ompi_info_get_nthkey" | "ompi_info_get_valuelen" =>
            refuse_call("an info function of an unknown Fortran library"),
    }
}
