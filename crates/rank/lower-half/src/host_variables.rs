//! Applies [`respare_image_abi::host_variables`] to the environment of the lower half.

use std::env;
use std::ffi::CString;

use respare_image_abi::host_variables;
use respare_rank_ipc::HostVariable;

pub(crate) fn find_host_variables(launch_variables: &[CString]) -> Vec<HostVariable> {
    host_variables::find_host_variables(&crate::runtime::list_variables(), launch_variables)
}

/// No other thread of the lower half may use the environment.
pub(crate) fn update_host_variables(variables: &[HostVariable]) {
    for variable in variables {
        if let Ok(value) = env::var(&variable.name)
            && let Some(value) = host_variables::find_current_value(variable, &value)
        {
            // SAFETY: the caller excludes other threads.
            unsafe { env::set_var(&variable.name, value) };
        }
    }
}
