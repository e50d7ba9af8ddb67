"""Piped running totals that replace withdrawn ones count, or their intervals are marked."""

import pytest

from flow_encoding import START, build_key, build_nfdump_row, encode_nfdump
from known_support import assert_exact_or_marked, withdraw_records
from test_piped_runs import MINUTES, build_interim_row, pipe_chunks


@pytest.mark.parametrize("added_row_count", [12, 6000], ids=["control", "added-rows-fill-first-read"])
def test_withdrawn_totals_count_after_added_rows(cluster, added_row_count):
    """The first run lacked one router's rows. The hour is withdrawn, and piped again with those rows first."""
    cluster.start_nodes()
    options = ["--time-zone", "UTC", "--running-totals"]
    rows = [build_interim_row("running-totals", minute) for minute in MINUTES]
    assert pipe_chunks(cluster, [encode_nfdump(rows)], *options) == 0
    withdraw_records(cluster)
    starts = [START + index * 3600 // added_row_count for index in range(added_row_count)]
    added_rows = [build_nfdump_row(start, start, 1, build_key(index)) for index, start in enumerate(starts)]
    assert pipe_chunks(cluster, [encode_nfdump(added_rows + rows)], *options) == 0
    cluster.publish_hours()
    assert_exact_or_marked(cluster, 60_000 + added_row_count)
