//! Snapshots that share slots: their isolation from later copies, and the memory that they take.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use respare_coding::{SEGMENT_BYTES, gather_into_slots};
use respare_shard::{BufferPool, Mapping, Part, PartLabel, SlotList, SlotLoan};
use respare_types::Rank;

fn create_state(segment_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; segment_count * SEGMENT_BYTES - 5];
    SmallRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes
}

fn get_slots(part: &Part) -> &Arc<SlotList> {
    part.get_slot_list().unwrap()
}

fn lend_slots(base: Option<&Part>, length: usize) -> SlotLoan {
    let loan = base.and_then(|base| get_slots(base).lend_slots(length).unwrap());
    loan.unwrap_or_else(|| SlotLoan::from_buffer(BufferPool::new().acquire(length, None).unwrap()))
}

/// Does what a rank does with `loan`.
fn copy_state(loan: SlotLoan, state: &[u8]) -> Part {
    let (description, file) = loan.describe_store();
    // SAFETY: nothing else accesses the store during the copy.
    let mut store = unsafe { Mapping::new_sparse(file, description.length, 0) }.unwrap();
    let table = gather_into_slots(state.chunks(50_000), &mut store, &loan.create_offer(), 2);
    Part::from_loan(PartLabel::Snapshot(Rank(0)), loan, state.len(), table)
}

fn save_state(base: Option<&Part>, state: &[u8]) -> Part {
    copy_state(lend_slots(base, state.len()), state)
}

fn count_allocated_slots(part: &Part) -> usize {
    let (_, file) = get_slots(part).describe_store();
    rustix::fs::fstat(file).unwrap().st_blocks as usize * 512 / SEGMENT_BYTES
}

#[test]
fn every_held_snapshot_survives_later_copies_aborts_and_late_writers() {
    let mut random = SmallRng::seed_from_u64(2);
    let mut state = create_state(20);
    let mut saved = (save_state(None, &state), state.clone());
    let (mut held, mut late_loans) = (Vec::new(), Vec::new());
    for _ in 0..300 {
        let probability = [0.0, 0.1, 1.0][random.random_range(0..3)];
        for segment in state.chunks_mut(SEGMENT_BYTES) {
            match (random.random_bool(probability), random.random_bool(0.2)) {
                (true, true) => segment.fill(0),
                (true, false) => segment[random.random_range(0..segment.len())] ^= 1,
                (false, _) => {}
            }
        }
        if random.random_bool(0.1) {
            state.resize(random.random_range(1..40 * SEGMENT_BYTES), 7);
        }
        let new = (save_state(Some(&saved.0), &state), state.clone());
        match random.random_range(0..8) {
            0 => held.push(new),
            1 => held.push(std::mem::replace(&mut saved, new)),
            2 => late_loans.push((lend_slots(Some(&saved.0), state.len()), state.len())),
            3 if random.random_bool(0.2) => get_slots(&saved.0).retire_store(),
            _ => saved = new,
        }
        if let Some((loan, length)) = late_loans.pop_if(|_| random.random_bool(0.3)) {
            copy_state(loan, &vec![9; length]);
        }
        held.retain(|_| random.random_bool(0.8));
        for (part, expected) in held.iter().chain([&saved]) {
            assert!(part.read_verified().unwrap() == *expected);
        }
    }
}

#[test]
fn memory_follows_the_changed_fraction_and_stays_flat() {
    let mut state = create_state(128);
    let mut saved = save_state(None, &state);
    // The second phase outgrows the allocation, and the third leaves constant segments above it.
    for (changed_count, epoch_count) in [(32, 1000), (128, 21), (8, 60)] {
        for epoch in 0..epoch_count {
            let indexes = (0..changed_count).map(|offset| (offset + epoch % 5 * 11) % 128);
            indexes.for_each(|index| state[index * SEGMENT_BYTES] ^= 1);
            saved = save_state(Some(&saved), &state);
            if epoch >= epoch_count.min(45) - 1 {
                let slot_count = count_allocated_slots(&saved);
                assert!(slot_count <= 128 + changed_count + 4, "{slot_count} in epoch {epoch}");
            }
        }
        assert!(saved.read_verified().unwrap() == state);
    }
    get_slots(&saved).retire_store();
    assert_eq!(count_allocated_slots(&saved), 128);
}

#[test]
fn corrupt_segment_of_the_base_is_not_shared() {
    let state = create_state(4);
    let base = save_state(None, &state);
    let (file, offset) = base.locate_in_file(SEGMENT_BYTES).unwrap();
    rustix::io::pwrite(file, &[!state[SEGMENT_BYTES]], offset as u64).unwrap();
    let new = save_state(Some(&base), &state);
    assert!(base.read_verified().is_err() && new.read_verified().unwrap() == state);
    let pairs = get_slots(&base).get_slots().iter().zip(get_slots(&new).get_slots());
    assert_eq!(Vec::from_iter(pairs.map(|(old, new)| old == new)), [true, false, true, true]);
}
