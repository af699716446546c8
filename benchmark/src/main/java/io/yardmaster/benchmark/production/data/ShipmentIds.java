package io.yardmaster.benchmark.production.data;

/** Maps the consecutive indexes of a day's keys to distinct, uniformly spread ids. */
public final class ShipmentIds {
  public static final int BIT_COUNT = 38;
  private static final int INDEX_BIT_COUNT = 30;
  private static final long MASK = (1L << BIT_COUNT) - 1;
  private static final int SUFFIX_RANGE = 10_000_000;

  private ShipmentIds() {}

  /** {@code age} must be below 256. Each step permutes the 38-bit integers. */
  public static long getShipmentId(int age, int index) {
    long id = (((long) age << INDEX_BIT_COUNT | index) * 0x278DDE6E5FL) & MASK;
    return ((id ^ (id >>> 19)) * 0x1B03738713L) & MASK;
  }

  /** Returns the seven digits after the hyphen of a tracking number. */
  public static long getTrackingSuffix(long shipmentId) {
    return shipmentId % SUFFIX_RANGE;
  }

  public static String formatTrackingNumber(long shipmentId) {
    TextBuffer text = new TextBuffer(16);
    appendTrackingNumber(text, shipmentId);
    return text.toString();
  }

  static void appendTrackingNumber(TextBuffer text, long shipmentId) {
    text.append('D').append('F').appendDigits(shipmentId / SUFFIX_RANGE, 5);
    text.append('-').appendDigits(getTrackingSuffix(shipmentId), 7);
  }
}
