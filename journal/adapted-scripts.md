# Bug scripts that need the confirmation of a restore

A restore now suspends logins until `beacon access confirm`. The scripts are unchanged; a wrapper around the `beacon` command adds that step.

8 scripts that restore need the runbook's new `access confirm` after `cluster start` or `accept-loss`, and hold with it: admin/delist_hits_wrong_pair, public/market_data_resumes_beyond_log_end, fix/fix_session_unusable_after_accept_loss, restore/{accepted_loss_revives_disabled_orders,failed_backup_mixes_groups,restore_leaves_irrevocable_key,restore_locks_out_fix_session}, triage/stale_cursor_continues_after_restore. leads/running_feed_serves_lost_outcomes ends with the same ERROR on 0.3.0.
