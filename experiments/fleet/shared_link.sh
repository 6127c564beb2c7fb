#!/bin/sh
# Whether 180 devices recover from a stall of 4 s on a link that they share (journal/0471).
#     unshare --map-root-user --net experiments/fleet/shared_link.sh JOB_DIRECTORY RATE QUEUE_SIZE
# JOB_DIRECTORY is an unused job of the reference model. RATE and QUEUE_SIZE are for `tc`, as in 34mbit 200k.
set -eu
directory=$(mktemp -d)
cp -a "$1" "$directory/job"
cd "$directory"
rate=$2 queue_size=$3 url=https://127.0.0.1:8470

limit_link() {  # Every packet costs as much as a full one.
    tc qdisc replace dev lo root tbf rate "$1" mpu 1514 burst 4k limit "$queue_size"
}

ip link set lo up mtu 1500
splittune up --job-directory job --data-directory pool --servers 1 --threads 2 > pool.log 2>&1 &
pool_id=$!
trap 'kill $pool_id; wait; rm -r "$directory"' EXIT
splittune status --url $url --credential job/secrets/operator.json --timeout-seconds 180 > /dev/null
start_time=$(($(date +%s) + 16))
splittune fleet --job-directory job --url $url --output-directory run --load-generator --devices 180 --rate 60 \
    --duration-seconds 75 --drain-seconds 3 --start-time $start_time > fleet.log 2>&1 &
fleet_id=$!
sleep $((start_time - $(date +%s)))
limit_link "$rate"
sleep 11
limit_link 100kbit
sleep 4
limit_link "$rate"
wait $fleet_id
splittune merge-reports run/report-0.json --json
