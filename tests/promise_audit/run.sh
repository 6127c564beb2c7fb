#!/bin/bash
# Usage, from the repository root: tests/promise_audit/run.sh NEW_DIRECTORY SEED [REFERENCE_JOB]
# REFERENCE_JOB is a GPT-NeoX job that `splittune prepare` wrote with default settings.
# Runs the suites in concurrent groups, for about 14 cores. Each writes NEW_DIRECTORY/SUITE.txt.
# Do not update the checkout meanwhile: restarted servers would load the new code.
set -eu
output_directory=$1 seed=$2 reference_job=${3:-}
mkdir "$output_directory"

splittune compile-kernels
python - "$output_directory" "$reference_job" <<'PYTHON'
import shutil
import sys
from pathlib import Path
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.model.preparation.settings_files import write_settings
from tests.support.jobs import copy_tiny_job

copy_tiny_job(Path(sys.argv[1], "tiny-job"))
# Float32 gradients separate the steps in every matrix, and int8 ones only in the head.
copy_tiny_job(Path(sys.argv[1], "float32-job"), pool={"precision": "float32"})
# A pause of 0.3 s must make a server late.
copy_tiny_job(Path(sys.argv[1], "slow-job"), pool={"target_round_seconds": 0.3})
# With the default, the first weight decay follows 10M tokens.
copy_tiny_job(Path(sys.argv[1], "history-job"), training={"horizon_tokens": 100_000})
if sys.argv[2]:  # A whole burst must arrive between two rounds, and fit in one, even on a busy machine.
    job = JobDirectory(shutil.copytree(sys.argv[2], Path(sys.argv[1], "large-rounds-job")))
    overrides = {"pool": {"target_round_seconds": 4.0, "min_round_seconds": 1.5}}
    write_settings(job, apply_overrides(job.load_settings(), overrides))
PYTHON

exit_code=0
for suites in "slow handover ${reference_job:+reference}" "disks old-disks links random" "operations replacement float32 history" \
    "file-systems streaming enrollment steering" 24-servers ${reference_job:+large-rounds}; do
    pids=()
    for suite in $suites; do
        job_directory=$output_directory/$suite-job
        [ -d "$job_directory" ] || job_directory=$output_directory/tiny-job
        [ "$suite" != reference ] || job_directory=$reference_job
        python -m tests.promise_audit "$suite" --seed "$seed" --job-directory "$job_directory" \
            --output-directory "$output_directory/$suite" > "$output_directory/$suite.txt" 2>&1 &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid" || exit_code=1; done
done
tail -n 1 "$output_directory"/*.txt
exit $exit_code
