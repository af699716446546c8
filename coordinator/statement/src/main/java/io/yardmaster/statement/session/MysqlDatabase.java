package io.yardmaster.statement.session;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.statement.security.Identity;
import java.util.Map;
import java.util.Objects;

/**
 * The empty database {@code mysql}. Oracle's {@code mysqldump --all-databases} dumps nothing unless
 * the server lists it, and its dump uses it. It is listed to no other client, because {@code
 * mariadb-dump} fails if it lacks MariaDB's system tables.
 */
public final class MysqlDatabase {
  public static final String NAME = "mysql";

  /** Only that program sends it, which identifies it if a proxy drops the connection attributes. */
  static final String MYSQLDUMP_COMMENT =
      "/*!80000 SET SESSION information_schema_stats_expiry=0 */";

  private MysqlDatabase() {}

  public static boolean isListed(StatementContext context) {
    return context.getSession().expectsMysqlDatabase();
  }

  static boolean isExpectedBy(Map<String, String> clientAttributes) {
    return Objects.equals(clientAttributes.get("program_name"), "mysqldump")
        && Objects.equals(clientAttributes.get("_client_name"), "libmysql");
  }

  /** Returns whether {@code name} is this database, and empty for lack of a visible stored one. */
  public static boolean isVirtual(StatementContext context, String name) {
    if (!name.equals(NAME)) {
      return false;
    }
    MetadataImage image = context.getImage();
    return !image.catalog().databaseIds().containsKey(NAME)
        || !context.getIdentity().canSee(image, NAME, Identity.ALL);
  }
}
