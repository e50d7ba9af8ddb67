"""Rotated files with only new records are accepted, also if some late rows have the times of saved ones."""

from random import Random

import pytest
from audit.random_load.records import generate_rounds

from random_traffic import encode_records

ROUND_COUNT = 24
# With seed 1, this file has 39 late rows among 3,517.
LAST_FILE_INDEX = 13


@pytest.mark.slow
def test_files_of_the_random_load_are_accepted(cluster):
    cluster.start_nodes()
    random = Random(1)
    # The load draws its number of nodes first.
    random.choice(range(4))
    rounds = generate_rounds(random, ROUND_COUNT)["file1"][: LAST_FILE_INDEX + 1]
    for index, entries in enumerate(rounds):
        cluster.send_file(f"{index}.csv", encode_records(sorted(entries, key=lambda entry: entry.record.start)))
