# Many nodes and three zones on one machine

`measure_scale.py` starts node and tap processes, kills some, and prints their costs and the result of `bench summarize`. It needs root.
The results are in [overloaded-and-distant-nodes](../../design/overloaded-and-distant-nodes.md) and [long-history](../../design/long-history.md).

```sh
run() { unshare --net python3 measure_scale.py --data-dir DATA --output-dir LOGS --cores 0-3 --voter-cores 0-3 "$@"; }
run --nodes 120 --cores 1 --voter-cores 0 --tap-option=--batch-interval-ms=1000 -- \
    --taps 120 --rate 24000 --start 2027-01-04T00:59:00Z --duration 98s
run --nodes 12 --zones 3 --kill zone@89.8 --window 35..85 --repair-timeout 60 -- \
    --preset carrier --hot-key-share 0.1 --taps 12 --rate 240000 --start 2027-01-04T00:59:00Z --duration 105s
run --nodes 240 --history --backlog --engine retention_ms=4000000000 -- \
    --taps 2 --rate 0.05 --services 10 --start 2026-11-20T00:00:00Z --duration 45d
```

For separate machines, `scripts/measure_cluster.py` takes `--nodes HOST@ZONE,...` and `--kill leader-zone@SECONDS`.
