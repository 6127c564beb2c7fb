#!/bin/bash
# Runs every design of measure.py at once, each on its own 4 server cores and 2 client cores. Needs 30 cores.
# Arguments are passed on. The designs' cores rotate with ROTATION.
designs=("process" "process --no-batching" "loop" "thread" "aiohttp")
for index in "${!designs[@]}"; do
    core=$(((index + ${ROTATION:-0}) % 5 * 6))
    echo "${designs[index]}: $(python -m experiments.front_end.measure ${designs[index]} --port $((9443 + index)) \
        --server-cores $core-$((core + 3)) --client-cores $((core + 4))-$((core + 5)) "$@")" &
done | sort
