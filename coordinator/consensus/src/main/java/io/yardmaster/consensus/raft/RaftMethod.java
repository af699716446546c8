package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;

/** One of the library's calls as an {@link RpcMethod}. Its administrative calls are not exposed. */
record RaftMethod<Q extends Message>(
    RpcMethod<Q, RaftReply> rpcMethod, Parser<? extends Message> responseParser) {
  static final RaftMethod<AppendEntriesRequest> APPEND_ENTRIES =
      new RaftMethod<>(
          "appendEntries",
          AppendEntriesRequest.parser(),
          AppendEntriesResponse.parser(),
          PeerTrafficClass.REPLICATION);

  /** A heartbeat names only acknowledged entries, so it may overtake those in flight. */
  static final RaftMethod<AppendEntriesRequest> HEARTBEAT =
      new RaftMethod<>(
          "heartbeat",
          AppendEntriesRequest.parser(),
          AppendEntriesResponse.parser(),
          PeerTrafficClass.ELECTION);

  static final RaftMethod<RequestVoteRequest> REQUEST_VOTE =
      new RaftMethod<>(
          "requestVote",
          RequestVoteRequest.parser(),
          RequestVoteResponse.parser(),
          PeerTrafficClass.ELECTION);
  static final RaftMethod<TimeoutNowRequest> TIMEOUT_NOW =
      new RaftMethod<>(
          "timeoutNow",
          TimeoutNowRequest.parser(),
          TimeoutNowResponse.parser(),
          PeerTrafficClass.ELECTION);
  static final RaftMethod<ReadIndexRequest> READ_INDEX =
      new RaftMethod<>(
          "readIndex",
          ReadIndexRequest.parser(),
          ReadIndexResponse.parser(),
          PeerTrafficClass.ELECTION);
  static final RaftMethod<InstallSnapshotRequest> INSTALL_SNAPSHOT =
      new RaftMethod<>(
          "installSnapshot",
          InstallSnapshotRequest.parser(),
          InstallSnapshotResponse.parser(),
          PeerTrafficClass.ELECTION);
  static final RaftMethod<GetFileRequest> GET_FILE =
      new RaftMethod<>(
          "getFile", GetFileRequest.parser(), GetFileResponse.parser(), PeerTrafficClass.BULK);

  private RaftMethod(
      String name,
      Parser<Q> requestParser,
      Parser<? extends Message> responseParser,
      PeerTrafficClass trafficClass) {
    this(
        new RpcMethod<>("raft." + name, requestParser, RaftReply.parser(), trafficClass),
        responseParser);
  }

  Message decodeResponse(RaftReply reply) throws InvalidProtocolBufferException {
    if (reply.getError()) {
      return ErrorResponse.parseFrom(reply.getResponse());
    }
    return responseParser.parseFrom(reply.getResponse());
  }
}
