package io.yardmaster.statement.session;

import com.google.common.base.Ascii;

/**
 * The collations whose ids the server sends. Some drivers look each id up in SHOW COLLATION.
 * Strings always compare by byte.
 */
public enum Collation {
  UTF8MB4_BIN(46),
  UTF8MB4_GENERAL_CI(45),
  LATIN1_SWEDISH_CI(8),
  CP850_GENERAL_CI(4),
  ASCII_GENERAL_CI(11),
  /** Of the columns that are not strings. */
  BINARY(63);

  private final int id;

  Collation(int id) {
    this.id = id;
  }

  public int getId() {
    return id;
  }

  public String getSqlName() {
    return Ascii.toLowerCase(name());
  }

  public String getCharacterSetName() {
    return getSqlName().replaceFirst("_.*", "");
  }

  /** Returns whether it is the default of its character set. */
  public boolean isDefault() {
    return this != UTF8MB4_GENERAL_CI;
  }
}
