package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeString;

import io.yardmaster.sql.grammar.SqlParser.ResetGlobalVariablesContext;
import io.yardmaster.sql.grammar.SqlParser.ResetSettingsContext;
import io.yardmaster.sql.grammar.SqlParser.SetSettingsContext;
import io.yardmaster.sql.grammar.SqlParser.SettingStatementContext;
import io.yardmaster.statement.session.SettingChange;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;

/** ADMIN SET and ADMIN RESET FRONTEND CONFIG, and UNSET GLOBAL VARIABLE. */
public final class SettingStatements {
  private SettingStatements() {}

  public static void executeStatement(SettingStatementContext statement, StatementContext context) {
    SettingChange change = new SettingChange(context);
    switch (statement) {
      case SetSettingsContext set ->
          Clauses.decodePropertyList(set.propertyList()).forEach(change::assignSetting);
      case ResetSettingsContext reset when reset.stringList() == null -> change.resetAllSettings();
      case ResetSettingsContext reset ->
          reset
              .stringList()
              .STRING_LITERAL()
              .forEach(name -> change.resetSetting(decodeString(name.getSymbol())));
      case ResetGlobalVariablesContext reset when reset.identifier() != null ->
          change.resetVariable(decodeIdentifier(reset.identifier()));
      default -> change.resetAllVariables();
    }
    change.commitChange();
  }
}
