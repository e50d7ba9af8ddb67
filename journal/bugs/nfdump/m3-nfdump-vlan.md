# M3: through nfdump, a VLAN mapping lost all outbound traffic

- **Found by:** the model tester of formats.
- **Symptom:** 0 instead of 108,000 bytes out, complete.
- **Cause:** nfdump prints an absent VLAN element as 0, which was read as a second id.
- **Fix:** An id of 0 beside another id is omitted, so the other applies to both interfaces.
- **Cost:** nfdump prints a truly untagged side alike, so that side now gets the other id too, and no longer matches a mapping to VLAN 0.
- **Test:** `test_single_vlan_id_applies_to_both_interfaces` in `faults/formats/test_nfdump_parity.py`.
- **Later:** [n62-nfdump-untagged.md](n62-nfdump-untagged.md) removes that cost where the rows show both elements.
