package io.yardmaster.acceptance.cache;

import static io.yardmaster.acceptance.cache.ValueColumn.chooseAlternative;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A generated query whose rows the table's contents determine. In {@code template}, {@code ?hub}
 * stands for a literal of that {@link ValueColumn}.
 */
record Panel(String template) {
  private static final Pattern NONTERMINAL = Pattern.compile("\\{(\\w+)}");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\?([a-z]+)");

  /** Top rows sort by every output, and the key of MIN_BY determines its value, so no tie shows. */
  private static final ImmutableMap<String, String> GRAMMAR =
      ImmutableMap.copyOf(
          Splitter.on('\n')
              .omitEmptyStrings()
              .withKeyValueSeparator(" := ")
              .split(
                  """
                  query := {grouped}|{grouped}|{grouped}|{top}|{top}|{joined}|{owned}|SELECT {measures} FROM {input}
                  input := #table t WHERE {filter}|#table t WHERE {filter} AND {filter}|#table t WHERE {window}|#table t WHERE {window} AND {filter}
                  grouped := SELECT {group}, {measures} FROM {input} GROUP BY 1\
                  |SELECT {group}, {group}, {measure} FROM {input} GROUP BY 1, 2\
                  |SELECT {group}, {measures} FROM {input} GROUP BY 1 HAVING count(*) > ?hub\
                  |SELECT id, sum(weight), {measure} FROM {input} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5\
                  |SELECT hub, {measure} FROM {input} GROUP BY hub WITH ROLLUP\
                  |SELECT DISTINCT {group} FROM {input}
                  top := SELECT {column}, {column}, id FROM {input} ORDER BY 1 {direction}, 2 {direction}, 3 LIMIT {limit}\
                  |SELECT ratio, {column}, id FROM {input} AND abs(ratio) < 1 ORDER BY 1 {direction}, 2 {direction}, 3 LIMIT {limit}\
                  |SELECT {column}, id, count(*) OVER (), sum({number}) OVER () FROM {input} ORDER BY 1 {direction}, 2 LIMIT {limit}\
                  |SELECT seen, {column} FROM #table t WHERE seen {operator} '?seen' AND {filter} ORDER BY 1 {direction}, 2 LIMIT {limit}
                  joined := SELECT region, {measures} FROM #table t {join} #regions r ON hub = hub_id WHERE {filter} GROUP BY 1\
                  |SELECT {measures} FROM {input} AND hub {in} (SELECT hub_id FROM #regions WHERE region > 0)
                  owned := SELECT {attribute}, {sums} FROM #table t {join} #owners o ON weight = owner_id WHERE {window} GROUP BY 1\
                  |SELECT {attribute}, {group}, {sums} FROM #table t {join} #owners o ON weight = owner_id AND tier <> 1 WHERE {filter} GROUP BY 1, 2\
                  |SELECT owner_id, segment, count(*) FROM #table t JOIN #owners o ON weight DIV 2 = owner_id WHERE {filter} GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 5\
                  |SELECT region, {attribute}, {sums} FROM #table t {join} #owners o ON weight = owner_id JOIN #regions r ON hub = hub_id GROUP BY 1, 2\
                  |SELECT {sums} FROM {input} AND weight IN (SELECT owner_id FROM #owners WHERE tier > 0)
                  attribute := segment|tier|ifnull(segment, 'none')|owner_id IS NULL
                  sums := count(*), sum({number})|avg({number}), sum(ratio)|count({column})|count(DISTINCT hub)
                  join := JOIN|LEFT JOIN
                  in := IN|NOT IN
                  limit := 1|5|20|3 OFFSET 4
                  direction := ASC|DESC|ASC NULLS LAST|DESC NULLS FIRST
                  column := hub|weight|price|ratio|status|seen|epoch|stops|ts
                  number := hub|weight|price|stops|weight * hub|if(status = 'open', price, NULL)
                  group := hub|status|stops|ratio|lower(status)|hour(seen)|weight > 0|unix_timestamp(ts) DIV 1800|hour(from_unixtime(epoch))
                  measures := {measure}|{measure}, {measure}|count(*), {measure}, {measure}
                  measure := count(*)|count({column})|sum({number})|sum({number})|avg({number})|min({column})|max({column})\
                  |count(DISTINCT {column})|{rare}|{rare}
                  rare := percentile({number}, 0.9)|percentile(abs(ratio), 0.5)|sum(ratio)|avg(ratio)|sum(if(seen {operator} '?seen', {number}, NULL))|count_if(ts {operator} '?seen')\
                  |sum(DISTINCT hub)|min_by(nullif(weight % 3, 0), weight)|max_by(minute(seen), seen)|count(DISTINCT hub, status)
                  operator := <|<=|>|>=
                  filter := hub = ?hub|hub {in} (?hub, ?hub)|stops IN (?stops, NULL)|status = '?status'|status {operator} '?status'\
                  |weight {operator} ?weight|price {operator} ?price|ratio {operator} ?ratio|ratio = ?ratio|hub {operator} ?ratio\
                  |(hub = ?hub OR status <> '?status')|{column} IS NOT NULL|stops <=> ?stops|id IN (?hub, 7)|coalesce(stops, hub) = ?hub\
                  |get_json_string(json_array(nullif(hub, 1)), '$[0]') IS NOT NULL
                  window := ts {operator} '?seen'|seen {operator} '?seen'|ts BETWEEN '?seen' AND '?seen' + INTERVAL 1 HOUR\
                  |seen > '?seen' - INTERVAL 1 HOUR AND seen < '?seen'|epoch >= ?epoch - 3600 AND epoch <= ?epoch|unix_timestamp(seen) > ?epoch\
                  |epoch {operator} ?epoch|timestampdiff(MINUTE, seen, '?seen') {operator} 20|(seen > '?seen' OR seen IS NULL)
                  keyed := SELECT {group}, {exact} FROM {relation} WHERE {outer} GROUP BY 1|SELECT {exact}, {exact} FROM {relation} WHERE {outer}\
                  |SELECT {column}, {column}, id FROM {relation} WHERE {outer} ORDER BY 1 {direction}, 2 {direction}, 3 LIMIT {limit}\
                  |SELECT {group}, {exact} FROM {relation} WHERE {outer} GROUP BY 1|{latest}|{latest}|{distinct}\
                  |SELECT a.hub, count(*), count(b.id) FROM #table a LEFT JOIN #other b ON {key} AND b.hub < 2 GROUP BY 1
                  relation := {pair}|{pair}|{pair}|{matched}|{matched}|{unmatched}|{counted}|{dimension}
                  pair := (SELECT a.id, a.ts, a.hub, b.weight, a.price, b.ratio, b.status, a.seen, b.epoch, b.stops FROM {pairs}) j
                  pairs := #table a {join} #other b ON {key}|#table a {join} #other b ON {key} AND a.weight {operator} b.weight\
                  |#table a RIGHT JOIN (SELECT * FROM #other WHERE hub > 0) b ON {key}|#table a JOIN #other b ON a.id = b.id LEFT JOIN #table c ON c.id = b.id AND c.hub = 1
                  key := a.id = b.id|a.id = b.id|a.id <=> b.id|a.id = b.id AND a.hub = b.hub|a.id = b.stops
                  matched := (SELECT * FROM #table a WHERE {exists} (SELECT 1 FROM #other b WHERE {key} AND {inner})) j
                  exists := EXISTS|NOT EXISTS|NOT EXISTS
                  unmatched := (SELECT a.* FROM #table a LEFT JOIN (SELECT id FROM #other WHERE {inner}) b ON a.id = b.id WHERE b.id IS NULL) j
                  counted := (SELECT a.id, ts, hub, total AS weight, price, ratio, status, seen, epoch, hubs AS stops FROM #table a\
                   {join} (SELECT id, sum(weight) AS total, count(DISTINCT hub) AS hubs FROM #other GROUP BY id) b ON a.id = b.id) j
                  dimension := (SELECT a.id, a.ts, a.hub, b.weight, a.price, b.ratio, b.status, a.seen, b.epoch, region AS stops\
                   FROM #table a JOIN #other b ON a.id = b.id {join} #regions r ON b.hub = r.hub_id) j
                  latest := SELECT hub, count(*), sum(weight), max(seen) FROM (SELECT hub, weight, seen, row_number() OVER (PARTITION BY id\
                   ORDER BY seen {recency}, hub, weight {direction}) AS position FROM #table WHERE {inner}) j WHERE position = 1 AND hub {operator} ?hub GROUP BY 1\
                  |SELECT minutes % 4, count(*), min(last) FROM (SELECT max_by(minute(seen), seen) AS minutes, max(seen) AS last FROM #table WHERE {inner} GROUP BY id) j GROUP BY 1\
                  |SELECT first % 7, count(*) FROM (SELECT id, min(epoch) AS first FROM #table WHERE hub > 0 GROUP BY id) j GROUP BY 1\
                  |SELECT status, count(*) FROM #other b JOIN (SELECT id, max(seen) AS last FROM #table WHERE {inner} GROUP BY id) a ON a.id = b.id WHERE minute(last) > 9 GROUP BY 1
                  recency := DESC|DESC|DESC NULLS FIRST
                  distinct := SELECT count(DISTINCT id) FROM #table WHERE {inner}|SELECT {group}, count(DISTINCT id) FROM #table WHERE {inner} GROUP BY 1\
                  |SELECT count(DISTINCT id) FROM {pair} WHERE {inner}
                  inner := {since}|{since}|{since} AND hub = ?hub|{since} AND weight > 0|status <> 'lost'|seen >= '?seen' - INTERVAL 1 HOUR AND seen {before} '?seen'
                  since := seen >= '?seen'|seen > '?seen'
                  before := <|<=
                  outer := {filter}|{window}|{window} AND {filter}|hub = ?hub AND seen > '?seen'|TRUE
                  exact := count(*)|count({column})|sum({number})|sum({number})|avg({number})|min({column})|max({column})|count(DISTINCT {column})|sum(ratio)
                  """));

