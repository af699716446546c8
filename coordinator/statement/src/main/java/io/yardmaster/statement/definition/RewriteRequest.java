package io.yardmaster.statement.definition;

import io.yardmaster.metadata.proto.TableDefinition;
import java.util.List;
import java.util.Map;

/**
 * An ALTER TABLE that stored rows cannot follow as they are.
 *
 * @param target the validated definition after the change. Every rewritten partition gets its
 *     bucket count if {@code changesBuckets}, and otherwise keeps its own.
 * @param sourceColumnIds by the id of each column of {@code target} that got a new id: the current
 *     column whose values are converted. Any other column has the same id in both, or is new.
 * @param partitionNames the partitions to rewrite, or empty for all. With names, only the bucket
 *     count of those partitions changes, and the table keeps its current definition.
 * @param cause the first change that needs the rewrite, such as "Adding key column 'k'"
 */
public record RewriteRequest(
    TableDefinition target,
    Map<Integer, Integer> sourceColumnIds,
    boolean changesBuckets,
    List<String> partitionNames,
    String cause) {}
