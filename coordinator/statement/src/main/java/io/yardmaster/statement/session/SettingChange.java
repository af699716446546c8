package io.yardmaster.statement.session;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.LiveOverrides;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.statement.security.Privilege;

/**
 * Collects one statement's changes of live settings and global variables. Each is validated first,
 * so that a refused statement changes nothing.
 */
public final class SettingChange {
  private final StatementContext context;
  private final LiveOverrides overrides;
  private final SettingOverrides journaled;
  private final Command.ChangeSettings.Builder command = Command.ChangeSettings.newBuilder();

  /** Makes the statement a write, which is audited, and throws unless the user may run it. */
  public SettingChange(StatementContext context) {
    this.context = context;
    context.beginWrite();
    context.checkGlobalPrivilege(Privilege.ADMIN_PRIV);
    context.getImage().requireNoPendingAdoption();
    context.getImage().requireFeature(Feature.LIVE_SETTINGS, "Changing a setting at runtime");
    overrides = context.getCluster().settings().getOverrides();
    journaled = context.getImage().cluster().getSettingOverrides();
  }

  public void assignSetting(String name, String text) {
    String key = Ascii.toLowerCase(name);
    if (key.equals(StatementSettings.QUERY_TIMEOUT.name())) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Change query_timeout with SET GLOBAL query_timeout = seconds");
    }
    var _ = overrides.getSetting(key).parseLiveValue(text);
    command.getAssignedBuilder().putSettings(key, text.strip());
  }

  /** Also accepts a name that only the journal knows. */
  public void resetSetting(String name) {
    String key = Ascii.toLowerCase(name);
    command.addResetSettings(
        journaled.containsSettings(key) ? key : overrides.getSetting(key).name());
  }

  public void resetAllSettings() {
    command.addAllResetSettings(journaled.getSettingsMap().keySet());
  }

  public void resetVariable(String name) {
    String key = getGlobalVariable(name).name();
    command.addResetVariables(key).getAssignedBuilder().removeVariables(key);
  }

  public void resetAllVariables() {
    command.addAllResetVariables(journaled.getVariablesMap().keySet());
  }

  public void commitChange() {
    context.executeCommand(Command.newBuilder().setChangeSettings(command));
  }

  void assignVariable(String name, String text) {
    SystemVariable variable = getGlobalVariable(name);
    Object value = context.getGlobalVariables().withSystemValue(variable, text).getValue(variable);
    command.getAssignedBuilder().putVariables(variable.name(), value.toString());
  }

  private static SystemVariable getGlobalVariable(String name) {
    SystemVariable variable = SystemVariables.getByName(name);
    if (!SystemVariables.GLOBALLY_ASSIGNABLE.contains(variable)) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "SET GLOBAL is not supported for %s, only for %s"
              .formatted(
                  variable.name(),
                  SystemVariables.GLOBALLY_ASSIGNABLE.stream()
                      .map(SystemVariable::name)
                      .collect(joining(", "))));
    }
    return variable;
  }
}
