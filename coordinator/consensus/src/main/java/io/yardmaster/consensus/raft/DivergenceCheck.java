package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.proto.JournalDescriptor;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.LossReports;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.Consumer;

/**
 * Stops a member whose committed entries contradict the leader's, as after a forced recovery. The
 * library would acknowledge the leader's entries at those indexes without applying them.
 * Thread-safe.
 */
record DivergenceCheck(
    NodeImpl node,
    DurableState state,
    JournalDirectory directory,
    Consumer<Throwable> fatalErrorHandler) {

  /** Compares the last entry that {@code request} names and that is committed here. */
  void checkEntries(AppendEntriesRequest request) {
    checkReusedTerm(request);
    // Any other log with an entry of the leader's term is a prefix of the leader's.
    if (request.getTerm() <= state.getLastPosition().getTerm()
        || request.getTerm() < state.getMember().getTerm()) {
      return;
    }
    checkTermStart(request);
    long committedIndex = Math.max(node.getLastCommittedIndex(), state.getSnapshotIndex());
    if (request.getPrevLogIndex() > committedIndex) {
      return;
    }
    int count =
        Math.clamp(committedIndex - request.getPrevLogIndex(), 0, request.getEntriesCount());
    long index = request.getPrevLogIndex() + count;
    long term = count == 0 ? request.getPrevLogTerm() : request.getEntries(count - 1).getTerm();
    boolean rejected = isProbeRejected(request, term, index);
    // Read after the probe, which also fails for an entry that a snapshot has replaced.
    LogPosition snapshot = state.getSnapshotPosition();
    if ((index > snapshot.getIndex() && rejected)
        || (index == snapshot.getIndex() && term != snapshot.getTerm())
        || (index < snapshot.getIndex() && term > snapshot.getTerm())) {
      stopMember(term, index);
    }
  }

  /**
   * Voters on restored disks ask no observer for its term, and so can reuse that of a leader which
   * reported a loss. That leader never withdraws its report.
   */
  private void checkReusedTerm(AppendEntriesRequest request) {
    LogPosition last = state.getLastPosition();
    if (LossReports.isLogOutdated(state.getMember().getLossReportTerm(), last)
        && request.getTerm() == last.getTerm()
        && !state.getLatestPeerSets().voters().contains(node.getServerId())
        && node.getLastCommittedIndex() >= last.getIndex()
        && IdentityCheck.findDescriptor(request)
            .filter(leader -> leader.getLossReportTerm() == 0)
            .isPresent()) {
      stopMember(last.getTerm(), last.getIndex());
    }
  }

  /**
   * The library rejects every probe below its log's first index, so the leader's entries may never
   * arrive.
   */
  private void checkTermStart(AppendEntriesRequest request) {
    LogPosition snapshot = state.getSnapshotPosition();
    IdentityCheck.findDescriptor(request)
        .map(JournalDescriptor::getLastTermStart)
        .filter(
            start ->
                start.getTerm() == request.getTerm()
                    && start.getTerm() > snapshot.getTerm()
                    && start.getIndex() <= snapshot.getIndex())
        .ifPresent(start -> stopMember(start.getTerm(), start.getIndex()));
  }

  void checkSnapshot(InstallSnapshotRequest request) {
    checkEntries(
        AppendEntriesRequest.newBuilder()
            .setGroupId(request.getGroupId())
            .setServerId(request.getServerId())
            .setPeerId(request.getPeerId())
            .setTerm(request.getTerm())
            .setPrevLogTerm(request.getMeta().getLastIncludedTerm())
            .setPrevLogIndex(request.getMeta().getLastIncludedIndex())
            .setCommittedIndex(0)
            .build());
  }

  /** Asks the library, because its log in memory can be ahead of a truncation on the disk. */
  private boolean isProbeRejected(AppendEntriesRequest request, long term, long index) {
    AppendEntriesRequest probe =
        request.toBuilder()
            .clearEntries()
            .clearData()
            .setPrevLogTerm(term)
            .setPrevLogIndex(index)
            .setCommittedIndex(0)
            .build();
    return node.handleAppendEntriesRequest(probe, null) instanceof AppendEntriesResponse response
        && !response.getSuccess()
        && response.getTerm() == request.getTerm();
  }

  private void stopMember(long term, long index) {
    YardmasterException error =
        markDiverged(
            directory,
            "The master's entry at index=%d, term=%d contradicts what this coordinator has applied, as after a forced recovery"
                .formatted(index, term));
    fatalErrorHandler.accept(error);
    throw error;
  }

  /** Makes the next start set the journal aside, and returns the error with which to stop. */
  static YardmasterException markDiverged(JournalDirectory directory, String reason) {
    YardmasterException error =
        new YardmasterException(
            ErrorCode.INTERNAL_ERROR,
            reason + ". A restart sets its journal aside and copies the master's.");
    try {
      Files.write(directory.divergenceMarkerFile(), new byte[0]);
    } catch (IOException e) {
      error.addSuppressed(e);
    }
    return error;
  }
}
