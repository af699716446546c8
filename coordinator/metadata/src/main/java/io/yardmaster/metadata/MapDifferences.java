package io.yardmaster.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Finds what differs between the same map of two images, in time proportional to the differences:
 * it skips the subtrees that both share. PCollections has no such operation, so this class reads
 * the nodes of its trees. journal/master-background-work.md compares the alternatives.
 */
@SuppressWarnings("ReferenceEquality") // Images share what has not changed.
public final class MapDifferences {
  /** Receives one id with its values, of which the one from the map without the id is null. */
  public interface Visitor<V> {
    void visitDifference(long id, @Nullable V before, @Nullable V after);
  }

  private static final VarHandle ROOT = findField(TreePMap.class, "tree");
  private static final VarHandle LEFT = findField(ROOT.varType(), "left");
  private static final VarHandle RIGHT = findField(ROOT.varType(), "right");
  private static final VarHandle SIZE = findField(ROOT.varType(), "size");

  private MapDifferences() {}

  /**
   * Visits, in ascending order, each id whose value is not the same object in both maps. Either map
   * may be the older one.
   */
  public static <V> void forEachDifference(
      PSortedMap<Long, V> before, PSortedMap<Long, V> after, Visitor<V> visitor) {
    Cursor<V> left = new Cursor<>(before);
    Cursor<V> right = new Cursor<>(after);
    while (left.hasNext() || right.hasNext()) {
      if (left.subtree != null && left.subtree == right.subtree) {
        left.subtree = null;
        right.subtree = null;
      } else if (left.subtree != null || right.subtree != null) {
        (getSize(left.subtree) >= getSize(right.subtree) ? left : right).descendLeft();
      } else {
        int order = !left.hasNext() ? 1 : !right.hasNext() ? -1 : left.compareNextId(right);
        long id = (order <= 0 ? left : right).getNextId();
        V oldValue = order <= 0 ? left.removeNextValue() : null;
        V newValue = order >= 0 ? right.removeNextValue() : null;
        if (oldValue != newValue) {
          visitor.visitDifference(id, oldValue, newValue);
        }
      }
    }
  }

  private static int getSize(@Nullable Object subtree) {
    return subtree == null ? 0 : (int) SIZE.get(subtree);
  }

  private static VarHandle findField(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .unreflectVarHandle(owner.getDeclaredField(name));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("%s has no readable field '%s'".formatted(owner.getName(), name), e);
    }
  }

  /** The rest of an in-order traversal: {@code subtree}, then each ancestor with its right tree. */
  private static final class Cursor<V> {
    private final Deque<Map.Entry<Long, V>> ancestors = new ArrayDeque<>();
    @Nullable Object subtree;

    Cursor(PSortedMap<Long, V> map) {
      checkArgument(map instanceof TreePMap, "Expected a TreePMap, got %s", map.getClass());
      setSubtree((Object) ROOT.get((TreePMap<Long, V>) map));
    }

    boolean hasNext() {
      return subtree != null || !ancestors.isEmpty();
    }

    @SuppressWarnings("unchecked") // Each node of the tree is an entry of the map.
    void descendLeft() {
      ancestors.push((Map.Entry<Long, V>) requireNonNull(subtree));
      setSubtree((Object) LEFT.get(subtree));
    }

    long getNextId() {
      return ancestors.getFirst().getKey();
    }

    int compareNextId(Cursor<V> other) {
      return Long.compare(getNextId(), other.getNextId());
    }

    V removeNextValue() {
      Map.Entry<Long, V> node = ancestors.pop();
      setSubtree((Object) RIGHT.get(node));
      return node.getValue();
    }

    private void setSubtree(Object node) {
      subtree = getSize(node) == 0 ? null : node;
    }
  }
}
