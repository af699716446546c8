package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.LoadFormat;
import java.util.List;

/**
 * A load whose keys are not yet chosen.
 *
 * @param ages the days of its rows, counted back from today
 * @param existingShare the share of its rows that should have the key of an earlier load
 */
public record LoadSpec(
    Dataset dataset,
    FactTable table,
    boolean isPartial,
    List<Integer> ages,
    int rowCount,
    double existingShare,
    LoadFormat format,
    boolean isCompressed) {}
