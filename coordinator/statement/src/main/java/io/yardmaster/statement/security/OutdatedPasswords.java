package io.yardmaster.statement.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Recognizes failed logins that guess nothing, so that a client with an outdated password does not
 * use up the {@link LoginThrottle} of its neighbors. Thread-safe.
 */
final class OutdatedPasswords {
  private static final int MAX_ENTRY_COUNT = 100_000;

  private record Verifiers(
      Map<String, ByteString> credentials,
      Map<ScrambleScheme, byte[]> current,
      Map<ScrambleScheme, byte[]> previous) {}

  private final HashFunction keyedHash = Hashing.hmacSha256(createKey());
  private final Cache<HashCode, Boolean> rejectedAttempts =
      Caffeine.newBuilder().maximumSize(MAX_ENTRY_COUNT).build();
  private final Cache<String, Verifiers> verifiersByUser =
      Caffeine.newBuilder().maximumSize(MAX_ENTRY_COUNT).build();

  private static byte[] createKey() {
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    return key;
  }

  /** Identifies an attempt. A change of the account makes it a new one. */
  HashCode hashAttempt(
      Identity identity, boolean isAdmitted, Map<String, ByteString> credentials, String password) {
    Hasher hasher = keyedHash.newHasher().putBoolean(isAdmitted);
    for (String text : new String[] {identity.user(), identity.host(), password}) {
      hasher.putInt(text.length()).putString(text, UTF_8);
    }
    new TreeMap<>(credentials).values().forEach(value -> hasher.putBytes(value.toByteArray()));
    return hasher.hash();
  }

  boolean wasRejected(HashCode attempt) {
    return rejectedAttempts.getIfPresent(attempt) != null;
  }

  void recordRejection(HashCode attempt) {
    rejectedAttempts.put(attempt, true);
  }

  void recordVerifiers(
      String user, Map<String, ByteString> credentials, Map<ScrambleScheme, byte[]> verifiers) {
    Verifiers known = verifiersByUser.getIfPresent(user);
    if (known == null || !known.credentials().equals(credentials)) {
      verifiersByUser.put(
          user, new Verifiers(credentials, verifiers, known == null ? Map.of() : known.current()));
    } else if (known.current().isEmpty() && !verifiers.isEmpty()) {
      // An account with only a salted hash gets its verifiers at its first login.
      verifiersByUser.put(user, new Verifiers(credentials, verifiers, known.previous()));
    }
  }

  /** A scramble differs at each attempt, so only the verifier of its password can recognize it. */
  boolean matchesPreviousPassword(String user, BiPredicate<ScrambleScheme, byte[]> matches) {
    Verifiers known = verifiersByUser.getIfPresent(user);
    return known != null
        && known.previous().entrySet().stream()
            .anyMatch(entry -> matches.test(entry.getKey(), entry.getValue()));
  }
}
