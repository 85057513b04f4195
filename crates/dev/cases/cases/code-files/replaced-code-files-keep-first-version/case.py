import shutil
from concurrent.futures import ThreadPoolExecutor

from compile_and_compare import *

BINARY_NAMES = ("libforcing.so", "plugin.so", "model")
for version in (1, 2):
    version_directory = create_directory(f"version-{version}")
    link_options = [f"-L{version_directory}", "-lforcing", "-Wl,-rpath,$ORIGIN"]
    for binary_name in BINARY_NAMES:
        is_model = binary_name == "model"
        compile_source("model.c" if is_model else "forcing.c", uses_api=is_model,
                       options=[f"-DFORCING={version}", *(link_options if is_model else ["-shared", "-fPIC"])],
                       output_name=f"version-{version}/{binary_name}")


def install_binaries(directory, version, names=BINARY_NAMES):
    for name in names:
        (directory / name).unlink(missing_ok=True)
        shutil.copy(work_directory / f"version-{version}" / name, directory)


def install_version(directory, version):
    install_binaries(directory, version)
    (directory / "settings.sh").write_text(f"included={version}\n")
    (directory / "wrapper").write_text(
        f'#!/bin/bash\n. "$1/settings.sh"\n'
        f'START_PATH=$2 PLUGIN_PATH=$1/plugin.so SCRIPT_FORCING="{version} $included" "$1/model"\n')
    (directory / "wrapper").chmod(0o755)


def run_variant(variant):
    snapshot, location, change = variant.split("-")
    directory = create_directory(f"{variant}/bin" if location == "launch" else f"{variant}.bin")
    argument = "./bin" if location == "launch" else directory
    start_path = work_directory / f"{variant}.start"
    install_version(directory, 1)
    job = start_job(variant, ["env", f"{argument}/wrapper", argument, start_path], ["--snapshot", snapshot], gate_steps=[160])
    require_precondition(job.wait_until(lambda: "initialized" in job.stderr_path.read_text()), job.get_stderr_tail())
    if change == "early":
        install_binaries(directory, 2, ["libforcing.so"])
    start_path.touch()
    require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) >= 2), job.get_stderr_tail())
    if change == "replace":
        install_version(directory, 2)
    elif change == "rename":
        directory.rename(f"{directory}.old")
    elif change == "remove":
        shutil.rmtree(directory)
    for minimum_step in [] if is_control else [0] if change == "early" else [0, 110]:
        require_precondition(job.wait_for_saved_step(minimum_step), f"{variant}: {job.get_stderr_tail()}")
        job.kill_node(job.get_live_nodes("worker")[0])
    compare_values(variant, (0, "1 1 1 1 1"), get_job_result(job))


with ThreadPoolExecutor(3) as executor:
    list(executor.map(run_variant, select_variants(
        "regions-launch-replace regions-temporary-replace regions-temporary-remove regions-launch-early "
        "image-temporary-replace image-launch-rename")))
exit_with_result()
