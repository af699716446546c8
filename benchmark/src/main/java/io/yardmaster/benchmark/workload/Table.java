package io.yardmaster.benchmark.workload;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A fact table with one partition per day. All key models have the same columns. */
public record Table(
    String name,
    KeyModel keyModel,
    int partitionCount,
    int bucketCount,
    ExtraColumns extraColumns) {
  public Table(String name, KeyModel keyModel, int partitionCount, int bucketCount) {
    this(name, keyModel, partitionCount, bucketCount, new ExtraColumns(0));
  }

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
          event_time DATETIME %4$s NOT NULL%10$s)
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
            bucketCount,
            extraColumns.formatDefinitions(aggregate ? "REPLACE" : ""));
  }

  /** Returns the names of the loaded columns, separated by commas. */
  public String formatColumnNames() {
    return "event_date,shipment_id,hub_id,customer_id,status,parcel_count,weight_grams,audit_code,event_time"
        + IntStream.range(0, extraColumns.count())
            .mapToObj(index -> "," + ExtraColumns.formatName(index))
            .collect(Collectors.joining());
  }

  /** Returns statements that change no answer, and can be repeated. Only the widening lasts. */
  public List<String> formatSchemaChanges(String database) {
    return """
        ALTER TABLE %1$s ADD COLUMN note INT %2$s DEFAULT '0'
        ALTER TABLE %1$s MODIFY COLUMN parcel_count LARGEINT %4$s NOT NULL
        ALTER TABLE %1$s MODIFY COLUMN note INT %2$s AFTER status
        ALTER TABLE %1$s MODIFY DISTRIBUTION DISTRIBUTED BY HASH (shipment_id) BUCKETS 2
        ALTER TABLE %1$s ADD PARTITION tomorrow VALUES LESS THAN ('%3$s')
        ALTER TABLE %1$s MODIFY DISTRIBUTION DISTRIBUTED BY HASH (shipment_id) BUCKETS %5$d
        ALTER TABLE %1$s MODIFY PARTITION tomorrow SET ('replication_num' = '1')
        CREATE TABLE %1$s_copy LIKE %1$s
        ALTER TABLE %1$s DROP COLUMN note
        ALTER TABLE %1$s DROP PARTITION tomorrow FORCE
        DROP TABLE %1$s_copy FORCE
        """
        .formatted(
            database + "." + name,
            keyModel == KeyModel.AGGREGATE ? "MAX" : "",
            Freight.formatDate(-2),
            keyModel == KeyModel.AGGREGATE ? "SUM" : "",
            bucketCount)
        .lines()
        .toList();
  }

  Table withExtraColumns(int count) {
    return new Table(name, keyModel, partitionCount, bucketCount, new ExtraColumns(count));
  }
}
