package io.yardmaster.storagenode.rpc;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import java.util.List;

/** The refusal of a request or of one of its items. It is an ordinary outcome: no stack trace. */
public final class RequestException extends EngineException {
  private static final long serialVersionUID = 1;

  private final transient List<ReplicaResult> replicaFaults;

  public RequestException(Status status, String message) {
    this(status, message, List.of());
  }

  /** Creates the failure of a fragment that names the replicas at fault (Q2). */
  public RequestException(Status status, String message, List<ReplicaResult> replicaFaults) {
    super(status, message);
    this.replicaFaults = List.copyOf(replicaFaults);
  }

  /** Returns the reply that reports {@code refusal}. */
  public static Reply.Builder toReply(EngineException refusal) {
    Reply.Builder reply =
        Reply.newBuilder().setStatus(refusal.getStatus()).setMessage(refusal.getMessage());
    if (refusal instanceof RequestException withFaults && !withFaults.replicaFaults.isEmpty()) {
      reply.setExecuteFragment(
          FragmentReply.newBuilder().addAllReplicaFaults(withFaults.replicaFaults));
    }
    return reply;
  }

  public Reply.Builder toReply() {
    return toReply(this);
  }

  /** Throws INVALID_ARGUMENT unless {@code value} is at least {@code minimum}. */
  public static void checkAtLeast(String fieldName, long value, long minimum) {
    if (value < minimum) {
      throw invalidArgument("%s=%d, expected at least %d".formatted(fieldName, value, minimum));
    }
  }

  public List<ReplicaResult> getReplicaFaults() {
    return replicaFaults;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
