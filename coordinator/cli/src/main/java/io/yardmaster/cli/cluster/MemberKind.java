package io.yardmaster.cli.cluster;

/** The two programs of a cluster. */
public enum MemberKind {
  COORDINATOR("coordinator"),
  STORAGE_NODE("storage");

  private final String namePrefix;

  MemberKind(String namePrefix) {
    this.namePrefix = namePrefix;
  }

  String formatName(int index) {
    return namePrefix + "-" + (index + 1);
  }
}
