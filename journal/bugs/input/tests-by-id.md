# The test of each wrong answer of 0.4.0's input

Paths are below `faults/`. *Declared* means exact with the exporter's true profile, and partial without it; `declared-cases.tsv` runs such a case both ways.

| ids | test | result |
|---|---|---|
| N447 | `live/test_router_maintenance.py::test_export_downtime_is_marked_beside_other_domain` | marked |
| N452 | `live/test_router_maintenance.py::test_time_before_router_clock_is_set_is_marked` | marked |
| N770 | `live/test_export_moves_beside_other_router.py::test_downtime_of_moved_export_is_marked` | marked |
| N250 | `known/test_open_takeover.py::test_gap_between_killed_tap_and_file_is_marked` | marked |
| N359 | `known/test_open_remainders.py::test_long_gap_between_backfill_and_live_input_is_marked` | marked |
| N773 | `live/test_silence_with_timeout_over_one_hour.py::test_cached_flows_of_failed_meter_are_marked` | marked |
| K25 | `known/test_open_files.py::test_sequence_gap_of_over_one_year_marks_its_middle` | marked |
| N739 | `live/test_clock_behind_after_reboot.py::test_time_before_last_clock_step_is_marked` | marked |
| N451 | `known/test_open_file_series.py::test_end_of_series_with_close_numbers_is_marked` | marked |
| N322 | `known/test_open_file_series.py::test_restart_after_single_file_is_marked` | marked |
| N676 | `files/test_series_with_equal_domain_ids.py::test_missing_file_is_marked` | marked |
| N758 | `files/test_end_of_equal_domain_series.py::test_end_of_one_series_is_marked` | marked |
| N757 | `files/test_resent_uptimes_of_late_series.py::test_merged_copy_counts_once` | exact or marked |
| N261, N249 | `known/test_open_meters.py::test_unequal_meters_give_exact_bytes` | declared |
| N350 | `known/test_open_meters.py::test_opposite_two_way_meters_count_once_without_first_original` | declared |
| N363 | `known/test_open_remainders.py::test_opposite_two_way_meters_count_once` | declared |
| N120 | `known/test_open_meters.py::test_copies_across_tunnel_beside_other_traffic_count_once_or_are_marked` | declared |
| N401 | `live/test_discards_at_both_points.py::test_distinct_discarded_packets_count` | declared. One variant is only marked, and is a known issue |
| N675 | `files/test_backfill_of_two_routers.py::test_files_of_routers_with_one_meter_each_count_in_full` | declared |
| N121 | `known/test_open_remainders.py::test_meter_pause_is_marked_by_standby_with_gap` | declared |
| N449, L2, N216, N187, N351, N595 | `test_small_input_errors.py::test_few_records_of_second_meter_are_exact_or_marked` | declared |
| N678 | `live/test_repeated_starts_across_inputs.py::test_change_of_input_keeps_times` | declared |
| N680 | `live/test_repeated_starts_at_takeover.py::test_takeover_keeps_times_of_interim_deltas` | declared |
| N737 | `live/test_files_over_change_of_input.py::test_files_that_overlap_first_live_records_count_once` | declared |
| N759 | `files/test_resent_repeated_starts_after_gap.py::test_partly_withdrawn_delta_of_large_file_is_exact_or_marked` | exact or marked |
| N782 | `files/test_late_deltas_of_reused_key.py::test_measured_intervals_are_exact` | declared |
| N253, N393 | `test_small_input_errors.py::test_late_nfdump_file_with_first_minutes_of_flows_is_exact_or_marked` | marked |
| N269 | `known/test_open_remainders.py::test_silence_from_change_of_input_is_marked`, and the two after it | marked |
| N126 | `known/test_open_file_limits.py::test_nfdump_file_with_mostly_idle_flows_is_converted` | refused, and a known issue |
| M7 | `known/test_open_live.py::test_short_running_total_counts_once_if_start_drifts` | declared |
| N459 | `known/test_open_remainders.py::test_rerouted_running_total_counts_once` | marked, and a known issue |
| N448 | `known/test_open_remainders.py::test_sampling_change_before_announcement_is_marked` | marked |
| N614 | `files/test_late_rate_before_gap.py::test_files_at_earlier_rate_after_gap_are_scaled_or_marked` | exact or marked |
| N128 | `test_small_input_errors.py::test_late_file_before_many_rate_changes_is_exact_or_marked` | exact or marked |
| N550 | `known/test_open_file_series.py::test_unsampled_backfill_of_same_sequence_is_not_scaled` | exact or marked |
| N443 | `live/test_separate_destinations.py::test_standby_without_earlier_message_adds_no_bytes` | exact |
| N440 | `known/test_open_remainders.py::test_unscaled_rows_after_nfcapd_restart_are_marked` | marked |
| N612 | `formats/test_nfdump_unscaled_row_scope.py::test_unscaled_file_over_one_hour_before_scaled_rows_is_marked` | marked |
| N457 | `known/test_open_file_series.py::test_missing_nfdump_file_without_numbers_is_marked` | marked |
| N398 | `known/test_open_remainders.py::test_empty_file_of_alphabetic_series_is_marked` | marked |
| N124, N255, N390 | `known/test_open_file_limits.py::test_nfdump_flows_with_close_starts_are_separate`, and `formats/test_nfdump_adjacent_starts.py` | declared |
| N710 | `files/test_watched_subdirectory.py::test_file_in_subdirectory_is_counted_or_marked` | marked |
| N780, N781 | `files/test_watched_link_targets.py::test_link_below_linked_sent_directory_is_sent`, and the next one | exact |
| K1 | `known/test_open_files.py::test_correction_of_two_keys_counts_once` | refused. [One input remains](../files/k1-small-corrections.md) |
| K10 | `known/test_open_files.py::test_file_that_changes_only_evidence_is_applied_or_refused` | refused |
| K11 | `known/test_open_file_limits.py::test_record_that_equals_piece_in_large_file_counts` | refused |
| N252, N353, N354 | `live/test_complete_pipes.py::test_continuous_runs_must_repeat_last_row` | marked |
| K15 | `known/test_open_takeover.py::test_application_names_continue_before_upgrade_is_finished` | exact |
| K7, N321, a missing address family | `test_interface_counters.py::test_imported_counters_mark_mismatch` | marked, [only with counters](unseen-errors.md) |
| a router that reaches the tap late | `live/test_unlisted_limits.py::test_router_that_reaches_tap_late_is_marked` | marked, if it is declared |
| a domain with 0.9% that stops | `live/test_unlisted_limits.py::test_stopped_router_with_under_one_percent_is_marked` | marked |
| N740 | `engine/test_file_beside_expired_live_batch.py::test_concurrent_copy_counts_once` | refused or marked |
| M10 | `test_unbounded_errors.py::test_records_without_times_are_partial` | marked |
| N62 | `formats/test_nfdump_untagged.py::test_untagged_side_keeps_vlan_0` | exact or marked |
| L6 | `live/test_total_continuity.py::test_running_total_that_wraps_is_counted_or_marked` | declared |

