package io.yardmaster.statement.diagnostics;

import com.google.common.base.Ascii;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.statement.proto.Incident;
import io.yardmaster.statement.proto.ListIncidentsReply;
import io.yardmaster.statement.proto.ListIncidentsRequest;
import io.yardmaster.statement.security.Identity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps this coordinator's incidents, and collects those of all coordinators. Thread-safe. */
public final class Incidents {
  private static final RpcMethod<ListIncidentsRequest, ListIncidentsReply> LIST =
      new RpcMethod<>(
          "incidents.list",
          ListIncidentsRequest.parser(),
          ListIncidentsReply.parser(),
          PeerTrafficClass.BULK);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final long MAX_FILE_BYTES = 2 << 20;
  private static final int MAX_NAME_LENGTH = 256;
  private static final int MAX_MESSAGE_LENGTH = 1_000;
  private static final int MAX_PROFILE_LENGTH = 32_000;

  private final ClusterContext cluster;
  private final LoadService loads;
  private final IncidentLog failedLoads;
  private final IncidentLog profiles;

  public Incidents(ClusterContext cluster, LoadService loads) {
    this.cluster = cluster;
    this.loads = loads;
    Path directory =
        cluster.settings().get(CoordinatorSettings.DATA_DIRECTORY).resolve("incidents");
    failedLoads = new IncidentLog(directory.resolve("failed-loads"), MAX_FILE_BYTES);
    profiles = new IncidentLog(directory.resolve("query-profiles"), MAX_FILE_BYTES);
    cluster.peerServer().register(LIST, this::listLocalIncidents);
  }

  /** Adds the time and this coordinator's name, and shortens long texts. Never blocks. */
  public void recordIncident(Identity identity, Incident.Builder incident) {
    boolean isProfile = incident.getKind() == Incident.Kind.QUERY_PROFILE;
    getLog(incident.getKind())
        .addIncident(
            incident
                .setEndTimeMillis(System.currentTimeMillis())
                .setCoordinator(cluster.settings().get(CoordinatorSettings.NAME))
                .setUser(identity.user())
                .setAccountId(identity.accountId())
                .setClientHost(identity.host())
                .setId(truncateText(incident.getId(), MAX_NAME_LENGTH))
                .setDatabase(truncateText(incident.getDatabase(), MAX_NAME_LENGTH))
                .setTable(truncateText(incident.getTable(), MAX_NAME_LENGTH))
                .setErrorMessage(truncateText(incident.getErrorMessage(), MAX_MESSAGE_LENGTH))
                .setDetails(
                    truncateText(
                        incident.getDetails(), isProfile ? MAX_PROFILE_LENGTH : MAX_MESSAGE_LENGTH))
                .build());
  }

  /** Returns about the most memory that a list of all incidents of one kind takes. */
  public long estimateListBytes() {
    // Each coordinator has two files, and a peer's are received and then decoded.
    return 2 * MAX_FILE_BYTES * (1 + 2L * cluster.listLivePeerAddresses().size());
  }

  /** Leaves out the coordinators that do not answer in time. The future never fails. */
  public CompletableFuture<ListIncidentsReply> listIncidents(ListIncidentsRequest request) {
    List<CompletableFuture<ListIncidentsReply>> replies =
        new ArrayList<>(List.of(listLocalIncidents(request)));
    for (String address : cluster.listLivePeerAddresses()) {
      replies.add(
          cluster
              .peerClient()
              .call(address, LIST, request, PEER_TIMEOUT)
              .exceptionally(_ -> ListIncidentsReply.getDefaultInstance()));
    }
    return CompletableFuture.supplyAsync(
        () ->
            mergeReplies(
                replies.stream().map(CompletableFuture::join).toList(), request.getMaxCount()),
        Thread::startVirtualThread);
  }

  private static ListIncidentsReply mergeReplies(List<ListIncidentsReply> replies, int maxCount) {
    return ListIncidentsReply.newBuilder()
        .setLoadRunning(replies.stream().anyMatch(ListIncidentsReply::getLoadRunning))
        .addAllIncidents(
            replies.stream()
                .flatMap(reply -> reply.getIncidentsList().stream())
                .sorted(Comparator.comparingLong(Incident::getEndTimeMillis).reversed())
                .limit(maxCount)
                .toList())
        .build();
  }

  private CompletableFuture<ListIncidentsReply> listLocalIncidents(ListIncidentsRequest request) {
    boolean isLoadRunning =
        cluster
            .metadata()
            .getImage()
            .catalog()
            .findDatabase(request.getDatabase())
            .filter(database -> loads.isLabelActive(database.id(), request.getId()))
            .isPresent();
    return getLog(request.getKind())
        .listIncidents(incident -> matchesRequest(incident, request), request.getMaxCount())
        .thenApply(
            incidents ->
                ListIncidentsReply.newBuilder()
                    .addAllIncidents(incidents)
                    .setLoadRunning(isLoadRunning)
                    .build());
  }

  private static boolean matchesRequest(Incident incident, ListIncidentsRequest request) {
    return (!request.hasDatabase() || request.getDatabase().equals(incident.getDatabase()))
        && (!request.hasId() || request.getId().equals(incident.getId()))
        && (!request.hasUser()
            || (request.getUser().equals(incident.getUser())
                && request.getAccountId() == incident.getAccountId()));
  }

  private IncidentLog getLog(Incident.Kind kind) {
    return kind == Incident.Kind.QUERY_PROFILE ? profiles : failedLoads;
  }

  private static String truncateText(String text, int maxLength) {
    return Ascii.truncate(text, maxLength, "...");
  }
}
