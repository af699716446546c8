package io.yardmaster.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.proto.AdminReply;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.AwaitVisibleRequest;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;

/** The calls that the master answers. All are idempotent; any other coordinator says NOT_MASTER. */
public final class MasterMethods {
  /** Journals a command, a step of an import, or the commit or abort of a transaction. */
  public static final RpcMethod<JournalRecord, OutcomeReply> PROPOSE =
      new RpcMethod<>(
          "master.propose", JournalRecord.parser(), OutcomeReply.parser(), PeerTrafficClass.COMMIT);

  /** Replies with the transaction's state once it is VISIBLE, or at the timeout. */
  public static final RpcMethod<AwaitVisibleRequest, TransactionStatus> AWAIT_VISIBLE =
      new RpcMethod<>(
          "master.await_visible",
          AwaitVisibleRequest.parser(),
          TransactionStatus.parser(),
          PeerTrafficClass.COMMIT);

  public static final RpcMethod<CoordinatorStatus, ClusterStatus> HEARTBEAT =
      new RpcMethod<>("master.heartbeat", CoordinatorStatus.parser(), ClusterStatus.parser());

  public static final RpcMethod<AdminRequest, AdminReply> EXECUTE_ADMIN_REQUEST =
      new RpcMethod<>("master.administer", AdminRequest.parser(), AdminReply.parser());

  public static final RpcMethod<ThrottleRequest, ThrottleStatus> THROTTLE =
      new RpcMethod<>("master.throttle", ThrottleRequest.parser(), ThrottleStatus.parser());

  public static final RpcMethod<ReplicaPins, ReplicaPins> PIN_REPLICAS =
      new RpcMethod<>("master.pin_replicas", ReplicaPins.parser(), ReplicaPins.parser());

  private MasterMethods() {}

  /** Returns the outcome in a reply to {@link #PROPOSE}, or throws it if it is a refusal. */
  @CanIgnoreReturnValue
  public static Outcome requireAccepted(OutcomeReply reply) {
    Outcome outcome = reply.getOutcome();
    if (!outcome.getErrorCode().isEmpty()) {
      throw new YardmasterException(
          ErrorCode.valueOf(outcome.getErrorCode()), outcome.getErrorMessage());
    }
    return outcome;
  }
}
