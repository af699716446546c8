package io.yardmaster.master.transaction;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.master.transaction.TransactionObservation.TabletCopies;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.GetReplicasRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks that the nodes still hold the rowsets of unfinished transactions. It requests the repair
 * of those with a redo log, and reports the rest.
 */
public final class TransactionMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final String EARLIER_LOSS_REMEDY =
      "or the tablet's earlier rows. Restore a node's disk, or TRUNCATE that partition with FORCE, which unblocks the transaction's other partitions";

  private record Findings(
      Map<Long, String> alertsByTxnId,
      int degradedTabletCount,
      Collection<TabletCopies> restorableTablets) {}

  private record TabletLocations(MetadataImage image, ListMultimap<Long, Long> tabletIdsByNode) {}

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final RepairScheduler repairs;
  private final NodeCommands nodeCommands;
  private Findings findings = new Findings(Map.of(), 0, List.of());

  public TransactionMonitor(
      MasterContext masterContext,
      NodeMonitor nodes,
      RepairScheduler repairs,
      NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.repairs = repairs;
    this.nodeCommands = nodeCommands;
  }

  void start() {
    scheduleCheck();
  }

  /**
   * Calls back with a description of rows that no reachable replica holds, if there are any. It
   * asks the nodes only if the acknowledgments in the journal no longer show a live majority.
   */
  void findUnreachableRows(UnfinishedTransaction transaction, Consumer<Optional<String>> callback) {
    if (hasAcknowledgedMajorities(transaction)) {
      callback.accept(Optional.empty());
      return;
    }
    TransactionStatus status = transaction.getStatus();
    observeTablets(
        locateTablets(List.of(status), masterContext.getImage()),
        observation -> observation.findTabletWithoutCopy(status).isEmpty(),
        observation ->
            callback.accept(
                observation
                    .findTabletWithoutCopy(status)
                    .map(tablet -> observation.describeRows(status, tablet))));
  }

  /** Calls back with the reason why no rows of {@code transaction} may be discarded, if any. */
  void findDiscardRefusal(TransactionStatus transaction, Consumer<Optional<String>> callback) {
    observeTablets(
        locateTablets(List.of(transaction), masterContext.getImage()),
        _ -> false,
        observation -> {
          List<TabletCopies> lostTablets =
              listLostTablets(
                  transaction,
                  observation.countCopies(transaction),
                  observation,
                  listExpiredNodeIds());
          Optional<TabletCopies> withoutBase = findTabletWithoutBase(lostTablets);
          if (withoutBase.isPresent()) {
            callback.accept(
                Optional.of(
                    "no replica holds %s, %s"
                        .formatted(
                            observation.describeRows(transaction, withoutBase.get()),
                            EARLIER_LOSS_REMEDY)));
            return;
          }
          callback.accept(
              lostTablets.isEmpty()
                  ? Optional.of(
                      "each tablet has a replica that holds them or a backup of them, or whose node may return. Start the dead backends, or wait for dead_node_grace_period")
                  : observation
                      .findPrecommitWithoutCopy(
                          lostTablets.stream()
                              .filter(tablet -> !tablet.unobservedNodeIds().isEmpty())
                              .toList())
                      .map(
                          "the dead backends may also hold the only copy of %s. Start them, or abort that transaction first"
                              ::formatted));
        });
  }

  private boolean hasAcknowledgedMajorities(UnfinishedTransaction transaction) {
    MetadataImage image = masterContext.getImage();
    StagedAcknowledgments acknowledgments =
        new StagedAcknowledgments(transaction.getStaged(), image.nodes());
    return WrittenTablet.listTablets(image, transaction.getStatus()).stream()
        .allMatch(
            written -> {
              TabletLayout layout = written.layout();
              return layout.hasMajority(
                  written.bucket(),
                  slot ->
                      acknowledgments.isStaged(layout, slot)
                          && nodes.isAlive(layout.getNodeId(slot)));
            });
  }

  /**
   * Skips the transactions younger than the interval, whose slowest replica may still be writing.
   */
  private void scheduleCheck() {
    long journalIndex = masterContext.getImage().journalIndex();
    masterContext.schedule(
        INTERVAL,
        () ->
            checkTransactions(
                masterContext.getImage().unfinishedTransactions().values().stream()
                    .filter(transaction -> !JournaledPrecommits.isJournaled(transaction))
                    .map(UnfinishedTransaction::getStatus)
                    .filter(status -> status.getJournalIndex() <= journalIndex)
                    .toList()));
  }

  private void checkTransactions(List<TransactionStatus> transactions) {
    MetadataImage image = masterContext.getImage();
    masterContext.computeInBackground(
        () -> locateTablets(transactions, image),
        locations -> checkTablets(transactions, locations));
  }

  private void checkTablets(List<TransactionStatus> transactions, TabletLocations locations) {
    observeTablets(
        locations,
        _ -> false,
        observation -> {
          Set<Long> expiredNodeIds = listExpiredNodeIds();
          masterContext.computeInBackground(
              () -> evaluateObservation(transactions, observation, expiredNodeIds),
              this::reportFindings);
        });
  }

  private static Findings evaluateObservation(
      List<TransactionStatus> transactions,
      TransactionObservation observation,
      Set<Long> expiredNodeIds) {
    Map<Long, String> alertsByTxnId = new HashMap<>();
    Set<Long> degradedTabletIds = new HashSet<>();
    Map<Long, TabletCopies> restorableTabletsById = new TreeMap<>();
    for (TransactionStatus transaction : transactions) {
      List<TabletCopies> degraded =
          observation.countCopies(transaction).filter(tablet -> tablet.missingCount() > 0).toList();
      degraded.forEach(tablet -> degradedTabletIds.add(tablet.tabletId()));
      List<TabletCopies> lostTablets =
          listLostTablets(transaction, degraded.stream(), observation, expiredNodeIds);
      if (!degraded.isEmpty()
          && observation.mayHaveRedoLog(transaction.getTxnId(), expiredNodeIds)) {
        degraded.forEach(tablet -> restorableTabletsById.put(tablet.tabletId(), tablet));
      }
      findTabletWithoutBase(lostTablets)
          .or(() -> lostTablets.stream().findFirst())
          .map(tablet -> describeLoss(transaction, tablet, observation))
          .or(
              () ->
                  degraded.stream()
                      .filter(TabletCopies::lacksMajority)
                      .findFirst()
                      .map(
                          tablet ->
                              describeMinority(observation.describeRows(transaction, tablet))))
          .ifPresent(alert -> alertsByTxnId.put(transaction.getTxnId(), alert));
    }
    return new Findings(alertsByTxnId, degradedTabletIds.size(), restorableTabletsById.values());
  }

  /** An empty rowset can replace the lost one only on a replica with all earlier versions. */
  private static Optional<TabletCopies> findTabletWithoutBase(List<TabletCopies> lostTablets) {
    return lostTablets.stream().filter(tablet -> !tablet.hasVisibleVersion()).findFirst();
  }

  private static String describeLoss(
      TransactionStatus transaction, TabletCopies tablet, TransactionObservation observation) {
    String rows = observation.describeRows(transaction, tablet);
    if (transaction.getState() == TransactionState.COMMITTED && !tablet.hasVisibleVersion()) {
      return "No replica holds %s, %s".formatted(rows, EARLIER_LOSS_REMEDY);
    }
    return transaction.getState() == TransactionState.PRECOMMITTED
        ? "No replica holds %s, so it cannot commit. Restore a node's disk, or abort the transaction and load its rows again"
            .formatted(rows)
        : "No replica holds %s, which blocks the partition. Restore a node's disk, or run ADMIN DISCARD LOST ROWS OF TRANSACTION %d"
            .formatted(rows, transaction.getTxnId());
  }

  private static String describeMinority(String rows) {
    return "Only a minority of the replicas holds %s. Replace no disk until the transaction is visible or aborted"
        .formatted(rows);
  }

  private void reportFindings(Findings next) {
    Sets.difference(findings.alertsByTxnId().entrySet(), next.alertsByTxnId().entrySet())
        .forEach(outdated -> masterContext.clearAlert(getAlertKey(outdated.getKey())));
    next.alertsByTxnId()
        .forEach(
            (txnId, message) ->
                masterContext.raiseAlert(
                    getAlertKey(txnId),
                    image -> image.unfinishedTransactions().containsKey(txnId),
                    message));
    repairs.setDegradedTabletCount(next.degradedTabletCount());
    next.restorableTablets()
        .forEach(tablet -> repairs.checkTablet(tablet.partition().id(), tablet.bucket()));
    findings = next;
    scheduleCheck();
  }

  private static String getAlertKey(long txnId) {
    return "unreplicated transaction " + txnId;
  }

  /** Returns the {@code tablets} whose rowset neither a replica nor the redo log can restore. */
  private static List<TabletCopies> listLostTablets(
      TransactionStatus transaction,
      Stream<TabletCopies> tablets,
      TransactionObservation observation,
      Set<Long> expiredNodeIds) {
    return tablets
        .filter(
            tablet ->
                tablet.copyCount() == 0 && expiredNodeIds.containsAll(tablet.unobservedNodeIds()))
        .filter(
            tablet ->
                !tablet.hasVisibleVersion()
                    || !observation.mayHaveRedoLog(transaction.getTxnId(), expiredNodeIds))
        .toList();
  }

  private Set<Long> listExpiredNodeIds() {
    return Set.copyOf(Sets.filter(masterContext.getImage().nodes().keySet(), nodes::isExpired));
  }

  private static TabletLocations locateTablets(
      List<TransactionStatus> transactions, MetadataImage image) {
    ListMultimap<Long, Long> tabletIdsByNode = ArrayListMultimap.create();
    transactions.stream()
        .flatMap(
            status ->
                Stream.concat(
                    WrittenTablet.listTablets(image, status).stream().map(WrittenTablet::tablet),
                    PrecommitRedoLogs.findRedoLog(image, status.getTxnId()).stream()
                        .map(redoLog -> redoLog.layout().getTablet(0))))
        .distinct()
        .forEach(
            tablet ->
                tablet
                    .replicas()
                    .forEach(replica -> tabletIdsByNode.put(replica.nodeId(), tablet.id())));
    return new TabletLocations(image, tabletIdsByNode);
  }

  /**
   * Calls each live node once. Calls back once {@code isSufficient} holds or all calls have ended.
   */
  private void observeTablets(
      TabletLocations locations,
      Predicate<TransactionObservation> isSufficient,
      Consumer<TransactionObservation> callback) {
    ListMultimap<Long, Long> tabletIdsByNode = locations.tabletIdsByNode();
    TransactionObservation observation =
        new TransactionObservation(
            locations.image(), new HashMap<>(), new HashSet<>(tabletIdsByNode.keySet()));
    Set<Long> pendingNodeIds = new TreeSet<>(Sets.filter(tabletIdsByNode.keySet(), nodes::isAlive));
    if (pendingNodeIds.isEmpty()) {
      callback.accept(observation);
    }
    for (long nodeId : pendingNodeIds) {
      nodeCommands.getReplicas(
          nodeId,
          GetReplicasRequest.newBuilder().addAllTabletIds(tabletIdsByNode.get(nodeId)),
          reply -> {
            if (!pendingNodeIds.remove(nodeId)) {
              return;
            }
            if (NodeCommands.isFromRegisteredProcess(observation.image(), nodeId, reply)) {
              observation.unobservedNodeIds().remove(nodeId);
              reply
                  .getGetReplicas()
                  .getReplicasList()
                  .forEach(
                      replica ->
                          observation
                              .replicasById()
                              .put(
                                  replica.getReplicaId(),
                                  new TransactionObservation.ObservedReplica(replica)));
            }
            if (pendingNodeIds.isEmpty() || isSufficient.test(observation)) {
              pendingNodeIds.clear();
              callback.accept(observation);
            }
          });
    }
  }
}
