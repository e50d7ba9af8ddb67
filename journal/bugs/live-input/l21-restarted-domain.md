# L21: a restarted domain lost its router's sampling rate

- **Found by.** The model tester of live taps.
- **Symptom.** 7,200,000 instead of 7,200,000,000 bytes, as exact.
- **Cause.** The restarted domain began a new process, and the domain with the options stayed in the old one.
- **Fix.** Two processes of one sender are merged if their domains are distinct, they can share a boot, and the older one continues after the newer one began.
- **Cost.** A comparison at each options record while a tap knows several processes.
- **Test.** `faults/live/test_domain_restart.py`.
