//! Environments, as lists of `NAME=VALUE`.

use std::ffi::{CStr, CString};

/// Returns the name and the value.
pub fn split_variable(variable: &CStr) -> (&[u8], &CStr) {
    let bytes = variable.to_bytes();
    let length = bytes.iter().position(|&byte| byte == b'=').unwrap_or(bytes.len());
    (&bytes[..length], &variable[bytes.len().min(length + 1)..])
}

pub fn find_value<'a>(variables: &'a [CString], name: &[u8]) -> Option<&'a CStr> {
    let mut pairs = variables.iter().map(|variable| split_variable(variable));
    pairs.find(|(other, _)| *other == name).map(|(_, value)| value)
}

/// Returns the name and the `current` value of each variable that differs from `initial`.
pub fn list_environment_changes(
    initial: &[CString],
    current: &[CString],
) -> Vec<(CString, Option<CString>)> {
    let changed = current.iter().filter(|variable| !initial.contains(variable));
    let missing = initial.iter().filter(|variable| !current.contains(variable));
    let removed =
        missing.filter(|variable| find_value(current, split_variable(variable).0).is_none());
    let create_change = |variable: &CString| {
        let name = split_variable(variable).0;
        Some((CString::new(name).ok()?, find_value(current, name).map(CStr::to_owned)))
    };
    removed.chain(changed).filter_map(create_change).collect()
}
