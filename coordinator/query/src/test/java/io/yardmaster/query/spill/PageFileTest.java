package io.yardmaster.query.spill;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.query.testing.ManualEventLoop;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFileTest {
  @Test
  void reservesMemoryForItsIndexUntilItIsDeleted(@TempDir Path directory) {
    long pageCount = 1_000;
    MemoryPool pool = new MemoryPool("limit", Long.MAX_VALUE);
    Admission admission =
        new Admission(
            Settings.DEFAULTS.with(AdmissionSettings.SPILL_DIRECTORY, directory.toString()),
            new SimpleMeterRegistry(),
            new ManualEventLoop());
    WorkspaceContext context =
        new WorkspaceContext(
            () -> {},
            /* bufferBytes= */ 1 << 20,
            pool::createReservation,
            admission.getSpillSpace().new QueryFiles()::createFile,
            _ -> List.of());
    try (Workspace workspace = new Workspace(pool.createReservation(), context)) {
      PageFile file = new PageFile(workspace, List.of(Types.BIGINT));

      for (long index = 0; index < pageCount; index++) {
        var _ = file.writePage(Batch.of(1, Vector.of(Types.BIGINT, index)));
      }

      assertThat(pool.getReservedBytes()).isGreaterThan(pageCount * Long.BYTES);
      file.delete();
      assertThat(pool.getReservedBytes()).isZero();
    }
  }
}
