package io.yardmaster.benchmark.production.traffic;

import com.google.common.primitives.Doubles;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Tables, and the traffic on them. */
public interface Workload {
  /** Returns each dataset with its approximate input rate, by which drivers divide the tables. */
  Map<Dataset, Double> getBytesPerSecondByDataset();

  /** Plans the loads that fill {@code dataset} before the traffic starts. */
  List<PlannedLoad> planPreload(Dataset dataset);

  List<LoadStream> listLoadStreams();

  List<QueryStream> listQueryStreams();

  /**
   * Returns one driver's datasets. Each, the busiest first, goes to the driver with the least input
   * so far.
   */
  static List<Dataset> selectDatasets(List<Workload> workloads, int driverIndex, int driverCount) {
    double[] ratesByDriver = new double[driverCount];
    List<Dataset> selected = new ArrayList<>();
    workloads.stream()
        .flatMap(workload -> workload.getBytesPerSecondByDataset().entrySet().stream())
        .sorted(Map.Entry.<Dataset, Double>comparingByValue().reversed())
        .forEachOrdered(
            entry -> {
              int driver = Doubles.indexOf(ratesByDriver, Doubles.min(ratesByDriver));
              ratesByDriver[driver] += entry.getValue();
              if (driver == driverIndex) {
                selected.add(entry.getKey());
              }
            });
    return selected;
  }

  /** Plans {@code keyCount} rows of one day, in loads of a few MB. */
  static List<PlannedLoad> planHistory(
      Dataset dataset, FactTable table, int age, int keyCount, int historyStep) {
    int rowsPerLoad = 1_200_000 / table.columnCount();
    return IntStream.iterate(0, first -> first < keyCount, first -> first + rowsPerLoad)
        .mapToObj(
            first ->
                dataset
                    .getKeys()
                    .planHistory(
                        table, age, first, Math.min(rowsPerLoad, keyCount - first), historyStep))
        .toList();
  }
}
