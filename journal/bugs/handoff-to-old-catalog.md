# A handoff to a partition with an old catalog stopped the pair

- **Found by:** independent model-run check, core2-1.
- **Symptom:** a migration's target was cut off from the coordinator and missed an `account disable`. It confirmed the handoff, and then
  admitted nothing until a coordinator ran again.
- **Cause:** an owner needs the catalog of its log's access revision, but the cutover did not require it.
- **Fix:** the target reports no probe until it has the applied revision, so the source keeps serving. It refuses a handoff whose
  unapplied entries have a higher one, and the source takes the pair back.
- **Tests:** the two migration tests of `RevisionOrderTest`. Its `shouldAdmitNothingUntilTheCatalogHasTheLogsAccessRevision` used such a
  handoff as its set-up; it now uses a takeover, with the same assertions.
- **Cost:** a migration is aborted if a revision is journaled just before the seal, and the handoff reaches the target before the catalog.
