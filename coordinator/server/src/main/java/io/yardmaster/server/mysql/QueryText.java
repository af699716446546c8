package io.yardmaster.server.mysql;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.CharMatcher;
import io.netty.buffer.ByteBuf;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.session.CharacterSet;

/** The SQL of one command, with the character set from which it was decoded. */
record QueryText(SqlText text, CharacterSet characterSet) {
  static QueryText decode(ByteBuf payload, CharacterSet characterSet) {
    return new QueryText(
        SqlText.tokenize(WireFormat.decodeText(payload, characterSet)), characterSet);
  }

  /**
   * Throws if {@code statement}, a part of this text, has bytes of another character set: after a
   * SET NAMES in the same command, or in a literal with a prefix such as {@code _utf8}.
   */
  void checkEncoding(SqlText statement, CharacterSet currentCharacterSet) {
    boolean hasOtherEncoding =
        currentCharacterSet != characterSet
            || (characterSet != CharacterSet.UTF8MB4 && statement.hasCharacterSetPrefix());
    if (hasOtherEncoding && !CharMatcher.ascii().matchesAllOf(statement.sql())) {
      throw createError(
          ErrorCode.NOT_SUPPORTED,
          "A command sent with character_set_client=%s cannot contain text in another character set; send SET NAMES as a separate command",
          characterSet.getSqlName());
    }
  }
}
