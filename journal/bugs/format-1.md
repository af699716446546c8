# FORMAT-1: a level 2 record replayed to another stored outcome than in the release

- **Found by** a comparison of replay with commit 2786a892. A patched copy of that commit recorded every journal of its unit tests and
  of 200 simulator seeds: 1,570 journals with 442,881 entries. Both builds replayed them.
- **Symptom.** Every image and error code was equal, but 28 journals had another error message, and 12 of them another history store.
- **Cause.** The fix of RA4 reworded the refusal of a drop beside a pre-commit. The outcome of a command is stored with its message.
- **Fix.** The released wording is back.
- **Test.** `ReleasedReplayTest` replays 108 of those journals, and compares the outcomes, the image and the history.