  enum Kind {
    /** Reads one table, and possibly a dimension. */
    SINGLE_TABLE("query"),
    /** Joins one of the {@link LargeDimensions}. */
    DIMENSION_JOIN("owned"),
    /** Joins or groups by {@code id}. The coordinators need a minimum of 0 rows for keyed views. */
    KEYED("keyed");

    private final String rule;

    Kind(String rule) {
      this.rule = rule;
    }
  }

  static Panel generate(
      Kind kind, GeneratedTable table, GeneratedTable otherTable, RandomGenerator random) {
    return new Panel(
        expandRule(kind.rule, random)
            .replace("#owners", LargeDimensions.chooseTable(random))
            .replace("#other", otherTable.getQualifiedName())
            .replace("#table", table.getQualifiedName())
            .replace("#regions", GeneratedTable.DATABASE + ".regions"));
  }

  String generateSql(RandomGenerator random) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match -> ValueColumn.valueOf(Ascii.toUpperCase(match.group(1))).generateValue(random));
  }

  private static String expandRule(String name, RandomGenerator random) {
    return NONTERMINAL
        .matcher(chooseAlternative(random, requireNonNull(GRAMMAR.get(name), name)))
        .replaceAll(match -> Matcher.quoteReplacement(expandRule(match.group(1), random)));
  }
}
