package io.yardmaster.statement.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementRedactorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE USER 'u'@'%' IDENTIFIED BY 'secret' DEFAULT ROLE 'admin'",
        "CREATE USER u IDENTIFIED BY PASSWORD 'secret'",
        "ALTER USER u IDENTIFIED WITH caching_sha2_password BY 'secret'",
        "ALTER USER u IDENTIFIED WITH plugin AS 'secret' REPLACE 'secret'",
        "CREATE USR u IDENTIFIED BY 'secret'",
        "GRANT ALL ON d.* TO 'u' IDENTIFIED BY 'secret'",
        "SET PASSWORD FOR 'u'@'%' = 'secret'",
        "SET PASSWORD = PASSWORD('secret')",
        "SELECT password('secret'), 'a'",
        "UPDATE t SET password = 'secret' WHERE user = 'a'",
        "DELETE FROM t AS password WHERE city = 'a'",
        "DELETE FROM t WHERE identified AND city = 'a'",
        "GRANT SELECT_PRIV ON d.password TO 'u'",
        "GRANT password, 'admin' TO 'u'"
      })
  void masksOnlyPasswords(String sql) {
    assertThat(StatementRedactor.redactText(sql)).isEqualTo(sql.replace("secret", "***"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM S3('uri' = 's3://b/a', 's3.secret_key' = 'wJal/rXU', 'format' = 'csv')",
        "LOAD LABEL l (DATA INFILE('a') INTO TABLE t) WITH S3 ('AWS_ACCESS_KEY'='wJal/rXU')",
        "CREATE CATALOG c PROPERTIES ('fs.azure.account.key.a' = 'wJal/rXU', 'user' = 'a')",
        "CREATE ROUTINE LOAD l ON t FROM KAFKA ('property.sasl.password' = 'wJal/rXU')",
        "CREATE ROUTINE LOAD l ON t FROM KAFKA ('property.basic.auth.user.info' = 'wJal/rXU')",
        "SET s3_session_token = 'wJal/rXU'",
        "SELECT * FROM f(api_key => 'wJal/rXU')",
        "UPDATE t SET password = _utf8mb4'wJal/rXU' WHERE city = 'a'",
        "UPDATE t SET password = md5(concat(lower(salt), 'wJal/rXU')), city = 'a'",
        "SELECT * FROM t WHERE token = BINARY 'wJal/rXU' AND token = other AND city = 'a'",
        "CREATE ENCRYPTKEY k AS 'wJal/rXU'",
        "SELECT aes_encrypt(card, 'wJal/rXU')",
        "DELETE FROM tokens WHERE kind IN ('token', 'a') AND city = 'a'"
      })
  void masksOnlyKeys(String sql) {
    assertThat(StatementRedactor.redactText(sql)).isEqualTo(sql.replace("wJal/rXU", "***"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM S3(\"s3.secret_key\" = wJal/rXU)",
        "ALTER ROUTINE LOAD FOR l FROM KAFKA ('property.ssl.ca.pem' = '-----BEGIN PRIVATE KEY----- wJal/rXU')",
        "SELECT * FROM S3(\"s3.secret_key\": \"wJal/rXU\")",
        "SELECT * FROM S3(\"s3.secret_key\" \"wJal/rXU\")",
        "SELECT * FROM S3(\"s3.secret_key\" = \"wJal\" \"rXU\")",
        "SELECT * FROM S3(\"s3.secret_key = \"wJal/rXU\")",
        "SELECT * FROM S3(\"s3.secret_key\" = \"wJal/rXU)",
        "SELECT * FROM S3(“s3.secret_key” = “wJal/rXU”)",
        "SELECT * FROM S3(`s3.secret_key` = 'wJal/rXU')",
        "PREPARE s FROM 'CREATE USER u IDENTIFIED BY \"wJal/rXU\"'",
        "SET s3_secret = wJal/rXU",
        "SET time_zone = 'UTC', @@session.api_key := 1wJal+rXU",
        "CREATE REPOSITORY r WITH S3 ON LOCATION 'a' PROPERTIES (s3.secret_key = wJal/rXU)",
        "SELECT * FROM S3('uri' = 's3://id:wJal/rXU@bucket/a')",
        "CREATE CATALOG c PROPERTIES ('jdbc_url' = 'jdbc:mysql://h/d?user=a&password=wJal/rXU')"
      })
  void masksMistypedOrEmbeddedKey(String sql) {
    assertThat(StatementRedactor.redactText(sql)).doesNotContain("wJal", "rXU");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SYNTAX_ERROR | Syntax error near ' = \"wJal' at line 1 | Syntax error at line 1",
        "INVALID_ARGUMENT | Unknown value wJal/rXU | Unknown value ***"
      })
  void masksKeyInError(ErrorCode code, String message, String expectedMessage) {
    String sql = "SELECT * FROM S3(\"s3.secret_key\" = \"wJal/rXU\")";

    assertThat(
            StatementRedactor.redactError(new YardmasterException(code, message), sql, List.of()))
        .hasMessage(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'wJal''rXU' | 'wJal'rXU' | '***'",
        "N'wJal/rXU' | 'wJal/rXU' | '***'",
        "'wJalrXUtnFEMI/K7MDENG/bPxRfiCY' | 'wJalrXUtnFEMI/K7MDENG...' | '***...'"
      })
  void masksUnescapedOrTruncatedKeyInError(String literal, String quoted, String expected) {
    YardmasterException error = new YardmasterException(ErrorCode.INVALID_DATA, "Value " + quoted);

    assertThat(StatementRedactor.redactError(error, "UPDATE t SET token = " + literal, List.of()))
        .hasMessage("Value " + expected);
  }

  @ParameterizedTest
  @CsvSource({"token = ?, '***'", "token = md5(?), '***'", "city = ? AND token IS NULL, 'wJal'"})
  void masksParameterInOperators(String condition, String expectedValue) {
    assertThat(
            StatementRedactor.redactOperators(
                List.of("equal(c, 'wJal')"), "SELECT * FROM t WHERE " + condition))
        .containsExactly("equal(c, '%s')".formatted(expectedValue));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE USER u IDENTIFIED BY 'secret", "SELECT PASSWORD('secret"})
  void masksUnterminatedPassword(String sql) {
    assertThat(StatementRedactor.redactText(sql)).doesNotContain("secret");
  }
}
