# A file repeats a record that a move has divided (CO1)

**Found by** the model tester of the core.

**Symptom.** A record crossed `--from` or `--to` of a move or a reversal. When a file or a pipe repeated it, its moved pieces counted twice, without a mark.

**Cause.** The matcher took a record as saved only if the link had all its retained pieces, in its direction. A move brings only some, and a reversal turns only some.
It also took the earlier pieces of a matched one as saved, which would have lost the part before `--from`.

**Fix.** If a piece with the record's tag came by a move, each piece is matched by itself. An expired piece follows from a later one only within moved time.
A piece in the other direction matches if another piece of the record is saved in the given direction only, which excludes a hairpin's second record.

**Cost.** A file that overlaps moved time is read once more in full, as for withdrawn time.

**Test.** faults/core/test_file_after_partial_move.py.
