package io.yardmaster.adoption.command;

import io.yardmaster.adoption.Adoption;
import io.yardmaster.adoption.ClusterConnection;
import io.yardmaster.adoption.LabelImporter;
import io.yardmaster.adoption.check.AdoptionPlan;
import io.yardmaster.adoption.check.Finding;
import io.yardmaster.adoption.check.NodeCheck;
import io.yardmaster.adoption.check.UnpublishedRowCheck;
import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.Fence;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.cli.ConfigOption;
import io.yardmaster.cli.Subcommand;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.JournalRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code yardmaster adopt}. Results go to standard output, and progress to standard error. */
@Command(
    name = "adopt",
    description = "Takes over the storage nodes of another coordinator, without copying data.")
public final class AdoptCommand implements Subcommand {
  private static final int MAX_FINDINGS_PER_KIND_IN_RUN = 10;

  @CommandLine.Spec CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  @Override
  public Integer call() {
    throw new CommandLine.ParameterException(command.commandLine(), "Missing required subcommand");
  }

  @Command(
      name = "preload",
      description =
          "Imports the labels of visible loads before the fence, so that the manifest of the cut-over can leave them out.")
  void preloadLabels(
      @Mixin ConfigOption config,
      @Option(
              names = "--manifest",
              required = true,
              paramLabel = "FILE",
              description = "An export without unfinished transactions or their labels.")
          Path manifestFile)
      throws IOException {
    try (ClusterConnection cluster = new ClusterConnection(config.loadSettings())) {
      MetadataImage image = cluster.fetchImage(false);
      checkNotInUse(image);
      checkFeatureLevel(image, manifestFile);
      new LabelImporter(cluster, new Progress(command.commandLine().getErr()))
          .preloadLabels(manifestFile);
      printResult("Imported the labels of " + manifestFile);
    }
  }

  @Command(
      name = "fence",
      description =
          "Raises the nodes' epoch, so that they refuse every order of their current coordinator.")
  void fenceNodes(
      @Mixin ConfigOption config,
      @Option(
              names = "--manifest",
              paramLabel = "FILE",
              description = "An earlier export that lists the nodes.")
          Optional<Path> manifestFile,
      @Option(
              names = "--node",
              split = ",",
              paramLabel = "HOST:PORT",
              description = "A storage node, in addition to those of the manifest.")
          @Nullable List<String> addresses)
      throws IOException {
    try (ClusterConnection cluster = new ClusterConnection(config.loadSettings())) {
      // This also keeps a repeated command from fencing the cluster that has adopted the nodes.
      checkNotInUse(cluster.fetchImage(false));
      StorageTier tier = createTier(cluster);
      MetadataImage manifest =
          manifestFile.isPresent() ? readImage(manifestFile.get()) : MetadataImage.EMPTY;
      List<Finding> findings = new ArrayList<>();
      ProbeResult probe =
          NodeCheck.probeNodes(
              tier, manifest, Objects.requireNonNullElse(addresses, List.of()), findings);
      reportFindings(findings, Set.of(), Integer.MAX_VALUE);
      if (probe.nodes().isEmpty()) {
        throw new YardmasterException(
            ErrorCode.UNAVAILABLE, "No node of --manifest or --node was reached");
      }
      long epoch = new Fence(cluster.getAddresses()).fenceNodes(tier, probe);
      printResult(
          "Fenced %d nodes at epoch=%d; %d were not reached"
              .formatted(probe.nodes().size(), epoch, probe.failures().size()));
    }
  }

  @Command(
      name = "check",
      description = "Lists every difference between a manifest and the nodes, and changes nothing.")
  void checkManifest(@Mixin ConfigOption config, @Mixin ManifestOptions options)
      throws IOException {
    try (ClusterConnection cluster = new ClusterConnection(config.loadSettings())) {
      AdoptionPlan plan =
          options.planAdoption(
              config.loadSettings(), cluster, createTier(cluster), /* mayCompleteLogs= */ false);
      reportFindings(plan.findings(), options.acceptedKinds, Integer.MAX_VALUE);
      printResult("Ready to adopt " + plan.describeContents());
    }
  }

