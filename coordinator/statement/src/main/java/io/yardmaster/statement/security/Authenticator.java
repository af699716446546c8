package io.yardmaster.statement.security;

import static io.yardmaster.statement.support.Errors.createError;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Secrets;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.rpc.RpcSettings;
import java.net.InetAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Verifies the passwords of MySQL and HTTP clients. Thread-safe. */
public final class Authenticator {
  public static final int MAX_USER_NAME_LENGTH = 64;

  private static final int MAX_CACHED_CREDENTIALS = 10_000;
  private static final int MAX_QUEUED_HASH_CHECKS = 256;

  /**
   * HTTP authenticates every request, so it takes a read barrier at most this often. A change of
   * password waits as long before it returns.
   */
  public static final Duration MAX_HTTP_STALENESS = Duration.ofSeconds(1);

  /** Without a master, the local accounts apply after this time, so that operators can log in. */
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(2);

  private final Supplier<MetadataImage> localImage;
  private final Supplier<CompletableFuture<?>> readBarrier;
  private final CredentialCodec codec;
  private final Map<String, ByteString> initialRootCredentials;
  private final Ticker ticker;
  private final LoginThrottle throttle;
  private final OutdatedPasswords outdatedPasswords = new OutdatedPasswords();
  private final Counter failureCounter;
  private final Cache<Map<String, ByteString>, Map<ScrambleScheme, byte[]>> verifierCache =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_CREDENTIALS).build();

  /** One thread, so that a flood of logins cannot take more than one core. */
  private final Executor hashExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_HASH_CHECKS),
          Thread.ofPlatform().name("password-hash").daemon().factory(),
          (_, _) -> {
            throw createError(
                ErrorCode.OVERLOADED,
                "More than %d logins wait for a password check",
                MAX_QUEUED_HASH_CHECKS);
          });

  /** Null until the first read barrier; before it, the local image may be empty or very old. */
  private volatile @Nullable Long lastBarrierNanos;

  public Authenticator(ClusterContext context) {
    this(
        context.metadata()::getImage,
        context.metadata()::awaitCatchUp,
        new CredentialCodec(
            Secrets.readSecret(context.settings(), RpcSettings.CLUSTER_SECRET_FILE)),
        Secrets.readSecret(context.settings(), SecuritySettings.ROOT_PASSWORD_FILE),
        Ticker.systemTicker(),
        context.meterRegistry());
    SecuritySettings.checkClientAddresses(context.settings());
  }

  Authenticator(
      Supplier<MetadataImage> localImage,
      Supplier<CompletableFuture<?>> readBarrier,
      CredentialCodec codec,
      String initialRootPassword,
      Ticker ticker,
      MeterRegistry registry) {
    this.localImage = localImage;
    this.readBarrier = readBarrier;
    this.codec = codec;
    this.initialRootCredentials =
        codec.encodePassword(initialRootPassword, EnumSet.allOf(ScrambleScheme.class));
    this.ticker = ticker;
    this.throttle = new LoginThrottle(ticker);
    this.failureCounter = registry.counter("yardmaster.security.failed.logins");
  }

  public CredentialCodec getCodec() {
    return codec;
  }

  /**
   * Verifies a plain-text password without blocking; the future is normally complete on return. It
   * fails with {@code AUTHENTICATION_FAILED}, or with {@code UNAVAILABLE} until an adoption ends.
   */
  public CompletableFuture<Identity> authenticate(
      String user, String password, InetAddress address) {
    return verifyLogin(user, password, address)
        .thenApply(
            identity -> {
              localImage.get().requireNoPendingAdoption();
              return identity;
            });
  }

  private CompletableFuture<Identity> verifyLogin(
      String user, String password, InetAddress address) {
    Long barrierNanos = lastBarrierNanos;
    if (barrierNanos != null && ticker.read() - barrierNanos < MAX_HTTP_STALENESS.toNanos()) {
      Login login = new Login(localImage.get(), user, address, /* isCurrent= */ true);
      // A mismatch takes the barrier below, since the account may have changed a moment ago.
      if (!throttle.isThrottled(login.identity) && login.matchesVerifier(password)) {
        return CompletableFuture.completedFuture(login.finishAttempt(true, /* isGuess= */ true));
      }
    }
    return beginLogin(user, address).thenCompose(login -> login.verifyPassword(password));
  }

  /** Looks the account up behind a read barrier. An unknown user fails only at verification. */
  public CompletableFuture<Login> beginLogin(String user, InetAddress address) {
    long startNanos = ticker.read();
    CompletableFuture<Boolean> barrier =
        readBarrier
            .get()
            .thenApply(
                _ -> {
                  lastBarrierNanos = startNanos;
                  return true;
                });
    if (lastBarrierNanos != null) {
      barrier =
          barrier
              .exceptionally(_ -> false)
              .completeOnTimeout(false, BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    return barrier.thenApply(isCurrent -> new Login(localImage.get(), user, address, isCurrent));
  }

  /** One attempt to log in. */
  public final class Login {
    private final Identity identity;
    private final boolean admitted;
    private final Map<String, ByteString> credentials;
    private final Map<ScrambleScheme, byte[]> verifiers;

    private Login(MetadataImage image, String user, InetAddress address, boolean isCurrent) {
      Optional<Account> account =
          AccountDirectory.of(image)
              .findUser(user)
              .filter(candidate -> HostPatterns.matchesAddress(candidate.getHost(), address));
      Map<String, ByteString> stored = account.map(Account::getCredentialsMap).orElse(Map.of());
      Identity named =
          Identity.of(
              image,
              Ascii.truncate(user, MAX_USER_NAME_LENGTH, "..."),
              InetAddresses.toAddrString(address));
      identity = isCurrent ? named : named.withRequiredCredentials(stored);
      boolean isRoot = user.equals(AccountDirectory.ROOT_USER);
      credentials = isRoot && stored.isEmpty() ? initialRootCredentials : stored;
      admitted =
          account.isPresent() && !(isRoot && credentials.isEmpty() && !address.isLoopbackAddress());
      verifiers =
          credentials.isEmpty() ? Map.of() : verifierCache.get(credentials, codec::decodeVerifiers);
      if (account.isPresent()) {
        outdatedPasswords.recordVerifiers(user, credentials, verifiers);
      }
    }

    /** Returns false if the account needs another scheme, or {@link #verifyPassword}. */
    public boolean canVerifyScramble(ScrambleScheme scheme) {
      return credentials.isEmpty() || verifiers.containsKey(scheme);
    }

    public Identity verifyScramble(ScrambleScheme scheme, byte[] nonce, byte[] response) {
      checkThrottle();
      byte[] verifier = verifiers.get(scheme);
      boolean matches =
          verifier == null
              ? credentials.isEmpty() && response.length == 0
              : scheme.isValidResponse(verifier, nonce, response);
      boolean isOutdated =
          !matches
              && admitted
              && outdatedPasswords.matchesPreviousPassword(
                  identity.user(),
                  (previousScheme, previous) ->
                      previousScheme == scheme
                          && scheme.isValidResponse(previous, nonce, response));
      return finishAttempt(matches, !isOutdated);
    }

    /** Throws at once if the login is throttled. */
    public CompletableFuture<Identity> verifyPassword(String password) {
      checkThrottle();
      HashCode attempt = outdatedPasswords.hashAttempt(identity, admitted, credentials, password);
      if (outdatedPasswords.wasRejected(attempt)) {
        return CompletableFuture.completedFuture(false)
            .thenApply(_ -> finishAttempt(false, /* isGuess= */ false));
      }
      CompletableFuture<Boolean> matches =
          canVerifyScramble(ScrambleScheme.NATIVE)
              ? CompletableFuture.completedFuture(matchesVerifier(password))
              : CompletableFuture.supplyAsync(() -> verifySaltedHash(password), hashExecutor);
      return matches.thenApply(
          passwordMatches -> {
            if (!(admitted && passwordMatches)) {
              outdatedPasswords.recordRejection(attempt);
            }
            return finishAttempt(passwordMatches, /* isGuess= */ true);
          });
    }

    private boolean matchesVerifier(String password) {
      byte[] verifier = verifiers.get(ScrambleScheme.NATIVE);
      return admitted
          && (verifier == null
              ? credentials.isEmpty() && password.isEmpty()
              : MessageDigest.isEqual(verifier, ScrambleScheme.NATIVE.computeVerifier(password)));
    }

    /** A match caches the verifiers, so that later logins skip the slow hash. */
    private boolean verifySaltedHash(String password) {
      checkThrottle(); // The attempts queued before this one may have used up the tokens.
      if (!codec.matchesSaltedHash(credentials, password)) {
        return false;
      }
      Map<ScrambleScheme, byte[]> computed =
          Maps.toMap(
              EnumSet.allOf(ScrambleScheme.class), scheme -> scheme.computeVerifier(password));
      verifierCache.put(credentials, computed);
      outdatedPasswords.recordVerifiers(identity.user(), credentials, computed);
      return true;
    }

    private void checkThrottle() {
      if (throttle.isThrottled(identity)) {
        failureCounter.increment();
        AuditLog.recordLogin(identity, ErrorCode.LOGIN_THROTTLED.name());
        throw createError(
            ErrorCode.LOGIN_THROTTLED,
            "Access denied for user %s: too many failed logins; retry in a few seconds",
            identity);
      }
    }

    private Identity finishAttempt(boolean passwordMatches, boolean isGuess) {
      if (admitted && passwordMatches) {
        throttle.recordSuccess(identity);
        return identity;
      }
      if (isGuess) {
        throttle.recordFailure(identity, admitted);
      }
      failureCounter.increment();
      AuditLog.recordLogin(identity, ErrorCode.AUTHENTICATION_FAILED.name());
      // The adoption may yet bring this account or password.
      localImage.get().requireNoPendingAdoption();
      throw createError(ErrorCode.AUTHENTICATION_FAILED, "Access denied for user %s", identity);
    }
  }
}
