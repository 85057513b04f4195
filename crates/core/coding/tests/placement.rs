//! The stability of `update_placement` over sequences of item sets.

use std::collections::BTreeSet;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use respare_coding::update_placement;

proptest! {
    #[test]
    fn items_keep_every_offset_that_still_exists(sets in vec(btree_set(0..60usize, 0..50), 1..6)) {
        let mut previous = Vec::new();
        for set in sets {
            let items = Vec::from_iter(set.iter().copied());
            let runs = items.chunk_by(|left, right| left + 1 == *right && right % 7 != 0);
            let current: Vec<_> = runs.map(|run| run[0]..run[0] + run.len()).collect();
            let placement = update_placement(&previous, &current);
            let placed: Vec<_> = placement.iter().cloned().flatten().collect();
            prop_assert_eq!(placed.len(), set.len());
            prop_assert_eq!(&BTreeSet::from_iter(placed.iter().copied()), &set);
            for (old_item, new_item) in previous.into_iter().flatten().zip(placed) {
                prop_assert!(old_item == new_item || !set.contains(&old_item));
            }
            prop_assert_eq!(&update_placement(&placement, &current), &placement);
            previous = placement;
        }
    }
}
