package io.yardmaster.adoption.command;

import io.yardmaster.adoption.ClusterConnection;
import io.yardmaster.adoption.check.AdoptionPlan;
import io.yardmaster.adoption.check.AdoptionPlanner;
import io.yardmaster.adoption.check.Finding;
import io.yardmaster.adoption.tier.Fence;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Secrets;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.rpc.RpcSettings;
import io.yardmaster.statement.security.CredentialCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that {@code adopt check} and {@code adopt run} share. */
final class ManifestOptions {
  @Option(
      names = "--manifest",
      required = true,
      paramLabel = "FILE",
      description = "The export of the previous coordinator.")
  Path manifestFile = Path.of("");

  @Option(
      names = "--recover",
      description =
          "Takes versions and placement from the nodes, because the manifest is outdated. Labels after it are lost.")
  boolean recover;

  @Option(
      names = "--sample-only",
      description =
          "Compares only the first rows of each tablet with its partition's values. Use it only if a full check has passed with the same values.")
  boolean sampleOnly;

  @Option(
      names = "--node",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "A storage node that joined after the manifest was written.")
  List<String> additionalAddresses = new ArrayList<>();

  @Option(
      names = "--accept",
      split = ",",
      paramLabel = "KIND",
      description = "Continues despite the findings of this kind, if they are marked RISK.")
  Set<Finding.Kind> acceptedKinds = new HashSet<>();

  AdoptionPlan planAdoption(
      Settings settings, ClusterConnection cluster, StorageTier tier, boolean mayCompleteLogs)
      throws IOException {
    for (Finding.Kind kind : acceptedKinds) {
      if (kind.getSeverity() != Finding.Severity.RISK) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "Invalid --accept=%s: only a RISK can be accepted".formatted(kind));
      }
    }
    CredentialCodec codec =
        new CredentialCodec(Secrets.readSecret(settings, RpcSettings.CLUSTER_SECRET_FILE));
    return new AdoptionPlanner(
            tier,
            new Fence(cluster.getAddresses()),
            codec,
            settings.get(CoordinatorSettings.TIME_ZONE),
            recover,
            sampleOnly)
        .planAdoption(manifestFile, additionalAddresses, mayCompleteLogs);
  }
}
