package io.yardmaster.metadata.replay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ViewDefinition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DatabaseRenameReplayTest extends ReplayTestBase {
  @Override
  int getInitialFeatureLevel() {
    return 2;
  }

  @BeforeEach
  void createViews() {
    createView("local", "freight");
    createView("foreign", "billing");
  }

  @Test
  void renamesDefaultDatabaseOfOwnViews() {
    raiseFeatureLevel(3);

    renameDatabase("archive");

    assertThat(getDefaultDatabase("archive", "local")).isEqualTo("archive");
    assertThat(getDefaultDatabase("archive", "foreign")).isEqualTo("billing");
  }

  @Test
  void changesNothingIfNewNameIsTaken() {
    raiseFeatureLevel(3);
    execute(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName("archive")));

    renameDatabase("archive");

    assertThat(getDefaultDatabase("freight", "local")).isEqualTo("freight");
  }

  @Test
  @ExpectedToFail(
      value = "SQL-33: below level 3, a view resolves tables under its database's former name",
      withExceptions = AssertionError.class)
  void renamesDefaultDatabaseAtLevelTwo() {
    renameDatabase("archive");

    assertThat(getDefaultDatabase("archive", "local")).isEqualTo("archive");
  }

  private void createView(String name, String defaultDatabase) {
    ViewDefinition.Builder view =
        ViewDefinition.newBuilder()
            .setName(name)
            .setQueryText("SELECT * FROM scans")
            .setDefaultDatabase(defaultDatabase);
    execute(
        Command.newBuilder()
            .setCreateView(Command.CreateView.newBuilder().setDatabase("freight").setView(view)));
  }

  private void renameDatabase(String newName) {
    execute(
        Command.newBuilder()
            .setRenameDatabase(
                Command.RenameDatabase.newBuilder().setName("freight").setNewName(newName)));
  }

  private String getDefaultDatabase(String database, String viewName) {
    return requireNonNull(image.catalog().getDatabase(database).views().get(viewName))
        .getDefaultDatabase();
  }
}
