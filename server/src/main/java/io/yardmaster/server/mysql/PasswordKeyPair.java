package io.yardmaster.server.mysql;

import com.google.common.base.Suppliers;
import io.netty.buffer.Unpooled;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Base64;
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

  /** The plain text is the null-terminated password, masked with the repeated nonce. */
  String decryptPassword(byte[] encrypted, byte[] nonce) {
    byte[] password;
    try {
      Cipher cipher = Cipher.getInstance("RSA/ECB/OAEPWithSHA-1AndMGF1Padding");
      cipher.init(Cipher.DECRYPT_MODE, keyPair.get().getPrivate());
      password = cipher.doFinal(encrypted);
    } catch (GeneralSecurityException e) {
      throw new YardmasterException(
          ErrorCode.AUTHENTICATION_FAILED, "Cannot decrypt the password", e);
    }
    for (int index = 0; index < password.length; index++) {
      password[index] ^= nonce[index % nonce.length];
    }
    return WireFormat.readNullTerminated(Unpooled.wrappedBuffer(password));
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
