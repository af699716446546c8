package io.yardmaster.metadata;

import com.google.common.base.Suppliers;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The partitions of one table that are not dropped, by key and by name. Temporary partitions are in
 * one nested index for each staging area, and lookups that do not mention them skip them. Names are
 * unique across all areas. Immutable.
 */
public final class PartitionIndex {
  /** One partition. Its versions and layout are at {@link MetadataImage#getPartition}. */
  public record Entry(long id, PartitionDefinition definition) {
    public String name() {
      return definition.getName();
    }
  }

  public static final PartitionIndex EMPTY =
      new PartitionIndex(
          TreePMap.empty(), TreePMap.empty(PartitionKeys::compare), TreePMap.empty());

  private final PSortedMap<String, Entry> entriesByName;

  /** A list partition is here under each of its keys, and any other under its lower bound. */
  private final PSortedMap<PartitionKey, Entry> entriesByKey;

  private final PSortedMap<String, PartitionIndex> stagingAreas;
  private final Supplier<List<Entry>> orderedEntries;

  private PartitionIndex(
      PSortedMap<String, Entry> entriesByName,
      PSortedMap<PartitionKey, Entry> entriesByKey,
      PSortedMap<String, PartitionIndex> stagingAreas) {
    this.entriesByName = entriesByName;
    this.entriesByKey = entriesByKey;
    this.stagingAreas = stagingAreas;
    this.orderedEntries =
        Suppliers.memoize(() -> entriesByKey.values().stream().distinct().toList());
  }

  /** Returns all partitions in key order, with random access. */
  public List<Entry> getEntries() {
    return orderedEntries.get();
  }

  public int size() {
    return entriesByName.size();
  }

  public Optional<Entry> findByName(String name) {
    return Optional.ofNullable(entriesByName.get(name));
  }

  /** Returns the index of the temporary partitions in {@code area}. */
  public PartitionIndex getStagingArea(String area) {
    return stagingAreas.getOrDefault(area, EMPTY);
  }

  /** Returns the index that has the temporary partition {@code name}. */
  public Optional<PartitionIndex> findStagingAreaOf(String name) {
    return stagingAreas.values().stream()
        .filter(area -> area.entriesByName.containsKey(name))
        .findFirst();
  }

  public Stream<Entry> streamTemporaryEntries() {
    return stagingAreas.values().stream().flatMap(area -> area.getEntries().stream());
  }

  /** Returns the partition for a row's key, which is empty in a table without partitioning. */
  public Optional<Entry> findByKey(PartitionKey key) {
    Map.Entry<PartitionKey, Entry> floor = entriesByKey.floorEntry(key);
    if (floor == null) {
      return Optional.empty();
    }
    PartitionDefinition definition = floor.getValue().definition();
    boolean containsKey =
        definition.getListKeysCount() > 0
            ? PartitionKeys.compare(floor.getKey(), key) == 0
            : PartitionKeys.isBelowUpperBound(key, definition);
    return containsKey ? Optional.of(floor.getValue()) : Optional.empty();
  }

  /** Derives the lower bound of a range partition that was defined by VALUES LESS THAN. */
  public PartitionDefinition resolveLowerBound(PartitionDefinition range) {
    if (range.hasLowerBound()) {
      return range;
    }
    PartitionKey lowerBound =
        getIndexOf(range)
            .findLastStartingBelow(range)
            .map(previous -> previous.definition().getUpperBound())
            .filter(bound -> PartitionKeys.isBelowUpperBound(bound, range))
            .orElse(PartitionKey.getDefaultInstance());
    return range.toBuilder().setLowerBound(lowerBound).build();
  }

  /**
   * Returns partitions with unused names for the keys of {@code generated} that have none yet. A
   * generated list partition has one key, and a generated range has a lower bound.
   */
  public List<PartitionDefinition> findMissing(List<PartitionDefinition> generated) {
    List<PartitionDefinition> missing = new ArrayList<>();
    Set<String> newNames = new HashSet<>();
    for (PartitionDefinition definition : generated) {
      int suffix = 1;
      String name = definition.getName();
      for (PartitionDefinition gap : findGaps(definition)) {
        while (findInAnyArea(name).isPresent() || !newNames.add(name)) {
          name = definition.getName() + "_" + ++suffix;
        }
        missing.add(gap.toBuilder().setName(name).build());
      }
    }
    return missing;
  }

