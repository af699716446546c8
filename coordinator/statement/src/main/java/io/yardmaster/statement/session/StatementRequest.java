package io.yardmaster.statement.session;

import io.yardmaster.sql.SqlText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement to execute.
 *
 * @param parameters a value for each {@code ?}
 * @param database resolves unqualified table names
 */
public record StatementRequest(
    SqlText text, List<@Nullable Object> parameters, @Nullable String database) {}
