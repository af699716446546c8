package io.yardmaster.server.load;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.stream.HeaderReader;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRoute;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The state of a label, and the second phase of two-phase loads. Both read behind a barrier. */
final class TransactionRoutes {
  private final MetadataView metadata;
  private final LoadService loads;
  private final TwoPhaseCommit twoPhaseCommit;

  TransactionRoutes(ClusterContext cluster, LoadService loads) {
    this.loads = loads;
    metadata = cluster.metadata();
    twoPhaseCommit = new TwoPhaseCommit(loads);
  }

  void addRoutes(HttpRouter router, BasicAuthentication authentication) {
    router.addRoute(
        "GET", "/api/{db}/get_load_state", authentication.requireUser(this::getLoadState));
    HttpRoute secondPhase = authentication.requireUser(this::finishTransaction);
    router.addRoute("PUT", "/api/{db}/_stream_load_2pc", secondPhase);
    router.addRoute("PUT", "/api/{db}/{table}/_stream_load_2pc", secondPhase);
  }

  private CompletableFuture<HttpReply> getLoadState(HttpCall call, Identity identity) {
    String label =
        call.findQueryParameter("label")
            .orElseThrow(
                () ->
                    new YardmasterException(
                        ErrorCode.INVALID_ARGUMENT, "The parameter label is missing"));
    MetadataImage image = Futures.await(metadata.awaitReadBarrier());
    Database database = getDatabase(call, identity, image);
    boolean active = loads.isLabelActive(database.id(), label);
    Optional<TransactionStatus> transaction = findByLabel(database, label);
    transaction.ifPresent(status -> checkLoadPrivilege(identity, image, database, status));
    TransactionState state =
        transaction.map(TransactionStatus::getState).orElse(TransactionState.UNKNOWN);
    boolean labelFree = state == TransactionState.UNKNOWN || state == TransactionState.ABORTED;
    return HttpReply.ofSuccess(labelFree && active ? "PREPARE" : state.name()).toFuture();
  }

  private CompletableFuture<HttpReply> finishTransaction(HttpCall call, Identity identity) {
    MetadataImage image = Futures.await(metadata.awaitReadBarrier());
    Database database = getDatabase(call, identity, image);
    HeaderReader headers = new HeaderReader(call.headers());
    String operation = Ascii.toLowerCase(headers.findText("txn_operation").orElse(""));
    Optional<String> txnId = headers.findText("txn_id");
    headers.checkSpellings();
    Optional<String> reference = txnId.or(() -> call.findHeader("label"));
    if (reference.isEmpty() || !(operation.equals("commit") || operation.equals("abort"))) {
      return refuseCall("Expected the headers txn_operation (commit or abort) and txn_id or label");
    }
    Optional<TransactionStatus> transaction =
        (txnId.isPresent()
                ? Optional.ofNullable(Longs.tryParse(txnId.get())).map(metadata::getTransaction)
                : findByLabel(database, reference.get()))
            .filter(status -> status.getDatabaseId() == database.id());
    if (transaction.isEmpty()) {
      return refuseCall("transaction [%s] not found".formatted(reference.get()));
    }
    checkLoadPrivilege(identity, image, database, transaction.get());
    return (operation.equals("commit")
            ? twoPhaseCommit.commitTransaction(transaction.get())
            : twoPhaseCommit.abortTransaction(transaction.get(), identity.user()))
        .thenApply(TransactionRoutes::toHttpReply);
  }

  private Optional<TransactionStatus> findByLabel(Database database, String label) {
    return metadata
        .findLabel(database.id(), label)
        .map(status -> metadata.getTransaction(status.getTxnId()));
  }

  private static Database getDatabase(HttpCall call, Identity identity, MetadataImage image) {
    String name = call.getPathParameter("db");
    identity.checkCanSee(image, name, Identity.ALL);
    return image.catalog().getDatabase(name);
  }

  private static void checkLoadPrivilege(
      Identity identity, MetadataImage image, Database database, TransactionStatus status) {
    Table table = image.catalog().tables().get(status.getTableId());
    String tableName = table == null ? Identity.ALL : table.name();
    if (!identity.canSee(image, database.name(), tableName)) {
      throw new YardmasterException(
          ErrorCode.ACCESS_DENIED,
          "Access denied for user %s: needs LOAD_PRIV on the table of this load in %s"
              .formatted(identity, database.name()));
    }
    identity.checkPrivilege(image, Privilege.LOAD_PRIV, database.name(), tableName);
  }

  private static CompletableFuture<HttpReply> refuseCall(String message) {
    return toHttpReply(new TwoPhaseCommit.Result(false, message, TransactionState.UNKNOWN))
        .toFuture();
  }

  private static HttpReply toHttpReply(TwoPhaseCommit.Result result) {
    return HttpReply.ofJson(
        200,
        ImmutableMap.of(
            "status",
            result.success() ? "Success" : "Fail",
            "msg",
            result.message(),
            "state",
            result.state().name()));
  }
}
