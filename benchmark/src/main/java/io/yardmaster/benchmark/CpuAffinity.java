package io.yardmaster.benchmark;

import io.yardmaster.cli.cluster.MemberKind;
import java.util.List;

/**
 * Gives each coordinator cores of its own, and the nodes and the driver all others. Needs Linux.
 */
record CpuAffinity(int coordinatorCount, int coresPerCoordinator, int coreCount) {
  CpuAffinity {
    WorkloadOptions.require(
        coresPerCoordinator > 0 && (long) coordinatorCount * coresPerCoordinator < coreCount,
        "Invalid --coordinator-cores=%d, expected 1 to %d for %d coordinators on %d cores"
            .formatted(
                coresPerCoordinator,
                (coreCount - 1) / coordinatorCount,
                coordinatorCount,
                coreCount));
  }

  void pinProcesses(Deployment.Local deployment) {
    List<ProcessHandle> coordinators = deployment.listProcesses(MemberKind.COORDINATOR);
    for (int index = 0; index < coordinators.size(); index++) {
      pinProcess(
          coordinators.get(index), index * coresPerCoordinator, (index + 1) * coresPerCoordinator);
    }
    int firstSharedCore = coordinatorCount * coresPerCoordinator;
    deployment
        .listProcesses(MemberKind.STORAGE_NODE)
        .forEach(node -> pinProcess(node, firstSharedCore, coreCount));
    pinProcess(ProcessHandle.current(), firstSharedCore, coreCount);
  }

  private static void pinProcess(ProcessHandle process, int startCore, int endCore) {
    Commands.runCommand(
        new ProcessBuilder(
            "taskset",
            "--all-tasks",
            "--cpu-list",
            "--pid",
            startCore + "-" + (endCore - 1),
            Long.toString(process.pid())));
  }
}
