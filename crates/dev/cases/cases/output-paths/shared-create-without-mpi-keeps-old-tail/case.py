import subprocess

import compile_and_compare as case

library_path = case.work_directory / "unsupported.so"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, case.case_directory / "unsupported.c"], check=True)
for mpi in ("openmpi", "mpich"):
    model = case.compile_source(mpi=mpi, uses_api=True)
    for function_name in ("none", "flock", "fsetxattr"):
        name = f"{mpi}-{function_name}"
        path = case.create_directory(f"{name}-plain") / "field.bin"
        # The second run meets what the first has recorded.
        for _ in range(2):
            if not case.is_control:
                path.write_bytes(bytes(1000))
            command = ["env", f"LD_PRELOAD={library_path}", f"UNSUPPORTED={function_name}", model]
            case.run_mpiexec(name, command, mpi=mpi)
            case.compare_values(name, b"11", path.read_bytes()[:3])
case.exit_with_result()
