# Bug scripts that need a further step

**A restore suspends logins until `beacon access confirm`.** Nine scripts are unchanged, and hold with a wrapper around the `beacon` command that adds that step after `cluster start` or `accept-loss`:
admin/delist_hits_wrong_pair, public/market_data_resumes_beyond_log_end, fix/fix_session_unusable_after_accept_loss, relay/declared_replica_returns_with_divergent_log, restore/{accepted_loss_revives_disabled_orders,failed_backup_mixes_groups,restore_leaves_irrevocable_key,restore_locks_out_fix_session}
and triage/stale_cursor_continues_after_restore.

**Old journal disks stop their pairs.** leads/running_feed_serves_lost_outcomes expects the pair to trade on old disks, and so ends with an error before its trigger, as it does on 0.3.0. A copy that runs
`journal accept-loss` and `access confirm` before it waits for the owner holds: the feed serves none of the 100 lost outcomes.

**A book's memory limit falls as its neighbor grows.** partition/sweep_of_full_book_stops_pair cancels 50,000 orders of a full book, fills another pair, and then expects the first to take orders. It does not, also on 0.3.0,
so the script ends with an error before its trigger. A copy that cancels 400,000 holds, with the same sweep of 2,000,000 orders. A book returns no page, so the cancels do not lower its memory at the sweep.

**Several machines need `cluster_id`.** relay/moved_replica_with_empty_disk_cannot_start holds. Its control empties a second machine's whole data directory at an address of the cluster file, while no coordinator
can lead, so it [needs that key](cluster-identity.md#why-the-hash-was-removed) in the file.

The other 123 cases hold unchanged. review/migration_history_exhausts_zookeeper_heap needs 47 migrations per second, and ends with an error on an overloaded machine.

**`status` is not ready while a pair is unreconciled.** operator/restore_skips_reconciliation_in_added_group requires a ready cluster before it repeats the transfer, and so ends with an error. It held unchanged before
`status` named such pairs. A copy ignores the exit code of that `status --wait-seconds`, and has the same checks.

**A replica keeps records in `/dev/shm`.** libraries/restart_mark_not_kept_after_directory_removal expects that directory to be empty, and so ends with an error. A copy removes it with its files.
suspicions/late_catalog_copy_revokes_newer_key puts the original directories back with their witness files. The witnesses' copies in memory then report the restored run's entries as lost, so the script
ends with an error before its trigger. A copy also deletes that cluster's records in `/dev/shm`, as a reboot does, and has the same checks.

**A witness has a copy in `/dev/shm`.** emptied_replica_erases_witness rolls one machine back without clearing that copy, which then reveals the loss, so the script holds even without
[its fix](bugs/empty-disk-erases-witness.md). A copy also deletes that replica's records in `/dev/shm`, as a reboot does. It shows the bug without the fix, and holds with it.
Two later scripts, for an emptied replica's witness and for a rollback that a catalog copy reveals, have copies that delete those records for the same reason.

**A restore refuses a copy with the original's gateway.** The script for a copy's `funds grant` therefore ends with an error at its restore. A copy adds `--as-copy`, and has the same checks.

**A funds check that is turned on after a restore needs a reconciliation.** operator/restore_blocked_by_funds_check_in_file passes its trigger, and then requires a ready cluster, which now needs `funds reconcile`.
A copy permits that one problem in `status`, and has the same other checks.

**A FIX reset after a restore waits for every journal group.** The mode `late` of fix_partial_restore resets sessions while group 1 is stopped, and now ends with an error there.
A copy requires that refusal, resets the sessions after the group's start, and has the same other checks.

**The drain with a hung ZooKeeper disk has a second copy.** The script freezes a follower's disk. The copy freezes that of ZooKeeper's leader, and has the same checks.

**The auction with a full entry queue has a second copy.** The script reads the status 1 s after the end time, just before the delayed opening. The copy waits for 2 s, and has the same checks.

**`access confirm` waits for every pair's owner.** suspicions/pair_set_succeeds_without_effect runs it before any partition starts, and so ends with an error: the command now times out with exit code 5.
That is right, because its success means that every pair has cancelled the orders of lost keys, and logins are accepted all the same. A copy permits that exit code, and requires that logins are no longer suspended.
The script passes without a check if `pair set` fails. It now always does, because the leader stores a setting only once the pair has an owner, and the script starts the partition only after that or a failure.
The copy then repeats the command, and checks the order. It shows the bug on 0.4.0, and holds on 0.5.0.
