package io.yardmaster.benchmark.workload;

import com.google.common.collect.ImmutableList;
import io.yardmaster.testing.history.Row;
import java.util.Iterator;
import java.util.Map;

/** The encodings of a load's rows. */
public enum BodyFormat {
  CSV("%s,%s,%s,%s,%s,%s,%s,%s,%s%s\n"),
  JSON(
      """
      {"event_date":"%s","shipment_id":%s,"hub_id":%s,"customer_id":%s,"status":"%s",\
      "parcel_count":%s,"weight_grams":%s,"audit_code":%s,"event_time":"%s"%s}
      """),
  /** The rows of an INSERT statement, each after a comma. */
  SQL(",('%s',%s,%s,%s,'%s',%s,%s,%s,'%s'%s)");

  /** The text around the values; {@code String.format} would dominate the driver's CPU time. */
  private final ImmutableList<String> separators;

  BodyFormat(String template) {
    separators = ImmutableList.copyOf(template.split("%s", -1));
  }

  /** Returns the Stream Load headers that announce this format. */
  public Map<String, String> getHeaders() {
    return switch (this) {
      case CSV -> Map.of("column_separator", ",");
      case JSON -> Map.of("format", "json", "read_json_by_line", "true");
      case SQL -> throw new IllegalStateException("Stream Load cannot read format=SQL");
    };
  }

  void appendRow(StringBuilder body, Row row, ExtraColumns extraColumns) {
    String date = Freight.formatDate(row.age());
    Iterator<String> separator = separators.iterator();
    body.append(separator.next()).append(date);
    body.append(separator.next()).append(Freight.getShipmentId(row.age(), row.shipment()));
    body.append(separator.next()).append(row.hub());
    body.append(separator.next()).append(row.customer());
    body.append(separator.next()).append(Freight.STATUSES.get(row.status()));
    body.append(separator.next()).append(row.parcelCount());
    body.append(separator.next()).append(row.weightGrams());
    body.append(separator.next()).append(row.auditCode());
    body.append(separator.next()).append(date).append(' ').append(Freight.formatTime(row.second()));
    body.append(separator.next());
    for (int index = 0; index < extraColumns.count(); index++) {
      body.append(',');
      if (this == JSON) {
        body.append('"').append(ExtraColumns.formatName(index)).append("\":");
      }
      ExtraColumns.appendValue(body, index, row, this == CSV ? "" : "\"");
    }
    body.append(separator.next());
  }
}
