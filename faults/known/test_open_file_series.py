"""Cases beyond the limits of the fixes for series of files. Each asserts the right behaviour."""

from flow_encoding import Exporter
from interval_checker import INTERVAL_BYTES, assert_exact_and_complete, assert_measured_intervals_exact, encode_messages
from test_added_link_rates import EXPECTED_BYTES
from test_equal_domain_series import send_series
from test_missing_nfdump_file import OTHER_INDEXES, list_ends, write_rows
from test_unsampled_backfill import write_short_files


def test_unsampled_backfill_of_same_sequence_is_not_scaled(cluster):
    """N550: the files equal those of `test_backfill_of_same_sequence_is_scaled`."""
    cluster.start_nodes()
    names = write_short_files(cluster, has_restart=False)
    cluster.run_tap(*names[2:])
    cluster.run_tap(*names[:2], check=False)
    assert_measured_intervals_exact(cluster, EXPECTED_BYTES)


def test_merged_file_lifts_mark_of_missing_template(cluster):
    """N332: the undecodable file returns with other bytes."""
    cluster.start_nodes()
    messages = encode_messages(Exporter(), template_indexes=[0])
    cluster.send_file("part.ipfix", b"".join(messages[300:]))
    cluster.send_file("merged.ipfix", b"".join(messages))
    assert_exact_and_complete(cluster)


def test_restart_after_single_file_is_marked(cluster):
    """N322: both files begin at the number 0."""
    cluster.start_nodes()
    for index, indexes in enumerate([range(125), range(144, 360)]):
        cluster.send_file(f"{index}.ipfix", b"".join(encode_messages(Exporter(), indexes)))
    assert_measured_intervals_exact(cluster)


def test_end_of_series_with_close_numbers_is_marked(cluster):
    """N451: the router with the lower numbers ends each file first."""
    send_series(cluster, Exporter(sequence=500_000), second_file_count=6)
    assert_measured_intervals_exact(cluster, 2 * INTERVAL_BYTES)


def test_missing_nfdump_file_without_numbers_is_marked(cluster):
    """N457: the names have no digits."""
    cluster.start_nodes()
    names = [write_rows(cluster, f"{chr(ord('a') + index)}.json", list_ends(index)) for index in OTHER_INDEXES]
    cluster.run_tap("--time-zone", "UTC", *names)
    assert_measured_intervals_exact(cluster, 1_800_000)
