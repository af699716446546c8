package io.yardmaster.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts stored secrets with AES-GCM, under a key derived from the cluster secret. Thread-safe.
 */
public final class SecretCipher {
  private static final int NONCE_LENGTH = 12;
  private static final int TAG_BITS = 128;

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;

  /** Each {@code purpose} has a key of its own. It is part of the stored format. */
  public SecretCipher(String purpose, String clusterSecret) {
    key =
        new SecretKeySpec(
            Hashing.sha256().hashString(purpose + ":" + clusterSecret, UTF_8).asBytes(), "AES");
  }

  public byte[] encrypt(byte[] secret) {
    byte[] nonce = new byte[NONCE_LENGTH];
    random.nextBytes(nonce);
    try {
      return Bytes.concat(nonce, createCipher(Cipher.ENCRYPT_MODE, nonce).doFinal(secret));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption failed", e);
    }
  }

  /** Returns nothing if {@code encrypted} is from another cluster secret. */
  public Optional<byte[]> decrypt(byte[] encrypted) {
    try {
      Cipher cipher = createCipher(Cipher.DECRYPT_MODE, Arrays.copyOf(encrypted, NONCE_LENGTH));
      return Optional.of(cipher.doFinal(encrypted, NONCE_LENGTH, encrypted.length - NONCE_LENGTH));
    } catch (AEADBadTagException e) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption failed", e);
    }
  }

  private Cipher createCipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }
}
