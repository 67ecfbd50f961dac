# A cursor without a timestamp continues in the wrong history after two restores

- **Found by:** an independent model-run check of 0.4.0. It is open.
- **Symptom:** An older backup was restored and used, and then a newer one. A cursor of the history in between was accepted if it had no timestamp and was below the newer backup's end.
- **Cause:** A restore made only the sequences after the backup's end ambiguous. No node can know that no older backup was continued meanwhile.
- **No evidence:** The last restore starts from the newer backup and empty directories, and the cursor has the same bytes as a valid one of that backup.
- **Failed attempt:** A restore made every sequence ambiguous, as an accepted loss does, which refused both cursors. An independent model-run check then found two worse bugs in plain use. FIX derives the suffix of
  an `ExecID` from that bound, so it repeated a fill of the backup under a new identifier. And the upgrade of a cluster that 0.4.0 had restored invalidated the stored cursors of FIX sessions, which repeated an old fill.
  The change was undone. It needs `ExecID`s and FIX cursors that name the generation of their own epoch.
