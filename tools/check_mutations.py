#!/usr/bin/env python3
"""Shows that the simulation can fail: introduces each defect in a temporary copy and expects a violation."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from mutations import MUTATIONS

REPOSITORY = Path(__file__).resolve().parent.parent
JAVA_HOME = os.environ.get("JAVA_HOME")


def get_jdk_tool(name):
    return str(Path(JAVA_HOME, "bin", name)) if JAVA_HOME else name


def get_source_path(root, mutation):
    module, class_name = mutation.source.split("/")
    return next(root.glob(f"*/{module}/src/main/**/{class_name}.java"))


def create_mutated_source(root, mutation):
    """Replaces the original text, which must occur exactly once. Whitespace is ignored."""
    source = get_source_path(root, mutation).read_text()
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", mutation.original)))
    mutated, match_count = re.subn(pattern, lambda match: mutation.replacement, source)
    if match_count != 1:
        sys.exit(f"patch does not apply: name={mutation.name}, source={mutation.source}, match_count={match_count}")
    return mutated


def build_copy(copy):
    """Returns the class path of the unmodified build."""
    shutil.copytree(REPOSITORY, copy, ignore=shutil.ignore_patterns("target", ".git", ".beacon"))
    command = ["mvn", "-B", "-q", "-Dquick", "-Dmaven.test.skip", "-pl", ":beacon-cli", "-am", "package"]
    subprocess.run(command, cwd=copy, check=True)
    target = copy / "tools" / "cli" / "target"
    return [str(next(target.glob("beacon-cli-*.jar"))), str(target / "lib" / "*")]


def compile_mutation(copy, class_path, mutation):
    """Returns a class path on which the patched class precedes the original."""
    output_directory = copy / "mutations" / mutation.name
    output_directory.mkdir(parents=True)
    patched_path = output_directory / get_source_path(copy, mutation).name
    patched_path.write_text(create_mutated_source(copy, mutation))
    command = [get_jdk_tool("javac"), "-proc:none", "-cp", os.pathsep.join(class_path), "-d", output_directory]
    subprocess.run([*command, patched_path], check=True)
    return [str(output_directory), *class_path]


def run_seeds(class_path, seed_count, thread_count):
    """Returns the violations by seed. Stops soon after the first violation."""
    command = [get_jdk_tool("java"), "-XX:+UseParallelGC", f"-XX:ActiveProcessorCount={thread_count}"]
    command += ["-cp", os.pathsep.join(class_path), "io.beacon.cli.Main", "simulate"]
    command += ["--count", str(seed_count), "--max-violations", "1"]
    result = subprocess.run(command, capture_output=True, text=True)
    if not re.search(r"^(PASSED|FAILED): ", result.stdout, re.MULTILINE):
        sys.exit(f"the simulation did not finish: exit_code={result.returncode}\n{result.stderr}")
    return {int(seed): text for seed, text in re.findall(r"^VIOLATION seed=(\d+): (.*)", result.stdout, re.MULTILINE)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the defects to introduce (default: all)")
    parser.add_argument("--count", type=int, default=5000, help="the most seeds per defect")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--dry-run", action="store_true", help="only check that each patch applies")
    arguments = parser.parse_args()
    unknown_names = set(arguments.names) - {mutation.name for mutation in MUTATIONS}
    if unknown_names:
        parser.error(f"unknown defects: {sorted(unknown_names)}")
    selected = [mutation for mutation in MUTATIONS if not arguments.names or mutation.name in arguments.names]
    for mutation in selected:
        create_mutated_source(REPOSITORY, mutation)
    if arguments.dry_run:
        return 0

    detected_seeds = []
    with tempfile.TemporaryDirectory(prefix="beacon-mutations-") as directory:
        copy = Path(directory) / "beacon"
        class_path = build_copy(copy)
        for mutation in selected:
            violations = run_seeds(compile_mutation(copy, class_path, mutation), arguments.count, arguments.threads)
            seed = min(violations, default=None)
            verdict = "MISSED" if seed is None else f"detected  seed={seed}: {violations[seed][:150]}"
            print(f"{mutation.name:34}{verdict}", flush=True)
            if seed is not None:
                detected_seeds.append(seed)
        # A violation proves nothing if its seed also fails without the defect.
        baseline_violations = run_seeds(class_path, max(detected_seeds, default=1), arguments.threads)
    if baseline_violations:
        print(f"The unmodified build fails too: {baseline_violations}")
    print(f"{len(detected_seeds)} of {len(selected)} defects detected")
    return 0 if len(detected_seeds) == len(selected) and not baseline_violations else 1


if __name__ == "__main__":
    sys.exit(main())
