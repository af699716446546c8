package io.yardmaster.master;

import io.yardmaster.cluster.proto.AdminReply;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import java.util.concurrent.CompletableFuture;

/** The calls that the journal's leader answers at every feature level. */
interface MemberService {
  void recordHeartbeat(CoordinatorStatus status, CompletableFuture<ClusterStatus> reply);

  void executeAdminRequest(AdminRequest request, CompletableFuture<AdminReply> reply);
}
