import compile_and_compare as case

SCRIPT = """mkdir -p member$RESPARE_RANK; cd member$RESPARE_RANK
[ $1 != link ] || ln -s ${0%/*}/plugin$RESPARE_RANK.so plugin.so; exec $0 ./plugin.so"""
model = case.compile_source(uses_api=True)


def compile_plugin(variant, rank, *options):
    name = f"plugin{rank}.so" if variant == "link" else f"rebuild/member{rank}/plugin.so"
    case.create_directory(name.rpartition("/")[0])
    options = ["-shared", "-fPIC", f"-DFORCING={rank}", *options]
    case.compile_source("plugin.c", options=options, output_name=name)


for variant in case.select_variants("link rebuild"):
    for rank in range(2):
        compile_plugin(variant, rank)
    job = case.start_job(variant, ["bash", "-c", SCRIPT, model, variant], ["--snapshot", "regions"], gate_steps=[200])
    case.require_precondition(job.wait_for_saved_step(60), job.get_stderr_tail())
    if variant == "rebuild":
        compile_plugin(variant, 0, "-g")
    if not case.is_control:
        case.kill_first_worker(job, 60)
    case.compare_values(variant, (0, "forcing=0\nforcing=1"), case.get_job_result(job))
case.exit_with_result()
