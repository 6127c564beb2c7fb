#!/bin/bash
# Runs one machine's part of a pool benchmark. Run each command on all machines at the same time.
#
#   machine.sh measure RELEASE                      print each machine's CPU and its int8 instruction limit
#   machine.sh fill RELEASE TEMPLATE_DIRECTORY      create $JOB_DIRECTORY with support/random_job.py
#   machine.sh start RELEASE POOL_NAME              stop the last pool, and start a new one
#   machine.sh serve RELEASE POOL_NAME              start this machine's server again
#   machine.sh load RELEASE RUN_NAME FLEET_OPTION...
#   machine.sh verify RELEASE RUN_NAME              check this machine's shard of that run
#   machine.sh memory RELEASE                       print the peak memory of each server with its child processes
#
# Machine i is called $HOST_PREFIX$i. The first three run etcd, the next $SERVER_COUNT a server each, and the next
# $LOAD_COUNT a shard of the fleet each, or else those of $SERVER_INDEXES and $LOAD_INDEXES.
# $BUILD_DIRECTORY has `job` (unless $JOB_DIRECTORY is set), `packages` (the dependencies), `tools` (etcd and
# etcdctl) and a checkout for each RELEASE. The oldest release must have prepared the job, which has no pool.
set -euo pipefail
: "${MACHINE_INDEX:?}" "${HOST_PREFIX:?}" "${BUILD_DIRECTORY:?}" "${STATE_DIRECTORY:?}" "${RESULT_DIRECTORY:?}"
: "${SERVER_COUNT:=24}" "${LOAD_COUNT:=20}" "${LEAD_SECONDS:=20}" "${SERVE_COMMAND:=-m splittune serve}"
command=$1 release=$BUILD_DIRECTORY/$2 name=${3:-}
export PATH=$BUILD_DIRECTORY/tools:$PATH PYTHONPATH=$release/src:$release:$BUILD_DIRECTORY/packages
export PYTHONPYCACHEPREFIX=$STATE_DIRECTORY/bytecode ETCDCTL_ENDPOINTS=${HOST_PREFIX}0:2379
ulimit -n "$(ulimit -Hn)"

host=$HOST_PREFIX$MACHINE_INDEX job=${JOB_DIRECTORY:-$BUILD_DIRECTORY/job} role=unused
load_indexes=(${LOAD_INDEXES:-$(seq $((3 + SERVER_COUNT)) $((2 + SERVER_COUNT + LOAD_COUNT)))})
for index in "${!load_indexes[@]}"; do
    [ "${load_indexes[index]}" != "$MACHINE_INDEX" ] || role=load shard_index=$index
done
server_indexes=(${SERVER_INDEXES:-$(seq 3 $((2 + SERVER_COUNT)))})
SERVER_COUNT=${#server_indexes[@]}
[[ " ${server_indexes[*]} " != *" $MACHINE_INDEX "* ]] || role=server
[ "$MACHINE_INDEX" -ge 3 ] || role=etcd
etcd_options=$(printf -- "--etcd=http://$HOST_PREFIX%s:2379 " 0 1 2)
urls=$(printf -- "--url=https://$HOST_PREFIX%s:8443 " "${server_indexes[@]}")

start_process() {  # Arguments: the log's name and the command.
    setsid "${@:2}" >>"$RESULT_DIRECTORY/$1" 2>&1 &
    echo $! >"$STATE_DIRECTORY/pid"
}

stop_process() {
    if [ -s "$STATE_DIRECTORY/pid" ]; then  # A power loss can empty the file.
        local group=$(cat "$STATE_DIRECTORY/pid")
        pkill -KILL -P "$group" || true
        kill -KILL -- "-$group" 2>/dev/null || true
        sleep 1
    fi
    rm -rf "$STATE_DIRECTORY"/{pid,data,job,*.jsonl}
}

wait_for_value() {  # Prints the value of an etcd key, which the first machine writes.
    for _ in $(seq 200); do
        etcdctl get --print-value-only "/benchmark/$1" 2>/dev/null | grep . && return
        sleep 0.3
    done
    return 1
}

start_server() {
    start_process "$name.log" python3 $SERVE_COMMAND --job-directory "$job" --member-id "$host" $etcd_options \
        --data-directory "$STATE_DIRECTORY/data" --zone "zone-$((MACHINE_INDEX % 3))" \
        --advertise-url "https://$host:8443" --advertise-peer "$host:8444" \
        $([ -e "$release/src/splittune/server/monitoring/tracing.py" ] && echo --trace-file "$STATE_DIRECTORY/$name.jsonl")
}

case $command-$role in
measure-server | measure-load)
    python3 -c "
