package io.yardmaster.common;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;

/** The identity and addresses of a coordinator. Each module declares its other settings. */
public final class CoordinatorSettings {
  public static final Setting<String> NAME =
      Setting.ofString(
          "name", "coordinator", "Name of this coordinator in logs and SHOW FRONTENDS.");
  public static final Setting<String> ZONE =
      Setting.ofString(
          "zone",
          "",
          "The tag.zone of the storage nodes near this coordinator, which its scans prefer.");
  public static final Setting<Path> DATA_DIRECTORY =
      new Setting<>(
          "data_directory",
          "data",
          "Directory of the journal, its snapshots, the label index and saved results.",
          Path::of);
  public static final Setting<String> RPC_ADDRESS =
      Setting.ofAddress(
          "rpc_address",
          "127.0.0.1:9010",
          "Address at which other coordinators and storage nodes reach this coordinator.");
  public static final Setting<String> MYSQL_ADDRESS =
      Setting.ofAddress("mysql_address", "127.0.0.1:9030", "Address for MySQL clients.");
  public static final Setting<String> HTTP_ADDRESS =
      Setting.ofAddress(
          "http_address", "127.0.0.1:8030", "Address for Stream Load and other HTTP clients.");

  public static final Setting<ZoneId> TIME_ZONE =
      new Setting<>(
          "time_zone",
          "UTC",
          "Time zone of sessions, loads and dynamic partitions that set none. Use the same on all coordinators.",
          ZoneId::of);

  public static final List<Setting<?>> ALL =
      List.of(NAME, ZONE, DATA_DIRECTORY, RPC_ADDRESS, MYSQL_ADDRESS, HTTP_ADDRESS, TIME_ZONE);

  private CoordinatorSettings() {}
}
