package io.yardmaster.server.mysql;

import io.netty.handler.ssl.SslContext;
import io.yardmaster.admission.Admission;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.security.Authenticator;
import java.security.SecureRandom;
import java.util.Optional;

/** What all connections of one {@link MysqlServer} share. */
record ServerResources(
    SessionManager sessions,
    Authenticator authenticator,
    Optional<SslContext> tls,
    boolean tlsRequired,
    PasswordKeyPair passwordKeyPair,
    SecureRandom random,
    Admission admission) {}
