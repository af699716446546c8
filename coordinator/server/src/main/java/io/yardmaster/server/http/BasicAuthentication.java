package io.yardmaster.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.statement.security.AuditLog;
import io.yardmaster.statement.security.Authenticator;
import io.yardmaster.statement.security.Identity;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Restricts routes to known users, and turns their failures into Doris's envelope. */
public record BasicAuthentication(Authenticator authenticator) {
  private static final String SCHEME = "Basic ";
  private static final HttpReply CHALLENGE =
      HttpReply.ofEnvelope(401, 401, "Unauthorized", "The request needs Basic authentication")
          .withHeader("www-authenticate", "Basic realm=\"Yardmaster\", charset=\"UTF-8\"");

  /** Like {@link HttpRoute}. It must check the privileges of {@code identity} itself. */
  @FunctionalInterface
  public interface AuthenticatedRoute {
    CompletionStage<HttpReply> handleCall(HttpCall call, Identity identity) throws IOException;
  }

  public HttpRoute requireUser(AuthenticatedRoute route) {
    return requireUser(route, () -> {});
  }

  /** Runs {@code refusalListener} if a call has credentials that are not accepted. */
  public HttpRoute requireUser(AuthenticatedRoute route, Runnable refusalListener) {
    return call -> {
      List<String> credentials =
          call.findHeader("authorization")
              .map(BasicAuthentication::decodeCredentials)
              .orElse(List.of());
      if (credentials.size() != 2) {
        return CHALLENGE.toFuture();
      }
      try {
        Identity identity =
            Futures.await(
                authenticator.authenticate(
                    credentials.get(0), credentials.get(1), call.remoteAddress().getAddress()));
        call.authenticationListener().run();
        return runRoute(route, call, identity);
      } catch (YardmasterException e) {
        refusalListener.run();
        return describeFailure(e).toFuture();
      }
    };
  }

  private static CompletionStage<HttpReply> runRoute(
      AuthenticatedRoute route, HttpCall call, Identity identity) throws IOException {
    try {
      return route.handleCall(call, identity).exceptionally(e -> reportFailure(e, identity));
    } catch (YardmasterException e) {
      return reportFailure(e, identity).toFuture();
    }
  }

  private static HttpReply reportFailure(Throwable thrown, Identity identity) {
    YardmasterException failure = YardmasterException.from(thrown);
    if (failure.getCode() == ErrorCode.ACCESS_DENIED) {
      AuditLog.recordDeniedRequest(identity, failure.getMessage());
    }
    return describeFailure(failure);
  }

  private static List<String> decodeCredentials(String header) {
    if (!header.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())) {
      return List.of();
    }
    try {
      byte[] decoded = Base64.getDecoder().decode(header.substring(SCHEME.length()).strip());
      return List.of(new String(decoded, UTF_8).split(":", 2));
    } catch (IllegalArgumentException _) {
      return List.of();
    }
  }

  /** As in Doris, a refusal is an HTTP 200. A 503 makes connectors try another coordinator. */
  private static HttpReply describeFailure(Throwable thrown) {
    YardmasterException failure = YardmasterException.from(thrown);
    return switch (failure.getCode()) {
      case AUTHENTICATION_FAILED, ACCESS_DENIED ->
          HttpReply.ofEnvelope(200, 401, "Unauthorized", failure.getMessage());
      case OUTCOME_UNKNOWN, OVERLOADED, TIMEOUT, UNAVAILABLE, NOT_MASTER, LOGIN_THROTTLED ->
          HttpReply.ofEnvelope(503, 503, "Service Unavailable", failure.getMessage());
      case INTERNAL_ERROR -> throw failure;
      default -> HttpReply.ofEnvelope(200, 1, "Error", failure.getMessage());
    };
  }
}
