#!/usr/bin/env bash
# usage: batch-jobs.sh BINARY PEERS_DIRECTORY TRACE_DIRECTORY
# Runs the traffic mixes, a CSV replay, Flink, corrections and a backlog once, in four groups of 8 cores. Needs root.
SCRIPTS=$(realpath "$(dirname "$0")/../../../scripts")
BINARY=$(realpath "$1") PEERS=$(realpath "$2") RESULTS=$(mktemp -d)
export BINARY PEERS RESULTS TRACE=$3 SCRIPTS SPLITPATH_LOG=error PATH=$PATH:/usr/sbin

run_mixes() {
    python3 - "$@" <<'PYTHON'
import os, sys
sys.path.insert(0, os.environ["SCRIPTS"])
import measure_mixes
measure_mixes.BASE_OPTIONS["--seed"] = "50311"
for mix in sys.argv[1:]:
    run = measure_mixes.run_benchmark(os.environ["BINARY"], mix)
    print(mix, *(f"{value:.1f}" for key, value in run.items() if key != "records"), flush=True)
PYTHON
}

run_files() {
    TIMEFORMAT='csv user %U system %S wall %R'
    time "$BINARY" replay --nodes 4 --format json --rules "$TRACE/rules.toml" "$TRACE"/*.csv >"$RESULTS/replay.json"
    python3 "$PEERS/../reference/compare_reports.py" "$RESULTS/replay.json" "$PEERS/expected-20m-seed1.json" 2>&1 | tail -1 | cut -c-100
    TIMEFORMAT='flink user %U system %S wall %R'
    time timeout 70 "$PEERS/run_peer.sh" flink "$TRACE" 2>&1 >/dev/null | tail -1 | cut -c-120
}

run_corrections() {
    python3 "$SCRIPTS/measure_corrections.py" "$1" "$RESULTS/$1" --binary "$BINARY" --seed 50311 --hot-key-share 0.1 "${@:2}" 2>&1 |
        grep -v '"trace"' | tail -2 | cut -c-130
}

run_backlog() {
    python3 "$SCRIPTS/measure_backlog.py" --binary "$BINARY" --cores 2 --rounds 1 -- \
        --preset carrier --taps 24 --rate 50000 --duration 20m --seed 50311 2>&1 | tail -1 | cut -c-130
}

export -f run_mixes run_files run_corrections run_backlog
start_group() {
    timeout 150 taskset -c "$1" unshare --net bash -c "ip link set lo up; $2" >"$RESULTS/$1.txt" 2>&1 &
}
start_group 0-7 'run_mixes default regex-rules one-way-flood unique-names port-reuse hot-keys mostly-split long-export sparse-days'
start_group 8-15 'run_files; run_corrections late-halves --taps 4 --rate 500 --duration 3h'
start_group 16-23 'run_corrections late-few --rate 30000 --duration 35m --late-within 5s'
start_group 24-31 run_backlog
wait
tail -qc 480 "$RESULTS"/*.txt
rm -rf "$RESULTS"
