//! Workers agree on each round, whichever epochs they abort or miss.

use proptest::prelude::*;
use respare_types::Epoch;

use crate::rounds::{Action, Contribution, Round, Rounds, Usages};

const WORKER_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Participation {
    Misses,
    Aborts,
    SealsThenAborts,
}

struct Worker {
    rounds: Rounds,
    /// The round and the abstention sent to the exchange in progress; `Some(None)` confirms.
    sent: Option<Option<(Round, bool)>>,
    worked_rounds: Vec<Round>,
}

/// Starts what can start, and completes exchanges while every worker has contributed.
fn run_exchanges(workers: &mut [Worker]) {
    loop {
        for worker in workers.iter_mut() {
            if let Some(round) = worker.rounds.get_next_round() {
                worker.sent = Some(Some((round, worker.rounds.start_round())));
            }
        }
        let Some(sent) = workers.iter().map(|worker| worker.sent).collect::<Option<Vec<_>>>()
        else {
            return;
        };
        assert!(sent.iter().all(|other| other.is_some() == sent[0].is_some()));
        for worker in workers.iter_mut() {
            let contributions = sent.iter().flatten().map(|&(round, is_abstention)| Contribution {
                round,
                is_abstention,
                has_work: true,
                has_new_renames: false,
                has_writers: false,
                usages: Usages::new(),
            });
            worker.sent = None;
            if let Action::Work(round, _) = worker.rounds.complete_exchange(contributions.collect())
            {
                assert!(!worker.rounds.may_use_files(false, Epoch(0)));
                worker.worked_rounds.push(round);
                worker.sent = Some(None);
            }
        }
    }
}

proptest! {
    #[test]
    fn workers_agree_and_finish_the_saved_epoch(aborted_epochs in prop::collection::vec(
        prop::array::uniform3(prop::sample::select(
            [Participation::Misses, Participation::Aborts, Participation::SealsThenAborts].to_vec()
        )),
        0..6,
    )) {
        let create_worker = |_| Worker { rounds: Rounds::new(true), sent: None, worked_rounds: Vec::new() };
        let mut workers: [Worker; WORKER_COUNT] = std::array::from_fn(create_worker);
        for (epoch, participations) in (1..).map(Epoch).zip(&aborted_epochs) {
            for (worker, participation) in workers.iter_mut().zip(participations) {
                if let Participation::SealsThenAborts = participation {
                    worker.rounds.add_seal(epoch);
                }
            }
            run_exchanges(&mut workers);
            for (worker, participation) in workers.iter_mut().zip(participations) {
                if !matches!(participation, Participation::Misses) {
                    worker.rounds.abort_seal(epoch);
                }
            }
            run_exchanges(&mut workers);
        }
        let saved_epoch = Epoch(aborted_epochs.len() as u64 + 1);
        workers.iter_mut().for_each(|worker| worker.rounds.add_seal(saved_epoch));
        run_exchanges(&mut workers);
        for worker in &workers {
            prop_assert_eq!(&worker.worked_rounds, &workers[0].worked_rounds);
            prop_assert_eq!(worker.worked_rounds.last(), Some(&Round::Seal(saved_epoch)));
            prop_assert!(worker.rounds.may_use_files(false, saved_epoch));
        }
    }
}

#[test]
fn open_files_are_listed_again_after_a_rename() {
    let mut rounds = Rounds::new(false);
    rounds.add_seal(Epoch(1));
    for has_new_renames in [true, false] {
        let round = rounds.get_next_round().unwrap();
        rounds.start_round();
        let contributions =
            [(has_new_renames, false), (false, true)].map(|(has_new_renames, has_writers)| {
                Contribution {
                    round,
                    is_abstention: false,
                    has_work: true,
                    has_new_renames,
                    has_writers,
                    usages: Usages::new(),
                }
            });
        let action = rounds.complete_exchange(contributions.into());
        assert_eq!(matches!(action, Action::Nothing), has_new_renames);
        assert!(!rounds.may_use_files(false, Epoch(1)));
    }
}
