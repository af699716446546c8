package io.yardmaster.runner;

/** The outcome of one test class, which a shard's JVM reports as one line. */
record ClassResult(String name, double seconds, long passed, long failed, long skipped) {
  static ClassResult parseLine(String line) {
    String[] fields = line.split(" ", -1);
    return new ClassResult(
        fields[0],
        Double.parseDouble(fields[1]),
        Long.parseLong(fields[2]),
        Long.parseLong(fields[3]),
        Long.parseLong(fields[4]));
  }

  String formatLine() {
    return "%s %s %s %s %s\n".formatted(name, seconds, passed, failed, skipped);
  }
}
