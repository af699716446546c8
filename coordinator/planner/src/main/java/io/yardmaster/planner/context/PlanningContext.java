package io.yardmaster.planner.context;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.sql.tree.SqlExpression.Variable;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * The session and catalog as one statement sees them. The planner consults it for a cached plan
 * too, so nothing here is ever carried over from one statement to another.
 */
public interface PlanningContext {
  /** Returns the image that the plan will run at. */
  MetadataImage getImage();

  @Nullable String getCurrentDatabase();

  ZoneId getTimeZone();

  /** Returns the value of NOW(), which must not change during the statement. */
  Instant getStartTime();

  /** Returns the value of USER(), which has the client's address. */
  String getUser();

  /** Returns the value of CURRENT_USER(), which has the account's host pattern. */
  default String getAccount() {
    return getUser();
  }

  long getConnectionId();

  /**
   * Returns a value in the engine's representation. Throws VARIABLE_NOT_FOUND for an unknown system
   * variable.
   */
  @Nullable Object getVariable(Variable variable);

  /**
   * Returns the relation, or throws if there is none or the user may not read it.
   *
   * @param insideView whether a view's definition names it, and not the user's own text
   */
  CatalogRelation resolveRelation(String database, String name, boolean insideView);

  /** Returns whether the user may read the relation only through a view. */
  default boolean isHidden(String database, String name) {
    return false;
  }

  /** Waits until the trees of a view with {@code tokenCount} tokens fit into memory, or throws. */
  default void reserveViewMemory(int tokenCount) {}
}
