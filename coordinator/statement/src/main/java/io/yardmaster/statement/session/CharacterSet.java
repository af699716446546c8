package io.yardmaster.statement.session;

import static io.yardmaster.statement.support.Errors.createError;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/** The encodings in which a client can send and receive text. Stored text is always UTF-8. */
public enum CharacterSet {
  UTF8MB4(UTF_8, Collation.UTF8MB4_GENERAL_CI, 4),
  /** MySQL's latin1 is not ISO 8859-1. */
  LATIN1(Charset.forName("windows-1252"), Collation.LATIN1_SWEDISH_CI, 1),
  /** The console of a Western European Windows. */
  CP850(Charset.forName("IBM850"), Collation.CP850_GENERAL_CI, 1),
  ASCII(US_ASCII, Collation.ASCII_GENERAL_CI, 1);

  private static final String EXPECTED_NAMES = "expected utf8mb4, latin1, cp850 or ascii";

  private final Charset charset;
  private final int collationId;
  private final int maxBytesPerCharacter;

  CharacterSet(Charset charset, Collation collation, int maxBytesPerCharacter) {
    this.charset = charset;
    this.collationId = collation.getId();
    this.maxBytesPerCharacter = maxBytesPerCharacter;
  }

  /** Maps one of MySQL's collation ids; 0 means the default. Throws {@code NOT_SUPPORTED}. */
  public static CharacterSet fromCollationId(int id) {
    if ((id >= 192 && id <= 247) || (id >= 255 && id <= 323)) {
      return UTF8MB4;
    }
    return switch (id) {
      case 0, 33, 45, 46, 63, 76, 83 -> UTF8MB4;
      case 5, 15, 31, 47, 48, 49, 94 -> LATIN1;
      case 4, 80 -> CP850;
      // 8 is latin1's default, which mysql also announces under LANG=C, whatever its input's
      // encoding.
      // So such a client gets the common subset until it sends SET NAMES.
      case 8, 11, 65 -> ASCII;
      default ->
          throw createError(
              ErrorCode.NOT_SUPPORTED,
              "The client's character set is not supported: collationId=%d, %s",
              id,
              EXPECTED_NAMES);
    };
  }

  /** With {@code binary}, or NULL as the empty name, the client exchanges the stored bytes. */
  static CharacterSet fromName(String name) {
    return switch (Ascii.toLowerCase(name)) {
      case "utf8mb4", "utf8mb3", "utf8", "binary", "" -> UTF8MB4;
      case "latin1" -> LATIN1;
      case "cp850" -> CP850;
      case "ascii" -> ASCII;
      default -> throw new IllegalArgumentException(EXPECTED_NAMES);
    };
  }

  public String getSqlName() {
    return Ascii.toLowerCase(name());
  }

  /** Returns MySQL 5.7's default collation, which every driver knows. */
  public int getCollationId() {
    return collationId;
  }

  public int getMaxBytesPerCharacter() {
    return maxBytesPerCharacter;
  }

  /** Throws {@code INVALID_DATA} for invalid bytes, since replacing them would alter data. */
  public String decodeText(ByteBuffer bytes) {
    try {
      return charset.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException _) {
      throw createError(
          ErrorCode.INVALID_DATA,
          "The text is not valid %s; declare the client's character set with SET NAMES",
          getSqlName());
    }
  }

  /** Throws {@code INVALID_DATA} for an unmappable character, which MySQL would replace. */
  public ByteBuffer encodeValue(String value) {
    try {
      return charset.newEncoder().encode(CharBuffer.wrap(value));
    } catch (CharacterCodingException _) {
      throw createError(
          ErrorCode.INVALID_DATA,
          "A value cannot be encoded in character_set_results=%s; use SET NAMES utf8mb4",
          getSqlName());
    }
  }

  /** Encodes a column name or a message, with a question mark for each unmappable character. */
  public byte[] encodeMetadata(String text) {
    return text.getBytes(charset);
  }
}
