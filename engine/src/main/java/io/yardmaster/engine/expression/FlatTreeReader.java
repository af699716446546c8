package io.yardmaster.engine.expression;

import io.yardmaster.engine.EngineException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Rebuilds a tree from a flat list whose entries refer to earlier ones (N4). It refuses sharing,
 * with which a short list could describe an exponentially large tree, and excess depth, so that
 * later passes may recurse.
 *
 * @param <T> the type of a subtree
 */
public final class FlatTreeReader<T> {
  public static final int MAX_DEPTH = 1000;

  private static final int CONSUMED = 0;

  private final String listName;
  private final List<T> subtrees;

  /** Each entry's depth, or {@link #CONSUMED} once it has a parent. */
  private final int[] depths;

  private int rootCount;

  public FlatTreeReader(String listName, int entryCount) {
    this.listName = listName;
    subtrees = new ArrayList<>(entryCount);
    depths = new int[entryCount];
  }

  /**
   * Adds the next entry, which {@code factory} builds from the subtrees at {@code childIndexes}.
   */
  public void addEntry(List<Integer> childIndexes, Function<List<T>, T> factory) {
    int entryIndex = subtrees.size();
    List<T> children = new ArrayList<>(childIndexes.size());
    int depth = 1;
    for (int childIndex : childIndexes) {
      if (childIndex < 0 || childIndex >= entryIndex || depths[childIndex] == CONSUMED) {
        throw EngineException.invalidArgument(
            "Entry %d of the %s refers to index=%d, expected an earlier entry without another parent"
                .formatted(entryIndex, listName, childIndex));
      }
      depth = Math.max(depth, depths[childIndex] + 1);
      depths[childIndex] = CONSUMED;
      children.add(subtrees.get(childIndex));
    }
    if (depth > MAX_DEPTH) {
      throw EngineException.invalidArgument(
          "The %s is more than %d deep".formatted(listName, MAX_DEPTH));
    }
    subtrees.add(factory.apply(children));
    depths[entryIndex] = depth;
    rootCount += 1 - children.size();
  }

  public T getRoot() {
    if (rootCount != 1) {
      throw EngineException.invalidArgument(
          "The %s has %d roots, expected 1".formatted(listName, rootCount));
    }
    return subtrees.getLast();
  }
}
