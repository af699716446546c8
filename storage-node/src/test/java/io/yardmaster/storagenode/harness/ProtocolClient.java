package io.yardmaster.storagenode.harness;

import static io.yardmaster.storagenode.harness.Polling.TEST_TIMEOUT;
import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createCountersRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createReplicasRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createScanPlan;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineReplica;
import static io.yardmaster.storagenode.harness.TestMessages.getResults;
import static io.yardmaster.storagenode.harness.TestMessages.getTypes;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Acts as the master and the coordinator of one node. It knows only the specification. */
public final class ProtocolClient {
  private static final long DEFAULT_CLUSTER_ID = 7;

  private final NodeDriver driver;
  private final String masterAddress;
  private volatile NodeInfo registration = NodeInfo.getDefaultInstance();

  public ProtocolClient(NodeDriver driver, String masterAddress) {
    this.driver = driver;
    this.masterAddress = masterAddress;
  }

  /** Registers the node's process under the next epoch. A new node gets its ids. */
  public void register() {
    NodeInfo node = fetchNodeInfo();
    NodeInfo.Builder next = node.toBuilder().setEpoch(node.getEpoch() + 1);
    registration =
        (node.getClusterId() == 0
                ? next.setClusterId(DEFAULT_CLUSTER_ID).setNodeId(allocateId())
                : next)
            .build();
    execute(createHeartbeat());
  }

  public long getNodeId() {
    return registration.getNodeId();
  }

  public long getEpoch() {
    return registration.getEpoch();
  }

  /** Learns the node's state from the refusal of an empty heartbeat. */
  public NodeInfo fetchNodeInfo() {
    return callUnstamped(Request.newBuilder().setHeartbeat(HeartbeatRequest.getDefaultInstance()))
        .getHeartbeat()
        .getNodeInfo();
  }

  /** Returns the stamped heartbeat of the last registration. */
  public Request.Builder createHeartbeat() {
    return stampRequest(Request.newBuilder())
        .setHeartbeat(
            HeartbeatRequest.newBuilder()
                .setIncarnationId(registration.getIncarnationId())
                .setMasterAddress(masterAddress));
  }

  /** Sets the ids and the epoch of the last registration. */
  public Request.Builder stampRequest(Request.Builder request) {
    return request
        .setClusterId(registration.getClusterId())
        .setNodeId(getNodeId())
        .setEpoch(getEpoch());
  }

  public Reply callUnstamped(Request.Builder request) {
    return driver.call(request.build());
  }

  /** Stamps {@code request} and returns the reply, whatever its status. */
  public Reply call(Request.Builder request) {
    return callUnstamped(stampRequest(request));
  }

  /** Like {@link #call}, but fails unless the call and all its items are OK. */
  public Reply execute(Request.Builder request) {
    Reply reply = checkAccepted(call(request));
    for (ReplicaResult result : getResults(reply)) {
      checkAccepted(
          Reply.newBuilder().setStatus(result.getStatus()).setMessage(result.getMessage()).build());
    }
    return reply;
  }

