# N22: a second `provision` dropped a tap's extra links

**Found by.** The model tester of the operator's tools.

**Symptom.** A new or renewed credential covered only the links of the last command, and the standby's was not renewed.

**Cause.** The credential was built from the command line alone, for the named hosts.

**Fix.** It covers the links of all existing credentials of that tap too, and each of the tap's hosts gets it.

**Cost.** Only `credential issue` removes a link from a credential.

**Test.** faults/operations/test_provisioned_extra_links.py.
