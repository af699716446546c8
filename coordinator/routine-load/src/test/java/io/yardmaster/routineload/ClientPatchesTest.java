package io.yardmaster.routineload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientPatchesTest {
  @BeforeAll
  static void installPatches() {
    ClientPatches.installPatches();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "lz4", "snappy", "zstd"})
  void boundsEachFieldOfCompressedRecord(String codec) {
    byte[] small = {7};
    byte[] large = new byte[3 * ClientLimits.MAX_VALUE_BYTES];
    Header[] smallHeaders = {new RecordHeader("a", null), new RecordHeader("b", small)};
    MemoryRecords batch =
        MemoryRecords.withRecords(
            40L,
            Compression.of(codec).build(),
            new SimpleRecord(1_000, small, large, smallHeaders),
            new SimpleRecord(2_000, large, small),
            new SimpleRecord(3_000, small, null, new Header[] {new RecordHeader("a", large)}),
            new SimpleRecord(4_000, null, small, smallHeaders));

    List<Record> records = ImmutableList.copyOf(batch.records());

    assertThat(records).extracting(Record::offset).containsExactly(40L, 41L, 42L, 43L);
    assertThat(records).extracting(Record::timestamp).containsExactly(1000L, 2000L, 3000L, 4000L);
    assertThat(records)
        .extracting(Record::valueSize)
        .containsExactly(ClientLimits.MAX_VALUE_BYTES, 1, 0, 1);
    assertThat(records.get(1).value().get()).isEqualTo(small[0]);
    assertThat(records).noneMatch(record -> record.hasKey() || record.headers().length > 0);
  }

  @Test
  void refusesSizeThatTlsAlertStates() {
    assertThatThrownBy(() -> MemoryPool.NONE.tryAllocate(0x15030300))
        .hasMessageContaining("352518912 bytes");
    assertThatThrownBy(ClientLimits::checkResponses).hasMessageContaining("352518912 bytes");
  }
}
