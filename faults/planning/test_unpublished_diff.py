"""A request for an unpublished hour gives 404."""

import pytest

from billing_support import send_request


@pytest.mark.parametrize("suffix", ["/diff", ""], ids=["diff", "control"])
def test_unpublished_hour_is_not_found(cluster, suffix):
    cluster.start_nodes()
    assert send_request(cluster, f"hours/2026-12-01T00:00:00Z{suffix}")[0] == 404
