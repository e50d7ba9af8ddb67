#!/usr/bin/env bash
# usage: networks-and-mixes.sh BINARY SENDER
# Runs the standard benchmark with stated networks and with a table, one after the other. Then runs the exporter styles,
# the traffic mixes, a CSV replay and a correction in groups of cores. SENDER is the newer build. Needs root and 32 cores.
SCRIPTS=$(realpath "$(dirname "$0")/../../../scripts")
BINARY=$(realpath "$1") SENDER=$(realpath "$2") RESULTS=$(mktemp -d)
export BINARY SENDER RESULTS SCRIPTS SPLITPATH_LOG=error PATH=$PATH:/usr/sbin

# run_live NAME NODE_COUNT OPTION...
run_live() {
    python3 "$SCRIPTS/measure_live.py" --binary "$SENDER" --collector "$BINARY" --nodes "$2" --rounds 1 -- --input ipfix \
        --preset carrier --hot-key-share 0.1 --seed 81002 "${@:3}" 2>"$RESULTS/$1.log" |
        sed -E "s/.*\"is_exact\"/$1 exact/; s/\"records_per_tap_second\": [0-9]+, //; s/[\"}:]//g"
    grep -iE 'drop|partial from|error' "$RESULTS/$1.log" | head -1 | cut -c-160
}

run_mixes() {
    python3 - "$@" <<'PYTHON'
import os, sys
sys.path.insert(0, os.environ["SCRIPTS"])
import measure_mixes
measure_mixes.BASE_OPTIONS["--seed"] = "81003"
for mix in sys.argv[1:]:
    print(mix, f'{measure_mixes.run_benchmark(os.environ["BINARY"], mix)["total_ns"]:.0f} ns', flush=True)
PYTHON
}

run_files() {
    "$SENDER" generate --output-dir "$RESULTS/csv" --taps 24 --rate 5500 --duration 1h --seed 81004 >/dev/null 2>&1
    TIMEFORMAT='csv user %U system %S'
    time "$BINARY" replay --nodes 4 --format json --rules "$RESULTS/csv/rules.toml" "$RESULTS"/csv/*.csv >"$RESULTS/replay.json"
    python3 - <<'PYTHON'
import json, os
def read_rows(name):
    hours = json.load(open(f'{os.environ["RESULTS"]}/{name}'))
    return {(hour["hour"], *map(row.get, ("label", "bytes", "packets", "flows"))) for hour in hours for row in hour["rows"] if row["bytes"]}
print("csv exact", read_rows("replay.json") == read_rows("csv/expected.json"))
PYTHON
}

run_correction() {
    python3 "$SCRIPTS/measure_corrections.py" late-halves "$RESULTS/late-halves" --binary "$BINARY" --seed 81005 --hot-key-share 0.1 \
        --taps 4 --rate 500 --duration 3h 2>&1 | grep -v '"trace"' | tail -1 | cut -c-130
}

export -f run_live run_mixes run_files run_correction
start_group() {
    timeout 150 taskset -c "$1" unshare --net bash -c "ip link set lo up; $2" >"$RESULTS/$1.txt" 2>&1 &
}
LINKS=(--exporter-style router --taps 100 --rate 3000000 --duration 60s --start 2027-01-04T00:59:30Z --networks 5000)
run_live stated 8 "${LINKS[@]}"
run_live table 8 "${LINKS[@]}" --network-table
STYLE="--taps 4 --rate 250000 --duration 40s --start 2027-01-04T00:59:20Z --exporter-style"
start_group 0-3 "run_live router 4 $STYLE router"
start_group 4-7 "run_live repeating 4 $STYLE repeating-router"
start_group 8-11 "run_live probe 4 $STYLE probe"
start_group 12-23 'run_mixes default regex-rules one-way-flood unique-names port-reuse hot-keys mostly-split long-export sparse-days'
start_group 24-31 'run_files; run_correction'
wait
tail -qc 400 "$RESULTS"/*.txt
rm -rf "$RESULTS"
