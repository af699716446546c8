# JOURNAL-17: a coordinator exited with a log error after a change of master

- **Found by** the promise check's part `cached-answers` on commit de79b371, once, on an overloaded machine.
- **Symptom.** Six seconds after another voter became the master, a coordinator stopped with `LogManager handle event error`. The other two continued.
- **Second case.** Within minutes, a tester's script found a coordinator's port closed for 90 s after it had restarted an observer. Its logs
  were not kept, and a second run with that seed passed, so the two may be unrelated.
- **Remains.** The cause is unknown. No fix was tried, and there is no test.
