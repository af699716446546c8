package io.yardmaster.engine.vector;

import static io.yardmaster.engine.RandomValues.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.RandomValues;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VectorBuilderTest {
  @Test
  void behavesLikeAList() {
    RandomValues random = new RandomValues(1);
    for (int attempt = 0; attempt < 1000; attempt++) {
      DataType type = random.drawElement(RandomValues.TYPES);
      VectorBuilder builder = new VectorBuilder(type, 0);
      List<Object> expected = new ArrayList<>();
      for (int step = 0; step < 30; step++) {
        Vector source = random.drawVector(type, 1 + random.drawInteger(9));
        int row = random.drawInteger(expected.size() + 1);
        if (row == expected.size() || step % 2 == 0) {
          builder.appendAll(source);
          expected.addAll(listValues(source));
        } else if (step % 5 == 0) {
          builder.truncate(row);
          expected.subList(row, expected.size()).clear();
        } else {
          builder.setFrom(row, source, 0);
          expected.set(row, source.getObject(0));
        }
      }
      assertThat(listValues(builder.build())).isEqualTo(expected);
    }
  }

  @Test
  void freesReplacedStrings() {
    Vector source = Vector.of(Types.STRING, "x".repeat(100));
    VectorBuilder builder = new VectorBuilder(Types.STRING, 1);
    builder.appendNull();

    for (int count = 0; count < 10_000; count++) {
      builder.setFrom(0, source, 0);
    }

    assertThat(builder.getRetainedBytes()).isLessThan(1000);
  }
}
