package io.yardmaster.adoption;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Futures;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.PendingConfirmation;
import io.yardmaster.consensus.raft.RaftJournal;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.precommit.JournaledRowsCodec;
import io.yardmaster.master.Master;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.Grant;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.rpc.StorageClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directory and the manifest that each release wrote. The script {@code
 * create-fixture} beside them made them on a real cluster. If a test fails, the code has stopped
 * reading what users have stored: change the code, and never the fixture.
 */
class StoredFormatTest {
  private static final Path FIXTURES_DIRECTORY =
      Path.of(
          System.getProperty("yardmaster.root"),
          "coordinator/adoption/src/test/resources/stored-formats");

  private static final Path FORMAT_4 = FIXTURES_DIRECTORY.resolve("format-4");

  /** A fixture has no node data. */
  private static final StorageClient UNREACHABLE_NODES =
      Reflection.newProxy(
          StorageClient.class,
          (_, _, _) ->
              CompletableFuture.failedFuture(
                  new RpcException(RpcException.Reason.UNREACHABLE, "The fixture has no nodes")));

  static List<Path> listFixtures() throws IOException {
    try (var paths = Files.list(FIXTURES_DIRECTORY)) {
      return paths.filter(Files::isDirectory).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void restoresSnapshotAndLogTailAndRaisesFeatureLevel(Path fixture, @TempDir Path directory)
      throws Exception {
    extractArchive(fixture.resolve("data.zip"), directory);
    Settings settings = createSettings(fixture, directory);
    InProcessTransport transport = new InProcessTransport();

    try (RocksDbStore store = new RocksDbStore(directory.resolve("history"))) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      try (RaftJournal<AppliedEntry> journal = startJournal(settings, stateMachine, transport);
          ThreadEventLoop loop = new ThreadEventLoop("master")) {
        ClusterContext cluster =
            Master.start(
                new MasterEnvironment(
                    settings,
                    loop,
                    loop,
                    new SecureRandom(),
                    stateMachine,
                    journal,
                    UNREACHABLE_NODES,
                    transport,
                    transport,
                    new SimpleMeterRegistry()),
                () -> true);
        // Only a master that serves can open a block of txn_ids.
        Polling.requireWithin(
            Duration.ofMinutes(2),
            "a txn_id",
            () -> cluster.master().allocateTxnId().handle((_, failure) -> failure == null).join());
        assertThat(Futures.await(cluster.metadata().awaitReadBarrier()).featureLevel())
            .isGreaterThanOrEqualTo(MinimumFeatureLevel.LEVEL);
      }

      MetadataImage image = stateMachine.getImage();
      assertFixtureContents(image);
      assertFormatFeatures(fixture, image);
      long databaseId = image.catalog().getDatabase("freight").id();
      assertThat(stateMachine.getTransactionStore(image).streamLabels(databaseId, ""))
          .allMatch(
              label -> label.getTableId() == image.catalog().getTable("freight", "scans").id())
          .extracting(LabelStatus::getLabel, LabelStatus::getState)
          .containsExactly(
              tuple("snapshot-precommitted", TransactionState.PRECOMMITTED),
              tuple("snapshot-visible", TransactionState.VISIBLE),
              tuple("tail-visible", TransactionState.VISIBLE));
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void readsManifest(Path fixture) throws IOException {
    try (ManifestReader reader = new ManifestReader(fixture.resolve("manifest.jsonl"))) {
      MetadataImage image = reader.readImage();
      assertFixtureContents(image);
      assertFormatFeatures(fixture, image);
      List<ExportedLabel> labels = new ArrayList<>();
      reader.streamLabelBatches().forEach(labels::addAll);
      long databaseId = image.catalog().getDatabase("freight").id();
      assertThat(labels)
          .filteredOn(label -> label.getDatabaseId() == databaseId)
          .extracting(ExportedLabel::getLabel, ExportedLabel::getCommitted)
          .containsExactly(
              tuple("snapshot-precommitted", false),
              tuple("snapshot-visible", true),
              tuple("tail-visible", true));
    }
  }

  /** No master runs, so nothing but the stored entries changes the image. */
  @Test
  void replaysEveryKindOfLevelFourState(@TempDir Path directory) throws Exception {
    extractArchive(FORMAT_4.resolve("data.zip"), directory);

    try (RocksDbStore store = new RocksDbStore(directory.resolve("history"))) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      try (RaftJournal<AppliedEntry> journal =
          startJournal(
              createSettings(FORMAT_4, directory), stateMachine, new InProcessTransport())) {
        Polling.requireWithin(
            Duration.ofMinutes(2),
            "the end of the log",
            () -> journal.awaitReadBarrier().handle((_, failure) -> failure == null).join());
      }

      MetadataImage image = stateMachine.getImage();
      for (String database : LevelFourState.DATABASE_NAMES) {
        new LevelFourState(image, database)
            .assertJournaled(stateMachine.getTransactionStore(image));
      }
      assertSettingOverrides(image);
    }
  }

  @Test
  void readsEveryKindOfLevelFourStateFromSnapshot(@TempDir Path directory) throws Exception {
    extractArchive(FORMAT_4.resolve("data.zip"), directory);

    try (RocksDbStore store = new RocksDbStore(directory.resolve("history"));
        Stream<Path> snapshots = Files.list(directory.resolve("journal/snapshots"))) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      stateMachine.loadSnapshot(Iterables.getOnlyElement(snapshots.toList()).resolve("state"));

      MetadataImage image = stateMachine.getImage();
      new LevelFourState(image, "in_snapshot")
          .assertJournaled(stateMachine.getTransactionStore(image));
      assertThat(image.catalog().findDatabase("in_tail")).isEmpty();
    }
  }

  @Test
  void readsEveryKindOfLevelFourStateFromManifest() throws IOException {
    try (ManifestReader reader = new ManifestReader(FORMAT_4.resolve("manifest.jsonl"))) {
      MetadataImage image = reader.readImage();
      List<ExportedLabel> labels = reader.streamLabelBatches().flatMap(List::stream).toList();

      for (String database : LevelFourState.DATABASE_NAMES) {
        new LevelFourState(image, database).assertExported(labels);
      }
      assertSettingOverrides(image);
    }
  }

  private static void assertSettingOverrides(MetadataImage image) {
    SettingOverrides overrides = image.cluster().getSettingOverrides();
    assertThat(overrides.getSettingsMap()).isEqualTo(Map.of("max_concurrent_moves", "0"));
    assertThat(overrides.getVariablesMap()).isEqualTo(Map.of("query_timeout", "77"));
  }

  private static Settings createSettings(Path fixture, Path directory) throws IOException {
    return Settings.DEFAULTS
        .with(CoordinatorSettings.DATA_DIRECTORY, directory.toString())
        .with(
            CoordinatorSettings.RPC_ADDRESS,
            Files.readString(fixture.resolve("rpc-address")).strip())
        .with(ConsensusSettings.WATERMARK_DIRECTORY, directory.toString())
        .with(ConsensusSettings.READ_BARRIER_TIMEOUT, "60s");
  }

  private static RaftJournal<AppliedEntry> startJournal(
      Settings settings, MetadataStateMachine stateMachine, InProcessTransport transport)
      throws IOException {
    RaftJournal<AppliedEntry> journal =
        RaftJournal.start(
            settings,
            stateMachine,
            transport,
            transport,
            new SimpleMeterRegistry(),
            Throwable::printStackTrace);
    // The master would wait a minute for the nodes to confirm the journal.
    journal.addListener(
        new LeadershipListener() {
          @Override
          public void onLeaderStart(long term) {
            journal.findPendingConfirmation().ifPresent(PendingConfirmation::confirmJournal);
          }
        });
    return journal;
  }

  private static void assertFixtureContents(MetadataImage image) {
    Table table = image.catalog().getTable("freight", "scans");
    assertThat(table.definition().getKeyModel()).isEqualTo(KeyModel.UNIQUE);
    assertThat(table.definition().getColumnsList())
        .filteredOn(column -> !column.getHidden())
        .extracting(ColumnDefinition::getName)
        .containsExactly("day", "parcel", "weight", "hub");
    assertThat(table.partitions().getEntries())
        .extracting(PartitionIndex.Entry::name)
        .containsExactly("p2027", "p2028");

    Partition partition = image.getPartition(table.getPartition("p2027").id());
    assertThat(partition.definition().getLowerBound().getValues(0).getIntegerValue())
        .isEqualTo(LocalDate.of(2027, 1, 1).toEpochDay());
    assertThat(partition.visibleVersion()).isEqualTo(3);
    assertThat(partition.layout().getTablets())
        .extracting(tablet -> tablet.getVoters().size())
        .containsExactly(3, 3);

    assertThat(image.nodes()).hasSize(3);
    assertThat(image.catalog().getDatabase("freight").views()).containsOnlyKeys("heavy");
    assertThat(image.catalog().recycleBin().values())
        .filteredOn(object -> findDatabaseId(object, image) == table.databaseId())
        .extracting(RecycledObject::getKind)
        .containsExactly(RecycledObject.Kind.PARTITION, RecycledObject.Kind.TABLE);
    assertThat(requireNonNull(image.accounts().users().get("analyst")).getGrantsList())
        .extracting(Grant::getPrivilege, Grant::getDatabase)
        .containsExactly(tuple("SELECT_PRIV", "freight"));
    assertThat(getPrecommit(table, image).getStatus().getState())
        .isEqualTo(TransactionState.PRECOMMITTED);
  }

  private static long findDatabaseId(RecycledObject object, MetadataImage image) {
    long tableId =
        object.getKind() == RecycledObject.Kind.TABLE
            ? object.getId()
            : image.getPartition(object.getId()).tableId();
    return requireNonNull(image.catalog().tables().get(tableId)).databaseId();
  }

  private static UnfinishedTransaction getPrecommit(Table table, MetadataImage image) {
    return Iterables.getOnlyElement(
        Iterables.filter(
            image.unfinishedTransactions().values(),
            transaction -> transaction.getStatus().getDatabaseId() == table.databaseId()));
  }

  /** Format version 2 added tablet version counters and journaled pre-commits. */
  private static void assertFormatFeatures(Path fixture, MetadataImage image) {
    Table table = image.catalog().getTable("freight", "scans");
    Partition partition = image.getPartition(table.getPartition("p2027").id());
    UnfinishedTransaction precommit = getPrecommit(table, image);
    if (fixture.endsWith("0.1.0")) {
      assertThat(partition.hasTabletCounters()).isFalse();
      assertThat(precommit.getRows()).isEmpty();
      return;
    }
    assertThat(partition.visibleCounters().toList()).containsExactly(2L, 2L);
    Batch rows =
        Iterables.getOnlyElement(
            JournaledRowsCodec.decodeSecondPhase(
                    precommit, image, /* attemptId= */ 1, /* deadlineNanos= */ 0)
                .rows()
                .batches()
                .values());
    assertThat(rows.getRowCount()).isOne();
    assertThat(rows.getRow(0)).startsWith(LocalDate.of(2027, 1, 1), 2L, new BigDecimal("32.00"));
  }

  private static void extractArchive(Path archive, Path directory) {
    int exitCode =
        ToolProvider.findFirst("jar")
            .orElseThrow()
            .run(System.out, System.err, "--extract", "--file=" + archive, "--dir=" + directory);
    assertThat(exitCode).isZero();
  }

  /** Delivers the voter's calls to itself, so that the test needs no particular port. */
  private static final class InProcessTransport implements PeerClient, PeerServer {
    private final Map<String, Handler<?, ?>> handlers = new ConcurrentHashMap<>();

    @Override
    @SuppressWarnings("unchecked") // register stores each handler under its own method.
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      return ((Handler<Q, R>) requireNonNull(handlers.get(method.name()))).handleRequest(request);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
        RpcMethod<Q, R> method, Handler<Q, R> handler) {
      handlers.put(method.name(), handler);
    }

    @Override
    public void registerReportHandler(ReportHandler handler) {}
  }
}
