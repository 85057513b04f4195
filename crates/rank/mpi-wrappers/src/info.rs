//! The content of info objects.

use std::ffi::{CStr, CString};

use crate::abi::{Kind, RealHandle};
use crate::call::{Parameter, RealCall};
use crate::function::Function;
use crate::require_real;

/// More than `MPI_MAX_INFO_KEY` of every library.
const KEY_CAPACITY: usize = 257;
/// A drain probes with wildcards. A library may ignore these hints, so the wrappers do.
const WILDCARD_ASSERTIONS: [&CStr; 2] = [c"mpi_assert_no_any_source", c"mpi_assert_no_any_tag"];

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Hints(pub Vec<(CString, CString)>);

/// An info object of the lower half that is freed with this value.
pub struct TemporaryInfo(pub RealHandle);

impl Drop for TemporaryInfo {
    fn drop(&mut self) {
        require_real!(Info_free, &mut self.0);
    }
}

impl Hints {
    /// `info` may be the real null handle.
    pub fn read(info: RealHandle) -> Self {
        match info == Kind::Info.get_real_null() {
            true => Self::default(),
            false => Self::read_with(info, |function, words| function.require(words)),
        }
    }

    pub(crate) fn read_with(info: usize, call: impl Fn(Function, &[usize])) -> Self {
        let convert =
            |bytes: &[u8]| CStr::from_bytes_until_nul(bytes).unwrap_or_default().to_owned();
        let mut key_count = 0_i32;
        call(Function::Info_get_nkeys, &[info, &raw mut key_count as usize]);
        let hints = (0..key_count as usize).map(|index| {
            let (mut key, mut length, mut flag) = ([0_u8; KEY_CAPACITY], 0_i32, 0_i32);
            let (key_address, flag) = (key.as_mut_ptr() as usize, &raw mut flag as usize);
            call(Function::Info_get_nthkey, &[info, index, key_address]);
            call(Function::Info_get_valuelen, &[info, key_address, &raw mut length as usize, flag]);
            let mut value = vec![0_u8; length as usize + 2];
            call(
                Function::Info_get,
                &[info, key_address, length as usize + 1, value.as_mut_ptr() as usize, flag],
            );
            (convert(&key), convert(&value))
        });
        Self(hints.collect())
    }

    /// Reads the hints of an object with `MPI_Comm_get_info` or one of its counterparts.
    pub fn read_from_object(function: Function, object: RealHandle) -> Self {
        let mut info = TemporaryInfo(0);
        require_real!(function, object, &mut info.0);
        Self::read(info.0)
    }

    pub fn find_value(&self, key: &CStr) -> Option<&CStr> {
        self.0.iter().find(|(other, _)| **other == *key).map(|(_, value)| &**value)
    }

    pub fn create_real(&self) -> RealHandle {
        let mut info: RealHandle = 0;
        require_real!(Info_create, &mut info);
        // Open MPI reports some hints with empty values, which it does not accept.
        for (key, value) in
            self.0.iter().filter(|(_, value)| !value.is_empty() || !crate::abi::is_open_mpi())
        {
            require_real!(Info_set, info, key.as_ptr(), value.as_ptr());
        }
        info
    }

    pub fn create_temporary(&self) -> TemporaryInfo {
        TemporaryInfo(self.create_real())
    }
}

/// Replaces the call's info argument, if necessary. The result must outlive the call.
pub(crate) fn remove_wildcard_assertions(call: &mut RealCall) -> Option<TemporaryInfo> {
    let index = call
        .function
        .get_parameters()
        .iter()
        .position(|&other| other == Parameter::Handle(Kind::Info))?;
    let mut hints = Hints::read(call.words[index]);
    let removed_count =
        hints.0.extract_if(.., |(key, _)| WILDCARD_ASSERTIONS.contains(&&**key)).count();
    (removed_count > 0).then(|| hints.create_temporary()).inspect(|info| call.words[index] = info.0)
}
