package io.yardmaster.statement.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;

/**
 * MySQL's challenge-response schemes. In both, the server holds the verifier H(H(password)), and
 * the client sends H(password) masked by a hash of that verifier and the server's nonce.
 */
public enum ScrambleScheme {
  NATIVE("mysql_native_password"),
  CACHING_SHA2("caching_sha2_password");

  private final String pluginName;

  ScrambleScheme(String pluginName) {
    this.pluginName = pluginName;
  }

  public static Optional<ScrambleScheme> findByPluginName(String name) {
    return Arrays.stream(values()).filter(scheme -> scheme.pluginName.equals(name)).findFirst();
  }

  public String getPluginName() {
    return pluginName;
  }

  byte[] computeVerifier(String password) {
    return computeHash(computeHash(password.getBytes(UTF_8)));
  }

  boolean isValidResponse(byte[] verifier, byte[] nonce, byte[] response) {
    byte[] passwordHash =
        computeHash(this == NATIVE ? Bytes.concat(nonce, verifier) : Bytes.concat(verifier, nonce));
    if (response.length != passwordHash.length) {
      return false;
    }
    for (int index = 0; index < response.length; index++) {
      passwordHash[index] ^= response[index];
    }
    return MessageDigest.isEqual(computeHash(passwordHash), verifier);
  }

  @SuppressWarnings("deprecation") // The protocol prescribes SHA-1.
  private byte[] computeHash(byte[] input) {
    HashFunction function = this == NATIVE ? Hashing.sha1() : Hashing.sha256();
    return function.hashBytes(input).asBytes();
  }
}
