package io.yardmaster.simulator.runtime;

/** What a run checks. docs/simulator.md has the condition behind each. */
public enum Rule {
  PROMISE_1,
  PROMISE_2,
  PROMISE_3,
  S1,
  S2,
  S3,
  S4,
  S5,
  S6,
  S7,
  S8,
  S9,
  S10,
  S13,
  S14,
  S15,
  UPSERT_ORDER,
  INDEX,
  REPLAY,
  CONVERGENCE,
  NO_EXCEPTION
}
