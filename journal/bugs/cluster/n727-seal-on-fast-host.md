# N727: a seal on the host with a fast clock marks hours of healthy input

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** After a restore, two nodes ran, and one host was 8 h ahead. A file command on that host sealed the old stream, and the next 8 hours were partial.
- **Cause.** Since the fixes of N651 and N721, the sealing host's clock decides between two nodes' clocks. Here it is one of those two.
- **Not fixed.** Two clocks cannot show which one is wrong. The earlier one, as before N651, lets a slow clock leave a loss unmarked, which is
  worse. Waiting for a third node would stop the link's input, in a cluster of two nodes until the clock is set. Neither was implemented.
- **Test.** `faults/recovery/test_seal_on_fast_host.py`, expected to fail.

The above is the state of 0.4.0. The rest is fixed in 0.5.0: see [Recovery asks the operator](../../design/operator-confirmed-recovery.md).
