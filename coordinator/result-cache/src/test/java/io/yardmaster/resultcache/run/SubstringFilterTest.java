package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubstringFilterTest {
  private static final List<String> CHARACTERS = List.of("a", "b", "`", "é", "漢", "%", "_", "\\");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void selectsTheSameKeysAsThePredicateAlone() {
    Object[] values = new Object[10_000];
    for (int row = 1; row < values.length; row++) {
      values[row] = createString(40);
    }
    KeyColumn key =
        new KeyColumn(StoredColumn.copyOf(Vector.of(Types.STRING, values)), PackedLongs.EMPTY);

    for (int round = 0; round < 300; round++) {
      String pattern = round % 2 == 0 ? "%" + createString(6) + "%" : createString(20);
      Expr like = createLike(pattern);
      Evaluator predicate = InterruptibleFunctions.COMPILER.compile(like, List.of(Types.STRING));

      assertThat(new KeyPredicate(0, predicate, SubstringFilter.tryCreate(like)).findRanks(key))
          .as("pattern=%s", pattern)
          .isEqualTo(new KeyPredicate(0, predicate, null).findRanks(key));
    }
  }

  @Test
  void excludesAdjacentStringsWithoutTheSubstring() {
    Vector values = Vector.of(Types.STRING, null, "", "YM0012345678", "YM0099999999", "345", "x");
    KeyColumn key = new KeyColumn(StoredColumn.copyOf(values), PackedLongs.EMPTY);

    assertThat(key.findCandidates(SubstringFilter.tryCreate(createLike("Y%345_")), 0, 6))
        .containsExactly(2, 4);
  }

  private static Expr createLike(String pattern) {
    return new Expr.Call(
        "like",
        Types.BOOLEAN,
        List.of(
            new Expr.ColumnReference(0, Types.STRING), new Expr.Constant(Types.STRING, pattern)));
  }

  private String createString(int maxLength) {
    return IntStream.range(0, random.nextInt(maxLength))
        .mapToObj(_ -> CHARACTERS.get(random.nextInt(CHARACTERS.size())))
        .collect(Collectors.joining());
  }
}
