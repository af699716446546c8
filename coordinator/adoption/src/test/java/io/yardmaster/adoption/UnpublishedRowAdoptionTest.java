package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes can scan the rows of a committed load only once it is published. */
@Tag("long")
class UnpublishedRowAdoptionTest {
  @Test
  void refusesValuesThatExcludeCommittedRowsAndThenAdoptsTheCorrectOnes() throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      LegacyTable table = fixture.legacy.createTable("scans", KeyModel.DUPLICATE, 1, 2);
      List<LegacyRow> rows = fixture.createRows(table, 10);
      fixture.legacy.commitTransaction(fixture.stageRows(table, "first", rows));
      Path file = fixture.resolveFile("final.jsonl");
      fixture.legacy.exportManifest(file);
      fixture.runCommand("adopt fence --manifest " + file).requireSuccess();
      ManifestEditor editor = ManifestEditor.readFile(file);
      editor.getLine("partition", 0).put("values", "[(5), (6))");
      Path wrongFile = editor.writeFile(fixture.resolveFile("wrong.jsonl"));

      assertRefused(fixture.runCommand("adopt run --manifest " + wrongFile), "ERROR WRONG_ROUTING");

      fixture.runCommand("adopt run --manifest " + file).requireSuccess();
      assertThat(fixture.queryRows("scans WHERE shift = 0"))
          .isEqualTo(CutOverFixture.sortRows(rows));
      fixture.verifyRepair();
    }
  }
}
