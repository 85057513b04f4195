import os

import compile_and_compare as case

OPTIONS = ["-shared", "-fPIC", "-Wl,-z,lazy,--no-as-needed"]

for mpi in case.select_variants("openmpi mpich"):
    model = case.compile_source(mpi=mpi, uses_api=True)
    plugin, serial, profiler = (case.compile_source(f"{name}.c", mpi, OPTIONS)
                                for name in ["plugin", "serial", "profiler"])
    dependent = case.compile_source("plugin.c", mpi, [*OPTIONS, serial], output_name=f"dependent-{mpi}")
    variants = {"control": [plugin, os.RTLD_LAZY]} if case.is_control else {
        "unrelated": [plugin, os.RTLD_LAZY, serial, os.RTLD_LAZY],
        "dependency": [dependent, os.RTLD_LAZY],
        "bypassed": [plugin, os.RTLD_LAZY | os.RTLD_DEEPBIND],
    }
    profiled_model = case.compile_source(mpi=mpi, options=["-fPIC", "-Wl,--no-as-needed", profiler],
                                         uses_api=True, output_name=f"profiled-{mpi}")
    for variant, arguments in variants.items():
        label = f"{variant}-{mpi}"
        command = [profiled_model if variant == "bypassed" else model, *arguments]
        expected = case.run_mpiexec(label, command, mpi=mpi)
        job = case.start_job(label, command, ["--snapshot", "regions"], interval="100ms")
        case.compare_values(f"{label}: balanced messages", (0, expected), case.get_job_result(job))
case.exit_with_result()
