package io.yardmaster.server.console;

import io.yardmaster.statement.proto.Incident;

/** A failed load as the console shows it. */
record FailedLoad(
    long timeMillis, String label, String table, String user, String client, String reason) {
  static FailedLoad fromIncident(Incident load) {
    return new FailedLoad(
        load.getEndTimeMillis(),
        load.getId(),
        load.getDatabase() + "." + load.getTable(),
        load.getUser(),
        load.getClientHost(),
        load.getErrorMessage());
  }
}
