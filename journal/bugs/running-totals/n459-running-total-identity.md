# N459: a rerouted running total counted again, and one of two with equal starts was lost

- **Found by.** The model tester of input.
- **Symptom.** 30 minutes counted twice, or 6,000,000 of 7,200,000 bytes, without a mark.
- **Cause.** A total's key has the ingress interface, and lacks the type of service.
- **Fix.** Both are marked if the exporter states end reasons: a cut first total with a flow id that outlasts the active timeout, and two cut totals with one end and different bytes.
- **Cost.** The long flows of a second meter with a longer active timeout are marked too, until one of them has a second cut record.
- **Failed attempt.** Requiring the earlier record on another interface missed some rerouted totals ([N733](n733-rerouted-total-with-other-fields.md)), and was undone.
- **Test.** `faults/formats/test_running_total_identity.py`.
- **Still open.** The bytes stay wrong. Either field separates flows on some exporters, and changes within a flow on others.
