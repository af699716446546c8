package io.yardmaster.benchmark.fault;

import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.testing.ProgramResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs coordinators of {@code cluster} with the jars in {@code libraryDirectory}. */
record EarlierRelease(LocalCluster cluster, String libraryDirectory) {
  /** Bootstraps and starts all voters with this release, and then the other members. */
  void createCluster() {
    for (Member voter : cluster.getCoordinators()) {
      bootstrapVoter(voter);
      startMember(voter);
    }
    cluster.start();
  }

  void startMember(Member member) {
    cluster.startMember(member, Map.of("CLASSPATH", libraryDirectory + "/*"));
  }

  private void bootstrapVoter(Member voter) {
    Directories.deleteTree(voter.dataDirectory());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    // The configuration's data_directory is relative to the cluster's directory.
    ProgramResult.runProgram(
            "",
            List.of(
                "env",
                "--chdir=" + voter.clusterDirectory(),
                java,
                "--class-path=" + libraryDirectory + "/*",
                "io.yardmaster.cli.Main",
                "bootstrap",
                "--config=" + voter.configFile()))
        .requireSuccess();
  }
}
