package io.yardmaster.statement.security;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.yardmaster.common.SecretCipher;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * The stored form of a password: the entries of {@code Account.credentials}. Thread-safe.
 *
 * <p>The password is stored as a salted PBKDF2 hash. MySQL's challenge-response schemes cannot work
 * from that: they need unsalted verifiers. Those are stored encrypted, with a random nonce, under a
 * key derived from the cluster secret. So a copy of the journal or of a manifest exposes neither a
 * fast hash nor which users share a password.
 */
public final class CredentialCodec {
  /** The key of Doris's unsalted hash in an account that was read from a manifest. */
  public static final String IMPORTED_NATIVE_KEY = ScrambleScheme.NATIVE.getPluginName();

  /** The text in which Doris and MySQL export a native verifier. */
  public static final Pattern NATIVE_HASH = Pattern.compile("\\*\\p{XDigit}{40}");

  /**
   * The input is the native verifier, so that Doris's hashes can be salted without the password.
   */
  private static final String SALTED_HASH_KEY = "pbkdf2_sha256.v1";

  private static final int ITERATION_COUNT = 100_000;
  private static final int SALT_LENGTH = 16;
  private static final int HASH_BITS = 256;

  private final SecureRandom random = new SecureRandom();
  private final SecretCipher cipher;

  public CredentialCodec(String clusterSecret) {
    cipher = new SecretCipher("password verifiers", clusterSecret);
  }

  /** Encodes a password with verifiers for {@code schemes}. The empty password has no entries. */
  public Map<String, ByteString> encodePassword(String password, Set<ScrambleScheme> schemes) {
    Map<String, ByteString> credentials = new TreeMap<>();
    if (!password.isEmpty()) {
      credentials.put(
          SALTED_HASH_KEY, createSaltedHash(ScrambleScheme.NATIVE.computeVerifier(password)));
      schemes.forEach(
          scheme ->
              credentials.put(
                  getEncryptedKey(scheme), encryptVerifier(scheme.computeVerifier(password))));
    }
    return credentials;
  }

  /** Encodes SHA-1(SHA-1(password)), which is how Doris and MySQL export a password. */
  public Map<String, ByteString> encodeNativeVerifier(byte[] verifier) {
    return Map.of(
        SALTED_HASH_KEY,
        createSaltedHash(verifier),
        getEncryptedKey(ScrambleScheme.NATIVE),
        encryptVerifier(verifier));
  }

  /**
   * Encrypts the entry {@link #IMPORTED_NATIVE_KEY}, if there is one. It adds no PBKDF2 hash, which
   * for thousands of users would prolong a cut-over by minutes.
   */
  public Map<String, ByteString> encryptImportedVerifier(Map<String, ByteString> credentials) {
    Map<String, ByteString> encrypted = new TreeMap<>(credentials);
    ByteString verifier = encrypted.remove(IMPORTED_NATIVE_KEY);
    if (verifier != null) {
      encrypted.put(
          getEncryptedKey(ScrambleScheme.NATIVE), encryptVerifier(verifier.toByteArray()));
    }
    return encrypted;
  }

  /** Returns the verifiers, without those that were encrypted under another cluster secret. */
  Map<ScrambleScheme, byte[]> decodeVerifiers(Map<String, ByteString> credentials) {
    Map<ScrambleScheme, byte[]> verifiers = new EnumMap<>(ScrambleScheme.class);
    ByteString imported = credentials.get(IMPORTED_NATIVE_KEY);
    if (imported != null) {
      verifiers.put(ScrambleScheme.NATIVE, imported.toByteArray());
    }
    for (ScrambleScheme scheme : ScrambleScheme.values()) {
      Optional.ofNullable(credentials.get(getEncryptedKey(scheme)))
          .flatMap(encrypted -> cipher.decrypt(encrypted.toByteArray()))
          .ifPresent(verifier -> verifiers.put(scheme, verifier));
    }
    return verifiers;
  }

  /** Takes tens of milliseconds by design. */
  boolean matchesSaltedHash(Map<String, ByteString> credentials, String password) {
    ByteString stored = credentials.get(SALTED_HASH_KEY);
    return stored != null
        && MessageDigest.isEqual(
            stored.substring(SALT_LENGTH).toByteArray(),
            deriveHash(
                ScrambleScheme.NATIVE.computeVerifier(password),
                stored.substring(0, SALT_LENGTH).toByteArray()));
  }

  private static String getEncryptedKey(ScrambleScheme scheme) {
    return scheme.getPluginName() + ".aes_gcm.v1";
  }

  private ByteString createSaltedHash(byte[] nativeVerifier) {
    byte[] salt = createRandomBytes(SALT_LENGTH);
    return ByteString.copyFrom(Bytes.concat(salt, deriveHash(nativeVerifier, salt)));
  }

  private static byte[] deriveHash(byte[] nativeVerifier, byte[] salt) {
    char[] input = HexFormat.of().formatHex(nativeVerifier).toCharArray();
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(new PBEKeySpec(input, salt, ITERATION_COUNT, HASH_BITS))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("PBKDF2 is unavailable", e);
    }
  }

  private ByteString encryptVerifier(byte[] verifier) {
    return ByteString.copyFrom(cipher.encrypt(verifier));
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
