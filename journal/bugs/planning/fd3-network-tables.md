# FD3 to FD8, FD18, FD19, OP14: network tables were misread or refused

- **Found by.** The model testers of counters and network tables, and of an operator's work.
- **Test.** `faults/field/test_field_network_tables.py`, and the unit tests of `csv_table.rs`.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| FD3 | A CSV table with address ranges was imported without its addresses | A file without a known prefix column counted as a list of names | It is refused if most of its rows have addresses in another column, or any row has a prefix there. `cidr` is a name of the prefix column |
| FD4 | With the length in its own column, every prefix became a host | A bare address counted as a host | The file is refused if most rows have one, beside a number or an address |
| FD5 | An MRT record whose entries do not fit gave `unknown` | The parser stops at a bad entry, and ignores leftover bytes | The entries' lengths must fill the record |
| FD6 | `2000::/3` or `0.0.0.0/1` gave all unlisted traffic to the upstream | Only /0 counted as a default route | A prefix shorter than IANA's allocations (/8, /12) has no origin. MMDB and CSV keep theirs, since they can merge adjacent blocks |
| FD7 | One peer with three paths outvoted two peers | Entries were counted | Each peer has one vote for an origin |
| FD8 | An aggregate of one private AS belonged to that AS | An exception that the manual lacks | Deleted |
| FD18 | An empty AS or `AS0` refused the file | CSV and MMDB had their own parsers | One parser. A row that ends before that column is still refused |
| FD19 | A VPN route refused the dump | The parser fails for RIB_GENERIC | Records are selected by subtype before they are parsed |
| OP14 | BIRD's local route with a community refused the dump | A warning about any attribute counted as damage of the path | Only those that can concern the path do |

Ranges and netmasks are refused and not read, because each layout needs its own guess, and the refusal names the column. The tests of FD3 and FD4 allow both.
An error in a file with CRLF also named the line before the faulty one; the line is now counted from the row's first character.

## VB1 to VB4: what the first fix missed

The model tester of these changes found them; `test_network_table_layouts.py` has the cases.

- The first fix judged each row, partly by the column's name. It missed integer, hexadecimal and padded addresses (VB1), and refused a list of names for one
  address in a note, or for a column `membership_start` (VB2). Now only the values count, and the majority of the rows decides.
- Skipping by subtype dropped unicast routes in RIB_GENERIC, and ignoring other attributes' warnings missed a wrong length that hides the path (VB3). Both are refused again.
- `::ffff:0:0/96` passed the check of the length, and then became the IPv4 default route (VB4).
- A further tester found that rows with only a name could outvote a minority of ranges (VF3). They no longer count: `test_network_table_with_minority_ranges.py`.
