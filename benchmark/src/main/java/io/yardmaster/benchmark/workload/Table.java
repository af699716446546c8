package io.yardmaster.benchmark.workload;

/** A fact table with one partition per day. All key models have the same columns. */
public record Table(String name, KeyModel keyModel, int partitionCount, int bucketCount) {
  public int tabletCount() {
    return partitionCount * bucketCount;
  }

  public String formatCreateStatement(String database) {
    boolean aggregate = keyModel == KeyModel.AGGREGATE;
    return """
        CREATE TABLE %1$s.%2$s (
          event_date DATE NOT NULL,
          shipment_id BIGINT NOT NULL,
          hub_id INT NOT NULL,
          customer_id INT NOT NULL,
          status VARCHAR(16) NOT NULL,
          parcel_count BIGINT %3$s NOT NULL,
          weight_grams BIGINT %3$s NOT NULL,
          audit_code BIGINT %3$s NOT NULL,
          event_time DATETIME %4$s NOT NULL)
        %5$s KEY (event_date, shipment_id%6$s)
        PARTITION BY RANGE (event_date) (FROM ('%7$s') TO ('%8$s') INTERVAL 1 DAY)
        DISTRIBUTED BY HASH (shipment_id) BUCKETS %9$d
        """
        .formatted(
            database,
            name,
            aggregate ? "SUM" : "",
            aggregate ? "MAX" : "",
            keyModel,
            aggregate ? ", hub_id, customer_id, status" : "",
            Freight.formatDate(partitionCount - 1),
            Freight.formatDate(-1),
            bucketCount);
  }
}
