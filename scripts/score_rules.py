"""Scores a rule file on labelled flow records, with all their evidence and with less of it.

Each hour of the records holds the flows of one label. EXPECTED is a JSON object that maps each hour to that label.
"""

import argparse
import csv
import json
import subprocess
import tempfile
from pathlib import Path
from statistics import mean

OMITTED_COLUMNS = {
    "all evidence": set(),
    "without names": {"server_name"},
    "without evidence": {"server_name", "app_protocol", "content_type"},
}


def copy_records(source: Path, output_directory: Path, omitted_columns: set[str]) -> Path:
    destination = output_directory / source.name
    with source.open(newline="") as input_file, destination.open("w", newline="") as output_file:
        reader = csv.DictReader(input_file)
        columns = [column for column in reader.fieldnames or [] if column not in omitted_columns]
        writer = csv.DictWriter(output_file, columns, extrasaction="ignore")
        writer.writeheader()
        writer.writerows(reader)
    return destination


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="splitpath")
    parser.add_argument("--rules", help="default: the built-in rules")
    parser.add_argument("expected", type=Path, metavar="EXPECTED")
    parser.add_argument("files", type=Path, nargs="+", metavar="CSV_FILE")
    arguments = parser.parse_args()
    expected_labels = json.loads(arguments.expected.read_text())
    command = [arguments.binary, "replay", "--format=json", *(["--rules", arguments.rules] if arguments.rules else [])]
    for title, omitted_columns in OMITTED_COLUMNS.items():
        with tempfile.TemporaryDirectory() as directory:
            files = [copy_records(path, Path(directory), omitted_columns) for path in arguments.files]
            reports = json.loads(subprocess.run([*command, *files], check=True, stdout=subprocess.PIPE).stdout)
        hours = {expected_labels[report["hour"]]: report for report in reports if report["hour"] in expected_labels}
        correct_bytes = {
            label: sum(row["bytes"] for row in report["rows"] if row["label"] == label)
            for label, report in hours.items()
        }
        shares = {label: correct_bytes[label] / report["total_bytes"] for label, report in hours.items()}
        total_share = sum(correct_bytes.values()) / sum(report["total_bytes"] for report in hours.values())
        print(f"{title}: {total_share:.1%} of bytes, {mean(shares.values()):.1%} as a mean over the labels")
        print("  " + ", ".join(f"{label} {share:.0%}" for label, share in shares.items()))


if __name__ == "__main__":
    main()
