package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeString;
import static io.yardmaster.statement.security.CredentialCodec.NATIVE_HASH;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.protobuf.ByteString;
import io.yardmaster.sql.grammar.SqlParser.PasswordClauseContext;
import io.yardmaster.sql.grammar.SqlParser.SetPasswordContext;
import io.yardmaster.statement.security.CredentialCodec;
import io.yardmaster.statement.security.ScrambleScheme;
import io.yardmaster.statement.support.Clauses;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;

/** Turns the password clause of a statement into the credentials that are stored. */
record PasswordClauses(CredentialCodec codec) {

  Map<String, ByteString> encodePassword(PasswordClauseContext clause) {
    String text = decodeString(clause.stop);
    if (clause.hashed != null) {
      return encodeNativeHash(text);
    }
    String pluginName =
        clause.plugin == null
            ? ScrambleScheme.NATIVE.getPluginName()
            : Clauses.decodeNameOrString(clause.plugin);
    ScrambleScheme scheme =
        ScrambleScheme.findByPluginName(pluginName)
            .orElseThrow(() -> createUnsupportedError("Authentication plugin " + pluginName));
    // Like MySQL, caching_sha2_password stores the salted hash alone.
    return codec.encodePassword(
        text, scheme == ScrambleScheme.NATIVE ? EnumSet.allOf(ScrambleScheme.class) : Set.of());
  }

  /** Without PASSWORD(), Doris expects a hash and MySQL the plain text. */
  Map<String, ByteString> encodePassword(SetPasswordContext statement) {
    String text = decodeString(statement.STRING_LITERAL().getSymbol());
    return statement.plainText == null && NATIVE_HASH.matcher(text).matches()
        ? encodeNativeHash(text)
        : codec.encodePassword(text, EnumSet.allOf(ScrambleScheme.class));
  }

  private Map<String, ByteString> encodeNativeHash(String hash) {
    checkValid(
        NATIVE_HASH.matcher(hash).matches(),
        "Invalid password hash: expected * and 40 hexadecimal digits");
    return codec.encodeNativeVerifier(HexFormat.of().parseHex(hash.substring(1)));
  }
}
