# N794: `links apply` was refused while new links started

- **Symptom.** 47 s after an `apply` that added 99 links, the next one failed: "the link settings were changed concurrently".
- **Cause.** The link settings hold a copy of the tap registry, so each link that a tap starts to feed is a new version. A change names the version that it replaces.
- **Fix.** If the refused change differs from the latest version only in when links that were pending are active, the command proposes it again on that version.
  Each repetition needs another activation, so no timeout is needed. Any other concurrent change is still refused, because the preview of the bills would be outdated.
- **Rejected.** Repeating the whole command: it would ask its question again, and its preview can take longer than the time between two activations.
- **Remains.** `--expected-digest` and HTTP's `expected_version` name one version, so an activation still outdates them.
- **Test.** `test_activation_of_pending_link_is_no_concurrent_change` in `faults/live/test_stored_links.py`.
