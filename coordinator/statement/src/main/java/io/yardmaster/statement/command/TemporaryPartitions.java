package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionKeys;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.sql.grammar.SqlParser.DropTemporaryPartitionContext;
import io.yardmaster.sql.grammar.SqlParser.ReplacePartitionsContext;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The clauses of ALTER TABLE that add, drop and install temporary partitions. */
record TemporaryPartitions(StatementContext context, Table table) {

  /**
   * Records the versions from which the user starts, so that a replacement can detect later loads.
   * Earlier clauses of the statement make {@code installedIds} regular partitions.
   */
  List<PartitionDefinition> definePartitions(
      List<PartitionDefinition> definitions, List<Long> installedIds) {
    Staging staging = captureBaseVersions(installedIds);
    return definitions.stream()
        .map(definition -> definition.toBuilder().setStaging(staging).build())
        .toList();
  }

  /** Covers all partitions, because without {@code strict_range} any of them can be replaced. */
  private Staging captureBaseVersions(List<Long> installedIds) {
    Staging.Builder staging = Staging.newBuilder();
    for (long partitionId :
        Iterables.concat(
            Lists.transform(table.partitions().getEntries(), PartitionIndex.Entry::id),
            installedIds)) {
      Partition partition = context.getImage().getPartition(partitionId);
      if (!partition.isEmpty()) {
        staging.putBaseVersions(partitionId, partition.visibleVersion());
      }
    }
    return staging.build();
  }

  Command.Builder decodeDrop(DropTemporaryPartitionContext clause) {
    PartitionIndex.Entry entry =
        selectPartitions(List.of(decodeIdentifier(clause.identifier()))).getFirst();
    if (clause.force == null
        && context.getImage().getPartition(entry.id()).committedVersion()
            > Partition.INITIAL_VERSION) {
      context
          .getImage()
          .requireFeature(
              Feature.RECYCLED_TEMPORARY_PARTITIONS,
              "Add FORCE to purge the rows of temporary partition '%s'. Keeping them in the recycle bin"
                  .formatted(entry.name()));
    }
    return Command.newBuilder()
        .setDropTemporaryPartitions(
            Command.DropTemporaryPartitions.newBuilder()
                .addPartitionIds(entry.id())
                .setForce(clause.force != null));
  }

  Command.Builder decodeReplacement(ReplacePartitionsContext clause) {
    Map<String, String> properties = Clauses.decodeProperties(clause.propertiesClause());
    boolean needsEqualKeys = Clauses.removeFlag(properties, "strict_range", true);
    boolean usesTemporaryNames = Clauses.removeFlag(properties, "use_temp_partition_name", false);
    boolean discardsLoads = Clauses.removeFlag(properties, "discard_concurrent_loads", false);
    Clauses.refuseProperties(properties);
    List<PartitionIndex.Entry> replaced =
        table.selectPartitions(Clauses.decodePartitionNames(clause.replaced));
    List<PartitionIndex.Entry> replacements =
        selectPartitions(Clauses.decodePartitionNames(clause.replacements));
    checkValid(
        !needsEqualKeys || describeKeys(replaced).equals(describeKeys(replacements)),
        "The temporary partitions cover other keys than the replaced ones; set 'strict_range' = 'false' to allow that");

    Command.ReplacePartitions.Builder command =
        Command.ReplacePartitions.newBuilder()
            .setTableId(table.id())
            .setForce(clause.force != null);
    Map<Long, Long> baseVersions = findBaseVersions(replacements);
    for (PartitionIndex.Entry entry : replaced) {
      long version =
          baseVersions.computeIfAbsent(
              entry.id(),
              id ->
                  replacements.stream()
                      .mapToLong(replacement -> getBaseVersion(replacement, id))
                      .min()
                      .orElseThrow());
      command
          .addRemovalsBuilder()
          .setPartitionId(entry.id())
          .setExpectedVersion(discardsLoads ? 0 : version);
    }
    List<PartitionIndex.Entry> nameSources =
        usesTemporaryNames || replaced.size() != replacements.size() ? replacements : replaced;
    for (int index = 0; index < replacements.size(); index++) {
      command
          .addAdditionsBuilder()
          .setPartitionId(replacements.get(index).id())
          .setNewName(nameSources.get(index).name());
    }
    return Command.newBuilder().setReplacePartitions(command);
  }

  private List<PartitionIndex.Entry> selectPartitions(List<String> names) {
    return table.viewTemporaryPartitions(names).selectPartitions(names);
  }

  /** A regular partition that is younger than a temporary one counts from its initial version. */
  private static long getBaseVersion(PartitionIndex.Entry replacement, long partitionId) {
    return replacement
        .definition()
        .getStaging()
        .getBaseVersionsOrDefault(partitionId, Partition.INITIAL_VERSION);
  }

  /** Returns the base version of each partition that one of {@code replacements} overlaps. */
  private Map<Long, Long> findBaseVersions(List<PartitionIndex.Entry> replacements) {
    Map<Long, Long> versions = new HashMap<>();
    for (PartitionIndex.Entry replacement : replacements) {
      for (PartitionIndex.Entry entry :
          table.partitions().listOverlapping(replacement.definition())) {
        versions.merge(entry.id(), getBaseVersion(replacement, entry.id()), Math::min);
      }
    }
    return versions;
  }

  /**
   * Returns a value that is equal for disjoint partitions with the same union: 1 for each listed
   * key and lower bound, and -1 for each upper bound. The bounds of adjacent ranges cancel.
   */
  private static Map<PartitionKey, Integer> describeKeys(List<PartitionIndex.Entry> entries) {
    Map<PartitionKey, Integer> bounds = new TreeMap<>(PartitionKeys::compare);
    for (PartitionIndex.Entry entry : entries) {
      PartitionDefinition definition = entry.definition();
      definition.getListKeysList().forEach(key -> bounds.put(key, 1));
      if (definition.hasLowerBound()) {
        bounds.merge(definition.getLowerBound(), 1, Integer::sum);
      }
      if (definition.hasUpperBound()) {
        bounds.merge(definition.getUpperBound(), -1, Integer::sum);
      }
    }
    bounds.values().removeIf(count -> count == 0);
    return bounds;
  }
}
