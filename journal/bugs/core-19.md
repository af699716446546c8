# CORE-19: loads stayed refused beside two full nodes after nodes were added

- **Found by** the promise check (`refusals.py`, `check_lost_replicas`), once, on commit d9ba5001. It passed once on 50edf47d.
- **Symptom.** Two of a tablet's three nodes were full. For 120 s after `ADD BACKEND`, no load into it succeeded. No acknowledged row was lost.
- **Cause.** Unknown. Commit a26d3d5f changed placement near the disk watermark, and CORE-7's script has failed since about then too.
- **Remains.** No fix was tried, and only the promise check shows it.
