//! The shared memory, sockets, devices and credentials of a rank's wrapper scripts are part of its image.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc;

use anyhow::{Result, ensure};
use respare_mpi_tests::{Mpi, Program, TIMEOUT, get_program_path};

fn wrap_program(script: &str) -> Result<Program> {
    let mut program = Program::compile(Mpi::OpenMpi4, &get_program_path("streams.c"), &[])?;
    (program.rank_count, program.kill_count) = (2, 2);
    program.wrap_in_script(script)
}

/// Returns a program in which bash runs `commands`, with `$rank` and `$model` set.
fn create_bash_script(commands: &str) -> Result<Program> {
    wrap_program(&format!("#!/bin/bash\nrank=$OMPI_COMM_WORLD_RANK model=$0.wrapped\n{commands}\n"))
}

/// Returns a program in which Python runs `statements`, with the command `model` and a `report` function.
fn create_python_script(statements: &str) -> Result<Program> {
    wrap_program(&format!(
        r#"#!/usr/bin/python3
import os, subprocess, sys, time
model = [sys.argv[0] + ".wrapped", "inheritance"]
def report(*values):
    os.write(1, f"{{values}}\n".encode())
{statements}
"#
    ))
}

/// The counters advance together under one semaphore, so a copy in place of a shared page separates them.
#[test]
fn multiprocessing_shares_its_semaphores_and_its_memory_again() -> Result<()> {
    let statements = r#"
import mmap, multiprocessing
stop, value, page, queue = multiprocessing.Event(), multiprocessing.Value("q"), mmap.mmap(-1, 8), multiprocessing.Queue()
def count_ticks():
    count = 0
    while not stop.wait(0.005):
        with value.get_lock():
            value.value += 1
            page[:] = (int.from_bytes(page[:], "little") + 1).to_bytes(8, "little")
        count += 1
    queue.put(count)
workers = [multiprocessing.Process(target=count_ticks) for _ in range(2)]
for worker in workers:
    worker.start()
with multiprocessing.Pool(1) as pool:
    status = pool.apply(subprocess.call, [model])
stop.set()
total = queue.get() + queue.get()
report(status, total > 0, total == value.value, total == int.from_bytes(page[:], "little"))"#;
    create_python_script(statements)?.check_restores()
}

#[test]
fn multiprocessing_keeps_its_manager_its_fork_server_and_its_named_memory() -> Result<()> {
    let statements = r#"
import multiprocessing, multiprocessing.shared_memory
def record_result(values, name, semaphore):
    memory = multiprocessing.shared_memory.SharedMemory(name)
    values.append(memory.buf[0])
    memory.buf[0] += 1
    semaphore.release()
if __name__ == "__main__":
    context = multiprocessing.get_context("forkserver")
    memory, semaphore = multiprocessing.shared_memory.SharedMemory(create=True, size=1), context.Semaphore(0)
    with context.Manager() as manager:
        values, memory.buf[0] = manager.list([1]), 7
        values.append(subprocess.call(model))
        worker = context.Process(target=record_result, args=(values, memory.name, semaphore))
        worker.start()
        semaphore.acquire()
        worker.join()
        report(list(values), memory.buf[0])
    memory.unlink()"#;
    create_python_script(statements)?.check_restores()
}

#[test]
fn listener_and_connection_within_the_tree_keep_their_bytes() -> Result<()> {
    let statements = r#"
import socket
listener, datagrams = socket.create_server(("127.0.0.1", 0)), socket.socket(type=socket.SOCK_DGRAM)
datagrams.bind(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
server, _ = listener.accept()
client.sendall(b"before ")
status = subprocess.call(model)
client.sendall(b"after")
client.close()
with socket.create_connection(listener.getsockname()) as second:
    second.sendall(b"second")
socket.socket(type=socket.SOCK_DGRAM).sendto(b"datagram", datagrams.getsockname())
report(status, server.makefile().read(), listener.accept()[0].makefile().read(), datagrams.recv(16))"#;
    create_python_script(statements)?.check_restores()
}

/// Returns a port that greets each client with `greeting`, and the lines that it receives.
fn start_service(greeting: &'static str) -> Result<(u16, mpsc::Receiver<String>)> {
    let (listener, (sender, lines)) = (TcpListener::bind("127.0.0.1:0")?, mpsc::channel());
    let port = listener.local_addr()?.port();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let sender = sender.clone();
            std::thread::spawn(move || {
                let _ = stream.write_all(greeting.as_bytes());
                BufReader::new(stream)
                    .lines()
                    .map_while(Result::ok)
                    .try_for_each(|it| sender.send(it))
            });
        }
    });
    Ok((port, lines))
}

#[test]
fn connection_to_a_service_is_renewed_for_a_sender_and_reset_for_a_reader() -> Result<()> {
    let ((log_port, lines), (query_port, _)) = (start_service("")?, start_service("ready\n")?);
    let commands = format!(
        r#"
exec 7> /dev/tcp/127.0.0.1/{log_port} 8< /dev/tcp/127.0.0.1/{query_port}
read -r _ <&8
"$model" inheritance 7>&- 8>&-
echo done >&7
read -r _ <&8 || true"#
    );
    let stderr = create_bash_script(&commands)?.run_under_kills()?.stderr;
    ensure!(lines.recv_timeout(TIMEOUT)? == "done");
    let texts = ["is replaced by a new one", "8, a connection that is reset", "read error"];
    ensure!(texts.iter().all(|text| stderr.contains(text)), "expected {texts:?} in:\n{stderr}");
    Ok(())
}

