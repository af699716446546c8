package io.yardmaster.adoption.command;

import com.google.common.collect.Multimaps;
import io.yardmaster.adoption.check.Finding;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Shows the findings of a check to the operator, and decides whether the command may continue. */
record FindingReport(Map<Finding.Kind, Collection<Finding>> findingsByKind) {
  FindingReport(List<Finding> findings) {
    this(Multimaps.index(findings, Finding::kind).asMap());
  }

  void printFindings(PrintWriter output, int maxCountPerKind) {
    findingsByKind.forEach(
        (kind, findings) -> {
          // An operator needs every txn_id, and cannot list them after the adoption.
          int maxCount =
              kind == Finding.Kind.UNLISTED_TRANSACTION
                      || kind == Finding.Kind.AMBIGUOUS_TRANSACTION
                  ? Integer.MAX_VALUE
                  : maxCountPerKind;
          findings.stream().limit(maxCount).forEach(output::println);
          if (findings.size() > maxCount) {
            output.println(new Finding(kind, "and %d more".formatted(findings.size() - maxCount)));
          }
        });
  }

  /** Throws if there is an error, or a risk that is not in {@code acceptedKinds}. */
  void requireAccepted(Set<Finding.Kind> acceptedKinds, String outcome) {
    String refusals =
        findingsByKind.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey().getSeverity() != Finding.Severity.NOTICE
                        && !acceptedKinds.contains(entry.getKey()))
            .map(entry -> entry.getValue().size() + " " + entry.getKey())
            .collect(Collectors.joining(", "));
    if (!refusals.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.CONFLICT, "Found %s; %s".formatted(refusals, outcome));
    }
  }
}
