package io.yardmaster.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import javax.crypto.Cipher;

/**
 * The RSA key with which a {@code caching_sha2_password} client without TLS encrypts its password.
 * It is generated on first use, because that takes up to a second. Thread-safe.
 */
final class PasswordKeyPair {
  private static final int KEY_BITS = 2048;
  private static final int PEM_LINE_LENGTH = 64;

  private final Supplier<KeyPair> keyPair = Suppliers.memoize(PasswordKeyPair::generateKeyPair);

  String encodePublicKey() {
    String body =
        Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'})
            .encodeToString(keyPair.get().getPublic().getEncoded());
    return "-----BEGIN PUBLIC KEY-----\n" + body + "\n-----END PUBLIC KEY-----\n";
  }

  /**
   * The plain text is the null-terminated password, masked with the repeated nonce. Invalid padding
   * yields a random password instead of an error, so that the response is no padding oracle.
   */
  String decryptPassword(byte[] encrypted, byte[] nonce) {
    byte[] password =
        decryptBytes(encrypted, "RSA/ECB/OAEPWithSHA-1AndMGF1Padding")
            // Connector/J uses this padding for servers before 8.0.5.
            .or(() -> decryptBytes(encrypted, "RSA/ECB/PKCS1Padding"))
            .orElse(UUID.randomUUID().toString().getBytes(UTF_8));
    for (int index = 0; index < password.length; index++) {
      password[index] ^= nonce[index % nonce.length];
    }
    return new String(password, 0, Math.max(0, password.length - 1), UTF_8);
  }

  private Optional<byte[]> decryptBytes(byte[] encrypted, String transformation) {
    try {
      Cipher cipher = Cipher.getInstance(transformation);
      cipher.init(Cipher.DECRYPT_MODE, keyPair.get().getPrivate());
      return Optional.of(cipher.doFinal(encrypted));
    } catch (GeneralSecurityException e) {
      return Optional.empty();
    }
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
      generator.initialize(KEY_BITS);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("RSA is unavailable", e);
    }
  }
}