## Reports from the field

| ids | test | result |
|---|---|---|
| V1 | `formats/test_nfdump_versions.py::test_firewall_events_count_once_in_their_intervals` | exact |
| V2 | `formats/test_nfdump_versions.py::test_translated_addresses_join_both_halves` | exact |
| V3 | `formats/test_nfdump_versions.py::test_csv_without_reply_counters_is_reported` | marked |
| V4 | `test_unbounded_errors.py::test_bytes_below_ip_header_size_are_partial` | marked |
| V5, V17 | `test_ambiguous_input.py::test_declared_totals_in_element_1_count_once` | declared |
| V6 | `formats/test_nfdump_versions.py::test_missing_file_is_marked_whatever_follows_its_time` | marked |
| V7 | `test_exporter_conventions.py::test_one_lost_datagram_does_not_divide_router` | exact outside the gap |
| V8 | `test_unbounded_errors.py::test_index_with_all_bits_set_is_unknown` | marked |
| V9 | `test_exporter_conventions.py::test_records_that_end_long_before_their_export_are_reported` | marked |
| V10 | `planning/test_dispute_spike.py::test_spike_is_no_time_shift` | exact |
| V11 | `test_unbounded_errors.py::test_reply_has_its_own_times_in_each_encoding` | exact |
| V12 | `formats/test_nfdump_versions.py::test_manual_has_working_nfdump_command` | exact |
| V13 | `test_exporter_conventions.py::test_physical_interfaces_select_link` | exact |
| V14 | `test_exporter_conventions.py::test_records_of_non_ip_frames_mark_no_interval` | exact |
| V15 | `test_exporter_conventions.py::test_template_withdrawal_over_udp_is_ignored` | exact |
| V16 | `test_exporter_conventions.py::test_rejection_names_unsupported_format` | refused |
| V18 | `test_ambiguous_input.py::test_inexact_copies_count_twice_if_they_are_declared_distinct` | marked. [Two inputs remain](unseen-errors.md) |
| V19 | `test_ambiguous_input.py::test_declared_interval_replaces_unknown_one` | declared |
| V20 | `test_unbounded_errors.py::test_traffic_above_capacity_is_partial_until_capacity_is_corrected` | marked |
| V21 | `test_unsafe_defaults.py::test_new_connection_keeps_its_syn` | exact |
