#!/bin/bash
# Usage, from the repository root: experiments/promise_audit/run.sh NEW_DIRECTORY SEED [REFERENCE_JOB]
# Prepare REFERENCE_JOB with --set pool.precision=bfloat16 --set pool.max_staleness_versions=12
# --set training.schedule=linear --token-budget 60000000: the checker reads live weights from checkpoints.
# Runs the suites concurrently. Each writes NEW_DIRECTORY/SUITE.txt.
# Do not update the checkout meanwhile: restarted servers would load the new code.
set -eu
output_directory=$1 seed=$2 reference_job=${3:-}
mkdir "$output_directory"

# Float32 makes every update reproducible to about 1e-4. Rounds of at most 500 tokens are often full.
python - "$output_directory/tiny-job" <<'PYTHON'
import sys
from pathlib import Path
from tests.support.jobs import copy_tiny_job

training = {"schedule": "linear", "token_budget": 4_000_000, "min_round_count": 8000, "warmup_fraction": 1e-6}
training |= {"update_encoding": "float32", "state_encoding": "float32"}
copy_tiny_job(Path(sys.argv[1]), training=training, pool={"precision": "float32", "max_staleness_versions": 30})
PYTHON

pids=()
for suite in disks links random operations ${reference_job:+reference}; do
    job_directory=$output_directory/tiny-job
    [ "$suite" != reference ] || job_directory=$reference_job
    python -m experiments.promise_audit "$suite" --seed "$seed" --job-directory "$job_directory" \
        --output-directory "$output_directory/$suite" > "$output_directory/$suite.txt" 2>&1 &
    pids+=($!)
done
exit_code=0
for pid in "${pids[@]}"; do wait "$pid" || exit_code=1; done
tail -n 1 "$output_directory"/*.txt
exit $exit_code