  private List<PartitionDefinition> findGaps(PartitionDefinition definition) {
    if (definition.getListKeysCount() > 0) {
      return findOverlapping(definition).isEmpty() ? List.of(definition) : List.of();
    }
    List<PartitionDefinition> gaps = new ArrayList<>();
    PartitionDefinition remaining = definition;
    while (PartitionKeys.isBelowUpperBound(remaining.getLowerBound(), remaining)) {
      PartitionDefinition last = findOverlapping(remaining).map(Entry::definition).orElse(null);
      if (last == null) {
        gaps.add(remaining);
        break;
      }
      if (last.hasUpperBound()
          && PartitionKeys.isBelowUpperBound(last.getUpperBound(), remaining)) {
        gaps.add(remaining.toBuilder().setLowerBound(last.getUpperBound()).build());
      }
      remaining = remaining.toBuilder().setUpperBound(last.getLowerBound()).build();
    }
    return gaps.reversed();
  }

  /** Returns the last range partition that starts below the upper bound of {@code definition}. */
  public Optional<Entry> findLastStartingBelow(PartitionDefinition definition) {
    if (entriesByKey.isEmpty()) {
      // Unlike TreeMap's, this map's lastEntry throws instead of returning null.
      return Optional.empty();
    }
    return Optional.ofNullable(
            definition.hasUpperBound()
                ? entriesByKey.lowerEntry(definition.getUpperBound())
                : entriesByKey.lastEntry())
        .map(Map.Entry::getValue);
  }

  /** Returns a partition that has the name or a key of {@code definition}. */
  public Optional<Entry> findConflicting(PartitionDefinition definition) {
    return findInAnyArea(definition.getName())
        .or(() -> getIndexOf(definition).findOverlapping(definition));
  }

  /**
   * Returns the regular partitions that have a key of {@code definition}, whose bounds are
   * resolved.
   */
  public List<Entry> listOverlapping(PartitionDefinition definition) {
    PartitionIndex single = EMPTY.plusOwn(new Entry(0, definition));
    return getEntries().stream()
        .filter(entry -> single.findOverlapping(entry.definition()).isPresent())
        .toList();
  }

  private Optional<Entry> findInAnyArea(String name) {
    return findStagingAreaOf(name).orElse(this).findByName(name);
  }

  private PartitionIndex getIndexOf(PartitionDefinition definition) {
    return definition.hasStaging() ? getStagingArea(definition.getStaging().getArea()) : this;
  }

  private Optional<Entry> findOverlapping(PartitionDefinition definition) {
    if (definition.getListKeysCount() > 0) {
      return definition.getListKeysList().stream()
          .flatMap(key -> findByKey(key).stream())
          .findFirst();
    }
    return findLastStartingBelow(definition)
        .filter(
            entry ->
                PartitionKeys.isBelowUpperBound(definition.getLowerBound(), entry.definition()));
  }

  /** Adds a partition whose name and keys are free. */
  public PartitionIndex plus(Entry entry) {
    return withIndexOf(entry.definition(), getIndexOf(entry.definition()).plusOwn(entry));
  }

  public PartitionIndex minus(Entry entry) {
    return withIndexOf(entry.definition(), getIndexOf(entry.definition()).minusOwn(entry));
  }

  private PartitionIndex withIndexOf(PartitionDefinition definition, PartitionIndex index) {
    if (!definition.hasStaging()) {
      return index;
    }
    String area = definition.getStaging().getArea();
    return new PartitionIndex(
        entriesByName,
        entriesByKey,
        index.size() == 0 ? stagingAreas.minus(area) : stagingAreas.plus(area, index));
  }

  private PartitionIndex plusOwn(Entry entry) {
    PSortedMap<PartitionKey, Entry> byKey = entriesByKey;
    for (PartitionKey key : getIndexKeys(entry.definition())) {
      byKey = byKey.plus(key, entry);
    }
    return new PartitionIndex(entriesByName.plus(entry.name(), entry), byKey, stagingAreas);
  }

  private PartitionIndex minusOwn(Entry entry) {
    return new PartitionIndex(
        entriesByName.minus(entry.name()),
        entriesByKey.minusAll(getIndexKeys(entry.definition())),
        stagingAreas);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionIndex index
        && entriesByName.equals(index.entriesByName)
        && stagingAreas.equals(index.stagingAreas);
  }

  @Override
  public int hashCode() {
    return entriesByName.hashCode();
  }

  private static List<PartitionKey> getIndexKeys(PartitionDefinition definition) {
    return definition.getListKeysCount() > 0
        ? definition.getListKeysList()
        : List.of(definition.getLowerBound());
  }
}
