# N4: a tap on a slow link never saved a large batch

**Found by.** The model tester of the core.

**Symptom.** At 8 Mbit/s, a tap sent 75 MB in 60 s and saved only its first batch.

**Cause.** Every request had 5 s. A timed-out one was still transmitted, so its retry queued behind it and timed out too.

**Fix.** The timeout also allows for the body at 64 KiB/s.

**Cost.** A lost request of 4 MiB is retried after 69 s instead of 5 s. Hedging and the replacement of silent nodes do not
wait for that.

**Test.** `faults/history/test_slow_tap_link.py`.
