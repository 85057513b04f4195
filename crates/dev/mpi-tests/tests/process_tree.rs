//! The wrapper scripts of a rank, their pipelines and their background processes are part of its image.

use std::net::UdpSocket;

use anyhow::{Result, ensure};
use respare_mpi_tests::{Mpi, Program, get_program_path};

fn wrap_program(mpi: Mpi, script: &str) -> Result<Program> {
    let mut program = Program::compile(mpi, &get_program_path("streams.c"), &[])?;
    program.kill_count = 2;
    program.wrap_in_script(script)
}

/// Returns a program in which `shell` runs `commands`, with `$rank` and `$model` set.
fn create_script(mpi: Mpi, shell: &str, commands: &str) -> Result<Program> {
    let variables = "rank=${OMPI_COMM_WORLD_RANK:-$PMI_RANK} model=$0.wrapped";
    wrap_program(mpi, &format!("#!/usr/bin/env {shell}\n{variables}\n{commands}\n"))
}

fn check_script(shell: &str, commands: &str) -> Result<()> {
    create_script(Mpi::OpenMpi4, shell, commands)?.check_restores()
}

/// A script that ran twice would have two random values, and two process ids.
const VALUES: &str = r#"
directory=$(mktemp -d work.XXXXXX) value=$(od -An -N8 -tx8 /dev/urandom)
exec 3> "$directory/log.$$"
echo "$value" >&3
trap 'echo trap >> "result-$rank"' EXIT
("$model" inheritance; exit 7)
echo "status $?" > "result-$rank"
echo "$value" >&3
uniq -c "$directory/log.$$" | cut -c1-8 >> "result-$rank"
exec 3>&-
rm -r "$directory""#;

const PIPELINE: &str = r#"
seq "$rank" 90000 | "$model" stdin | tee "log-$rank" | tr a-z A-Z
echo "rank $rank: status $?""#;

/// Cuts fall into the shell's forks, its waits and the starts of its commands.
const POLLING: &str = r#"
{ "$model" inheritance; : > "done-$rank"; exit 5; } &
model_id=$! count=0
while [ ! -e "done-$rank" ]; do
    count=$(expr "$count" + 1)
    echo "$count" >> "counts-$rank"
    env kill -0 "$model_id" 2> /dev/null || [ -e "done-$rank" ] || echo "no process $model_id"
    sleep 0.01
done
wait "$model_id"
echo "rank $rank: status $?"
seq "$count" | cmp - "counts-$rank" && rm "counts-$rank""#;

macro_rules! test_shells {
    ($($shell:ident),*) => {$(
        mod $shell {
            use super::*;

            #[test]
            fn script_keeps_its_values() -> Result<()> {
                check_script(stringify!($shell), VALUES)
            }

            #[test]
            fn pipeline_loses_and_repeats_no_byte() -> Result<()> {
                check_script(stringify!($shell), PIPELINE)
            }

            #[test]
            fn script_continues_beside_its_program() -> Result<()> {
                check_script(stringify!($shell), POLLING)
            }
        }
    )*};
}

test_shells!(bash, dash, ksh, zsh);

#[test]
fn pipeline_works_with_an_inherited_socket_of_the_launcher() -> Result<()> {
    create_script(Mpi::Mpich4, "bash", PIPELINE)?.check_restores()
}

#[test]
fn tcsh_keeps_its_values_and_its_pipeline() -> Result<()> {
    let script = r#"#!/bin/tcsh -f
set rank = $OMPI_COMM_WORLD_RANK
set value = `od -An -N8 -tx8 /dev/urandom`
echo $value > log.$$
seq $rank 90000 | $0.wrapped stdin | tee log-$rank
echo "status $status" > result-$rank
echo $value >> log.$$
uniq -c log.$$ | cut -c1-8 >> result-$rank
rm log.$$
"#;
    wrap_program(Mpi::OpenMpi4, script)?.check_restores()
}

