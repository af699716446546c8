package io.yardmaster.ingest.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.KeyModel;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

class RowTranslatorTest {
  private static final Column KEY = Column.newBuilder().setColumnId(1).setType(Types.INT).build();

  @Test
  void predicateOnADroppedColumnHasNoTranslation() {
    Table table =
        new Table(
            2,
            1,
            "t",
            TableDefinition.newBuilder()
                .setKeyModel(KeyModel.DUPLICATE)
                .setKeyColumnCount(1)
                .addColumns(ColumnDefinition.newBuilder().setName("id").setColumn(KEY))
                .build(),
            PartitionIndex.EMPTY);
    RowTranslator translator =
        new RowTranslator(table, WriteSchema.ofAllColumns(table), ZoneOffset.UTC);

    assertThat(translator.translatePredicate(createPredicate(KEY))).contains(createPredicate(KEY));
    assertThat(
            translator.translatePredicate(createPredicate(KEY.toBuilder().setColumnId(2).build())))
        .isEmpty();
  }

  private static DeletePredicate createPredicate(Column column) {
    return DeletePredicate.newBuilder()
        .addConditions(
            DeleteCondition.newBuilder()
                .setColumn(column)
                .setOperator(DeleteCondition.Operator.IS_NULL))
        .build();
  }
}
