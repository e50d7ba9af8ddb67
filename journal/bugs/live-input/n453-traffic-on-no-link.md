# N453: traffic on no link made all links of its router partial

- **Found by.** The model tester of input.
- **Symptom.** Exact intervals were partial beside MPLS records between unmapped interfaces, or a line card with only routing protocols.
- **Cause.** An invalid record on no link was presumed corrupt. Only dropped packets were excused from having an egress interface.
- **Fix.** A record whose template has no addresses concerns only its own links. Forwarding status 195 ("for us") counts like a drop.
- **Cost.** None.
- **Test.** `faults/live/test_healthy_router_marks.py`.
