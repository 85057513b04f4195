//! Chooses between an encoding in slices and one in the ranks' waits, by the slowdown that each has caused. The waits
//! gain nothing for a balanced program with short steps, and take longer. See journal/encoding-in-waits.md.

use std::time::Duration;

use respare_types::{Epoch, Generation};
use serde::{Deserialize, Serialize};

/// The samples of each kind whose median counts.
const SAMPLE_COUNT: usize = 3;
/// The first epochs touch new memory, and determine the interval.
const INITIAL_EPOCH_COUNT: u64 = 2;
/// One of this many epochs tries the other kind, since a program changes.
const RETRY_PERIOD: u64 = 16;
/// At the automatic interval, a save that takes this much longer loses as much work to failures as a slowdown.
const SAVE_TIME_DIVISOR: u32 = 55;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Save {
    epoch: Epoch,
    generation: Generation,
    used_waits: bool,
    save_time: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EncodingChoice {
    /// The recent losses in slices and in waits, oldest first.
    losses: [Vec<Duration>; 2],
    /// The next epoch reports its slowdown.
    last_save: Option<Save>,
    save_count: u64,
}

impl EncodingChoice {
    /// Returns whether the next encoding runs in the waits.
    pub fn uses_waits(&self) -> bool {
        let [in_slices, in_waits] = self.losses.each_ref().map(|losses| {
            let mut losses = losses.clone();
            losses.sort_unstable();
            losses.get(losses.len().saturating_sub(1) / 2).copied()
        });
        let is_better =
            in_slices.zip(in_waits).is_none_or(|(in_slices, in_waits)| in_waits < in_slices);
        let is_retry = self.save_count % RETRY_PERIOD == RETRY_PERIOD - 1;
        self.save_count >= INITIAL_EPOCH_COUNT && is_better != is_retry
    }

    /// Call it for each saved epoch. `used_waits` is `None` if its pace was not chosen here.
    pub fn record_save(
        &mut self,
        epoch: Epoch,
        generation: Generation,
        used_waits: Option<bool>,
        save_time: Duration,
        previous_slowdown: Duration,
    ) {
        // The workers measure a slowdown only up to the next epoch of the same generation.
        let is_measured =
            |save: &Save| (save.epoch.0 + 1, save.generation) == (epoch.0, generation);
        if let Some(save) = self.last_save.filter(|save| self.save_count > 1 && is_measured(save)) {
            let losses = &mut self.losses[usize::from(save.used_waits)];
            losses.push(previous_slowdown + save.save_time / SAVE_TIME_DIVISOR);
            losses.drain(..losses.len().saturating_sub(SAMPLE_COUNT));
        }
        self.last_save =
            used_waits.map(|used_waits| Save { epoch, generation, used_waits, save_time });
        self.save_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the epochs from 1 to 36 that use the waits. `get_times` has the milliseconds of an epoch's slowdown
    /// and save in the waits. In slices, those are 400 and 1000.
    fn list_epochs_in_waits(get_times: fn(u64) -> [u64; 2]) -> Vec<u64> {
        let (mut choice, mut previous_slowdown) = (EncodingChoice::default(), Duration::ZERO);
        let epochs = (1..=36).filter(|&epoch| {
            let uses_waits = choice.uses_waits();
            let [slowdown, save_time] =
                if uses_waits { get_times(epoch) } else { [400, 1000] }.map(Duration::from_millis);
            choice.record_save(
                Epoch(epoch),
                Generation(0),
                Some(uses_waits),
                save_time,
                previous_slowdown,
            );
            previous_slowdown = slowdown;
            uses_waits
        });
        epochs.collect()
    }

    #[test]
    fn waits_are_used_only_while_they_lose_less() {
        let expected = (3..=36).filter(|epoch| epoch % 16 != 0);
        assert_eq!(list_epochs_in_waits(|_| [100, 5000]), Vec::from_iter(expected));
        assert_eq!(list_epochs_in_waits(|_| [450, 2000]), [3, 4, 16, 32]);
        assert_eq!(
            list_epochs_in_waits(|_| [350, 9000]),
            [3, 4, 16, 32],
            "the save takes too long"
        );
    }

    #[test]
    fn choice_follows_a_program_that_changes() {
        let epochs = list_epochs_in_waits(|epoch| [if epoch < 8 { 100 } else { 600 }, 5000]);
        assert_eq!(epochs, [3, 4, 5, 6, 7, 8, 9, 10, 16, 32]);
    }
}
