package io.yardmaster.benchmark.production.query;

import static io.yardmaster.benchmark.production.data.DataClock.DAY_SECONDS;

import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.ShipmentIds;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A template with values for its variables.
 *
 * @param anchorSecond the anchor of the template's {@link Window}, unless that is the server's time
 * @param keyAge the day of the key that a look-up reads
 * @param nonce a positive number that differs between queries
 */
public record QueryInstance(
    QueryTemplate template,
    Dataset dataset,
    List<Long> filterValues,
    int anchorSecond,
    int keyAge,
    int nonce) {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}");
  private static final int RECENT_DAY_COUNT = 7;

  /** Draws the variables. Hubs and customers are Zipf, unless {@code hasUniformCustomers}. */
  public static QueryInstance drawQuery(
      QueryTemplate template,
      Dataset dataset,
      int scheduledSecond,
      boolean hasUniformCustomers,
      RandomGenerator random) {
    FactTable table = dataset.getTables().getFirst();
    int recentAge = random.nextInt(Math.min(RECENT_DAY_COUNT, table.partitionCount()));
    int anchorSecond =
        switch (template.window().anchor()) {
          case CLIENT_TIME, SERVER_TIME -> scheduledSecond;
          case RECENT_DAY -> -recentAge * DAY_SECONDS;
          case DISTANT_DAY ->
              (1 - Math.min(table.partitionCount(), random.nextInt(30, 181))) * DAY_SECONDS;
        };
    List<Long> filterValues =
        Stream.generate(
                () ->
                    drawFilterValue(
                        template.filter(), dataset, recentAge, hasUniformCustomers, random))
            .distinct()
            .limit(template.filterValueCount())
            .toList();
    return new QueryInstance(
        template,
        dataset,
        filterValues,
        anchorSecond,
        recentAge,
        random.nextInt(1, Integer.MAX_VALUE));
  }

  private static long drawFilterValue(
      Dimension filter,
      Dataset dataset,
      int age,
      boolean hasUniformCustomers,
      RandomGenerator random) {
    Domains domains = dataset.getDomains();
    return switch (filter) {
      case HUB -> domains.selectHub(random.nextLong());
      case REGION -> random.nextInt(Domains.REGIONS.size());
      case CUSTOMER ->
          hasUniformCustomers
              ? 1 + random.nextInt(domains.getCustomerCount())
              : domains.selectCustomer(random.nextLong());
      case SHIPMENT_ID -> drawShipmentId(dataset, age, random);
      case TRACKING_SUFFIX -> ShipmentIds.getTrackingSuffix(drawShipmentId(dataset, age, random));
      default -> 0;
    };
  }

  private static long drawShipmentId(Dataset dataset, int age, RandomGenerator random) {
    int firstIndex = dataset.getKeys().getFirstLiveIndex(age);
    int keyCount = Math.max(1, dataset.getKeys().countKeys(age) - firstIndex);
    return ShipmentIds.getShipmentId(age, firstIndex + (int) (random.nextDouble() * keyCount));
  }

  /** Returns the statement, with each {@code ${variable}} of the template replaced. */
  public String formatSql() {
    return VARIABLE.matcher(template.sql()).replaceAll(match -> formatVariable(match.group(1)));
  }

  private String formatVariable(String name) {
    DataClock clock = dataset.getDomains().getClock();
    int start = template.window().getStart(anchorSecond);
    int end = template.window().getEnd(anchorSecond);
    long value = filterValues.getFirst();
    return switch (name) {
      case "table" -> dataset.getTables().getFirst().name();
      case "totals" ->
          "COUNT(*) AS row_total, SUM(weight_grams) AS weight, SUM(audit_code) AS audit_sum";
      case "values" -> filterValues.stream().map(String::valueOf).collect(Collectors.joining(", "));
      case "region" -> Domains.REGIONS.get((int) value);
      case "tracking_number" -> ShipmentIds.formatTrackingNumber(value);
      case "tracking_suffix" -> "-%07d".formatted(value);
      case "key_date" -> clock.formatDate(-keyAge);
      case "start_date" -> clock.formatDate(start / DAY_SECONDS);
      case "today" -> clock.formatDate(0);
      case "start" -> clock.formatTime(start);
      case "end" -> clock.formatTime(end);
      case "last" -> clock.formatTime(end - 1);
      case "start_epoch" -> Long.toString(clock.toEpochSecond(start));
      case "last_epoch" -> Long.toString(clock.toEpochSecond(end - 1));
      case "nonce" -> Integer.toString(nonce);
      default ->
          throw new IllegalArgumentException(
              "Unknown variable=%s in template=%s".formatted(name, template.name()));
    };
  }
}
