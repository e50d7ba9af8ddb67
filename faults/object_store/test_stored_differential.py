"""The corrections of `test_differential.py`, on nodes that evict each hour once it is published."""

import threading
from random import Random

import pytest

from store_driver import create_store, prepare_store
from test_differential import FIRST_SEED, SEED_COUNT, check_random_corrections


def repeat_outages(store, random, stop_event):
    while not stop_event.wait(random.uniform(2, 8)):
        store.start_outage()
        stop_event.wait(random.uniform(0, 3))
        store.end_outage()


@pytest.mark.parametrize(
    "has_faults", [pytest.param(True, id="with_faults", marks=pytest.mark.slow), pytest.param(False, id="no_faults")]
)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_corrections_of_evicted_time_match_oracle(cluster, seed, has_faults):
    random = Random(f"stored corrections {seed} {has_faults}")
    store = create_store(cluster)
    prepare_store(cluster, **store.settings, upload_interval="50ms")
    if has_faults:
        stop_event = threading.Event()
        thread = threading.Thread(target=repeat_outages, args=(store, Random(seed), stop_event))
        thread.start()
        cluster.resources.callback(thread.join)
        cluster.resources.callback(stop_event.set)
    check_random_corrections(cluster, random, has_faults, {"retention_ms": 1, "checkpoint_interval_ms": 1})
    cluster.wait_until(lambda: cluster.query_json("status")["local_from"], "an eviction")
    assert cluster.query_json("status")["retained_from"] is None
