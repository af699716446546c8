package io.yardmaster.statement.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Account;
import java.net.InetAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AuthenticatorTest {
  private static final InetAddress LOCAL = InetAddress.getLoopbackAddress();
  private static final InetAddress REMOTE = InetAddresses.forString("192.0.2.1");

  private final CredentialCodec codec = new CredentialCodec("cluster secret");
  private final AtomicLong nanos = new AtomicLong();
  private MetadataImage image = MetadataImage.EMPTY;
  private CompletableFuture<?> barrier = CompletableFuture.completedFuture(null);
  private final Authenticator authenticator =
      new Authenticator(
          () -> image, () -> barrier, codec, "", nanos::get, new SimpleMeterRegistry());

  @Test
  void admitsRootWithoutAPasswordOnlyFromLoopback() {
    assertThat(canLogIn("root", "", LOCAL)).isTrue();
    assertThat(canLogIn("root", "", REMOTE)).isFalse();
    assertThat(canLogIn("unknown", "", LOCAL)).isFalse();
  }

  @Test
  void trustsNoLocalImageBeforeTheFirstReadBarrier() {
    barrier =
        CompletableFuture.failedFuture(new YardmasterException(ErrorCode.UNAVAILABLE, "No master"));

    assertThat(canLogIn("root", "", LOCAL)).isFalse();
  }

  @Test
  void checksTheHostPattern() {
    storeUser("192.0.2.%", codec);

    assertThat(canLogIn("loader", "secret", REMOTE)).isTrue();
    assertThat(canLogIn("loader", "secret", LOCAL)).isFalse();
  }

  @Test
  void acceptsCorrectPasswordBesideClientThatRepeatsOneWrongPassword() {
    storeUser("%", codec);
    for (int attempt = 0; attempt < 2 * LoginThrottle.ADDRESS_BURST; attempt++) {
      assertThat(canLogIn("loader", "outdated", REMOTE)).isFalse();
    }

    assertThat(canLogIn("loader", "secret", REMOTE)).isTrue();
    changePassword("outdated");
    assertThat(canLogIn("loader", "outdated", REMOTE)).isTrue();
  }

  @Test
  void acceptsNewPasswordBesideMysqlClientThatHasThePreviousOne() {
    storeUser("%", codec);
    assertThat(canLogInWithScramble("secret", 0)).isTrue();
    changePassword("rotated");
    for (int attempt = 0; attempt < 2 * LoginThrottle.ADDRESS_BURST; attempt++) {
      assertThat(canLogInWithScramble("secret", attempt)).isFalse();
    }

    assertThat(canLogInWithScramble("rotated", 0)).isTrue();
    for (int attempt = 0; attempt < LoginThrottle.USER_BURST; attempt++) {
      assertThat(canLogInWithScramble("guess" + attempt, attempt)).isFalse();
    }
    assertThat(canLogInWithScramble("rotated", 0)).isFalse();
  }

  @Test
  void recognizesPreviousPasswordOfAnAccountWithoutStoredVerifiers() {
    storeUser("%", codec);
    storeAccount(
        getLoader().toBuilder()
            .clearCredentials()
            .putAllCredentials(codec.encodePassword("hashed", EnumSet.noneOf(ScrambleScheme.class)))
            .build());
    assertThat(canLogIn("loader", "hashed", REMOTE)).isTrue();
    changePassword("rotated");
    for (int attempt = 0; attempt < 2 * LoginThrottle.USER_BURST; attempt++) {
      assertThat(canLogInWithScramble("hashed", attempt)).isFalse();
    }

    assertThat(canLogInWithScramble("rotated", 0)).isTrue();
  }

  @Test
  void throttlesFailuresOfOneAddressUntilTimePasses() {
    storeUser("%", codec);
    for (int attempt = 0; attempt < LoginThrottle.USER_BURST; attempt++) {
      assertThat(canLogIn("loader", "guess" + attempt, REMOTE)).isFalse();
    }

    assertThat(canLogIn("loader", "secret", REMOTE)).isFalse();
    assertThat(canLogIn("loader", "secret", LOCAL)).isTrue();
    nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    assertThat(canLogIn("loader", "secret", REMOTE)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "RD4: stored credentials and the cluster secret together give unsalted verifiers",
      withExceptions = AssertionError.class)
  void clusterSecretRevealsNoUnsaltedVerifier() {
    storeUser("%", codec);

    assertThat(
            new CredentialCodec("cluster secret").decodeVerifiers(getLoader().getCredentialsMap()))
        .isEmpty();
  }

  @Test
  void verifiesTheSaltedHashAfterTheClusterSecretChanged() {
    storeUser("%", new CredentialCodec("previous secret"));

    assertThat(canLogIn("loader", "", LOCAL)).isFalse();
    assertThat(canLogIn("loader", "secret", LOCAL)).isTrue();
    assertThat(canLogIn("loader", "wrong", LOCAL)).isFalse();
  }

  @Test
  void storesEqualPasswordsDifferently() {
    Set<ScrambleScheme> schemes = EnumSet.allOf(ScrambleScheme.class);

    assertThat(codec.encodePassword("secret", schemes).values())
        .doesNotContainAnyElementsOf(codec.encodePassword("secret", schemes).values());
  }

  @Test
  void refusesAPublicAddressWithoutARootPassword() {
    Settings settings = Settings.DEFAULTS.with(CoordinatorSettings.HTTP_ADDRESS, "0.0.0.0:8030");

    assertThatThrownBy(() -> SecuritySettings.checkClientAddresses(settings))
        .hasMessageContaining("root_password_file is required");
  }

  @Test
  void acceptsCorrectPasswordBesideFailuresOfUnknownUsers() {
    storeUser("%", codec);
    for (int attempt = 0; attempt < 2 * LoginThrottle.ADDRESS_BURST; attempt++) {
      assertThat(canLogIn("unknown" + attempt, "guess", REMOTE)).isFalse();
    }

    assertThat(canLogIn("loader", "secret", REMOTE)).isTrue();
  }

  @Test
  void throttlesSprayingExceptForUsersThatHaveLoggedInFromTheAddress() {
    storeUser("%", codec);
    storeAccount(getLoader().toBuilder().setName("newcomer").build());
    assertThat(canLogIn("loader", "secret", REMOTE)).isTrue();
    for (int attempt = 0; attempt < LoginThrottle.ADDRESS_BURST; attempt++) {
      storeAccount(getLoader().toBuilder().setName("user" + attempt).build());
      assertThat(canLogIn("user" + attempt, "guess", REMOTE)).isFalse();
    }

    assertThat(canLogIn("newcomer", "secret", REMOTE)).isFalse();
    assertThat(canLogIn("loader", "secret", REMOTE)).isTrue();
  }

  @Test
  void endsLoginWithoutBarrierOnceItsPasswordTurnsOutReplaced() {
    storeUser("%", codec);
    Identity confirmed = authenticator.authenticate("loader", "secret", REMOTE).join();
    barrier =
        CompletableFuture.failedFuture(new YardmasterException(ErrorCode.UNAVAILABLE, "No master"));
    nanos.addAndGet(Duration.ofMinutes(1).toNanos());
    Identity unconfirmed = authenticator.authenticate("loader", "secret", REMOTE).join();
    unconfirmed.checkAccountExists(image);

    storeAccount(
        getLoader().toBuilder()
            .putAllCredentials(codec.encodePassword("rotated", EnumSet.allOf(ScrambleScheme.class)))
            .build());

    confirmed.checkAccountExists(image);
    assertThatThrownBy(() -> unconfirmed.checkAccountExists(image))
        .hasMessageContaining("password");
  }

  private void storeUser(String host, CredentialCodec encoder) {
    Account user =
        Account.newBuilder()
            .setName("loader")
            .setHost(host)
            .putAllCredentials(
                encoder.encodePassword("secret", EnumSet.allOf(ScrambleScheme.class)))
            .build();
    storeAccount(user);
  }

  private void changePassword(String password) {
    storeAccount(
        getLoader().toBuilder()
            .putAllCredentials(codec.encodePassword(password, EnumSet.allOf(ScrambleScheme.class)))
            .build());
  }

  /** Answers as mysql_native_password does. */
  @SuppressWarnings("deprecation") // The protocol requires SHA-1.
  private boolean canLogInWithScramble(String password, int nonceNumber) {
    byte[] nonce = "%020d".formatted(nonceNumber).getBytes(UTF_8);
    byte[] response = Hashing.sha1().hashString(password, UTF_8).asBytes();
    byte[] verifier = Hashing.sha1().hashBytes(response).asBytes();
    byte[] mask = Hashing.sha1().newHasher().putBytes(nonce).putBytes(verifier).hash().asBytes();
    for (int i = 0; i < mask.length; i++) {
      response[i] ^= mask[i];
    }
    return authenticator
        .beginLogin("loader", REMOTE)
        .thenApply(login -> login.verifyScramble(ScrambleScheme.NATIVE, nonce, response))
        .handle((_, failure) -> failure == null)
        .join();
  }

  private Account getLoader() {
    return AccountDirectory.of(image).getUser("loader");
  }

  private void storeAccount(Account user) {
    image =
        new MetadataImage(
            1,
            image.cluster(),
            image.nodes(),
            image.catalog(),
            image.accounts().withAccount(user),
            image.partitions(),
            image.unfinishedTransactions(),
            image.idBlocks());
  }

  private boolean canLogIn(String user, String password, InetAddress address) {
    return authenticator
        .authenticate(user, password, address)
        .handle((_, failure) -> failure == null)
        .join();
  }
}
