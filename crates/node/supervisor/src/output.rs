//! Connects the output service to the supervisor.

use std::io;

use respare_shard::{PartLabel, Shard};
use respare_staging::{OutputConfig, OutputEvent, OutputService};
use respare_types::Epoch;
use respare_types::ranks::{RankEvent, RankFailure, RankFailureKind};

use crate::SupervisorConfig;
use crate::event_loop::{Context, Input, InputSender, TaskResult};
use crate::generation::Worker;

pub(crate) fn spawn_output_service(
    config: &SupervisorConfig,
    inputs: InputSender,
) -> io::Result<OutputService> {
    let config = OutputConfig {
        output_directory: config.output_directory.clone(),
        job_id: config.job,
        launch_directory: config.launch_directory.clone(),
        unprotected_directories: [
            &config.unprotected_directories[..],
            &[std::path::absolute(&config.ram_directory)?],
        ]
        .concat(),
        ram_directory: config.ram_directory.clone(),
        stdout_sink: Some(config.stdout_sink.clone()),
    };
    OutputService::spawn(config, move |event| inputs.send(Input::Output(event)))
}

impl Worker {
    pub(crate) fn handle_output_event(&mut self, event: OutputEvent) {
        match event {
            OutputEvent::Sealed { epoch, stall, record } => {
                self.report_snapshot(epoch, stall, record)
            }
            OutputEvent::WritesSampled { generation, sample } => {
                self.context.emit_event(RankEvent::WritesSampled { generation, sample })
            }
            OutputEvent::Published { .. }
            | OutputEvent::PublicationFailed(_)
            | OutputEvent::EpochRequested
            | OutputEvent::Fatal(_)
            | OutputEvent::Panicked => {
                unreachable!("the event loop handles events that need no generation")
            }
            OutputEvent::Allgather { generation, .. }
            | OutputEvent::RoundFailed { generation, .. }
                if generation != self.plan.generation => {}
            OutputEvent::RoundFailed { message, kind, .. } => {
                self.has_output_failed |= kind == RankFailureKind::OutputFailed;
                self.emit_failure(RankFailure {
                    ending: None,
                    rank: self.ranks[0].rank,
                    kind,
                    description: format!("cannot have its output saved: {message}"),
                })
            }
            OutputEvent::Allgather { generation, key, contribution, messages } => {
                let on_result = self.context.output.borrow().get_allgather_callback(generation);
                let (exchange, rank) = (self.exchange.clone(), self.ranks[0].rank);
                self.spawn_task(async move {
                    match exchange.allgather_with_messages(&key, contribution, messages).await {
                        Ok(results) => on_result(results.into_iter().map(Vec::from).collect()),
                        Err(error) => {
                            let description = format!("cannot coordinate its output: {error}");
                            let kind = RankFailureKind::Crashed;
                            return TaskResult::Failed(RankFailure {
                                ending: None,
                                rank,
                                kind,
                                description,
                            });
                        }
                    }
                    TaskResult::Finished
                });
            }
        }
    }
}

impl Context {
    pub(crate) fn publish_output(&self, epoch: Epoch, worker_index: u32, shard: &Shard) {
        let part = shard.find_part(&PartLabel::Output).expect("a worker shard has a record");
        match part.read_verified() {
            Ok(record) => self.output.borrow().publish(epoch, worker_index, record),
            Err(_) => self.emit_event(RankEvent::ShardLost { epoch }),
        }
    }
}