  @Command(
      name = "run",
      description =
          "Checks a manifest against the fenced nodes, and imports it into newly bootstrapped coordinators. Repeat it if it is interrupted.")
  void runAdoption(@Mixin ConfigOption config, @Mixin ManifestOptions options) throws IOException {
    try (ClusterConnection cluster = new ClusterConnection(config.loadSettings())) {
      MetadataImage image = cluster.fetchImage(false);
      if (isAdopted(image, options.manifestFile)) {
        printResult("The coordinators have already adopted " + options.manifestFile);
        return;
      }
      checkFeatureLevel(image, options.manifestFile);
      StorageTier tier = createTier(cluster);
      AdoptionPlan plan =
          options.planAdoption(config.loadSettings(), cluster, tier, /* mayCompleteLogs= */ true);
      reportFindings(plan.findings(), options.acceptedKinds, MAX_FINDINGS_PER_KIND_IN_RUN);
      Adoption adoption = new Adoption(cluster, tier, plan, options.manifestFile);
      UnpublishedRowCheck rowCheck = new UnpublishedRowCheck(tier, plan, options.sampleOnly);
      if (options.recover || rowCheck.isNeeded()) {
        adoption.completeVersions();
      }
      if (rowCheck.isNeeded()) {
        FindingReport report = new FindingReport(rowCheck.checkPartitions());
        report.printFindings(command.commandLine().getOut(), MAX_FINDINGS_PER_KIND_IN_RUN);
        report.requireAccepted(
            options.acceptedKinds, "committed loads were published, and nothing was imported");
      }
      adoption.importMetadata();
      int pendingCount = adoption.awaitCommittedTransactions();
      tier.progress().printStep("Finished");
      printResult("Adopted " + plan.describeContents());
      if (pendingCount > 0) {
        printResult(
            pendingCount
                + " committed transactions become visible once repair has restored their majorities");
      }
    }
  }

  @Command(
      name = "abort",
      description =
          "Discards the staged rows of transactions that an adoption listed as UNLISTED_TRANSACTION.")
  void abortTransactions(
      @Mixin ConfigOption config,
      @Parameters(arity = "1..*", paramLabel = "TXN_ID") List<Long> txnIds) {
    try (ClusterConnection cluster = new ClusterConnection(config.loadSettings())) {
      MetadataImage image = cluster.fetchImage(false);
      for (long txnId : txnIds) {
        if (txnId < 1
            || txnId >= image.cluster().getFirstTxnId()
            || image.unfinishedTransactions().containsKey(txnId)) {
          throw new YardmasterException(
              ErrorCode.INVALID_ARGUMENT,
              "txn_id=%d is no unlisted transaction of a previous coordinator".formatted(txnId));
        }
      }
      for (long txnId : txnIds) {
        Abort.Builder abort =
            Abort.newBuilder()
                .setTxnId(txnId)
                .setReason("aborted by an operator after an adoption");
        printResult(
            "txn_id=%d is %s"
                .formatted(
                    txnId,
                    cluster
                        .proposeRecord(JournalRecord.newBuilder().setAbort(abort))
                        .getTransaction()
                        .getState()));
      }
    }
  }

  /** Throws if the journal of {@code image} neither has adopted the manifest nor can adopt it. */
  private static boolean isAdopted(MetadataImage image, Path manifestFile) throws IOException {
    if (image.cluster().getManifestDigest().isEmpty()) {
      checkNotInUse(image);
      return false;
    }
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      if (!reader.readDigest().equals(image.cluster().getManifestDigest())) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "The coordinators hold an import of another manifest than %s; an adoption needs newly bootstrapped ones"
                .formatted(manifestFile));
      }
    }
    return image.cluster().getImportingClusterId() == 0;
  }

  private static void checkNotInUse(MetadataImage image) {
    if (image.nextId() != MetadataImage.EMPTY.nextId()) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "The coordinators have had backends or databases; an adoption needs newly bootstrapped ones");
    }
  }

  private static void checkFeatureLevel(MetadataImage image, Path manifestFile) throws IOException {
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      reader.findOrigin().ifPresent(origin -> origin.checkFeatureLevel(image));
    }
  }

  private static MetadataImage readImage(Path manifestFile) throws IOException {
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      return reader.readImage();
    }
  }

  private void reportFindings(
      List<Finding> findings, Set<Finding.Kind> acceptedKinds, int maxCountPerKind) {
    FindingReport report = new FindingReport(findings);
    report.printFindings(command.commandLine().getOut(), maxCountPerKind);
    report.requireAccepted(acceptedKinds, "nothing was changed");
  }

  private StorageTier createTier(ClusterConnection cluster) {
    return new StorageTier(
        cluster.getStorageClient(), new Progress(command.commandLine().getErr()));
  }

  private void printResult(String line) {
    command.commandLine().getOut().println(line);
  }
}
