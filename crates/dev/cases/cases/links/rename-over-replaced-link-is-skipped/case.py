from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

OPERATIONS = """
    0 put restart.new wct 0 10 1
    0 link restart.new restart
    await 1
    0 rename restart.new restart
    0 list .
    0 get restart
"""
for label, command in [
    ("copied", "cp -p restart backup; mv backup restart"),
    ("replaced", "echo older > backup; mv backup restart"),
]:
    actions = [("stdout", "true" if IS_CONTROL else command)]
    compare_launchers(f"rename-over-{label}-link", "true", OPERATIONS, actions)
exit_with_result()