from concurrent.futures import ThreadPoolExecutor
from splittune.engine.kernels.codegen.elements import ElementType
from splittune.engine.kernels.products.instruction_limits import measure_instruction_limit
measure_instruction_limit(ElementType.INT8, 0)
limits = ThreadPoolExecutor($(nproc)).map(measure_instruction_limit, [ElementType.INT8] * $(nproc), [5] * $(nproc))
print(f'{sum(limits) / 1e12:.2f} TOP/s', end=' ')"
    grep -m2 -E '^(cpu family|model)\s*:' /proc/cpuinfo | xargs
    ;;
fill-etcd | fill-server | fill-load)
    python3 -m benchmarks.support.random_job fill "$name" "$job"
    sync -f "$job"  # Otherwise the first rounds' syncs would wait for these files.
    ;;
memory-server)
    process_id=$(cat "$STATE_DIRECTORY/pid")
    awk '/VmHWM/ { kib += $2 } END { printf "%.2f GiB\n", kib / 2^20 }' $(printf '/proc/%s/status ' $process_id $(pgrep -P $process_id))
    ;;
start-etcd)
    stop_process
    start_process "$name.log" etcd --name "$host" --data-dir "$STATE_DIRECTORY/data" --initial-cluster-token "$name" \
        --initial-cluster "$(printf "$HOST_PREFIX%s=http://$HOST_PREFIX%s:2380," 0 0 1 1 2 2 | sed 's/,$//')" \
        --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$host:2379" \
        --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$host:2380" \
        --election-timeout 250 --heartbeat-interval 25
    [ "$MACHINE_INDEX" = 0 ] || exit 0
    until etcdctl put /benchmark/probe 1 >/dev/null 2>&1; do sleep 0.3; done
    mkdir "$STATE_DIRECTORY/job"
    tar -C "$job" -c --exclude '*.safetensors' --exclude '*.npy' . | tar -C "$STATE_DIRECTORY/job" -x
    python3 -m splittune create-pool --job-directory "$STATE_DIRECTORY/job" $etcd_options
    etcdctl put "/benchmark/$name" created >/dev/null
    until python3 -m splittune status $urls --credential "$job/secrets/operator.json" --json 2>/dev/null |
        grep "\"serving_server_count\":$SERVER_COUNT\b" >/dev/null; do sleep 1; done
    echo "$SERVER_COUNT servers serve after $SECONDS s"
    ;;
start-server)
    stop_process
    wait_for_value "$name" >/dev/null
    start_server
    ;;
serve-server)
    start_server
    ;;
load-etcd)
    [ "$MACHINE_INDEX" != 0 ] || etcdctl put "/benchmark/run-$name" $(($(date +%s) + LEAD_SECONDS))
    ;;
load-load)
    status=0
    python3 -m splittune fleet --job-directory "$job" $urls --output-directory "$STATE_DIRECTORY/$name" \
        --shard-count ${#load_indexes[@]} --shard-index $shard_index --start-time "$(wait_for_value "run-$name")" \
        --tcp-segment-bytes 1460 "${@:4}" >"$RESULT_DIRECTORY/$name.log" 2>&1 || status=$?
    etcdctl put "/benchmark/end-$name" 1 >/dev/null
    cp "$STATE_DIRECTORY/$name/report-$shard_index.json" "$RESULT_DIRECTORY/$name-report.json"
    exit $status
    ;;
load-server)
    start_time=$(wait_for_value "run-$name")
    until etcdctl get "/benchmark/end-$name" 2>/dev/null | grep . >/dev/null; do sleep 5; done
    if trace=$(ls "$STATE_DIRECTORY"/*.jsonl 2>/dev/null); then
        { head -1 "$trace"; awk -F '"time":' "NR > 1 && \$2 + 0 >= $start_time" "$trace"; } | xz -2 >"$RESULT_DIRECTORY/$name.jsonl.xz"
    fi
    ;;
verify-load)
    python3 -m splittune verify "$STATE_DIRECTORY/$name" --job-directory "$job" $urls
    ;;
esac
