package io.yardmaster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

class MapDifferencesTest {
  @Test
  void findsTheSameDifferencesAsAComparisonOfAllKeys() {
    SplittableRandom random = new SplittableRandom(1);
    List<PSortedMap<Long, Object>> versions = new ArrayList<>(List.of(TreePMap.empty()));
    for (int step = 0; step < 3_000; step++) {
      PSortedMap<Long, Object> map = versions.getLast();
      long id = random.nextLong(-50, 500);
      versions.add(random.nextInt(3) == 0 ? map.minus(id) : map.plus(id, new Object()));
      int distance = random.nextInt(1 + Math.min(step, step % 2 == 0 ? 5 : 3_000));
      PSortedMap<Long, Object> earlier = versions.get(step - distance);

      assertDifferences(earlier, versions.getLast());
      assertDifferences(versions.getLast(), earlier);
    }
  }

  /**
   * Fails if a version of PCollections no longer shares subtrees in the way that the class expects.
   * A comparison of all keys would take 10,000 times as long.
   */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void skipsSharedSubtrees() {
    int size = 300_000;
    PSortedMap<Long, Object> map = TreePMap.empty();
    for (long id = 0; id < size; id++) {
      map = map.plus(id, "old");
    }
    List<Long> ids = new ArrayList<>();

    for (long id = 0; id < size; id++) {
      PSortedMap<Long, Object> next = id % 2 == 0 ? map.plus(id, "new") : map.minus(id);
      MapDifferences.forEachDifference(map, next, (changedId, _, _) -> ids.add(changedId));
      map = next;
    }

    assertThat(ids).hasSize(size).isSorted();
  }

  private static void assertDifferences(
      PSortedMap<Long, Object> before, PSortedMap<Long, Object> after) {
    TreeSet<Long> ids = new TreeSet<>(before.keySet());
    ids.addAll(after.keySet());
    List<List<Object>> differences = new ArrayList<>();

    MapDifferences.forEachDifference(
        before,
        after,
        (id, oldValue, newValue) -> differences.add(Arrays.asList(id, oldValue, newValue)));

    assertThat(differences)
        .isEqualTo(
            ids.stream()
                .filter(id -> !Objects.equals(before.get(id), after.get(id)))
                .map(id -> Arrays.asList(id, before.get(id), after.get(id)))
                .toList());
  }
}