#[test]
fn python_keeps_its_threads_its_pipes_and_its_exited_children() -> Result<()> {
    let script = r#"#!/usr/bin/python3
import os, pathlib, subprocess, sys, threading
path, value = pathlib.Path(f"value.{os.getpid()}"), os.urandom(8)
path.write_bytes(value)
exited = [subprocess.Popen(["sh", "-c", command]) for command in ("exit 3", "kill -TERM $$")]
model = subprocess.Popen([sys.argv[0] + ".wrapped", "stdin"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def write_input():
    with model.stdin:
        model.stdin.write(bytes(range(251)) * 2000)
writer = threading.Thread(target=write_input)
writer.start()
lines = list(model.stdout)
writer.join()
result = [model.wait(), path.read_bytes() == value, [child.wait() for child in exited], lines]
path.unlink()
sys.stdout.write(f"{result}\n")
"#;
    wrap_program(Mpi::OpenMpi4, script)?.check_restores()
}

#[test]
fn orphan_and_monitor_with_open_logs_continue() -> Result<()> {
    let commands = r#"
count_lines() { count=0; while [ ! -e "done-$rank" ]; do echo $((++count)); sleep 0.01; done; echo $count > "$1.new"; mv "$1.new" "$1"; }
(count_lines "orphan-$rank" > "orphan-$rank.log" &)
count_lines "monitor-$rank" > "monitor-$rank.log" &
env -i /bin/sleep 1000 &
"$model" inheritance
kill $!; wait $!
echo "rank $rank: status $?"
: > "done-$rank"
for name in "orphan-$rank" "monitor-$rank"; do
    until [ -e "$name" ]; do sleep 0.01; done
    seq "$(cat "$name")" | cmp - "$name.log" && rm "$name" "$name.log"
done"#;
    check_script("bash", commands)
}

#[test]
fn rank_keeps_the_children_from_before_its_exec() -> Result<()> {
    check_script("bash", r#"exec "$model" stdin < <(seq "$rank" 90000)"#)
}

#[test]
fn process_groups_are_restored() -> Result<()> {
    let commands = r#"
set -m -o pipefail
sleep 1000 | sleep 1001 &
timeout 1000 "$model" inheritance
kill -TERM -- "-$(jobs -p %1)"; wait %1 2> /dev/null
echo "rank $rank: status $?""#;
    check_script("bash", commands)
}

#[test]
fn member_with_unsaved_kernel_state_is_named() -> Result<()> {
    let commands = r#"(exec 7< /proc/$$/stat; exec sleep 1000) & "$model" inheritance; kill $!"#;
    create_script(Mpi::OpenMpi4, "bash", commands)?
        .check_refusal("has a wrapper or background process (sleep) that holds descriptor 7")
}

#[test]
fn tail_follows_the_log_of_the_program() -> Result<()> {
    let commands = r#"
: > "log-$rank"
tail -n +1 -f "log-$rank" > "copy-$rank" &
"$model" inheritance >> "log-$rank"
until cmp -s "log-$rank" "copy-$rank"; do sleep 0.01; done
kill $!
cat "copy-$rank""#;
    check_script("bash", commands)
}

#[test]
fn event_loop_of_python_continues() -> Result<()> {
    let script = r#"#!/usr/bin/python3
import asyncio, os, sys
async def run_model():
    model = await asyncio.create_subprocess_exec(sys.argv[0] + ".wrapped", "inheritance", stdout=asyncio.subprocess.PIPE)
    async for line in model.stdout:
        os.write(1, line.upper())
    return await model.wait()
sys.exit(asyncio.run(run_model()))
"#;
    wrap_program(Mpi::OpenMpi4, script)?.check_restores()
}

#[test]
fn system_returns_the_status_of_its_restored_child() -> Result<()> {
    let script = r#"#!/usr/bin/python3
import os, sys
status = os.system(f"'{sys.argv[0]}.wrapped' inheritance; exit 3")
sys.stdout.write(f"status {status}\n")
"#;
    wrap_program(Mpi::OpenMpi4, script)?.check_restores()
}

#[test]
fn tail_follows_the_name_of_the_log() -> Result<()> {
    let commands = r#"
: > "log-$rank"
tail -n +1 -F "log-$rank" > "copy-$rank" &
"$model" inheritance >> "log-$rank"
until cmp -s "log-$rank" "copy-$rank"; do sleep 0.01; done
kill $!
cat "copy-$rank""#;
    check_script("bash", commands)
}

#[test]
fn script_gets_the_exit_status_of_its_traced_program() -> Result<()> {
    let commands = r#"
strace -f --seccomp-bpf -o "trace-$rank" -e trace=openat sh -c '"$0" inheritance; exit 3' "$model"
echo "rank $rank: status $?"
rm "trace-$rank""#;
    check_script("bash", commands)
}

#[test]
fn pgrep_and_ps_show_the_saved_ids() -> Result<()> {
    let commands = r#"
sleep 1000 &
"$model" inheritance
[ "$(pgrep -P $$ sleep)" = $! ] && [ "$(ps -o ppid= -p $!)" -eq $$ ] && echo "rank $rank: ids match"
pkill -P $$ sleep || kill -KILL $!
wait $! 2> /dev/null
echo "rank $rank: status $?""#;
    check_script("bash", commands)
}

#[test]
fn datagram_socket_keeps_its_peer() -> Result<()> {
    let receiver = UdpSocket::bind("127.0.0.1:0")?;
    let port = receiver.local_addr()?.port();
    let commands =
        format!(r#"exec 7> /dev/udp/127.0.0.1/{port}; "$model" inheritance 7>&-; echo done >&7"#);
    let program = create_script(Mpi::OpenMpi4, "bash", &commands)?;
    program.check_restores()?;
    receiver.set_nonblocking(true)?;
    let message_count = std::iter::from_fn(|| receiver.recv(&mut [0; 8]).ok()).count();
    // The run under `mpiexec` sends one per rank too, and a rollback can repeat some.
    ensure!(message_count >= 2 * program.rank_count as usize, "got {message_count} messages");
    Ok(())
}

#[test]
fn rank_outlives_the_subshell_that_started_it() -> Result<()> {
    let commands = r#"
( { "$model" inheritance; : > "done-$rank"; } & )
until [ -e "done-$rank" ]; do sleep 0.05; done"#;
    create_script(Mpi::Mpich4, "bash", commands)?.check_restores()
}

#[test]
fn mpi_starts_before_the_temporary_directory_of_its_script_is_restored() -> Result<()> {
    let commands = r#"
export TMPDIR=$(mktemp -d)
cd "$TMPDIR" && cp "$model" copy && ./copy inheritance > log
cat log"#;
    check_script("bash", commands)
}

/// It chooses the next id of the test runner's PID namespace.
#[test]
fn privileged_new_child_with_a_saved_id_is_told_from_the_restored_one() -> Result<()> {
    ensure!(std::env::var_os("RESPARE_TEST_RUNNER").is_some(), "run this test with .ci/test");
    let commands = r#"
sleep 1000 &
saved_id=$!
"$model" inheritance
if [ "${RESPARE_GENERATION:-}" ]; then
    until
        echo $((saved_id - 1)) > /proc/sys/kernel/ns_last_pid
        (read -r kernel_id _ < /proc/self/stat; [ "$kernel_id" = "$saved_id" ]) &
        [ $! != "$saved_id" ] || { echo "two children have the id $!"; exit 1; }
        wait $!
    do :; done
fi
kill "$saved_id"; wait "$saved_id"
echo "rank $rank: status $?""#;
    check_script("bash", commands)
}