#[test]
fn connection_that_can_feed_the_rank_refuses_the_cut() -> Result<()> {
    let (port, _) = start_service("ready\n")?;
    let commands = format!(r#"cat < /dev/tcp/127.0.0.1/{port} | "$model" inheritance"#);
    create_bash_script(&commands)?.check_refusal("can be the source of the rank's pipe")
}

#[test]
fn pseudoterminal_loses_and_repeats_no_byte() -> Result<()> {
    let statements = r#"
master, slave = os.openpty()
os.write(slave, b"unread\n")
child = subprocess.Popen(model, stdout=slave)
os.close(slave)
status, output = child.wait(), b""
try:
    while True:
        output += os.read(master, 4096)
except OSError:
    report(status, output)"#;
    create_python_script(statements)?.check_restores()
}

#[test]
fn privileged_device_of_a_monitor_is_opened_again() -> Result<()> {
    let commands = r#"
exec 7> /dev/kmsg
"$model" inheritance 7>&-
readlink /proc/self/fd/7"#;
    create_bash_script(commands)?.check_restores()
}

#[test]
fn named_pipes_keep_their_bytes_and_their_waiting_readers() -> Result<()> {
    let commands = r#"
directory=$(mktemp -d)
mkfifo "$directory"/{input,stop,tokens}
exec 7<> "$directory/tokens"
echo token >&7
rm "$directory/tokens"
seq "$rank" 90000 > "$directory/input" &
{ read -r word < "$directory/stop"; echo "rank $rank: $word"; } &
"$model" stdin < "$directory/input"
read -r word <&7
echo "$word" > "$directory/stop"
wait
rm -r "$directory""#;
    create_bash_script(commands)?.check_restores()
}

#[test]
fn privileged_credentials_and_namespaces_of_setpriv_and_unshare_are_restored() -> Result<()> {
    let commands = r#"
export model rank
agent_namespace=$(readlink /proc/self/ns/mnt) unshare --mount --uts --fork \
setpriv --groups 8,9 --bounding-set -net_raw bash -c '
    "$model" inheritance
    [ "$(readlink /proc/self/ns/mnt)" != "$agent_namespace" ] && echo "rank $rank: own namespace"
    echo "rank $rank:" $(grep -E "^(Gid|Groups|CapBnd|CapEff)" /proc/self/status)'
echo "rank $rank:" $(grep -E "^(Gid|Groups|CapBnd|CapEff)" /proc/self/status)"#;
    create_bash_script(commands)?.check_restores()
}

#[test]
fn privileged_mount_of_a_wrapper_is_named() -> Result<()> {
    let commands =
        r#"unshare --mount sh -c 'mount -t tmpfs none /mnt && exec "$0" inheritance' "$model""#;
    create_bash_script(commands)?.check_refusal("has a mount at /mnt that its agent lacks")
}

/// Open MPI prints the parameters that it has read from files. The script removes or changes these after `MPI_Init`.
#[test]
fn mpi_init_finds_the_files_and_the_working_directory_of_its_first_run() -> Result<()> {
    let commands = r#"
cd "$(mktemp -d)"
mkdir removed
ln -s removed link
echo "mpi_show_mca_params = file" > removed/first.conf
echo "mpi_event_tick_rate = 12345" > second.conf
export OMPI_MCA_mca_base_param_files=link/first.conf,second.conf
"$model" inheritance 2> >(
    while read -r line; do
        [ "$line" != "program started" ] || { rm -r removed link; echo "mpi_event_tick_rate = 7" > second.conf; }
        echo "$line" >&2
    done)"#;
    let result = create_bash_script(commands)?.run_under_kills()?;
    let count_lines = |text| result.stderr.matches(text).count();
    let has_first_values = count_lines("tick_rate=12345") >= 3 && count_lines("tick_rate=7") == 0;
    ensure!(has_first_values, "expected the first value in 3 generations:\n{}", result.stderr);
    Ok(())
}

#[test]
fn mpi_library_in_a_temporary_directory_is_loaded_again() -> Result<()> {
    let commands = r#"
export LD_LIBRARY_PATH=$(mktemp -d)
cp "$(ldd "$model" | awk '/libmpi.so/ { print $3 }')" "$LD_LIBRARY_PATH"
"$model" inheritance 2> >(read -r line; rm -r "$LD_LIBRARY_PATH"; echo "$line" >&2; exec cat >&2)"#;
    create_bash_script(commands)?.check_restores()
}

/// The script renames the host after `MPI_Init`. Open MPI prints the parameters that it has read from variables.
#[test]
fn privileged_mpi_init_gets_the_name_of_the_new_host() -> Result<()> {
    let commands = r#"
export OMPI_MCA_mpi_show_mca_params=enviro OMPI_MCA_coll_tuned_dynamic_rules_filename=$(hostname)
"$model" inheritance 2> >(
    while read -r line; do
        [ "$line" != "program started" ] || hostname renamed
        echo "$line" >&2
    done)
[ "$OMPI_MCA_coll_tuned_dynamic_rules_filename" != renamed ]"#;
    let mut program = create_bash_script(commands)?;
    program.launcher = vec!["unshare".into(), "--uts".into()];
    let stderr = program.run_under_kills()?.stderr;
    let count = stderr.matches("rules_filename=renamed").count();
    ensure!(count >= 2, "expected the new name in 2 generations:\n{stderr}");
    Ok(())
}