  /** Returns the result of an order that concerns one replica, whatever its status. */
  public ReplicaResult callForResult(Request.Builder request) {
    List<ReplicaResult> results = getResults(checkAccepted(call(request)));
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  public ReplicaDefinition createReplica(Schema schema) {
    return createReplica(defineReplica(schema));
  }

  public ReplicaDefinition createReplica(ReplicaDefinition replica) {
    execute(createReplicasRequest(replica));
    return replica;
  }

  /** Stages rows that have all the columns of the schema, and returns their new transaction. */
  public long stageRows(ReplicaDefinition replica, List<List<Object>> rows) {
    long txnId = allocateId();
    List<Column> columns = replica.getSchema().getColumnsList();
    execute(createWriteRequest(txnId, columns, createItem(replica, columns, rows)));
    return txnId;
  }

  /** Like {@link #stageRows}, and publishes them at {@code version}. */
  public long loadRows(ReplicaDefinition replica, long version, List<List<Object>> rows) {
    return loadRows(replica, version, replica.getSchema().getColumnsList(), rows);
  }

  public long loadRows(
      ReplicaDefinition replica, long version, List<Column> columns, List<List<Object>> rows) {
    return writeAndPublish(
        replica,
        version,
        createWriteRequest(allocateId(), columns, createItem(replica, columns, rows)));
  }

  public long writeAndPublish(ReplicaDefinition replica, long version, Request.Builder write) {
    execute(write);
    execute(createPublishRequest(replica, write.getWriteRows().getTxnId(), version));
    return write.getWriteRows().getTxnId();
  }

  /** Returns the node's replica of the tablet, with its schema and rowsets. */
  public Optional<ReplicaInfo> findReplica(ReplicaDefinition replica) {
    GetReplicasRequest.Builder request =
        GetReplicasRequest.newBuilder()
            .addTabletIds(replica.getTabletId())
            .setIncludeSchema(true)
            .setIncludeRowsets(true);
    return execute(Request.newBuilder().setGetReplicas(request))
        .getGetReplicas()
        .getReplicasList()
        .stream()
        .findFirst();
  }

  public ReplicaInfo getReplica(ReplicaDefinition replica) {
    return findReplica(replica).orElseThrow();
  }

  public GetCountersReply getCounters() {
    return execute(createCountersRequest()).getGetCounters();
  }

  /** Sets the compaction limit, and waits until fewer than five rowsets remain up to it (P6). */
  public void compactReplica(ReplicaDefinition replica, long version) {
    execute(createLimitRequest(replica, version));
    waitUntil(
        "the replica is compacted",
        () ->
            getReplica(replica).getRowsetsList().stream()
                    .filter(rowset -> rowset.getEndVersion() <= version)
                    .count()
                < 5);
  }

  public List<List<Object>> scanRows(ReplicaDefinition replica, long version) {
    return scanRows(replica, version, replica.getSchema().getColumnsList());
  }

  public List<List<Object>> scanRows(
      ReplicaDefinition replica, long version, List<Column> columns) {
    return scanRows(replica, version, PlanNode.Scan.newBuilder().addAllColumns(columns));
  }

  public List<List<Object>> scanRows(
      ReplicaDefinition replica, long version, PlanNode.Scan.Builder scan) {
    return decodeRows(
        executePlan(createScanPlan(scan, List.of(replica), version)),
        getTypes(scan.getColumnsList()));
  }

  /** Like {@link #scanRows}, but is empty if the version is no longer readable. */
  public Optional<List<List<Object>>> findRows(
      ReplicaDefinition replica, long version, PlanNode.Scan.Builder scan) {
    try {
      return Optional.of(scanRows(replica, version, scan));
    } catch (RefusalException refusal) {
      if (refusal.getReply().getStatus() != Status.VERSION_COMPACTED) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  /** Runs {@code plan} as a fragment with one stream, and returns all its pages. */
  public List<Page> executePlan(Plan.Builder plan) {
    long queryId = allocateId();
    ExecuteFragmentRequest.Builder fragment =
        ExecuteFragmentRequest.newBuilder()
            .setQueryId(queryId)
            .setPlan(plan)
            .setInlineFirstPage(true)
            .setTimeoutMillis(TEST_TIMEOUT.toMillis());
    return fetchPages(
        queryId,
        List.of(
            execute(Request.newBuilder().setExecuteFragment(fragment))
                .getExecuteFragment()
                .getPage()));
  }

  /** Returns {@code firstPages} and the remaining pages of stream 0 of fragment 0. */
  public List<Page> fetchPages(long queryId, List<Page> firstPages) {
    List<Page> pages = new ArrayList<>(firstPages);
    while (pages.isEmpty() || !pages.getLast().getLast()) {
      FetchPageRequest.Builder fetch =
          FetchPageRequest.newBuilder().setQueryId(queryId).setPageIndex(pages.size());
      pages.add(execute(Request.newBuilder().setFetchPage(fetch)).getFetchPage().getPage());
    }
    return pages;
  }

  public static List<List<Object>> decodeRows(List<Page> pages, List<DataType> types) {
    return pages.stream()
        .flatMap(page -> page.getBatchesList().stream())
        .map(encoded -> BatchCodec.decode(encoded, types))
        .flatMap(batch -> IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow))
        .toList();
  }

  private static Reply checkAccepted(Reply reply) {
    if (reply.getStatus() != Status.OK) {
      throw new RefusalException(reply);
    }
    return reply;
  }
}
