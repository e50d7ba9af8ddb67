# A file that resembles one saved record is refused

## Problem

A corrected row and a late, distinct record with the key and times of a saved one are the same input. 0.4.0 took fewer than
three such keys for chance, so a small correction counted twice with exit status 0 (K1). A file that changed only evidence sent
nothing (K10). Ledgers and blocks of old releases could not decide some records, and the tap guessed (F10, K11).

## Options

| option | outcome |
|---|---|
| keep the threshold of 3 keys and 40% | a wrong bill without a mark |
| accept if the file itself has as many coincidences of key and time | not built. It leaves a correction among the new records of a busy link counted twice |
| **refuse at one record, unless the key is hot or sequence numbers prove the messages distinct** | removes three thresholds, the rule for patches, and the search of old digests (57 lines) |

## Cost

- Rotated files with times in whole seconds at 200,000 records/s are refused, and need `--allow-duplicates`. With it they are exact.
  The differential tests pass that option only for a file that shares a key, an end, and a start or bytes with another one.
- A node sends a 4-byte checksum of the evidence with each selected piece, and a digest grows from 32 to 40 bytes. Pages of the ledger
  have no evidence, so past retention a repeated record with evidence is refused unless its file begins like a sent one.
- A copy without evidence stays a repeat, because that is what every other collector delivers. So does one with other flags or roles,
  which depend on the decoder's state.

## Wrong guesses

- "The matcher sees every original." A test with one changed row among 300 new ones found two misses. The filter fetched other ends only
  if most candidates were rounded; it now does so for each rounded one. And a record that ended 0.3 s after an interval boundary made its
  own key hot.
- "The command's timeout is the only hole past retention" (N740). The live tap also continued after a release with a ledger that it had
  opened before, so it now marks its reserved records past retention.

The four links of a real campus hour (101,418 rows) have no two records with one key, equal times and other bytes, in milliseconds or in seconds.
