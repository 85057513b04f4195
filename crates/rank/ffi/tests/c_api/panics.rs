//! A panic in a thread of an agent costs that node, and no other.

use std::fs;

use anyhow::{Context, Result, ensure};
use respare_driver::{Event, Rank};

use crate::support::{TIMEOUT, Workspace, wait_for_recovery, wait_for_saved_step};

#[test]
fn panic_of_an_agent_thread_fences_only_its_node() -> Result<()> {
    let workspace = Workspace::create()?;
    let options = ["-shared".as_ref(), "-fPIC".as_ref(), "-Wl,--as-needed".as_ref()];
    let library = workspace.compile_with("cc", &options, "broken_clock.c")?;
    let command =
        workspace.create_job(workspace.compile_program("mpicc.openmpi", "reductions.c")?, 3)?;
    let reference = command.clone().with_option("--checkpoint-interval", "never").run(TIMEOUT)?;
    let mut command = command.with_variable("BROKEN_CLOCKS", workspace.get_path("."));
    let script = format!(r#"LD_PRELOAD="$LD_PRELOAD {}" exec "$@""#, library.display());
    command.launcher.insert(0, workspace.write_script(&script)?.into());
    let mut job = workspace.start_throttled(&command.with_flag("--replace-nodes"))?;

    let mut expected_nodes = Vec::new();
    for (index, thread_name) in (0..).zip(["respare-ranks", "respare-data", "output", "respare"]) {
        wait_for_saved_step(&mut job, 1)?;
        let node = job.get_cluster().ranks[&Rank(index % 3)].node;
        let pid = job.get_cluster().nodes[&node].pid.context("the node has no pid")?;
        fs::write(workspace.get_path(&format!("{pid}-{thread_name}")), [])?;
        wait_for_recovery(&mut job).context(thread_name)?;
        expected_nodes.push(node);
    }
    let result = workspace.finish_throttled(job)?;
    let fenced_nodes = result.events.iter().filter_map(|record| match record.event {
        Event::NodeFenced { node, .. } => Some(node),
        _ => None,
    });
    let stderr = &result.stderr;
    assert_eq!(Vec::from_iter(fenced_nodes), expected_nodes, "{stderr}");
    ensure!(stderr.matches("panicked at").count() >= expected_nodes.len(), "{stderr}");
    result.check_identical(&reference)
}
