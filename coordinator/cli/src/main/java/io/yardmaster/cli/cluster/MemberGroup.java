package io.yardmaster.cli.cluster;

import java.util.List;
import java.util.Map;

/**
 * The members of one kind.
 *
 * @param settings added to the configuration file of each member
 * @param jvmOptions appended to the default JVM options, which they override
 */
public record MemberGroup(int count, Map<String, String> settings, List<String> jvmOptions) {
  public MemberGroup(int count) {
    this(count, Map.of(), List.of());
  }
}
