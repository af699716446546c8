package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Parameter.ANY;
import static io.yardmaster.engine.expression.Parameter.INTEGER;
import static io.yardmaster.engine.expression.Parameter.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Text encodings, digests and hashes. */
final class EncodingFunctions {
  private static final Signature UNARY = Signature.of(STRING);

  private EncodingFunctions() {}

  static void register(FunctionList functions) {
    functions.addScalar(
        "hex", UNARY, Types.STRING, row -> HexFormat.of().withUpperCase().formatHex(getBytes(row)));
    functions.addScalar(
        "hex", Signature.of(INTEGER), Types.STRING, row -> formatUnsigned(row.getLong(0), 16));
    functions.addScalar(
        "unhex",
        UNARY,
        Types.STRING,
        row ->
            decodeText(
                row, digits -> HexFormat.of().parseHex("0".repeat(digits.length() % 2) + digits)));
    functions.addScalar(
        "to_base64", UNARY, Types.STRING, row -> Base64.getEncoder().encodeToString(getBytes(row)));
    functions.addScalar(
        "from_base64", UNARY, Types.STRING, row -> decodeText(row, Base64.getDecoder()::decode));
    functions.addScalar(
        "conv",
        Signature.of(STRING, INTEGER, INTEGER),
        Types.STRING,
        row -> convertBase(row.getString(0), row.getLong(1), row.getLong(2)));
    functions.addScalar(
        "chr", Signature.of(INTEGER), Types.STRING, row -> formatCodePoint(row.getLong(0)));
    functions.addScalar("md5", UNARY, Types.STRING, row -> computeDigest("MD5", row));
    functions.addScalar("sha1", UNARY, Types.STRING, row -> computeDigest("SHA-1", row));
    functions.addScalar(
        "sha2", Signature.of(STRING, INTEGER), Types.STRING, EncodingFunctions::computeSha2);
    functions.addScalar("crc32", UNARY, Types.BIGINT, EncodingFunctions::computeCrc32);
    functions.add(
        "hash64",
        Signature.of(ANY),
        Types.BIGINT,
        ofRows((arguments, row, output) -> output.appendLong(computeHash64(arguments[0], row))));
  }

  private static byte[] getBytes(ArgumentRow row) {
    return row.getString(0).getBytes(UTF_8);
  }

  private static @Nullable String decodeText(ArgumentRow row, Function<String, byte[]> decoder) {
    try {
      ByteString bytes = ByteString.copyFrom(decoder.apply(row.getString(0)));
      return bytes.isValidUtf8() ? bytes.toStringUtf8() : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static @Nullable String convertBase(String digits, long fromBase, long toBase) {
    if (Math.min(fromBase, toBase) < Character.MIN_RADIX
        || Math.max(fromBase, toBase) > Character.MAX_RADIX
        || digits.chars().anyMatch(character -> character > 'z')) {
      return null;
    }
    try {
      return formatUnsigned(Long.parseUnsignedLong(digits, (int) fromBase), (int) toBase);
    } catch (NumberFormatException _) {
      return null;
    }
  }

  private static @Nullable String formatCodePoint(long codePoint) {
    boolean isSurrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    return (codePoint < 0 || codePoint > Character.MAX_CODE_POINT || isSurrogate)
        ? null
        : Character.toString((int) codePoint);
  }

  private static String formatUnsigned(long value, int base) {
    return Long.toUnsignedString(value, base).toUpperCase(Locale.ROOT);
  }

  private static @Nullable String computeSha2(ArgumentRow row) {
    long bits = row.getLong(1) == 0 ? 256 : row.getLong(1);
    return bits == 224 || bits == 256 || bits == 384 || bits == 512
        ? computeDigest("SHA-" + bits, row)
        : null;
  }

  private static String computeDigest(String algorithm, ArgumentRow row) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance(algorithm).digest(getBytes(row)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK lacks algorithm=" + algorithm, e);
    }
  }

  private static long computeCrc32(ArgumentRow row) {
    CRC32 checksum = new CRC32();
    checksum.update(getBytes(row));
    return checksum.getValue();
  }

  private static long computeHash64(Vector values, int row) {
    return Types.isString(values.getType())
        ? Hashing.xxh3_64()
            .hashBytesToLong(
                values.getStringBytes(), values.getStringOffset(row), values.getStringLength(row))
        : Hashing.xxh3_64().hashBytesToLong(BucketHash.encodeNormalized(values, row));
  }
}
