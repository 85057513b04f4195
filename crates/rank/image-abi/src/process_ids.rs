//! The ids by which the application knows its processes after a restore.

use serde::{Deserialize, Serialize};

/// It is added to the id of a new thread or process that could equal a saved id. Linux's ids are below it.
pub const GENERATION_ID_STEP: i32 = 1 << 22;

/// The id that the application has for a process, and the kernel's id of its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessIdChange {
    pub old: i32,
    pub new: i32,
    /// Whether all processes of the rank's tree know this change. They then never see `old` as the id of
    /// another process.
    pub is_in_tree: bool,
}

/// Returns the application's id for `kernel_id`.
pub fn find_application_id(changes: &[ProcessIdChange], kernel_id: i32) -> i32 {
    if let Some(change) = changes.iter().find(|change| change.new == kernel_id) {
        return change.old;
    }
    let is_taken = |id: &i32| changes.iter().any(|change| change.is_in_tree && change.old == *id);
    let mut candidates =
        std::iter::successors(Some(kernel_id), |id| id.checked_add(GENERATION_ID_STEP));
    candidates.find(|id| !is_taken(id)).unwrap_or(kernel_id)
}

/// Reverses [`find_application_id`], except for the changes outside the tree.
pub fn find_tree_kernel_id(changes: &[ProcessIdChange], application_id: i32) -> Option<i32> {
    let change = changes.iter().find(|change| change.is_in_tree && change.old == application_id);
    change.map(|change| change.new).or_else(|| {
        let id = application_id % GENERATION_ID_STEP;
        (id != application_id && find_application_id(changes, id) == application_id).then_some(id)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_of_new_processes_differ_from_all_saved_ones_and_lead_back() {
        let pairs = [(3, 5), (5, 8), (4, 4), (6, 2), (6 + GENERATION_ID_STEP, 9)];
        let changes = pairs.map(|(old, new)| ProcessIdChange { old, new, is_in_tree: true });
        let mut application_ids = std::collections::HashSet::new();
        for kernel_id in 1..12 {
            let id = find_application_id(&changes, kernel_id);
            assert!(application_ids.insert(id), "{kernel_id} has the id {id} of another process");
            assert_eq!(find_tree_kernel_id(&changes, id).unwrap_or(id), kernel_id);
        }
        assert_eq!(find_application_id(&changes, 6), 6 + 2 * GENERATION_ID_STEP);
        assert_eq!(find_tree_kernel_id(&changes, 7 + GENERATION_ID_STEP), None);
    }
}
