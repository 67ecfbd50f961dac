# `pair auction --until` read a local time as UTC

- **Found by:** independent model-run check, reports 7.
- **Symptom:** At UTC-5, `--until "2027-03-04 09:30"` set an end five hours early.
- **Cause:** It used the exports' parser, whose default offset is 0.
- **Fix:** The time needs an offset.
- **Cost:** A script that omits the offset must add `Z`.
- **Test:** `AuctionEndTimeTest`.
