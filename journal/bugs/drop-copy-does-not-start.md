# A drop copy does not start on emptied feeds

Open. promise-check on 35515886 (seed 83017, plaintext, mixed faults, scale 0.2, 160 s) reported 21 `drop_copy_gap` and no other violation. After both feeds
were emptied, a drop copy with `ageMillis` had not started after 105 s and 36 disconnects.

The likely cause is that `DropCopyStart` searches backward and starts one regeneration for each outcome, about 1,070 on each feed. There was no control run, so it is
unknown whether 0.3.0 has the defect.
