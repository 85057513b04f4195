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

/// Returns `text` with `new_path` for each occurrence of the whole absolute `path`.
fn replace_path(text: &[u8], path: &[u8], new_path: &[u8]) -> Vec<u8> {
    const SEPARATORS: &[u8] = b":,;= ";
    let (mut result, mut index) = (Vec::new(), 0);
    while index < text.len() {
        let is_start =
            path.starts_with(b"/") && (index == 0 || SEPARATORS.contains(&text[index - 1]));
        let is_end =
            |rest: &[u8]| rest.first().is_none_or(|it| *it == b'/' || SEPARATORS.contains(it));
        if is_start && text[index..].strip_prefix(path).is_some_and(is_end) {
            result.extend(new_path);
            index += path.len();
        } else {
            result.push(text[index]);
            index += 1;
        }
    }
    result
}

/// Returns whether a value in `changes` contains the path in `variable`, as `$SPOOL/shm` does.
pub fn is_source_variable(variable: &CStr, changes: &[(CString, Option<CString>)]) -> bool {
    let path = split_variable(variable).1.to_bytes();
    let mut values = changes.iter().flat_map(|(_, value)| value).map(CString::as_bytes);
    values.any(|value| replace_path(value, path, b"") != value)
}

/// Replaces the path of each of `sources` in `value` by the one that it has among `current_variables`.
pub fn update_derived_value(
    value: &mut CString,
    sources: &[CString],
    current_variables: &[CString],
) {
    for (name, path) in sources.iter().map(|source| split_variable(source)) {
        if let Some(new_path) = find_value(current_variables, name) {
            let bytes = replace_path(value.as_bytes(), path.to_bytes(), new_path.to_bytes());
            *value = CString::new(bytes).expect("no part has a zero byte");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn derived_value_follows_whole_paths_only() {
        let sources = [c"SPOOL=/spool/1".to_owned(), c"STEP=1".to_owned()];
        let mut value = c"/spool/1/shm:/spool/10:/other/spool/1:1:/spool/1".to_owned();
        let changes = [(c"PATHS".to_owned(), Some(value.clone()))];
        assert_eq!(sources.each_ref().map(|it| is_source_variable(it, &changes)), [true, false]);
        update_derived_value(&mut value, &sources, &[c"SPOOL=/new".into(), c"STEP=2".into()]);
        assert_eq!(&*value, c"/new/shm:/spool/10:/other/spool/1:1:/new");
    }
}
